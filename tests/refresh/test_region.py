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
    """Checks that no row of reducers leaves its zone, and that every present node reads its own lane."""
    roster, plan = keeper.calendar.roster, plan_for("a", JOB, keeper, absent)
    zone_of = {member.name: member.zone for member in roster.members}
    assert all(len({zone_of[plan.hosts[seat]] for seat in row}) == 1 for row in plan.star.rows)
    assert all(zone_of[plan.hosts[home]] == zone_of[plan.hosts[seat]] for seat, home in enumerate(plan.star.homes))
    assert set(plan.hosts) == zone_of.keys() - set(absent)
    assert all(plan.hosts[plan.lanes[lane]] == home for lane, home in enumerate(roster.homes) if home not in absent)
    return plan


@pytest.mark.parametrize("zones", ["ab", "abc", "abcde", "aabc", "aaaabbbcc", "aaaaaabbbc"])
@pytest.mark.parametrize("nodes", [17, 37, 100, 401])
def test_any_regions_get_rows_of_their_own(zones, nodes):
    heavy_plan(keeper_of(f"n{zones.index('b')}", zones, records=HEAVY / 5, nodes=nodes, trip_s=0.02), {"n12"})


@pytest.mark.parametrize("absent", [{"n31"}, {"n31", "n32", "n33"}, {f"n{n}" for n in range(2, NODES, 3)}])
def test_absent_nodes_lanes_are_read_by_mates(absent):
    plan = heavy_plan(keeper_of("n0", records=HEAVY), absent)
    assert max(Counter(plan.hosts).values()) == 2


def large_plan(lead="n0", slow=frozenset(), absent=()):
    planner = planner_of(keeper_of(lead, trip_s=0.001, nodes=400))
    planner.slow_nodes = lambda: slow
    return planner.plan_for("a", JOB, absent)


def test_many_small_seats_have_the_same_reducers_whoever_leads_and_partners_for_the_lead_and_the_root():
    plan, other = large_plan("n66"), large_plan("n7")
    assert (plan.star, plan.root) == (other.star, other.root) and len(plan.star.reducers) <= 200
    assert plan.partners == {plan.root: f"n{plan.root + 1}", 66: "n67"} and min(plan.star.reducers) >= 10


def test_a_reissues_seats_of_the_usual_size_all_reduce_on_the_grids_own_links():
    keeper = keeper_of("n66", trip_s=0.001, records=20_000, nodes=400)
    star, grid = plan_for("a", replace(JOB, kind="reissue"), keeper, ()).star, keeper.calendar.placement().grid
    assert len(star.reducers) == 396 and set(star.peers(100)) <= {*grid.peers(100), *range(396, 400)}


def relieved_plan(paces, nodes=400, absent=()):
    planner = planner_of(keeper_of("n60", trip_s=0.001, records=20_000, nodes=nodes))
    planner.paces = lambda: paces
    return planner.plan_for("a", JOB, absent)


@pytest.mark.parametrize("nodes", [64, 100, 400, 1000])
def test_slow_nodes_add_up_no_sums_in_a_large_refresh_and_only_the_slowest_get_a_partner(nodes):
    usual = relieved_plan({}, nodes)
    slow, slowest = (next(seat for seat in usual.star.reducers if seat >= least) for least in (20, 30))
    plan = relieved_plan({f"n{slow}": 1.4, f"n{slowest}": 2.5}, nodes)
    assert 0.75 * nodes <= len(plan.star.reducers) == len(usual.star.reducers) <= 0.82 * nodes
    assert slow not in plan.partners and plan.partners[slowest] == f"n{slowest + 1}"
    assert set(usual.star.reducers) - set(plan.star.reducers) == {slow, slowest, slowest + 1} & {*usual.star.reducers}
    assert sum(now != before for now, before in zip(plan.star.places(), usual.star.places(), strict=True)) <= 6
    assert all(plan.star.homes[seat] == seat for seat in plan.star.reducers)
    assert set(plan.star.homes) == set(plan.star.reducers) and plan.root in plan.star.reducers


def test_a_partner_is_one_of_its_seats_crew_or_there_is_none():
    partners = relieved_plan({"n27": 3, "n28": 3, "n29": 3}).partners
    assert (partners.get(27), partners[28], partners[29]) == (None, "n30", "n31")


def test_with_more_slow_nodes_than_can_be_relieved_the_slowest_are():
    plan = relieved_plan({f"n{n}": 1.2 + n / 1000 for n in range(0, 400, 3)})
    assert not set(range(300, 400, 3)) & set(plan.star.reducers) and len(set(plan.star.reducers)) == 324
    assert len(set(relieved_plan({}, absent={f"n{n}" for n in range(1, 400, 3)}).star.reducers)) == 324


@pytest.mark.parametrize("place", [0, 5])
def test_a_node_that_was_slow_or_is_absent_reduces_nothing_and_no_other_reducer_changes(place):
    seat = (usual := large_plan().star.reducers)[place]
    for plan in large_plan("n99", slow={f"n{seat}"}), large_plan("n99", absent={f"n{seat}"}):
        assert f"n{seat}" not in (plan.hosts[plan.root], *plan.partners.values())
        assert sum(now != before for now, before in zip(plan.star.reducers, usual, strict=True)) <= 1
    assert seat in (slowed := large_plan(slow={f"n{seat}"})).partners and seat not in slowed.star.reducers


@pytest.mark.parametrize(("records", "fits"), [(1e5, True), (3.1e6, True), (4e6, False)])
def test_a_mate_gets_ready_for_a_second_seat_only_if_it_has_the_memory(records, fits, monkeypatch):
    monkeypatch.setattr("shoal.refresh.work.region.memory_limit", lambda: 8e9)
    keeper = keeper_of("n5", zones=1, records=records / 6, nodes=24)
    keeper.calendar.page = replace(keeper.calendar.page, closed=5)
    planner = planner_of(keeper)
    planner.slow_nodes = lambda: {"n4"}
    assert (planner.lanes_of_a_mate(), planner.plan_for("a", JOB, ()).partners) == (
        ([4], {4: "n5"}) if fits else ([], {})
    )
