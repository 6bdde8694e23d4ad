"""Long texts that enough users sent to make a group."""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.keyed_counts import Counts
from shoal.arrays.runs import firsts, ranges
from shoal.collectives.notices import Deposit, KeyLayout
from shoal.detector.index.packed import MESSAGE_BITS, MESSAGE_MASK, key_of, message_of

SHORTEST_COPY, FEWEST_COPIERS = 5, 5

_TEXT_MASK = np.uint64(0xFFFFFFFF << 32)
"""Nearly every text is unique, so each bit of its hash travels. A few in a million then pass for a copied one."""


class LongTexts:
    """A seat's, with the `users` who sent each."""

    def __init__(self, text: Array, row: Array, user: Array, length: Array) -> None:
        long = np.flatnonzero(length >= SHORTEST_COPY)
        self._texts = text.take(row.take(long)) & _TEXT_MASK | long.view(np.uint64)
        self._texts.sort()
        keys = key_of(self._texts)
        again = np.flatnonzero(~firsts(keys))
        same_user = user.take(message_of(self._texts[again])) == user.take(message_of(self._texts[again - 1]))
        repeats = keys[again[same_user]]
        self.users = Counts.of_sorted(keys)
        np.subtract.at(self.users.counts, np.searchsorted(self.users.keys, repeats), np.int32(1))

    def deposit(self) -> Deposit:
        """Its result is those of this seat's texts that are copied."""
        return Deposit(
            KeyLayout(MESSAGE_BITS), [self.users], lambda totals: totals.keys[totals.counts >= FEWEST_COPIERS]
        )

    def messages(self, texts: Array) -> Array:
        starts = np.searchsorted(self._texts, texts)
        lengths = np.searchsorted(self._texts, texts | MESSAGE_MASK, "right") - starts
        return message_of(self._texts[ranges(starts, lengths)])
