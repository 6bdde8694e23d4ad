"""What a seed of the whole node stands for: a cluster's shape, then rounds of chat, casework and faults."""

import asyncio
from random import Random

from shoal.windows.settings import Settings
from tests.simulation import faults
from tests.simulation.disk import Platter
from tests.simulation.weather import in_force
from tests.simulation.whole.node import USUAL_STEP_S
from tests.simulation.whole.restoring import back_up, restore
from tests.simulation.whole.users import Analyst, Investigator, Relay, erase_somebody
from tests.simulation.whole.world import World

FIRST_WHOLE_SEED = 3_000_000
EVERY_S = 40
STEPS_A_SEAT = 40  # about so many in one refresh
PATIENCE_S = 400
STUCK = "the healed cluster did not converge"


def world_for(seed):
    random = Random(f"shape {seed}")
    retain_s = random.choice([2 * EVERY_S, 3600])
    settings = Settings(
        lanes=(nodes := random.choice([3, 4, 4, 5])) + random.choice([0, 0, 1]),
        window_s=random.choice([10, 20]),
        every_s=EVERY_S,
        horizon_s=EVERY_S,
        grace_s=random.choice([0.5, 2.0]),
        retain_s=retain_s,
        long_every_s=random.choice([0, 0, 2 * EVERY_S]),
        long_horizon_s=retain_s,
    )
    return World(seed, settings, nodes, reducers=random.choice([2, nodes]))


class Faults(faults.Faults):
    def __init__(self, world):
        super().__init__(world, alone=False)
        kinds = [self.crash, self.pause, self.partition, self.storm, self.lose_payloads, self.cut_ledger]
        kinds += [self.kill_children, self.freeze_children, self.slow_children, self.lag_watch, self.wipe]
        self._kinds = self._random.sample(kinds, self._random.randint(2, 5))

    async def strike_in_analysis(self):
        """At any of its steps: the node that has just taken it, the lead, or any other."""
        world, random = self._world, self._random
        await world.moment("step", EVERY_S)
        for _ in range(random.randrange(STEPS_A_SEAT * len(world.machines))):
            await world.moment("step", 0.05)
        lead = next((each for each in world.listed() if each.name == self._promises.history.head.lead), None)
        await self._strike(random.choice([world.last_to_step, world.last_to_step, lead, None]))

    async def strike(self):
        """Just after a write to the ledger, if one of that kind comes soon."""
        await self._world.moment(self._random.choice(["calendar", "head", "verdicts", "erasure", "case", "key"]), 5)
        await self._strike(None)

    async def _strike(self, machine):
        world, random = self._world, self._random
        machine = machine or random.choice(world.listed())
        kind = random.choice(self._kinds)
        world.tell(f"{kind.__name__} {machine}")
        world.done["faults"] += 1
        await kind(machine)
        world.tell(f"end of {kind.__name__} {machine}")

    async def lose_payloads(self, machine):
        with in_force(self._weather.requests, self._storm(machine, ("note", self._random.choice(["Poll", "note"])))):
            await self._while()

    async def kill_children(self, machine):
        machine.killed_children += 1

    async def freeze_children(self, machine):
        machine.frozen_children += 1
        await self._while()
        machine.frozen_children -= 1

    async def slow_children(self, machine):
        machine.step_s = self._random.choice([5, 30]) * USUAL_STEP_S
        await asyncio.sleep(self._random.uniform(1, 1.5 * EVERY_S))
        machine.step_s = USUAL_STEP_S

    async def wipe(self, machine):
        """Only ever the first machine's disk, since two bad disks in a crew may lose data."""
        self._world.stop(machine := next(iter(self._world.machines.values())))
        machine.platter = Platter()
        await self.crash(machine)


async def _while_chatting(world, relay, periods, *workers):
    """Each worker is a step and its mean gap. A step that is under way when the chat ends is finished."""

    async def repeat(step, mean_gap_s):
        while not (await asyncio.wait([time_is_up], timeout=world.random.expovariate(1 / mean_gap_s)))[0]:
            await step()

    time_is_up = asyncio.create_task(asyncio.sleep(periods * EVERY_S + 5 - world.wall() % EVERY_S))
    working = asyncio.gather(time_is_up, relay.chat(periods), *(repeat(*each) for each in workers))
    await _in_time(world, working, periods * EVERY_S)


async def _in_time(world, work, beyond_s=0):
    try:
        await asyncio.wait_for(work, PATIENCE_S + beyond_s)
    except TimeoutError:
        world.fail(STUCK, "a client is still without an answer")


async def _converge(world, analyst):
    """Every saved message gets counted, and nothing stays that was erased or has expired."""
    checker, settings, give_up_at = world.promises, world.settings, world.loop.now + PATIENCE_S
    expired_before = world.wall() - settings.retain_s - 2 * settings.horizon_s

    def complaints():
        if uncounted := checker.uncounted():
            yield "a saved message is in no range's newest version", uncounted
        yield from checker.leftovers(expired_before)

    while (complaint := next(complaints(), None)) or not await analyst.read_bans():
        if world.loop.now > give_up_at:
            world.fail(*complaint or (STUCK, "the ban list cannot be read"))
        await asyncio.sleep(10)
    world.done["expired messages"] = sum(each["ts"] < expired_before for each in checker.sent.values())


async def play(world):
    random, relay, analyst, investigator = world.random, Relay(world), Analyst(world), Investigator(world)

    async def erase():
        if len(world.promises.erasing) < 4:
            await erase_somebody(world, relay)

    async def work(periods):
        strikers = (Faults(world).strike_in_analysis, 1), (Faults(world).strike, random.choice([5, 30]))
        reads = (analyst.read_bans, 3), (investigator.search_once, 5), (investigator.query_once, 50)
        await _while_chatting(world, relay, periods, (analyst.decide_once, 4), (erase, 50), *reads, *strikers)
        world.tell("healed")

    await work(3)
    if world.seed % 3 == 0:
        await _converge(world, analyst)
        saved, possible = set(world.promises.saved), analyst.possible
        await _in_time(world, taking := asyncio.create_task(back_up(world)))
        await work(1)
        await _in_time(world, restore(world, *taking.result()))
        world.promises.saved, analyst.possible = saved, possible
    if not world.promises.erasing:
        await _in_time(world, erase())
    await work(1)
    await _converge(world, analyst)
