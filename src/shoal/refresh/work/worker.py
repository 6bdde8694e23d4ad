"""Runs one replica of a seat on this node: it reads the seat's lanes, and has child processes analyse them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from functools import partial
from itertools import product
from typing import Any, NamedTuple, NoReturn, TypeVar

from msgspec.structs import replace

from shoal.collectives.replicas import Replica
from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.refresh.churn import Churn
from shoal.refresh.long.reading import LongReading
from shoal.refresh.long.seat import sit_in_long_pass
from shoal.refresh.long.summaries import HourFiles
from shoal.refresh.progress import ProgressBoard
from shoal.refresh.result import Result
from shoal.refresh.work.budget import MemoryBudget, Rank
from shoal.refresh.work.handover import Dealt, Seating, SeatReading, deal
from shoal.refresh.work.hosting import Running
from shoal.refresh.work.last_windows import LastWindows
from shoal.refresh.work.mail import Box, Mail, answer_questions
from shoal.refresh.work.plan import LARGE_TEAM, JobKind, Plan
from shoal.refresh.work.precedence import (
    GIVE_WAY,
    MOST_RECORDS_AHEAD,
    NICENESS,
    NICENESS_BESIDE_A_COURIER,
    NICENESS_FOR_A_MATE,
    Precedence,
)
from shoal.refresh.work.prepared import Prepared
from shoal.refresh.work.query_reading import QueryReading
from shoal.refresh.work.reading import Reader
from shoal.refresh.work.region import records_since
from shoal.refresh.work.residences import BYTES_A_RECORD, Residences
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.seat import sit, sit_in_query
from shoal.refresh.work.tables import MOST_QUERY_RECORDS, Tables, TooLarge
from shoal.refresh.work.warming import COLD_BYTES_A_RECORD, warm_up
from shoal.runtime import timeline
from shoal.runtime.mapped import MemoryFile, pickled_once
from shoal.runtime.memory import Sweeper, memory_limit
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.processes.child import Notes
from shoal.runtime.processes.pool import Pool, Resident
from shoal.runtime.processes.usage import private_bytes
from shoal.runtime.tasks import first_done, first_value, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

T = TypeVar("T")

LEAST_FILE_BYTES = 1 << 20  # what an open file counts as for the sweeper, since files run short too
ROOM_FOR_A_MATE = 4 * BYTES_A_RECORD  # with its tables, and so that the next reissue need not evict it
LEAST_LONG_BYTES = min(384 << 20, memory_limit() // 8)  # with less room, a long pass had better wait
RANKS: dict[JobKind, Rank] = {
    "refresh": Rank.REFRESH,
    "reissue": Rank.REISSUE,
    "query": Rank.QUERY,
    "early": Rank.NEXT_REFRESH,
    "long": Rank.LONG_PASS,
}


class _WorkClock:
    """How long a replica has been at work: its node's reading, and then its busiest process."""

    def __init__(self) -> None:
        self.processes = list[Callable[[], float]]()
        self._read_s, self._now = 0.0, asyncio.get_running_loop().time
        self._since: float | None = None

    @contextmanager
    def reading(self) -> Iterator[None]:
        self._since = since = self._now()
        try:
            yield
        finally:
            self._read_s, self._since = self._read_s + self._now() - since, None

    def worked_s(self) -> float:
        read_s = self._read_s + (0.0 if self._since is None else self._now() - self._since)
        return read_s + max((worked_s() for worked_s in self.processes), default=0.0)


class _Seat(NamedTuple):
    """A replica at work. One that began as a spare keeps its low priority, which only root could raise."""

    plan: Plan
    number: int
    lanes: list[int]
    boxes: dict[int, Box]
    clock: _WorkClock
    is_spare: bool

    @property
    def niceness(self) -> int:
        return NICENESS_FOR_A_MATE if self.is_spare else NICENESS[self.plan.job.kind]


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
        budget: MemoryBudget,
    ) -> None:
        self._residences, self._last_windows = residences, last_windows
        self._name, self._calendar, self._network = name, calendar, network
        self._objects, self._seals, self._liveness = objects, seals, liveness
        self._reader, self._tables, self._pool, self._budget = reader, tables, pool, budget
        self.mail, self._sweeper = Mail(self._network), Sweeper()
        self._precedence, self._churn, self._progress, self._hours = precedence, churn, progress, hours

    async def run(self, running: Running) -> NoReturn:
        """It goes on after its result, until it is cancelled, since other replicas may yet need its payloads."""
        plan, number = running.plan, running.replica.seat
        timeline.mark(plan.job.kind, plan.job.question.end, "planned")
        if self._churn.is_stopping:
            raise RetryLater(f"{self._name} is stopping")
        for host in plan.peers_of(number):  # a link to another region takes most of a second to open
            self.mail.sound(host, plan.job.kind)
        finishing = self._churn.before_stopping() if plan.job.is_of_a_period else nullcontext()
        gives_way = plan.job.kind in GIVE_WAY
        mail = self.mail.open(plan, running.replica, running.replicas(), gives_way)
        with finishing, mail as boxes, self._precedence.seated(plan):
            seat = _Seat(plan, number, plan.lanes_of(number), boxes, _WorkClock(), running.is_spare)
            running.worked_s, running.step = seat.clock.worked_s, lambda: min(box.step for box in boxes.values())
            holds = [spawn(self._give_way(plan.job.kind, box)) for box in boxes.values() if gives_way]
            try:
                running.result.set_result(await first_value(self._fill(seat), self._ousted(running)))
                await self._ousted(running)
            finally:
                for hold in holds:
                    hold.cancel()

    async def _give_way(self, kind: JobKind, box: Box) -> None:
        """One step of a query can take many seconds. A reissue's are short, and a resident must be able to stop."""
        if kind == "reissue":
            is_large = len(self._calendar.urls) >= LARGE_TEAM
            await self._precedence.give_way(box.hold, self._calendar.page.timing.every_s, is_large)
        elif kind == "query":
            await self._precedence.give_way(box.pause)
        else:
            await self._precedence.pause_in_refreshes(box.pause)

    async def run_alone(self, plan: Plan, is_spare: bool) -> None:
        """An early pass. One over a mate's lanes is made once in a period, and only if memory is plentiful."""
        if is_spare:
            wanted = self._records(plan.lanes_of(0), plan.job.scope) * ROOM_FOR_A_MATE
            if self._residences.is_ready(plan, 0) or wanted > self._budget.room_for(Rank.SPARE):
                return
        replicas = [Replica(0, 0, self._name)]
        running = Running(plan, replicas[0], lambda: replicas, is_spare)
        await first_done(self.run(running), asyncio.shield(running.result))

    async def _ousted(self, running: Running) -> NoReturn:
        plan = running.plan
        await first_value(self._precedence.until_displaced(plan), self.mail.until_lost(plan.attempt, running.replica))
        raise RetryLater("a later job has displaced it")

    async def _fill(self, seat: _Seat) -> Result | None:
        job, calendar = seat.plan.job, self._calendar
        await self._precedence.until_its_turn(seat.plan)
        await self._reader.until_readable(job.scope, from_drafts=job.kind == "refresh")
        await calendar.require(lambda page: page.roster >= job.open.roster, "the roster is not known")
        if job.kind in ("query", "long"):
            return await self._run_query(seat)
        if job.kind == "early" and calendar.page.is_erasing:
            raise RetryLater("this node cannot keep the work of an early pass")
        sizes = list[int]()
        try:
            result = await self._run_period(seat, sizes)
            sizes.clear()
            return result
        finally:
            self._sweeper.note_left(sum(sizes))

    async def _run_period(self, seat: _Seat, sizes: list[int]) -> Result | None:
        """`sizes` gets the bytes of each table that is read."""
        plan, job, calendar, clearings = seat.plan, seat.plan.job, self._calendar, self._residences.clearings
        reading = asyncio.ensure_future(self._read(seat, sizes))
        await together([self._time_reading(seat, reading), reading])
        timeline.mark(job.kind, job.question.end, "read")
        reading_s, readings = seat.clock.worked_s(), reading.result()
        for_children = await pickled_once(readings)

        async def run(member: int, resident: Resident | None) -> Result | None:
            erased, settings = calendar.erased.after(job.scope.start), plan.settings_for_seats(calendar.settings)
            work = partial(sit, plan, member, settings, erased, for_children, reading_s, bool(resident))
            return await self._in_child(work, seat, member, resident)

        async def confirm() -> None:
            sealed = await self._reader.confirm(readings)
            for box in seat.boxes.values():
                box.release(sealed)

        records = self._records(seat.lanes, job.scope)
        async with self._residences.taken(plan, seat.number, records, clearings, seat.is_spare) as residents:

            async def run_all() -> Result | None:
                return (await together([*map(run, seat.boxes, residents), confirm()]))[0]

            return await self._within_budget(seat, records * BYTES_A_RECORD, residents, run_all)

    async def _within_budget(
        self, seat: _Seat, wanted: int, residents: Sequence[Resident | None], work: Callable[[], Awaitable[T]]
    ) -> T:
        def held() -> int:
            at_work = sum(private_bytes(box.pid) for box in seat.boxes.values() if box.pid)
            return max(at_work, sum(each.nbytes for each in residents if each))

        rank = Rank.SPARE if seat.is_spare else RANKS[seat.plan.job.kind]
        return await self._budget.run(work, rank, seat.plan.attempt, wanted, held)

    async def _run_query(self, seat: _Seat) -> Result | None:
        plan, lanes, boxes = seat.plan, seat.lanes, seat.boxes
        calendar, question, is_long = self._calendar, plan.job.question, plan.job.kind == "long"
        if own := Resident() if is_long else None:
            own.dismiss()  # so its process ends with its task, and gives all its memory back

        async def run(member: int) -> Result | None:
            erased = calendar.erased.after(question.start)
            work = partial(sit_in_query, plan, member, plan.settings_for_seats(calendar.settings), erased)
            if is_long:
                room = min(LEAST_LONG_BYTES + self._budget.room_for(Rank.LONG_PASS), memory_limit() // 2)
                room = max(room // plan.hosts.count(self._name), LEAST_LONG_BYTES)
                work = partial(sit_in_long_pass, plan, member, calendar.page, erased, room)
            if isinstance(result := await self._in_child(work, seat, member, own), TooLarge):
                raise result
            return result

        reading = QueryReading(self._reader, self._tables, plan, lanes, partial(self._progress.tell, question))
        reading = LongReading(self._reader, self._tables, plan, lanes, self._hours, min(boxes)) if is_long else reading

        async def read(ask: Any) -> object:
            with seat.clock.reading():
                return await reading.answer(ask)

        async def answer() -> Result | None:
            return (await first_value(together(map(run, boxes)), answer_questions(boxes.values(), read)))[0]

        at_once = replace(plan.job.scope, start=max(question.start, question.end - LONGEST_WHOLE_S))
        wanted = min(self._records(lanes, at_once), MOST_QUERY_RECORDS) * BYTES_A_RECORD
        return await self._within_budget(seat, LEAST_LONG_BYTES if is_long else wanted, (), answer)

    async def _in_child(self, work: Callable[[Notes], T], seat: _Seat, member: int, resident: Resident | None) -> T:
        job, correspondent = seat.plan.job, self.mail.correspondent(seat.boxes[member])
        correspondent = correspondent._replace(on_clock=seat.clock.processes.append)
        timed = partial(timeline.recorded, job.kind, job.question.end, seat.plan.attempt, member, work)
        goes_ahead = seat.boxes[member].has_courier and self._records(seat.lanes, job.scope) <= MOST_RECORDS_AHEAD
        niceness = seat.niceness + NICENESS_BESIDE_A_COURIER * goes_ahead
        return await self._pool.converse(timed, correspondent, niceness, resident)

    async def _read(self, seat: _Seat, sizes: list[int]) -> list[SeatReading]:
        """A refresh may come to wait for a table that an early pass has asked for, so those have its priority."""
        plan, job, settings = seat.plan, seat.plan.job, self._calendar.settings
        seating = Seating(plan, settings)
        niceness = NICENESS["refresh"] if job.kind == "early" and not seat.is_spare else seat.niceness

        async def load_or_deal(
            load: Callable[[Source, int, int], Awaitable[Prepared]], source: Source
        ) -> Prepared | Dealt:
            if not seating.is_dealt(source):
                return await load(source, plan.cores, niceness)
            source = await self._tables.as_stored(source)
            async with self._tables.room(niceness):
                stored = await source.fetch(self._objects, niceness)
                return await deal(self._pool, stored, seating, seat.number * plan.cores, niceness)

        async def noted(load: Callable[[Source, int, int], Awaitable[Prepared]], source: Source) -> Prepared | Dealt:
            loaded = await load_or_deal(load, source)
            sizes.append(max(loaded.nbytes, LEAST_FILE_BYTES * sum(isinstance(f, MemoryFile) for f in loaded.files)))
            return loaded

        load, load_nearby = partial(noted, self._tables.load), partial(noted, self._tables.stubs)
        readings = await together(
            self._reader.lane(lane, job.scope, load, load_nearby, job.kind == "refresh") for lane in seat.lanes
        )
        for lane in seat.lanes if job.kind == "early" else ():
            readings[-1].parts += self._last_windows.so_far(Window(lane, settings.slot(job.read_through)), plan.cores)
        return readings

    def _records(self, lanes: list[int], scope: Scope) -> int:
        """In the range's windows that are known to be sealed, but for late ones of earlier ranges."""
        slots, known = self._calendar.settings.slots(scope.start, scope.end), self._seals.known
        return records_since(slots.start, filter(None, (known.get(Window(*each)) for each in product(lanes, slots))))

    async def _time_reading(self, seat: _Seat, reading: Awaitable[object]) -> None:
        """From the close, since a result's seconds count from then. Until then, cold processes are warmed."""
        calendar, plan, scope = self._calendar, seat.plan, seat.plan.job.scope
        settings, is_ready = calendar.settings, self._residences.is_ready(plan, seat.number)
        if settings.slot(scope.read_through - 1) > calendar.page.closed and not is_ready:
            nbytes = self._records(seat.lanes, scope) * COLD_BYTES_A_RECORD // plan.cores
            until = asyncio.get_running_loop().time() + scope.read_through + settings.grace_s - self._liveness.now()
            for _ in range(plan.cores):
                spawn(self._pool.run(partial(warm_up, nbytes, until), seat.niceness))
        await calendar.until_closed(scope.read_through)
        timeline.mark(plan.job.kind, scope.end, "closed")
        with seat.clock.reading():
            await reading
