"""A node's side of every job: it runs the replicas that the lineup gives it, and says how they are getting on.

A job needs no lead once its nodes have the lineup. It lasts while it is polled and a little longer, so that another
lead can take it over with all the work that has been done.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NoReturn

from shoal.collectives.replicas import Replica
from shoal.collectives.wire import Diverged
from shoal.refresh.result import Result
from shoal.refresh.work.budget import NoMemory
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.polls import AwaitResult, Failure, Lineup, Poll, Poller, Progress, Report
from shoal.refresh.work.releases import own_release
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.errors import described, is_machine_trouble
from shoal.runtime.network import Handlers, Messenger, RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.tasks import PASSING, first_done, spawn

LEASE_S, LAST_CHANCE_S = 8.0, 1.5  # the second is for the polls that are waiting when a paused node wakes
ORPHANED_AFTER_S = 1.5
MOST_REMEMBERED = 1024

log = logging.getLogger(__name__)


@dataclass(eq=False)
class Running:
    """One replica on this node. Whoever runs it sets `step` and `worked_s`, and the `result` when its work is done."""

    plan: Plan
    replica: Replica
    replicas: Callable[[], Sequence[Replica]]
    is_spare: bool = False
    step: Callable[[], int] = int
    worked_s: Callable[[], float] = float
    result: asyncio.Future[Result | None] = field(default_factory=asyncio.Future)
    failure: Failure | None = None
    task: asyncio.Task[None] | None = None

    def stop(self, failure: Failure) -> None:
        self.failure = self.failure or failure
        if self.task:
            self.task.cancel()

    def progress(self) -> Progress:
        return Progress(self.replica.number, self.step(), self.worked_s(), self.failure)


RunReplica = Callable[[Running], Awaitable[NoReturn]]


@dataclass
class _Hosted:
    """`began` and `polled_at` are the loop's times."""

    lineup: Lineup
    poller: Poller
    began: float
    polled_at: float
    running: dict[int, Running] = field(default_factory=dict)


class Hosting:
    """`run` goes on until it is cancelled, since others may want a replica's payloads. `route` hears of each lineup."""

    def __init__(
        self,
        name: str,
        network: Messenger,
        run: RunReplica,
        route: Callable[[str, Sequence[Replica]], None],
        is_shedding: Callable[[], bool],
    ) -> None:
        self._name, self._network, self._run, self._route, self.is_shedding = name, network, run, route, is_shedding
        self._now = asyncio.get_running_loop().time
        self._started_at, self._jobs = self._now(), dict[str, _Hosted]()
        self._left_at = dict[str, float]()  # by the loop's time, or infinite for a job that is over
        self.slow = frozenset[str]()
        """The nodes that were slow in the last refresh."""
        self.quick: Sequence[str] = ()
        self.paces: Mapping[str, float] = {}
        self.refresh_s = math.inf
        """How long the median seat worked in it, for each lane."""
        self.handlers: Handlers = {Poll: self._poll, AwaitResult: self._await_result}

    def under_way(self) -> list[tuple[Lineup, float]]:
        """Each job that this node knows of, with its age."""
        return [(job.lineup, self._now() - job.began) for job in self._jobs.values()]

    def note_paces(self, last: Poll) -> None:
        if last.slow is not None:
            self.slow, self.quick, self.refresh_s = frozenset(last.slow), last.quick, last.worked_s or math.inf
            self.paces = last.paces

    async def _poll(self, poll: Poll) -> list[Report]:
        if poll.is_over:
            poller = job.poller if (job := self._jobs.get(poll.attempt)) else Poller(self._network)
            poller.poll(poll, None, ([host] for host in poll.onward))
            self.note_paces(poll)
            self._leave(poll.attempt, math.inf)
        if not (job := self._follow(poll)):
            return [Report(self._name, is_over=self._left_at.get(poll.attempt) == math.inf)]
        others = job.poller.reports(poll.onward)
        if job.lineup.revision == poll.revision:
            job.poller.poll(poll, job.lineup, ([host] for host in poll.onward))
        own = tuple(each.progress() for each in job.running.values())
        return [Report(self._name, own, revision=job.lineup.revision), *others]

    async def _await_result(self, call: AwaitResult) -> Result | None:
        job = self._follow(call.poll)
        roots = [each for each in job.running.values() if each.replica.seat == each.plan.root] if job else []
        if roots and (root := roots[0]).task:
            await first_done(asyncio.wait([root.result]), asyncio.wait([root.task]))
            if root.result.done():
                return root.result.result()
        raise RetryLater(f"{self._name} has no result")

    def _follow(self, poll: Poll) -> _Hosted | None:
        """Brings this node's replicas into line with the poll. None if it lacks the lineup, or the job is over."""
        job, lineup, now = self._jobs.get(poll.attempt), poll.lineup, self._now()
        if job is None:
            if lineup is None or self._left_at.get(poll.attempt) == math.inf:
                return None
            self._displace_others(lineup.plan)
            job = self._jobs[poll.attempt] = _Hosted(lineup, Poller(self._network), now - poll.age_s, now)
            spawn(self._hold_lease(poll.attempt, job))
            self._start_and_stop(job)
        elif lineup and lineup.revision > job.lineup.revision:
            job.lineup = lineup
            self._route(poll.attempt, lineup.replicas)
            self._start_and_stop(job)
        job.polled_at = now
        for each in job.running.values() if self.is_shedding() and not job.lineup.plan.outlasts_shedding else ():
            if each.is_spare and not each.result.done():
                each.stop(Failure("declined", "it is short of CPU"))
        return job

    def _start_and_stop(self, job: _Hosted) -> None:
        lineup, plan = job.lineup, job.lineup.plan
        wanted = {each.number: each for each in lineup.replicas if each.host == self._name}
        for number in job.running.keys() - wanted.keys():
            job.running.pop(number).stop(Failure("declined"))
        for number, replica in wanted.items():
            if number not in job.running:
                running = job.running[number] = Running(plan, replica, lambda: job.lineup.replicas)
                if job.began + lineup.called_at.get(number, 0) < self._left_at.get(plan.attempt, self._started_at):
                    running.stop(Failure("restarted", "it has lost its payloads"))
                elif plan.release != own_release():
                    running.stop(Failure("other release", "it runs another release"))
                else:
                    running.task = spawn(self._attend(running))
            job.running[number].is_spare = number in lineup.spares

    async def _attend(self, running: Running) -> None:
        seat, kind, was_spare = running.replica.seat, running.plan.job.kind, running.is_spare
        try:
            await self._run(running)
        except TooLarge as error:
            running.failure = Failure("too large", str(error))
        except NoMemory:
            running.failure = Failure("declined" if was_spare else "busy", "it is short of memory")
            log.info("Seat %d of a job (%s) gives way for want of memory.", seat, kind)
        except (*PASSING, TaskFailed) as error:
            log.warning("Seat %d stopped: %s", seat, error)
            is_own, has_diverged = isinstance(error, TaskFailed), isinstance(error, Diverged)
            running.failure = Failure("error" if is_own else "diverged" if has_diverged else "trouble", str(error))
        except Exception as error:
            log.exception("Seat %d failed.", seat)
            running.failure = Failure("trouble" if is_machine_trouble(error) else "error", described(error))

    def _displace_others(self, new: Plan) -> None:
        """A refresh that has lost its lead has no use once another has been planned."""
        for attempt, job in list(self._jobs.items()):
            is_orphan = self._now() > job.polled_at + ORPHANED_AFTER_S
            if attempt in new.replaces or (is_orphan and new.job.kind == job.lineup.plan.job.kind == "refresh"):
                self._leave(attempt, self._now())

    async def _hold_lease(self, attempt: str, job: _Hosted) -> None:
        seen = None
        while self._jobs.get(attempt) is job and seen != job.polled_at:
            seen = job.polled_at
            await asyncio.sleep(seen + LEASE_S - self._now())
            await asyncio.sleep(LAST_CHANCE_S)
        if self._jobs.get(attempt) is job:
            self._leave(attempt, self._now())

    def _leave(self, attempt: str, at: float) -> None:
        self._left_at[attempt] = at
        if len(self._left_at) > MOST_REMEMBERED:
            del self._left_at[next(iter(self._left_at))]
        if job := self._jobs.pop(attempt, None):
            while job.running:
                job.running.popitem()[1].stop(Failure("declined"))
