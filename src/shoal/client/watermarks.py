"""Tells a cluster how far relays have been delivered. That only informs coverage, so a failure stops nothing."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable, Iterable, Sequence

import msgspec
import numpy as np

from shoal.client.cluster import Cluster
from shoal.records.parse import parse
from shoal.records.receipt import Receipt
from shoal.records.watermark import LONGEST_RELAY, MOST_RELAYS, Watermark, Watermarks, WatermarksTaken
from shoal.runtime.errors import CommandError

LOOK_EVERY_S = 0.1
SAY_EVERY_S = 1.0  # a node takes a late record for a repeat if it has been vouched for, so it should know soon
REPEAT_EVERY_S = 60.0  # for nodes that have lost what they were told
PATIENCE_S = 3.0


class Voucher:
    """Keeps to one node. If just one takes the relays' records, that is the one to `prefer`."""

    def __init__(self, cluster: Cluster, prefer: int | None = None) -> None:
        self._cluster, self._prefer = cluster, random.getrandbits(16) if prefer is None else prefer
        self.window_s: int | None = None  # once the cluster has answered

    async def say(self, watermarks: Sequence[Watermark]) -> bool:
        """Whether the cluster took them. A node of release 0.4.0 takes none."""
        fit = [each for each in watermarks if len(each.relay) <= LONGEST_RELAY][:MOST_RELAYS]
        with contextlib.suppress(CommandError, msgspec.DecodeError, UnicodeError):
            if fit:
                answer = await self._cluster.request(
                    "POST", "/v1/watermarks", json=Watermarks(fit), prefer=self._prefer, timeout_s=PATIENCE_S
                )
                self.window_s = msgspec.json.decode(answer, type=WatermarksTaken).window_s
            return True
        return False

    async def keep_saying(self, current: Callable[[], Sequence[Watermark]]) -> None:
        """Says them at once when one passes the end of a slot, and otherwise from time to time."""
        said: Sequence[Watermark] = ()
        said_at, rest_s = -math.inf, SAY_EVERY_S
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            now, since_s = current(), time.monotonic() - said_at
            is_due = since_s > (REPEAT_EVERY_S if now == said else SAY_EVERY_S) or self._slots(now) != self._slots(said)
            if now and is_due:
                said_at = time.monotonic()
                if await self.say(now):
                    said, rest_s = now, SAY_EVERY_S
                else:
                    await asyncio.sleep(rest_s)
                    rest_s = min(2 * rest_s, REPEAT_EVERY_S / 4)

    def _slots(self, watermarks: Iterable[Watermark]) -> list[float]:
        return [float(each.before) // (self.window_s or math.inf) for each in watermarks]


def latest_times(lines: bytes, receipt: Receipt) -> dict[str, float]:
    """The time of each relay's latest record that was saved, of these JSON Lines."""
    parsed = parse(lines)
    parsed = parsed.only(~np.isin(parsed.rows["line"], [each.line for each in receipt.rejected]))
    latest = np.zeros(len(parsed.relay_names))
    np.maximum.at(latest, parsed.rows["relay"], parsed.ts)
    return {relay: ts for relay, ts in zip(parsed.relay_names, latest.tolist(), strict=True) if relay and ts}


def move_on(times: dict[str, float], more: dict[str, float]) -> None:
    """Keeps the later time for each relay, for as many relays as a cluster takes watermarks of."""
    for relay, ts in more.items():
        if relay in times or len(times) < MOST_RELAYS:
            times[relay] = max(ts, times.get(relay, ts))
