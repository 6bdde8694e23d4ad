"""Answers for any retained range whose slots have closed."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Hashable, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

from shoal.identity.clocks import FOREVER, Clocks
from shoal.identity.twins import TwinLink, TwinLinks, are_capped
from shoal.records.caps import QUARTER_S
from shoal.records.question import Question
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.recall import GroupRecall
from shoal.refresh.lead.ranges import RunJob
from shoal.refresh.overload import Overload
from shoal.refresh.progress import ASKER, ProgressBoard, QueryProgress
from shoal.refresh.result import Result
from shoal.refresh.shared_gaps import without_its_gaps
from shoal.refresh.short_coverage import with_short_coverage
from shoal.refresh.twin_search import FoundLinks, TwinSearch, needs_depth
from shoal.refresh.unread_twins import UnreadTwins
from shoal.refresh.watermarks import AskDelivery
from shoal.refresh.work.patience import doubt_gaps
from shoal.refresh.work.plan import Job
from shoal.refresh.work.scope import (
    Scope,
    look_ahead,
    look_back_retained,
    look_elsewhere,
    with_only_the_edge_of_open_slots,
)
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import together
from shoal.runtime.terminal import counted, moment
from shoal.windows.calendar import Calendar, Page
from shoal.windows.erasures import Erased
from shoal.windows.liveness import Liveness
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.settings import Settings

MISSING_RETRY_S = 5
MOST_KEPT = 4
TELL_EVERY_S = 0.5  # that a query is still waiting
MOST_OWED = 1024  # slots that a reader searches for the lead. It owes more only after an upgrade or a quick replay
MOST_TRIED = 8  # of the windows that may have a range's twins


class NotSealed(Exception):
    def __init__(self, reason: str, retry_after_s: int) -> None:
        super().__init__(reason)
        self.retry_after_s = retry_after_s


class NotRetained(Exception):
    pass


class Findings(Protocol):
    """What the sealed windows add to the lead's findings, from one who keeps that up for every reader."""

    def as_of(self, page: Page, end: float) -> Page: ...

    async def links(self, slots: Sequence[int], is_deep: bool, page: Page) -> FoundLinks: ...

    async def clocks(self, head: Head, page: Page, links: TwinLinks) -> Clocks: ...


class InRooms(NamedTuple):
    """A query of some rooms goes by these `findings`. It is first tried `alone`, which may leave it to the team."""

    findings: Findings
    alone: Callable[[Job], Awaitable[Result | Job]]


@dataclass
class _Waiting:
    """A query that has yet to read anything, so that its answer will do for all who ask the same meanwhile."""

    answer: "asyncio.Task[bytes]"
    askers: int = 0


class Queries:
    def __init__(
        self,
        calendar: Calendar,
        liveness: Liveness,
        archive: Archive,
        recall: GroupRecall,
        twins: TwinSearch,
        overload: Overload,
        run_job: RunJob,
        ask_delivery: AskDelivery,
        turn: Callable[[str], AbstractAsyncContextManager[None]],
    ) -> None:
        self._calendar, self._liveness, self._twins = calendar, liveness, twins
        self._archive, self._overload, self._run_job = archive, overload, run_job
        self._ask_delivery, self._recall = ask_delivery, recall
        self.progress, self._long = ProgressBoard(), dict[Hashable, bytes]()
        self._turn, self._waiting = turn, dict[Hashable, _Waiting]()
        self.in_rooms: InRooms | None = None

    async def answer(
        self,
        start: int,
        end: int,
        rooms: tuple[str, ...] | None,
        allow_missing: bool,
        last: Result | None = None,
        *,
        is_short: bool = False,
    ) -> Result:
        """It waits for its turn among this node's queries. It is stopped once all who asked for it have given up.

        With the `last` answer to the question, the range is read again, but analysed only if it has changed.
        A long query's answer is kept here, and serves until what it read has changed. Its coverage is then as it was.
        """
        question = Question(start, end, rooms)
        key = question, allow_missing, is_short, last and last.signature

        async def in_turn() -> bytes:
            try:
                async with self._turn(ASKER.get()):
                    del self._waiting[key]
                    return msgspec.msgpack.encode(await self._answer(question, allow_missing, last, is_short))
            finally:
                if self._waiting.get(key) is waiting:
                    del self._waiting[key]

        if key not in self._waiting:
            self._waiting[key] = _Waiting(asyncio.create_task(in_turn()))
        (waiting := self._waiting[key]).askers += 1
        try:
            with self.progress.watching(question):
                while not (await asyncio.wait([waiting.answer], timeout=TELL_EVERY_S))[0]:
                    if self._waiting.get(key) is waiting:
                        self.progress.tell(question, QueryProgress("searching", 0, 1, len(self._waiting)))
            return msgspec.msgpack.decode(waiting.answer.result(), type=Result)
        finally:
            waiting.askers -= 1
            if not waiting.askers and waiting.answer.cancel() and self._waiting.get(key) is waiting:
                del self._waiting[key]

    async def _answer(self, question: Question, allow_missing: bool, last: Result | None, is_short: bool) -> Result:
        start, end, rooms = question.start, question.end, question.rooms
        in_rooms = self.in_rooms if rooms else None
        with_delivery = await self._ask_delivery()
        (scope, links), started = (
            await self.scope_with_links(start, end, allow_missing, in_rooms and in_rooms.findings),
            asyncio.get_running_loop().time(),
        )
        unless, erased = last.signature if last else None, self._calendar.erased
        key = question, is_short, self._calendar.page.erasure_step
        kept = msgspec.msgpack.decode(self._long[key], type=Result) if key in self._long else None
        job = replace(_job_for(scope, links, rooms), unless=unless, is_short=is_short)
        if in_rooms:
            job = replace(job, measured_to=FOREVER, measures_from=None)

        async def run(job: Job) -> Result | None:
            job = replace(job, unless_inputs=(kept and kept.inputs) or None)
            left, settings = await in_rooms.alone(job) if in_rooms else job, self._calendar.settings
            made = left if isinstance(left, Result) else await without_its_gaps(self._run_job, left, settings)
            if made and made.inputs:
                self._keep(key, made, erased)
            return made or kept or last

        result = await with_delivery(run)(job)
        assert result
        if result is last:
            await self.confirm(scope, 0)
            return result
        coverage = result.coverage
        if not allow_missing:
            doubt_gaps(self._liveness, coverage, started)
        await self.confirm(scope, 0 if allow_missing else len(coverage.missing))
        coverage.open_windows = [window for window in coverage.windows if window.start >= scope.read_through]
        coverage.windows = [window for window in coverage.windows if window.start < scope.read_through]
        coverage.outages = self._calendar.page.outages_in(start, end)
        head = await self._archive.fresh_head()
        await self._recall.name_for_a_query(head, result)
        result.ids_from = head.version
        kept_from = self._calendar.page.floor * self._calendar.settings.window_s
        coverage.clocks_capped |= are_capped((*head.links, *links), start, end, kept_from)
        result.coverage = coverage.for_clients()
        return with_short_coverage(result, self._calendar.settings) if is_short else result

    def _keep(self, key: Hashable, result: Result, erased_before: Erased) -> None:
        """A long query may well outlast an erasure, and must not then name the person."""
        erased = Erased([each for each in self._calendar.erased.each if each not in erased_before.each])
        members = result.members
        if any(erased.after(result.start).is_member(member, result.end) for member in erased.maybe_members(members)):
            raise RetryLater("a member of a group was erased while the range was being read")
        if not result.coverage.unread and erased_before.each == self._calendar.erased.each:
            self._long[key] = msgspec.msgpack.encode(result)
            self._long = dict(list(self._long.items())[-MOST_KEPT:])

    def forget(self) -> None:
        self._long.clear()

    async def scope(self, start: int, end: int, allow_missing: bool = False, findings: Findings | None = None) -> Scope:
        """Every window, closed or open, that may hold a record of the range that has been acknowledged by now."""
        return (await self.scope_with_links(start, end, allow_missing, findings))[0]

    async def scope_with_links(
        self, start: int, end: int, allow_missing: bool, findings: Findings | None = None, *, may_be_shed: bool = True
    ) -> tuple[Scope, TwinLinks]:
        """Without `findings`, its clocks may be only the lead's, and the reader must measure the windows since."""
        page = await self._calendar.refresh()
        settings = page.settings
        slots, closed_through = settings.slots(start, end), (page.closed + 1) * settings.window_s
        kept_from = page.readable_from
        if slots[-1] > page.closed:
            closes_at = slots.stop * settings.window_s + settings.grace_s
            wait_s = math.ceil(closes_at - self._liveness.now()) if settings.clock is None else 1
            raise NotSealed(
                f"the range is not sealed: its last window closes at {moment(closes_at)}; "
                f"ask again then, or end the range by {moment(closed_through)}",
                max(wait_s, 1),
            )
        if slots.start < kept_from:
            raise NotRetained(f"messages from before {moment(kept_from * settings.window_s)} are no longer retained")
        if may_be_shed:
            self._overload.admit_query()
        open_slots = OpenSlots.as_of(page, page.open_to_late_records())
        head = await self._archive.fresh_head()
        known = findings.as_of(page, end) if findings else page
        found, doubts = await self.new_links(start, end, head, known, allow_missing, findings)
        links = (*head.links, *found, *doubts)
        shown_by = findings or self._far_findings(head, found)
        clocks = await shown_by.clocks(head, known, (*head.links, *found)) if shown_by else head.clocks
        elsewhere = look_elsewhere(start, end, closed_through, links, clocks, page, open_slots.slots)
        since = look_back_retained(start, end, page)
        measured_to = lead_measured_to(head, since, look_ahead(end, closed_through, settings), settings)
        scope = Scope(start, end, closed_through, since, open_slots, elsewhere, clocks, measured_to)
        twinned = await UnreadTwins(head, page, self._archive, self._run_job).of(_job_for(scope, (), None), found)
        scope = replace(scope, twinned=twinned.rows, gaps=twinned.gaps)
        scope = with_only_the_edge_of_open_slots(scope, links, page) if findings else scope
        return scope, tuple(link for link in links if any(link.across(start, end)) or are_capped((link,), start, end))

    def _far_findings(self, head: Head, found: TwinLinks) -> Findings | None:
        """A reader measures only its own range, and a far clock's stamps lie in another, which lets go of them.

        The findings take a pass over every lane, so they are fetched only beside copies a quarter of an hour apart.
        """
        unmeasured = (*found, *(head.links if head.stale or head.deferred or head.overflow else ()))
        is_far = any(each.plain.most >= QUARTER_S for each in unmeasured) and not self._calendar.settings.is_upgrading
        return self.in_rooms.findings if is_far and self.in_rooms else None

    async def new_links(
        self, start: int, end: int, head: Head, page: Page, allow_missing: bool, findings: Findings | None
    ) -> tuple[TwinLinks, TwinLinks]:
        """Those that the lead has yet to find, and those that say where there may be more.

        If more is retained than its reviews search, that includes what it owes the range and the time since.
        """
        settings, searched_to = page.settings, head.reviewed if head.unsearched is None else head.unsearched
        slots = list(page.opened_in(max(settings.slot(searched_to), page.floor), page.closed + 1))
        doubts = list[TwinLink]()
        if (is_deep := needs_depth(page)) and head.owed:
            owed = settings.slots(max(head.owed[0], start), head.owed[1])
            opened = list(page.opened_in(owed.start, owed.stop))
            slots += opened[:MOST_OWED]
            doubts += (TwinLink(slot * settings.window_s, head.owed[1]) for slot in opened[MOST_OWED:][:1])
        found = await (
            findings.links(slots, is_deep, page) if findings else self._twins.links(slots, True, lambda: True, is_deep)
        )
        since = min(slots, default=0) * settings.window_s
        if await self._may_lack_twins(start, end, head, found, since, allow_missing):
            doubts.append(TwinLink(start, end))
        return tuple(found.links), tuple(doubts)

    async def _may_lack_twins(
        self, start: int, end: int, head: Head, found: FoundLinks, searched_from: int, allow_missing: bool
    ) -> bool:
        """Unless that is allowed, it refuses the range for as long as they may yet be found."""
        page = self._calendar.page
        doubts = (head.doubted_from, head.unread), (found.doubted_from(searched_from, page), found.unread)
        own = page.settings.slots(start, end)  # which the range itself lists as missing
        unread = {e for since, some in doubts if since is not None and since < end for e in some if e.slot < own.start}
        if not (allow_missing or found.has_ended):
            raise RetryLater("some lanes could not search for far copies")
        tried = list({each.lane: each for each in sorted(unread)}.values())[:MOST_TRIED]
        if not (allow_missing or all(await together(map(self._twins.is_lost, tried)))):
            raise NotSealed(
                f"{counted(len(unread), 'window')} that may hold earlier copies of the range's messages cannot be "
                "searched yet; ask again later, or allow missing windows",
                MISSING_RETRY_S,
            )
        return bool(unread) or not found.has_ended

    async def confirm(self, scope: Scope, missing: int) -> None:
        """After reading: nothing that was read was forgotten meanwhile, and no window that it needs is missing."""
        page = await self._calendar.refresh()
        if page.settings.slot(scope.since) < page.floor:
            raise NotRetained("the range expired while it was being read")
        if missing:
            raise NotSealed(
                f"{counted(missing, 'window')} that may hold records of the range {'is' if missing == 1 else 'are'} "
                "missing; ask again later, or allow missing windows",
                MISSING_RETRY_S,
            )


def _job_for(scope: Scope, links: TwinLinks, rooms: tuple[str, ...] | None) -> Job:
    read = scope.open, scope.elsewhere, scope.clocks, scope.measured_to
    question = Question(scope.start, scope.end, rooms)
    return Job(question, scope.read_through, "query", None, None, *read, links=links, twinned=scope.twinned)


def waiting_spans(head: Head, since: int, until: int, settings: Settings) -> list[tuple[int, int]]:
    """Of the ranges that reach into the stretch and wait to be made again."""
    waiting = [(end, end) for end in (*head.stale, *head.deferred)] + ([head.overflow] if head.overflow else [])
    return [(start, last) for first, last in waiting if since < last and (start := settings.start_of(first)) < until]


def lead_measured_to(head: Head, since: int, until: int, settings: Settings) -> int:
    """The lead has measured what the windows before this time hold of the stretch.

    That is none while a range in it waits to be made again, or while the head has no table of clocks.
    """
    return head.reviewed if head.has_clocks and not waiting_spans(head, since, until, settings) else 0
