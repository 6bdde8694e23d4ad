"""Under which names, and when, each person of a range spoke. A longer range can tell from that whom it calls so."""

from collections.abc import Iterator

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.identity.events import Times


class Spells(msgspec.Struct, array_like=True):
    """`plain` has one time for each name that has no alias.

    `aliased` has a person, a name and a time, for the first and the last line that each alias applied to.
    """

    plain: dict[str, float] = {}
    aliased: set[tuple[str, str, float]] = set()

    def add(self, other: "Spells") -> None:
        self.plain |= other.plain
        self.aliased |= other.aliased

    def __iter__(self) -> Iterator[tuple[str, str, float]]:
        yield from zip(self.plain, self.plain, self.plain.values(), strict=True)
        yield from sorted(self.aliased)


def first_and_last(group: Array, ts: Times) -> dict[int, tuple[float, float]]:
    order = np.argsort(group, kind="stable")
    starts, _ = runs(group[order])
    first, last = (each.reduceat(ts[order], starts).tolist() for each in (np.minimum, np.maximum))
    return dict(zip(group[order[starts]].tolist(), zip(first, last, strict=True), strict=True))
