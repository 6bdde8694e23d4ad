"""Seats on a near-square grid, where any two are at most two hops apart."""

import math
from dataclasses import dataclass

DIRECT_UP_TO = 16


@dataclass(frozen=True)
class Grid:
    """`size` seats in rows of `width`; only the last row may be short."""

    size: int
    width: int

    @classmethod
    def of(cls, size: int, width: int = 0) -> "Grid":
        """Without a `width`, a small grid is one row, so that every seat reaches every other directly."""
        return cls(size, width or (size if size <= DIRECT_UP_TO else math.isqrt(size - 1) + 1))

    def row(self, seat: int) -> range:
        first = seat - seat % self.width
        return range(first, min(first + self.width, self.size))

    def column(self, seat: int) -> range:
        return range(seat % self.width, self.size, self.width)

    def corner(self, source: int, target: int) -> int:
        """The seat in the source's row and the target's column. A short row borrows from a full one."""
        seat = source - source % self.width + target % self.width
        if seat < self.size:
            return seat
        return source % (self.size // self.width) * self.width + target % self.width

    def corners(self, source: int) -> list[int]:
        """The source's corner for each column."""
        return [self.corner(source, column) for column in range(self.width)]

    def feeders(self, corner: int) -> list[int]:
        """The seats whose corner this is: its row, and any that borrow it."""
        nearby = sorted({*self.row(corner), *self.row(self.size - 1)})
        return [source for source in nearby if self.corner(source, corner) == corner]

    def peers(self, seat: int) -> list[int]:
        """The other seats that this one has links to."""
        linked = {*self.row(seat), *self.column(seat), *self.corners(seat), *self.feeders(seat)}
        return sorted(linked - {seat})
