"""Stores, finds and keeps up the member list of each verdict.

From format level 5 a member list is stored before its verdict, beside the kept cases, so that the ledger holds no name.
A verdict that has none covers the members of the case that was kept with it.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable, Iterable, Sequence
from functools import partial

from msgspec import UNSET
from msgspec.structs import asdict, replace

from shoal.casework.basis import Basis
from shoal.casework.case import KeptCase
from shoal.casework.case_store import UNFINISHED_S, CasePointer, CaseStore
from shoal.casework.decisions import ChangedVerdicts, Conflict, Decisions, NewVerdict, Ruling, Verdicts
from shoal.casework.member_list import Lineup, MemberList
from shoal.detector.findings import Group
from shoal.refresh.archive.tracking import Known
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.recall import GroupRecall
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import PASSING, Once, few_at_a_time, first_done, keep_trying, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.store.objects import Holds

MEMBER_LIST_LEVEL = (
    5  # a node of release 0.4.0 would take a member list for a case, and would drop a ruling's reference to it
)
LANE = 2  # its crew's first member follows renames, as it looks after the cases
READS_AT_ONCE, MOST_CACHED = 4, 512
PATIENCE_S, BRIEF_PATIENCE_S = 10.0, 5.0
LONGEST_PAUSE_S = 60.0
CASE_MADE_WITHIN_S = 60

Pointed = tuple[CasePointer, KeptCase]
FindMemberList = Callable[[str, Ruling], Awaitable[MemberList | None]]


class MemberLists:
    def __init__(
        self,
        calendar: Calendar,
        decisions: Decisions,
        archive: Archive,
        recall: GroupRecall,
        store: CaseStore,
        network: Messenger,
        wall: Callable[[], float],
    ) -> None:
        self._network = network
        self._calendar, self._decisions, self._archive, self._store = calendar, decisions, archive, store
        self._recall, self._wall, self._room = recall, wall, asyncio.Semaphore(READS_AT_ONCE)
        self._cache, self._reading = dict[str, MemberList](), Once[str, MemberList]()  # by the object's digest
        self._followed = dict[str, Hashable]()  # what each group's member list was last compared with

    @property
    def can_store(self) -> bool:
        return self._calendar.page.level >= MEMBER_LIST_LEVEL

    def forget(self) -> None:
        self._cache.clear()

    async def add(self, member_list: MemberList, summary: KeptCase, verdicts: Verdicts, ended: int) -> None:
        """Returns once two nodes have it. One that no ruling refers to is not used again, since it is about to go."""
        is_referred_to = any(each.member_list_id == member_list.id for each in verdicts.rulings)
        own = (await self._by_group([verdicts.group]))[verdicts.current_id] if is_referred_to else ()
        same = [pointer for pointer, _ in own if pointer.member_list == member_list.id]
        stored = await or_none(self._store.read_member_list(same[-1])) if same else None
        if stored is None or len(stored.people) < len(member_list.people):  # a forgotten one has only its exceptions
            await self._store.add_member_list(member_list, summary, ended)

    async def copy_to(self, group: str, member_list: MemberList, basis: Basis) -> None:
        """For people who have just been read from stored lists, and are to be found under this id."""
        if (await self._calendar.refresh()).is_erasing:
            raise RetryLater("an erasure is under way")
        summary = KeptCase.for_member_list(
            basis, Group(id=group, members=member_list.covered, keywords=[], rooms=[], score=0), int(self._wall())
        )
        await self._store.add_member_list(replace(member_list, group=group), summary, self._store.erasures_ended)

    async def copy_exceptions(self, verdicts: Verdicts) -> None:
        """Before a group's lists are forgotten. Whoever was left out by name must stay out of a later verdict."""
        find, id = await self.finder([verdicts.group]), verdicts.current_id
        for ruling in verdicts.excepting:
            if (whole := await or_none(find(id, ruling))) and ruling.basis:
                excepted = [each for each in whole.people if each.is_excepted]
                await self.copy_to(id, replace(whole, people=excepted), ruling.basis)
            elif not await self.is_lost(verdicts, ruling):
                raise RetryLater("nothing was changed: whom the last verdict left out cannot be read just now")

    async def with_places(self, group: str) -> list[tuple[KeptCase, MemberList]]:
        """The people of each of a group's lists and cases, with the result and the id under which they were shown."""
        stored = [each for some in (await self._by_group([group])).values() for each in some]
        found = [(pointer, kept, await or_none(self._read(pointer))) for pointer, kept in stored]
        if not all([await self._is_gone(pointer) for pointer, _, people in found if not people]):
            raise RetryLater(f"a member list or a case of {group} cannot be read")
        return [(kept, people) for _, kept, people in found if people]

    async def as_known(self, verdicts: Sequence[Verdicts] | None = None) -> list[Known]:
        """These groups, or all that have had a verdict, as they were last ruled on, but for any that cannot be read."""
        every, stored, found = (
            await self._decisions.verdicts() if verdicts is None else verdicts,
            await self._by_group(),
            list[Known](),
        )

        async def read(id: str, ruling: Ruling | None) -> None:
            if ruling and (basis := ruling.basis):
                cases = (each for each in stored[id] if not each[0].member_list and each[1].is_of(basis))
                for pointer, _ in filter(None, (self._source(ruling, stored[id]), next(cases, None))):
                    if member_list := await or_none(self._read(pointer)):
                        found.append(await asyncio.to_thread(member_list.as_known, id, basis))
                        return

        newest_first = sorted((it for it in every if it.group == it.current_id), key=lambda it: -it.rulings[-1].at)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(BRIEF_PATIENCE_S):
                await few_at_a_time(lambda each: read(each.group, each.last_given), newest_first, READS_AT_ONCE)
        return found

    async def to_carry_over(self, verdicts: Verdicts, verdict: NewVerdict) -> MemberList | None:
        """The last verdict's list, if this one must take anything from it.

        Raises RetryLater if it cannot be read, unless every node that could have it says that it has not.
        """
        if not (last := verdicts.last_given):
            return None
        if not (
            (last is verdicts.standing and last.verdict == verdict.verdict)
            or (last.member_list and last.member_list.excepted)
        ):
            return None
        try:
            if member_list := await (await self.finder([verdicts.group]))(verdicts.current_id, last):
                return member_list
        except RetryLater:
            if not await self.is_lost(verdicts, last):
                raise
        if last.member_list and last.member_list.excepted and not (verdict.excepted or verdict.include):
            raise Conflict(
                "nothing was changed: whom the last verdict left out is lost; leave them out or include them"
            )
        return None

    async def is_lost(self, verdicts: Verdicts, ruling: Ruling) -> bool:
        """Whether every node that could have the ruling's list says that it has not."""
        source = self._source(ruling, (await self._by_group([verdicts.group]))[verdicts.current_id])
        return not source or await self._is_gone(source[0])

    async def _is_gone(self, pointer: CasePointer) -> bool:
        names = {*pointer.holders, *self._calendar.placement().crews[pointer.lane]}.intersection(self._calendar.urls)
        answers = await together(or_none(self._network.call(name, Holds([pointer.digest]))) for name in sorted(names))
        return None not in answers and not any(answers)

    async def with_released(self, verdicts: Verdicts) -> ChangedVerdicts:
        changed, now = ChangedVerdicts(**asdict(verdicts)), verdicts.standing
        if not (before := next((each for each in verdicts.rulings[-2:-1] if each.verdict), None)):
            return changed
        with contextlib.suppress(*PASSING):
            async with asyncio.timeout(BRIEF_PATIENCE_S):
                find = await self.finder([verdicts.group])
                old = await find(verdicts.current_id, before)
                new = await find(verdicts.current_id, now) if now and now.verdict == before.verdict else None
            if old:
                return replace(changed, released=sorted({*old.covered}.difference(new.covered if new else ())) or UNSET)
        return replace(changed, released=None)

    async def standing(self, verdicts: Iterable[Verdicts], *, must_read: bool = False) -> list[MemberList]:
        """Those of the standing verdicts that are known. Unless it `must_read` them, it passes over the unreadable."""
        if not (ruled := [(each, each.standing) for each in verdicts if each.standing]):
            return []
        find = await self.finder([each.group for each, _ in ruled])

        async def read(verdicts: Verdicts, ruling: Ruling) -> MemberList | None:
            reading = find(verdicts.current_id, ruling)
            member_list = await (reading if must_read else or_none(reading))
            return member_list and replace(member_list, id=ruling.member_list_id, group=verdicts.group)

        return [each for each in await together(read(*each) for each in ruled) if each]

    async def finder(self, groups: Iterable[str] | None = None) -> FindMemberList:
        """Finds the list of any ruling that has been given by now, to these groups or any, by its current id.

        It gives None if no list is known, and raises RetryLater if the list cannot be read.
        """
        stored, slow = await self._by_group(groups), set[str]()

        async def find(group: str, ruling: Ruling) -> MemberList | None:
            if (source := self._source(ruling, stored[group])) is None:
                return None
            with contextlib.suppress(TimeoutError):
                if source[0].digest not in slow:
                    return await asyncio.wait_for(self._read(source[0]), PATIENCE_S)
            slow.add(source[0].digest)
            raise RetryLater("no node gives the member list")

        return find

    async def _by_group(self, groups: Iterable[str] | None = None) -> defaultdict[str, list[Pointed]]:
        """The member lists and cases under each current id, oldest first."""
        same = await self._archive.restored.read()
        ids = None if groups is None else {id for group in groups for id in same.ids_of(group)}
        stored = await self._store.with_member_lists(ids)
        by_group = defaultdict[str, list[Pointed]](list)
        for pointer, kept in sorted(stored, key=lambda each: each[0].number):
            by_group[same.current(kept.group)].append((pointer, kept))
        return by_group

    def _source(self, ruling: Ruling, stored: Sequence[Pointed]) -> Pointed | None:
        if own := [each for each in stored if each[0].member_list == ruling.member_list_id]:
            return own[-1]
        return (
            None
            if ruling.member_list
            else self._case_kept_with(ruling, [each for each in stored if not each[0].member_list])
        )

    def _case_kept_with(self, ruling: Ruling, cases: Sequence[Pointed]) -> Pointed | None:
        """A verdict keeps no case if the last one of its result has all that it would.

        A basis or a case that was found long after the verdict may have people who were not there to be shown.
        """
        if not (basis := ruling.basis) or (basis.end > ruling.at and self._calendar.settings.clock is None):
            return None
        alike = [each for each in cases if each[1].is_of(basis) and each[1].size <= (basis.size or each[1].size)]
        before = [each for each in alike if each[1].kept_at < ruling.at]
        since = [each for each in alike if each[1].kept_at >= ruling.at]
        if since and (not before or since[0][1].kept_at <= ruling.at + CASE_MADE_WITHIN_S):
            return since[0]
        return before[-1] if before else None

    async def _read(self, pointer: CasePointer) -> MemberList:
        async def load() -> MemberList:
            async with self._room:
                if pointer.member_list:
                    member_list = await self._store.read_member_list(pointer)
                else:
                    report = (await self._store.read(pointer)).report
                    member_list = await asyncio.to_thread(MemberList.of, report, report.groups[0])
            self._cache[pointer.digest] = member_list
            if len(self._cache) > MOST_CACHED:
                del self._cache[next(iter(self._cache))]
            return member_list

        return self._cache.get(pointer.digest) or await self._reading.run(pointer.digest, load)

    async def keep_up(self, name: str) -> None:
        """After each version. An alias expires, so a list must learn a member's new name while results show it."""
        version = 0
        while True:
            counts = self._archive.changed.count, self._calendar.changed.count
            crews, newest = self._calendar.placement().crews, self._archive.head.version
            if crews[LANE % len(crews)][0] == name and self.can_store and newest > version:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(LONGEST_PAUSE_S):
                        await keep_trying(self._follow_all, "follow the renames of ruled members", LONGEST_PAUSE_S)
                version = newest
            await first_done(self._archive.changed.after(counts[0]), self._calendar.changed.after(counts[1]))

    async def _follow_all(self) -> None:
        ended, stored = self._store.erasures_ended, await self._by_group()
        every = {each.group: each for each in await self._decisions.verdicts() if each.group == each.current_id}
        await self._drop_unused(stored, every)
        if not (standing := {id: each.standing for id, each in every.items() if each.standing}):
            return

        def is_news(id: str, version: int) -> bool:
            return id in standing and self._followed.get(id) != (standing[id].member_list_id, version)

        for known in await self._recall.known(self._archive.head, is_news):
            if (ruling := standing.get(known.id)) and (source := self._source(ruling, stored[known.id])):
                await or_none(self._follow(known, ruling, source, ended))

    async def _follow(self, known: Known, ruling: Ruling, source: Pointed, ended: int) -> None:
        (pointer, kept), state = source, (ruling.member_list_id, max(each.version for each in known.appearances))
        if self._followed.get(known.id) == state:
            return
        ranges = sorted(each for each in known.appearances if each.end in (kept.end, known.last_seen))
        old = replace(await self._read(pointer), id=ruling.member_list_id)
        lineups = map(partial(Lineup.remembered, known), ranges)
        if (new := await asyncio.to_thread(lambda: old.following(list(lineups)))) != old:
            await self._store.add_member_list(new, replace(kept, kept_at=int(self._wall())), ended)
        self._followed[known.id] = state

    async def _drop_unused(self, stored: dict[str, list[Pointed]], every: dict[str, Verdicts]) -> None:
        """Those that a newer one has replaced, and those of verdicts that were refused or are no longer listed.

        An event that is still to be sent may be of such a verdict, so its group keeps the newest of each list.
        """
        unsent = await self._decisions.with_unsent_events()
        for group, own in stored.items():
            used = {each.member_list_id for each in every[group].rulings} if group in every else set()
            newest = {pointer.member_list: pointer for pointer, _ in own}
            for pointer, kept in own:
                is_wanted = (pointer.member_list in used or group in unsent) and pointer is newest[pointer.member_list]
                if pointer.member_list and not is_wanted and self._wall() - kept.kept_at > UNFINISHED_S:
                    await self._store.forget_one(pointer)
