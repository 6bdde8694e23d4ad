"""Finds a node that still answers, but gets to run so seldom that every seat waits for it."""

import asyncio
import statistics
import time

from shoal.refresh.plan import Plan, branches
from shoal.windows.ports import Call, Handlers, Network
from shoal.windows.tasks import or_none, together

CHECK_EVERY_S = 0.5
SAMPLE_S = 0.5
NAP_S = 0.01
SLOW_SHARE = 0.5
USUAL_SHARE = 0.1


class AskStalls(Call[dict[str, float]]):
    """The share of the next moment in which each of these seats' hosts cannot run. The first is the one being asked."""

    hosts: list[str]
    root: int
    seats: list[int]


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

    async def _stalls(self, call: AskStalls) -> dict[str, float]:
        async def own() -> dict[str, float]:
            return {call.hosts[call.seats[0]]: await _stalled_share()}

        async def ask(seats: list[int]) -> dict[str, float]:
            asking = self._network.call(call.hosts[seats[0]], AskStalls(call.hosts, call.root, seats))
            return await or_none(asking) or {}

        answers = await together([own(), *map(ask, branches(len(call.hosts), call.root, call.seats))])
        return {host: share for answer in answers for host, share in answer.items()}

    async def straggler(self, plan: Plan, seats: list[int]) -> str:
        """Waits until a host other than the lead stalls while most do not. When all are starved, none is better."""
        while True:
            await asyncio.sleep(CHECK_EVERY_S)
            shares = await self._stalls(AskStalls(plan.hosts, plan.root, seats))
            worst = max(shares, key=shares.__getitem__)
            stands_out = shares[worst] > SLOW_SHARE and statistics.median(shares.values()) < USUAL_SHARE
            if stands_out and worst != plan.hosts[plan.root]:
                return worst
