"""When the names of groups' members and of listed bots were freed. Aliases expire long before those are forgotten."""

from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import Literal

import msgspec

from shoal.identity.names import founding_name, held_until
from shoal.ledger.interface import Ledger
from shoal.records.record import stable_hash
from shoal.refresh.result import Result

FREED = "freed"
MOST_BYTES = 500_000  # past this, the names that were freed longest ago count as never freed
MOST_TIMES = 8  # for one name, the newest

Freeings = dict[int, list[float]]
"""The rising times at which each name passed to somebody else, by its hash."""


class Freed(msgspec.Struct, frozen=True):
    """The aliases in the windows before `through` have been looked at."""

    names: Freeings = {}
    through: int = 0
    format: Literal[1] = 1

    @classmethod
    def fitting(cls, names: Mapping[int, Sequence[float]], through: int) -> "Freed":
        some = [(name, [*times[-MOST_TIMES:]]) for name, times in names.items() if times]
        some.sort(key=lambda each: (-each[1][-1], each[0]))
        sizes = accumulate(len(msgspec.json.encode(each)) + 1 for each in some)
        return cls(dict(each for each, size in zip(some, sizes, strict=True) if size <= MOST_BYTES), through)


async def read_freed(ledger: Ledger) -> tuple[Freed, int]:
    """With its revision."""
    entry = await ledger.get(FREED)
    return (msgspec.json.decode(entry.value, type=Freed), entry.revision) if entry else (Freed(), 0)


def add_freeings(result: Result, freeings: Freeings) -> None:
    """Says since when its members have had their names, where the aliases that it read no longer did."""
    for member in {name for group in result.groups for name in group.members} if freeings else ():
        before = min(held_until(member) or result.since, result.since)
        earlier = [ts for ts in freeings.get(stable_hash(founding_name(member)), ()) if ts < before]
        if earlier and member not in result.held_since:
            result.held_since[member] = earlier[-1]
