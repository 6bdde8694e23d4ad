"""A node's early passes over its own lanes, before a range has closed. See journal/early-pass.md.

A pass needs no other node, and nothing of it is stored. It leaves its work with the processes that will run the seat
in the refresh, which check it against the sealed records. So a node that makes none only has more to do later.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable

from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead import schedule
from shoal.refresh.lead.ranges import job_for, unsettled_from
from shoal.refresh.work.budget import NoMemory
from shoal.refresh.work.plan import Job, Plan, links_to_open
from shoal.refresh.work.region import Planner
from shoal.refresh.work.worker import Worker
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.tasks import PASSING, first_done
from shoal.windows.calendar import Calendar, Page
from shoal.windows.liveness import Liveness

LAST_PASS_BEFORE_S, LAST_PASS_SHARE = 6.0, 0.2
"""The last pass has at least so long, and so much of the window."""
SOUNDINGS = (60.0, 0.04), (12.0, 0.01)
"""How long before the end a node sounds its peers, and its pause after each."""

log = logging.getLogger(__name__)


class EarlyPasses:
    """There is one as a period's last window begins, and another shortly before it ends if windows are long."""

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        liveness: Liveness,
        archive: Archive,
        planner: Planner,
        worker: Worker,
        is_shedding: Callable[[], bool],
    ) -> None:
        self._name, self._calendar, self._liveness = name, calendar, liveness
        self._archive, self._planner, self._worker, self._is_shedding = archive, planner, worker, is_shedding
        self._numbers = itertools.count()

    async def run(self) -> None:
        while True:
            page = self._calendar.page
            await first_done(self._in_window(page), self._until_next_close(page))

    async def _until_next_close(self, before: Page) -> None:
        await self._calendar.until(lambda page: page.closed != before.closed)

    async def _in_window(self, page: Page) -> None:
        settings, end = page.settings, page.closed_through + page.settings.window_s
        is_last = settings.ends_period(page.closed + 1) and settings.at(end).horizon_s <= LONGEST_WHOLE_S
        if is_last and not settings.single_use:
            await asyncio.gather(self._make_passes(page, end), self._dial(end))
        await asyncio.Future()

    async def _make_passes(self, page: Page, end: int) -> None:
        """If every window ends a period, the last refresh has done the first pass's work."""
        settings = page.settings
        if not settings.ends_period(page.closed):
            await self._make_pass(end)
        before_s = max(LAST_PASS_BEFORE_S, LAST_PASS_SHARE * settings.window_s)
        if settings.clock is None and (left_s := end - before_s - self._liveness.now()) > LAST_PASS_BEFORE_S:
            await asyncio.sleep(left_s)
            await self._make_pass(end)

    async def _dial(self, end: int) -> None:
        """Opens the refresh's links a few at a time, and then wakes them, since an idle one may be slow to start."""
        settings = self._calendar.settings
        has_just_used_them = settings.at(end).every_s <= SOUNDINGS[0][0]  # and that refresh may still be running
        for before_s, pause_s in SOUNDINGS[has_just_used_them:] if settings.clock is None else ():
            await asyncio.sleep(end - before_s - self._liveness.now())
            plan, layout = self._expected(end), self._calendar.placement()
            peers = links_to_open(plan, layout, self._name) if plan else ()
            for host in filter(peers.__contains__, layout.ring_from(self._name)):
                self._worker.mail.sound(host, "refresh")
                await asyncio.sleep(pause_s)

    def _expected(self, end: int) -> Plan | None:
        """The refresh as it would be planned now. None if its range has no records, or this node would have no part."""
        page, head = self._calendar.page, self._archive.head
        slots = page.settings.slots(page.settings.start_of(end), end)
        if self._name in page.avoided or self._name not in self._calendar.urls or not any(map(page.was_opened, slots)):
            return None
        return self._planner.plan_for("", job_for(head, page, end, end, "refresh", None), page.avoided)

    async def _make_pass(self, end: int) -> None:
        """Over the seats that it expects, and then over the one for which it would be called in, if that is large."""
        page, head = self._calendar.page, self._archive.head
        if self._is_shedding() or schedule.due(head.done, page) or not (expected := self._expected(end)):
            return
        is_brief = page.settings.clock is None and page.settings.window_s < LAST_PASS_BEFORE_S
        if is_brief and (head.stale or head.reviewed < head.done):
            return  # beside the reissues it would not end in time, and would only slow those down
        job = job_for(head, page, end, page.closed_through, "early", unsettled_from(head, page, end))
        job = job.looking_back(page)
        for seat in (seats := expected.seats_of(self._name)):
            await self._pass_over(job, expected.lanes_of(seat), expected, is_spare=expected.hosts[seat] != self._name)
        if self._planner.has_large_seats() and len(seats) == 1:
            await self._pass_over(job, self._planner.lanes_of_a_mate(), expected, is_spare=True)

    async def _pass_over(self, job: Job, lanes: list[int], expected: Plan, is_spare: bool) -> None:
        attempt = f"{self._name}-early-{next(self._numbers)}"
        plan = Plan.alone(attempt, job, self._name, lanes, len(expected.lanes), expected.cores)
        try:
            if lanes:
                await self._worker.run_alone(plan, is_spare)
        except (*PASSING, TaskFailed, NoMemory) as error:
            log.info("An early pass was given up: %s", str(error) or "there is no memory for it")
