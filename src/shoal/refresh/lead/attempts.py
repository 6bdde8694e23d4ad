"""Gets a job done by the cluster, starting again without whichever nodes drop out of it.

A job is given up only on what two nodes have seen for themselves: its analysis raised an error or lost its process.
Or it never ended, twice. A node that dies, falls silent or has trouble with its machine says nothing about the job,
however often that happens.
"""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Mapping, Set

from msgspec.structs import replace

from shoal.refresh.churn import Churn, furthest_from_their_turn
from shoal.refresh.everyone import Route
from shoal.refresh.lead.failures import CannotAnalyse
from shoal.refresh.lead.lead_check import TakeLead
from shoal.refresh.result import Result
from shoal.refresh.setbacks import Setbacks
from shoal.refresh.work.plan import Job, Plan
from shoal.refresh.work.region import Planner
from shoal.refresh.work.releases import Releases, commonest, own_release
from shoal.refresh.work.tables import TooLarge
from shoal.refresh.work.worker import Outcome, delegate, overran
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import first_value, or_none, spawn
from shoal.runtime.terminal import moment
from shoal.windows.calendar import Calendar
from shoal.windows.settings import Settings

MOST_ATTEMPTS = 5
MOST_UNSTEADY = 0.25  # of the nodes; to do without more would cost the rest too much work, and too many new links
MOST_ERRORS = 2  # the first may be the node's own fault
FEWEST_HOSTS = 2  # one would be a central collector
HINTS_WITHIN_S = 0.25
CALM_AFTER_S = 15.0  # in which no node has started
LEAST_PATIENCE_S = 300  # fifty times what a refresh takes at full size
PATIENCE_WITH_WAITS = 1.25  # times a seat's, so that a seat which holds up the others says so first

log = logging.getLogger(__name__)


def patience_s(job: Job, settings: Settings) -> float:
    """An attempt gets a quarter of a period, so the next is not held up. A query gets that for each horizon."""
    timing = settings.at(job.question.end)
    horizons = (job.question.end - job.question.start) / timing.horizon_s
    return max(timing.every_s / 4, LEAST_PATIENCE_S) * max(horizons, 1)


class Attempts:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        planner: Planner,
        releases: Releases,
        churn: Churn,
        setbacks: Setbacks,
    ) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._planner, self._releases, self._churn, self._setbacks = planner, releases, churn, setbacks
        self._ids = (f"{self._name}-{time.time_ns()}-{number}" for number in itertools.count())

    async def run(self, job: Job) -> Result | None:
        """None only if the result would have the signature that the job excepts."""
        name, network, calendar = self._name, self._network, self._calendar
        present, release = dict.fromkeys(calendar.placement().names, own_release()), own_release()
        dropped, unsteady, errors, tried = dict[str, float](), set[str](), 0, list[str]()
        setbacks = self._setbacks if job.is_of_a_period else Setbacks(name, calendar, network, lambda: 0)
        if job.is_of_a_period and setbacks.are_any:
            await asyncio.wait([spawn(setbacks.share())], timeout=HINTS_WITHIN_S)
        for number in range(1, MOST_ATTEMPTS + 1):
            if number > 2 or self._releases.may_differ:  # one failure is the usual case, and needs no roll call
                present = await self._releases.of_those_present()
                dropped = {node: at for node, at in dropped.items() if present.get(node, release) == release}
            started_at = await self._churn.late_starts() if setbacks.are_several and not errors else {}
            is_swept = bool(setbacks.returned(started_at))
            dropped = {node: at for node, at in dropped.items() if started_at.get(node, at) <= at}
            unfit = {*calendar.page.avoided, *filter(network.is_down, present)} - {name} | dropped.keys()
            fit = present.keys() - unfit
            if job.kind != "query":
                self._churn.require_started(fit)
            hosts, is_first = fit, number == 1 and not is_swept
            if is_swept:
                hosts = await self._narrowed(job, fit, started_at)
            elif len((unsteady - {name}) & fit) <= MOST_UNSTEADY * len(fit):
                hosts = fit - (unsteady - {name})
            plan = replace(self._planned(job, {node: present[node] for node in hosts}), replaces=tuple(tried))
            tried.append(plan.attempt)
            began, release = asyncio.get_running_loop().time(), plan.release
            beside = [self._once_calm(job, tried)] if is_swept and job.is_of_a_period else []
            outcome = await first_value(self._attempt(plan, unsteady, is_first), *beside)
            if outcome.too_large:
                raise TooLarge(outcome.too_large)
            if outcome.busy:
                raise RetryLater(f"{outcome.busy} is busy with other {'queries' if job.kind == 'query' else 'work'}")
            if outcome.dropped is None and outcome.error is None:
                if (result := outcome.result) and result.cost:
                    result.read_through = job.read_through
                    result.cost = replace(result.cost, lead=name, attempts=number)
                return result
            end = moment(job.question.end)
            why = outcome.error or f"{outcome.dropped} dropped out"
            if job.kind == "early" and number > 1:
                raise RetryLater(why)
            level = logging.DEBUG if job.kind == "early" else logging.WARNING
            log.log(level, "Attempt %d at the range that ends at %s has ended, because %s.", number, end, why)
            if outcome.error and ((errors := errors + 1) == MOST_ERRORS or job.kind == "long"):
                raise CannotAnalyse(outcome.error)
            if outcome.dropped == name and not outcome.error:
                break
            if outcome.dropped and len(calendar.urls) > 1:
                dropped[outcome.dropped] = began
                setbacks.note_lost(outcome.dropped, began)
                if job.is_of_a_period:
                    spawn(setbacks.share())
        raise RetryLater("too many nodes dropped out of the analysis")

    async def _narrowed(self, job: Job, fit: Set[str], started_at: Mapping[str, float]) -> set[str]:
        """The hosts while nodes are being killed. An attempt ends with its lead too, so the safest node should lead."""
        ring = self._calendar.placement().names
        safest = furthest_from_their_turn(ring, fit, started_at)
        if not (job.is_of_a_period and safest):
            return set(safest)
        fewest = max(self._planner.fewest_hosts(job), FEWEST_HOSTS)
        hosts = safest[: max(math.ceil(self._setbacks.share_of_nodes * len(ring)), fewest)]
        if self._name not in hosts and await or_none(self._network.call(hosts[0], TakeLead())):
            raise RetryLater(f"nodes are being killed, and {hosts[0]} is safer")
        log.warning("Nodes are being killed, so only %d of %d are seated.", len(hosts), len(ring))
        self._setbacks.note_narrowed()
        spawn(self._setbacks.share())
        return set(hosts)

    async def _once_calm(self, job: Job, tried: list[str]) -> Outcome:
        """Few nodes may take long. So whenever the kills seem to have stopped, all nodes race them."""
        while True:
            since = asyncio.get_running_loop().time()
            await asyncio.sleep(CALM_AFTER_S)
            if all(at < since for at in (await self._churn.late_starts()).values()):
                present, unfit = await self._releases.of_those_present(), self._calendar.page.avoided - {self._name}
                plan = self._planned(job, {name: present[name] for name in present.keys() - unfit})
                tried.append(plan.attempt)
                if (outcome := await self._attempt(plan, set(), is_first=False)) == Outcome(outcome.result):
                    return outcome

    def _planned(self, job: Job, fit: Mapping[str, str]) -> Plan:
        """`fit` has the release of each node that may have a seat. If this node gets none, another is the root."""
        layout = self._calendar.placement()
        if self._name not in layout.seats:
            raise RetryLater(f"{self._name} has left the cluster")
        if not (fit := {name: fit[name] for name in layout.ring_from(self._name) if name in fit}):
            raise RetryLater("no node is left for the analysis")
        release = commonest(fit)
        seated = [name for name in fit if fit[name] == release]
        plan = self._planner.plan_for(next(self._ids), job, set(layout.names).difference(seated), seated[0])
        return replace(plan, release=release, patience_s=patience_s(job, self._calendar.settings))

    async def _attempt(self, plan: Plan, unsteady: set[str], is_first: bool) -> Outcome:
        """Only a first attempt is given up for slowness, so a wrong guess costs one restart and never the result.

        The `unsteady` nodes are found out meanwhile, so that the next attempt need not wait to ask.
        """
        work = delegate(self._network, plan, Route.from_root(plan.hosts, plan.root).seats)
        return await first_value(work, self._time_limit(plan), self._straggler(plan, is_first), self._survey(unsteady))

    async def _survey(self, unsteady: set[str]) -> Outcome:
        """It never ends the attempt."""
        unsteady.update(await self._churn.unsteady_nodes())
        return await asyncio.Future()

    async def _time_limit(self, plan: Plan) -> Outcome:
        """It counts from the close, in this node's own ticks, so that neither a pause nor a lost ledger uses it up."""
        await self._calendar.until_closed(plan.job.read_through)
        for _ in range(math.ceil(PATIENCE_WITH_WAITS * plan.patience_s)):
            await asyncio.sleep(1)
        return Outcome(error=overran(plan))

    async def _straggler(self, plan: Plan, or_slow: bool) -> Outcome:
        """Waits until a host other than the lead is away."""
        calendar, others = self._calendar, set(plan.hosts) - {self._name}
        while not (unwell := others.intersection(calendar.page.avoided if or_slow else calendar.page.away)):
            await calendar.changed.after(calendar.changed.count)
        return Outcome(dropped=min(unwell))
