"""Published results: objects on three nodes, pointers in the ledger, and the one head entry that orders them."""

import asyncio
from collections import OrderedDict
from collections.abc import Sequence
from typing import Literal

import msgspec
import zstandard
from msgspec.structs import replace

from shoal.ledger.interface import Entry
from shoal.refresh.memory import Memory
from shoal.refresh.result import Result
from shoal.windows.keeper import Keeper
from shoal.windows.ports import Copy, Unavailable
from shoal.windows.sealed import digest_of
from shoal.windows.seals import Stored
from shoal.windows.settings import CREW_SIZE, Window
from shoal.windows.tasks import Once, Signal, keep_trying, or_none

HEAD = "head"
MOST_CACHED = 8


class Head(msgspec.Struct, frozen=True, kw_only=True):
    """Only the lead changes it, by compare-and-swap, so a lead that has been replaced can publish nothing.

    Ranges are named by their end. `done` is the newest published, and `latest` its newest version. Late records in
    windows before `reviewed` have been looked at, except in the `unsealed` ones. `stale` ranges are due to be made
    again now, and `deferred` ones after the next refresh; `gapped` ones have missing windows.
    """

    format: Literal[1] = 1
    lead: str = ""
    term: int = 0
    claimed_for: int = 0
    version: int = 0
    oldest: int = 1
    latest: int = 0
    done: int = 0
    reviewed: int = 0
    unsealed: tuple[Window, ...] = ()
    stale: tuple[int, ...] = ()
    deferred: tuple[int, ...] = ()
    gapped: tuple[int, ...] = ()


class Pointer(Stored, frozen=True, kw_only=True):
    """`missing` includes the windows before the range whose aliases could not be read."""

    version: int
    start: int
    end: int
    read_through: int
    digest: str
    signature: str
    missing: tuple[Window, ...] = ()

    @property
    def key(self) -> str:
        return _pointer_key(self.version)

    @property
    def serial(self) -> int:
        return self.version

    @property
    def copies(self) -> list[Copy]:
        return [Copy("result", self.lane, self.version, self.digest)]


class Published(msgspec.Struct):
    """The stored object. The result stays encoded, since most readers only pass it on."""

    format: Literal[1]
    result: msgspec.Raw
    memory: msgspec.Raw


class Replaced(Exception):
    """Another node has claimed the lead."""


def _pointer_key(version: int) -> str:
    return f"result/{version:012}"


def _range_key(end: int) -> str:
    return f"range/{max(end, 0):012}"


def missing_from(result: Result, window_s: int) -> tuple[Window, ...]:
    gaps = [(gap.lane, gap.start) for gap in result.coverage.alias_gaps]
    missing = [(window.lane, window.start) for window in result.coverage.windows if window.state == "missing"]
    return tuple(Window(lane, start // window_s) for lane, start in gaps + missing)


class Archive:
    def __init__(self, keeper: Keeper) -> None:
        self.head, self.changed = Head(), Signal()
        self._keeper, self._ledger, self._revision = keeper, keeper.ledger, 0
        self._cache = OrderedDict[int, Published]()
        self._reading = Once[int, Published]()

    async def follow(self) -> None:
        while True:
            self._accept(await keep_trying(lambda: self._ledger.watch(HEAD, self._revision), "follow the results"))

    async def fresh_head(self) -> Head:
        """At least as new as the ledger was when this was called."""
        if entry := await self._ledger.get(HEAD):
            self._accept(entry)
        return self.head

    async def advance(self, before: Head, after: Head, also: dict[str, bytes] | None = None) -> Head:
        """Raises Replaced unless the ledger still has `before`."""
        value = msgspec.json.encode(after)
        revision = await self._ledger.swap(HEAD, self._revision, value, also) if before == self.head else None
        if revision is None:
            await self.fresh_head()
            raise Replaced
        self._accept(Entry(value, revision))
        return after

    async def publish(self, head: Head, result: Result, memory: Memory) -> Head:
        """Stores the result as the next version, then moves the head in the same write that adds its pointer."""
        settings, version, end = self._keeper.calendar.settings, head.version + 1, result.end
        result.version = version
        memory = memory.after(result, settings)
        published = Published(1, msgspec.Raw(msgspec.json.encode(result)), msgspec.Raw(msgspec.json.encode(memory)))
        blob = zstandard.compress(msgspec.json.encode(published), 1)
        pointer = Pointer(
            lane=version % settings.lanes,
            holders=(),
            version=version,
            start=result.start,
            end=end,
            read_through=result.read_through,
            digest=digest_of(blob),
            signature=result.signature,
            missing=missing_from(result, settings.window_s),
        )
        pointer = replace(pointer, holders=await self._store(pointer, blob))
        after = replace(
            head,
            version=version,
            latest=version if end >= head.done else head.latest,
            done=max(head.done, end),
            stale=tuple(other for other in head.stale if other != end),
            gapped=tuple(sorted({*head.gapped, end} if pointer.missing else {*head.gapped} - {end})),
        )
        also = {pointer.key: msgspec.json.encode(pointer), _range_key(end): b"%d" % version}
        return await self.advance(head, after, also)

    async def _store(self, pointer: Pointer, blob: bytes) -> tuple[str, ...]:
        """On the lane's crew if it can be, and otherwise on the next nodes along the ring."""
        layout, away = self._keeper.calendar.layout(), self._keeper.calendar.page.away
        crew = layout.crews[pointer.lane]

        def staying_from(name: str) -> list[str]:
            return [other for other in layout.ring_from(name) if other not in layout.roster.draining]

        ring = sorted(dict.fromkeys((*crew, *staying_from(crew[0]))), key=away.__contains__)
        nearby = staying_from(self._keeper.name)
        for nodes in (ring, ring[1:] + ring[:1], nearby, nearby[:1] + nearby[:0:-1]):
            if holders := await or_none(self._keeper.objects.store([(pointer.copies[0], blob)], nodes[:CREW_SIZE])):
                return holders
        raise Unavailable("no two nodes could store the result")

    async def pointer(self, version: int) -> Pointer | None:
        entry = await self._ledger.get(_pointer_key(version))
        return entry and msgspec.json.decode(entry.value, type=Pointer)

    async def pointers(self, versions: range) -> list[Pointer]:
        entries = await self._ledger.scan(_pointer_key(max(versions.start, 0)), _pointer_key(versions.stop))
        return [msgspec.json.decode(entry.value, type=Pointer) for entry in entries.values()]

    async def newest_versions(self, first_end: int, last_end: int) -> dict[int, int]:
        """The newest version of each published range, by its end."""
        entries = await self._ledger.scan(_range_key(first_end), _range_key(last_end + 1))
        return {int(key.partition("/")[2]): int(entry.value) for key, entry in entries.items()}

    async def read(self, version: int) -> Published | None:
        """None if there is no such version, or it has expired."""
        if version < self.head.oldest:
            return None
        if version in self._cache:
            self._cache.move_to_end(version)
            return self._cache[version]
        pointer = await self.pointer(version)  # outside the shared run, which may have begun before it was published
        return await self._reading.run(version, lambda: self._fetch(pointer)) if pointer else None

    async def latest(self) -> Published | None:
        """Read from the ledger every time, so it never goes back. None only if nothing has been published."""
        version = (await self.fresh_head()).latest
        if (published := await self.read(version)) is None and version:
            raise Unavailable(f"version {version} expired while it was being read")
        return published

    async def load(self, copy: Copy, holders: Sequence[str]) -> Published:
        """Leaves the cache alone, for a reader that goes through many versions."""
        blob = await self._keeper.objects.fetch(copy.digest, holders, copy.lane)
        return msgspec.json.decode(await asyncio.to_thread(zstandard.decompress, blob), type=Published)

    async def _fetch(self, pointer: Pointer) -> Published:
        published = await self.load(pointer.copies[0], pointer.holders)
        self._cache[pointer.version] = published
        if len(self._cache) > MOST_CACHED:
            self._cache.popitem(last=False)
        return published

    async def memory(self, head: Head) -> Memory:
        """What the newest version passed on. If its holders are all down, the one before is better than nothing."""
        for version in range(head.version, max(head.version - CREW_SIZE - 2, 0), -1):
            if published := await or_none(self.read(version)):
                return msgspec.json.decode(published.memory, type=Memory)
        return Memory()

    async def expire(self, head: Head, before: int) -> Head:
        """Forgets the oldest versions, as far as their ranges end before this time."""
        oldest = head.oldest
        while oldest < head.latest and (pointer := await self.pointer(oldest)) and pointer.end < before:
            oldest += 1
        if oldest == head.oldest:
            return head
        head = await self.advance(head, replace(head, oldest=oldest))
        await self._ledger.delete(_pointer_key(0), _pointer_key(oldest))
        await self._ledger.delete(_range_key(0), _range_key(before))
        return head

    def _accept(self, entry: Entry) -> None:
        if entry.revision > self._revision:
            self.head, self._revision = msgspec.json.decode(entry.value, type=Head), entry.revision
            self.changed.fire()


class ResultCatalog:
    """Lets repair keep results as it keeps sealed windows. Version v belongs to lane v modulo the number of lanes."""

    kinds: Sequence[str] = ("result",)

    def __init__(self, archive: Archive, lanes: int) -> None:
        self._archive, self._lanes = archive, lanes
        self._known: dict[int, Stored] = {}

    async def entries(self, lanes: Sequence[int], afresh: bool) -> Sequence[Stored]:
        head, wanted = self._archive.head, set(lanes)
        versions = [version for version in range(head.version, head.oldest - 1, -1) if version % self._lanes in wanted]
        self._known = {version: self._known[version] for version in versions if version in self._known}
        for version in versions:
            if (afresh or version not in self._known) and (pointer := await self._archive.pointer(version)):
                self.learn(pointer)
        return [self._known[version] for version in versions if version in self._known]

    async def scan(self, lane: int) -> Sequence[Stored]:
        head = await self._archive.fresh_head()
        versions = [version for version in range(head.oldest, head.version + 1) if version % self._lanes == lane]
        return [pointer for version in versions if (pointer := await self._archive.pointer(version))]

    def has_expired(self, copy: Copy) -> bool:
        return copy.serial < self._archive.head.oldest

    def learn(self, item: Stored) -> None:
        self._known[item.serial] = item
