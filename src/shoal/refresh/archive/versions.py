"""This node's view of the published results: the head that orders them, their pointers, and their objects."""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Sequence

import msgspec
import zstandard

from shoal.ledger.interface import Ledger
from shoal.refresh.archive.entries import HEAD, Head, Pointer, Published, pointer_key, range_key
from shoal.refresh.archive.freed import Freeings, freeings_of
from shoal.refresh.archive.head import VersionNumbers
from shoal.refresh.archive.long import LongSeries
from shoal.refresh.archive.restored import RestoredIds
from shoal.refresh.archive.ruled import RuledGroups
from shoal.refresh.archive.series import Series
from shoal.refresh.groups.storage import GroupStorage
from shoal.refresh.groups.store import GroupStore
from shoal.refresh.result import Result, is_long
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import Once, or_none, together
from shoal.windows.calendar import Calendar, Outage
from shoal.windows.erasures import Erased
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy
from shoal.windows.store.objects import Holds, Objects

MOST_CACHED = 8
NEAR = 32  # entries; reading this many more costs less than another scan


def _runs(numbers: Iterable[int], gap: int) -> list[range]:
    runs = list[range]()
    for number in sorted(numbers):
        runs.append(range(runs.pop().start if runs and number - runs[-1].stop < gap else number, number + 1))
    return runs


class Archive(Series[Head]):
    """It is the series of the periods' versions, and reads those of the `long` one too."""

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        ledger: Ledger,
        network: Messenger,
        objects: Objects,
    ) -> None:
        super().__init__(ledger, HEAD, Head())
        self._name, self._calendar = name, calendar
        self._network, self._objects = network, objects
        self.long, self.restored = LongSeries(calendar, ledger), RestoredIds(ledger)
        self.ruled = RuledGroups(self._ledger, self.restored)
        self.groups = GroupStore(network, GroupStorage(name, calendar, ledger, network, objects), self.long)
        self._cache = OrderedDict[tuple[int, int], Published]()  # by version, and the erasure's step
        self._interim = set[int]()  # of those versions
        self._reading = Once[tuple[int, int], Published]()

    @property
    def outages(self) -> Sequence[Outage]:
        return self._calendar.page.outages

    def series_of(self, version: int) -> "Archive | LongSeries":
        return self.long if is_long(version) else self

    @property
    def oldest(self) -> tuple[int, int]:
        """The first retained version of each series."""
        return self.head.oldest, self.long.head.oldest

    async def pointer(self, version: int) -> Pointer | None:
        entry = await self._ledger.get(pointer_key(version))
        return entry and msgspec.json.decode(entry.value, type=Pointer)

    async def pointers(self, versions: range) -> list[Pointer]:
        entries = await self._ledger.scan(pointer_key(max(versions.start, 0)), pointer_key(versions.stop))
        return [msgspec.json.decode(entry.value, type=Pointer) for entry in entries.values()]

    async def pointers_of(self, versions: Sequence[int]) -> list[Pointer]:
        """In order. Those that lie close together take one scan of the ledger."""
        runs, wanted = _runs(versions, NEAR), set(versions)
        return [each for some in await together(map(self.pointers, runs)) for each in some if each.version in wanted]

    async def first_kept(self, head: VersionNumbers, is_kept: Callable[[Pointer], bool]) -> int:
        """The oldest version that is to stay, or else the number after the newest.

        A number may have no pointer, since interim versions are dropped and a restore skips some.
        """
        for run in head.runs:
            while run:
                for pointer in filter(is_kept, await self.pointers(run[:NEAR])):
                    return pointer.version
                run = run[NEAR:]
        return max(head.oldest, head.number_after(head.version))

    async def newest_versions(self, first_end: int, last_end: int) -> dict[int, int]:
        """The newest version of each published range, by its end."""
        entries = await self._ledger.scan(range_key(first_end), range_key(last_end + 1))
        return {int(key.partition("/")[2]): int(entry.value) for key, entry in entries.items()}

    async def newest_of_tiles(self, first_end: int, last_end: int) -> dict[int, int]:
        """The same without the interim ranges."""
        newest, page = await self.newest_versions(first_end, last_end), self._calendar.page
        return {end: version for end, version in newest.items() if not page.is_interim(end)}

    async def newest_of(self, ends: Iterable[int]) -> dict[int, int]:
        """The same for the ranges with these ends, and some between them."""
        runs = _runs(ends, NEAR * self._calendar.settings.every_s)
        found = await together(self.newest_versions(run.start, run.stop - 1) for run in runs)
        return {end: version for some in found for end, version in some.items()}

    async def read(self, version: int) -> Published | None:
        """None if there is no such version, or it has expired."""
        if version < self.series_of(version).head.oldest:
            return None
        if (key := self._cache_key(version)) in self._cache:
            self._cache.move_to_end(key)
            return self._cache[key]
        pointer = await self.pointer(version)  # outside the shared run, which may have begun before it was published
        return await self._reading.run(key, lambda: self._fetch(key, pointer)) if pointer else None

    async def read_if_kept(self, version: int) -> Published | None:
        """For a client, who must get the same answer from every node. Another may have dropped an interim version."""
        if version in self._interim and not await self.pointer(version):
            self._cache.pop(self._cache_key(version), None)
        return await self.read(version)

    async def drop(self, pointer: Pointer) -> None:
        """Forgets a range's only version. Repair then finds that nothing points at its object."""
        for key in (range_key(pointer.end), pointer.key):
            await self._ledger.delete(key, f"{key} ")

    def _cache_key(self, version: int) -> tuple[int, int]:
        return version, self._calendar.page.erasure_step

    def forget(self) -> None:
        self._cache.clear()
        self.ruled.forget_copy()

    async def result(self, version: int) -> Result | None:
        """None if it cannot be read just now."""
        if (published := await or_none(self.read(version))) is None:
            return None
        return await asyncio.to_thread(msgspec.json.decode, published.result, type=Result)

    async def missing(self, pointer: Pointer) -> tuple[Window, ...]:
        """All that the version could not read; or only the pointer's list, while the version cannot be read."""
        if pointer.more_missing and (result := await self.result(pointer.version)):
            return result.coverage.unread_windows(self._calendar.settings)
        return pointer.missing

    async def latest(self, *, long: bool = False) -> Published | None:
        """Read from the ledger every time, so it never goes back. None only if nothing has been published."""
        version = (await (self.long if long else self).fresh_head()).require_latest()
        if (published := await self.read(version)) is None and version:
            raise RetryLater(f"version {version} expired while it was being read")
        return published

    async def load(self, copy: Copy, holders: Sequence[str]) -> Published:
        """Leaves the cache alone, for a reader that goes through many versions."""
        blob = await self._objects.fetch(copy.digest, holders, copy.lane)
        return msgspec.json.decode(await asyncio.to_thread(zstandard.decompress, blob), type=Published)

    async def _fetch(self, key: tuple[int, int], pointer: Pointer) -> Published:
        published = await self.load(pointer.copies[0], pointer.holders)
        self._cache[key] = published
        if len(self._cache) > MOST_CACHED:
            self._cache.popitem(last=False)
        if pointer.interim:
            self._interim = {pointer.version} | self._interim.intersection(version for version, _ in self._cache)
        return published

    async def freeings(self, names: Iterable[str] = ()) -> Freeings:
        """Of at least these names."""
        return (await freeings_of(self._ledger, names)).names

    @property
    def erasing(self) -> Erased:
        """The erasure that is under way, whose people may still be in what is read."""
        return Erased(self._calendar.erased.each[-1:] if self._calendar.page.is_erasing else ())

    async def held(self, versions: Sequence[int]) -> list[int]:
        """Those that may be readable, newest first. It takes one call to each holder."""
        asked = defaultdict[str, list[str]](list)
        pointers, crews = await self.pointers_of(versions), self._calendar.placement().crews
        for pointer in pointers:
            for name in dict.fromkeys((self._name, *pointer.holders, *crews[pointer.lane])):
                asked[name].append(pointer.digest)
        answers = await together(or_none(self._network.call(name, Holds(some))) for name, some in asked.items())
        held = {digest for answer in answers for digest in answer or ()}
        held.update(each.digest for each in pointers if self._cache_key(each.version) in self._cache)
        return [each.version for each in reversed(pointers) if each.digest in held]
