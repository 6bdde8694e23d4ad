"""Batching: everything that arrives within a short while moves on as one wave."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Literal

import msgspec

from shoal.windows.ports import Unavailable
from shoal.windows.settings import Window
from shoal.windows.tasks import spawn


class Lacking(msgspec.Struct, array_like=True):
    """The offered hashes that are not saved: those to send, and those that another node was asked for."""

    wanted: set[bytes]
    promised: set[bytes]


Parcels = dict[Window, list[bytes]]
Unsaved = dict[Window, Literal["closed", "unknown"] | Lacking]

MOST_RECORDS = 1_000_000
FULL_WAVE = 10_000


class Waves:
    """Starts a wave at once when idle, and otherwise at most one in each gap. Waves may overlap."""

    def __init__(self, send: Callable[[Parcels], Awaitable[Unsaved]], gap_s: Callable[[], float]) -> None:
        self.backlog = 0
        self._send, self._gap_s = send, gap_s
        self._parcels: Parcels = {}
        self._waiters: list[asyncio.Future[Unsaved]] = []
        self._size = 0
        self._timer: asyncio.TimerHandle | None = None

    async def submit(self, parcels: Parcels) -> Unsaved:
        """The windows whose records are not known to be saved."""
        if self.backlog > MOST_RECORDS:
            raise Unavailable("the node's queue is full")
        gathered, size = self._parcels, sum(map(len, parcels.values()))
        for window, records in parcels.items():
            if window in gathered:
                gathered[window] += records
            else:
                gathered[window] = records.copy()
        self._size += size
        self.backlog += size
        waiter: asyncio.Future[Unsaved] = asyncio.get_running_loop().create_future()
        self._waiters.append(waiter)
        if self._timer is None or self._size >= FULL_WAVE:
            self._start()
        return {window: why for window, why in (await waiter).items() if window in parcels}

    def _start(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        if self._waiters:
            spawn(self._run(self._parcels, self._waiters, self._size))
            self._parcels, self._waiters, self._size = {}, [], 0
            self._timer = asyncio.get_running_loop().call_later(self._gap_s(), self._start)

    async def _run(self, parcels: Parcels, waiters: list[asyncio.Future[Unsaved]], size: int) -> None:
        unsaved: Unsaved | None = None
        try:
            unsaved = await self._send(parcels)
        finally:
            self.backlog -= size
            for waiter in waiters:
                if not waiter.done():
                    waiter.set_result(dict.fromkeys(parcels, "unknown") if unsaved is None else unsaved)
