"""A plan over the whole cluster whose rows each lie in one zone, so that only one hop in two leaves a zone."""

import itertools
from collections import defaultdict

from shoal.refresh.work.plan import Plan
from shoal.runtime.grid import Grid
from shoal.windows.placement import Roster


def by_zone(plan: Plan, roster: Roster) -> Plan:
    """Each zone's last row is filled up with seats that have no lanes, on nodes of that zone."""
    zone_of, zones = {member.name: member.zone for member in roster.members}, defaultdict[str, list[int]](list)
    for seat, host in enumerate(plan.hosts):
        zones[zone_of[host]].append(seat)
    for width in range(Grid.of(len(plan.hosts)).width, 2 * len(plan.hosts)):
        sizes = [-(-len(seats) // width) * width for seats in zones.values()]
        if Grid.of(sum(sizes)).width == width:
            break
    else:
        return plan
    filled = (itertools.islice(itertools.cycle(seats), size) for seats, size in zip(zones.values(), sizes, strict=True))
    order = list(itertools.chain.from_iterable(filled))
    hosts, lanes = [plan.hosts[seat] for seat in order], [order.index(seat) for seat in plan.lanes]
    return Plan(plan.attempt, plan.job, hosts, lanes, order.index(plan.root))
