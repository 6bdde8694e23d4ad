"""A node's part in an attempt: it passes the plan on, reads its lanes, and runs its seat.

The call that brings the plan stays open until the root has the result or something fails. A node that dies or falls
silent therefore fails its caller, and the end of the lead's call stops every seat.
"""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import nullcontext
from functools import partial
from itertools import product
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.refresh.churn import Churn
from shoal.refresh.everyone import branches
from shoal.refresh.long.reading import LongReading
from shoal.refresh.long.seat import sit_in_long_pass
from shoal.refresh.long.summaries import HourFiles
from shoal.refresh.progress import ProgressBoard
from shoal.refresh.result import Result
from shoal.refresh.work.budget import MemoryBudget, NoMemory, Rank
from shoal.refresh.work.handover import Dealt, Seating, SeatReading, deal
from shoal.refresh.work.last_windows import LastWindows
from shoal.refresh.work.mail import Box, Mail, answer_questions
from shoal.refresh.work.plan import JobKind, Plan
from shoal.refresh.work.precedence import NICENESS, NICENESS_FOR_A_MATE, Precedence
from shoal.refresh.work.prepared import Prepared
from shoal.refresh.work.query_reading import QueryReading
from shoal.refresh.work.reading import Reader
from shoal.refresh.work.region import records_since
from shoal.refresh.work.releases import own_release
from shoal.refresh.work.residences import BYTES_A_RECORD, Residences
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.seat import sit, sit_in_query
from shoal.refresh.work.tables import MOST_QUERY_RECORDS, Tables, TooLarge
from shoal.refresh.work.warming import warm_up
from shoal.runtime.errors import described, is_machine_trouble
from shoal.runtime.mapped import MemoryFile, pickled_once
from shoal.runtime.memory import Sweeper, memory_limit
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.processes.child import Notes, TaskFailed
from shoal.runtime.processes.pool import Pool, Resident
from shoal.runtime.processes.usage import private_bytes
from shoal.runtime.tasks import PASSING, first_value, or_none, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

T = TypeVar("T")

LEAST_FILE_BYTES = 1 << 20  # what an open file counts as for the sweeper, since files run short too
ROOM_TO_REHEARSE = 4 * BYTES_A_RECORD  # with its tables, and so that the next reissue need not evict it
LEAST_LONG_BYTES = min(384 << 20, memory_limit() // 8)  # with less room, a long pass had better wait
RANKS: dict[JobKind, Rank] = {
    "refresh": Rank.REFRESH,
    "reissue": Rank.REISSUE,
    "query": Rank.QUERY,
    "early": Rank.NEXT_REFRESH,
    "long": Rank.LONG_PASS,
}

log = logging.getLogger(__name__)


class Outcome(msgspec.Struct):
    """`dropped` is a node that did not do its part, and `error` is set only if that node saw its analysis fail.

    `busy` is a node that has no room for another query, and `too_large` says why a query does not fit in a node.
    """

    result: Result | None = None
    dropped: str | None = None
    busy: str | None = None
    too_large: str | None = None
    error: str | None = None


class TakeSeat(Call[Outcome]):
    """Fill the first of these seats, and pass the plan to the rest."""

    is_patient = is_direct = True
    plan: Plan
    seats: list[int]


class Worker:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        objects: Objects,
        seals: Seals,
        liveness: Liveness,
        reader: Reader,
        tables: Tables,
        pool: Pool,
        precedence: Precedence,
        churn: Churn,
        progress: ProgressBoard,
        hours: HourFiles,
        residences: Residences,
        last_windows: LastWindows,
        mates_lanes: Callable[[], list[int]],
        budget: MemoryBudget,
    ) -> None:
        self._residences, self._last_windows, self._mates_lanes = residences, last_windows, mates_lanes
        self._name, self._calendar, self._network = name, calendar, network
        self._objects, self._seals, self._liveness = objects, seals, liveness
        self._reader, self._tables, self._pool, self._budget = reader, tables, pool, budget
        self._mail, self._sweeper = Mail(self._network), Sweeper()
        self._precedence, self._churn, self._progress, self._hours = precedence, churn, progress, hours
        self.handlers: Handlers = {TakeSeat: self._take_seat}

    async def _take_seat(self, call: TakeSeat) -> Outcome:
        plan, seat = call.plan, call.seats[0]
        if plan.release != own_release() or self._churn.is_stopping:
            return Outcome(dropped=self._name)
        if seat == plan.root:
            plan = replace(plan, job=plan.job.looking_back(self._calendar.page))
        if not self._precedence.has_room_for(plan):
            return Outcome(busy=self._name)
        for neighbour in plan.neighbours(seat):  # a link to another region takes most of a second to open
            self._network.sound(plan.hosts[neighbour])
        lost: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        finishing = self._churn.before_stopping() if plan.job.is_of_a_period else nullcontext()
        gives_way = self._precedence.must_give_way(plan.job.kind)
        with finishing, self._mail.open(plan, seat, gives_way) as boxes, self._precedence.seated(plan):
            others = (delegate(self._network, plan, some) for some in branches(plan.grid, plan.root, call.seats))
            giving_way = boxes.values() if gives_way else ()
            period_s = self._calendar.page.timing.every_s if plan.job.kind == "reissue" else math.inf
            holds = [spawn(self._precedence.give_way(box.hold, period_s)) for box in giving_way]
            if plan.job.kind == "long":
                holds.append(spawn(self._precedence.pause_in_refreshes(self._pool.pause)))
            try:
                own = self._fill(plan, seat, boxes, lost), self._overrun(plan, boxes.values()), _lose_mail(lost)
                return await first_value(*own, *others, self._displaced(plan))
            finally:
                for hold in holds:
                    hold.cancel()
                if plan.job.kind == "early" and not plan.rehearsal:
                    spawn(self._rehearse(plan))

    async def _rehearse(self, team_plan: Plan) -> None:
        """Leaves a process ready for a mate's seat, once in a period and only if memory is plentiful."""
        lanes = self._mates_lanes()
        alone = Plan(f"{team_plan.attempt}-{self._name}", team_plan.job, [self._name], [0] * len(team_plan.lanes), 0)
        plan = replace(alone, cores=team_plan.cores, release=team_plan.release, rehearsal=tuple(lanes))
        is_of_use = lanes and team_plan.hosts.count(self._name) == 1 and not self._residences.is_ready(plan, 0)
        if is_of_use and self._records(lanes, plan.job.scope) * ROOM_TO_REHEARSE <= self._budget.room_for(Rank.SPARE):
            await self._take_seat(TakeSeat(plan, [0]))

    async def _displaced(self, plan: Plan) -> Outcome:
        await self._precedence.until_displaced(plan)
        return Outcome(busy=self._name)

    async def _overrun(self, plan: Plan, boxes: Collection[Box]) -> Outcome:
        """Waiting for other seats does not count, so the node that holds up the rest is the one that drops out."""
        calendar, worked_s = self._calendar, 0
        await calendar.until(lambda page: page.closed_through >= plan.job.read_through)
        while worked_s < plan.patience_s:
            await asyncio.sleep(1)
            worked_s += any(box.is_at_work for box in boxes)
        return Outcome(dropped=self._name, error=overran(plan))

    async def _fill(self, plan: Plan, seat: int, boxes: dict[int, Box], lost: asyncio.Future[str]) -> Outcome:
        name, sizes = self._name, list[int]()
        try:
            result = await self._run_seat(plan, seat, boxes, lost, sizes)
            sizes.clear()
        except TooLarge as error:
            return Outcome(too_large=f"{name} {error}")
        except NoMemory:
            log.info("Seat %d of a job (%s) gives way for want of memory.", seat, plan.job.kind)
            return Outcome(busy=name)
        except (*PASSING, TaskFailed) as error:
            log.log(logging.INFO if plan.job.kind == "early" else logging.WARNING, "Seat %d stopped: %s", seat, error)
            return Outcome(dropped=name, error=str(error) if isinstance(error, TaskFailed) else None)
        except Exception as error:
            log.exception("Seat %d failed.", seat)
            return Outcome(dropped=name, error=None if is_machine_trouble(error) else described(error))
        finally:
            self._sweeper.note_left(sum(sizes))
        if seat != plan.root:
            await asyncio.Future()  # its last payload may yet be lost, and only the root can know that it was not
        return Outcome(result)

    async def _run_seat(
        self, plan: Plan, seat: int, boxes: dict[int, Box], lost: asyncio.Future[str], sizes: list[int]
    ) -> Result | None:
        """`sizes` gets the bytes of each table that is read."""
        job, calendar = plan.job, self._calendar
        lanes = plan.lanes_of(seat)
        await self._reader.until_readable(job.scope, from_drafts=job.kind == "refresh")
        await calendar.require(lambda page: page.roster >= job.open.roster, "the roster is not known")
        if job.kind in ("query", "long"):
            return await self._run_query(plan, lanes, boxes, lost)
        if job.kind == "early" and calendar.page.is_erasing:
            raise RetryLater("this node cannot keep the work of an early pass")
        clearings = self._residences.clearings
        closing = asyncio.ensure_future(self._await_close(plan, seat, lanes))
        reading = asyncio.ensure_future(self._read(plan, seat, lanes, sizes))
        await together([closing, reading])
        reading_s, readings = time.perf_counter() - closing.result(), reading.result()
        for_children = await pickled_once(readings)

        async def run(member: int, resident: Resident | None) -> Result | None:
            erased = calendar.erased.after(job.scope.start)
            work = partial(sit, plan, member, calendar.settings, erased, for_children, reading_s, bool(resident))
            return await self._in_child(work, plan, boxes[member], lost, resident)

        async def confirm() -> None:
            sealed = await self._reader.confirm(readings)
            for box in boxes.values():
                box.release(sealed)

        records = self._records(lanes, job.scope)
        async with self._residences.taken(plan, seat, records, clearings) as residents:

            async def run_all() -> Result | None:
                return (await together([*map(run, boxes, residents), confirm()]))[0]

            return await self._within_budget(plan, records * BYTES_A_RECORD, boxes.values(), residents, run_all)

    async def _within_budget(
        self,
        plan: Plan,
        wanted: int,
        boxes: Collection[Box],
        residents: Sequence[Resident | None],
        work: Callable[[], Awaitable[T]],
    ) -> T:
        def held() -> int:
            at_work = sum(private_bytes(box.pid) for box in boxes if box.pid)
            return max(at_work, sum(each.nbytes for each in residents if each))

        rank = Rank.SPARE if plan.rehearsal else RANKS[plan.job.kind]
        return await self._budget.run(work, rank, plan.attempt, wanted, held)

    async def _run_query(
        self, plan: Plan, lanes: list[int], boxes: dict[int, Box], lost: asyncio.Future[str]
    ) -> Result | None:
        calendar, question, is_long = self._calendar, plan.job.question, plan.job.kind == "long"
        if own := Resident() if is_long else None:
            own.dismiss()  # so its process ends with its task, and gives all its memory back

        async def run(member: int) -> Result | None:
            erased = calendar.erased.after(question.start)
            work = partial(sit_in_query, plan, member, calendar.settings, erased)
            if is_long:
                room = min(LEAST_LONG_BYTES + self._budget.room_for(Rank.LONG_PASS), memory_limit() // 2)
                room = max(room // plan.hosts.count(self._name), LEAST_LONG_BYTES)
                work = partial(sit_in_long_pass, plan, member, calendar.page, erased, room)
            if isinstance(result := await self._in_child(work, plan, boxes[member], lost, own), TooLarge):
                raise result
            return result

        reading = QueryReading(self._reader, self._tables, plan, lanes, partial(self._progress.tell, question))
        reading = LongReading(self._reader, self._tables, plan, lanes, self._hours, min(boxes)) if is_long else reading

        async def answer() -> Result | None:
            return (await first_value(together(map(run, boxes)), answer_questions(boxes.values(), reading.answer)))[0]

        at_once = replace(plan.job.scope, start=max(question.start, question.end - LONGEST_WHOLE_S))
        wanted = min(self._records(lanes, at_once), MOST_QUERY_RECORDS) * BYTES_A_RECORD
        return await self._within_budget(plan, LEAST_LONG_BYTES if is_long else wanted, boxes.values(), (), answer)

    async def _in_child(
        self,
        work: Callable[[Notes], T],
        plan: Plan,
        box: Box,
        lost: asyncio.Future[str],
        resident: Resident | None = None,
    ) -> T:
        correspondent = self._mail.correspondent(plan, box, lost)._replace(pauses=plan.job.kind == "long")
        niceness = NICENESS_FOR_A_MATE if plan.rehearsal else NICENESS[plan.job.kind]
        result = await self._pool.converse(work, correspondent, niceness, resident)
        box.is_at_work = False
        return result

    async def _read(self, plan: Plan, seat: int, lanes: list[int], sizes: list[int]) -> list[SeatReading]:
        """A refresh may come to wait for a table that an early pass has asked for, so those have its priority."""
        job, settings = plan.job, self._calendar.settings
        seating, niceness = Seating(plan, settings), NICENESS["refresh" if job.kind == "early" else job.kind]
        niceness = NICENESS_FOR_A_MATE if plan.rehearsal else niceness

        async def load_or_deal(
            load: Callable[[Source, int, int], Awaitable[Prepared]], source: Source
        ) -> Prepared | Dealt:
            if not seating.is_dealt(source):
                return await load(source, plan.cores, niceness)
            source = await self._tables.as_stored(source)
            async with self._tables.room(niceness):
                stored = await source.fetch(self._objects, niceness)
                return await deal(self._pool, stored, seating, seat * plan.cores, niceness)

        async def noted(load: Callable[[Source, int, int], Awaitable[Prepared]], source: Source) -> Prepared | Dealt:
            loaded = await load_or_deal(load, source)
            sizes.append(max(loaded.nbytes, LEAST_FILE_BYTES * sum(isinstance(f, MemoryFile) for f in loaded.files)))
            return loaded

        load, load_nearby = partial(noted, self._tables.load), partial(noted, self._tables.stubs)
        readings = await together(
            self._reader.lane(lane, job.scope, load, load_nearby, job.kind == "refresh") for lane in lanes
        )
        for lane in plan.whole_lanes(seat) if job.kind == "early" else ():
            readings[-1].parts += self._last_windows.so_far(Window(lane, settings.slot(job.read_through)), plan.cores)
        return readings

    def _records(self, lanes: list[int], scope: Scope) -> int:
        """In the range's windows that are known to be sealed, but for late ones of earlier ranges."""
        slots, known = self._calendar.settings.slots(scope.start, scope.end), self._seals.known
        return records_since(slots.start, filter(None, (known.get(Window(*each)) for each in product(lanes, slots))))

    async def _await_close(self, plan: Plan, seat: int, lanes: list[int]) -> float:
        """Returns the time of the close, from which a result's seconds count."""
        calendar, scope, cores = self._calendar, plan.job.scope, plan.cores
        settings = calendar.settings
        if settings.slot(scope.read_through - 1) > calendar.page.closed and not self._residences.is_ready(plan, seat):
            records = self._records(lanes, scope)
            until = time.monotonic() + scope.read_through + settings.grace_s - self._liveness.now()
            for _ in range(cores):
                spawn(self._pool.run(partial(warm_up, records // cores, until)))
        await calendar.until_closed(scope.read_through)
        return time.perf_counter()


async def delegate(network: Messenger, plan: Plan, seats: list[int]) -> Outcome:
    """Passes the plan to the first of these seats."""
    host = plan.hosts[seats[0]]
    return await or_none(network.call(host, TakeSeat(plan, seats))) or Outcome(dropped=host)


def overran(plan: Plan) -> str:
    return f"the analysis did not end within {plan.patience_s:.0f} s"


async def _lose_mail(lost: asyncio.Future[str]) -> Outcome:
    return Outcome(dropped=await lost)
