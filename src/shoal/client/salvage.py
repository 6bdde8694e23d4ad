"""Fetches what is left of a cluster's unsealed windows."""

from collections.abc import Callable

from shoal.client.cluster import Cluster
from shoal.refresh.lead.expiry import Expiry, UnsealedWindow


async def salvage(cluster: Cluster, take: Callable[[bytes], object]) -> list[UnsealedWindow]:
    """`take` gets the JSON Lines of one slot at a time, so that a long outage need not fit in memory."""
    windows = (await cluster.get("/v1/expiry", Expiry)).unsealed
    for start, end in sorted({(window.start, window.end) for window in windows}):
        take(await cluster.request("GET", "/v1/salvage", params={"from": start, "to": end}))
    return windows
