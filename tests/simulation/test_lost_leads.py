"""The lead is killed, paused or cut off at each call that it makes, from its claim to the end of its reissue."""

import asyncio
import contextlib
import itertools
import json

import pytest

from shoal.refresh.lead.schedule import turn
from shoal.refresh.lead.scheduler import LEADING
from shoal.windows.settings import Settings
from tests.simulation.clients import Clients
from tests.simulation.convergence import converge
from tests.simulation.history import counted_in
from tests.simulation.ledger import LedgerLink
from tests.simulation.network import Links
from tests.simulation.weather import in_force
from tests.simulation.world import World

EVERY_S = 16
SETTINGS = Settings(lanes=3, window_s=EVERY_S, every_s=EVERY_S, horizon_s=EVERY_S)
MOST_ADDED_S = 4
CALLS_OF_DUTIES = "Probe", "Append", "Save", "Forward"


@contextlib.contextmanager
def killed(world, machine):
    world.stop(machine)
    yield


@contextlib.contextmanager
def paused(world, machine):
    machine.node.paused = True
    yield
    machine.node.resume()


def cut_off(world, machine):
    """It keeps the ledger, so it can still claim and publish."""
    pairs = {pair for other in world.listed() for pair in ((machine, other), (other, machine))}
    return in_force(world.weather.cuts, pairs)


def trial(monkeypatch, fault, step):
    """Gives the lag of the range whose lead meets the fault, and whether it got as far as that step."""

    async def script(world):
        await asyncio.sleep(35)  # past every allowance for starting up
        clients, history = Clients(world), world.promises.history
        end, names = SETTINGS.end_after(int(world.wall()) + 6), [each.name for each in world.listed()]
        lead = min(world.listed(), key=lambda each: turn(each.name, names, end // EVERY_S))
        other = next(each.node for each in world.listed() if each is not lead)
        await asyncio.sleep(end - 5 - world.wall())
        lines = [clients.line(ts) for ts in (end - 6.0, end - 7.0, end - EVERY_S - 5.0)]
        assert await clients.send(other, lines)
        faults, moments = contextlib.ExitStack(), set()

        def strike():
            world.promises.faulty.add(lead.name)
            faults.enter_context(fault(world, lead))

        def note_call(node):
            """Calls that are made together are one step."""
            if node is lead.node and node.lead._state.find("claim", *LEADING) and world.loop.now not in moments:
                moments.add(world.loop.now)
                if len(moments) == step:
                    world.loop.after(0, strike)

        def ask_ledger(link, operation, ask=LedgerLink._call):
            note_call(link._node)
            return ask(link, operation)

        def call(links, name, request, call=Links.call):
            if type(request).__name__ not in CALLS_OF_DUTIES:
                note_call(links.node)
            return call(links, name, request)

        with monkeypatch.context() as watched, faults:
            watched.setattr(LedgerLink, "_call", ask_ledger)
            watched.setattr(Links, "call", call)
            while history.head.done < end:
                await asyncio.sleep(0.05)
            lag_s = world.wall() - end
            await asyncio.sleep(end + EVERY_S - 1 - world.wall())
            late = json.loads(lines[-1])["id"]
            assert late in counted_in(history.newest[end - EVERY_S])
        await converge(world)
        assert [each.messages for each in history.results.values() if each.end == end] == [2]
        return lag_s, len(moments) >= step

    return World(0, SETTINGS, 4).run(script)


@pytest.mark.parametrize("fault", [killed, paused, cut_off])
def test_one_version_is_published_soon_whenever_the_lead_is_lost(fault, monkeypatch):
    usual_s, _ = trial(monkeypatch, fault, step=0)
    for step in itertools.count(1):
        lag_s, was_struck = trial(monkeypatch, fault, step)
        if not was_struck:
            break
        assert lag_s < usual_s + MOST_ADDED_S, step
    assert step > 20
