"""Tells the cluster when a listener cannot hear, so that its status says so."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path

import xxhash

from shoal.client.cluster import Cluster
from shoal.node.listeners import LONGEST_RELAY, LONGEST_TROUBLE, REPORT_LASTS_S, ListenerReport
from shoal.runtime.errors import CommandError

LOOK_EVERY_S = 1.0
REPEAT_S = REPORT_LASTS_S / 4


async def keep_reporting(directory: Path, relay: str, trouble: Callable[[], str | None]) -> None:
    """Reports each change, and repeats a trouble while it lasts. The delivery says when the cluster is out of reach."""
    told: str | None = ""  # unlike any state, so a new run clears what the last one reported
    told_at, node = 0.0, xxhash.xxh32_intdigest(relay.encode())  # one node, so that its metric clears too
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        if (now := trouble()) != told or (now and time.monotonic() - told_at > REPEAT_S):
            report = ListenerReport(relay[:LONGEST_RELAY], now and now[:LONGEST_TROUBLE])
            with contextlib.suppress(CommandError):
                async with Cluster.open(directory) as cluster:
                    await cluster.request("POST", "/v1/listeners", json=report, prefer=node, patience_s=REPEAT_S)
                told, told_at = now, time.monotonic()
