"""Routing in a simulated cluster of 52 nodes: a grid eight wide, whose last row is short."""

import asyncio
from collections import Counter

import pytest

from shoal.records.parse import parse
from shoal.windows.save import routing
from shoal.windows.settings import Settings
from tests.simulation.clients import Clients
from tests.simulation.faults import in_force
from tests.simulation.world import World

NODES, BATCH_EVERY_S = 52, 0.4


class Relays:
    """One for each node. The world's checker holds every receipt to two synced copies."""

    def __init__(self, world):
        self.world, self.clients, self.machines = world, Clients(world), list(world.machines.values())
        self.waits_s, self.calls = [], Counter()
        answered = world.answered

        def count(node, call, reply):
            self.calls[type(call).__name__, node.name] += 1
            answered(node, call, reply)

        world.answered = count

    def total(self, *kinds):
        return sum(count for (kind, _), count in self.calls.items() if kind in kinds)

    async def send(self, machine, after_s=0.0):
        await asyncio.sleep(after_s)
        started = self.world.loop.now
        assert await self.clients.send(machine.node, [self.clients.line(self.clients.now()) for _ in range(12)])
        self.waits_s.append(self.world.loop.now - started)

    async def feed(self, for_s, without=None):
        await asyncio.gather(
            *(
                self.send(machine, (batch + seat * 0.37 % 1) * BATCH_EVERY_S)
                for seat, machine in enumerate(self.machines)
                for batch in range(round(for_s / BATCH_EVERY_S))
                if machine is not without
            )
        )


def run(script):
    async def play(world):
        await asyncio.sleep(35)  # past every allowance for starting up
        relays = Relays(world)
        await script(relays)
        return relays

    return World(0, Settings(lanes=NODES), NODES).run(play)


def test_hubs_save_most_calls_and_every_node_takes_its_turn(monkeypatch):
    pooled = run(lambda relays: relays.feed(12))
    monkeypatch.setattr(routing, "MOST_POOLED_BYTES", 0)
    direct = run(lambda relays: relays.feed(12))
    kinds = ("Gather", "Spread", "Forward", "Save")
    assert direct.total("Gather", "Spread") == pooled.total("Forward") == 0
    assert pooled.total(*kinds) < direct.total(*kinds) / 3
    assert max(pooled.waits_s) < 1.3  # a turn and three gaps
    pools = sorted(pooled.calls["Gather", machine.name] for machine in pooled.machines)
    assert 0 < pools[0] <= pools[-1] <= 2 * pools[NODES // 2]


def test_a_lone_sender_waits_for_nobody():
    async def one_after_another(relays):
        for _ in range(30):
            await relays.send(relays.machines[3])

    assert max(run(one_after_another).waits_s) < 0.2


def test_wrong_clocks_cost_no_record_and_little_time():
    async def skewed(relays):
        for machine in relays.machines:
            machine.skew_s = relays.world.random.uniform(-3, 3)
        await relays.feed(6)

    assert max(run(skewed).waits_s) < 1.5


@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
@pytest.mark.parametrize("seat", [2, 50])
def test_a_node_that_goes_down_delays_only_what_is_sent_in_the_next_two_seconds(fault, seat):
    """Its own relay takes at least that long to give up on it, and must not have to wait as long again."""

    async def with_a_node_down(relays):
        world, victim = relays.world, relays.machines[seat]
        await relays.feed(4)
        feeding = asyncio.create_task(relays.feed(2.8, without=victim))
        await asyncio.sleep(0.8)
        world.promises.faulty.add(victim.name)
        if fault == "kill":
            world.stop(victim)
        elif fault == "pause":
            victim.node.paused = True
        with in_force(world.weather.cuts, {(victim, other) for other in relays.machines if fault == "cut"}):
            await asyncio.sleep(2)
            later = Relays(world)
            await asyncio.gather(feeding, later.feed(8, without=victim))
        assert max(relays.waits_s) < 4
        assert max(later.waits_s) < 2

    run(with_a_node_down)


def test_a_busy_node_sends_its_hub_one_batch_a_turn_and_just_in_time():
    async def busy(relays):
        await asyncio.gather(*(relays.send(machine, tick * 0.19) for machine in relays.machines for tick in range(45)))

    relays = run(busy)
    assert relays.total("Gather") <= 20 * NODES  # there are 18 turns
    assert max(relays.waits_s[-10 * NODES :]) < 0.75  # a turn and a half, once every node has been a hub


def calls_made(world):
    """Gathers the caller and the target of each call that carries records towards an owner."""
    made = set()
    for machine in world.machines.values():

        def call(name, request, caller=machine.name, call=machine.node.keeper.network.call):
            if type(request).__name__ in ("Gather", "Spread", "Forward", "Save") and name != caller:
                made.add((caller, name))
            return call(name, request)

        machine.node.keeper.network.call = call
    return made


def off_the_grid(world, calls):
    layout = world.ready()[0].calendar.placement()
    return [(one, other) for one, other in calls if layout.seats[other] not in layout.grid.peers(layout.seats[one])]


@pytest.mark.parametrize("most_pooled_bytes", [routing.MOST_POOLED_BYTES, 0])
def test_records_stay_on_the_grid_when_most_nodes_are_absent(monkeypatch, most_pooled_bytes):
    monkeypatch.setattr(routing, "MOST_POOLED_BYTES", most_pooled_bytes)

    async def with_three_nodes(relays):
        world, clients = relays.world, relays.clients
        calls = calls_made(world)
        for machine in relays.machines[3:]:
            world.promises.faulty.add(machine.name)
            world.stop(machine)
        assert not await clients.send(relays.machines[0].node, [clients.line(clients.now()) for _ in range(300)])
        assert calls and not off_the_grid(world, calls)

    run(with_three_nodes)


def test_a_batch_whose_corners_have_all_died_is_saved_once_they_are_away(monkeypatch):
    monkeypatch.setattr(routing, "MOST_POOLED_BYTES", 0)

    async def without_corners(relays):
        world, clients, sender = relays.world, relays.clients, relays.machines[0].node
        calls, layout = calls_made(world), sender.calendar.placement()
        lanes, grid = sender.calendar.settings.lanes_in(0), layout.grid
        for line in (clients.line(clients.now()) for _ in range(100)):
            crew = [layout.seats[name] for name in layout.crews[lanes.of(parse(line).name_hash).item()]]
            if not set(crew).intersection(grid.peers(0)):
                break
        for seat in {grid.corner(*ends) for mate in crew for ends in ((0, mate), (mate, 0))}:
            world.promises.faulty.add(relays.machines[seat].name)
            world.stop(relays.machines[seat])
        began = world.loop.now
        while not await clients.send(sender, [line]):
            assert not off_the_grid(world, calls)
        assert world.loop.now - began < 10 and len(off_the_grid(world, calls)) <= 1

    run(without_corners)
