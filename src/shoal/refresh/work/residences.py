"""The processes that keep a seat's work from one job to the next. See journal/early-pass.md.

What they hold is a cache, which every job checks against the windows that it has read. So choosing badly here costs
time and never an answer. They end at each step of an erasure, and when memory is short.
"""

import contextlib
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.records.question import Question
from shoal.refresh.lead.schedule import CATCH_UP_AFTER_S
from shoal.refresh.work.budget import MemoryBudget, Rank, Tenant
from shoal.refresh.work.plan import Plan
from shoal.runtime.processes.pool import Resident
from shoal.runtime.tasks import Signal
from shoal.windows.calendar import Calendar

MOST_RANGES = 2  # of one seat: the one that is being prepared, and the one before it, which may be reissued
BYTES_A_RECORD = 768  # that a seat's processes hold at the peak of an analysis, beside its tables


@dataclass(eq=False)
class _Residence:
    """One process for each core of a seat that has these `lanes`. The `question` is that of their last job."""

    lanes: list[int]
    processes: list[Resident]
    question: Question
    erasure_step: int
    in_use_by: Plan | None = None
    is_spare: bool = False

    def nbytes(self) -> int:
        return sum(process.nbytes for process in self.processes)

    def shares(self, question: Question) -> float:
        """Of that range."""
        own = self.question
        return (min(own.end, question.end) - max(own.start, question.start)) / (question.end - question.start)


class Residences:
    def __init__(self, calendar: Calendar, budget: MemoryBudget, records_a_seat: Callable[[], int]) -> None:
        self._calendar, self._budget, self._records_a_seat = calendar, budget, records_a_seat
        self._all, self._freed = list[_Residence](), Signal()
        self.clearings = 0
        budget.caches.append(self._tenants)

    @property
    def bytes_a_seat(self) -> int:
        return self._records_a_seat() * BYTES_A_RECORD

    def cores(self) -> int | None:
        """How many processes have kept the newest range's work."""
        return len(max(self._all, key=lambda each: each.question.end).processes) if self._all else None

    def is_ready(self, plan: Plan, seat: int) -> bool:
        return any(each.shares(plan.job.question) > 1 / 2 for each in self._suiting(plan, seat))

    def _suiting(self, plan: Plan, seat: int) -> list[_Residence]:
        lanes = plan.lanes_of(seat)
        return [each for each in self._all if each.lanes == lanes and len(each.processes) == plan.cores]

    @contextlib.asynccontextmanager
    async def taken(
        self, plan: Plan, seat: int, records: int, clearings: int, is_spare: bool
    ) -> AsyncIterator[Sequence[Resident | None]]:
        """A process for each of the seat's members, or None for each if any child will do.

        What was read before the last of the `clearings` may hold an erased person, and is not kept.
        """
        while any(each.in_use_by and plan.displaces(each.in_use_by) for each in self._all):
            await self._freed.after(self._freed.count)
        self._dismiss_outdated()
        may_keep = clearings == self.clearings and not self._calendar.page.is_erasing
        if residence := self._chosen(plan, seat, is_spare) if may_keep else None:
            residence.question, residence.in_use_by, residence.is_spare = plan.job.question, plan, is_spare
            if not residence.processes[0].child and records * BYTES_A_RECORD > self._budget.room_for(Rank.NEXT_REFRESH):
                self._dismiss(residence)
                residence = None
        try:
            yield residence.processes if residence else [None] * plan.cores
        finally:
            if residence:
                residence.in_use_by = None
                self._freed.fire()

    def _chosen(self, plan: Plan, seat: int, is_spare: bool) -> _Residence | None:
        """A reissue takes processes only if that leaves them as useful to the next refresh as they were."""
        question, suiting = plan.job.question, self._suiting(plan, seat)
        free = sorted((each for each in suiting if not each.in_use_by), key=lambda each: each.shares(question))
        if plan.job.kind == "reissue":
            settings, end = self._calendar.settings, self._calendar.settings.end_after(plan.job.read_through)
            is_recent = 2 * (question.end - settings.start_of(end)) > end - settings.start_of(end)
            is_fit = free and (free[-1].question == question or (is_recent and free[-1].shares(question) > 1 / 2))
            return free[-1] if is_fit else None
        if free and free[-1].shares(question) > 1 / 2:
            return free[-1]
        if len(suiting) >= (1 if is_spare else MOST_RANGES):
            return free[0] if free else None
        if not plan.lanes_of(seat) or question.end - question.start > LONGEST_WHOLE_S:
            return None
        processes = [Resident() for _ in range(plan.cores)]
        self._all.append(_Residence(plan.lanes_of(seat), processes, question, self._calendar.page.erasure_step))
        return self._all[-1]

    def _tenants(self) -> Iterator[Tenant]:
        """Those that are idle, newest first. Room is kept for the next refresh, whether or not it has any yet."""
        own = [each for each in self._all if not each.is_spare]
        newest, wanted = max((each.question.end for each in own), default=0), self.bytes_a_seat
        if not own:
            yield Tenant(Rank.NEXT_REFRESH, lambda: 0, lambda: None, wanted)
        for each in sorted(self._all, key=lambda each: -each.question.end):
            if not each.in_use_by:
                is_next = each in own and each.question.end == newest
                rank = Rank.NEXT_REFRESH if is_next else Rank.SPARE
                yield Tenant(rank, each.nbytes, partial(self._dismiss, each), wanted * is_next)

    def dismiss_all(self) -> None:
        """One that is at work ends with its job."""
        self.clearings += 1
        for each in list(self._all):
            self._dismiss(each)

    def _dismiss_outdated(self) -> None:
        page = self._calendar.page
        oldest = page.closed_through - max(page.timing.every_s, page.timing.horizon_s / 2) - CATCH_UP_AFTER_S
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
