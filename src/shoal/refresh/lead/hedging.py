"""Decides which nodes run each seat of a job while it is under way. Nothing here waits. See journal/hedging.md.

A seat is in good hands while one of its replicas answers the polls and keeps up with its peers. Otherwise a mate is
called in beside it, and whichever of them is first with a payload counts. So a wrong guess costs a mate some spare
time, and never any work that has been done. Both silence and slowness are judged against the other nodes, and so a
cluster that is slow all over calls nobody in.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from enum import IntEnum, auto
from typing import NamedTuple

from msgspec.structs import replace

from shoal.collectives.replicas import Replica
from shoal.refresh.work.plan import Plan, best_mate
from shoal.refresh.work.polls import Failure, Lineup, Progress, Report
from shoal.windows.placement import Placement

LEAST_MISSED = 2  # polls, beyond twice what most nodes have missed
LATE_TIMES, LATE_BY_S = 1.5, 0.3
"""A mate catches up in about half the time that the peers have worked, and is called once a seat has lost that."""
LATE_TIMES_IF_RELIEVED = 2.3  # slow nodes reduce nothing there, and a mate's one core would have twice the work
ENDING_FROM, ENDING_TIMES = 0.8, 3
"""Past this share of the last refresh's work, a mate can overtake only a seat that takes so many times as long."""
SLOW_TIMES, SLOW_BY_S, MOST_SLOW = 1.3, 0.2, 0.1
"""The worst tenth of the nodes that are this far behind have a mate beside them from the start of the next refresh."""
LEAST_PACE, SLOWEST_PACE = 1.05, 4.0  # the second, so that one stall is forgotten within a few refreshes
MOST_QUICK = 4  # so that one is left if others lead, are away or have two seats
FEW_REDUCERS, FEWEST_PEERS = 0.6, 5  # with a larger share of the seats and few others, or few rows, all are as one
MANY_OTHERS = 12
LEEWAY = {"query": 2, "reissue": 4}  # times those bounds. Such jobs have a low priority, so their pace varies more
MOST_FAILURES = {"error": 2, "diverged": 2, "trouble": 3}  # in one seat. The first may be the node's own fault
DECLINED_FOR_S = 5.0  # of a job's age, for each further mate that a seat is offered to. Every offer goes to all nodes
BLAMELESS = "restarted", "diverged"
ENDS_AT_ONCE = "too large", "busy", "other release"


class State(NamedTuple):
    lineup: Lineup
    layout: Placement
    nodes: frozenset[str]
    """Those that may be called in."""
    next_number: int
    may_have_spares: bool = True
    expected_s: float = math.inf
    """The median seat's work for each lane in the whole job, going by the last one."""
    failures: tuple[tuple[Replica, Failure], ...] = ()
    has_had_spares: bool = False
    has_given_way: bool = False


class Polled(NamedTuple):
    """The event: what is known of the nodes after one more poll."""

    age_s: float
    reports: Mapping[str, Report]
    away: Set[str] = frozenset()
    is_shedding: bool = False
    gives_way: bool = False
    """Whether the job stands still for a refresh."""


class CallIn(NamedTuple):
    replica: Replica
    why: str


class Dismiss(NamedTuple):
    replica: Replica


class Abandon(NamedTuple):
    """The attempt cannot go on. Another should do without the `suspects`.

    An error `counts` as so many against the job. It is none if replicas that differ may have caused it.
    """

    failure: Failure
    host: str
    suspects: frozenset[str] = frozenset()
    counts: int = 0


Action = CallIn | Dismiss | Abandon


class Health(IntEnum):
    WELL = auto()
    LATE = auto()
    SILENT = auto()
    DOWN = auto()


MOST_REPLICAS = {Health.LATE: 2, Health.SILENT: 3}  # of one seat. If two are late, the seat has more to do than most
MOST_SPARES = {Health.LATE: 1 / 8, Health.SILENT: 1 / 2}  # of the seats. A lost zone is a third


def decide(state: State, event: Polled) -> tuple[State, list[Action]]:
    lineup, seen = state.lineup, _Assessment(state.lineup, event)
    failed = [(each, failure) for each in lineup.replicas if (failure := seen.progress(each).failure)]
    state = state._replace(
        failures=(*state.failures, *failed),
        has_had_spares=state.has_had_spares or bool(lineup.spares),
        has_given_way=state.has_given_way or event.gives_way,
    )
    if ended := next((each.host for each in event.reports.values() if each.is_over), None):
        return state, [Abandon(Failure("restarted", "another lead has ended it"), ended)]
    by_seat = {seat: list[Replica]() for seat in range(len(lineup.plan.hosts))}
    for each in lineup.replicas:
        if not seen.progress(each).failure:
            by_seat[each.seat].append(each)
    if ending := _ending_by_failure(state, failed, by_seat):
        return state, [ending]
    dismissed = [each for each, _ in failed]
    for replicas in by_seat.values():
        while surplus := _surplus(replicas, lineup, seen):
            replicas.remove(surplus)
            dismissed.append(surplus)
    health = {seat: min(map(seen.health, replicas), default=Health.DOWN) for seat, replicas in by_seat.items()}
    lost = [seat for seat in by_seat if health[seat] is Health.DOWN]
    if lost and (not lineup.plan.is_hedged or len(lost) > len(by_seat) / 2):
        return state, [_ending_by_loss(state, lost)]
    replicas = [each for each in lineup.replicas if each not in dismissed] if dismissed else list(lineup.replicas)
    spares = lineup.spares.difference(each.number for each in dismissed) - _needed(by_seat.values(), lineup, seen)
    calls = list[CallIn]()

    def need(seat: int) -> tuple[Health, float]:
        return health[seat], min((seen.progress(each).worked_s for each in by_seat[seat]), default=0.0)

    for seat in sorted((each for each in by_seat if health[each] > Health.WELL), key=need, reverse=True):
        is_spare = health[seat] < Health.DOWN
        up = sum(each.host not in seen.down for each in by_seat[seat])
        if health[seat] is Health.LATE and not _may_overtake(state, need(seat)[1], seen.usual_s(seat), seen.median_s):
            continue
        if is_spare and not (
            up < MOST_REPLICAS[health[seat]] and _may_add_spare(state, event, seat, health[seat], spares)
        ):
            continue
        if host := _mate_for(seat, is_spare, state, replicas, seen):
            replicas.append(Replica(state.next_number + len(calls), seat, host))
            calls.append(CallIn(replicas[-1], health[seat].name.lower() if by_seat[seat] else "gone"))
            spares |= {replicas[-1].number} if is_spare else set()
        elif not is_spare:
            return state, [_ending_by_loss(state, [seat])]
    if not (calls or dismissed or spares != lineup.spares):
        return state, []
    called_at = lineup.called_at | {call.replica.number: event.age_s for call in calls}
    revision = replace(lineup.revision, number=lineup.revision.number + 1)
    lineup = Lineup(lineup.plan, revision, tuple(replicas), spares, called_at)
    return state._replace(lineup=lineup, next_number=state.next_number + len(calls)), [*map(Dismiss, dismissed), *calls]


def slow_nodes(lineup: Lineup, event: Polled) -> list[str]:
    """At a job's end. A node that ran several replicas is judged by its best, since they slowed each other."""
    seen, lags = _Assessment(lineup, event), defaultdict[str, list[float]](list)
    for each in lineup.replicas:
        if each.number == each.seat != lineup.plan.root:
            lags[each.host].append(seen.progress(each).worked_s - SLOW_TIMES * seen.usual_s(each.seat))
    least = {host: min(some) for host, some in lags.items() if min(some) > SLOW_BY_S}
    return sorted(least, key=least.__getitem__, reverse=True)[: round(MOST_SLOW * len(lags))]


def paces(lineup: Lineup, event: Polled, before: Mapping[str, float]) -> dict[str, float]:
    """At a job's end: how many times as long as its peers each slower node has lately taken over a seat.

    One that ran several replicas, or stopped on the way, has shown nothing.
    """
    seen, load, now = _Assessment(lineup, event), Counter(each.host for each in lineup.replicas), dict(before)
    for each in lineup.replicas:
        is_alone = load[each.host] == 1 and each.number == each.seat != lineup.plan.root
        if is_alone and seen.health(each) < Health.SILENT and (usual_s := seen.usual_s(each.seat)):
            pace = min(seen.progress(each).worked_s / usual_s, SLOWEST_PACE)
            now[each.host] = round((pace + now.get(each.host, 1.0)) / 2, 2)
    return {host: pace for host, pace in now.items() if pace > LEAST_PACE and host in event.reports}


def quick_nodes(lineup: Lineup, event: Polled) -> list[str]:
    """At a job's end, the quickest first. One that stopped on the way has worked little too, and does not count."""
    seen = _Assessment(lineup, event)
    firsts = [each for each in lineup.replicas if each.number == each.seat and seen.health(each) is Health.WELL]
    step = _median([seen.progress(each).step for each in firsts])
    leads = {
        each.host: seen.usual_s(each.seat) - seen.progress(each).worked_s
        for each in firsts
        if seen.progress(each).step >= step
    }
    return sorted(leads, key=leads.__getitem__, reverse=True)[:MOST_QUICK]


def median_work_s(lineup: Lineup, event: Polled) -> float:
    return _Assessment(lineup, event).median_s


def holding_up(lineup: Lineup, event: Polled) -> frozenset[str]:
    seen = _Assessment(lineup, event)
    return frozenset(each.host for each in lineup.replicas if seen.health(each) > Health.WELL)


class _Assessment:
    """Each node and replica against its peers. A seat's peers have lanes, and the same part in the sums."""

    def __init__(self, lineup: Lineup, event: Polled) -> None:
        reports, self.away, self._lanes = event.reports, event.away, Counter(lineup.plan.lanes)
        self._progress = {each.number: each for report in reports.values() for each in report.replicas}
        self.down = {host for host, report in reports.items() if report.is_down} | self.away
        self._called = lineup.called_at
        self._leeway = LEEWAY.get(lineup.plan.job.kind, 1)
        most_missed = self._leeway * LEAST_MISSED + 2 * _median(
            [each.missed for each in reports.values() if not each.is_down]
        )
        self.silent = {host for host, report in reports.items() if report.missed >= most_missed}
        self._parts, worked = _parts(lineup.plan), defaultdict[int, list[float]](list)
        for each in lineup.replicas:
            if each.number not in lineup.spares and each.number in self._progress and (lanes := self._lanes[each.seat]):
                worked[self._parts[each.seat]].append(self._progress[each.number].worked_s / lanes)
        every = [seconds for some in worked.values() for seconds in some]
        self.median_s = _median(every)
        self._usual_s = {part: _median(worked[part] or every) for part in set(self._parts)}
        is_relieved = 0 < 2 * len(others := sorted(worked[0])) < len(worked[1])
        self._late_times = LATE_TIMES_IF_RELIEVED if is_relieved and lineup.plan.cores == 1 else LATE_TIMES
        if is_relieved:  # up to half of those that do not reduce were chosen for being slow
            self._usual_s[0] = others[len(others) // 4]

    def progress(self, replica: Replica) -> Progress:
        return self._progress.get(replica.number) or Progress(replica.number)

    def usual_s(self, seat: int) -> float:
        return self._usual_s[self._parts[seat]] * max(self._lanes[seat], 1)

    def health(self, replica: Replica) -> Health:
        if replica.host in self.down:
            return Health.DOWN
        if replica.host in self.silent:
            return Health.SILENT
        leeway = self._leeway * (1 + (replica.number in self._called))  # one that was called in began cold
        is_late = self.progress(replica).worked_s > leeway * (self._late_times * self.usual_s(replica.seat) + LATE_BY_S)
        return Health.LATE if is_late else Health.WELL


def _parts(plan: Plan) -> list[int]:
    """For each seat: 0 if it only sends its sums, 1 if it adds some up, and 2 if it also heads a row."""
    rows, parts = plan.star.rows, [0] * len(plan.hosts)
    reducers = len(plan.star.reducers)
    for row in rows if reducers <= FEW_REDUCERS * len(parts) or len(parts) - reducers >= MANY_OTHERS else ():
        for seat in row:
            parts[seat] = 1 + (seat == row[0] and len(rows) >= FEWEST_PEERS and len(row) > 1)
    return parts


def _median(values: list[float]) -> float:
    """Of two, the lower, since either may be the one that is late."""
    return sorted(values)[(len(values) - 1) // 2] if values else 0.0


def _surplus(replicas: Sequence[Replica], lineup: Lineup, seen: _Assessment) -> Replica | None:
    """One that is down and has been overtaken, or a mate that was called in for a node which has come back."""
    for each in replicas if len(replicas) > 1 else ():
        step, is_down = seen.progress(each).step, seen.health(each) is Health.DOWN
        for other in replicas:
            ahead = seen.progress(other).step - step
            if is_down and seen.health(other) < Health.DOWN and (ahead > 0 or each.host in seen.away):
                return each
            is_later = lineup.called_at.get(each.number, 0) > lineup.called_at.get(other.number, 0)
            if is_later and seen.health(other) is Health.WELL and ahead > 0:
                return each
    return None


def _needed(seats: Iterable[Sequence[Replica]], lineup: Lineup, seen: _Assessment) -> set[int]:
    """The spares that their seats now depend on."""
    ups = ([each.number for each in replicas if each.host not in seen.down] for replicas in seats)
    return {up[0] for up in ups if up and lineup.spares.issuperset(up)}


def _may_overtake(state: State, worked_s: float, usual_s: float, median_s: float) -> bool:
    """Whether a mate is of any use to a late seat. It costs its host and its peers a replay in either case.

    Once one of a query's has diverged, late records are coming in, and all would. A pause counts as work, so after one
    it is not known who is late.
    """
    if state.lineup.plan.job.kind == "query":
        return not (state.has_given_way or any(failure.kind == "diverged" for _, failure in state.failures))
    return median_s < ENDING_FROM * state.expected_s or worked_s > ENDING_TIMES * usual_s + LATE_BY_S


def _may_add_spare(state: State, event: Polled, seat: int, health: Health, spares: Set[int]) -> bool:
    """A seat whose spares have failed twice would only go through the other nodes. But want of CPU or memory passes."""
    plan = state.lineup.plan
    called = sum(number in state.lineup.called_at or number >= state.next_number for number in spares)
    kinds = [failure.kind for each, failure in state.failures if each.seat == seat]
    is_of_use = len(kinds) - min(kinds.count("declined"), event.age_s // DECLINED_FOR_S) < 2
    are_few = called < MOST_SPARES[health] * len(plan.hosts)
    return plan.is_hedged and state.may_have_spares and is_of_use and are_few and not event.is_shedding


def _mate_for(seat: int, is_spare: bool, state: State, replicas: Sequence[Replica], seen: _Assessment) -> str | None:
    """A node that has declined spare work may still be given what the job cannot do without."""
    plan, unfit = state.lineup.plan, seen.down | {each.host for each in replicas if each.seat == seat}
    for replica, failure in state.failures:
        is_excused = {"restarted": True, "diverged": replica.seat != seat, "declined": not is_spare}
        if not is_excused.get(failure.kind):
            unfit.add(replica.host)
    unwell = seen.silent | {each.host for each in replicas if seen.health(each) > Health.WELL}
    fit, load = state.nodes - unfit, Counter(each.host for each in replicas)
    if is_spare:
        fit = frozenset(host for host in fit - unwell if load[host] < 2)
    among = (fit - unwell).intersection(plan.hosts) or fit - unwell or fit
    return best_mate(state.layout, plan.hosts[seat], plan.lanes_of(seat), among, load) if among else None


def _ending_by_failure(
    state: State, failed: Sequence[tuple[Replica, Failure]], left: Mapping[int, Sequence[Replica]]
) -> Abandon | None:
    """What befalls mates ends nothing while their seat has a replica `left`."""
    for replica, failure in failed:
        alike = {each for each, other in state.failures if (each.seat, other.kind) == (replica.seat, failure.kind)}
        if failure.kind in ENDS_AT_ONCE:
            return Abandon(failure, replica.host)
        if failure.kind == "diverged":  # the one before it may have read a draft that lost, and sent its payloads
            alike = {each for each, other in state.failures if each.seat == replica.seat and other.kind != "declined"}
        if len(alike) >= MOST_FAILURES.get(failure.kind, len(alike) + 1) and not left[replica.seat]:
            suspects = frozenset(each.host for each in alike if failure.kind != "diverged")
            return Abandon(failure, replica.host, suspects, 0 if state.has_had_spares else len(alike))
    return None


def _ending_by_loss(state: State, seats: Sequence[int]) -> Abandon:
    """An error that several seats meet at once may be the job's, so only one of their nodes is suspected."""
    failures = [(each.host, failure) for each, failure in state.failures if each.seat in seats]
    if erred := next((each for each in failures if each[1].kind == "error"), None):
        return Abandon(erred[1], erred[0], frozenset([erred[0]]), int(not state.has_had_spares))
    down = [(each.host, Failure("trouble", "it is down")) for each in state.lineup.replicas if each.seat in seats]
    host, failure = (failures or down)[0]
    failed = {host for host, _ in failures}
    suspects = {host for host, failure in failures if failure.kind not in BLAMELESS}
    return Abandon(failure, host, frozenset(suspects | {host for host, _ in down if host not in failed}))
