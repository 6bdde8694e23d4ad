"""Answers for any retained range whose slots have closed."""

import asyncio
import math

from shoal.identity.twins import are_capped
from shoal.records.question import Question
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.recall import GroupRecall
from shoal.refresh.lead.ranges import RunJob
from shoal.refresh.overload import Overload
from shoal.refresh.result import Result
from shoal.refresh.twin_search import TwinSearch
from shoal.refresh.watermarks import WithDelivery
from shoal.refresh.work.patience import doubt_gaps
from shoal.refresh.work.plan import Job
from shoal.refresh.work.scope import Scope, look_ahead, look_back_retained, look_elsewhere
from shoal.runtime.terminal import counted, moment
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.settings import Settings

MISSING_RETRY_S = 5


class NotSealed(Exception):
    def __init__(self, reason: str, retry_after_s: int) -> None:
        super().__init__(reason)
        self.retry_after_s = retry_after_s


class NotRetained(Exception):
    pass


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
        with_delivery: WithDelivery,
    ) -> None:
        self._calendar, self._liveness, self._twins = calendar, liveness, twins
        self._archive, self._overload, self._run_job = archive, overload, run_job
        self._with_delivery, self._recall = with_delivery, recall

    async def answer(
        self, start: int, end: int, rooms: tuple[str, ...] | None, allow_missing: bool, last: Result | None = None
    ) -> Result:
        """With the `last` answer to the question, the range is read again, but analysed only if it has changed."""
        scope, started = await self.scope(start, end), asyncio.get_running_loop().time()
        question, unless = Question(start, end, rooms), last.signature if last else None
        job = Job(
            question,
            scope.read_through,
            "query",
            unless,
            None,
            scope.open,
            scope.elsewhere,
            scope.clocks,
            scope.measured_to,
        )

        async def run(job: Job) -> Result | None:
            return await self._run_job(job) or last

        result = await self._with_delivery(run)(job)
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
        coverage.clocks_capped |= are_capped(head.links, start, end, kept_from)
        return result

    async def scope(self, start: int, end: int) -> Scope:
        """Every window, closed or open, that may hold a record of the range that has been acknowledged by now."""
        self._overload.admit_query()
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
        open_slots = OpenSlots.as_of(page, page.open_to_late_records())
        head = await self._archive.fresh_head()
        searched_to = head.reviewed if head.unsearched is None else head.unsearched
        unsearched = page.opened_in(max(settings.slot(searched_to), page.floor), page.closed + 1)
        links = (*head.links, *(await self._twins.links(list(unsearched), True, lambda: True)).links)
        elsewhere = look_elsewhere(start, end, closed_through, links, head.clocks, page, open_slots.slots)
        since = look_back_retained(start, end, page)
        measured_to = lead_measured_to(head, since, look_ahead(end, closed_through, settings), settings)
        return Scope(start, end, closed_through, since, open_slots, elsewhere, head.clocks, measured_to)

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


def lead_measured_to(head: Head, since: int, until: int, settings: Settings) -> int:
    """The lead has measured what the windows before this time hold of the stretch.

    That is none while a range in it waits to be made again, or while the versions are those of 0.3.0 or earlier.
    """
    waiting = [(end, end) for end in (*head.stale, *head.deferred)] + ([head.overflow] if head.overflow else [])
    is_waiting = any(since < last and settings.start_of(first) < until for first, last in waiting)
    return head.reviewed if head.has_clocks and not is_waiting else 0
