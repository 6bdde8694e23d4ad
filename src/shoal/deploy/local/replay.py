"""Drives a temporary cluster through a recording: send it all, move the clock, read the result."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import NoReturn, TypeVar

import msgspec

from shoal.client.cluster import Cluster
from shoal.client.results import published, queried
from shoal.deploy.local.cluster import LocalCluster
from shoal.node.status import Cause, Status
from shoal.refresh.result import Result
from shoal.runtime.errors import CommandError
from shoal.runtime.tasks import first_done
from shoal.runtime.terminal import harmless
from shoal.windows.settings import Settings

T = TypeVar("T")

STALLS: set[Cause] = {"disks_full", "ledger_full", "windows_not_closing", "refresh_failing"}
CHECK_EVERY_S, STALLED_CHECKS = 5.0, 6


def drive(local: LocalCluster, work: Callable[[Cluster], Awaitable[T]]) -> T:
    """Runs `work` against the cluster, and gives up if a node dies or the cluster stalls: nobody would mend it."""

    async def run() -> T:
        async with Cluster.connect(local.urls, local.tokens["admin"]) as cluster:
            working = asyncio.ensure_future(work(cluster))
            try:
                await first_done(working, _until_dead(local), _until_stalled(cluster))
                return working.result()
            finally:
                await asyncio.wait([working])

    return asyncio.run(run())


async def _until_dead(local: LocalCluster) -> NoReturn:
    while True:
        local.require_alive(*local.processes)
        await asyncio.sleep(0.25)


async def _until_stalled(cluster: Cluster) -> NoReturn:
    """A node that is busy may seem down for a while, so only lasting troubles of the other kinds count."""
    stalled_checks = 0
    while True:
        await asyncio.sleep(CHECK_EVERY_S)
        status = msgspec.json.decode(await cluster.request("GET", "/v1/status", patience_s=math.inf), type=Status)
        stalled_checks = stalled_checks + 1 if any(trouble.cause in STALLS for trouble in status.troubles) else 0
        if stalled_checks == STALLED_CHECKS:
            raise CommandError(f"the cluster has stalled. {status.summary}")


async def whole_result(cluster: Cluster, settings: Settings, start: int, end: int) -> Result:
    """Closes the range and returns its result: the published one if the range is one refresh, or else a query's."""
    await cluster.request("POST", "/v1/clock", json={"now": end + settings.grace_s}, patience_s=math.inf)
    if is_one_refresh(settings, start, end):
        result = msgspec.json.decode(await published(cluster, 1, math.inf), type=Result)
        if result.failure:
            raise CommandError(harmless(f"the range could not be analysed: {result.failure}"))
        if all(window.state == "sealed" for window in result.coverage.windows):
            return result
    result = msgspec.json.decode(await queried(cluster, {"from": start, "to": end}, math.inf), type=Result)
    result.version = 1
    return result


def is_one_refresh(settings: Settings, start: int, end: int) -> bool:
    return settings.every_s == settings.horizon_s == end - start and end % settings.every_s == 0
