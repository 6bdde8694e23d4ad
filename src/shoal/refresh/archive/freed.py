"""When the names that results, cases and the allowlist have were freed. Aliases expire long before those do.

The lead reads the first entry for each result. Names that do not fit there move to one of many shards, by their
hashes, and only the shards of the names in question are read.
"""

from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import accumulate
from typing import Literal

import msgspec
from msgspec.structs import replace

from shoal.identity.names import founding_name, held_until
from shoal.ledger.interface import Ledger
from shoal.records.record import stable_hash
from shoal.refresh.result import Result
from shoal.runtime.tasks import together

FREED = "freed"
MOST_BYTES = 500_000  # of one entry
MOST_TIMES, MOST_TIMES_IN_A_SHARD = 64, 8_192  # for one name, the newest
SHARDS = 1024
SHARDS_AT_ONCE = 64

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
    has_shards: bool = False

    def replaced_by(
        self, names: Mapping[int, Sequence[float]], through: int, needed: Sequence[Set[int]], most: int = MOST_TIMES
    ) -> "Freed":
        """As many as fit: first the names in each of the `needed` sets in turn, and within those the last freed."""
        some = [(name, [*times[-most:]]) for name, times in names.items() if times]
        some.sort(key=lambda each: ([each[0] not in group for group in needed], -each[1][-1], each[0]))
        sizes = accumulate(len(msgspec.json.encode(each)) + 1 for each in some)
        kept = dict(each for each, size in zip(some, sizes, strict=True) if size <= MOST_BYTES)
        dropped = (ts for name, times in names.items() for ts in times[: len(times) - len(kept.get(name, ()))])
        return replace(self, names=kept, through=through, dropped_through=max([self.dropped_through, *dropped]))

    def may_lack(self, name: str, since: float) -> bool:
        """Whether a freeing of the name after that time may have been dropped."""
        times = self.names.get(stable_hash(name), [])
        return since <= self.dropped_through and not (times and times[0] < since)


def shard_key(name: int) -> str:
    return f"{FREED}/{name % SHARDS:04}"


async def read_freed(ledger: Ledger, key: str = FREED) -> tuple[Freed, int]:
    """With its revision."""
    entry = await ledger.get(key)
    return (msgspec.json.decode(entry.value, type=Freed), entry.revision) if entry else (Freed(), 0)


async def freeings_of(ledger: Ledger, names: Iterable[str], first: Freed | None = None) -> Freed:
    """The first entry, unless that is given, with what the shards have of these names."""
    if not (freed := first or (await read_freed(ledger))[0]).has_shards:
        return freed
    hashes = {stable_hash(founding_name(name)) for name in names}
    keys, found, dropped_through = sorted(set(map(shard_key, hashes))), dict(freed.names), freed.dropped_through
    for start in range(0, len(keys), SHARDS_AT_ONCE):
        for shard, _ in await together(read_freed(ledger, key) for key in keys[start : start + SHARDS_AT_ONCE]):
            found |= {name: shard.names[name] for name in hashes.intersection(shard.names)}
            dropped_through = max(dropped_through, shard.dropped_through)
    return replace(freed, names=found, dropped_through=dropped_through)


def add_freeings(result: Result, freeings: Freeings) -> None:
    """Says since when its members have had their names, where the aliases that it read no longer did."""
    for member in {name for group in result.groups for name in group.members} if freeings else ():
        before = min(held_until(member) or result.since, result.since)
        earlier = [ts for ts in freeings.get(stable_hash(founding_name(member)), ()) if ts < before]
        if earlier and not result.held_since.get(member):
            result.held_since[member] = earlier[-1]
