"""A keyed sum from which only what is worth telling comes back.

What comes back are notices, which are keys too. A key's topics are its leading bits, and a seat hears the notices of
the topics in which it has counts. It knows those topics, so a notice travels as a place among the keys that it sent.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.keyed_counts import Counts
from shoal.arrays.ordering import Keys
from shoal.arrays.runs import blocks, cut
from shoal.collectives.keyed_sum import Piece, narrowed
from shoal.native import merging

_KEYS_AT_ONCE = 1 << 19
_CACHES_A_BLOCK = 12


class KeyLayout(NamedTuple):
    """Keys that differ only in their `low_bits`, at most 31, have one owner, and share a topic.

    The `field` is so many of those bits, from the top. Unless it is 0, it names a narrower topic within that one.
    A notice is of the wider topic if its field is below `least_field`.
    """

    low_bits: int
    field: int = 0
    least_field: int = 1

    def concerning(self, notices: Keys, keys: Keys) -> list[Array]:
        """Those of the sorted notices that have one of the sorted keys in their topic, as `notices` reads them."""
        below, (places, rests) = self.low_bits - self.field, np.empty((2, len(notices)), np.uint64)
        found = merging.concerning(notices, keys, self.low_bits, below, self.least_field << below, places, rests)
        return [each[:found].astype(np.uint32) for each in (places, rests)]

    def notices(self, keys: Keys, places: Array, rests: Array) -> Keys:
        """Each has the topic of the key in its place. Its rest says whether that is the wider one, and what follows."""
        narrow, wide = (np.uint64(1 << bits) for bits in (self.low_bits - self.field, self.low_bits))
        is_wide = rests >= narrow
        return np.asarray((keys.take(places) & ~(np.where(is_wide, wide, narrow) - 1)) + rests - is_wide * narrow)


@dataclass(frozen=True)
class Deposit:
    """Adds our `counts` to the team's. The result is the sorted notices of the topics in which we have any.

    The counts are one block or more, in order, and are emptied as they are used. An owner has each block of its totals
    turned into sorted notices by `publish`.
    """

    layout: KeyLayout
    counts: list[Counts]
    publish: Callable[[Counts], Keys]
    _sent: list[Keys] = field(default_factory=list, init=False)

    def pieces(self, starts: Keys) -> list[Piece]:
        counts = narrowed(np.concatenate([block.counts for block in self.counts]))
        keys = np.concatenate([block.keys for block in self.counts])
        self.counts.clear()
        pieces = [[keys[at], counts[at]] for at in cut(keys, starts, self.layout.low_bits)]
        self._sent[:] = (keys for keys, _ in pieces)
        return pieces

    def merged(self, pieces: Sequence[Piece]) -> tuple["Deposit", Callable[[Array], list[Any]]]:
        asked, totals, step = [keys for keys, _ in pieces], [], _KEYS_AT_ONCE // len(pieces) + 1
        starts = max(asked, key=len)[step::step]
        for spans in zip(*(cut(keys, starts, self.layout.low_bits) for keys in asked), strict=True):
            each = zip(pieces, spans, strict=True)
            totals.append(Counts.sum([Counts(keys[at], counts[at].astype(np.int32)) for (keys, counts), at in each]))
        return replace(self, counts=totals), lambda notices: [self.layout.concerning(notices, keys) for keys in asked]

    def result(self, replies: Sequence[Any]) -> Array:
        return np.concatenate([self.layout.notices(self._sent.pop(0), *reply) for reply in replies])

    def answered(self) -> Array:
        notices = []
        while self.counts:
            totals = self.counts.pop(0)
            spans = blocks(totals.keys, self.layout.low_bits, _CACHES_A_BLOCK)
            notices += [self.publish(totals.take(at)) for at in spans]
        return np.concatenate(notices)
