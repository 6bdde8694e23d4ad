"""When the names that results, cases and the allowlist have were freed. Aliases expire long before those do."""

from collections.abc import Mapping, Sequence, Set
from itertools import accumulate
from typing import Literal

import msgspec

from shoal.identity.names import founding_name, held_until
from shoal.ledger.interface import Ledger
from shoal.records.record import stable_hash
from shoal.refresh.result import Result

FREED = "freed"
MOST_BYTES = 500_000  # past this, the names that were freed longest ago count as never freed
MOST_TIMES = 64  # for one name, the newest

Freeings = dict[int, list[float]]
"""The rising times at which each name passed to somebody else, by its hash."""


class Freed(msgspec.Struct, frozen=True):
    """The aliases in the windows before `through` have been looked at.

    `dropped_through` is the time of the newest freeing that there was no room for.
    """

    names: Freeings = {}
    through: int = 0
    format: Literal[1] = 1
    dropped_through: float = 0.0

    def replaced_by(self, names: Mapping[int, Sequence[float]], through: int, needed: Sequence[Set[int]]) -> "Freed":
        """As many as fit: first the names in each of the `needed` sets in turn, and within those the last freed."""
        some = [(name, [*times[-MOST_TIMES:]]) for name, times in names.items() if times]
        some.sort(key=lambda each: ([each[0] not in group for group in needed], -each[1][-1], each[0]))
        sizes = accumulate(len(msgspec.json.encode(each)) + 1 for each in some)
        kept = dict(each for each, size in zip(some, sizes, strict=True) if size <= MOST_BYTES)
        dropped = (ts for name, times in names.items() for ts in times[: len(times) - len(kept.get(name, ()))])
        return Freed(kept, through, dropped_through=max([self.dropped_through, *dropped]))

    def may_lack(self, name: str, since: float) -> bool:
        """Whether a freeing of the name after that time may have been dropped."""
        times = self.names.get(stable_hash(name), [])
        return since <= self.dropped_through and not (times and times[0] < since)


async def read_freed(ledger: Ledger) -> tuple[Freed, int]:
    """With its revision."""
    entry = await ledger.get(FREED)
    return (msgspec.json.decode(entry.value, type=Freed), entry.revision) if entry else (Freed(), 0)


def add_freeings(result: Result, freeings: Freeings) -> None:
    """Says since when its members have had their names, where the aliases that it read no longer did."""
    for member in {name for group in result.groups for name in group.members} if freeings else ():
        before = min(held_until(member) or result.since, result.since)
        earlier = [ts for ts in freeings.get(stable_hash(founding_name(member)), ()) if ts < before]
        if earlier and not result.held_since.get(member):
            result.held_since[member] = earlier[-1]
