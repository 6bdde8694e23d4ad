"""A list of stretches of time that grows at one end and is forgotten at the other. See journal/small-calendar.md."""

import bisect
import sys
from collections.abc import Iterable, Iterator
from itertools import chain, takewhile

import msgspec
from msgspec.structs import replace

BLOCK_SIZE = 64
EARLIEST, LATEST = -sys.maxsize, sys.maxsize

Stretch = tuple[int, int]  # its start, and the first slot or second after it


def joined(stretches: Iterable[Stretch]) -> tuple[Stretch, ...]:
    """The same slots or seconds, in stretches that ascend and do not touch."""
    found = list[Stretch]()
    for start, stop in sorted(stretches):
        if found and start <= found[-1][1]:
            found[-1] = found[-1][0], max(found[-1][1], stop)
        elif start < stop:
            found.append((start, stop))
    return tuple(found)


class Stretches(msgspec.Struct, frozen=True):
    """They ascend, and do not overlap. Only the `recent` ones are in the calendar's own entry.

    Older ones are filed in `blocks`, numbered from `first_block`. Each is a ledger entry that never changes, so a node
    reads it once. The first block's first stretches may be `forgotten`.
    """

    recent: tuple[Stretch, ...] = ()
    blocks: tuple[tuple[Stretch, ...], ...] = ()
    first_block: int = 0
    forgotten: int = 0

    @property
    def stop(self) -> int:
        """Where the last one ends."""
        return self.recent[-1][1] if self.recent else self.blocks[-1][-1][1] if self.blocks else EARLIEST

    @property
    def next_block(self) -> int:
        return self.first_block + len(self.blocks)

    def overlapping(self, start: int = EARLIEST, stop: int = LATEST) -> Iterator[Stretch]:
        block, place = self._first_after(start)
        parts = *self.blocks[block:], self.recent
        return takewhile(lambda each: each[0] < stop, chain(parts[0][place:], chain.from_iterable(parts[1:])))

    def after(self, start: int) -> "Stretches":
        """Without those that have ended by then."""
        block, place = self._first_after(start)
        if block == len(self.blocks):
            return Stretches(self.recent[place:], first_block=self.next_block)
        return Stretches(self.recent, self.blocks[block:], self.first_block + block, place)

    def filed(self, final_until: int = LATEST) -> "Stretches":
        """With full blocks made of those that have ended by then. The last stays recent, since it may yet grow."""
        recent, blocks = self.recent, self.blocks
        while len(recent) > BLOCK_SIZE and recent[BLOCK_SIZE - 1][1] <= final_until:
            recent, blocks = recent[BLOCK_SIZE:], (*blocks, recent[:BLOCK_SIZE])
        return replace(self, recent=recent, blocks=blocks)

    def _first_after(self, start: int) -> tuple[int, int]:
        """The block of the first one that ends after then, and its place there. The recent count as a last block."""
        block = bisect.bisect_right(self.blocks, start, key=lambda each: each[-1][1])
        part = self.blocks[block] if block < len(self.blocks) else self.recent
        return block, bisect.bisect_right(part, start, 0 if block else self.forgotten, key=lambda each: each[1])
