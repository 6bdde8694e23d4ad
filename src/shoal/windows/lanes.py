"""Which lane a name is in, however many lanes there are.

Each name has a point on a line, and the lanes cut the line into equal stretches. So when a cluster grows, each new
lane's users come from at most two old lanes. The line is laid out so that, among the lanes that a cluster was founded
with, a name's is its hash modulo their number.
"""

from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

_HALF = 32  # a hash's upper half places the name inside its founding lane


class Lanes(NamedTuple):
    number: int
    founding: int

    @property
    def all(self) -> range:
        return range(self.number)

    def of(self, name_hashes: "NDArray[np.uint64]") -> "NDArray[np.int64]":
        lanes = name_hashes % self.founding
        if self.number != self.founding:
            points = (lanes << _HALF) + (name_hashes >> _HALF)
            lanes = (points * self.number >> _HALF) // self.founding
        return lanes.view("i8")

    def overlapping(self, lane: int, other: "Lanes") -> range:
        """The other's lanes that share users with this one."""
        return range(lane * other.number // self.number, -(-(lane + 1) * other.number // self.number))
