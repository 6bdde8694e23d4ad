"""The processes that keep a seat's work from one job to the next. See journal/early-pass.md.

What they hold is a cache, which every job checks against the windows that it has read. So choosing badly here costs
time and never an answer. They end at each step of an erasure, and when memory is short.
"""

import contextlib
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass

from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.records.question import Question
from shoal.refresh.lead.schedule import CATCH_UP_AFTER_S
from shoal.refresh.work.plan import Plan
from shoal.runtime.mapped import MemoryFile
from shoal.runtime.memory import memory_limit, share_of_machine
from shoal.runtime.processes.pool import Resident
from shoal.runtime.tasks import Signal
from shoal.windows.calendar import Calendar

MOST_RANGES = 2  # of one seat: the one that is being prepared, and the one before it, which may be reissued
SHARE_OF_MEMORY, SHARE_WITH_TABLES = 0.4, 0.6
BYTES_A_RECORD = 600  # that a range's processes hold, with the pages that they keep for its analysis


@dataclass(eq=False)
class _Residence:
    """One process for each core of a seat that has these whole `lanes`. The `question` is that of their last job."""

    lanes: list[int]
    processes: list[Resident]
    question: Question
    erasure_step: int
    in_use_by: Plan | None = None

    def shares(self, question: Question) -> float:
        """Of that range."""
        own = self.question
        return (min(own.end, question.end) - max(own.start, question.start)) / (question.end - question.start)


class Residences:
    def __init__(self, calendar: Calendar, nodes_here: Callable[[], int]) -> None:
        self._calendar, self._nodes_here = calendar, nodes_here
        self._all, self._freed = list[_Residence](), Signal()
        self.clearings = 0

    @property
    def _most_bytes(self) -> float:
        memory = min(memory_limit(), share_of_machine(self._nodes_here()))
        return min(SHARE_OF_MEMORY * memory, SHARE_WITH_TABLES * memory - MemoryFile.bytes_in_all())

    def has_room_for(self, records: int) -> bool:
        return records * BYTES_A_RECORD <= self._most_bytes and not self._calendar.page.is_erasing

    def cores(self) -> int | None:
        """How many processes have kept the newest range's work."""
        return len(max(self._all, key=lambda each: each.question.end).processes) if self._all else None

    def is_ready(self, plan: Plan, seat: int) -> bool:
        return any(each.shares(plan.job.question) > 1 / 2 for each in self._suiting(plan, seat))

    def _suiting(self, plan: Plan, seat: int) -> list[_Residence]:
        lanes = plan.whole_lanes(seat)
        return [each for each in self._all if each.lanes == lanes and len(each.processes) == plan.cores]

    @contextlib.asynccontextmanager
    async def taken(
        self, plan: Plan, seat: int, records: int, clearings: int
    ) -> AsyncIterator[Sequence[Resident | None]]:
        """A process for each of the seat's members, or None for each if any child will do.

        What was read before the last of the `clearings` may hold an erased person, and is not kept.
        """
        while any(each.in_use_by and plan.displaces(each.in_use_by) for each in self._all):
            await self._freed.after(self._freed.count)
        self._dismiss_outdated()
        may_keep = self.has_room_for(records) and clearings == self.clearings
        if not may_keep or not (residence := self._chosen(plan, seat)):
            yield [None] * plan.cores
            return
        residence.question, residence.in_use_by = plan.job.question, plan
        try:
            yield residence.processes
        finally:
            residence.in_use_by = None
            self._freed.fire()
            self._make_room()

    def _chosen(self, plan: Plan, seat: int) -> _Residence | None:
        """A reissue takes only the processes that made its range, since the others are for ranges to come."""
        question, suiting = plan.job.question, self._suiting(plan, seat)
        free = sorted((each for each in suiting if not each.in_use_by), key=lambda each: each.shares(question))
        if plan.job.kind == "reissue":
            return free[-1] if free and free[-1].question == question else None
        if free and free[-1].shares(question) > 1 / 2:
            return free[-1]
        if len(suiting) >= (1 if plan.rehearsal else MOST_RANGES):
            return free[0] if free else None
        if not plan.whole_lanes(seat) or question.end - question.start > LONGEST_WHOLE_S:
            return None
        processes = [Resident() for _ in range(plan.cores)]
        self._all.append(_Residence(plan.whole_lanes(seat), processes, question, self._calendar.page.erasure_step))
        return self._all[-1]

    def _make_room(self) -> None:
        """The newest ranges stay."""
        room = self._most_bytes
        for each in sorted(self._all, key=lambda each: -each.question.end):
            room -= sum(process.nbytes for process in each.processes)
            if room < 0 and not each.in_use_by:
                self._dismiss(each)

    def dismiss_all(self) -> None:
        """One that is at work ends with its job."""
        self.clearings += 1
        for each in list(self._all):
            self._dismiss(each)

    def _dismiss_outdated(self) -> None:
        page = self._calendar.page
        oldest = page.closed_through - page.timing.every_s - CATCH_UP_AFTER_S
        for each in list(self._all):
            if each.question.end < oldest or each.erasure_step != page.erasure_step:
                self._dismiss(each)

    def _dismiss(self, residence: _Residence) -> None:
        self._all.remove(residence)
        for process in residence.processes:
            process.dismiss()

    async def run(self) -> None:
        while True:
            seen = self._calendar.changed.count
            self._dismiss_outdated()
            await self._calendar.changed.after(seen)
