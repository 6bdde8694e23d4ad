"""A node's idea of the time, on the simulator's cluster."""

import asyncio

import pytest

from shoal.windows.settings import Settings
from tests.simulation.faults import in_force
from tests.simulation.weather import Storm
from tests.simulation.world import World


@pytest.mark.parametrize("wrong_by_s", [0, 90, -90])
def test_answers_that_were_long_on_their_way_do_not_set_the_clock_back(wrong_by_s):
    async def script(world):
        machine, *_ = world.machines.values()
        machine.skew_s = wrong_by_s
        await asyncio.sleep(35)
        with in_force(world.weather.replies, Storm(None, ("Probe",), longest_s=1.5, shortest_s=1.5)):
            for _ in range(20):
                await asyncio.sleep(0.25)
                assert machine.node.keeper.liveness.now() == pytest.approx(world.wall(), rel=0, abs=0.1)

    World(0, Settings(lanes=1), 5).run(script)
