"""Fetches what is left of a cluster's unsealed windows."""

from collections.abc import Callable
from http import HTTPStatus

from shoal.client.cluster import Cluster, Refused
from shoal.refresh.expiry_answer import Expiry, UnsealedWindow


async def salvage(cluster: Cluster, take: Callable[[bytes], object]) -> list[UnsealedWindow]:
    """`take` gets the JSON Lines of one slot at a time, so that a long outage need not fit in memory.

    The windows are then written off. That deletes nothing, so they can be salvaged again.
    """
    windows = (await cluster.get("/v1/expiry", Expiry)).unsealed
    for start, end in sorted({(window.start, window.end) for window in windows}):
        take(await cluster.request("GET", "/v1/salvage", params={"from": start, "to": end}))
    if starts := sorted({window.start for window in windows if not window.written_off}):
        try:
            await cluster.request("POST", "/v1/salvaged", json={"starts": starts})
        except Refused as refusal:
            if refusal.status != HTTPStatus.NOT_FOUND:  # the node is of the last release
                raise
    return windows
