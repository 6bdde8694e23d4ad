"""Gets a job done by the cluster: plans it, polls its nodes, and calls mates in as `hedging.py` decides.

A node that dies, stalls or has trouble with its machine costs only its own seat, and says nothing about the job. The
job is made again only if its replicas differ, most of its nodes are lost at once, or it is too long to keep its
payloads. It is given up only on what two nodes have seen for themselves: its analysis raised an error or lost its
process. Or it never ended, twice.
"""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Collection, Mapping, Set

from msgspec.structs import replace

from shoal import __version__
from shoal.refresh.churn import Churn
from shoal.refresh.everyone import branches
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.lead.hedging import (
    Abandon,
    CallIn,
    Polled,
    State,
    decide,
    holding_up,
    median_work_s,
    paces,
    quick_nodes,
    slow_nodes,
)
from shoal.refresh.result import Result
from shoal.refresh.work.hosting import Hosting
from shoal.refresh.work.plan import Job, Plan
from shoal.refresh.work.polls import AwaitResult, Failure, Lineup, Poll, Poller, Revision
from shoal.refresh.work.region import Planner
from shoal.refresh.work.releases import Releases, commonest, own_release
from shoal.refresh.work.tables import TooLarge
from shoal.runtime import timeline
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import spawn
from shoal.runtime.terminal import moment
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.settings import Settings

MOST_ATTEMPTS = 5
MOST_ERRORS = 2  # the first may be the node's own fault
LEAST_PATIENCE_S = 375  # a hundred times what a refresh takes at full size
POLL_EVERY_S, SLOWEST_POLL_S, POLLS_AN_AGE = 0.15, 1.0, 50  # a job that has run for long is polled less often
POLL_S_A_NODE = 1e-4  # so that polls take about a twentieth of a core from a node that passes them on
NUMBERS_A_LEAD = 1 << 16

log = logging.getLogger(__name__)


def patience_s(job: Job, settings: Settings) -> float:
    """An attempt gets a third of a period, so the next is not held up. A query gets that for each horizon."""
    timing = settings.at(job.question.end)
    horizons = (job.question.end - job.question.start) / timing.horizon_s
    return max(timing.every_s / 3, LEAST_PATIENCE_S) * max(horizons, 1)


class Attempts:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        liveness: Liveness,
        planner: Planner,
        releases: Releases,
        churn: Churn,
        hosting: Hosting,
    ) -> None:
        self._name, self._calendar, self._network, self._liveness = name, calendar, network, liveness
        self._planner, self._releases, self._churn, self._hosting = planner, releases, churn, hosting
        self._ids = (f"{self._name}-{time.time_ns()}-{number}" for number in itertools.count())

    async def run(self, job: Job) -> Result | None:
        """None only if the result would have the signature that the job excepts."""
        timeline.mark(job.kind, job.question.end, "leading")
        suspects, errors, tried, may_have_spares, must_ask = set[str](), 0, list[str](), True, False
        for number in range(1, MOST_ATTEMPTS + 1):
            attempt = self._joined(job, tried) or await self._planned(job, suspects, tried, may_have_spares, must_ask)
            tried.append(attempt.plan.attempt)
            if not isinstance(ending := await attempt.run(patience_s(job, self._calendar.settings)), Abandon):
                if ending and ending.cost:
                    ending.read_through = job.read_through
                    ending.cost = replace(ending.cost, lead=self._name, attempts=number)
                return ending
            kind, reason = ending.failure.kind, ending.failure.reason
            if kind == "too large":
                raise TooLarge(f"{ending.host} {reason}")
            if kind == "busy":
                raise RetryLater(f"{ending.host} cannot take the job now, because {reason}")
            end = moment(job.question.end)
            log.warning(
                "Attempt %d at the range that ends at %s has ended on %s: %s.", number, end, ending.host, reason
            )
            if kind == "error" and ending.counts:
                errors += ending.counts
                if errors >= MOST_ERRORS or job.kind == "long":
                    raise CannotAnalyse(reason)
            elif kind == "error" or (kind == "diverged" and number > 1):
                may_have_spares = False
            if len(self._calendar.urls) > 1:
                suspects |= ending.suspects
            elif kind != "error":
                break
            must_ask = number > 1 or kind == "other release"  # one failure is the usual case, and needs no roll call
        raise RetryLater("too many nodes dropped out of the analysis")

    def _joined(self, job: Job, tried: Collection[str]) -> "_Attempt | None":
        """Another lead's attempt at this refresh. What a later page adds to a job would only have been better."""
        page = self._calendar.page
        for lineup, age_s in (
            self._hosting.under_way() if job.kind == "refresh" and not (tried or page.is_erasing) else ()
        ):
            plan = lineup.plan
            is_same = replace(plan.job, since=job.since, awaits_until=job.awaits_until) == job
            if is_same and plan.erasure_step == page.erasure_step and plan.release == own_release():
                log.info("This node takes the refresh over from %s.", lineup.revision.lead)
                lineup = replace(lineup, revision=Revision(lineup.revision.term + 1, self._name, 0))
                nodes = set(plan.hosts) if self._releases.may_differ else self._calendar.urls.keys()
                return self._attempt(lineup, age_s, nodes, may_have_spares=True)
        return None

    async def _planned(
        self, job: Job, suspects: Set[str], tried: Collection[str], may_have_spares: bool, must_ask: bool
    ) -> "_Attempt":
        name, calendar = self._name, self._calendar
        if must_ask or self._releases.may_differ:
            present = await self._releases.of_those_present()
        else:
            present = dict.fromkeys(calendar.placement().names, own_release())
        if name not in (layout := calendar.placement()).seats:
            raise RetryLater(f"{name} has left the cluster")
        unfit = {*calendar.page.avoided, *filter(self._network.is_down, present)} - {name} | suspects
        fit = {each: present[each] for each in layout.names if each in present and each not in unfit}
        if job.kind != "query":
            self._churn.require_started(fit.keys())
        release = self._release_among(fit)
        absent = {each for each in layout.names if fit.get(each) != release}
        plan = self._planner.plan_for(next(self._ids), job.looking_back(calendar.page), absent)
        plan = replace(plan, release=release, erasure_step=calendar.page.erasure_step, replaces=tuple(tried))
        plan = replace(plan, made_at=self._liveness.now())
        lineup = Lineup.first(plan if may_have_spares else replace(plan, partners={}), name)
        nodes = {each for each in layout.names if present.get(each, release) == release} - suspects
        return self._attempt(lineup, 0.0, nodes, may_have_spares)

    def _release_among(self, fit: Mapping[str, str]) -> str:
        """The commonest. In an upgrade the other release has a protocol of its own, so a few nodes leave it to that."""
        usable = fit
        if self._calendar.page.is_upgrading:
            usable = {name: release for name, release in fit.items() if release.startswith(f"{__version__}+")}
        if not usable:
            raise RetryLater("no node is left for the analysis")
        if 2 * len(usable) < len(fit) and len(usable) * self._planner.most_seats() < len(self._calendar.urls):
            raise RetryLater("too few nodes run this release")
        return commonest(usable)

    def _attempt(self, lineup: Lineup, age_s: float, nodes: Set[str], may_have_spares: bool) -> "_Attempt":
        """No two leads give a replica the same number."""
        layout = self._calendar.placement()
        first_number = (lineup.revision.term * len(layout.names) + layout.seats.get(self._name, 0) + 1) * NUMBERS_A_LEAD
        expected_s = self._hosting.refresh_s if lineup.plan.job.kind == "refresh" else math.inf
        state = State(lineup, layout, frozenset(nodes), first_number, may_have_spares, expected_s)
        return _Attempt(self._name, self._calendar, self._network, self._liveness, self._hosting, state, age_s)


class _Attempt:
    """The waiting and the calls of one attempt."""

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        liveness: Liveness,
        hosting: Hosting,
        state: State,
        age_s: float,
    ) -> None:
        self._name, self._calendar, self._network, self._liveness = name, calendar, network, liveness
        self._hosting, self._state, self._poller = hosting, state, Poller(network)
        self._now = asyncio.get_running_loop().time
        self._began, self._roots = self._now() - age_s, dict[str, asyncio.Task[Result | None]]()
        self.plan: Plan = state.lineup.plan
        # Any node may have to take a refresh over, so all are told of it.
        self._polled = set(state.nodes if self.plan.job.kind == "refresh" else ())

    async def run(self, patience_s: float) -> Result | Abandon | None:
        """If this is cancelled, a refresh goes on for a while, for the next lead."""
        is_over = self.plan.job.kind != "refresh"
        try:
            ending, is_over = await self._follow(patience_s), True
            return ending
        finally:
            for root in self._roots.values():
                root.cancel()
            if is_over:
                last = replace(self._poll(), is_over=True)
                if self.plan.job.kind == "refresh":
                    lineup, event = self._state.lineup, self._event()
                    slow, quick = slow_nodes(lineup, event), quick_nodes(lineup, event)
                    last = replace(last, slow=slow, quick=quick, worked_s=median_work_s(lineup, event))
                    last = replace(last, paces=paces(lineup, event, self._hosting.paces))
                self._hosting.note_paces(last)
                self._poller.poll(last, None, self._groups())

    async def _follow(self, patience_s: float) -> Result | Abandon | None:
        """Patience counts from the close, and in polls, so that neither a pause nor a lost ledger uses it up."""
        job, left_s = self.plan.job, patience_s
        while left_s > 0:
            pause_s = min(max(POLL_EVERY_S, self._poll().age_s / POLLS_AN_AGE), SLOWEST_POLL_S)
            pause_s = SLOWEST_POLL_S if self._is_shedding else pause_s  # it calls in no spare then
            pause_s += 2 * self._liveness.travel_s() + POLL_S_A_NODE * len(self._polled)
            self._poller.poll(self._poll(), self._state.lineup, self._groups())
            self._ask_roots()
            if done := await self._first_root(pause_s):
                return done.result()
            left_s -= pause_s * (self._calendar.page.closed_through >= job.read_through)
            event = self._event()
            if any(each.revision and each.revision > self._state.lineup.revision for each in event.reports.values()):
                if done := await self._first_root(None):
                    return done.result()
                raise RetryLater("another node has taken the job over")
            self._state, actions = decide(self._state, event)
            for action in actions:
                if isinstance(action, Abandon):
                    return action
                if isinstance(action, CallIn):
                    timeline.mark(job.kind, job.question.end, "called in")
                    log.info(
                        "%s is called in for seat %d, which is %s.",
                        action.replica.host,
                        action.replica.seat,
                        action.why,
                    )
        late = holding_up(self._state.lineup, self._event())
        return Abandon(Failure("error", f"the analysis did not end within {patience_s:.0f} s"), self._name, late, 1)

    @property
    def _is_shedding(self) -> bool:
        return self._hosting.is_shedding() and not self.plan.outlasts_shedding

    def _poll(self) -> Poll:
        return Poll(self.plan.attempt, self._state.lineup.revision, self._now() - self._began)

    def _event(self) -> Polled:
        reports = {report.host: report for report in self._poller.reports(self._polled)}
        away = set(self._calendar.page.away) - {self._name}
        kinds = {lineup.plan.job.kind for lineup, _ in self._hosting.under_way()}
        gives_way = self.plan.job.kind != "refresh" and "refresh" in kinds
        return Polled(self._poll().age_s, reports, away, self._is_shedding, gives_way)

    def _groups(self) -> list[list[str]]:
        """The grid's columns, so that the polls keep to links that are open. A slow node polls no others.

        A node that has left the cluster since the plan is in no column. It is polled alone, and so found to be down.
        """
        layout, own = self._state.layout, self._state.layout.seats.get(self._name, 0)
        self._polled.update(each.host for each in self._state.lineup.replicas)
        others = sorted(layout.seats[host] for host in self._polled if layout.seats.get(host, own) != own)
        columns = ([layout.names[seat] for seat in seats] for seats in branches(layout.grid, own, [own, *others]))
        slow = self._hosting.slow | self._calendar.page.avoided
        alone = {self._name} | self._polled - layout.seats.keys()
        return [*([host] for host in sorted(alone)), *(sorted(column, key=slow.__contains__) for column in columns)]

    def _ask_roots(self) -> None:
        lineup = self._state.lineup
        hosts = {each.host for each in lineup.replicas if each.seat == self.plan.root}
        for host in hosts - self._roots.keys():
            self._roots[host] = spawn(self._network.call(host, AwaitResult(replace(self._poll(), lineup=lineup))))

    async def _first_root(self, timeout_s: float | None) -> asyncio.Task[Result | None] | None:
        """The call that has brought the result. With no time given, it waits until all the calls have failed."""
        timer = [] if timeout_s is None else [spawn(asyncio.sleep(timeout_s))]
        try:
            while (waiting := [*self._roots.values(), *timer]) and not any(each.done() for each in timer):
                await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                for host in [host for host, call in self._roots.items() if call.done()]:
                    if not (call := self._roots.pop(host)).exception():
                        return call
            return None
        finally:
            for each in timer:
                each.cancel()
