"""Takes one range to its next version: a first result, a reissue, or as a last resort a failure."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from shoal.identity.clock_table import changes
from shoal.identity.twins import are_capped
from shoal.records.question import Question
from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead import schedule
from shoal.refresh.lead.failures import CannotAnalyse, LeadErrors, uncounted, with_failure
from shoal.refresh.lead.publishing import Publisher
from shoal.refresh.lead.review import Review
from shoal.refresh.result import Result
from shoal.refresh.shared_gaps import without_its_gaps
from shoal.refresh.unread_twins import UnreadTwins
from shoal.refresh.work.patience import doubt_gaps
from shoal.refresh.work.plan import Job, JobKind
from shoal.refresh.work.scope import look_ahead, look_elsewhere, reach_of_clocks
from shoal.runtime.tasks import together
from shoal.runtime.terminal import moment
from shoal.windows.calendar import Calendar, Page
from shoal.windows.liveness import Liveness

RunJob = Callable[[Job], Awaitable[Result | None]]
TurnToWrite = Callable[[], Awaitable[Head]]
"""Waits until the job may write, and gives the head as it is then."""

MOST_MEASURES = 4  # that change the table, by one range between two reviews

log = logging.getLogger(__name__)


def job_for(head: Head, page: Page, end: int, read_through: int, kind: JobKind, measures_from: int | None) -> Job:
    start = page.settings.start_of(end)
    elsewhere = look_elsewhere(start, end, read_through, head.links, head.clocks, page)
    job = Job(Question(start, end), read_through, kind, elsewhere=elsewhere, clocks=head.clocks)
    return replace(job, measures_from=measures_from, awaits_until=awaits_until(job, page))


def awaits_until(job: Job, page: Page) -> int:
    """Only if the next slot has records. Its refresh then has the range made again, with what no other relay saw."""
    end, settings = job.question.end, page.settings
    if settings.single_use or job.read_through > end or not page.was_opened(settings.slot(end)):
        return 0
    slow_s = min(reach_of_clocks(end, job.clocks)[0], settings.at(end).horizon_s)
    return slow_s and end + slow_s


def unsettled_from(head: Head, page: Page, end: int) -> int:
    """From where a range's first version measures clocks: the end of the last range that can be reissued.

    A slow clock dates its copies in earlier periods, which an interim version will not measure again.
    """
    ends = range(head.done, page.settings.start_of(end), -page.settings.at(end).every_s)
    return next((each for each in ends if not page.is_interim(each)), min(head.done, ends.stop))


class Ranges:
    def __init__(
        self,
        calendar: Calendar,
        liveness: Liveness,
        archive: Archive,
        review: Review,
        publisher: Publisher,
        run_job: RunJob,
        errors: LeadErrors,
    ) -> None:
        self._calendar, self._liveness = calendar, liveness
        self._archive, self._errors = archive, errors
        self._review, self._publisher, self._run_job = review, publisher, run_job

    async def refresh(self, head: Head, end: int) -> Head:
        """Earlier ranges that were due, and were passed over for this one, join the reissues."""
        after = head.with_stale(schedule.passed_over(head.done, end, self._calendar.page))
        try:
            async with self._errors.judged(end):
                remembering = asyncio.ensure_future(self._publisher.prepare(head))
                page = self._calendar.page
                job = job_for(head, page, end, end, "refresh", unsettled_from(head, page, end))
                result, *_ = await together([self._examine(job), remembering])
                assert isinstance(result, Result)
                measured = partial(self._with_clocks, after, result, job)
                head = await self._publisher.publish(head, result, remembering.result(), measured)
            log.info("Published version %d, for the range that ends at %s.", head.version, moment(end))
            return head
        except CannotAnalyse as error:
            return await self._fail(head, after, end, None, error)

    async def reissue(self, basis: Head, end: int, turn_to_write: TurnToWrite) -> Head:
        """Newer ranges may be published before its turn comes, but nothing is reviewed.

        So records that came after the analysis began are found by the next review, which queues the range again.
        """
        if self._calendar.page.is_interim(end):
            return await self._archive.advance(before := await turn_to_write(), before.without(end))
        last, measures_from = await asyncio.gather(self._review.to_reissue(end), self._measures_from(basis, end))
        job = job_for(basis, self._calendar.page, end, basis.done, "reissue", measures_from)
        job = replace(job, unless=last.signature if last else None)
        head: Head | None = None
        try:
            async with self._errors.judged(end):
                result, head = await self._examine(job), await turn_to_write()
                after = head.with_deferred(end) if self._is_outdated(job, head) else head
                return await self._publish_if_better(head, after, job, last, result)
        except CannotAnalyse as error:
            head = head or await turn_to_write()
            return await self._fail(head, head, end, last, error)

    def _is_outdated(self, job: Job, head: Head) -> bool:
        """Whether the refreshes that overtook a reissue have read more copies, or found more of clocks."""
        end, settings = job.question.end, self._calendar.settings
        is_near = look_ahead(end, job.read_through, settings) < look_ahead(end, head.done, settings)
        return is_near or any(
            each.since < look_ahead(end, job.read_through, settings) for each in changes(job.clocks, head.clocks)
        )

    async def _measures_from(self, head: Head, end: int) -> int | None:
        """Where ranges overlap, each time is measured by just one, or they might undo each other's work for ever.

        Names are resolved by the table before clocks are measured, so they still could, and there is a limit too.
        """
        if head.remeasured.count(end) >= MOST_MEASURES:
            return None
        start, every_s = self._calendar.settings.start_of(end), self._calendar.settings.at(end).every_s
        return max(await self._archive.newest_of_tiles(start, end - 1) if end - start > every_s else (), default=start)

    async def _with_clocks(self, head: Head, result: Result, job: Job) -> Head:
        """A far error that the result has only now measured may point to slots that it did not read."""
        head, page = await self._publisher.with_clocks(head, result, job.clocks), self._calendar.page
        wanted = look_elsewhere(result.start, result.end, job.read_through, (), head.clocks, page)
        is_read = all(any(a <= since and until <= b for a, b in job.elsewhere) for since, until in wanted)
        return head if is_read else head.with_deferred(result.end)

    async def _examine(self, job: Job) -> Result | None:
        started = asyncio.get_running_loop().time()
        job = await UnreadTwins(self._archive.head, self._calendar.page, self._archive, self._run_job).added_to(job)
        if result := await without_its_gaps(self._run_job, job, self._calendar.settings):
            doubt_gaps(self._liveness, result.coverage, started)
            result.coverage.outages = self._calendar.page.outages_in(result.start, result.end)
            kept_from = self._calendar.page.kept_from(result.start)
            result.coverage.clocks_capped |= are_capped(
                self._archive.head.links_and_doubts, result.start, result.end, kept_from
            )
        return result

    async def _publish_if_better(
        self, head: Head, after: Head, job: Job, last: Pointer | None, result: Result | None
    ) -> Head:
        """Only if the range has changed, and the result counts every window that the last one did and is not gone.

        A failure counted none, though it lists only the range's own windows as missing.
        """
        settings, end = self._calendar.settings, job.question.end
        opened = list(self._calendar.page.opened_in(settings.slot(settings.start_of(end)), settings.slot(end)))
        is_empty = result and not (last or opened or result.messages or result.coverage.unread)
        is_empty = is_empty and result and not (result.groups or result.surges)  # joins alone can make these
        is_empty = is_empty and result and result.coverage.clock_findings == job.clocks  # a version shows a new table
        if result is None or is_empty or not (await self._calendar.refresh()).retains(end):
            return await self._pass_over(head, after, end, is_sound=bool(result is None and last and not last.failure))
        if last and result.signature == last.signature:
            return await self._pass_over(head, await self._with_clocks(after, result, job), end, is_sound=True)
        missing = set(result.coverage.unread_windows(settings))
        if last and not last.failure and missing and not await self._review.remains.may_follow(last, job, missing):
            return await self._pass_over(head, after.with_deferred(end), end)
        past = await self._publisher.prepare(head)
        head = await self._publisher.publish(head, result, past, partial(self._with_clocks, after, result, job))
        log.info("Published version %d, for the earlier range that ends at %s.", head.version, moment(end))
        return head

    async def _pass_over(self, head: Head, after: Head, end: int, *, is_sound: bool = False) -> Head:
        """A range `is_sound` if its last version still holds, whatever has failed on it since."""
        failed = tuple(each for each in after.failed if not (is_sound and each.end == end))
        after = replace(after, stale=tuple(other for other in after.stale if other != end), failed=failed)
        return await self._archive.advance(head, after)

    async def _fail(self, head: Head, after: Head, end: int, last: Pointer | None, error: CannotAnalyse) -> Head:
        """A range that has a version keeps it as its newest, and only status says that it lacks the latest records."""
        settings = self._calendar.settings
        log.error("The range that ends at %s could not be analysed: %s.", moment(end), error)
        after = with_failure(after, end, error, settings)
        if last:
            return await self._archive.advance(head, after)
        result = uncounted(end, settings)
        result.failure = str(error)
        result.coverage.outages = self._calendar.page.outages_in(result.start, end)
        past = await self._publisher.prepare(head)
        unmeasured = partial(
            self._publisher.with_clocks, after, result, ()
        )  # the ranges that awaited it can now read on
        return await self._publisher.publish(head, result, past, unmeasured)
