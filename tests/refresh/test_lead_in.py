"""What is done before a slot starts and before it closes, on the simulator's wall clock."""

import asyncio

import pytest

from shoal.refresh.lead.schedule import turn
from shoal.windows.settings import Settings
from tests.simulation.clients import Clients
from tests.simulation.convergence import converge
from tests.simulation.world import World

EVERY_S = 30
SETTINGS = Settings(lanes=3, window_s=EVERY_S, every_s=EVERY_S, horizon_s=EVERY_S)


def perform(script):
    async def play(world):
        await asyncio.sleep(35)  # past every allowance for starting up
        await script(world, (int(world.wall()) // EVERY_S + 2) * EVERY_S)
        await converge(world)

    World(0, SETTINGS, 4).run(play)


@pytest.mark.parametrize("killed_at_s", [None, -0.1, 0.2])
def test_a_refresh_has_a_live_lead_before_its_last_slot_closes(killed_at_s):
    async def script(world, end):
        history, names = world.promises.history, [machine.name for machine in world.listed()]
        lead = min(world.listed(), key=lambda machine: turn(machine.name, names, end // EVERY_S))
        if killed_at_s is not None:
            await asyncio.sleep(end + killed_at_s - world.wall())
            world.promises.faulty.add(lead.name)
            world.stop(lead)
        await asyncio.sleep(end + SETTINGS.grace_s - 0.1 - world.wall())
        assert history.head.done < history.head.claimed_for == end
        assert (history.head.lead == lead.name) == (killed_at_s is None)
        assert history.page.closed + 1 < SETTINGS.slot(end)

    perform(script)


def test_a_slot_is_opened_ahead_only_while_records_flow():
    async def script(world, end):
        clients, history = Clients(world), world.promises.history
        while world.wall() < end - 2:
            assert await clients.send(world.ready()[0], [clients.line(world.wall())])
            await asyncio.sleep(0.5)
        assert history.page.was_opened(SETTINGS.slot(end))
        await asyncio.sleep(2 * EVERY_S)
        assert not history.page.was_opened(SETTINGS.slot(end) + 1)

    perform(script)
