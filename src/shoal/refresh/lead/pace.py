"""Finds a node that still answers, but gets to run so seldom that every seat waits for it."""

import asyncio
import statistics
import time

from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.work.plan import Plan
from shoal.runtime.network import Call, Handlers, Network

CHECK_EVERY_S = 1.0
SAMPLE_S = 0.5
NAP_S = 0.02
SLOW_SHARE = 0.5
SAMPLES_IN_A_ROW = 3
USUAL_SHARE = 0.1


class AskStalls(Call[list[tuple[str, float]]]):
    """Each of the route's nodes that answers, with the share of the next moment in which it cannot run."""

    route: Route


async def _stalled_share() -> float:
    """A nap that overruns is a stall, unless this process had the core meanwhile."""
    loop, passed_s, stalled_s = asyncio.get_running_loop(), 0.0, 0.0
    while passed_s < SAMPLE_S:
        started, cpu_s = loop.time(), time.process_time()
        await asyncio.sleep(NAP_S)
        passed_s += (took_s := loop.time() - started)
        stalled_s += max(0.0, took_s - NAP_S - (time.process_time() - cpu_s))
    return stalled_s / passed_s


class Pace:
    def __init__(self, network: Network) -> None:
        self.handlers: Handlers = {AskStalls: self._stalls}
        self._network = network

    async def _stalls(self, call: AskStalls) -> list[tuple[str, float]]:
        own, theirs = await asyncio.gather(_stalled_share(), ask_the_rest(self._network, call.route, AskStalls))
        return [(call.route.asked, own), *theirs]

    async def straggler(self, plan: Plan) -> str:
        """Waits until a host other than the lead stalls while most do not. When all are starved, none is better.

        Among hundreds of machines one is often stalled for a moment, so the same host must stand out several times.
        """
        suspects: list[str] = []
        while len(suspects) < SAMPLES_IN_A_ROW:
            await asyncio.sleep(0 if suspects else CHECK_EVERY_S)
            shares = dict(await self._stalls(AskStalls(Route.from_root(plan.hosts, plan.root))))
            worst = max(shares, key=shares.__getitem__)
            stands_out = shares[worst] > SLOW_SHARE and statistics.median(shares.values()) < USUAL_SHARE
            is_suspect = stands_out and worst != plan.hosts[plan.root]
            suspects = [name for name in (*suspects, worst) if is_suspect and name == worst]
        return suspects[0]
