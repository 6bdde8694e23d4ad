"""A node's part in a hedged attempt. Seats outlive the calls that start them, so one failure stops no other seat.

When a host fails or stalls, a mate runs a twin of its seat from the start, on the mail that the others have logged.
"""

import asyncio
import logging
import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from shoal.analysis.team import Team
from shoal.refresh.examine import Holdings, examine
from shoal.refresh.mail import Mail, SeatPost
from shoal.refresh.plan import Plan, branches
from shoal.refresh.reading import Reader
from shoal.refresh.result import Result
from shoal.refresh.tables import Tables
from shoal.windows.keeper import Keeper
from shoal.windows.ports import Call, Handlers, Unavailable
from shoal.windows.tasks import PASSING, spawn, together

LONGEST_ATTEMPT_S = 600.0

log = logging.getLogger(__name__)


class Work(Call[None]):
    """Fill this node's seats and twins, or stop them if it is `over`. Pass that on to the rest of `seats`."""

    plan: Plan
    seats: list[int]
    twins: dict[int, str]
    over: bool = False


class Trouble(Call[None]):
    attempt: str
    host: str


class Worker:
    def __init__(self, keeper: Keeper, reader: Reader, tables: Tables) -> None:
        self._keeper, self._reader, self._tables, self._mail = keeper, reader, tables, Mail(keeper.network)
        self.seats: dict[tuple[str, int], tuple[SeatPost, asyncio.Task[Result | None]]] = {}
        self.troubles: dict[str, asyncio.Queue[str]] = {}
        self.handlers: Handlers = {Work: self.work, Trouble: self._note_trouble}

    async def _note_trouble(self, call: Trouble) -> None:
        if call.attempt in self.troubles:
            self.troubles[call.attempt].put_nowait(call.host)

    def _report(self, plan: Plan, host: str) -> None:
        spawn(self._keeper.network.call(plan.hosts[plan.root], Trouble(plan.attempt, host)))

    async def work(self, call: Work) -> None:
        plan = call.plan
        for seat in (seat for seat, host in [*enumerate(plan.hosts), *call.twins.items()] if host == self._keeper.name):
            key = plan.attempt, seat
            if call.over:
                self._stop(key)
                continue
            if key not in self.seats:
                post = self._mail.open(plan.attempt, seat, plan.hosts)
                self.seats[key] = post, spawn(self._fill(plan, seat, post))
                self._watch_mail(plan, post, None)
                asyncio.get_running_loop().call_later(LONGEST_ATTEMPT_S, self._stop, key)
            self.seats[key][0].copy_to(call.twins)
        for seats in branches(len(plan.hosts), plan.root, call.seats):
            spawn(self.delegate(replace(call, seats=seats)))

    def _stop(self, key: tuple[str, int]) -> None:
        if key in self.seats:
            self.seats.pop(key)[1].cancel()
            self._mail.close(*key)

    def _watch_mail(self, plan: Plan, post: SeatPost, reported: str | None) -> None:
        def lose(lost: asyncio.Future[str]) -> None:
            if lost.result() != reported:
                self._report(plan, lost.result())
            post.lost = lost.get_loop().create_future()
            self._watch_mail(plan, post, lost.result())

        post.lost.add_done_callback(lose)

    async def delegate(self, call: Work) -> None:
        host = call.plan.hosts[call.seats[0]]
        try:
            await self._keeper.network.call(host, call)
        except Unavailable:
            self._report(call.plan, host)
            await together(self.delegate(replace(call, seats=[seat])) for seat in call.seats[1:])

    async def _fill(self, plan: Plan, seat: int, post: SeatPost) -> Result | None:
        try:
            return await self._run_seat(plan, seat, post)
        except Exception as error:
            log.warning("Seat %d failed: %s", seat, error, exc_info=not isinstance(error, PASSING))
            self._report(plan, self._keeper.name)
            raise Unavailable(f"seat {seat} failed") from error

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
            return await asyncio.get_running_loop().run_in_executor(
                thread, examine, holdings, job.question, self._keeper.calendar.settings, team, job.unless
            )
        finally:
            thread.shutdown(wait=False)
