"""What is known of groups right now: their records, with the versions and verdicts that are not filed yet.

Nothing here waits for the records. If they cannot be read, the newest versions stand in, and the answer is in doubt.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shoal.refresh.archive.continuity import notes_on
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.passing import Passing, as_of_now
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.tracking import FEW_VERSIONS, Appearance, Known
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.campaigns import BothSeries
from shoal.refresh.groups.files import Filed
from shoal.refresh.groups.folding import Unfiled, sought_by
from shoal.refresh.groups.record import GroupRecord, GroupSummary
from shoal.refresh.result import FIRST_LONG, Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none, spawn, together
from shoal.windows.calendar import Calendar

MOST_UNFILED = 32  # versions that a reader folds in by itself
PATIENCE_S, SECOND_TRY_S = 10.0, 0.3


class Pending(NamedTuple):
    """What may not be filed yet. `filed` is None if the records did not answer."""

    filed: Filed | None
    versions: dict[int, Unfiled]
    ruled: list[Known]
    same: SameGroups


class Past(NamedTuple):
    """What can be read before a result's groups are known. Without `pending`, the memory has every group."""

    memory: Memory = Memory()
    pending: Pending | None = None


class GroupRecall:
    def __init__(self, calendar: Calendar, archive: Archive, passing: Passing) -> None:
        self._calendar, self._archive, self._passing, self._store = calendar, archive, passing, archive.groups
        self.stand_ins: list[
            Callable[[], Awaitable[list[Known]]]
        ] = []  # know ruled groups, if the records do not answer

    async def for_a_lead(self, head: Head) -> Past:
        """It runs during the analysis, and so also opens the link to the records' crew in good time."""
        if not await self._store.is_in_use():
            await self._passing.wait_for_newest(head)
            return Past(await self._passing.memory(head, most_tried=None))
        filed, _ = await self._find((), (), PATIENCE_S)
        if filed is None or filed.lacks(head.version):
            await self._passing.wait_for_newest(head)
            filed = filed or (await self._find((), (), SECOND_TRY_S))[0]
        return await self._past(head, filed)

    async def name_for_publishing(self, head: Head, result: Result, past: Past) -> Memory:
        """Gives a numbered result its ids and tracking, and returns what it is to pass on."""
        if past.pending is None:
            return await self._passing.passed_on(head, result, past.memory)
        memory = await self._memory_for(head, result, past.memory, past.pending)
        return await asyncio.to_thread(memory.after, result, self._calendar.settings, with_groups=False)

    async def name_for_a_query(self, head: Head, result: Result) -> None:
        if await self._store.is_in_use():
            filed, _ = await self._find((), (), PATIENCE_S)
            for version in [] if filed else (await self._archive.held(head.newest(MOST_UNFILED)))[:1]:
                await self._archive.read(version)  # if this node cannot fetch what is held, it refuses the query
            memory, pending = await self._past(head, filed)
            assert pending
            memory = await self._memory_for(head, result, memory, pending)
        else:
            memory = await self._passing.memory_around(await self._passing.memory(head), head, result.end)
        await asyncio.to_thread(memory.apply_to, result)

    async def name_campaigns(self, head: Head, result: Result) -> None:
        """Gives a numbered long result its ids and tracking. It can wait for the records, so it is never in doubt."""
        names, _ = await asyncio.to_thread(sought_by, [result], (), SameGroups({}))
        records, freeings = await self.records(head, names, ()), await self._archive.freeings(names)
        stop_gaps = sorted((await self._archive.restored.read()).stop_gaps)
        memory = _with_records(Memory(freeings=freeings, stop_gaps=stop_gaps), records.values(), head, is_long=True)
        settings = self._calendar.settings
        await asyncio.to_thread(memory.for_range(result.start, settings).after, result, settings, with_groups=False)

    async def join_ids(self, head: Head) -> None:
        """Joins a group that was ruled on in a query to the id that a version has given it meanwhile."""
        if await self._store.is_in_use():
            await or_none(self.records(head, (), ()))
        else:
            await or_none(self._passing.memory(head))

    def join_ids_soon(self, head: Head, past: Past) -> None:
        """After publishing. Where there are records, filing the version does it."""
        if past.pending is None:
            spawn(self.join_ids(head))

    async def unfiled_groups(self, head: Head) -> list[Known]:
        """Those that may have members who are in no version and no record."""
        is_filing = await self._store.is_in_use()
        return await self._archive.ruled.read() if is_filing else (await self._passing.memory(head)).groups

    async def known(self, head: Head, is_wanted: Callable[[str, int], bool]) -> list[Known]:
        """The groups of retained versions that are wanted, going by their ids and newest versions, and maybe others."""
        if not await self._store.is_in_use():
            return (await self._passing.memory(head)).groups
        newest = {id: each.newest_version for id, each in (await self.summaries(head)).items()}
        ids = [id for id, version in newest.items() if version >= head.oldest and is_wanted(id, version)]
        return [each.known for each in (await self.records(head, (), ids)).values()] if ids else []

    async def last_appearance(self, head: Head, id: str) -> Appearance | None:
        """If the group's record says that it is in a retained version."""
        record = (await self.records(head, (), [id])).get(id) if await self._store.is_in_use() else None
        return max(record.known.appearances) if record and record.summary.version_from(head.oldest) else None

    async def records(self, head: Head, names: Iterable[str], ids: Iterable[str]) -> dict[str, GroupRecord]:
        """Those with these members or ids, and maybe others, by current id. Raises RetryLater if they are unknown."""
        ruled = await self._archive.ruled.read()
        files = await self._store.storage.fresh()
        return (await self._ahead_of(head, files.filed if files else Filed(), ruled, names, ids)).records

    async def summaries(self, head: Head) -> dict[str, GroupSummary]:
        """Of every retained group, by current id. Raises RetryLater if the records cannot be read."""
        ruled, same = await asyncio.gather(self._archive.ruled.read(), self._archive.restored.read())
        filed, summaries = await self._store.summaries()
        gone = same.stop_gaps
        if ruled or filed.lacking(head) or filed.lacking(self._archive.long.head):
            folding = await self._ahead_of(head, filed, ruled, (), gone & summaries.keys())
            summaries |= {id: record.summary for id, record in folding.records.items()}
            gone |= folding.restored.keys()
        return await asyncio.to_thread(
            lambda: {id: each for id, each in summaries.items() if each.is_retained(head.oldest) and id not in gone}
        )

    async def _ahead_of(
        self, head: Head, filed: Filed, ruled: list[Known], names: Iterable[str], ids: Iterable[str]
    ) -> BothSeries:
        versions, same = await asyncio.gather(self._read(filed.lacking(head)), self._archive.restored.read())
        versions |= await self._read(filed.lacking(self._archive.long.head))
        results = (each.result for each in versions.values())
        own_names, own_ids = await asyncio.to_thread(sought_by, results, ruled, same)
        filed, records = await self._store.find(own_names.union(names), own_ids.union(*map(same.ids_of, ids)))
        return await self._fold(head, records, Pending(filed, versions, ruled, same))

    async def _find(
        self, names: Iterable[str], ids: Iterable[str], patience_s: float
    ) -> tuple[Filed | None, list[GroupRecord]]:
        with contextlib.suppress(RetryLater, TimeoutError):
            async with asyncio.timeout(patience_s):
                return await self._store.find(names, ids)
        return None, []

    async def _past(self, head: Head, filed: Filed | None) -> Past:
        archive = self._archive
        versions, memory, ruled, same = await asyncio.gather(
            self._read(filed.lacking(head) if filed else head.newest(MOST_UNFILED)),
            self._relays(head),
            archive.ruled.read(),
            archive.restored.read(),
        )
        return Past(memory, Pending(filed, versions, ruled, same))

    async def _relays(self, head: Head) -> Memory:
        """Each version still passes on the relays that are known, and which versions' relays it lacks."""
        relays, tried, unread = defaultdict[str, int](int), set[int](), list[int]()
        wanted = head.newest(1)
        while wanted and len(tried) < MOST_UNFILED:
            tried.update(wanted)
            found = dict(zip(wanted, await together(map(self._passing.memory_in, wanted)), strict=True))
            unread += [version for version, memory in found.items() if memory is None]
            onward = set(head.newest(FEW_VERSIONS) if head.version in unread else ())
            for memory in filter(None, found.values()):
                onward.update(memory.unread[-FEW_VERSIONS:])
                relays |= {relay: max(start, relays[relay]) for relay, start in memory.relays.items()}
            wanted = sorted(each for each in onward - tried if each >= head.oldest)
        return Memory(dict(relays), unread=sorted(unread)[:FEW_VERSIONS])

    async def _read(self, versions: Sequence[int]) -> dict[int, Unfiled]:
        """The newest of them that can be read."""
        wanted = versions[-MOST_UNFILED:]
        if len(wanted) > FEW_VERSIONS:  # one call to each holder costs less than trying them all
            wanted = await self._archive.held(wanted)
        found = zip(wanted, await together(or_none(self._archive.read(each)) for each in wanted), strict=True)
        return {version: await asyncio.to_thread(Unfiled.of, each) for version, each in found if each}

    async def _memory_for(self, head: Head, result: Result, memory: Memory, pending: Pending) -> Memory:
        """With every group that the result may have again. For the newest range this takes one call."""
        then = await self._as_published(head, result.end, pending.same)
        results = [result, *(each.result for each in pending.versions.values())]
        names, ids = await asyncio.to_thread(sought_by, results, [*pending.ruled, *then.values()], pending.same)
        (filed, records), ruled, freeings = await asyncio.gather(
            self._find(names, ids, PATIENCE_S if pending.filed else SECOND_TRY_S),
            self._archive.ruled.read(),
            self._archive.freeings(name for group in result.groups for name in group.members),
        )
        versions = await self._read(head.newest(FEW_VERSIONS)) if pending.filed and not filed else {}
        for stand_in in () if filed else self.stand_ins:
            ruled = [*(await or_none(stand_in()) or ()), *ruled]
        pending = Pending(filed, pending.versions | versions, [*pending.ruled, *ruled], pending.same)
        found = (await self._fold(head, records, pending)).records.values()
        memory = replace(
            replace(memory, freeings=freeings).for_range(result.end, self._calendar.settings),
            stop_gaps=sorted(pending.same.stop_gaps),
            is_in_doubt=filed is None or not pending.versions.keys() >= set(filed.lacking(head)),
        )
        memory, end = (
            _with_records(memory, found, head, is_long=False),
            self._calendar.settings.end_after(result.end - 1),
        )
        return await asyncio.to_thread(memory.recalling, then, end) if then else memory

    async def _fold(self, head: Head, records: Collection[GroupRecord], pending: Pending) -> BothSeries:
        """The ids that this restores are noted in the ledger first, so that no group is shown without its verdict."""
        filed, erasing = pending.filed or Filed(), self._archive.erasing

        def fold() -> BothSeries:
            folding = BothSeries(records, pending.same)
            versions = (each for version, each in pending.versions.items() if filed.lacks(version))
            folding.add(versions, pending.ruled, head.oldest, head.version)
            folding.erase(erasing)
            return folding

        folding = await asyncio.to_thread(fold)
        await self._archive.restored.note(head.version, folding.restored)
        return folding

    async def _as_published(self, head: Head, end: int, same: SameGroups) -> dict[str, Known]:
        """A record has only a group's latest appearances, so an older range's own version says who its groups were."""
        archive, end = self._archive, self._calendar.settings.end_after(end - 1)
        version = (await archive.newest_versions(end, end)).get(end) if end < head.done else None
        if not (version and (result := await archive.result(version))):
            return {}
        compared = sorted({track.compared_with for track in result.tracking.values() if track.compared_with})
        pointers = await together(archive.pointer(each) for each in compared if each < FIRST_LONG)
        ends = {each.version: each.end for each in pointers if each}
        return await asyncio.to_thread(as_of_now, _groups_in(result, ends), same, archive.erasing)


def _with_records(memory: Memory, records: Iterable[GroupRecord], head: Head, *, is_long: bool) -> Memory:
    """For a result of one series."""
    pasts = [side.known for each in records if each.summary.is_retained(head.oldest) for side in each.sides]
    own, others = ([each for each in pasts if each.is_long == series] for series in (is_long, not is_long))
    return replace(memory, groups=own, others=others)


def _groups_in(result: Result, ends: dict[int, int]) -> Iterable[Known]:
    """With the appearance that each was compared with, if `ends` has that version's."""
    notes = notes_on(result)
    for group in result.groups:
        track = result.tracking.get(group.id)
        known = Known(group.id, track.first_seen if track else result.end)
        if track and track.compared_with and track.compared_with in ends:
            before = replace(group, members=[*set(group.members).difference(track.joined), *track.left])
            known = known.seen(before, Appearance(ends[track.compared_with], track.compared_with))
        yield known.seen(group, Appearance(result.end, result.version or 0), notes)
