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
    """The tokens of some `messages`, each with the cell that it was last counted for (screen/cells.py), or 0.

    They fill the part `at` of two longer arrays. `went` has the keys that dropped tokens are still counted for.
    """

    messages: OrderedMessages
    all_tokens: Array
    all_cells: Array
    at: slice
    went: list[Array]

    @classmethod
    def of(cls, table: Table, messages: OrderedMessages, growth: float) -> "SortedTokens":
        """With room for `growth` times as many more."""
        number = np.full(len(table), -1, np.int32)
        number[messages.row] = np.arange(len(messages.row), dtype=np.int32)
        rows, room = np.flatnonzero(number >= 0), int(growth * messages.length.sum())
        tokens = tokens_of(table, rows, number.take(rows), room)
        cells = np.zeros(len(tokens), np.uint32)
        tokens[:room] = cells[:room] = 0  # this maps their pages
        return cls(messages, tokens, cells, slice(room, len(tokens)), [])

    @property
    def tokens(self) -> Array:
        return self.all_tokens[self.at]

    @property
    def cells(self) -> Array:
        return self.all_cells[self.at]

    def mended(self, table: Table, messages: OrderedMessages) -> "SortedTokens":
        """Those of other messages. They take over the arrays, so these are of no more use."""
        numbers, new = messages.since(self.messages)
        added = tokens_of(table, messages.row.take(new), new)
        went = np.empty(self.messages.length[numbers < 0].sum(), np.uint64)
        tokens, cells, at = self._after(len(added))
        end, gone = postings.mend(tokens, cells, at.start, at.stop, numbers, added, went)
        return SortedTokens(messages, tokens, cells, slice(at.start - len(added), end), [*self.went, went[:gone]])

    def _after(self, room: int) -> tuple[Array, Array, slice]:
        """Arrays that hold the same, after at least so much free room."""
        tokens, cells, count = self.all_tokens, self.all_cells, len(self.tokens)
        if room <= self.at.start:
            return tokens, cells, self.at
        if len(tokens) < count + room:
            size = int((1 + SPARE) * (count + room))
            tokens, cells = np.empty(size, np.uint64), np.empty(size, np.uint32)
        at = slice(len(tokens) - count, len(tokens))
        tokens.data[at], cells.data[at] = self.tokens.data, self.cells.data  # numpy would copy what overlaps twice
        return tokens, cells, at

    @property
    def nbytes(self) -> int:
        own = self.messages
        return sum(each.nbytes for each in (self.all_tokens, self.all_cells, own.row, own.keys, own.checks, own.length))
