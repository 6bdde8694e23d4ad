"""Tells a cluster how far relays have been delivered. That only informs coverage, so a failure stops nothing."""

import asyncio
import contextlib
import math
import os
import random
import re
import socket
import time
from collections.abc import Callable, Iterable, Sequence
from http import HTTPStatus
from pathlib import Path

import msgspec
import xxhash

from shoal.client.cluster import Cluster, Refused
from shoal.records.watermark import LONGEST_RELAY, MOST_RELAYS, DeliveryGap, Watermark, Watermarks, WatermarksTaken
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import note

LOOK_EVERY_S = 0.1
SAY_EVERY_S = 1.0  # a node takes a late record for a repeat if it has been vouched for, so it should know soon
REPEAT_EVERY_S = 15.0  # for nodes that have lost what they were told, and to show that the feed still runs
PATIENCE_S = 3.0


def source_name(label: str, identity: str) -> str:
    name = re.sub(r"[^\w.-]", "_", label)[:40]
    return f"{name}-{xxhash.xxh32_hexdigest(identity.encode(errors='surrogateescape'))}"


def source_of_log(path: Path) -> str:
    return source_name(path.name, f"{socket.gethostname()} {path}")


def sources_of_file(file: str) -> set[str]:
    """Those that it is the log of, or a rotated log of, to go by its name."""
    path = Path(os.path.abspath(file))
    return {source_of_log(path.parent / path.name[: end.start()]) for end in re.finditer(r"[._-]|$", path.name)}


class Voucher:
    """Keeps to one node. If just one takes the relays' records, that is the one to `prefer`.

    A feed gives the time at which it `started`, and is told of each answer, before any later watermark is made.
    """

    def __init__(
        self,
        cluster: Cluster,
        prefer: int | None = None,
        started: Callable[[], float] | None = None,
        on_answer: Callable[[WatermarksTaken], None] = lambda _: None,
    ) -> None:
        self._cluster, self._prefer = cluster, random.getrandbits(16) if prefer is None else prefer
        self._feed_started, self._started, self._on_answer = started, time.time(), on_answer
        self._last_refusal = ""
        self.window_s: int | None = None  # once the cluster has answered

    async def begin(self, wants_gaps: bool = False, timeout_s: float = PATIENCE_S) -> list[DeliveryGap] | None:
        """As the first records are sent. It gives None if the cluster does not answer."""
        with contextlib.suppress(CommandError, msgspec.DecodeError, UnicodeError):
            taken = await self._post(Watermarks([], wants_gaps=wants_gaps), timeout_s)
            self._started = max(self._started, taken.restored_at or 0)  # this clock may be slow
            return taken.gaps
        return None

    async def say(self, watermarks: Sequence[Watermark], timeout_s: float = PATIENCE_S) -> bool:
        """Whether the cluster took them."""
        fit = [each for each in watermarks if len(each.relay) <= LONGEST_RELAY]
        started = self._feed_started() if self._feed_started else self._started
        with contextlib.suppress(CommandError, msgspec.DecodeError, UnicodeError):
            for some in (fit[at : at + MOST_RELAYS] for at in range(0, len(fit), MOST_RELAYS)):
                try:
                    await self._post(Watermarks(some, started, bool(self._feed_started)), timeout_s)
                except Refused as refusal:
                    if refusal.status == HTTPStatus.FORBIDDEN and refusal.reason != self._last_refusal:
                        note(f"warning: the cluster has refused a watermark: {refusal.reason}")
                        self._last_refusal = refusal.reason
                    raise
            return True
        return False

    async def _post(self, said: Watermarks, timeout_s: float) -> WatermarksTaken:
        answer = await self._cluster.request(
            "POST", "/v1/watermarks", json=said, prefer=self._prefer, timeout_s=timeout_s
        )
        taken = msgspec.json.decode(answer, type=WatermarksTaken)
        self.window_s = taken.window_s
        self._on_answer(taken)
        return taken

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
                    rest_s = min(2 * rest_s, REPEAT_EVERY_S)

    def _slots(self, watermarks: Iterable[Watermark]) -> list[float]:
        return [float(each.before) // (self.window_s or math.inf) for each in watermarks]
