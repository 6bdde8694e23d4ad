"""Who gets a seat when zones are near each other, and when they are far apart."""

from collections import Counter
from types import SimpleNamespace

import pytest

from shoal.records.question import Question
from shoal.refresh.work.plan import Job
from shoal.refresh.work.region import lanes_to_keep_ready, plan_in_region
from shoal.windows.calendar import Page, Span
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member, Settings, Window

NODES, JOB = 100, Job(Question(0, 900), 900)


def keeper_of(name, zones=3, trip_s=0.1, records=20_000):
    roster = Roster.founded([Member(f"n{n}", f"http://{n}", f"z{n % zones}") for n in range(NODES)], NODES)
    layout, zone_of = Placement(roster, ()), {member.name: member.zone for member in roster.members}
    ring = list(layout.ring_from(name))
    page = Page(settings=Settings(lanes=NODES), first=0, closed=4, floor=0, clock=None, opened=(Span(0, 5, 0, ()),))
    return SimpleNamespace(
        name=name,
        calendar=SimpleNamespace(page=page, roster=roster, placement=lambda: layout),
        liveness=SimpleNamespace(
            round_trips_s={mate: 0.001 if zone_of[mate] == zone_of[name] else trip_s for mate in ring[1:3] + ring[-2:]}
        ),
        seals=SimpleNamespace(
            known={Window(lane, 0): SimpleNamespace(records=records) for lane in layout.lanes_of(name)}
        ),
    )


@pytest.mark.parametrize("lead", ["n0", "n1", "n2"])
def test_a_distant_region_does_the_whole_job_from_tables_that_it_keeps_ready(lead):
    plan = plan_in_region("a", JOB, keeper_of(lead), ())
    assert set(plan.hosts) == {f"n{n}" for n in range(int(lead[1]), NODES, 3)} and plan.hosts[plan.root] == lead
    assert len(plan.lanes) == NODES and max(Counter(plan.lanes).values()) <= 4
    for seat, host in enumerate(plan.hosts):
        lanes = {lane for lane, its_seat in enumerate(plan.lanes) if its_seat == seat}
        assert lanes <= set(lanes_to_keep_ready(keeper_of(host)))


def test_an_absent_node_of_the_region_gets_no_seat():
    plan = plan_in_region("a", JOB, keeper_of("n0"), {"n30", "n31"})
    assert len(plan.hosts) == 33 and "n30" not in plan.hosts and len(plan.lanes) == NODES


@pytest.mark.parametrize("case", [{"trip_s": 0.002}, {"zones": 1}, {"zones": 10}, {"records": 300_000}])
def test_every_node_has_a_seat_if_zones_are_near_or_small_or_the_work_is_heavy(case):
    assert plan_in_region("a", JOB, keeper_of("n0", **case), ()) is None


def test_a_node_among_near_zones_keeps_only_its_own_tables():
    assert len(lanes_to_keep_ready(keeper_of("n0", trip_s=0.002))) == 1
