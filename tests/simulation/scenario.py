"""What a seed stands for: a cluster's shape, then rounds of traffic and faults, each followed by healing."""

import asyncio
from random import Random

from msgspec.structs import replace

from shoal.runtime.grid import DIRECT_UP_TO
from shoal.windows.settings import Settings
from tests.simulation.clients import Clients
from tests.simulation.convergence import converge, recover
from tests.simulation.faults import Faults
from tests.simulation.world import EPOCH, World

FIRST_LARGE_SEED = 1_000_000
FIRST_PROGRESS_SEED = 2_000_000  # see progress.py
UPHEAVAL_SEEDS = range(250_000, 500_000)  # in each million, these also have faults that strike many nodes at once
FIRST_RETUNED_SEED = 500_000  # in each million, seeds from here on also change the settings
QUICK_SEEDS = range(200_000, 250_000)  # in each half million, these have ten or more ranges that overlap


def world_for(seed):
    random = Random(f"shape {seed}")
    window_s = random.choice([2, 4, 4, 8])
    every_s = window_s * random.choice([1, 2, 3] if window_s > 2 else [2, 4])
    horizon_s = random.choice([every_s, every_s, 2 * every_s, window_s])
    if seed % FIRST_RETUNED_SEED in QUICK_SEEDS:
        window_s = random.choice([2, 4])
        every_s, horizon_s = 4, 40 + window_s * random.choice([0, 0, 1, 2])
    settings = Settings(
        lanes=random.randint(1, 4),
        window_s=window_s,
        every_s=every_s,
        horizon_s=horizon_s,
        grace_s=random.choice([0.0, 0.5, 2.0]),
        retain_s=random.choice([horizon_s, 3 * horizon_s, 3600, 3600]),
        alias_s=random.choice([None, 20]),
        clock=float(EPOCH) if random.random() < 0.3 else None,
    )
    nodes, analysis_s = random.choice([3, 3, 4, 4, 5, 6]), random.choice([0.05, 0.05, 2.0])
    if seed >= FIRST_LARGE_SEED:  # with full rows, with a short one, or one node away from having rows at all
        nodes = DIRECT_UP_TO + random.choice([0, 1, 1, 2, 4, 5, 10])
        settings = replace(settings, lanes=random.choice([7, 12, nodes]))
    world = World(seed, settings, nodes, analysis_s)
    world.is_retuned = seed % FIRST_LARGE_SEED >= FIRST_RETUNED_SEED
    world.has_upheavals = seed % FIRST_LARGE_SEED in UPHEAVAL_SEEDS
    return world


async def _keep_starting(world, work, mean_gap_s, for_s):
    """Starts `work` at random moments, without waiting for it, and ends when all of it has."""
    until, started = world.loop.now + for_s, []
    while world.loop.now < until:
        await asyncio.sleep(world.random.expovariate(1 / mean_gap_s))
        started.append(asyncio.create_task(work()))
    await asyncio.gather(*started)


async def _one_after_another(world, for_s):
    """As in a rolling restart: once a node has recovered, the next fault counts as the only one, bad disk or not."""
    until = world.loop.now + for_s
    while world.loop.now < until:
        await Faults(world, alone=True, only_restarts=True).strike()
        await recover(world)


def _retunings(world, clients, for_s):
    if world.is_retuned:
        yield _keep_starting(world, Faults(world, alone=False).retune, world.random.choice([3, 8, 15]), for_s)
        yield _keep_starting(world, clients.look_far_back_once, 2, for_s + 5)
        yield _keep_starting(world, clients.backlog_once, 2, for_s + 5)


async def _upheaval(world, within_s):
    await asyncio.sleep(world.random.uniform(0, within_s))
    await Faults(world, alone=False).upheaval(None)


async def _drive_clock(world, clients):
    while True:
        await asyncio.sleep(1)
        await clients.tick_once()


async def play(world):
    random, clients = world.random, Clients(world)
    crowd = max(1, len(world.founders) // 4)  # so that several senders meet at a hub
    if world.settings.clock is not None:
        world.loop.outside.start(_drive_clock(world, clients))
    for number in range(random.choice([1, 1, 2]) + world.is_retuned):
        whom, for_s = random.choices(["one node", "any nodes", "each in turn"], [3, 5, 2])[0], random.uniform(15, 45)
        whom = "any nodes" if world.has_upheavals and not number else whom
        world.tell(f"a round of faults, on {whom}")
        await asyncio.gather(
            _one_after_another(world, for_s)
            if whom == "each in turn"
            else _keep_starting(world, Faults(world, whom == "one node").strike, random.choice([1.5, 3, 6]), for_s),
            _keep_starting(world, clients.relay_once, random.choice([0.4, 1, 3]) / crowd, for_s + 5),
            _keep_starting(world, clients.backlog_once, random.choice([5, 20]), for_s + 5),
            _keep_starting(world, clients.own_once, random.choice([0.3, 3]), for_s + 5),
            _keep_starting(world, clients.analyse_once, 1.5, for_s + 5),
            *_retunings(world, clients, for_s),
            *([_upheaval(world, for_s)] if world.has_upheavals and whom == "any nodes" else []),
        )
        if random.random() < 0.3:
            await Faults(world, alone=False).outage()
            await _keep_starting(world, clients.backlog_once, 2, 10)
        world.tell("healed")
        await converge(world)
