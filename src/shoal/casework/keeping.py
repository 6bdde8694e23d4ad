"""Gives a verdict what it needs to last: its basis, its group's members and its case file."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Hashable, Mapping, Sequence, Set
from functools import partial
from itertools import takewhile

import msgspec
import xxhash
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.case import CaseFile, KeptCase, Origin
from shoal.casework.case_store import CaseStore
from shoal.casework.decisions import Conflict, NewVerdict, Ruling, Verdicts
from shoal.casework.evidence_answer import Said
from shoal.casework.filters import Filter
from shoal.casework.history import History
from shoal.casework.inquiry import Inquiry
from shoal.casework.made.answers import is_made
from shoal.casework.made.groups import MadeGroups
from shoal.casework.making_way import NEWEST_KEPT, make_way
from shoal.casework.names import Names
from shoal.casework.report import with_covers
from shoal.casework.rules.conduct import Conduct
from shoal.casework.verdicts.answers import ChangedVerdicts
from shoal.casework.verdicts.deciding import ChangeAsked, Deciding, Found
from shoal.casework.verdicts.intakes import with_newcomers_from
from shoal.casework.verdicts.speaking import in_first_tenures, speaking_times, with_speaking_times
from shoal.casework.verdicts.store import VerdictStore
from shoal.detector.findings import Group
from shoal.identity.names import SHOWN_S, held_until
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.filing import Filing
from shoal.refresh.groups.keys import keys_of
from shoal.refresh.groups.recall import GroupRecall
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.refresh.result import Result, is_long
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING, LastAnswers, or_none, spawn
from shoal.windows.calendar import Calendar

AFTER_RULING_S = 0.5
ANSWER_WITHIN_S = 10.0  # an analyst waits no longer for the case; it is then finished without her
MOST_AWAITED = 25_000  # members; she does not wait at all for the case of more
FIRST_LOOK_S, LOOK_EVERY_S = 5.0, 60.0
LANE = 2  # its crew's first member catches up; the audit log and the webhooks have the lanes before it


log = logging.getLogger(__name__)


def _basis_from(result: Result, group: Group, messages: Sequence[Said]) -> Basis:
    keywords = Conduct(group, messages, is_long=True).keywords if result.long else group.keywords
    return Basis.of(result, replace(group, keywords=keywords)).with_links_in((it.user, it.text) for it in messages)


def _versions_in(verdicts: Verdicts) -> set[int | None]:
    return {each.basis.version for each in verdicts.rulings if each.basis}


def _since_withdrawal(verdicts: Verdicts) -> list[Ruling]:
    """Newest first."""
    return list(takewhile(lambda each: each.verdict, reversed(verdicts.rulings)))


class Keeping:
    """`case_of` makes the case file of one group of a result, and `query` answers the query of a basis."""

    def __init__(
        self,
        calendar: Calendar,
        verdicts: VerdictStore,
        deciding: Deciding,
        history: History,
        archive: Archive,
        recall: GroupRecall,
        filing: Filing,
        store: CaseStore,
        wall: Callable[[], float],
        case_of: Callable[[Result, str, Origin], Awaitable[CaseFile]],
        query: Callable[[int, int, tuple[str, ...] | None, bool], Awaitable[Result]],
        inquiry: Inquiry,
        made: MadeGroups,
        names: Names,
    ) -> None:
        self._made, self._names = made, names
        self._verdicts, self._history, self._archive, self._store = verdicts, history, archive, store
        self._calendar, self._case_of, self._query, self._inquiry = calendar, case_of, query, inquiry
        self._deciding, self._wall, self._recall, self._filing = deciding, wall, recall, filing
        self._dealt_with, self._one_case = set[Hashable](), asyncio.Lock()
        self._ruled_at, self._decoded = -math.inf, LastAnswers[Result](1)
        self._partial_at: dict[Hashable, int] = {}  # the newest version when a case last lacked windows

    async def rule(
        self, asked: ChangeAsked, verdict: NewVerdict, found: Found | None, *, waits_for_case: bool = True
    ) -> ChangedVerdicts:
        """The verdict stands even if its case cannot be kept just now, since `keep_up` tries again."""
        deadline = (loop := asyncio.get_running_loop()).time() + ANSWER_WITHIN_S
        verdicts = await self._deciding.give(asked, verdict, found, found and await self._basis_of(*found))
        if found and waits_for_case and len(found[1].members) <= MOST_AWAITED:
            await asyncio.wait([spawn(self._keep(*found, asked.ended))], timeout=deadline - loop.time())
        elif found:
            self._ruled_at = loop.time()
            spawn(self._keep_in_turn(*found, asked.ended))
        return verdicts

    async def withdraw(self, asked: ChangeAsked, *, revert: bool) -> ChangedVerdicts:
        """People may have been banned meanwhile, so a verdict that has no case yet still gets one."""
        if await self._verdicts.is_imported():
            verdicts, kept = await asyncio.gather(self._verdicts.verdicts_on(asked.group), self.listed(asked.group))
            stored = [each for each in kept if not (each.made and each.messages is None)]
            rulings = _since_withdrawal(verdicts)
            if times := [it.at for it in rulings if it.basis and not any(each.is_of(it.basis) for each in stored)]:
                await self._store.unkept.add(verdicts.current_id, min(times))
        return await self._deciding.withdraw(asked, revert=revert)

    async def _basis_of(self, result: Result, group: Group) -> Basis:
        """A long result may list only a group's link, where a period lists the words beside it too.

        Only the messages show whether a word in another script is the end of a link. Analysts read a basis, so
        that of a made group takes nothing from them.
        """
        may_run_on = keys_of(group.keywords).links and not "".join(group.keywords).isascii()
        if result.long or (may_run_on and not result.made):
            with contextlib.suppress(NotRetained, TimeoutError, *PASSING):
                messages = await asyncio.wait_for(self._inquiry.posts(result, group), ANSWER_WITHIN_S)
                return await asyncio.to_thread(_basis_from, result, group, messages)
        return Basis.of(result, group)

    async def _keep_in_turn(self, result: Result, group: Group, ended: int) -> None:
        """Each case recounts its members' messages, so those of a verdict on many groups follow it one by one."""
        async with self._one_case:
            while (left_s := self._ruled_at + AFTER_RULING_S - asyncio.get_running_loop().time()) > 0:
                await asyncio.sleep(left_s)
            await self._keep(result, group, ended)

    async def meant_by(self, id: str) -> Found | None:
        """The appearance that an id alone stands for, wherever it is shown or ruled on, which is that of its row."""
        return (None if is_made(id) else await self.newest(id)) or await self.after_expiry(id)

    async def after_expiry(self, id: str) -> Found | None:
        """For a group that no retained version has."""
        if is_made(id):
            return (made, made.groups[0]) if (made := await self._made.read(id)) else None
        case = await self.read(id, lambda _: True)
        return (await self.changed_since(case) or (case.report, case.report.groups[0])) if case else None

    async def changed_since(self, case: CaseFile) -> Found | None:
        """The group as its record last had it, if that differs from its verdict and no version shows it any more."""
        head, id = await self._archive.fresh_head(), case.verdicts.current_id
        record = (
            (await self._recall.records(head, (), [id])).get(id) if await self._archive.groups.is_in_use() else None
        )
        if not record or record.summary.version_from(head.oldest) or record.summary.last_seen <= case.report.end:
            return None
        if not (record.summary.ruling and record.summary.ruling.has_changes):
            return None
        return (result := record.as_result(self._calendar.settings.exact_ids)), result.groups[0]

    async def newest(self, id: str, by: float | None = None) -> Found | None:
        """The group in the newest retained range that has it; with `by`, one that had ended by then, if any has."""
        matches = await self._history.appearances(id, by)
        if not matches:
            return None
        match = max(matches, key=lambda each: (each.result.end, each.result.version))
        return await self.in_version(match.result.version, id)

    async def listed(self, id: str | None = None) -> list[KeptCase]:
        ids = (await self._archive.restored.read()).ids_of(id) if id else None
        return [case for _, case in await self._store.listed(ids)]

    async def read(self, id: str, is_wanted: Callable[[KeptCase], bool], member: str | None = None) -> CaseFile | None:
        """The group's newest kept case that is wanted and has any `member`, with the verdicts as they are now."""
        ids = (await self._archive.restored.read()).ids_of(id)
        for pointer, kept in await self._store.listed(ids):
            if is_wanted(kept):
                case, ((verdicts,), lists) = await asyncio.gather(
                    self._store.read(pointer), self._verdicts.with_member_lists([kept.group])
                )
                if member is None or member in case.report.groups[0].members:
                    case = case.as_kept(verdicts)
                    return replace(case, report=await asyncio.to_thread(with_covers, case.report, lists))
        return None

    async def forget(self, id: str) -> None:
        if (await self._verdicts.verdicts_on(id)).standing:
            raise Conflict("nothing was changed: the group's cases are kept while a verdict stands; withdraw it first")
        await self._verdicts.require_no_earlier_use(id)
        ids = (await self._archive.restored.read()).ids_of(id)
        if takers := await self._verdicts.read(partial(with_newcomers_from, ids)):
            raise Conflict(f"nothing was changed: its cases are the evidence against newcomers whom {takers[0]} bans")
        await self._store.unkept.remove(ids)
        last = await self._store.last_number()
        await self._filing.forget(ids, await self._store.forget(ids, last))

    async def keep_up(self, name: str) -> None:
        """Keeps the cases that a failure has left undone."""
        await asyncio.sleep(FIRST_LOOK_S)
        while True:
            crews = self._calendar.placement().crews
            if crews[LANE % len(crews)][0] == name:
                try:
                    await self._store.give_up_unfinished(self._wall())
                    await self._catch_up()
                    await self._expire_made()
                except PASSING as error:
                    log.warning("Cannot look after the kept cases yet: %s", error)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _expire_made(self) -> None:
        """A made group that never had a verdict lasts as long as a version does."""
        oldest = self._calendar.settings.result_life.oldest_at(self._calendar.page.closed_through)
        due = [id for id, made in (await self._made.makings()).items() if made.as_of < oldest]
        for each in await self._verdicts.verdicts_of(due) if due else ():
            if not each.rulings:
                with contextlib.suppress(Conflict):
                    await self.forget(each.group)

    async def _catch_up(self) -> None:
        """For every verdict since a group's last withdrawal, and those that were withdrawn before they had a case."""
        unkept = await self._store.unkept.read()
        for verdicts in [each for each in await self._verdicts.verdicts() if each.group == each.current_id]:
            for ruling in _since_withdrawal(verdicts):
                await self._deal_with(verdicts, ruling)
        for id in unkept:
            verdicts, since = await self._verdicts.verdicts_on(id), (await self._store.unkept.read()).get(id, math.inf)
            done = [await self._deal_with(verdicts, it) for it in verdicts.rulings if it.verdict and it.at >= since]
            if all(done) and (await self._verdicts.verdicts_on(id)).revision == verdicts.revision:
                await self._store.unkept.remove([id])

    async def _deal_with(self, verdicts: Verdicts, ruling: Ruling) -> bool:
        """Whether no more can be done for its case. One that lacks windows is tried at each new version."""
        key, version = (verdicts.group, ruling.at, ruling.basis), self._archive.head.version
        if key not in self._dealt_with and self._partial_at.get(key) != version:
            try:
                if await self._complete(verdicts, ruling):
                    self._dealt_with.add(key)
                else:
                    self._partial_at[key] = version
            except (*PASSING, NotSealed) as error:
                log.warning("Cannot keep the case of %s yet: %s", verdicts.group, error)
            except (NotRetained, CannotAnalyse, TooLarge) as error:
                log.warning("The case of %s cannot be kept: %s", verdicts.group, error)
                self._dealt_with.add(key)
        return key in self._dealt_with

    async def _complete(self, verdicts: Verdicts, ruling: Ruling) -> bool:
        """False while windows are missing that may yet add to the case."""
        id, ended = verdicts.group, self._store.erasures_ended
        if not ruling.basis:
            return True
        basis, kept = ruling.basis, await self.listed(id)
        if is_made(id):
            if all(each.messages is None for each in kept) and (found := await self.after_expiry(id)):
                await self._keep(*found, ended)
            return True
        own = [each for each in kept if each.is_of_range(basis)]
        if not any(each.is_of(basis) and each.kept_at >= ruling.at for each in own):
            is_full = len(kept) > NEWEST_KEPT  # so another case may cost the group one that it has
            has_made_way = is_full and ruling.at <= sorted(each.kept_at for each in kept)[-NEWEST_KEPT]
            if has_made_way or ((own or is_full) and not self._is_retained(basis)):
                return True
            if found := await self._seen_in(basis, id):
                await self._keep(*found, ended)
        if not self._is_retained(basis):
            return True
        case = await self.read(id, lambda each: each.is_of_range(basis))
        if not (case and case.report.coverage.unread):
            return True
        if basis.version and is_long(basis.version):
            return await self._complete_long(id, case, ended)
        if basis.version:
            basis = replace(
                basis, version=(await self._archive.newest_versions(basis.end, basis.end)).get(basis.end, basis.version)
            )
        if found := await self._seen_in(basis, id):
            await self._keep(*found, ended)
        return found is not None and not found[0].coverage.unread

    async def _complete_long(self, id: str, case: CaseFile, ended: int) -> bool:
        """An earlier long result is never made again, but the newest reads those of its windows that are retained."""
        later = await self.read(id, lambda each: (each.version or 0) > (case.report.version or 0)) or case
        if not (gaps := set(case.report.coverage.unread).intersection(later.report.coverage.unread)):
            return True
        if not (found := await self.in_version((await self._archive.long.fresh_head()).latest, id)):
            return False
        if filled := {gap for gap in gaps.difference(found[0].coverage.unread) if gap[1] >= found[0].start}:
            await self._keep(*found, ended)
        return filled == gaps

    def _is_retained(self, basis: Basis) -> bool:
        """A long result's evidence is from the hours that are left."""
        first = basis.end - 1 if is_long(basis.version or 0) else basis.start
        return self._calendar.settings.slot(first) >= self._calendar.page.readable_from

    async def _seen_in(self, basis: Basis, id: str) -> Found | None:
        if basis.version:
            return await self.in_version(basis.version, id)
        return await self._among(await self._query(basis.start, basis.end, basis.rooms or None, True), id)

    async def _keep(self, result: Result, group: Group, ended: int) -> None:
        """Unless a case of the same result has all that this one would."""
        erased = self._calendar.erased.since(ended)
        if not (members := [name for name in group.members if not erased.is_member(name, result.end)]):
            return
        whole = None if result.made else await self._archive.ruled.note(result, replace(group, members=members))
        if whole and not result.version:  # a version's group has its record already
            await or_none(self._filing.add_ruled(whole))
        if not result.version:  # a version may have given the group another id since the query
            await self._recall.join_ids(await self._archive.fresh_head())
        await self._keep_case(result, group, ended)

    async def _keep_case(self, result: Result, group: Group, ended: int) -> None:
        basis = Basis.of(result, group)
        origin = Origin(basis.version, basis.start, basis.end, basis.rooms, False, Filter())
        case = await self._case_of(result, group.id, origin)
        if await self._verdicts.is_imported():  # first, since nothing is done again once the case is there
            times = await asyncio.to_thread(speaking_times, case)
            await self.note_speaking(case.report, case.report.groups[0], times, ended)
        ids = (await self._archive.restored.read()).ids_of(group.id)
        await self._store.add(case, ended, ids, basis)
        await or_none(make_way(self._store, group.id, _versions_in(case.verdicts)))

    async def note_speaking(self, result: Result, group: Group, times: dict[str, float], ended: int) -> None:
        """Gives the members a time at which they held their names. It does not wait for aliases that are away."""
        freed = (name for name in group.members if name in result.held_since and not held_until(name))
        if asked := {name: times.get(name, result.end - SHOWN_S) for name in freed}:
            with contextlib.suppress(TooLarge, NotRetained, RetryLater):
                times = in_first_tenures(times, await self._names.retaken(asked))
        await self._verdicts.write(partial(with_speaking_times, result, group, times), ended)

    async def keep_instead(self, id: str, version: int, earlier: Mapping[int, Set[str]]) -> None:
        """Keeps the group's case in a version. Those of some earlier ones were kept for these people, and may go."""
        ended, ids = self._store.erasures_ended, (await self._archive.restored.read()).ids_of(id)
        if not (found := await self.in_version(version, id)):
            return
        if all(each.version != version for each in await self.listed(id)):
            await self._keep_case(*found, ended)
        ruled_on = _versions_in(await self._verdicts.verdicts_on(id))
        kept, lacked = (
            {each.version: pointer for pointer, each in await self._store.listed(ids) if each.messages},
            set[str](),
        )
        for each, people in sorted(earlier.items()) if version in kept else ():
            lacked |= set(people).difference(found[1].members)
            if each in kept and each not in ruled_on:
                if lacked and not lacked.isdisjoint((await self._store.read(kept[each])).report.groups[0].members):
                    lacked.clear()
                else:
                    await self._store.forget_one(kept[each])

    async def in_version(self, version: int, id: str) -> Found | None:
        return await self._among(result, id) if (result := await self.result(version)) else None

    async def result(self, version: int) -> Result | None:
        """None once it has expired, or has been dropped."""
        if (published := await self._archive.read_if_kept(version)) is None:
            return None
        decode = partial(asyncio.to_thread, msgspec.json.decode, published.result, type=Result)
        return await self._decoded.get(xxhash.xxh3_128_digest(published.result), decode)

    def forget_result(self) -> None:
        self._decoded.clear()

    async def _among(self, result: Result, id: str) -> Found | None:
        ids = (await self._archive.restored.read()).ids_of(id)
        return next(((result, group) for group in result.groups if group.id in ids), None)
