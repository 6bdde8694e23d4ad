"""Gets a job done by the cluster, starting again without whichever nodes fail it."""

import asyncio
import itertools
import logging
import time
from collections.abc import Awaitable

from msgspec.structs import replace

from shoal.refresh.everyone import Route
from shoal.refresh.lead.casualties import CannotAnalyse, Casualties
from shoal.refresh.result import Result
from shoal.refresh.work.plan import Job, Plan
from shoal.refresh.work.region import plan_for
from shoal.refresh.work.tables import TooLarge
from shoal.refresh.work.worker import Outcome, RollCall, Work
from shoal.runtime.network import Unavailable
from shoal.runtime.tasks import spawn
from shoal.runtime.terminal import moment
from shoal.windows.keeper import Keeper
from shoal.windows.settings import Settings

MOST_ATTEMPTS = 5
MOST_ERRORS = 2  # the first may be the node's own fault
LEAST_PATIENCE_S = 300  # fifty times what a refresh takes at full size

log = logging.getLogger(__name__)


def patience_s(job: Job, settings: Settings) -> float:
    """Half a period, so that the next is not held up. A query gets that for each horizon in its range."""
    horizons = (job.question.end - job.question.start) / settings.horizon_s
    return max(settings.every_s / 2, LEAST_PATIENCE_S) * max(horizons, 1)


class Attempts:
    def __init__(self, keeper: Keeper) -> None:
        self._keeper = keeper
        self._ids = (f"{keeper.name}-{time.time_ns()}-{number}" for number in itertools.count())

    async def run(self, job: Job, casualties: Casualties) -> Result | None:
        """None only if the result would have the signature that the job excepts."""
        limit_s = patience_s(job, self._keeper.calendar.settings)
        try:
            async with asyncio.timeout(limit_s) as deadline:
                return await self._until_done(job, casualties)
        except TimeoutError:
            if not deadline.expired():
                raise
            raise CannotAnalyse(f"the analysis did not end within {limit_s:.0f} s") from None

    async def _until_done(self, job: Job, casualties: Casualties) -> Result | None:
        name, network, calendar = self._keeper.name, self._keeper.network, self._keeper.calendar
        layout = calendar.placement()
        if name not in layout.seats:
            raise Unavailable(f"{name} has left the cluster")
        route = Route.from_node(name, calendar)
        absent, blamed = set(calendar.page.away), set(casualties.names)
        errors = 0
        for number in range(1, MOST_ATTEMPTS + 1):
            attempt, left_out = next(self._ids), absent | blamed | set(filter(network.is_down, layout.names))
            left_out.update(calendar.page.slow)
            plan = plan_for(attempt, job, self._keeper, left_out)
            # Only a node that was alive when an attempt began can have died of it.
            alive = spawn(network.call(name, RollCall(route))) if casualties.has_suspects else None
            working = network.call(name, Work(plan, Route.from_root(plan.hosts, plan.root).seats))
            outcome = await (self._unless_slow(plan, working) if number == 1 else working)
            if outcome.too_large:
                raise TooLarge(outcome.too_large)
            if outcome.busy:
                raise Unavailable(f"{outcome.busy} is busy with other queries")
            if outcome.blamed is None:
                if (result := outcome.result) and result.cost:
                    result.read_through = job.read_through
                    result.cost = replace(result.cost, lead=name, attempts=number)
                return result
            end = moment(job.question.end)
            log.warning("%s failed attempt %d at the range that ends at %s.", outcome.blamed, number, end)
            if outcome.error:
                if (errors := errors + 1) == MOST_ERRORS:
                    raise CannotAnalyse(outcome.error)
            elif outcome.blamed == name:
                break
            elif alive is None or outcome.blamed in await alive:
                casualties.suspect(outcome.blamed)
                await casualties.check()
            blamed.add(outcome.blamed)
            if number > 1:  # one failure is the usual case, and needs no roll call
                absent = set(layout.names).difference(await network.call(name, RollCall(route)))
        raise Unavailable("too many nodes failed during the analysis")

    async def _unless_slow(self, plan: Plan, working: Awaitable[Outcome]) -> Outcome:
        """Only a first attempt is given up for slowness, so a wrong guess costs one restart and never the result."""
        work = asyncio.ensure_future(working)
        straggler = asyncio.ensure_future(self._straggler(plan))
        try:
            done, _ = await asyncio.wait([work, straggler], return_when=asyncio.FIRST_COMPLETED)
        finally:
            work.cancel()
            straggler.cancel()
        if work in done:
            return work.result()
        return Outcome(blamed=straggler.result())

    async def _straggler(self, plan: Plan) -> str:
        """Waits until a host other than the lead sets itself aside."""
        calendar = self._keeper.calendar
        while not (slow := set(calendar.page.slow).intersection(plan.hosts) - {self._keeper.name}):
            await calendar.changed.after(calendar.changed.count)
        return min(slow)
