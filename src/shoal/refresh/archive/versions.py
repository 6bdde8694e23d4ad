"""This node's view of the published results: the head that orders them, their pointers, and their objects."""

import asyncio
import logging
from collections import OrderedDict, defaultdict
from collections.abc import Sequence

import msgspec
import zstandard
from msgspec.structs import replace

from shoal.ledger.interface import Entry, Ledger
from shoal.refresh.archive.entries import HEAD, Head, Pointer, Published, pointer_key, range_key
from shoal.refresh.archive.erasing import known_without
from shoal.refresh.archive.freed import Freed, Freeings, read_freed
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.restored import RestoredIds
from shoal.refresh.archive.ruled import RuledGroups
from shoal.refresh.archive.tracking import Known, published_meanwhile
from shoal.refresh.result import Result
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import Once, Signal, in_thread_if_large, keep_trying, or_none, together
from shoal.windows.calendar import Calendar, Outage
from shoal.windows.erasures import Erased
from shoal.windows.seal.second_opinion import CanFetch, SecondOpinion
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy
from shoal.windows.store.objects import Holds, Objects

MOST_CACHED = 8
MEMORY_PATIENCE_S = 8.0  # outlasts a restart; a result that lacks its holders for longer is late by this much
MEMORY_RETRY_S = 0.5
FEW_VERSIONS = 8
MOST_TRIED_BY_QUERY = 4

log = logging.getLogger(__name__)


class Replaced(Exception):
    """Another node has claimed the lead."""


class Archive:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        ledger: Ledger,
        network: Messenger,
        objects: Objects,
        second_opinion: SecondOpinion,
    ) -> None:
        self._name, self._calendar, self._ledger = name, calendar, ledger
        self._network, self._objects, self._second_opinion = network, objects, second_opinion
        self.head, self.changed, self.restored = Head(), Signal(), RestoredIds(self._ledger)
        self._revision = 0
        self.ruled = RuledGroups(self._ledger, self.restored)
        self._cache = OrderedDict[tuple[int, int], Published]()  # by version, and the erasure's step
        self._reading = Once[tuple[int, int], Published]()

    @property
    def outages(self) -> Sequence[Outage]:
        return self._calendar.page.outages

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

    async def pointer(self, version: int) -> Pointer | None:
        entry = await self._ledger.get(pointer_key(version))
        return entry and msgspec.json.decode(entry.value, type=Pointer)

    async def pointers(self, versions: range) -> list[Pointer]:
        entries = await self._ledger.scan(pointer_key(max(versions.start, 0)), pointer_key(versions.stop))
        return [msgspec.json.decode(entry.value, type=Pointer) for entry in entries.values()]

    async def newest_versions(self, first_end: int, last_end: int) -> dict[int, int]:
        """The newest version of each published range, by its end."""
        entries = await self._ledger.scan(range_key(first_end), range_key(last_end + 1))
        return {int(key.partition("/")[2]): int(entry.value) for key, entry in entries.items()}

    async def read(self, version: int) -> Published | None:
        """None if there is no such version, or it has expired."""
        if version < self.head.oldest:
            return None
        if (key := self._cache_key(version)) in self._cache:
            self._cache.move_to_end(key)
            return self._cache[key]
        pointer = await self.pointer(version)  # outside the shared run, which may have begun before it was published
        return await self._reading.run(key, lambda: self._fetch(key, pointer)) if pointer else None

    def _cache_key(self, version: int) -> tuple[int, int]:
        return version, self._calendar.page.erasure_step

    def forget(self) -> None:
        self._cache.clear()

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

    async def latest(self) -> Published | None:
        """Read from the ledger every time, so it never goes back. None only if nothing has been published."""
        version = (await self.fresh_head()).latest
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
        return published

    async def memory(self, head: Head, most_tried: int | None = MOST_TRIED_BY_QUERY) -> Memory:
        """What the newest version that can be read passed on, with whatever it lacked that can be read by now.

        The ids that this restores are noted in the ledger first, so that no group is shown without its verdict.
        """
        erasing = self._erasing()
        (version, memory), ruled, freeings = await asyncio.gather(
            self._newest_memory(head, most_tried), self.ruled.read(), self.freeings()
        )
        restored, unreadable = dict[str, str](), set[int]()
        while lacked := sorted(set(memory.unread) - unreadable, reverse=True):
            if len(lacked) > FEW_VERSIONS:  # one call to each holder costs less than trying them all
                held = set(await self._held(range(lacked[-1], lacked[0] + 1)))
                unreadable.update(set(lacked) - held)
                lacked = [each for each in lacked if each in held][:FEW_VERSIONS]
            for earlier, found in zip(lacked, await together(map(self._memory_in, lacked)), strict=True):
                if found is None:
                    unreadable.add(earlier)
                else:
                    memory, ids = await asyncio.to_thread(memory.joined_by, found, earlier)
                    restored |= ids
        if unrestored := [each for each in ruled if each.id not in restored]:
            since_version = max(version - FEW_VERSIONS, 0)
            restored |= await asyncio.to_thread(published_meanwhile, unrestored, memory.groups, since_version)
        await self.restored.note(head.version, restored)
        passed_over = [each for each in head.versions if each > version] if version < head.version else []
        unread = [each for each in (*memory.unread, *passed_over) if each >= head.oldest]
        remembered = {*restored, *(each.id for each in memory.groups)}
        groups = [*memory.groups, *(each for each in ruled if each.id not in remembered)]
        if erasing:
            groups = await asyncio.to_thread(lambda: [known_without(each, erasing) for each in groups])
        return replace(memory, groups=groups, unread=unread, freeings=freeings)

    async def freed(self) -> Freed:
        return (await read_freed(self._ledger))[0]

    async def freeings(self) -> Freeings:
        return (await self.freed()).names

    async def memory_around(self, memory: Memory, head: Head, end: int) -> Memory:
        """For the range that ends then. A memory keeps only each group's latest appearances, so unless that is the
        newest range, its own version is asked who the groups were.
        """
        read_from = self._calendar.settings.alias_life.oldest_at(end)  # of later freeings, the range knows better
        expired = {name: [ts for ts in times if ts < read_from] for name, times in memory.freeings.items()}
        memory, end = replace(memory, freeings=expired), self._calendar.settings.end_after(end - 1)
        version = (await self.newest_versions(end, end)).get(end) if end < head.done else None
        if not (version and (then := await self._memory_in(version))):
            return memory
        same, erased = await self.restored.read(), self._erasing()
        groups = {
            (id := same.current(each.id)): replace(known_without(each, erased) if erased else each, id=id)
            for each in then.groups
        }
        return await asyncio.to_thread(memory.recalling, groups, end)

    async def memory_to_build_on(self, head: Head) -> Memory:
        """For a lead. It goes without the newest version only after a wait, and if a mate cannot read it either."""
        loop = asyncio.get_running_loop()
        give_up_at = loop.time() + MEMORY_PATIENCE_S
        while head.version and not await or_none(self.read(head.version)):
            if (pointer := await self.pointer(head.version)) is None:
                raise Replaced
            question, what = CanFetch(pointer.digest, pointer.holders, pointer.lane), f"version {head.version}"
            if not await self._second_opinion.confirm_loss(question, what):
                raise RetryLater(f"{what} cannot be read, but this node is cut off")
            if loop.time() > give_up_at:
                log.warning("Version %d cannot be read. Until it can, some groups may have other ids.", head.version)
                break
            await asyncio.sleep(MEMORY_RETRY_S)
        return await self.memory(head, most_tried=None)

    def _erasing(self) -> Erased:
        return Erased(self._calendar.erased.each[-1:] if self._calendar.page.is_erasing else ())

    async def with_ruled(self, memory: Memory) -> tuple[Memory, list[Known]]:
        """With any group that has been ruled on since the memory was read; and all that have been ruled on."""
        ruled, erasing = await self.ruled.read(), self._erasing()
        return memory.with_groups(known_without(each, erasing) if erasing else each for each in ruled), ruled

    async def _newest_memory(self, head: Head, most_tried: int | None) -> tuple[int, Memory]:
        """Raises RetryLater rather than pass over a version that a node has, once `most_tried` such have failed."""
        if memory := await self._memory_in(head.version):
            return head.version, memory
        for tried, version in enumerate(await self._held(range(head.oldest, head.version))):
            if tried == most_tried:
                raise RetryLater("the results that give the group ids cannot be fetched")
            if memory := await self._memory_in(version):
                return version, memory
        return head.oldest - 1, Memory()

    async def _held(self, versions: range) -> list[int]:
        """Those that may be readable, newest first. It takes one scan of the ledger, and one call to each holder."""
        asked = defaultdict[str, list[str]](list)
        pointers, crews = await self.pointers(versions) if versions else [], self._calendar.placement().crews
        for pointer in pointers:
            for name in dict.fromkeys((self._name, *pointer.holders, *crews[pointer.lane])):
                asked[name].append(pointer.digest)
        answers = await together(or_none(self._network.call(name, Holds(some))) for name, some in asked.items())
        held = {digest for answer in answers for digest in answer or ()}
        held.update(each.digest for each in pointers if self._cache_key(each.version) in self._cache)
        return [each.version for each in reversed(pointers) if each.digest in held]

    async def _memory_in(self, version: int) -> Memory | None:
        published = await or_none(self.read(version))
        if published is None:
            return None
        stored = published.memory
        return await in_thread_if_large(len(stored), lambda: msgspec.json.decode(stored, type=Memory))

    def _accept(self, entry: Entry) -> None:
        if entry.revision > self._revision:
            self.head, self._revision = msgspec.json.decode(entry.value, type=Head), entry.revision
            self.changed.fire()
