"""Sealed windows as tables of keywords. They are made as each window seals, so a refresh finds most of them ready."""

import asyncio
import os
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import NamedTuple, Protocol, TypeVar

from shoal.native import blobs
from shoal.records.record import Heard, Stamp
from shoal.records.stubs import Stubs
from shoal.records.table import Table
from shoal.refresh.work.reading import look_back, look_back_retained
from shoal.refresh.work.region import lanes_to_keep_ready
from shoal.runtime.tasks import Once
from shoal.windows.keeper import Keeper
from shoal.windows.save.quota import ROW_BYTES
from shoal.windows.seal.contents import Contents, unpack
from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Window

QUERY_SLACK = 4  # times what the analysis needs, since a node has other work
QUERY_BYTES_A_RECORD = QUERY_SLACK * ROW_BYTES
MOST_QUERY_RECORDS = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // QUERY_BYTES_A_RECORD


class _InMemory(Protocol):
    @property
    def nbytes(self) -> int: ...


T = TypeVar("T", bound=_InMemory)


class TooLarge(Exception):
    """A query's range holds more than a node has memory for."""


class Loaded(NamedTuple):
    table: Table
    heard: list[Heard]
    stamps: list[Stamp]

    @classmethod
    def of(cls, contents: Contents) -> "Loaded":
        return cls(Table.of_blob(contents.blob), contents.heard, contents.stamps)

    @property
    def nbytes(self) -> int:
        return self.table.nbytes


class _Key(NamedTuple):
    """A window is not enough, since what is loaded may be a draft that loses to a rival's seal."""

    slot: int
    digest: str

    @classmethod
    def of(cls, seal: Seal) -> "_Key":
        return cls(seal.slot, seal.digest)


def _loaded(blob: bytes) -> Loaded:
    return Loaded.of(unpack(blob))


def _stubs(blob: bytes) -> Stubs:
    contents = unpack(blob)
    return Stubs.of_blob(contents.blob, contents.stamps)


class QueryMemory:
    """What one seat has read for one query, whose range is the asker's choice. Long messages count as several."""

    def __init__(self) -> None:
        self._records: dict[Window | int, int] = {}

    def bounding(self, load: Callable[[Seal], Awaitable[T]]) -> Callable[[Seal], Awaitable[T]]:
        async def bounded(seal: Seal) -> T:
            self._hold(seal.window, seal.records, 0)
            loaded = await load(seal)
            self._hold(seal.window, seal.records, loaded.nbytes)
            return loaded

        return bounded

    def add_open(self, windows: Iterable[Contents]) -> None:
        """The late records of open windows, before any table is made of them."""
        for number, late in enumerate(windows):
            self._hold(number, blobs.count([late.blob]) + len(late.aliases), len(late.blob))

    def _hold(self, window: Window | int, records: int, nbytes: int) -> None:
        self._records[window] = max(records, QUERY_SLACK * nbytes // QUERY_BYTES_A_RECORD)
        if sum(self._records.values()) > MOST_QUERY_RECORDS:
            raise TooLarge(f"has memory for {MOST_QUERY_RECORDS:,} messages of one query; ask for a shorter range")


class Tables:
    def __init__(self, keeper: Keeper) -> None:
        self._keeper = keeper
        self._ready: dict[_Key, Loaded] = {}
        self._stubs: dict[_Key, Stubs] = {}
        self._loading = Once[_Key, Loaded]()
        self._stubbing = Once[_Key, Stubs]()
        self._one_at_a_time = asyncio.Lock()  # more threads would only take turns with the event loop

    def if_ready(self, seal: Seal) -> Loaded | None:
        return self._ready.get(_Key.of(seal))

    async def load(self, seal: Seal) -> Loaded:
        return self._ready.get(_Key.of(seal)) or await self._loading.run(_Key.of(seal), partial(self._make, seal))

    async def stubs(self, seal: Seal) -> Stubs:
        """A table's stubs outlive it by a horizon. Without them, only the front of each record is decoded."""
        return self._stubs.get(_Key.of(seal)) or await self._stubbing.run(
            _Key.of(seal), partial(self._make_stubs, seal)
        )

    async def _make_stubs(self, seal: Seal) -> Stubs:
        blob = await self._keeper.objects.fetch(seal.digest, seal.holders, seal.lane)
        async with self._one_at_a_time:
            stubs = await asyncio.to_thread(_stubs, blob)
        if seal.slot >= self._oldest_stubs():
            self._stubs[_Key.of(seal)] = stubs
        return stubs

    async def _make(self, seal: Seal) -> Loaded:
        blob = await self._keeper.objects.fetch(seal.digest, seal.holders, seal.lane)
        async with self._one_at_a_time:
            loaded = await asyncio.to_thread(_loaded, blob)
        if seal.slot >= self._oldest_kept():
            self._ready[_Key.of(seal)], self._stubs[_Key.of(seal)] = loaded, Stubs.of_table(loaded.table, loaded.stamps)
        return loaded

    def _oldest_kept(self) -> int:
        """Enough for the next refresh, and for reissuing the last one."""
        settings = self._keeper.calendar.settings
        span_s = settings.horizon_s + min(settings.every_s, settings.horizon_s)
        return self._keeper.calendar.page.closed + 1 - span_s // settings.window_s

    def _oldest_stubs(self) -> int:
        settings = self._keeper.calendar.settings
        return settings.slot(look_back(self._oldest_kept() * settings.window_s, settings))

    def _own_lanes(self) -> list[int]:
        return lanes_to_keep_ready(self._keeper)

    async def keep_ready(self) -> None:
        keeper = self._keeper
        while True:
            seen, page, oldest = keeper.sealer.sealed.count, keeper.calendar.page, self._oldest_kept()
            self._ready = {key: loaded for key, loaded in self._ready.items() if key.slot >= oldest}
            lanes, oldest_stubs = self._own_lanes(), self._oldest_stubs()
            self._stubs = {key: stubs for key, stubs in self._stubs.items() if key.slot >= oldest_stubs}
            horizon = page.settings.horizon_s // page.settings.window_s
            for slot in page.opened_in(page.closed + 1 - horizon, page.closed + 1):
                for window in (Window(lane, slot) for lane in lanes):
                    if (seal := keeper.seals.known.get(window)) and seal.records and _Key.of(seal) not in self._ready:
                        self._loading.start(_Key.of(seal), partial(self._make, seal))
            self._prepare_stubs()
            await keeper.sealer.sealed.after(seen)

    def _prepare_stubs(self) -> None:
        """Between refreshes, makes what the next will look back at."""
        keeper, page, settings = self._keeper, self._keeper.calendar.page, self._keeper.calendar.settings
        closed_through = (page.closed + 1) * settings.window_s
        if not (wait_s := -closed_through % settings.every_s):
            return
        start = closed_through + wait_s - settings.horizon_s
        slots = list(page.opened_in(settings.slot(look_back_retained(start, page)), settings.slot(start)))
        for window in (Window(lane, slot) for lane in self._own_lanes() for slot in slots):
            if (seal := keeper.seals.known.get(window)) and seal.records and _Key.of(seal) not in self._stubs:
                self._stubbing.start(_Key.of(seal), partial(self._make_stubs, seal))
