"""Who is marked away."""

import asyncio
import contextlib

import pytest

from tests.simulation.stage import perform
from tests.simulation.weather import in_force


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("cut_s", [16, 20, 23])
def test_nodes_that_return_from_a_cut_mark_nobody_whose_link_has_yet_to_come_back(size, cut_s):
    async def script(stage):
        machines = list(stage.world.machines.values())
        region, rest = machines[:size], machines[size:]
        stage.blame(*region)
        cuts = {pair for one in region for other in rest for pair in ((one, other), (other, one))}
        with in_force(stage.world.weather.cuts, cuts), contextlib.ExitStack() as ledgers:
            for machine in region:
                ledgers.enter_context(stage.without_ledger(machine))
            await asyncio.sleep(cut_s)
            assert set(rest[0].node.calendar.page.away) == {machine.name for machine in region}
        marked = set()
        for _ in range(300):
            await asyncio.sleep(0.05)
            marked.update(rest[0].node.calendar.page.away)
        assert marked <= {machine.name for machine in region} and not rest[0].node.calendar.page.away
        await stage.close()

    perform(script, nodes=6)
