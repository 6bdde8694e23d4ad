"""Does the waiting for `scheduler.py`: it tells that what happens, and starts and stops the jobs that it names."""

import asyncio
import contextlib
import contextvars
import itertools
import logging
import math
from collections.abc import AsyncIterator
from functools import partial

from msgspec.structs import replace

from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.series import Replaced
from shoal.refresh.archive.versions import Archive
from shoal.refresh.churn import Churn
from shoal.refresh.lead import schedule
from shoal.refresh.lead.lead_check import IsLeading, LeadCheck
from shoal.refresh.lead.ranges import Ranges
from shoal.refresh.lead.scheduler import (
    LONG,
    Event,
    Failed,
    Finished,
    JobKey,
    Observation,
    Ready,
    State,
    Submitted,
    Tick,
    step,
)
from shoal.refresh.lead.upkeep import Upkeep
from shoal.refresh.long.passes import LongPasses
from shoal.runtime.network import Handlers, RetryLater
from shoal.runtime.tasks import PASSING, Signal, first_done, keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.load import NodeLoad

log = logging.getLogger(__name__)


class Lead:
    """Every node has one. An error that nobody expected ends the duty that its job belongs to, which status names."""

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        lead_check: LeadCheck,
        liveness: Liveness,
        archive: Archive,
        ranges: Ranges,
        upkeep: Upkeep,
        churn: Churn,
        load: NodeLoad,
    ) -> None:
        self._name, self._calendar, self._liveness, self._archive = name, calendar, liveness, archive
        self._ranges, self._upkeep, self._churn, self._load = ranges, upkeep, churn, load
        self._lead_check = lead_check
        self.handlers: Handlers = {IsLeading: self._is_leading, **lead_check.handlers}
        self._loop, self._context = asyncio.get_running_loop(), contextvars.copy_context()
        self._state, self._serials = State(name), itertools.count()
        self._tasks = dict[JobKey, asyncio.Task[bool]]()
        self._turns = dict[JobKey, asyncio.Future[Head]]()  # of the jobs that wait to start or to write
        self._timer: asyncio.TimerHandle | None = None
        self._long: LongPasses | None = None
        self._crash: asyncio.Future[None] | None = None  # while the duty runs
        self._long_crash: asyncio.Future[None] | None = None

    @property
    def setback(self) -> str | None:
        """Why this node last stood back, if no lead has got any further since."""
        return self._state.reason_to_stand_back(self._calendar.page)

    @property
    def overdue_s(self) -> float:
        """How long the next result has been waited for.

        The calendar cannot say that on a replay clock, or when periods without records pass unpublished.
        """
        since = self._state.due_since
        return max(self.overdue_by_calendar_s, 0.0 if since is None else self._loop.time() - since)

    @property
    def late_s(self) -> float:
        """How long the refresh that is due, the next reissue, or the ranges that were passed over, have waited."""
        state = self._state
        is_waiting = bool(state.head.stale) and self._calendar.settings.clock is None
        since = min(state.front_since, state.passed_since) if state.passed_over else state.front_since
        return max(self.overdue_by_calendar_s, (self._loop.time() - since) * is_waiting)

    @property
    def overdue_by_calendar_s(self) -> float:
        return schedule.overdue_s(self._archive.head.done, self._calendar.page, self._liveness.now())

    async def _is_leading(self, call: IsLeading) -> bool:
        self._handle(Tick())
        return self._state.is_at_work(call.term)

    @contextlib.asynccontextmanager
    async def query_turn(self, asker: str) -> AsyncIterator[None]:
        """Waits in the queue. Raises RetryLater only if that is full."""
        job = JobKey("query", next(self._serials), asker=asker)
        try:
            await self._until_granted(Submitted(job))
            yield
        finally:
            self._handle(Finished(job))

    async def run(self) -> None:
        await keep_trying(self._archive.fresh_head, "read the results")
        self._context, self._crash = contextvars.copy_context(), self._loop.create_future()
        try:
            await first_done(self._crash, self._watch(self._calendar.changed), self._watch(self._archive.changed))
        finally:
            self._crash = None
            while self._tasks:
                job, task = self._tasks.popitem()
                task.cancel()
                self._handle(Failed(job))

    async def run_long(self, passes: LongPasses) -> None:
        self._long, self._long_crash = passes, self._loop.create_future()
        try:
            self._handle(Tick())
            await self._long_crash
        finally:
            self._long_crash = None

    async def _watch(self, changed: Signal) -> None:
        while True:
            seen = changed.count
            self._handle(Tick())
            await changed.after(seen)

    def _observe(self) -> Observation:
        calendar, archive, liveness = self._calendar, self._archive, self._liveness
        is_running = self._crash is not None and not self._crash.done()
        is_running_long = is_running and self._long_crash is not None and not self._long_crash.done()
        return Observation(
            now=self._loop.time(),
            time=liveness.now(),
            page=calendar.page,
            head=archive.head,
            long=archive.long.head,
            changes=calendar.changed.count + archive.changed.count,
            members=calendar.placement().names,
            may_lead=is_running and liveness.has_company and not self._churn.is_stopping,
            may_lead_long=is_running_long and self._long is not None and self._long.is_ours(calendar.page),
            is_shedding=self._load.is_shedding,
            is_overloaded=self._load.is_overloaded(),
            travel_s=liveness.travel_s(),
        )

    def _handle(self, event: Event) -> None:
        seen = self._observe()
        self._state, actions = step(self._state, seen, event)
        for verb, job in actions:
            if verb == "stop" and job in self._tasks:
                self._tasks.pop(job).cancel()
            elif verb == "start" and job.kind != "query":
                task = self._tasks[job] = self._loop.create_task(
                    self._work(job, seen.head), context=self._context.copy()
                )
                task.add_done_callback(partial(self._ended, job))
            elif not (turn := self._turns[job]).done():
                refusal = RetryLater("too many queries are waiting on this node")
                turn.set_exception(refusal) if verb == "stop" else turn.set_result(seen.head)
        if self._timer:
            self._timer.cancel()
        if self._crash and self._state.wake_at < math.inf:
            self._timer = self._loop.call_at(self._state.wake_at, self._handle, Tick(), context=self._context.copy())

    async def _until_granted(self, event: Submitted | Ready) -> Head:
        self._turns[event.job] = turn = asyncio.Future[Head]()
        try:
            self._handle(event)
            return await turn
        finally:
            if self._turns.get(event.job) is turn:
                del self._turns[event.job]

    async def _work(self, job: JobKey, head: Head) -> bool:
        turn_to_write = partial(self._until_granted, Ready(job))
        match job.kind:
            case "probe":
                return await self._lead_check.is_at_work(head.lead, job.term)
            case "claim":
                await self._archive.advance(head, replace(head, lead=self._name, term=job.term, claimed_for=job.end))
            case "refresh":
                with self._churn.before_stopping():
                    await self._ranges.refresh(head, job.end)
            case "reissue":
                with self._churn.before_stopping():
                    await self._upkeep.reissue(head, job.end, turn_to_write)
            case "review":
                await self._upkeep.review(head, turn_to_write)
            case "recovery":
                await self._upkeep.recover(head, turn_to_write, with_twins=not self._load.is_shedding)
            case "long check" if self._long:
                return await self._long.check()
            case "long" if self._long:
                await self._long.make()
        return False

    def _ended(self, job: JobKey, task: asyncio.Task[bool]) -> None:
        error = RuntimeError(f"a {job.kind} was cancelled") if task.cancelled() else task.exception()
        if self._tasks.get(job) is not task:
            return
        del self._tasks[job]
        if isinstance(error, PASSING):
            waiter = "The long result has to wait" if job.kind in LONG else "This node stands back from leading"
            log.warning("%s: %s", waiter, error)
        crash = self._long_crash if job.kind in LONG else self._crash
        if error and not isinstance(error, (*PASSING, Replaced)) and crash and not crash.done():
            crash.set_exception(error)
        reason = None if isinstance(error, Replaced) else str(error)
        self._handle(Failed(job, reason) if error else Finished(job, task.result()))
