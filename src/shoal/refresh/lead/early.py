"""Starts the early passes, in which the seats work on a range before it has closed. See journal/early-pass.md.

Nothing of a pass is stored, and no refresh waits for one. So it needs no claim in the ledger: the node whose turn it is
to lead the period starts it, and if that node is dead, the refresh only has more to do.
"""

import asyncio
import logging
from collections.abc import Callable

from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead import schedule
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.lead.ranges import RunJob, job_for, unsettled_from
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import PASSING, first_done, or_none
from shoal.windows.calendar import Calendar, Page
from shoal.windows.liveness import Liveness

EARLY_LEVEL = 5  # release 0.4.0 knows no such job
LAST_PASS_BEFORE_S, LAST_PASS_SHARE = 10.0, 0.2
"""The last pass has at least so long, and so much of the window."""

log = logging.getLogger(__name__)


class StartEarlyPass(Call[None]):
    """From the node whose turn it is, which sheds work. Release 0.5.0 refuses it."""

    end: int


class EarlyPasses:
    """There is one as a period's last window begins, and another shortly before it ends if windows are long."""

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        liveness: Liveness,
        archive: Archive,
        run_job: RunJob,
        is_shedding: Callable[[], bool],
    ) -> None:
        self._name, self._calendar, self._liveness = name, calendar, liveness
        self._archive, self._run_job, self._is_shedding = archive, run_job, is_shedding
        self._network = network
        self.handlers: Handlers = {StartEarlyPass: self._start_for_another}

    async def run(self) -> None:
        while True:
            page = self._calendar.page
            if self._is_ours(page):
                await first_done(self._make_passes(page), self._until_next_close(page))
            await self._until_next_close(page)

    async def _until_next_close(self, before: Page) -> None:
        await self._calendar.until(lambda page: page.closed != before.closed)

    def _is_ours(self, page: Page) -> bool:
        settings, end = page.settings, page.closed_through + page.settings.window_s
        if page.level < EARLY_LEVEL or settings.single_use or not settings.ends_period(page.closed + 1):
            return False
        candidates = schedule.candidates(self._calendar.placement().names, page)
        timing = settings.at(end)
        return timing.horizon_s <= LONGEST_WHOLE_S and not schedule.turn(self._name, candidates, end // timing.every_s)

    async def _make_passes(self, page: Page) -> None:
        """If every window ends a period, the last refresh has done the first pass's work."""
        settings, end = page.settings, page.closed_through + page.settings.window_s
        if not settings.ends_period(page.closed):
            await self._have_pass_made(end)
        left_s = end - max(LAST_PASS_BEFORE_S, LAST_PASS_SHARE * settings.window_s) - self._liveness.now()
        if settings.clock is None and left_s > LAST_PASS_BEFORE_S and not settings.at(end).is_quick:
            await asyncio.sleep(left_s)
            await self._have_pass_made(end)

    async def _have_pass_made(self, end: int) -> None:
        """One other node is asked, so a cluster that is short of CPU throughout makes none."""
        if not self._is_shedding():
            return await self._make_pass(end)
        other, *_ = schedule.candidates([*self._calendar.placement().ring_from(self._name)][::-1], self._calendar.page)
        return await or_none(self._network.call(other, StartEarlyPass(end)))

    async def _start_for_another(self, call: StartEarlyPass) -> None:
        await self._calendar.until_closed(call.end - self._calendar.settings.window_s)
        if (page := self._calendar.page).closed_through < call.end:
            await first_done(self._make_pass(call.end), self._until_next_close(page))

    async def _make_pass(self, end: int) -> None:
        page, head = self._calendar.page, self._archive.head
        slots = page.settings.slots(page.settings.start_of(end), end)
        if self._is_shedding() or schedule.due(head.done, page) or not any(map(page.was_opened, slots)):
            return
        is_brief = page.settings.clock is None and page.settings.window_s < LAST_PASS_BEFORE_S
        if is_brief and (head.stale or head.reviewed < head.done):
            return  # beside the lead's other work it would not end in time, and would only slow that down
        try:
            await self._run_job(job_for(head, page, end, page.closed_through, "early", unsettled_from(head, page, end)))
        except (*PASSING, CannotAnalyse) as error:
            log.info("An early pass was given up: %s", error)
