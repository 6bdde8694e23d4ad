"""While the ledger and most nodes are sound, those nodes acknowledge live records and publish every period.

It is judged by what relays and analysts get, under one upheaval at a time.
"""

import asyncio
import itertools
from random import Random

from shoal.runtime.tasks import first_value
from shoal.windows.settings import LEAST_LANES, Settings
from tests.simulation.clients import Clients
from tests.simulation.convergence import converge
from tests.simulation.upheavals import UPHEAVALS
from tests.simulation.world import World

LONGEST_SILENCE_S = 10
LONGEST_LAG_S = 20  # after the grace. A window whose crew is gone takes 5 s of that to be given up
PROMPT_S = 2  # less than it takes to find a node silent
RELAYS, LINES = 3, 16
SILENCE = "nothing was acknowledged for too long"
REFUSED = "a node that should carry on did not acknowledge at once"
UNPUBLISHED = "a period got no result in time"


def world_for(seed, nodes=None):
    random = Random(f"shape {seed}")
    nodes = nodes or random.choice([5, 6, 9, 12, 12, 18, 24])
    window_s, every_s = random.choice([(10, 20), (10, 10), (30, 30), (150, 150)])
    settings = Settings(lanes=max(nodes, LEAST_LANES), window_s=window_s, every_s=every_s, horizon_s=every_s)
    return World(seed, settings, nodes, zones=random.choice([0, 3]))


class Relays:
    """Each sends a batch for most lanes, waits for its answer, and goes to another node if that is a refusal."""

    def __init__(self, world):
        self._world, self._clients, self.acknowledged_at = world, Clients(world), []

    async def send(self, node, patience_s=30.0):
        lines = [self._clients.line(self._world.wall()) for _ in range(LINES)]
        return await first_value(self._clients.send(node, lines, patience_s), self._until_silent(node))

    async def _until_silent(self, node):
        """As Shoal's own senders do, it leaves a node that does not even answer for its health."""
        while not node.paused:
            await asyncio.sleep(1)
        await asyncio.sleep(1)
        return False

    async def run(self):
        async def relay():
            while True:
                nodes = [node for node in self._world.ready() if not (node.paused or node.keeper.view.is_aside)]
                if nodes and await self.send(self._world.random.choice(nodes)):
                    self.acknowledged_at.append(self._world.loop.now)
                await asyncio.sleep(self._world.random.uniform(0.5, 1.25))

        await asyncio.gather(*(relay() for _ in range(RELAYS)))

    def silence_s(self, since):
        times = [since, *(at for at in self.acknowledged_at if at > since), self._world.loop.now]
        return max(later - at for at, later in itertools.pairwise(times))


async def _require_results(world, since):
    settings, history = world.settings, world.promises.history
    for end in settings.ends(int(since), 1 << 62):
        await asyncio.sleep(end + settings.grace_s + LONGEST_LAG_S - world.wall())
        if end not in history.newest:
            world.fail(UNPUBLISHED, f"the one that ended at {end - world.wall() + world.loop.now:.0f}")


async def _require_service(world, relays, choices):
    """Each node of one of the sets takes records, without waiting for any node that is gone."""
    refusing = []
    for machines in choices:
        serving = [each for each in machines if not each.node.keeper.view.is_aside]
        answers = await asyncio.gather(*(relays.send(each.node, PROMPT_S) for each in serving))
        refusing.append([each for each in machines if each not in itertools.compress(serving, answers)])
    if all(refusing):
        world.fail(REFUSED, str(min(refusing, key=len)))


async def play(world, upheavals=None):
    """Gives the longest silence under each upheaval."""
    random, relays, silences_s = world.random, Relays(world), []
    await asyncio.sleep(random.uniform(31, 40))  # past every allowance for starting up
    sending = asyncio.create_task(relays.run())
    await asyncio.sleep(5)
    results = asyncio.create_task(_require_results(world, world.wall()))
    for upheaval in upheavals or random.choices(UPHEAVALS, k=2):
        world.tell(upheaval.__name__)
        began = world.loop.now
        with upheaval(world) as choices:
            await asyncio.sleep(random.uniform(15, 45))
            await _require_service(world, relays, choices)
        world.tell(f"end of {upheaval.__name__}")
        await asyncio.sleep(random.uniform(20, 30))
        silences_s.append(silence_s := relays.silence_s(began))
        if silence_s > LONGEST_SILENCE_S:
            world.fail(SILENCE, f"{silence_s:.1f} s, under {upheaval.__name__}")
    sending.cancel()
    results.cancel()
    await asyncio.sleep(world.settings.window_s * max(world.promises.history.page.last_used + 1, 0) - world.wall())
    await converge(world)
    return silences_s
