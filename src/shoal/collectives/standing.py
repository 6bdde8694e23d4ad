"""Sums that their owners keep, so that only changes travel to them, and only what is worth telling comes back.

What comes back are notices, which are keys too. A key's topics are its leading bits. Each seat on the way remembers
which of its askers have counts in which topics, and passes a notice on to just those.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.keyed_counts import Counts, RunningCounts
from shoal.arrays.ordering import Keys
from shoal.arrays.runs import cut
from shoal.collectives.keyed_sum import Piece, Reply, narrowed
from shoal.native import merging

_KEYS_AT_ONCE = 1 << 19


class KeyLayout(NamedTuple):
    """Keys that differ only in their `low_bits` have one owner, and share a topic.

    The `field` is so many of those bits, from the top. Unless it is 0, it names a narrower topic within that one.
    A notice is of the wider topic if its field is below `least_field`.
    """

    low_bits: int
    field: int = 0
    least_field: int = 1

    @property
    def below_field(self) -> int:
        return self.low_bits - self.field


class StandingSum:
    """One seat's part: the totals of the keys that it has `owned`, and its askers' counts by topic for each hop.

    Every deposit must take the same way through the same team.
    """

    def __init__(self, layout: KeyLayout) -> None:
        self.layout, self.owned = layout, RunningCounts(layout.low_bits)
        self.holdings = defaultdict[int, RunningCounts](partial(RunningCounts, layout.low_bits))

    def copy(self) -> "StandingSum":
        """It shares the blocks, which a deposit replaces and never changes."""
        copy = StandingSum(self.layout)
        copy.owned.blocks = list(self.owned.blocks)
        for hop, holding in self.holdings.items():
            copy.holdings[hop].blocks = list(holding.blocks)
        return copy

    @property
    def nbytes(self) -> int:
        return sum(each.nbytes for each in (self.owned, *self.holdings.values()))


@dataclass(frozen=True)
class Deposit:
    """Adds our `change` to a standing sum. The result is the sorted notices of the topics in which we now have counts.

    The change is one block or more, in order, and is emptied as it is used. An owner has each block of its totals
    turned into sorted notices by `publish`.
    """

    kept: StandingSum
    change: list[Counts]
    publish: Callable[[Counts], Keys]
    hop: int = 0

    def pieces(self, starts: Keys) -> list[Piece]:
        counts = narrowed(np.concatenate([block.counts for block in self.change]))
        keys = np.concatenate([block.keys for block in self._taken()])
        return [[keys[at], counts[at]] for at in cut(keys, starts, self.kept.layout.low_bits)]

    def merged(self, pieces: Sequence[Piece]) -> tuple["Deposit", Reply]:
        layout, holdings, askers, change = self.kept.layout, self.kept.holdings[self.hop], len(pieces), []
        asker_bits, longest = max(layout.below_field, askers.bit_length()), max((keys for keys, _ in pieces), key=len)
        step = _KEYS_AT_ONCE // askers + 1
        for spans in zip(*(cut(keys, longest[step::step], layout.low_bits) for keys, _ in pieces), strict=True):
            each = zip(pieces, spans, strict=True)
            parts = [Counts(keys[at], counts[at].astype(np.int32)) for (keys, counts), at in each]
            holdings.add(Counts.sum([self._by_topic(part, asker_bits, asker) for asker, part in enumerate(parts)]))
            change.append(Counts.sum(parts))
        return replace(self, change=change, hop=self.hop + 1), partial(_dealt, holdings, layout, asker_bits, askers)

    def result(self, replies: Sequence[Array]) -> Array:
        return np.concatenate(replies)

    def answered(self) -> Array:
        for block in self._taken():
            self.kept.owned.add(block)
        return np.concatenate(list(map(self.publish, self.kept.owned.blocks)))

    def _taken(self) -> Iterator[Counts]:
        while self.change:
            yield self.change.pop(0)

    def _by_topic(self, part: Counts, asker_bits: int, asker: int) -> Counts:
        """A holding's key is a topic, with the asker in its lowest bits."""
        topics = Counts.empty((1 + bool(self.kept.layout.field)) * len(part.keys))
        return topics.cut_to(merging.by_topic(*part, self.kept.layout.low_bits, asker_bits, asker, *topics))


def _dealt(holdings: RunningCounts, layout: KeyLayout, asker_bits: int, askers: int, notices: Keys) -> list[Array]:
    """Each asker's notices."""
    bits = layout.low_bits, asker_bits, layout.least_field << layout.below_field
    parts = zip(holdings.blocks, holdings.parted(notices), strict=True)
    each = [merging.deal(notices[at], block.keys, *bits, askers) for block, at in parts]
    return [np.frombuffer(b"".join(theirs), np.uint64) for theirs in zip(*each, strict=True)]
