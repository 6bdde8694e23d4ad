"""One node fails at a time in a cluster large enough for hubs, each in the middle of its turn as one.

No call says whose turn it is, so this file works that out as the nodes do.
"""

import asyncio

from shoal.runtime.grid import Grid
from shoal.windows.keeper import GAP_UNIT_S, LONGEST_GAP_S
from shoal.windows.save.routing import TURN_GAPS
from tests.promises import network

NODES = 18  # three rows of five, and a short one, which borrows some of its hubs


async def _hub_at_work(stage):
    """Returns as the turn ends, when the hub passes on its row's records and has answered for none."""
    grid, seat = Grid.of(len(stage.nodes)), stage.random.randrange(len(stage.nodes))
    assert grid.width < grid.size, "this cluster is too small to have hubs"
    turn_s = TURN_GAPS * min(GAP_UNIT_S * (grid.width + len(grid.column(0)) - 2) ** 2, LONGEST_GAP_S)
    await stage.at(grid.width * turn_s, (seat % grid.width + stage.random.uniform(0.8, 1.2)) * turn_s)
    return stage.nodes[seat]


async def killed_and_paused(stage):
    hub = await _hub_at_work(stage)
    hub.kill()
    hub.wipe()
    hub.start()
    stage.note(f"killed the hub {hub.name}, and started it on an empty disk")
    await stage.healthy()

    hub = await _hub_at_work(stage)
    hub.pause()
    stage.note(f"paused the hub {hub.name}")
    await stage.carries_on()
    hub.resume()
    stage.note(f"resumed {hub.name}")


async def killed_paused_and_cut_off(stage):
    await killed_and_paused(stage)
    await stage.healthy()

    hub = await _hub_at_work(stage)
    await asyncio.to_thread(network.isolate, hub, stage.others(hub))
    stage.note(f"cut off the hub {hub.name}")
    await stage.carries_on()
    network.heal([hub])
    stage.note("healed")
