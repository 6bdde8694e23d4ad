"""A node's part in an attempt: it passes the plan on, reads its lanes, and runs its seat.

The call that brings the plan stays open until the work is done. A node that dies or falls silent therefore fails its
caller, and cancelling the lead's call stops every seat.
"""

import asyncio
import logging
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from typing import Any

import msgspec

from shoal.analysis.team import Team
from shoal.refresh.examine import Holdings, examine
from shoal.refresh.mail import Mail, SeatPost
from shoal.refresh.plan import Plan, branches
from shoal.refresh.reading import Reader
from shoal.refresh.result import Result
from shoal.refresh.tables import Tables
from shoal.windows.keeper import Keeper
from shoal.windows.ports import Call, Handlers, Unavailable
from shoal.windows.tasks import PASSING, together

MOST_QUERIES = 4

log = logging.getLogger(__name__)


class Outcome(msgspec.Struct):
    """`blamed` is a node that failed the attempt, and `busy` one that has no room for another query."""

    result: Result | None = None
    blamed: str | None = None
    busy: str | None = None


class Work(Call[Outcome]):
    """Fill the first of these seats, and pass the plan to the rest."""

    plan: Plan
    seats: list[int]


class RollCall(Call[list[str]]):
    """Which of these seats' members do not answer. The first is the one being asked."""

    names: list[str]
    root: int
    seats: list[int]


class _Failed(Exception):
    def __init__(self, outcome: Outcome) -> None:
        self.outcome = outcome


class Worker:
    def __init__(self, keeper: Keeper, reader: Reader, tables: Tables) -> None:
        self._keeper, self._reader, self._tables, self._mail = keeper, reader, tables, Mail(keeper.network)
        self._queries: list[str] = []
        self.handlers: Handlers = {Work: self._work, RollCall: self._roll_call, **self._mail.handlers}

    async def _roll_call(self, call: RollCall) -> list[str]:
        async def ask(seats: list[int]) -> list[str]:
            try:
                return await self._keeper.network.call(call.names[seats[0]], RollCall(call.names, call.root, seats))
            except Unavailable:
                return [call.names[seats[0]], *chain.from_iterable(await together(ask([s]) for s in seats[1:]))]

        return list(chain.from_iterable(await together(map(ask, branches(len(call.names), call.root, call.seats)))))

    async def _work(self, call: Work) -> Outcome:
        plan, others = call.plan, branches(len(call.plan.hosts), call.plan.root, call.seats)
        queries = self._queries if plan.job.is_query else []
        if len({*queries, plan.attempt}) > MOST_QUERIES:
            return Outcome(busy=self._keeper.name)
        queries.append(plan.attempt)
        try:
            results = await together(
                [*(self._delegate(plan, seats) for seats in others), self._fill(plan, call.seats[0])]
            )
            return Outcome(results[-1])
        except _Failed as failure:
            return failure.outcome
        finally:
            queries.remove(plan.attempt)

    async def _delegate(self, plan: Plan, seats: list[int]) -> None:
        host = plan.hosts[seats[0]]
        try:
            outcome = await self._keeper.network.call(host, Work(plan, seats))
        except Unavailable:
            outcome = Outcome(blamed=host)
        if outcome.blamed or outcome.busy:
            raise _Failed(outcome)

    async def _fill(self, plan: Plan, seat: int) -> Result | None:
        post = self._mail.open(plan.attempt, seat, plan.hosts)
        running = asyncio.ensure_future(self._run_seat(plan, seat, post))
        try:
            either: list[asyncio.Future[Any]] = [running, post.failed]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            blamed = post.failed.result() if post.failed.done() else self._keeper.name
            if running.done() and (error := running.exception()):
                log.warning("Seat %d failed: %s", seat, error, exc_info=None if isinstance(error, PASSING) else error)
            elif not post.failed.done():
                return running.result()
            raise _Failed(Outcome(blamed=blamed))
        finally:
            running.cancel()
            self._mail.close(plan.attempt, seat)

    async def _run_seat(self, plan: Plan, seat: int, post: SeatPost) -> Result | None:
        job, started = plan.job, time.perf_counter()
        lanes = [lane for lane, its_seat in enumerate(plan.lanes) if its_seat == seat]
        readings = await together(self._reader.lane(lane, job.scope, self._tables.load) for lane in lanes)
        holdings = Holdings(
            tables=[part.table for reading in readings for part in reading.parts],
            aliases=[alias for reading in readings for alias in reading.aliases],
            heard=[heard for reading in readings for part in reading.parts for heard in part.heard],
            windows=[window for reading in readings for window in reading.windows],
            alias_gaps=[gap for reading in readings for gap in reading.alias_gaps],
        )
        team = Team(post, seat, plan.lanes, len(plan.hosts), plan.root)
        team.seconds["seal and read"] = time.perf_counter() - started
        thread = ThreadPoolExecutor(1, "seat")  # its own, because seats block on each other
        try:
            result = await asyncio.get_running_loop().run_in_executor(
                thread, examine, holdings, job.question, self._keeper.calendar.settings, team, job.unless
            )
        finally:
            thread.shutdown(wait=False)
        await post.flush()
        return result
