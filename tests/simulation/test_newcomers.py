"""Nodes that are added to the roster before they run."""

import asyncio
import functools

import pytest

from shoal.windows.placement import Roster
from tests.simulation.test_overload import perform, send_for


@pytest.mark.parametrize(("start_after_s", "has_gaps"), [(20, False), (60, True)])
def test_results_wait_a_little_for_new_nodes_to_start(start_after_s, has_gaps):
    async def script(world, clients):
        await send_for(world, clients, 6)
        calendar, machines = world.ready()[0].calendar, [world.new_machine(f"n{number}") for number in (3, 4, 5)]
        world.promises.faulty.update(machine.name for machine in machines)
        members = [machine.member for machine in machines]
        await calendar.update_roster(lambda roster: functools.reduce(Roster.joined_by, members, roster))
        await calendar.open([calendar.page.last_used + 1])
        await asyncio.sleep(start_after_s)
        for machine in machines:
            world.start(machine)
        await asyncio.sleep(30)
        assert any(result.coverage.unread for result in world.promises.history.results.values()) == has_gaps

    perform(script)
