"""A window that an answer lists as a gap gives no aliases, even to the readers of it that could have had them."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from shoal.refresh.result import Result
from shoal.refresh.work.plan import Job
from shoal.windows.settings import Settings, Window


async def without_its_gaps(
    run: Callable[[Job], Awaitable[Result | None]], job: Job, settings: Settings
) -> Result | None:
    """It runs the job again, with no reader trying them, if there are gaps that several may have read.

    Several lanes read a window from before the cluster grew. A query reads all aliases before any messages.
    """
    lanes = settings.lanes_in(settings.slot(job.question.end - 1))
    while result := await run(job):
        gaps = {Window(gap.lane, settings.slot(gap.start)) for gap in result.coverage.alias_gaps}.difference(job.gaps)
        if not (shared := [each for each in gaps if job.kind == "query" or settings.lanes_in(each.slot) != lanes]):
            break
        job = replace(job, gaps=(*job.gaps, *sorted(shared)))
    return result
