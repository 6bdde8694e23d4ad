"""A node's part in an attempt: it passes the plan on, reads its lanes, and runs its seat.

The call that brings the plan stays open until the root has the result or something fails. A node that dies or falls
silent therefore fails its caller, and the end of the lead's call stops every seat.
"""

import asyncio
import logging
import time
from functools import partial

import msgspec
from msgspec.structs import replace

from shoal.identity.nearby import Nearby
from shoal.refresh.everyone import Route, ask_the_rest, branches
from shoal.refresh.result import Result
from shoal.refresh.work.examine import Holdings, examine
from shoal.refresh.work.handover import Handover
from shoal.refresh.work.mail import Mail, SeatPost
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.reading import Reader, Scope, look_ahead
from shoal.refresh.work.right_of_way import RightOfWay
from shoal.refresh.work.seat_thread import on_seat_thread
from shoal.refresh.work.tables import QueryMemory, Tables, TooLarge
from shoal.refresh.work.warming import warm_up
from shoal.runtime.errors import described
from shoal.runtime.network import Call, Handlers
from shoal.runtime.tasks import PASSING, or_none, together
from shoal.windows.keeper import Keeper
from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Window

log = logging.getLogger(__name__)


class Outcome(msgspec.Struct):
    """`blamed` is a node that failed the attempt, and `busy` one that has no room for another query.

    `too_large` says why the query does not fit in a node's memory, and `error` what the blamed node's analysis raised.
    """

    result: Result | None = None
    blamed: str | None = None
    busy: str | None = None
    too_large: str | None = None
    error: str | None = None


class Work(Call[Outcome]):
    """Fill the first of these seats, and pass the plan to the rest."""

    is_patient = True
    plan: Plan
    seats: list[int]


class RollCall(Call[list[str]]):
    """The route's nodes that answer."""

    route: Route


class Worker:
    def __init__(self, keeper: Keeper, reader: Reader, tables: Tables) -> None:
        self._keeper, self._reader, self._tables, self._mail = keeper, reader, tables, Mail(keeper.network)
        self._right_of_way = RightOfWay()
        self.handlers: Handlers = {Work: self._work, RollCall: self._roll_call}

    async def _roll_call(self, call: RollCall) -> list[str]:
        return [self._keeper.name, *await ask_the_rest(self._keeper.network, call.route, RollCall)]

    async def _work(self, call: Work) -> Outcome:
        plan, seat = call.plan, call.seats[0]
        if seat == plan.root:
            plan = replace(plan, job=plan.job.looking_back(self._keeper.calendar.page))
        others = branches(plan.grid, plan.root, call.seats)
        if plan.job.is_query and not self._right_of_way.has_room_for(plan):
            return Outcome(busy=self._keeper.name)
        for neighbour in plan.neighbours(seat):  # a link to another region takes most of a second to open
            self._keeper.network.sound(plan.hosts[neighbour])
        post = self._mail.open(plan.attempt, seat, plan.hosts)
        post.may_run = self._right_of_way.enter(plan)
        works = [self._fill(plan, seat, post), self._lose_mail(post), *(self._delegate(plan, some) for some in others)]
        tasks = [asyncio.ensure_future(work) for work in works]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return next(task.result() for task in tasks if task in done)
        finally:
            for task in tasks:
                task.cancel()
            self._mail.close(plan.attempt, seat)
            self._right_of_way.leave(plan)

    @staticmethod
    async def _lose_mail(post: SeatPost) -> Outcome:
        return Outcome(blamed=await post.lost)

    async def _delegate(self, plan: Plan, seats: list[int]) -> Outcome:
        host = plan.hosts[seats[0]]
        return await or_none(self._keeper.network.call(host, Work(plan, seats))) or Outcome(blamed=host)

    async def _fill(self, plan: Plan, seat: int, post: SeatPost) -> Outcome:
        try:
            result = await self._run_seat(plan, seat, post)
        except TooLarge as error:
            return Outcome(too_large=f"{self._keeper.name} {error}")
        except Exception as error:
            log.warning("Seat %d failed: %s", seat, error, exc_info=not isinstance(error, PASSING))
            return Outcome(blamed=self._keeper.name, error=None if isinstance(error, PASSING) else described(error))
        if seat != plan.root:
            await asyncio.Future()  # its last payload may yet be lost, and only the root can know that it was not
        return Outcome(result)

    async def _run_seat(self, plan: Plan, seat: int, post: SeatPost) -> Result | None:
        job, calendar = plan.job, self._keeper.calendar
        lanes = [lane for lane, its_seat in enumerate(plan.lanes) if its_seat == seat]
        is_awaited = not job.is_query and job.unless is None
        await self._reader.until_readable(job.scope, is_awaited)
        await calendar.require(lambda page: page.roster >= job.open.roster, "the roster is not known")
        settings = calendar.settings
        team = Handover(post, seat, plan, settings)
        load, load_nearby = team.dealing(self._tables.load, self._fetch), team.dealing(self._tables.stubs, self._fetch)
        memory = QueryMemory()
        load = memory.bounding(load) if job.is_query else load
        closing = asyncio.ensure_future(self._await_close(lanes, job.scope))
        reading = asyncio.ensure_future(
            together(self._reader.lane(lane, job.scope, load, load_nearby, is_awaited) for lane in lanes)
        )
        await together([closing, reading])
        team.seconds["seal and read"], readings = time.perf_counter() - closing.result(), reading.result()
        if job.is_query:
            memory.add_open(late for each in readings for late in each.late)
        own = await on_seat_thread(partial(team.hand_over, readings))
        holdings = Holdings(
            tables=[part.table for part in own.parts],
            aliases=own.aliases,
            heard=[heard for part in own.parts for heard in part.heard],
            stamps=[stamp for part in own.parts for stamp in part.stamps],
            nearby=Nearby(job.scope.since, look_ahead(job.scope.end, job.read_through, settings), own.nearby),
            windows=own.windows,
            alias_gaps=own.alias_gaps,
        )
        result = await on_seat_thread(partial(examine, holdings, job.question, settings, team, job.unless))
        if is_awaited:  # this word follows each seat's last payload up the tree, so the root hardly waits for it
            await self._reader.confirm(readings)
            await on_seat_thread(partial(team.collect, True, all))
        return result

    def _sealed_records(self, lanes: list[int], scope: Scope) -> int:
        known, settings = self._keeper.seals.known, self._keeper.calendar.settings
        slots = settings.slots(max(scope.start, scope.end - settings.horizon_s), scope.end)
        return sum(seal.records for lane in lanes for slot in slots if (seal := known.get(Window(lane, slot))))

    async def _await_close(self, lanes: list[int], scope: Scope) -> float:
        """Returns the time of the close, from which a result's seconds count."""
        warming = asyncio.ensure_future(warm_up(self._sealed_records(lanes, scope)))
        try:
            await self._keeper.calendar.until_closed(scope.read_through)
        finally:
            warming.cancel()
        return time.perf_counter()

    async def _fetch(self, seal: Seal) -> bytes:
        return await self._keeper.objects.fetch(seal.digest, seal.holders, seal.lane)
