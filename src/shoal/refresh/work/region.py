"""Runs a job inside the lead's region, when the other zones are far away.

Each of three zones holds a copy of nearly every lane, so one zone can do the whole job from its own disks. Its seats
then have three times the work, but no step waits for a distant one. See journal/regions.md.
"""

from collections import Counter
from collections.abc import Collection
from itertools import islice

from shoal.refresh.work.plan import Job, Plan
from shoal.windows.keeper import Keeper
from shoal.windows.placement import Placement
from shoal.windows.settings import CREW_SIZE, Window

FAR_S = 0.01  # racks, and a cloud's zones in one region, are a few milliseconds apart at most
ROUND_TRIPS = 30  # in an analysis, one after another
SEAT_S_A_RECORD = 8e-6  # on a slow core
LEAST_SHARE = 0.25  # of the nodes; a smaller region lacks many lanes, and may lack the memory


def _zone_trips_s(keeper: Keeper) -> dict[str, float]:
    """The round trip to each zone that this node has had a mate in. Ring neighbours are in different zones."""
    trips_s, zones = keeper.liveness.round_trips_s | {keeper.name: 0.0}, dict[str, float]()
    for member in keeper.calendar.roster.members:
        if member.name in trips_s:
            zones[member.zone] = min(trips_s[member.name], zones.get(member.zone, trips_s[member.name]))
    return zones


def _near(keeper: Keeper) -> list[str]:
    """The nodes of this one's region, in ring order. None if no zone is far, or the region is too small for a job."""
    trips_s, members = _zone_trips_s(keeper), keeper.calendar.roster.members
    near = [member.name for member in members if trips_s.get(member.zone, FAR_S) < FAR_S]
    return near if max(trips_s.values(), default=0) >= FAR_S and len(near) >= LEAST_SHARE * len(members) else []


def _holder(layout: Placement, lane: int, among: Collection[str]) -> str | None:
    """The first of the lane's usual crew. One that stands in for an absent member has none of its past."""
    return next(
        (name for name in islice(layout.ring_from(layout.roster.homes[lane]), CREW_SIZE) if name in among), None
    )


def _hosts(layout: Placement, names: list[str]) -> list[str]:
    """For each lane, the one of these nodes that holds it, or else the one with the fewest."""
    among = set(names)
    holders = [_holder(layout, lane, among) for lane in range(len(layout.crews))]
    load, hosts = Counter(holders), []
    for holder in holders:
        hosts.append(holder or min(names, key=load.__getitem__))
        load[hosts[-1]] += holder is None
    return hosts


def lanes_to_keep_ready(keeper: Keeper) -> list[int]:
    """Those that this node reads in a job over the whole cluster, or over its region."""
    layout = keeper.calendar.placement()
    lanes = {lane for lane, home in enumerate(layout.roster.homes) if home == keeper.name}
    if near := _near(keeper):
        lanes.update(lane for lane, host in enumerate(_hosts(layout, near)) if host == keeper.name)
    return sorted(lanes)


def plan_in_region(attempt: str, job: Job, keeper: Keeper, absent: Collection[str]) -> Plan | None:
    """None unless the round trips that it saves would take longer than the work that it adds."""
    layout = keeper.calendar.placement()
    names = [name for name in _near(keeper) if name == keeper.name or name not in absent]
    present = sum(name not in absent for name in layout.names)
    if not names or len(names) < LEAST_SHARE * present:
        return None
    added_lanes = len(layout.crews) * (1 / len(names) - 1 / len(layout.names))
    if added_lanes * _records_a_lane(job, keeper) * SEAT_S_A_RECORD > ROUND_TRIPS * max(_zone_trips_s(keeper).values()):
        return None
    seats = {name: seat for seat, name in enumerate(names)}
    hosts, usual_hosts = _hosts(layout, names), _hosts(layout, _near(keeper))
    plan = Plan(attempt, job, names, [seats[host] for host in hosts], seats[keeper.name])
    return plan.splitting({lane for lane, host in enumerate(usual_hosts) if host not in seats})


def _records_a_lane(job: Job, keeper: Keeper) -> float:
    """Going by this node's own lanes, and their windows that are sealed already."""
    page, lanes = keeper.calendar.page, keeper.calendar.placement().lanes_of(keeper.name)
    range_slots = page.settings.slots(job.question.start, job.question.end)
    slots = list(page.opened_in(range_slots.start, range_slots.stop))
    seals = [seal for lane in lanes for slot in slots if (seal := keeper.seals.known.get(Window(lane, slot)))]
    return len(slots) * sum(seal.records for seal in seals) / max(len(seals), 1)
