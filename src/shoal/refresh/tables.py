"""Sealed windows as tables of keywords. Each is made when a refresh first asks for it."""

import asyncio
from functools import partial
from typing import NamedTuple

from shoal.records.record import Heard
from shoal.records.table import Table
from shoal.windows.keeper import Keeper
from shoal.windows.sealed import unpack
from shoal.windows.seals import Seal
from shoal.windows.settings import Window
from shoal.windows.tasks import Once


class Loaded(NamedTuple):
    table: Table
    heard: list[Heard]


def _loaded(blob: bytes) -> Loaded:
    contents = unpack(blob)
    return Loaded(Table.of(contents.messages), contents.heard)


class Tables:
    def __init__(self, keeper: Keeper) -> None:
        self._keeper = keeper
        self._ready: dict[Window, Loaded] = {}
        self._loading = Once[Window, Loaded]()
        self._one_at_a_time = asyncio.Lock()  # more threads would only take turns with the event loop

    def if_ready(self, seal: Seal) -> Loaded | None:
        return self._ready.get(seal.window)

    async def load(self, seal: Seal) -> Loaded:
        return self._ready.get(seal.window) or await self._loading.run(seal.window, partial(self._make, seal))

    async def _make(self, seal: Seal) -> Loaded:
        blob = await self._keeper.objects.fetch(seal.digest, seal.holders, seal.lane)
        async with self._one_at_a_time:
            loaded = await asyncio.to_thread(_loaded, blob)
        oldest = self._oldest_kept()
        self._ready = {window: kept for window, kept in self._ready.items() if window.slot >= oldest}
        if seal.slot >= oldest:
            self._ready[seal.window] = loaded
        return loaded

    def _oldest_kept(self) -> int:
        """Enough for the next refresh, and for reissuing the last one."""
        settings = self._keeper.calendar.settings
        span_s = settings.horizon_s + min(settings.every_s, settings.horizon_s)
        return self._keeper.calendar.page.closed + 1 - span_s // settings.window_s
