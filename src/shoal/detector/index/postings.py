"""A seat's sorted tokens, which are mended in place as messages come and go."""

from dataclasses import dataclass

import numpy as np

from shoal.arrays import Array
from shoal.detector.index.messages import OrderedMessages
from shoal.detector.index.packed import tokens_of
from shoal.native import postings
from shoal.records.table import Table

SPARE = 0.1
"""Room for this share more tokens than are expected. Outgrowing it costs a copy, on pages that are not yet mapped."""


@dataclass(frozen=True)
class SortedTokens:
    """The tokens of some `messages`. They fill the part `at` of a longer array."""

    messages: OrderedMessages
    all_tokens: Array
    at: slice

    @classmethod
    def of(cls, table: Table, messages: OrderedMessages, growth: float) -> "SortedTokens":
        """With room for `growth` times as many more."""
        number = np.full(len(table), -1, np.int32)
        number[messages.row] = np.arange(len(messages.row), dtype=np.int32)
        rows, room = np.flatnonzero(number >= 0), int(growth * messages.length.sum())
        tokens = tokens_of(table, rows, number.take(rows), room)
        tokens[:room] = 0  # this maps their pages
        return cls(messages, tokens, slice(room, len(tokens)))

    @property
    def tokens(self) -> Array:
        return self.all_tokens[self.at]

    def mended(self, table: Table, messages: OrderedMessages) -> "SortedTokens":
        """Those of other messages. They take over the array, so these are of no more use."""
        numbers, new = messages.since(self.messages)
        added = tokens_of(table, messages.row.take(new), new)
        tokens, at = self._after(len(added))
        end = postings.mend(tokens, at.start, at.stop, numbers, added)
        return SortedTokens(messages, tokens, slice(at.start - len(added), end))

    def _after(self, room: int) -> tuple[Array, slice]:
        """An array that holds the same, after at least so much free room."""
        tokens, count = self.all_tokens, len(self.tokens)
        if room <= self.at.start:
            return tokens, self.at
        if len(tokens) < count + room:
            tokens = np.empty(int((1 + SPARE) * (count + room)), np.uint64)
        at = slice(len(tokens) - count, len(tokens))
        tokens.data[at] = self.tokens.data  # numpy would copy what overlaps twice
        return tokens, at

    @property
    def nbytes(self) -> int:
        own = self.messages
        return sum(each.nbytes for each in (self.all_tokens, own.row, own.keys, own.checks, own.length))
