"""Who gets a seat when zones are near each other, and when they are far apart."""

from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.records.question import Question
from shoal.refresh.work.plan import Job
from shoal.refresh.work.region import Planner
from shoal.windows.calendar import Page
from shoal.windows.calendar.openings import Openings, Span
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member, Settings, Window

NODES, JOB, HEAVY = 100, Job(Question(0, 900), 900), 200_000


def keeper_of(name, zones=3, trip_s=0.1, records=4_000, nodes=NODES):
    """`zones` is their number, or a letter for each node's in turn."""
    zones = zones if isinstance(zones, str) else "abcdefghij"[:zones]
    roster = Roster.founded([Member(f"n{n}", f"http://{n}", zones[n % len(zones)]) for n in range(nodes)], nodes)
    layout, zone_of = Placement(roster, ()), {member.name: member.zone for member in roster.members}
    ring = list(layout.ring_from(name))
    page = Page(
        settings=Settings(lanes=nodes), first=0, closed=4, floor=0, clock=None, openings=Openings((Span(0, 5, 0, ()),))
    )
    return SimpleNamespace(
        name=name,
        calendar=SimpleNamespace(urls={}, page=page, settings=page.settings, roster=roster, placement=lambda: layout),
        liveness=SimpleNamespace(
            round_trips_s={mate: 0.001 if zone_of[mate] == zone_of[name] else trip_s for mate in ring[1:3] + ring[-2:]}
        ),
        seals=SimpleNamespace(
            known={Window(lane, 0): SimpleNamespace(records=records, parts=()) for lane in layout.lanes_of(name)}
        ),
    )


def planner_of(keeper):
    return Planner(keeper.name, keeper.calendar, keeper.liveness, keeper.seals)


def plan_for(attempt, job, keeper, absent):
    return planner_of(keeper).plan_for(attempt, job, absent)


def lanes_to_keep_ready(keeper):
    return planner_of(keeper).lanes_to_keep_ready()


@pytest.mark.parametrize("lead", ["n0", "n1", "n2"])
def test_a_distant_region_does_the_whole_job_from_tables_that_it_keeps_ready(lead):
    plan = plan_for("a", JOB, keeper_of(lead), ())
    assert set(plan.hosts) == {f"n{n}" for n in range(int(lead[1]), NODES, 3)} and plan.hosts[plan.root] == lead
    assert len(plan.lanes) == NODES and max(Counter(plan.lanes).values()) <= 4
    for seat, host in enumerate(plan.hosts):
        lanes = {lane for lane, its_seat in enumerate(plan.lanes) if its_seat == seat}
        assert lanes <= set(lanes_to_keep_ready(keeper_of(host)))


def test_an_absent_node_of_the_region_gets_no_seat():
    plan = plan_for("a", JOB, keeper_of("n0"), {"n30", "n31"})
    assert len(plan.hosts) == 33 and "n30" not in plan.hosts and len(plan.lanes) == NODES


@pytest.mark.parametrize("case", [{"trip_s": 0.002}, {"zones": 1}, {"zones": 10}, {"records": 300_000}])
def test_every_node_has_a_seat_if_zones_are_near_or_small_or_the_work_is_heavy(case):
    assert set(plan_for("a", JOB, keeper_of("n0", **case), ()).hosts) == {f"n{n}" for n in range(NODES)}


@pytest.mark.parametrize("case", [{"trip_s": 0.002}, {"records": HEAVY}])
def test_a_node_keeps_only_its_own_tables_if_zones_are_near_or_the_work_is_heavy(case):
    assert len(lanes_to_keep_ready(keeper_of("n3", **case))) == 1


def heavy_plan(keeper, absent=()):
    """Checks that no column leaves its zone, and that every present node reads its own lane."""
    roster, plan = keeper.calendar.roster, plan_for("a", JOB, keeper, absent)
    zone_of = {member.name: member.zone for member in roster.members}
    for column in range(plan.width):
        assert len({zone_of[plan.hosts[seat]] for seat in plan.grid.column(column)}) == 1
    assert set(plan.hosts) == zone_of.keys() - set(absent) and plan.hosts[plan.root] == keeper.name
    assert all(plan.hosts[plan.lanes[lane]] == home for lane, home in enumerate(roster.homes) if home not in absent)
    return plan


@pytest.mark.parametrize("nodes", [17, 24, 48, 50, 100, 101, 400, 1000])
def test_three_equal_regions_need_no_spare_seat_and_use_the_links_of_ingest(nodes):
    keeper = keeper_of("n1", records=HEAVY, nodes=nodes)
    plan, layout = heavy_plan(keeper), keeper.calendar.placement()
    assert plan.hosts == layout.names and plan.grid == layout.grid


@pytest.mark.parametrize("zones", ["ab", "abcd", "abcde", "aabc", "aaaabbbcc", "aaaaaabbbc"])
@pytest.mark.parametrize("nodes", [37, 100, 401])
def test_any_regions_get_columns_of_their_own(zones, nodes):
    plan = heavy_plan(keeper_of(f"n{zones.index('b')}", zones, records=HEAVY, nodes=nodes), {"n20"})
    assert len(plan.hosts) <= 1.15 * nodes and max(Counter(plan.hosts).values()) <= 3


@pytest.mark.parametrize("absent", [{"n31"}, {"n31", "n32", "n33"}, {f"n{n}" for n in range(2, NODES, 3)}])
def test_absent_nodes_lanes_are_read_by_mates_and_shared_evenly_inside_their_regions(absent):
    keeper = keeper_of("n0", records=HEAVY)
    plan, layout, load = heavy_plan(keeper, absent), keeper.calendar.placement(), Counter()
    for lane, seat in enumerate(plan.lanes):
        assert plan.hosts[seat] in layout.crews[lane] or absent >= set(layout.crews[lane])
        shares = plan.split.get(lane, [seat])
        assert set(shares) <= set(plan.grid.column(seat))
        load.update({plan.hosts[share]: 1 / len(shares) for share in shares})
    assert max(load.values()) < 1.2 * NODES / (NODES - len(absent))


@pytest.mark.parametrize(("records", "is_whole", "is_ready"), [(1e5, 0, 0), (2.4e6, 1, 1), (3.1e6, 1, 1), (4e6, 0, 0)])
def test_a_lost_seat_is_shared_out_only_if_it_is_small_or_fits_on_no_mate(records, is_whole, is_ready, monkeypatch):
    monkeypatch.setattr("shoal.refresh.work.region.memory_limit", lambda: 8e9)
    keeper = keeper_of("n0", zones=1, records=records / 6)
    keeper.calendar.page = replace(keeper.calendar.page, closed=5)
    plan = plan_for("a", JOB, keeper, {"n4", "n5"})
    assert (not plan.split, bool(planner_of(keeper).lanes_of_a_mate())) == (is_whole, is_ready)
    assert not is_whole or max(map(plan.hosts.count, plan.hosts)) == 2
