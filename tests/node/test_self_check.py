"""Telling a slow node from a distant one, a busy cluster and a slow peer. Real checks run on a simulated clock."""

import asyncio
import random
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.node import measures, self_check
from shoal.node.measures import Measures, Readings, Trip
from shoal.node.rpc.detours import go_betweens
from shoal.node.rpc.segments import Segments
from shoal.node.self_check import WELL_FOR_S, SelfCheck
from shoal.runtime.tasks import Signal
from shoal.windows.calendar import Page
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member, Settings

REGIONS_S = (0.08, 0.12, 0.18)
RETRANSMIT_S = 0.21
SEGMENTS = 20  # on a link between two counts


class HastyLoop(asyncio.SelectorEventLoop):
    """Skips to the next timer."""

    now = 0.0

    def __init__(self):
        super().__init__()
        self._selector.select = self._skip

    def _skip(self, timeout_s):
        self.now += timeout_s
        return []

    def time(self):
        return self.now


class Cluster:
    """Stands in for the calendar, and for each node's network."""

    def __init__(self, size, region_of=lambda seat: 0, has_zones=False):
        members = [Member(f"n{seat}", "", f"z{region_of(seat)}" * has_zones) for seat in range(size)]
        self.layout, self.settings = Placement(Roster.founded(members, size), ()), Settings(lanes=size, every_s=150)
        self.page = Page(settings=self.settings, first=0, closed=0, floor=0, clock=None)
        self.urls, self.changed = dict.fromkeys(self.layout.names), Signal()
        self.regions = {member.name: region_of(seat) for seat, member in enumerate(members)}
        self.delays_s, self.losses, self.shares, self.lists = {}, {}, {}, []
        self.chance, self.nodes = random.Random(0), {}
        self.has_backlog, self.syncs_s, self.paces = False, {}, {}

    def placement(self):
        return self.layout

    async def update(self, change):
        self.page = change(self.page)
        self.lists.append(self.page.standings.slow)

    def round_trip_s(self, *ends):
        here, there = map(self.regions.get, ends)
        return (here != there and REGIONS_S[here + there - 1]) + sum(self.delays_s.get(name, 0) for name in ends)

    async def call(self, source, target, request):
        if source != target:
            took_s = self.round_trip_s(source, target) + self.chance.expovariate(1 / 0.004)
            for name in (source, target):
                took_s += RETRANSMIT_S * (self.chance.random() < self.losses.get(name, 0))
            await asyncio.sleep(took_s)
        return await self.nodes[target].handlers[type(request)](request)

    def play(self, story):
        async def run():
            for name in self.urls:
                mates = list(self.layout.ring_from(name))[1:5]
                liveness = SimpleNamespace(now=asyncio.get_running_loop().time, company=mates)
                network, sync_s = self._network_of(name), lambda name=name: self.syncs_s.get(name, 0.005)
                self.nodes[name] = SelfCheck(name, self, network, liveness, lambda: self.has_backlog, sync_s)
                self.nodes[name]._core_share = self._core_of(name)
            duties = [asyncio.create_task(duty()) for node in self.nodes.values() for duty in node.duties().values()]
            await story()
            assert not any(duty.done() for duty in duties)

        with asyncio.Runner(loop_factory=HastyLoop) as runner:
            runner.run(run())

    def _network_of(self, name):
        def new_segments():
            def resent(peer):
                loss = self.losses.get(name, 0) + self.losses.get(peer, 0)
                return sum(self.chance.random() < loss for _ in range(SEGMENTS)) if loss else 0

            return {peer: Segments(resent(peer), SEGMENTS) for peer in list(self.urls)[:6] if peer != name}

        call, round_trip_s = partial(self.call, name), partial(self.round_trip_s, name)
        return SimpleNamespace(call=call, is_down=lambda _: False, new_segments=new_segments, round_trip_s=round_trip_s)

    def _core_of(self, name):
        async def core_share():
            self.nodes[name]._paces_s.append(self.paces.get(name, 1.0))
            return self.shares.get(name, 1.0)

        return core_share


SITES = {
    "one site": lambda: Cluster(25),
    "five nodes": lambda: Cluster(5),
    "regions as zones": lambda: Cluster(24, lambda seat: seat % 3, has_zones=True),
    "regions without zones": lambda: Cluster(24, lambda seat: seat % 3),
    "regions in blocks without zones": lambda: Cluster(36, lambda seat: seat // 12),
    "a node in each region": lambda: Cluster(3, lambda seat: seat),
    "one far node in a zone of its own": lambda: Cluster(9, lambda seat: 1 + (seat == 8), has_zones=True),
}


@pytest.mark.parametrize("site", SITES)
def test_distance_is_no_illness_and_nor_is_what_all_suffer(site):
    cluster = SITES[site]()

    async def story():
        await asyncio.sleep(200)
        cluster.shares = dict.fromkeys(cluster.urls, 0.2)
        cluster.losses = dict.fromkeys(cluster.urls, 0.01)
        cluster.syncs_s = dict.fromkeys(cluster.urls, 2.0)
        await asyncio.sleep(200)

    cluster.play(story)
    assert not cluster.lists


@pytest.mark.parametrize("site", [site for site in SITES if site != "a node in each region"])
@pytest.mark.parametrize(
    ("fault", "size", "reason", "within_s"),
    [
        ("delays_s", 0.2, "slow link", 20),
        ("losses", 0.04, "lost packets", 70),
        ("shares", 0.25, "CPU", 80),
        ("paces", 4.0, "processor", 160),
        ("syncs_s", 1.0, "disk", 10),
    ],
)
def test_a_slow_node_and_no_other_is_set_aside_until_it_recovers(site, fault, size, reason, within_s):
    cluster = SITES[site]()

    async def story():
        await asyncio.sleep(30)
        setattr(cluster, fault, {"n1": size})
        await asyncio.sleep(within_s)
        assert cluster.page.standings.slow == ("n1",)
        await asyncio.sleep(120)
        assert reason in cluster.nodes["n1"].reason
        setattr(cluster, fault, {})
        await asyncio.sleep(120)

    cluster.play(story)
    assert cluster.lists == [("n1",), ()]


def test_a_processor_that_is_only_older_or_slow_for_a_moment_keeps_its_turns():
    cluster = Cluster(9)

    async def story():
        cluster.paces = {"n1": 2.5}
        await asyncio.sleep(300)
        cluster.paces["n2"] = 10.0
        await asyncio.sleep(self_check.CORE_AGAIN_S - 1)
        del cluster.paces["n2"]
        await asyncio.sleep(300)

    cluster.play(story)
    assert not cluster.lists


def test_a_starved_node_is_found_before_the_period_ends():
    cluster = Cluster(25)

    async def story():
        await asyncio.sleep(150 - max(self_check.CORE_BEFORE_END_S) - 1)
        cluster.shares = {"n1": 0.25, "n9": 0.5, "n17": 0.7}
        await asyncio.sleep(max(self_check.CORE_BEFORE_END_S) - 3)

    cluster.play(story)
    assert cluster.page.standings.slow == ("n1", "n9")


def test_a_starved_node_stays_aside_when_its_peers_are_busy_too():
    cluster = Cluster(9)

    async def story():
        for peers_share in (1.0, 0.4):
            cluster.shares = dict.fromkeys(cluster.urls, peers_share) | {"n1": 0.25}
            await asyncio.sleep(150)

    cluster.play(story)
    assert cluster.lists == [("n1",)]


def test_short_periods_make_no_node_test_its_core_more_often():
    cluster, tests = Cluster(5), []
    cluster.page = replace(cluster.page, settings=Settings(lanes=5, window_s=2, every_s=6, horizon_s=6))

    async def story():
        cluster.nodes["n0"]._core_share = lambda: asyncio.sleep(0, tests.append(None) or 1.0)
        await asyncio.sleep(600)

    cluster.play(story)
    assert 5 < len(tests) < 15


def test_late_answers_count_only_once_a_backlog_is_over():
    cluster = Cluster(9)

    async def story():
        cluster.losses, cluster.has_backlog = {"n1": 0.3}, True
        await asyncio.sleep(300)
        assert not cluster.lists
        cluster.has_backlog = False
        await asyncio.sleep(90)

    cluster.play(story)
    assert cluster.lists == [("n1",)]


def test_a_slow_link_is_found_and_stays_found_under_the_load_that_it_causes():
    cluster = Cluster(5)

    async def story():
        await asyncio.sleep(3)
        cluster.delays_s, cluster.has_backlog = {"n1": 0.2}, True
        await asyncio.sleep(20)
        assert cluster.lists == [("n1",)]
        await asyncio.sleep(4 * WELL_FOR_S)

    cluster.play(story)
    assert cluster.lists == [("n1",)]


def test_a_node_that_has_returned_is_not_set_aside_for_what_it_saw_before():
    cluster = Cluster(5)

    async def story():
        for delay_s, has_backlog in ((0, False), (0.2, False), (0, True), (0, False)):
            cluster.delays_s, cluster.has_backlog = {"n1": delay_s}, has_backlog
            await asyncio.sleep(WELL_FOR_S + 10)

    cluster.play(story)
    assert cluster.lists == [("n1",), ()]


def test_a_node_that_keeps_relapsing_stays_aside():
    cluster = Cluster(9)

    async def story():
        for _ in range(12):
            for delay_s, for_s in ((0, 4 * WELL_FOR_S), (0.2, 20)):
                cluster.delays_s = {"n1": delay_s}
                await asyncio.sleep(for_s)

    cluster.play(story)
    assert cluster.page.standings.slow == ("n1",) and 1 < len(cluster.lists) <= 5


def test_only_a_tenth_of_the_nodes_are_set_aside():
    cluster = Cluster(25)
    cluster.delays_s = dict.fromkeys(["n1", "n7", "n13", "n19"], 0.2)
    cluster.play(lambda: asyncio.sleep(60))
    assert len(cluster.page.standings.slow) == 2 and set(cluster.page.standings.slow) <= set(cluster.delays_s)


def test_a_share_of_a_core_is_this_process_s_time_over_the_time_that_passed(monkeypatch):
    ticks = iter(range(1000))
    clock = SimpleNamespace(now=0.0, perf_counter=lambda: 4 * clock.now)
    clock.process_time = lambda: setattr(clock, "now", next(ticks) / 100) or clock.now
    monkeypatch.setattr(measures, "time", clock)
    assert measures.core_share() == pytest.approx(0.25)


@pytest.mark.parametrize("size", [3, 16, 18, 100])
def test_any_two_nodes_have_go_betweens(size):
    layout = Placement(Roster.founded([Member(f"n{n}", "") for n in range(size)], size), ())
    for target in layout.names[1:]:
        others = go_betweens(layout, "n0", target)
        assert len(others) >= min(3, size - 2) and not {"n0", target} & set(others)


@pytest.mark.parametrize(("stalled", "slowness"), [(range(32, 42), None), (range(0, 60, 6), "loss")])
def test_one_spell_of_stalls_is_no_illness_but_recurring_ones_are(stalled, slowness):
    chart, sound = Readings(), Measures(0.001, 0.001, 0.0, 0.0, 1.0)
    for turn in range(60):
        stall_s = 0.3 * (turn in stalled)
        chart.add(Trip(f"n{turn % 8}", 0.001 + stall_s, sound, stall_s))
    assert chart.slowness(True, 1.0) == slowness
