"""Seats a job when zones are far apart. See journal/regions.md.

On a grid by zone, every node works and one hop in two leaves a region. A light job stays in the lead's region, which
holds a copy of nearly every lane. Its seats then have three times the work, but no step waits for a distant one.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from functools import partial

from msgspec.structs import replace

from shoal.refresh.work.cores import cores_for, own_cores
from shoal.refresh.work.plan import Job, Plan, mate_of
from shoal.runtime.grid import DIRECT_UP_TO
from shoal.runtime.memory import memory_limit
from shoal.runtime.threads import use_cores
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.placement import Placement
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seating import ZoneGrid
from shoal.windows.settings import Window

FAR_S = 0.01  # racks, and a cloud's zones in one region, are a few milliseconds apart at most
ROUND_TRIPS = 15  # between regions, one after another, in an analysis on a grid by zone
SEAT_S_A_RECORD = 30e-6  # on a one-core virtual machine that also takes in records
ONE_ROW_S_A_RECORD = 13e-6  # a single row has half the hops; the two plans tied at this price
LEEWAY = 1.3  # in a seat's records, before its users are shared among other processes and their kept work is lost
LEAST_KEPT_WHOLE = 250_000  # records of a lost seat. Fewer are shared out sooner than its mate would analyse them
MEMORY_A_RECORD = 1280  # of a range that a node analyses: its tables for two horizons, and the analysis
MEMORY_A_SEAT = 128 << 20  # whatever its records
LEAST_SHARE = 0.25  # of the nodes; a smaller region lacks many lanes, and may lack the memory


class Planner:
    def __init__(self, name: str, calendar: Calendar, liveness: Liveness, seals: Seals) -> None:
        self._name, self._calendar, self._liveness, self._seals = name, calendar, liveness, seals
        self.cores_in_use: Callable[[], int | None] = lambda: None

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
        return self._calendar.settings.lanes / len(self._calendar.urls)

    def plan_for(self, attempt: str, job: Job, absent: Collection[str], root: str | None = None) -> Plan:
        """With this node at the root, unless another is named."""
        if job.kind == "long":  # each seat keeps its lanes and all their users, so that its summaries still hold
            return replace(Plan.made(attempt, job, self._calendar.placement(), root or self._name, absent), split={})
        slots = self._calendar.settings.slots(job.question.start, job.question.end)
        plan = self._seated(attempt, job, absent, root or self._name, self._most_whole_lanes(slots))
        records_a_seat = (
            self._records_a_lane(slots) * len(plan.lanes) / len(set(plan.hosts) if plan.split else plan.hosts)
        )
        fewer, cores, more = (cores_for(records_a_seat * each, self.own_cores()) for each in (1 / LEEWAY, 1, LEEWAY))
        return replace(plan, cores=next((each for each in (fewer, more) if each == self.cores_in_use()), cores))

    def fewest_hosts(self, job: Job) -> int:
        """That have the memory to fill all the seats of a job. All are taken as alike."""
        slots, layout = self._calendar.settings.slots(job.question.start, job.question.end), self._calendar.placement()
        nbytes = self._records_a_lane(slots) * len(layout.crews) * MEMORY_A_RECORD + len(layout.names) * MEMORY_A_SEAT
        return math.ceil(nbytes / memory_limit())

    def lanes_to_keep_ready(self) -> list[int]:
        """Those that this node reads in a job over the whole cluster, or over its region."""
        layout = self._calendar.placement()
        lanes = {lane for lane, home in enumerate(layout.roster.homes) if home == self._name}
        avoided = self._calendar.page.avoided
        lanes.update(lane for lane in self.lanes_of_a_mate() if layout.roster.homes[lane] in avoided)
        if (near := self._near()) and self._is_light(self._last_horizon(), len(near)):
            lanes.update(lane for lane, host in enumerate(_hosts(layout, near)) if host == self._name)
        return sorted(lanes)

    def records_a_seat(self) -> int:
        """In the last horizon."""
        return int(self._records_a_lane(self._last_horizon()) * self.lanes_a_node())

    def lanes_of_a_mate(self) -> list[int]:
        """Those that this node would analyse whole if their node were lost."""
        layout = self._calendar.placement()
        is_whole = self._most_whole_lanes(self._last_horizon()) >= 2 * len(layout.crews) / len(layout.names)
        homes = enumerate(layout.roster.homes) if is_whole else ()
        lanes = [lane for lane, home in homes if home != self._name == mate_of(home, layout)]
        return [] if layout.by_zone and self._has_far_zones() else lanes

    def _most_whole_lanes(self, slots: range) -> float:
        """That one node has the memory for, or 0 if seats are small enough to share out. All are taken as alike."""
        layout, records = self._calendar.placement(), self._records_a_lane(slots)
        is_large = records * len(layout.crews) >= LEAST_KEPT_WHOLE * len(layout.names)
        return memory_limit() / (records * MEMORY_A_RECORD) if is_large else 0

    def _has_far_zones(self) -> bool:
        return max(self._zone_trips_s().values(), default=0) >= FAR_S

    def _last_horizon(self) -> range:
        page = self._calendar.page
        return range(page.closed + 1 - page.timing.horizon_s // page.settings.window_s, page.closed + 1)

    def _seated(self, attempt: str, job: Job, absent: Collection[str], root: str, most_whole: float) -> Plan:
        layout = self._calendar.placement()
        if root == self._name and (plan := self._plan_in_region(attempt, job, absent)):
            return plan
        if layout.by_zone and self._has_far_zones():
            return _plan_by_zone(attempt, job, layout, layout.by_zone, root, absent)
        return Plan.made(attempt, job, layout, root, absent, most_extra=1 if most_whole else 2).keeping_whole(
            most_whole
        )

    def _plan_in_region(self, attempt: str, job: Job, absent: Collection[str]) -> Plan | None:
        layout = self._calendar.placement()
        names = [name for name in self._near() if name == self._name or name not in absent]
        present = sum(name not in absent for name in layout.names)
        if not names or len(names) < LEAST_SHARE * present:
            return None
        if not self._is_light(self._calendar.settings.slots(job.question.start, job.question.end), len(names)):
            return None
        seats = {name: seat for seat, name in enumerate(names)}
        hosts, usual_hosts = _hosts(layout, names), _hosts(layout, self._near())
        plan = Plan(attempt, job, names, [seats[host] for host in hosts], seats[self._name])
        return plan.splitting({lane for lane, host in enumerate(usual_hosts) if host not in seats})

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


def _plan_by_zone(
    attempt: str, job: Job, layout: Placement, seating: ZoneGrid, lead: str, absent: Collection[str]
) -> Plan:
    """A vacant seat has no lanes, and is filled from its own zone. An absent node's lanes are read by a crew mate."""
    present = {each.name: each.zone for each in layout.roster.members if each.name == lead or each.name not in absent}
    seating = seating.only(set(present.values()))
    grid, seats = seating.grid, {name: seat for seat, name in enumerate(seating.members) if name in present}
    hosts, extra_seats = list[str](), Counter[str]()
    for seat, name in enumerate(seating.members):
        if name is None or name not in present:
            zone = (other for other in present if present[other] == seating.zone_of(seat))
            name = min(zone, key=lambda other: (extra_seats[other], (seats[other] - seat) % grid.width != 0))
            extra_seats[name] += 1
        hosts.append(name)
    lanes, homes, extra_lanes = list[int](), layout.roster.homes, Counter[int]()
    for lane, home in enumerate(homes):
        if home in present:
            lanes.append(seats[home])
        else:
            mates = [name for name in layout.usual_crew(lane) if name in present]
            readers = [seats[name] for name in mates or present]
            lanes.append(min(readers, key=lambda seat: (extra_lanes[seat % grid.width], lanes.count(seat))))
            extra_lanes[lanes[-1] % grid.width] += 1
    plan = Plan(attempt, job, hosts, lanes, seats[lead], width=grid.width)
    return plan.splitting({lane for lane, home in enumerate(homes) if home not in present}, within_columns=True)
