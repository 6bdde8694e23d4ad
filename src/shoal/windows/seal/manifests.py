"""What the ledger keeps of folded windows: one list of manifests for each lane.

A manifest is an object with the seals of a run of slots. Once the list names it, it alone says how those windows were
sealed, and their own entries are deleted. A sealer that was paused may write such an entry again. That entry is void,
so whoever reads or writes one looks at the list afterwards.
"""

import bisect
from collections.abc import Callable, Iterator

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.windows.calendar import Page
from shoal.windows.store.interface import Copy

MANIFESTS, FOLDED = "manifests/", "folded/"
MANIFEST = "manifest"  # the objects' kind


class Manifest(msgspec.Struct, frozen=True, array_like=True):
    """Points at the seals of all of a lane's opened windows from `first` to before `stop`, and sums them up.

    `generation` is that of the list that first named it. A holder has it, and all the retained objects that it names.
    `late` is the earliest slot that a late message belongs to, and `late_alias` the same for an alias.
    """

    lane: int
    first: int
    stop: int
    generation: int
    digest: str
    holders: tuple[str, ...]
    records: int
    objects: int
    alias_bytes: int
    alias_fingerprint: int
    late: int | None
    late_alias: int | None
    erasure: int

    @property
    def slots(self) -> range:
        return range(self.first, self.stop)

    @property
    def copy(self) -> Copy:
        return Copy(MANIFEST, self.lane, self.generation, self.digest)

    @property
    def oldest(self) -> int:
        """The earliest slot that any of its messages may belong to."""
        return self.first if self.late is None else min(self.late, self.first)

    def may_hold(self, slots: range) -> bool:
        """Whether it may hold a message of those slots."""
        return max(self.oldest, slots.start) < min(self.stop, slots.stop)

    def has_late_for(self, slots: range) -> bool:
        """Whether it may hold a late record that a result over those slots must read."""
        has_messages = self.late is not None and self.may_hold(slots)
        return has_messages or (self.late_alias is not None and self.late_alias < slots.stop)


class ManifestList(msgspec.Struct, frozen=True):
    """A lane's manifests, oldest first. They never overlap, and a slot stays in one until it expires.

    A manifest is made for the next `generation`, and is listed only as that begins. So one that a list of its own or a
    later generation does not name will never be named.
    """

    generation: int = 0
    manifests: tuple[Manifest, ...] = ()

    @property
    def stop(self) -> int:
        return self.manifests[-1].stop if self.manifests else 0

    def overlapping(self, slots: range) -> list[Manifest]:
        first = bisect.bisect_right(self.manifests, slots.start, key=lambda each: each.stop)
        stop = bisect.bisect_left(self.manifests, slots.stop, key=lambda each: each.first)
        return list(self.manifests[first:stop]) if slots else []

    def covering(self, slot: int) -> Manifest | None:
        return next(iter(self.overlapping(range(slot, slot + 1))), None) if slot < self.stop else None

    def gaps(self, slots: range) -> Iterator[range]:
        """The runs of these slots that no manifest covers."""
        start = slots.start
        for each in self.overlapping(slots):
            if start < each.first:
                yield range(start, each.first)
            start = each.stop
        if start < slots.stop:
            yield range(start, slots.stop)

    def with_manifests(self, new: list[Manifest], generation: int) -> "ManifestList":
        """These take the place of those within their slots, but only if theirs is the next generation."""
        if generation != self.generation + 1:
            return self
        replaced = {old for each in new for old in self.overlapping(each.slots)}
        kept = (each for each in self.manifests if each not in replaced)
        return ManifestList(generation, tuple(sorted((*kept, *new), key=lambda each: each.first)))

    def without_expired(self, alias_floor: int) -> "ManifestList":
        return replace(self, manifests=tuple(each for each in self.manifests if each.stop > alias_floor))


NOTHING_FOLDED = ManifestList()


def foldable(page: Page) -> range:
    """The retained slots that are older than all that the next refresh reads but for aliases."""
    settings = page.settings
    return range(page.alias_floor, min(settings.floor_for(settings.end_after(page.closed_through - 1)), page.closed))


def list_key(lane: int) -> str:
    return f"{MANIFESTS}{lane:05}"


def stop_key(lane: int) -> str:
    return f"{FOLDED}{lane:05}"


def entries_of(lane: int, listed: ManifestList) -> dict[str, bytes]:
    """The list, and the small entry that is written with it and says where it stops. Most readers need only that."""
    return {list_key(lane): msgspec.json.encode(listed), stop_key(lane): b"%d" % listed.stop}


async def read_stop(ledger: Ledger, lane: int) -> tuple[int, int]:
    """The slot from which nothing is folded, and the revision of the lane's list."""
    entry = await ledger.get(stop_key(lane))
    return (int(entry.value), entry.revision) if entry else (0, 0)


async def read_list(ledger: Ledger, lane: int) -> tuple[ManifestList, int]:
    """With its revision."""
    entry = await ledger.get(list_key(lane))
    return (msgspec.json.decode(entry.value, type=ManifestList), entry.revision) if entry else (NOTHING_FOLDED, 0)


async def change_list(
    ledger: Ledger, lane: int, change: Callable[[ManifestList], ManifestList]
) -> tuple[ManifestList, int]:
    """Applies a change to the newest list. Returns the list afterwards, with its revision."""
    while True:
        listed, revision = await read_list(ledger, lane)
        if (changed := change(listed)) == listed:
            return listed, revision
        entries, key = entries_of(lane, changed), list_key(lane)
        if written := await ledger.swap(key, revision, entries.pop(key), entries):
            return changed, written
