"""Drives a temporary cluster through a recording: send it all, move the clock, read the result."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from shoal.client.cluster import Cluster
from shoal.client.results import published, queried
from shoal.deploy.local.cluster import LocalCluster
from shoal.refresh.result import Result
from shoal.windows.settings import Settings

T = TypeVar("T")


def drive(local: LocalCluster, work: Callable[[Cluster], Awaitable[T]]) -> T:
    """Runs `work` against the cluster, and gives up as soon as a node dies: nothing would start it again."""

    async def run() -> T:
        async with Cluster.connect(local.urls, local.tokens["admin"]) as cluster:
            working = asyncio.ensure_future(work(cluster))
            try:
                while not working.done():
                    local.require_alive(*local.processes)
                    await asyncio.wait([working], timeout=0.25)
                return working.result()
            finally:
                working.cancel()
                await asyncio.wait([working])

    return asyncio.run(run())


async def whole_result(cluster: Cluster, settings: Settings, start: int, end: int) -> Result:
    """Closes the range and returns its result: the published one if the range is one refresh, or else a query's."""
    await cluster.request("POST", "/v1/clock", json={"now": end + settings.grace_s}, patience_s=math.inf)
    if is_one_refresh(settings, start, end):
        result = msgspec.json.decode(await published(cluster, 1, math.inf), type=Result)
        if all(window.state == "sealed" for window in result.coverage.windows):
            return result
    result = msgspec.json.decode(await queried(cluster, {"from": start, "to": end}, math.inf), type=Result)
    result.version = 1
    return result


def is_one_refresh(settings: Settings, start: int, end: int) -> bool:
    return settings.every_s == settings.horizon_s == end - start and end % settings.every_s == 0
