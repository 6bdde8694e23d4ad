"""Files each version and verdict in the group records, after the fact. No result waits for this."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from itertools import islice

import msgspec
from msgspec.structs import replace

from shoal.detector.findings import Group
from shoal.refresh.archive.entries import Head, Published
from shoal.refresh.archive.erasing import known_without
from shoal.refresh.archive.head import VersionNumbers
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.passing import Passing
from shoal.refresh.archive.restored import SameGroups
from shoal.refresh.archive.tracking import Known
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.campaigns import BothSeries
from shoal.refresh.groups.change import RecordsChange
from shoal.refresh.groups.files import Filed, GroupFiles
from shoal.refresh.groups.folding import Unfiled, sought_by
from shoal.refresh.groups.hashes import ShortHashes, shortened
from shoal.refresh.groups.index import place_of_case, terms_in
from shoal.refresh.groups.record import GroupRecord, RulingSummary
from shoal.refresh.groups.standing import RuleStanding
from shoal.refresh.groups.volume import due_in
from shoal.refresh.result import Result
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING, Signal, first_done, or_none
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import Erased

MOST_VERSIONS, MOST_TERMS = 64, 300_000  # in one change
LOOK_EVERY_S = 60.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.5, 8.0

Read = dict[int, tuple[Unfiled | None, ShortHashes] | None]
"""Each version that was tried, with its terms. One that has been dropped is there, but has no result and no terms."""

log = logging.getLogger(__name__)


class Filing:
    """Any node may change the records. The first of their crew that is well does what is routine."""

    def __init__(self, name: str, calendar: Calendar, archive: Archive, passing: Passing) -> None:
        self._name, self._calendar, self._archive, self._passing = name, calendar, archive, passing
        self._storage, self._lock = archive.groups.storage, asyncio.Lock()
        self._unreadable = dict[int, float]()  # versions, and the loop's time at which to try them again
        self.caught_up = Signal()

    @property
    def is_ours(self) -> bool:
        return self._storage.keepers[0] == self._name

    async def run(self) -> None:
        pause_s = FIRST_PAUSE_S
        while True:
            await self._calendar.until(lambda _: self.is_ours)
            news = self._news()
            try:
                await self.catch_up()
            except PASSING as error:
                if FIRST_PAUSE_S < pause_s < LONGEST_PAUSE_S:
                    log.warning("Cannot bring the group records up to date yet: %s", error)
                await asyncio.sleep(pause_s)
                pause_s = min(2 * pause_s, LONGEST_PAUSE_S)
            else:
                pause_s = FIRST_PAUSE_S
                await first_done(
                    self._until_other_than(news), self._archive.ruled.until_changed(), timeout_s=LOOK_EVERY_S
                )

    def _news(self) -> object:
        archive = self._archive
        return archive.head.version, archive.long.head.version, archive.oldest, self._calendar.page.erasure_step

    async def _until_other_than(self, news: object) -> None:
        while self._news() == news:
            signals = self._archive.changed, self._archive.long.changed, self._calendar.changed
            await first_done(*(each.after(each.count) for each in signals))

    async def has_begun(self) -> bool:
        """Whether there are records. It makes the first ones, if there are none yet."""
        return bool(self._storage.files or await self._storage.fresh() or await self._begin())

    async def catch_up(self) -> None:
        while await self._change(self._file_some):
            pass
        self.caught_up.fire()

    async def file_verdicts(self, rulings: Mapping[str, RulingSummary | None], before: GroupFiles) -> None:
        """The verdicts were read after the entry `before`. Any that were filed since may be newer, so it then fails."""

        def file(change: RecordsChange) -> None:
            if change.files.verdicts_in != before.verdicts_in:
                raise RetryLater("another node has filed some")
            if rulings or not before.has_verdicts:
                change.files = replace(change.files, has_verdicts=True, verdicts_in=change.generation)
            change.update(rulings, lambda record: record.with_ruling(rulings[record.id]))

        await self._change(lambda change: asyncio.to_thread(file, change))

    async def file_standings(self, news: Mapping[str, RuleStanding | None], judged: Filed, before: GroupFiles) -> None:
        """Adds what the rules have decided since the entry `before`, unless the records have lost some since."""

        def file(change: RecordsChange) -> None:
            files = change.files
            if files.judged == before.judged and files.filed.has_all_of(judged):
                change.update(news, lambda record: record.with_standing(news[record.id]))
                change.files = replace(files, judged=judged)

        await self._change(lambda change: asyncio.to_thread(file, change))

    async def add_ruled(self, ruled: Known) -> None:
        """For a group that is too large to pass through the ledger whole."""

        async def add(change: RecordsChange) -> None:
            await self._calendar.refresh()
            head, same = await asyncio.gather(self._archive.fresh_head(), self._archive.restored.read())
            erased = self._calendar.erased.after(ruled.last_seen)
            left = await asyncio.to_thread(known_without, ruled, erased)
            restored = await asyncio.to_thread(
                _fold, change, change.files, head, {}, [left], same, self._archive.erasing
            )
            await self._archive.restored.note(head.version, restored)

        await self._change(add)

    async def refile(self, versions: Sequence[Unfiled], ruled: Sequence[Known], before: GroupFiles | None) -> None:
        """Makes the records of these groups anew, from nothing else. They were read after the entry `before`."""

        async def refile(change: RecordsChange) -> None:
            if not before or change.files.erased_in != before.erased_in or (await self._calendar.refresh()).is_erasing:
                raise RetryLater("somebody has been erased meanwhile")
            head, same = await asyncio.gather(self._archive.fresh_head(), self._archive.restored.read())
            folding = BothSeries((), same)
            await asyncio.to_thread(folding.add, versions, ruled, head.oldest, head.version)
            change.replace(await asyncio.to_thread(change.find, (), records := folding.records), {})
            change.replace({}, records)
            change.files = replace(change.files, judged=Filed())

        await self._change(refile)

    async def index(self, read: Callable[[GroupFiles, bool], Awaitable[Mapping[int, ShortHashes]]]) -> bool:
        """Whether `read` had any terms to add. It is told whether what an erasure has made stale can be read anew."""

        async def index(change: RecordsChange) -> None:
            is_erasing = (await self._calendar.refresh()).is_erasing
            await change.index(await read(change.files, not is_erasing), self._archive.oldest, are_stale=is_erasing)

        return await self._change(index)

    async def thin(
        self,
        through: int,
        dropped: Collection[int],
        newest_left: Mapping[str, tuple[Result, Group] | None],
        before: GroupFiles,
    ) -> None:
        """Takes dropped versions out of the records and the index. `newest_left` was read after the entry `before`."""

        def rest_of(record: GroupRecord) -> GroupRecord | None:
            return record.falling_back(newest_left[record.id]) if record.summary.version in dropped else record

        async def thin(change: RecordsChange) -> None:
            if change.files.erased_in != before.erased_in:
                raise RetryLater("somebody has been erased meanwhile")
            await asyncio.to_thread(change.purge, set(newest_left), rest_of)
            await change.index(dict.fromkeys(dropped, shortened(())), self._archive.oldest, are_stale=False)
            change.files = replace(change.files, thinned=max(change.files.thinned, through))

        await self._change(thin)

    async def forget(self, ids: Collection[str], cases: Iterable[int]) -> None:
        """Lets groups that have had a verdict expire like any other, and takes their cases out of the index."""

        async def nothing(*_: object) -> dict[int, ShortHashes]:
            return dict.fromkeys(places, shortened(()))

        places = list(map(place_of_case, cases))
        await self.index(nothing)
        for id in ids:
            await self._archive.ruled.forget(id)
        await self._change(lambda change: asyncio.to_thread(change.update, ids, GroupRecord.never_ruled_on))

    async def erase(self, erased: Erased) -> None:
        """It always makes a generation, so that no change which was begun before it can bring the people back.

        The index has only hashes. It loses them once the erasure has ended, and the versions can be read without them.
        """
        labels = ((*each.names, each.founder, *each.shown, *each.members, *each.words) for each in erased.each)
        hashes = shortened(name for some in labels for name in some)

        async def erase(change: RecordsChange) -> None:
            ids = set[str]().union(*(volume.naming(hashes) for volume in change.volumes))
            await asyncio.to_thread(change.purge, ids, lambda record: record.without(erased))
            old = change.files.blocks
            clear = zip(old.items(), await self._archive.groups.ruled_out(change.files, hashes, old), strict=True)
            blocks = {number: each._replace(stale=each.stale | each.indexed & ~bits) for (number, each), bits in clear}
            change.files = replace(change.files, blocks=blocks, erased_in=change.generation)

        await self._change(erase)

    async def _change(self, make: Callable[[RecordsChange], Awaitable[Sequence[str] | None]]) -> bool:
        """Whether there was anything to do. `make` may return the keys of the verdicts' members that it has filed."""
        async with self._lock:
            while files := await self._storage.fresh() or await self._begin():
                whole = await self._without_lost(files)
                change = RecordsChange(self._storage, whole, await self._storage.volumes(whole))
                taken = await make(change) or ()
                is_needed = change.changes_records or change.files != files
                if not is_needed or await change.commit():
                    await self._archive.ruled.drop(taken)
                    return is_needed
        return False

    async def _begin(self) -> GroupFiles | None:
        """Makes a record of each group that the versions have been passing on for want of records."""
        memory = await self._passing.memory(head := await self._archive.fresh_head())

        def record_of(known: Known) -> GroupRecord:
            is_in_doubt = any(each < min(known.appearances).version for each in memory.unread)
            return replace(GroupRecord.of(known), is_in_doubt=is_in_doubt)

        files = GroupFiles(lane=self._storage.lane, holders=(), filed=Filed(head.version, tuple(memory.unread)))
        change = RecordsChange(self._storage, files, [])
        records = await asyncio.to_thread(lambda: {each.id: record_of(each) for each in memory.groups if each.members})
        change.replace({}, records)
        await change.commit()
        return await self._storage.fresh()

    async def _without_lost(self, files: GroupFiles) -> GroupFiles:
        """What no disk has any more is made again from the retained versions."""
        if not (lost := await self._storage.lost(files)):
            return files
        if (now := await self._storage.fresh()) and now.generation != files.generation:
            raise RetryLater("another node has changed the group records")
        log.warning("No node has %d objects of the group records, so they are made again from the versions.", len(lost))
        volumes = tuple(each for each in files.volumes if each.digest not in lost)
        blocks = {number: each for number, each in files.blocks.items() if each.digest not in lost}
        if volumes == files.volumes:
            return replace(files, blocks=blocks)
        return replace(
            files,
            blocks=blocks,
            volumes=volumes,
            filed=Filed(),
            judged=Filed(),
            has_verdicts=False,
            verdicts_in=files.generation + 1,
        )

    async def _file_some(self, change: RecordsChange) -> list[str]:
        """New versions come first. Once there are none, those that the index lacks are gone through, newest first."""
        archive, files = self._archive, change.files
        await self._calendar.refresh()  # an erasure that this does not show will overtake the change
        erasing, ruled, head = archive.erasing, await archive.ruled.unfiled(), await archive.fresh_head()
        read = await self._read([*files.filed.lacking(head), *files.filed.lacking(archive.long.head)])
        if not read:
            heads = head, archive.long.head
            read = await self._read(await asyncio.to_thread(_to_index, files, heads, with_stale=not erasing))
        lacked = {version: found for version, found in read.items() if files.filed.lacks(version)}
        retained = (each for each in {*files.filed.unread, *lacked} if each >= archive.series_of(each).head.oldest)
        change.files = replace(files, filed=files.filed.reaching(lacked, (v for v in retained if not read.get(v))))
        same = await archive.restored.read()
        restored = await asyncio.to_thread(_fold, change, files, head, read, list(ruled.values()), same, erasing)
        await archive.restored.note(head.version, restored)
        terms = {version: found[1] for version, found in read.items() if found}
        await change.index(terms, archive.oldest, are_stale=bool(erasing))
        return list(ruled)

    async def _read(self, versions: Sequence[int]) -> Read:
        """The first few of them, but for those that could not be read a moment ago."""
        now, read, room = asyncio.get_running_loop().time(), Read(), MOST_TERMS
        self._unreadable = {version: until for version, until in self._unreadable.items() if until > now}
        filed = self._storage.files.filed if self._storage.files else Filed()
        for version in islice(
            (each for each in versions if not (filed.has_reached(each) and each in self._unreadable)), MOST_VERSIONS
        ):
            if (pointer := await self._archive.pointer(version)) is None:
                read[version] = None, shortened(())
            elif published := await or_none(self._archive.load(pointer.copies[0], pointer.holders)):
                read[version] = found = await asyncio.to_thread(_with_terms, published)
                if (room := room - len(found[1])) < 0:
                    break
            else:
                read[version], self._unreadable[version] = None, now + LOOK_EVERY_S / 2
        return read


def _to_index(files: GroupFiles, heads: Iterable[VersionNumbers], *, with_stale: bool) -> list[int]:
    return [each for head in heads for each in reversed(head.versions) if files.wants(each, with_stale)]


def _with_terms(published: Published) -> tuple[Unfiled, ShortHashes]:
    unfiled = Unfiled.of(published)
    return unfiled, terms_in(unfiled.result, msgspec.json.decode(published.memory, type=Memory))


def _fold(
    change: RecordsChange,
    before: GroupFiles,
    head: Head,
    read: Read,
    ruled: list[Known],
    same: SameGroups,
    erasing: Erased,
) -> dict[str, str]:
    """Returns the ids that it has restored."""
    versions = {version: found[0] for version, found in read.items() if found and found[0]}
    new = [each for version, each in versions.items() if before.filed.lacks(version)]
    earlier = [each.result for at, each in versions.items() if not (before.filed.lacks(at) or before.is_indexed(at))]
    names, ids = sought_by((each.result for each in new), ruled, same)
    old = change.find(names, ids | sought_by(earlier, (), same)[1])
    old |= change.find((), set(map(same.current, old)) - old.keys())
    folding = BothSeries(old.values(), same)
    for result in earlier:
        folding.add_earlier(result)
    folding.add(new, ruled, head.oldest, head.version)
    folding.erase(erasing)
    is_whole = change.files.has_verdicts and not change.files.filed.unread
    change.replace(
        old, {id: replace(each, is_in_doubt=False) if is_whole else each for id, each in folding.records.items()}
    )
    if change.files.filed.through >= head.version:  # or a version that is still to be filed may have them
        due = due_in(change.volumes, head.oldest)
        change.purge(due, lambda record: record.after_expiry() if record.due < head.oldest else record)
    return folding.restored
