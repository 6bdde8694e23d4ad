"""The jobs of long results: finding whether one is due or its records have changed, and making and publishing it.

One node does this at a time, beside whichever leads the refresh. Two that both believe it to be their turn do no harm,
since a version is published by a compare-and-swap on the head that its job began from.
"""

import asyncio
import logging
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.identity.twins import are_capped
from shoal.records.question import Question
from shoal.refresh.archive.entries import Head, LongHead
from shoal.refresh.archive.memory import Memory
from shoal.refresh.archive.series import Replaced
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.recall import GroupRecall
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.ranges import RunJob, awaits_until
from shoal.refresh.long import schedule
from shoal.refresh.result import Result
from shoal.refresh.unread_twins import UnreadTwins
from shoal.refresh.work.patience import doubt_gaps
from shoal.refresh.work.plan import Job
from shoal.refresh.work.scope import look_elsewhere
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.errors import described
from shoal.runtime.tasks import PASSING, first_value
from shoal.runtime.terminal import moment
from shoal.windows.calendar import Calendar, Page
from shoal.windows.erasures import number_at
from shoal.windows.liveness import Liveness

LANE = 6  # the first of its crew that is well leads; other duties have the lanes before it
PAUSE_AFTER_FAILURE_S = 3_600.0
LONGEST_REASON = 200
MOST_CAUTION = 4

log = logging.getLogger(__name__)


class _LookedAt(NamedTuple):
    """The long `version` has all that had come by the refresh's version `as_of`, and by this step of erasing."""

    version: int = 0
    as_of: int = 0
    erasure_step: int = 0


class LongPasses:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        liveness: Liveness,
        archive: Archive,
        recall: GroupRecall,
        publisher: Publisher,
        run_job: RunJob,
    ) -> None:
        self._name, self._calendar, self._liveness, self._archive = name, calendar, liveness, archive
        self._recall, self._publisher, self._run_job = recall, publisher, run_job
        self._looked_at, self._expired_to, self._retry_at = _LookedAt(), 1, 0.0
        self._read_through = 0  # by the last pass, whether or not it was published

    def is_ours(self, page: Page) -> bool:
        crews = self._calendar.placement().crews
        return page.best_first(crews[LANE % len(crews)])[0] == self._name and self._name not in page.away

    async def check(self) -> bool:
        """Expires what is old, and says whether a pass is due."""
        await self._expire()
        return await self._is_due()

    async def _expire(self) -> None:
        """A long version lasts as long as the refresh's version that was the newest when it was made."""
        if (oldest := self._archive.head.oldest) > self._expired_to and self._archive.long.head.version:
            long = await self._archive.long.fresh_head()
            first = await self._archive.first_kept(long, lambda pointer: pointer.as_of >= oldest)
            await self._archive.long.expire(long, first)
            self._expired_to = oldest

    async def _is_due(self) -> bool:
        head, long, page = self._archive.head, self._archive.long.head, self._calendar.page
        end = schedule.newest_end(head, long, page)
        if not end or end > head.reviewed:
            return False
        if end == long.failed_end:
            return asyncio.get_running_loop().time() >= self._retry_at
        if end > max(long.done, page.first * page.settings.window_s):
            return bool(schedule.range_to(end, page)) and not schedule.waits_for_copies(end, long, head, page)
        last = max(self._looked_at, _LookedAt(long.version, long.as_of, long.erasure_step))
        if long.version and (page.erasure_step > last.erasure_step or (long.has_gaps and head.version > last.as_of)):
            return True
        if self._read_through < long.awaits_until <= head.reviewed:
            return True
        if long.version and head.late_for_long > self._read_through:
            if not (pointer := await self._archive.pointer(long.version)) or head.late_for_long > pointer.read_through:
                return True
            self._read_through = pointer.read_through
        if head.version > last.as_of:  # new far copies and clocks show as reissues
            pointers = await self._archive.pointers(range(last.as_of + 1, head.version + 1))
            if any(each.start < end and each.end < each.read_through for each in pointers):
                return True
            self._looked_at = last._replace(as_of=head.version)
        return False

    async def make(self) -> None:
        """The head is read before the calendar, so an erasure that this does not know of will change it in time."""
        long, head = await self._archive.long.fresh_head(), await self._archive.fresh_head()
        page = await self._calendar.refresh()
        if page.is_erasing or not await self._is_due():
            return
        if not (end := schedule.newest_end(head, long, page)) or not (question := schedule.range_to(end, page)):
            return
        try:
            started = asyncio.get_running_loop().time()
            job = await self._job(question, long, head, page)
            if result := await first_value(self._run_within_memory(job), self._until_outdated(question, page)):
                doubt_gaps(self._liveness, result.coverage, started)
                long = await self._publish(result, long, head, page)
        except (*PASSING, Replaced):
            raise
        except Exception as error:  # whatever it is, the node's other work must go on
            is_foreseen = isinstance(error, CannotAnalyse | TooLarge)
            reason = (str(error) if is_foreseen else described(error))[:LONGEST_REASON]
            log.warning("The long range to %s could not be analysed: %s", moment(end), reason, exc_info=not is_foreseen)
            self._retry_at = asyncio.get_running_loop().time() + PAUSE_AFTER_FAILURE_S
            await self._archive.long.advance(long, replace(long, failed_end=end, failure=reason))
        else:
            self._looked_at = _LookedAt(long.version, head.version, page.erasure_step)
            self._read_through = job.read_through

    async def _run_within_memory(self, job: Job) -> Result | None:
        """Seats go by what usual chat needs. If one runs out, all try again with smaller parts and fewer hours."""
        while True:
            try:
                return await self._run_job(job)
            except TooLarge as error:
                if job.caution >= MOST_CAUTION:
                    raise
                log.warning("The long result is tried again with less at a time, because %s.", error)
                job = replace(job, caution=2 * job.caution)

    async def _job(self, question: Question, long: LongHead, head: Head, page: Page) -> Job:
        start, end = question.start, question.end
        is_reissue = end == long.done and long.erasure_step == page.erasure_step and not long.failure
        job = Job(
            question,
            page.closed_through,
            "long",
            elsewhere=look_elsewhere(start, end, page.closed_through, head.links, head.clocks, page),
            clocks=head.clocks,
            links=tuple(link for link in head.links if any(link.across(start, end))),
            unless_inputs=long.inputs if is_reissue else None,
            erasure_step=page.erasure_step,
        )
        job = await UnreadTwins(head, page, self._archive, self._run_job).added_to(job)
        return replace(job, awaits_until=awaits_until(job, page))

    async def _until_outdated(self, question: Question, began: Page) -> Result | None:
        await self._calendar.until(lambda page: not self._still_holds(question, began, page))
        raise Replaced

    def _still_holds(self, question: Question, began: Page, page: Page) -> bool:
        is_wanted = self.is_ours(page) and page.settings.long_every_s > 0
        return is_wanted and page.erasure_step == began.erasure_step and schedule.can_finish(question, began, page)

    async def _publish(self, result: Result, long: LongHead, began: Head, page: Page) -> LongHead:
        if not self._still_holds(Question(result.start, result.end), page, await self._calendar.refresh()):
            raise Replaced
        assert result.long and result.inputs
        head, coverage = await self._archive.fresh_head(), result.coverage
        coverage.outages = page.outages_in(result.start, result.end)
        coverage.clocks_capped |= are_capped(
            began.links_and_doubts, result.start, result.end, page.floor * page.settings.window_s
        )
        result.version = version = long.number_after(long.version)
        result.long = replace(result.long, as_of=head.version, erasure=number_at(page.erasure_step))
        await self._recall.name_campaigns(head, result)
        pointer = replace(await self._publisher.store(result, Memory(), page.erasure_step), as_of=head.version)
        after = replace(long, version=version, latest=version, done=result.end, failed_end=0, failure=None)
        after = replace(after, as_of=began.version, erasure_step=page.erasure_step, has_gaps=bool(coverage.unread))
        after = replace(after, inputs=result.inputs, records=result.long.records, hours=result.long.hours)
        after = replace(after, awaits_until=coverage.awaits_until or 0)
        await self._archive.long.advance(long, after, {pointer.key: msgspec.json.encode(pointer)})
        log.info("Published the long result %d, for the range that ends at %s.", version, moment(result.end))
        return after
