"""A large backlog is collected in one window of several, which stores it before its close."""

import asyncio

import pytest

from shoal.windows.save import backlog, tallies
from shoal.windows.seal import sealing
from shoal.windows.settings import Settings, Window
from tests.simulation.clients import Clients
from tests.simulation.convergence import converge
from tests.simulation.disk import Platter
from tests.simulation.scenario import FIRST_RETUNED_SEED, QUICK_SEEDS, UPHEAVAL_SEEDS, play, world_for
from tests.simulation.world import World

SETTINGS = Settings(lanes=1, window_s=30, every_s=30, horizon_s=60)


@pytest.fixture
def any_backlog_is_large(monkeypatch):
    monkeypatch.setattr(backlog, "LEAST_COLLECTED_BYTES", 1)


def perform(script, nodes=3):
    """The script begins just after a collecting slot has, and is given the next one's window and some old lines."""

    async def begin(world):
        clients, sealing.STORED_BYTES_A_SECOND = Clients(world), 1 << 20  # the world puts it back
        await asyncio.sleep(365 - clients.now() % 120)
        old = [clients.line(clients.now() // 30 * 30 - 180.0 + number % 20) for number in range(40)]
        await script(world, clients, Window(0, SETTINGS.slot(clients.now()) + 4), old)

    World(0, SETTINGS, nodes).run(begin)


def from_relay(number, lines):
    return [line.replace(b'"relay":"r0"', b'"relay":"r%d"' % number) for line in lines]


def named(world, name):
    return next(each for each in world.machines.values() if each.name == name)


def filled(world):
    return {window for window, records in world.promises.history.acknowledged.items() if records}


@pytest.mark.parametrize("wiped", [None, 0, 1], ids=["no fault", "owner wiped", "mate wiped"])
def test_copies_that_come_in_four_windows_are_stored_once_and_before_the_close(any_backlog_is_large, wiped):
    async def script(world, clients, window, old):
        history, machines = world.promises.history, list(world.machines.values())
        start = (window.slot - 10) * 30
        for relay in range(4):
            assert await clients.send(machines[relay % 3].node, from_relay(relay, old))
            assert (await clients.query(machines[0].node, start, start + 30, False)).messages == len(old)
            await asyncio.sleep((window.slot - 3 + relay) * 30 + 5 - clients.now())
        await asyncio.sleep(15)
        ahead = {digest for digest, (copy, _) in machines[0].platter.objects.items() if copy.kind == "late"}
        assert len(ahead) == 1 and history.page.closed < window.slot
        if wiped is not None:
            victim = named(world, machines[0].node.calendar.owners(window)[wiped])
            world.promises.faulty.add(victim.name)
            world.promises.spoiled.add(victim.name)
            world.stop(victim)
            victim.platter = Platter()
            world.start(victim)
        await asyncio.sleep(60)
        await converge(world)
        assert {each: seal.records for each, seal in history.seals.items() if seal.records} == {window: len(old)}
        assert {part.digest for part in history.seals[window].parts} == ahead
        assert history.newest[start + 30].messages == len(old)

    perform(script)


def test_a_small_backlog_does_not_wait():
    async def script(world, clients, window, old):
        assert await clients.send(world.ready()[0], old)
        assert filled(world) == {Window(0, window.slot - 4)}

    perform(script)


def test_nor_do_recent_lines_or_those_whose_sender_has_not_allowed_it(any_backlog_is_large):
    async def script(world, clients, window, old):
        assert await clients.send(world.ready()[0], [clients.line(clients.now() - 100)])
        assert await clients.send(world.ready()[0], old, may_collect=False)
        assert filled(world) == {Window(0, window.slot - 4)}

    perform(script)


def test_a_full_window_slows_backlog_only_until_the_next_one_collects(any_backlog_is_large, monkeypatch):
    async def script(world, clients, window, old):
        node = world.ready()[0]
        assert await clients.send(node, old[:20]) and not await clients.send(node, old[20:])
        assert await world.ask(node, lambda: asyncio.sleep(0, node.keeper.intake.is_full_of_backlog))
        await asyncio.sleep(window.slot * 30 + 1 - clients.now())
        assert not await world.ask(node, lambda: asyncio.sleep(0, node.keeper.intake.is_full_of_backlog))
        assert await clients.send(node, old[20:])
        assert filled(world) == {window, Window(0, window.slot + 4)}

    monkeypatch.setattr(tallies, "LAST_WINDOW_BYTES_A_SECOND", 0)
    monkeypatch.setattr(tallies, "LEAST_LAST_WINDOW_BYTES", 100)
    perform(script)


def test_it_slows_backlog_that_may_not_be_collected_until_it_closes(monkeypatch):
    async def script(world, clients, window, old):
        node = world.ready()[0]
        assert [await clients.send(node, some, may_collect=False) for some in (old[:20], old[20:])] == [True, False]
        assert await world.ask(node, lambda: asyncio.sleep(0, node.keeper.intake.is_full_of_backlog))
        await asyncio.sleep(35)
        assert not await world.ask(node, lambda: asyncio.sleep(0, node.keeper.intake.is_full_of_backlog))

    monkeypatch.setattr(tallies, "LAST_WINDOW_BYTES_A_SECOND", 0)
    monkeypatch.setattr(tallies, "LEAST_LAST_WINDOW_BYTES", 100)
    perform(script)


def test_backlog_goes_no_further_when_the_collecting_windows_crew_is_lost(any_backlog_is_large):
    async def script(world, clients, window, old):
        assert await clients.send(world.ready()[0], old[:1])
        for name in world.ready()[0].calendar.crew(window)[:2]:
            world.promises.faulty.add(name)
            world.stop(named(world, name))
        await asyncio.sleep(20)
        assert await clients.send(world.ready()[0], old[1:])
        assert max(filled(world)) == window and len(filled(world)) == 2
        assert world.promises.history.page.last_used == window.slot

    perform(script, nodes=6)


@pytest.mark.parametrize("first", [0, QUICK_SEEDS[0], UPHEAVAL_SEEDS[0], FIRST_RETUNED_SEED])
def test_the_promises_hold_when_every_backlog_is_collected(any_backlog_is_large, monkeypatch, first):
    monkeypatch.setattr(backlog, "LEAST_STORING_S", 1)
    for seed in range(first, first + 4):
        print("seed", seed)
        world_for(seed).run(play)
