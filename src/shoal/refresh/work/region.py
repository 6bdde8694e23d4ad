"""Plans a job: which nodes run its lanes, and which add up their sums. See journal/hedging.md and journal/regions.md.

Every node has a seat for the lanes that it is home to, and a mate runs that seat whole if the node is absent. Where
seats are many and small, only those on quick nodes add up the sums. Where zones are far apart, a light job stays
in the lead's region, which holds a copy of nearly every lane: its seats have three times the work, but no step waits
for a distant one. A plan depends on little but the view, so each node can tell beforehand what it will be asked.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from functools import partial
from itertools import chain, pairwise

from msgspec.structs import replace

from shoal.collectives.star import Star, reducers_for
from shoal.detector.long_range import LONGEST_WHOLE_S
from shoal.refresh.work.cores import cores_for, own_cores
from shoal.refresh.work.plan import LARGE_TEAM, Job, Plan, best_mate
from shoal.runtime.grid import DIRECT_UP_TO
from shoal.runtime.memory import memory_limit
from shoal.runtime.threads import use_cores
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.placement import Placement
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.settings import Window

FAR_S = 0.01  # racks, and a cloud's zones in one region, are a few milliseconds apart at most
ROUND_TRIPS = 15  # between regions, one after another, in an analysis on a grid by zone
SEAT_S_A_RECORD = 30e-6  # on a one-core virtual machine that also takes in records
ONE_ROW_S_A_RECORD = 13e-6  # a single row has half the hops; the two plans tied at this price
LEEWAY = 1.3  # in a seat's records, before its users are shared among other processes and their kept work is lost
LARGE_FROM = 250_000  # records of a seat. Its mate makes an early pass over it too
ALL_REDUCE_FROM = 50_000  # at 120,000, a reducer for two seats cost more than slow ones did. See journal/tuning.md
RELIEVE_FROM, REDUCING_SHARE = 64, 0.82  # in a refresh of so many such seats, the rest are there for the slow ones
RELIEVED_PACE, PARTNERED_PACE = 1.2, 2.0  # a mate has two seats, so it overtakes only a node that is twice as slow
DUTY_LANES = 8  # the first lanes' crews also keep the groups, erasures and some watermarks, so they add up no sums
MEMORY_A_RECORD = 1280  # of a range that a node analyses: its tables for two horizons, and the analysis
MEMORY_A_SEAT, MOST_SEATS = 128 << 20, 8  # whatever its records
LEAST_SHARE = 0.25  # of the nodes; a smaller region lacks many lanes, and may lack the memory
TWO_RUNNERS = False
"""Whether every seat has a partner. On 20 small, busy nodes that gained 0.6 s, and in calm it cost 0.2 s. It is off
since it doubles a refresh's CPU and memory. Turn it on for small seats on hosts that stall. See journal/hedging.md.
"""


class Planner:
    def __init__(self, name: str, calendar: Calendar, liveness: Liveness, seals: Seals) -> None:
        self._name, self._calendar, self._liveness, self._seals = name, calendar, liveness, seals
        self.cores_in_use: Callable[[], int | None] = lambda: None
        self.slow_nodes: Callable[[], Set[str]] = frozenset
        self.paces: Callable[[], Mapping[str, float]] = dict
        self.quick_nodes: Callable[[], Sequence[str]] = tuple

    def own_cores(self) -> int:
        return own_cores(self._name, self._calendar.urls)

    async def keep_sharing_cores(self) -> None:
        """The node's own threads get the same share of the machine as its children."""
        roster = None
        while True:
            await self._calendar.until(partial(lambda seen, page: page.roster != seen, roster))
            roster = self._calendar.page.roster
            use_cores(self.own_cores())

    def lanes_a_node(self) -> float:
        return self._calendar.settings.lanes / len(self._calendar.roster.members)

    def plan_for(self, attempt: str, job: Job, absent: Collection[str]) -> Plan:
        """Only a refresh has partners. A long job's payloads are too many to keep, so it has no mates at all."""
        layout, slots = self._calendar.placement(), self._calendar.settings.slots(job.question.start, job.question.end)
        present = [name for name in layout.names if name not in absent]
        if hosts := self._region_for(job, present, slots):
            seats = {name: seat for seat, name in enumerate(hosts)}
            lanes, width = [seats[host] for host in _hosts(layout, hosts)], 0
        else:
            hosts, width = _homes_or_mates(layout, set(present)), layout.grid.width
            lanes = [layout.seats[home] for home in layout.roster.homes]
        root = next((seat for seat, host in enumerate(hosts) if host == self._name), 0)
        is_upgrading = self._calendar.settings.is_upgrading
        plan = Plan(attempt, job, hosts, lanes, root, Star.of(len(hosts), width), is_upgrading=is_upgrading)
        if job.kind == "long":
            return plan
        records_a_seat = self._records_a_lane(slots) * len(lanes) / len(hosts)
        all_reduce, slow = records_a_seat >= ALL_REDUCE_FROM, self.slow_nodes()
        if job.kind == "refresh" and all_reduce and len(hosts) >= RELIEVE_FROM and not self._has_far_zones():
            slow = {host for host, pace in self.paces().items() if pace >= PARTNERED_PACE}
            plan = self._with_slow_relieved(plan, slow)
        else:
            plan = self._with_reducers(plan, all_reduce)
        is_hedged = job.is_of_a_period or job.question.end - job.question.start <= LONGEST_WHOLE_S
        partners = self._partners(plan, slow) if job.kind == "refresh" else {}
        fewer, cores, more = (cores_for(records_a_seat * each, self.own_cores()) for each in (1 / LEEWAY, 1, LEEWAY))
        cores = next((each for each in (fewer, more) if each == self.cores_in_use()), cores)
        return replace(plan, cores=cores, partners=partners, is_hedged=is_hedged)

    def lanes_to_keep_ready(self) -> list[int]:
        """Those that this node reads in a job over the whole cluster, or over its region."""
        layout = self._calendar.placement()
        lanes = {lane for lane, home in enumerate(layout.roster.homes) if home == self._name}
        unfit = {*self._calendar.page.avoided, *self.slow_nodes()}
        lanes.update(lane for lane in self.lanes_of_a_mate() if TWO_RUNNERS or layout.roster.homes[lane] in unfit)
        if (near := self._near()) and self._is_light(self._last_horizon(), len(near)):
            lanes.update(lane for lane, host in enumerate(_hosts(layout, near)) if host == self._name)
        return sorted(lanes)

    def records_a_seat(self) -> int:
        """In the last horizon."""
        return int(self._records_a_lane(self._last_horizon()) * self.lanes_a_node())

    def lanes_of_a_mate(self) -> list[int]:
        """Those for which this node is the first to be called in, if it has the memory for two seats."""
        layout = self._calendar.placement()
        crews = ((lane, layout.usual_crew(lane)) for lane in range(len(layout.crews)))
        return [lane for lane, crew in crews if crew[1:2] == (self._name,)] if self._holds_two_seats() else []

    def has_large_seats(self) -> bool:
        return self.records_a_seat() >= LARGE_FROM

    def most_seats(self) -> int:
        """That a node has the memory to run at once. All nodes are taken as alike."""
        return min(memory_limit() // (self.records_a_seat() * MEMORY_A_RECORD + MEMORY_A_SEAT), MOST_SEATS)

    def _holds_two_seats(self) -> bool:
        return 2 * self.records_a_seat() * MEMORY_A_RECORD <= memory_limit()

    def _has_far_zones(self) -> bool:
        return max(self._zone_trips_s().values(), default=0) >= FAR_S

    def _last_horizon(self) -> range:
        page = self._calendar.page
        return range(page.closed + 1 - page.timing.horizon_s // page.settings.window_s, page.closed + 1)

    def _region_for(self, job: Job, present: list[str], slots: range) -> list[str]:
        """None if it runs on every node. A long pass's seats keep their lanes, so that their summaries still hold."""
        near = set(self._near())
        region = [name for name in present if name in near]
        is_enough = region and len(region) >= LEAST_SHARE * len(present)
        return region if job.kind != "long" and is_enough and self._is_light(slots, len(region)) else []

    def _with_reducers(self, plan: Plan, all_reduce: bool) -> Plan:
        """Each is the best of its own stretch of the ring, so a node that turns slow changes one, and few links.

        Between far zones, each row of them keeps to one.
        """
        zone_of, seats = {member.name: member.zone for member in self._calendar.roster.members}, len(plan.hosts)
        is_far = self._has_far_zones() and len({zone_of[host] for host in plan.hosts}) > 1
        count, slow, load = seats if all_reduce else reducers_for(seats), self.slow_nodes(), Counter(plan.hosts)

        on_duty = set(chain(*self._calendar.placement().crews[:DUTY_LANES]))

        def badness(seat: int) -> tuple[bool, int]:
            return plan.hosts[seat] in slow, load[plan.hosts[seat]]

        if count == seats and not is_far:
            return replace(plan, root=min([*self._quick_seats(plan, on_duty), plan.root, *range(seats)], key=badness))
        zones, reducers = [zone_of[host] if is_far else "" for host in plan.hosts], list[int]()
        for zone in dict.fromkeys(zones):
            own = [seat for seat in range(seats) if zones[seat] == zone]
            own = [seat for seat in own if count == seats or plan.hosts[seat] not in on_duty] or own
            share = max(count * len(own) // seats, 1)
            edges = (each * len(own) // share for each in range(share + 1))
            reducers += (min(own[first:stop], key=badness) for first, stop in pairwise(edges))
        star = Star.around(zones, reducers)
        return replace(plan, star=star, root=min((row[0] for row in star.rows), key=badness))

    def _with_slow_relieved(self, plan: Plan, partnered: Set[str]) -> Plan:
        """A seat that does not reduce has a quarter of the payloads, and half of the hops do not wait for it.

        At most half of such seats are those of slow nodes, so that the others show how long that part should take.
        """
        layout, seats, paces = self._calendar.placement(), len(plan.hosts), self.paces()
        on_duty = set(chain(*layout.crews[:DUTY_LANES]))
        able = [seat for seat, name in enumerate(layout.names) if name not in on_duty]
        count = min(int(REDUCING_SHARE * seats), len(able))
        star = Star.around([""] * seats, [able[place * len(able) // count] for place in range(count)])
        spare = [seat for seat in able if star.homes[seat] != seat]
        load = Counter([*plan.hosts, *self._mates_for(plan, partnered, partnered).values()])
        burdens = {seat: paces.get(host, 1.0) * load[host] for seat, host in enumerate(plan.hosts)}
        slow = sorted((seat for seat in burdens if burdens[seat] >= RELIEVED_PACE), key=lambda seat: -burdens[seat])
        star = star.relieving(slow[: (seats - len(star.reducers)) // 2], spare)
        roots = [*(seat for seat in self._quick_seats(plan, on_duty) if star.homes[seat] == seat), *star.reducers]
        return replace(plan, star=star, root=min(roots, key=lambda seat: burdens[seat] >= RELIEVED_PACE))

    def _quick_seats(self, plan: Plan, on_duty: Set[str]) -> list[int]:
        """For a large team's root, which works while all others wait. The polls take a quarter of the lead's core."""
        is_wanted = plan.job.kind == "refresh" and len(plan.hosts) >= LARGE_TEAM
        fit = set(plan.hosts) - on_duty - {self._name} if is_wanted else set()
        return [plan.hosts.index(host) for host in self.quick_nodes() if host in fit]

    def _partners(self, plan: Plan, slow: Set[str]) -> dict[int, str]:
        """For the nodes that have been slow. In a large team, the root has one, since it has the most to do again,
        and so has the lead, so that the job can end while it is replaced.
        """
        vital = {self._name, plan.hosts[plan.root]} if len(plan.hosts) >= LARGE_TEAM else set()
        return self._mates_for(plan, set(plan.hosts) if TWO_RUNNERS else slow | vital, slow | vital)

    def _mates_for(self, plan: Plan, hosts: Set[str], unfit: Set[str]) -> dict[int, str]:
        """Only from a seat's crew. Any other would be late with the windows, and keep a better from being called in."""
        layout, load, partners = self._calendar.placement(), Counter(plan.hosts), {}
        for seat, host in enumerate(plan.hosts) if self._holds_two_seats() else ():
            if host in hosts and (lanes := plan.lanes_of(seat)):
                crew = {*layout.usual_crew(lanes[0]), *layout.crews[lanes[0]]}
                if among := {name for name in crew if load[name] == 1} - {host} - unfit:
                    partners[seat] = best_mate(layout, host, lanes, among, load)
                    load[partners[seat]] += 1
        return partners

    def _near(self) -> list[str]:
        """The nodes of this one's region, in ring order. None if no zone is far, or the region is too small."""
        trips_s, members = self._zone_trips_s(), self._calendar.roster.members
        near = [member.name for member in members if trips_s.get(member.zone, FAR_S) < FAR_S]
        return near if max(trips_s.values(), default=0) >= FAR_S and len(near) >= LEAST_SHARE * len(members) else []

    def _zone_trips_s(self) -> dict[str, float]:
        """The round trip to each zone that this node has had a mate in. Ring neighbours are in different zones."""
        trips_s, zones = self._liveness.round_trips_s | {self._name: 0.0}, dict[str, float]()
        for member in self._calendar.roster.members:
            if member.name in trips_s:
                zones[member.zone] = min(trips_s[member.name], zones.get(member.zone, trips_s[member.name]))
        return zones

    def _is_light(self, slots: range, region: int) -> bool:
        """Whether the hops that a region of this size saves would take longer than the work that it adds."""
        layout = self._calendar.placement()
        added_lanes = len(layout.crews) * (1 / region - 1 / len(layout.names))
        record_s = ONE_ROW_S_A_RECORD if region <= DIRECT_UP_TO else SEAT_S_A_RECORD
        added_s = added_lanes * self._records_a_lane(slots) * record_s
        return added_s < ROUND_TRIPS * max(self._zone_trips_s().values())

    def _records_a_lane(self, range_slots: range) -> float:
        """Going by this node's own lanes, and their windows that are sealed already."""
        page, lanes = self._calendar.page, self._calendar.placement().lanes_of(self._name)
        slots = list(page.opened_in(range_slots.start, range_slots.stop))
        seals = [seal for lane in lanes for slot in slots if (seal := self._seals.known.get(Window(lane, slot)))]
        return len(slots) * records_since(range_slots.start, seals) / max(len(seals), 1)


def records_since(slot: int, seals: Iterable[Seal]) -> int:
    """In these windows, without the late ones from before the slot."""
    return sum(seal.records - sum(part.records for part in seal.parts if part.last < slot) for seal in seals)


def _holder(layout: Placement, lane: int, among: Collection[str]) -> str | None:
    """The first of the lane's usual crew. One that stands in for an absent member has none of its past."""
    return next((name for name in layout.usual_crew(lane) if name in among), None)


def _hosts(layout: Placement, names: list[str]) -> list[str]:
    """For each lane, the one of these nodes that holds it, or else the one with the fewest."""
    among = set(names)
    holders = [_holder(layout, lane, among) for lane in range(len(layout.crews))]
    load, hosts = Counter(holders), []
    for holder in holders:
        hosts.append(holder or min(names, key=load.__getitem__))
        load[hosts[-1]] += holder is None
    return hosts


def _homes_or_mates(layout: Placement, present: Set[str]) -> list[str]:
    """Every seat keeps its place on the grid, and so its open links. Those with the fewest mates left choose first."""
    hosts, load, lanes = list(layout.names), Counter(present), defaultdict[str, list[int]](list)
    for lane, home in enumerate(layout.roster.homes):
        lanes[home].append(lane)

    def choices(home: str) -> float:
        return (len(present & {*layout.usual_crew(lanes[home][0])}) if lanes[home] else 0) or math.inf

    for home in sorted((name for name in layout.names if name not in present), key=choices):
        hosts[layout.seats[home]] = mate = best_mate(layout, home, lanes[home], present, load)
        load[mate] += 1
    return hosts
