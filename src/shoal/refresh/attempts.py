"""Gets a job done by the cluster in one attempt, giving a twin to each seat whose host fails or stalls."""

import asyncio
import itertools
import logging
import time

from msgspec.structs import replace

from shoal.refresh.pace import Pace
from shoal.refresh.plan import Job, Plan
from shoal.refresh.result import Result
from shoal.refresh.worker import Work, Worker
from shoal.windows.keeper import Keeper
from shoal.windows.ports import Unavailable
from shoal.windows.tasks import first_done, spawn

log = logging.getLogger(__name__)


class Attempts:
    def __init__(self, keeper: Keeper, worker: Worker, pace: Pace) -> None:
        self._keeper, self._worker, self._pace = keeper, worker, pace
        self._ids = (f"{keeper.name}-{time.time_ns()}-{number}" for number in itertools.count())

    async def run(self, job: Job) -> Result | None:
        """None only if the result would have the signature that the job excepts."""
        name, calendar, worker = self._keeper.name, self._keeper.calendar, self._worker
        layout = calendar.layout()
        if name not in layout.seats:
            raise Unavailable(f"{name} has left the cluster")
        plan, twins = Plan.made(next(self._ids), job, layout, name, calendar.page.away), dict[int, str]()
        seats = [plan.root, *(seat for seat in range(len(layout.names)) if seat != plan.root)]
        troubles = worker.troubles[plan.attempt] = asyncio.Queue()

        async def tell_all(over: bool) -> None:
            call = Work(plan, [seat for seat in seats if seat not in twins], dict(twins), over)
            await worker.work(call)
            for seat in twins:
                spawn(worker.delegate(replace(call, seats=[seat])))

        async def watch_pace() -> None:
            while True:
                troubles.put_nowait(await self._pace.straggler(plan, [seat for seat in seats if seat not in twins]))

        async def hedge() -> None:
            troubled = set(calendar.page.away)
            while (host := await troubles.get()) != name:
                if host not in troubled:
                    log.warning("The seats of %s get twins.", host)
                    troubled.add(host)
                    mate = next(other for other in layout.ring_from(host) if other not in troubled)
                    twins.update({seat: mate for seat in seats if twins.get(seat, plan.hosts[seat]) == host})
                    await tell_all(over=False)
            raise Unavailable("the lead's own seat failed")

        try:
            await tell_all(over=False)
            root = worker.seats[plan.attempt, plan.root][1]
            await first_done(root, watch_pace(), hedge())
        finally:
            del worker.troubles[plan.attempt]
            await tell_all(over=True)
        if (result := root.result()) and result.cost:
            result.read_through = job.read_through
            result.cost = replace(result.cost, lead=name, attempts=1 + len(twins))
        return result
