"""Batching: everything that arrives within a short while moves on as one batch."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import Literal

from shoal.native import blobs
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import spawn
from shoal.windows.settings import Window

Parcels = dict[Window, bytes]  # a blob of records for each
Limit = Literal["name", "crowded", "lane", "aliases", "later"]  # see quota.py
Fate = Literal["closed", "unknown"] | dict[int, Limit]  # or saved, but for the records of these accounts
Unsaved = dict[Window, Fate]

MOST_HELD_BYTES = min(100 << 20, memory_limit() // 32)  # at most about a million records, in each of five queues
FULL_BATCH_BYTES = 2 << 20
LONE_BATCHES = 2


class Batcher:
    """Starts a batch at once when idle, and otherwise at most one in each gap. Batches may overlap.

    Where senders come in bursts, the first of them lingers for the rest, unless the last few had one sender each.
    It stops lingering once `senders` have come, unless that is 0.
    """

    def __init__(
        self,
        send: Callable[[Parcels], Awaitable[Unsaved]],
        gap_s: Callable[[], float],
        linger_s: Callable[[], float] | None = None,
        full_bytes: int = FULL_BATCH_BYTES,
        senders: Callable[[], int] | None = None,
    ) -> None:
        self._senders, self._is_lingering = senders, False
        self._held_bytes = 0
        self._under_way: dict[int, Parcels] = {}  # by id
        self._send, self._gap_s, self._linger_s, self._full = send, gap_s, linger_s, full_bytes
        self._lone_batches = LONE_BATCHES
        self._gathered = defaultdict[Window, list[bytes]](list)
        self._waiters: list[asyncio.Future[Unsaved]] = []
        self._size = 0
        self._timer: asyncio.TimerHandle | None = None

    @property
    def backlog(self) -> int:
        """The records that are gathered or under way."""
        batches = *self._gathered.values(), *(parcels.values() for parcels in self._under_way.values())
        return sum(map(blobs.count, batches))

    async def submit(self, parcels: Parcels) -> Unsaved:
        """The windows whose records are not known to be saved."""
        if self._held_bytes > MOST_HELD_BYTES:
            raise RetryLater("the node's queue is full")
        gathered, size = self._gathered, sum(map(len, parcels.values()))
        for window, blob in parcels.items():
            gathered[window].append(blob)
        self._size += size
        self._held_bytes += size
        waiter: asyncio.Future[Unsaved] = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        if (
            self._timer is None
            and self._linger_s
            and self._lone_batches < LONE_BATCHES
            and (linger_s := self._linger_s())
        ):
            self._timer, self._is_lingering = asyncio.get_running_loop().call_later(linger_s, self._start), True
        has_all = self._is_lingering and self._senders and 0 < self._senders() <= len(self._waiters)
        if self._timer is None or has_all or self._size >= self._full:
            self._start()
        return {window: why for window, why in (await waiter).items() if window in parcels}

    def _start(self) -> None:
        self._is_lingering = False
        if self._timer:
            self._timer.cancel()
            self._timer = None
        if self._waiters:
            parcels = {window: b"".join(some) for window, some in self._gathered.items()}
            spawn(self._run(parcels, self._waiters, self._size))
            self._lone_batches = self._lone_batches + 1 if len(self._waiters) == 1 else 0
            self._gathered, self._waiters, self._size = defaultdict(list), [], 0
            self._timer = asyncio.get_running_loop().call_later(self._gap_s(), self._start)

    async def _run(self, parcels: Parcels, waiters: list[asyncio.Future[Unsaved]], size: int) -> None:
        unsaved: Unsaved | None = None
        self._under_way[id(parcels)] = parcels
        try:
            unsaved = await self._send(parcels)
        finally:
            del self._under_way[id(parcels)]
            self._held_bytes -= size
            if len(waiters) == 1 and not self._held_bytes:
                self._start()  # ends the gap: a lone sender that waits for each answer has nobody to be batched with
            for waiter in waiters:
                if not waiter.done():
                    waiter.set_result(dict.fromkeys(parcels, "unknown") if unsaved is None else unsaved)
