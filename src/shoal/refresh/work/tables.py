"""Sealed windows as tables of keywords. They are made as each window seals, so a refresh finds most of them ready."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import NamedTuple, Protocol, TypeVar

from shoal.native import blobs
from shoal.refresh.work.cores import own_cores
from shoal.refresh.work.prepared import Prepared, prepare
from shoal.refresh.work.reading import look_back_retained
from shoal.refresh.work.region import lanes_to_keep_ready
from shoal.runtime.memory import memory_limit
from shoal.runtime.processes.pool import Pool
from shoal.runtime.tasks import Once, spawn
from shoal.windows.keeper import Keeper
from shoal.windows.save.quota import ROW_BYTES
from shoal.windows.seal.contents import Contents
from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Window

QUERY_SLACK = 4  # times what the analysis needs, since a node has other work
QUERY_BYTES_A_RECORD = QUERY_SLACK * ROW_BYTES
MOST_QUERY_RECORDS = memory_limit() // QUERY_BYTES_A_RECORD


class _InMemory(Protocol):
    @property
    def nbytes(self) -> int: ...


T = TypeVar("T", bound=_InMemory)


class TooLarge(Exception):
    """A query's range holds more than a node has memory for."""


class _Key(NamedTuple):
    """A window is not enough, since what is loaded may be a draft that loses to a rival's seal."""

    slot: int
    digest: str

    @classmethod
    def of(cls, seal: Seal) -> "_Key":
        return cls(seal.slot, seal.digest)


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
    """Keeps the last two horizons: a refresh's range, and what it looks back at. Children make them and map them."""

    def __init__(self, keeper: Keeper, pool: Pool) -> None:
        self._keeper, self._pool = keeper, pool
        self._ready: dict[_Key, Prepared] = {}
        self._making = Once[tuple[_Key, int, bool], Prepared]()
        self._room = defaultdict[int, asyncio.Semaphore](lambda: asyncio.Semaphore(self._own_cores()))
        self._cores_asked = 1

    def room(self, niceness: int) -> asyncio.Semaphore:
        """For one window on each core. A refresh's windows do not queue behind a query's."""
        return self._room[niceness]

    def if_ready(self, seal: Seal) -> Prepared | None:
        prepared = self._ready.get(_Key.of(seal))
        return prepared if prepared and prepared.has_words else None

    async def load(self, seal: Seal, cores: int = 1, niceness: int = 0) -> Prepared:
        return await self._prepared(seal, cores, niceness, with_words=True)

    async def stubs(self, seal: Seal, cores: int = 1, niceness: int = 0) -> Prepared:
        """A table will do. Without one, only the front of each record is decoded."""
        return await self._prepared(seal, cores, niceness, with_words=False)

    async def _prepared(self, seal: Seal, cores: int, niceness: int, with_words: bool) -> Prepared:
        key, self._cores_asked = _Key.of(seal), max(self._cores_asked, cores)
        if (ready := self._ready.get(key)) and len(ready.shards) >= cores and ready.has_words >= with_words:
            return ready
        shards = max(self._own_cores(), self._cores_asked)
        return await self._making.run(
            (key, shards, with_words), partial(self._make, seal, shards, niceness, with_words)
        )

    async def _make(self, seal: Seal, shards: int, niceness: int, with_words: bool) -> Prepared:
        async with self.room(niceness):
            stored = await self._keeper.objects.fetch(seal.digest, seal.holders, seal.lane)
            prepared = await prepare(self._pool, stored, shards, with_words, niceness)
        if seal.slot >= self._oldest_kept() and (with_words or not self.if_ready(seal)):
            self._ready[_Key.of(seal)] = prepared
        return prepared

    def _own_cores(self) -> int:
        return own_cores(self._keeper.name, self._keeper.calendar.urls)

    def _oldest_kept(self) -> int:
        page = self._keeper.calendar.page
        return page.closed + 1 - 2 * page.settings.horizon_s // page.settings.window_s

    async def keep_ready(self) -> None:
        while True:
            seen, oldest = self._keeper.sealer.sealed.count, self._oldest_kept()
            self._ready = {key: prepared for key, prepared in self._ready.items() if key.slot >= oldest}
            self._prepare_next()
            await self._keeper.sealer.sealed.after(seen)

    def _prepare_next(self) -> None:
        """What the next refresh will read, newest first. Between refreshes, that includes what it will look back at."""
        keeper, page, settings = self._keeper, self._keeper.calendar.page, self._keeper.calendar.settings
        closed_through = (page.closed + 1) * settings.window_s
        wait_s = -closed_through % settings.every_s
        start = closed_through + wait_s - settings.horizon_s
        first, lanes = settings.slot(look_back_retained(start, page) if wait_s else start), lanes_to_keep_ready(keeper)
        for slot in reversed(list(page.opened_in(first, page.closed + 1))):
            make = self.load if slot >= settings.slot(start) else self.stubs
            for seal in (keeper.seals.known.get(Window(lane, slot)) for lane in lanes):
                if seal and seal.records and _Key.of(seal) not in self._ready:
                    spawn(make(seal))
