"""Gives a verdict what it needs to last: its basis, its member list, its group's members and its case file."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Hashable, Sequence
from itertools import takewhile

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from shoal.casework.basis import Basis
from shoal.casework.bystanders import Bystanders
from shoal.casework.case import CaseFile, KeptCase, Origin
from shoal.casework.case_store import MOST_FOR_A_GROUP, CaseStore
from shoal.casework.decisions import Conflict, Decisions, MemberListSize, NewVerdict, Ruling, Verdicts
from shoal.casework.evidence import Said
from shoal.casework.filters import Filter
from shoal.casework.history import History
from shoal.casework.inquiry import Inquiry
from shoal.casework.member_list import Lineup, MemberList
from shoal.casework.member_lists import MemberLists
from shoal.casework.report import with_covers
from shoal.casework.rules.conduct import Conduct
from shoal.casework.scope import KeptOut, carried_over, leaving_out, members_shown, people_meant
from shoal.detector.findings import Group
from shoal.refresh.archive.head import is_long
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.filing import Filing
from shoal.refresh.groups.keys import keys_of
from shoal.refresh.groups.recall import GroupRecall
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.refresh.result import Result
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import PASSING, or_none, spawn
from shoal.windows.calendar import Calendar
from shoal.windows.levels import NEWEST_LEVEL

ANSWER_WITHIN_S = 10.0  # an analyst waits no longer for the case; it is then finished without her
FIRST_LOOK_S, LOOK_EVERY_S = 5.0, 60.0
LANE = 2  # its crew's first member catches up; the audit log and the webhooks have the lanes before it

Found = tuple[Result, Group]

log = logging.getLogger(__name__)


def _basis_from(result: Result, group: Group, messages: Sequence[Said]) -> Basis:
    keywords = Conduct(group, messages, is_long=True).keywords if result.long else group.keywords
    return Basis.of(result, replace(group, keywords=keywords)).with_links_in((it.user, it.text) for it in messages)


class Keeping:
    """`case_of` makes the case file of one group of a result, and `query` answers the query of a basis."""

    def __init__(
        self,
        calendar: Calendar,
        decisions: Decisions,
        history: History,
        archive: Archive,
        recall: GroupRecall,
        filing: Filing,
        store: CaseStore,
        member_lists: MemberLists,
        wall: Callable[[], float],
        case_of: Callable[[Result, str, Origin], Awaitable[CaseFile]],
        query: Callable[[int, int, tuple[str, ...] | None, bool], Awaitable[Result]],
        inquiry: Inquiry,
    ) -> None:
        self._decisions, self._history, self._archive, self._store = decisions, history, archive, store
        self._calendar, self._case_of, self._query, self._inquiry = calendar, case_of, query, inquiry
        self._member_lists, self._wall, self._recall, self._filing = member_lists, wall, recall, filing
        self.bystanders = Bystanders(archive, decisions, member_lists)
        self._dealt_with, self._one_case = set[Hashable](), asyncio.Lock()
        self._partial_at: dict[Hashable, int] = {}  # the newest version when a case last lacked windows

    async def rule(
        self,
        id: str,
        verdict: NewVerdict,
        found: Found | None,
        by: str,
        seen: int | None,
        ended: int,
        *,
        waits_for_case: bool = True,
        call: str | None = None,
        nearby: KeptOut | None = None,
    ) -> Verdicts:
        """The verdict stands even if its case cannot be kept just now, since `keep_up` tries again.

        `ended` is how many erasures had ended before the group was `found`. The reason may have been written before
        one, so it is cleared as those in the ledger were. A caller may know who is left out `nearby`.
        """
        verdict = replace(verdict, reason=self._calendar.erased.from_text(verdict.reason))
        if found is None:
            if verdict.excepted or verdict.include or verdict.shown is not None:
                raise Conflict("nothing was changed: the group's members cannot be read; name a version or a kept case")
            return await self._decisions.rule(id, verdict, by, seen, call=call)
        deadline = (loop := asyncio.get_running_loop()).time() + ANSWER_WITHIN_S
        verdicts = await self._give(id, verdict, found, by, seen, ended, call, nearby)
        if waits_for_case:
            await asyncio.wait([spawn(self._keep(*found, ended))], timeout=deadline - loop.time())
        else:
            spawn(self._keep_in_turn(*found, ended))
        return verdicts

    async def _give(
        self,
        id: str,
        verdict: NewVerdict,
        found: Found,
        by: str,
        seen: int | None,
        ended: int,
        call: str | None,
        nearby: KeptOut | None,
    ) -> Verdicts:
        """A member list builds on the last one, so it is made again if a colleague has ruled meanwhile."""
        basis = await self._basis_of(*found)
        while True:
            before = await self._decisions.verdicts_on(id)
            member_list = await self._store_member_list(verdict, before, *found, ended, nearby)
            try:
                revision = before.revision if seen is None else seen
                return await self._decisions.rule(id, verdict, by, revision, basis, member_list, call)
            except Conflict:
                if seen is not None:
                    raise

    async def _basis_of(self, result: Result, group: Group) -> Basis:
        """A long result may list only a group's link, where a period lists the words beside it too.

        Only the messages show whether a word in another script is the end of a link.
        """
        if result.long or (keys_of(group.keywords).links and not "".join(group.keywords).isascii()):
            with contextlib.suppress(NotRetained, TimeoutError, *PASSING):
                messages = await asyncio.wait_for(self._inquiry.posts(result, group), ANSWER_WITHIN_S)
                return await asyncio.to_thread(_basis_from, result, group, messages)
        return Basis.of(result, group)

    async def _keep_in_turn(self, result: Result, group: Group, ended: int) -> None:
        """Each case recounts its members' messages, so a verdict on many groups must not make them all at once."""
        async with self._one_case:
            await self._keep(result, group, ended)

    async def _store_member_list(
        self, verdict: NewVerdict, before: Verdicts, result: Result, group: Group, ended: int, nearby: KeptOut | None
    ) -> MemberListSize | UnsetType:
        """A verdict can do without one only if it is on just those whom its case will show."""
        lists, in_case = self._member_lists, members_shown(result, group, await self._decisions.allowlist())
        shown = in_case if verdict.shown is None else sorted(set(group.members).intersection(verdict.shown))
        try:
            earlier = await lists.to_carry_over(before, verdict) if lists.can_store else None
        except RetryLater as error:
            raise RetryLater("nothing was changed: whom the last verdict covered cannot be read just now") from error
        is_same = bool(before.standing and before.standing.verdict == verdict.verdict)
        carried = carried_over(earlier, is_same_verdict=is_same)
        undone = await self.bystanders.taken_back(before)
        if nearby is None:
            finding = self.bystanders.among(result, group, before, await self.bystanders.with_exceptions())
            names_everybody = {*verdict.excepted, *verdict.include}.issuperset(shown)
            nearby = await (or_none(finding) if names_everybody else finding) or KeptOut(set(), {})
        if nearby.names or undone:
            lineup = Lineup.in_result(result, replace(group, members=sorted(nearby.names)))
            carried = await asyncio.to_thread(leaving_out, carried, lineup, undone)
        people = await asyncio.to_thread(people_meant, verdict, shown, result, group, carried)
        if nearby.by:
            people = await asyncio.to_thread(nearby.noted_in, people, result, group)
        excepted, others = sum(each.is_excepted for each in people), max(len(people) - len(shown), 0)
        needs_member_list = bool(excepted or others) or set(shown) != set(in_case)
        if not lists.can_store:
            if needs_member_list:
                raise Conflict(
                    "nothing was changed: a verdict can leave members out only after `shoal upgrade --finish`"
                )
            return UNSET
        member_list = await asyncio.to_thread(MemberList.having, group.id, people)
        if earlier and earlier.people == people:  # it has kept its id while it followed their renames
            member_list = earlier
        summary = KeptCase.for_member_list(Basis.of(result, group), replace(group, members=shown), int(self._wall()))
        try:
            async with asyncio.timeout(ANSWER_WITHIN_S):
                await lists.add(member_list, summary, before, ended)
        except (RetryLater, TimeoutError) as error:
            if needs_member_list:
                raise RetryLater("nothing was changed: no two nodes could store whom the verdict covers") from error
            return UNSET
        return MemberListSize(member_list.id, len(people) - excepted, excepted, others)

    async def meant_by(self, id: str) -> Found | None:
        """The appearance that an id alone stands for, wherever it is shown or ruled on, which is that of its row."""
        return await self.newest(id) or await self.after_expiry(id)

    async def after_expiry(self, id: str) -> Found | None:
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
        return (result := record.as_result()), result.groups[0]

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

    async def read(self, id: str, is_wanted: Callable[[KeptCase], bool]) -> CaseFile | None:
        """The group's newest kept case that is wanted, with the verdicts as they are now."""
        ids = (await self._archive.restored.read()).ids_of(id)
        for pointer, kept in await self._store.listed(ids):
            if is_wanted(kept):
                case, verdicts = await asyncio.gather(
                    self._store.read(pointer), self._decisions.verdicts_on(kept.group)
                )
                case = case.as_kept(verdicts)
                return replace(case, report=with_covers(case.report, await self._member_lists.standing([verdicts])))
        return None

    async def forget(self, id: str) -> None:
        if (verdicts := await self._decisions.verdicts_on(id)).standing:
            raise Conflict("nothing was changed: the group's cases are kept while a verdict stands; withdraw it first")
        if verdicts.current_id in await self._decisions.with_unsent_events():
            raise RetryLater("nothing was changed: a webhook has yet to be told whom the group's verdicts covered")
        ids = (await self._archive.restored.read()).ids_of(id)
        last = await self._store.last_number()
        await self._member_lists.copy_exceptions(verdicts)
        await self._filing.forget(ids, await self._store.forget(ids, last))

    async def keep_up(self, name: str) -> None:
        """Finishes what a failure left undone, and does the same for the verdicts of earlier releases.

        During an upgrade that duty may be an old node's, so each new one completes their links once.
        """
        await asyncio.sleep(FIRST_LOOK_S)
        if self._calendar.page.level < NEWEST_LEVEL:
            for verdicts in await or_none(self._decisions.verdicts()) or ():
                await or_none(self._add_links(verdicts))
        while True:
            crews = self._calendar.placement().crews
            if crews[LANE % len(crews)][0] == name:
                try:
                    await self._store.give_up_unfinished(self._wall())
                    await self._catch_up()
                except PASSING as error:
                    log.warning("Cannot look after the kept cases yet: %s", error)
            await asyncio.sleep(LOOK_EVERY_S)

    async def _catch_up(self) -> None:
        """For every verdict since a group's last withdrawal. A case that lacks windows is tried at each new version."""
        every = [each for each in await self._decisions.verdicts() if each.group == each.current_id]
        for verdicts in every:
            for ruling in takewhile(lambda each: each.verdict, reversed(verdicts.rulings)):
                key, version = (verdicts.group, ruling.at, ruling.basis), self._archive.head.version
                if key in self._dealt_with or self._partial_at.get(key) == version:
                    continue
                try:
                    if not await self._complete(verdicts, ruling):
                        self._partial_at[key] = version
                        continue
                except (*PASSING, NotSealed) as error:
                    log.warning("Cannot keep the case of %s yet: %s", verdicts.group, error)
                    continue
                except (NotRetained, CannotAnalyse, TooLarge) as error:
                    log.warning("The case of %s cannot be kept: %s", verdicts.group, error)
                self._dealt_with.add(key)

    async def _add_links(self, verdicts: Verdicts) -> None:
        """A benign verdict covers the links in its case that its keywords do not show."""
        ruling = verdicts.standing
        if not (ruling and ruling.verdict == "benign" and (basis := ruling.basis)):
            return
        if basis.also_links or not basis.keys.links or verdicts.group != verdicts.current_id:
            return
        if case := await self.read(verdicts.group, lambda each: each.is_of_range(basis)):
            whole = await asyncio.to_thread(basis.with_links_in, [(it.user, it.text) for it in case.messages or ()])
            if whole != basis:
                await self._decisions.give_basis(verdicts.group, ruling, whole)

    async def _complete(self, verdicts: Verdicts, ruling: Ruling) -> bool:
        """False while windows are missing that may yet add to the case."""
        id, ended = verdicts.group, self._store.erasures_ended
        if not ruling.basis:
            if ruling is verdicts.standing and (found := await self.newest(id, by=ruling.at)):
                await self._decisions.give_basis(id, ruling, Basis.of(*found))
                await self._keep(*found, ended)
            return True
        if ruling is verdicts.standing:
            await self._add_links(verdicts)
        basis, kept = ruling.basis, await self.listed(id)
        own = [each for each in kept if each.is_of_range(basis)]
        if not any(each.is_of(basis) and each.kept_at >= ruling.at for each in own):
            is_full = len(kept) >= MOST_FOR_A_GROUP  # so another case would cost the group one that it has
            has_made_way = is_full and ruling.at <= sorted(each.kept_at for each in kept)[1]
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
        erased = self._store.erased_since(ended)
        if not (members := [name for name in group.members if not erased.is_member(name, result.end)]):
            return
        whole = await self._archive.ruled.note(result, replace(group, members=members))
        if whole and not result.version:  # a version's group has its record already
            await or_none(self._filing.add_ruled(whole))
        if not result.version:  # a version may have given the group another id since the query
            await self._recall.join_ids(await self._archive.fresh_head())
        basis = Basis.of(result, group)
        origin = Origin(basis.version, basis.start, basis.end, basis.rooms, False, Filter())
        case = await self._case_of(result, group.id, origin)
        ids = (await self._archive.restored.read()).ids_of(group.id)
        await self._store.add(case, ended, ids, basis)

    async def in_version(self, version: int, id: str) -> Found | None:
        if (published := await self._archive.read_if_kept(version)) is None:
            return None
        return await self._among(await asyncio.to_thread(msgspec.json.decode, published.result, type=Result), id)

    async def _among(self, result: Result, id: str) -> Found | None:
        ids = (await self._archive.restored.read()).ids_of(id)
        return next(((result, group) for group in result.groups if group.id in ids), None)
