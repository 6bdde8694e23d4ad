"""Sealed windows as tables of keywords. They are made as each window seals, so a refresh finds most of them ready."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterator, Set
from functools import partial
from typing import Any, NamedTuple

from shoal.refresh.lead.schedule import CATCH_UP_AFTER_S
from shoal.refresh.work.budget import Rank, Tenant
from shoal.refresh.work.cores import MOST_CORES, cores_for
from shoal.refresh.work.precedence import NICENESS_FOR_A_MATE
from shoal.refresh.work.prepared import MOST_UNMADE_BYTES, Prepared, prepare, unmade
from shoal.refresh.work.region import Planner
from shoal.refresh.work.scope import look_back_retained
from shoal.runtime.memory import memory_limit, share_of_machine
from shoal.runtime.processes.pool import Pool
from shoal.runtime.tasks import Once, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.save.quota import ROW_BYTES
from shoal.windows.seal.contents import ALL, Only
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import Source, sources_of
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

QUERY_SLACK = 4  # times what the analysis needs, since a node has other work
QUERY_BYTES_A_RECORD = QUERY_SLACK * ROW_BYTES
MOST_QUERY_RECORDS = memory_limit() // QUERY_BYTES_A_RECORD
SHARD_SLACK = 2  # tables are cut for more cores than they should get, since cutting them again costs far more
MOST_KEPT_BYTES = memory_limit() // 2
TABLE_BYTES_A_RECORD = 512


class TooLarge(Exception):
    """A query's range holds more than a node has memory for."""


class _Kept(NamedTuple):
    source: Source
    prepared: Prepared
    nbytes: int


class Provisional(NamedTuple):
    """A window that was read before it was stored. Its `digest` names no object."""

    digest: str
    prepared: Callable[[], Awaitable[Prepared | None]]
    as_stored: Callable[[Source], Awaitable[Source]]


class Tables:
    """Keeps the last two horizons: a refresh's range, and what it looks back at. Children make them and map them.

    Late records are kept by their own time, as one table that is made again when another window adds to them.
    """

    def __init__(
        self,
        calendar: Calendar,
        objects: Objects,
        seals: Seals,
        sealer: Sealer,
        planner: Planner,
        pool: Pool,
        nodes_here: Callable[[], int] = lambda: 1,
    ) -> None:
        self._calendar, self._objects, self._seals = calendar, objects, seals
        self._sealer, self._planner = sealer, planner
        self._pool, self._nodes_here = pool, nodes_here
        self._ready: dict[Hashable, _Kept] = {}
        self._making = Once[tuple[Hashable, int, bool], Prepared]()
        self._room = defaultdict[int, asyncio.Semaphore](lambda: asyncio.Semaphore(self._planner.own_cores()))
        self._cores_asked = 1
        self.between_refreshes: Callable[[], Awaitable[None]] = partial(asyncio.sleep, 0)
        self.room_for_spares: Callable[[], float] = lambda: math.inf
        self._previewed: dict[Window, Provisional] = {}

    def room(self, niceness: int) -> asyncio.Semaphore:
        """For one window on each core. A refresh's windows do not queue behind a query's."""
        return self._room[niceness]

    @contextlib.contextmanager
    def loading_with(self, window: Window, provisional: Provisional) -> Iterator[None]:
        """Meanwhile the window's lasting table can wait."""
        self._previewed[window] = provisional
        try:
            yield
        finally:
            del self._previewed[window]
            self._sealer.sealed.fire()

    def _provisional(self, source: Source) -> Provisional | None:
        found = self._previewed.get(Window(source.lane, source.slot))
        return found if found and found.digest == source.objects[0].digest else None

    async def as_stored(self, source: Source) -> Source:
        """One that can be fetched."""
        return await provisional.as_stored(source) if (provisional := self._provisional(source)) else source

    def if_ready(self, source: Source) -> Prepared | None:
        prepared = self._kept(source)
        return prepared if prepared and prepared.has_words else None

    async def load(self, source: Source, cores: int = 1, niceness: int = 0, only: Only = ALL) -> Prepared:
        """With at least the messages that pass `only`. A table that lacks the others is not kept."""
        return await self._prepared(source, cores, niceness, only, with_words=True)

    async def stubs(self, source: Source, cores: int = 1, niceness: int = 0, only: Only = ALL) -> Prepared:
        """A table will do. Without one, only the front of each record is decoded."""
        return await self._prepared(source, cores, niceness, only, with_words=False)

    async def _prepared(self, source: Source, cores: int, niceness: int, only: Only, with_words: bool) -> Prepared:
        self._cores_asked = both if (both := math.lcm(self._cores_asked, cores)) <= MOST_CORES else cores
        if provisional := self._provisional(source):
            if (prepared := await provisional.prepared()) and prepared.suits(cores):
                return prepared
            source = await provisional.as_stored(source)
        if (ready := self._kept(source)) and ready.suits(cores) and ready.has_words >= with_words:
            return ready
        if only != ALL:
            return await self._make(source, cores, niceness, with_words, only)
        shards = self.shards_for(source.records)
        return await self._making.run(
            (source.key, shards, with_words), partial(self._make, source, shards, niceness, with_words)
        )

    def shards_for(self, records: int) -> int:
        """For a window of so many. Leads on other machines may ask for other numbers of processes than this one's."""
        page = self._calendar.page
        windows = page.timing.horizon_s // page.settings.window_s * self._planner.lanes_a_node()
        return math.lcm(cores_for(SHARD_SLACK * records * windows, self._planner.own_cores()), self._cores_asked)

    async def _make(self, source: Source, shards: int, niceness: int, with_words: bool, only: Only = ALL) -> Prepared:
        """Only a small source is fetched before its turn, so memory does not grow with the queue."""
        stored = await source.fetch(self._objects) if source.is_small else None
        if stored and len(stored) <= MOST_UNMADE_BYTES:
            prepared = unmade(stored, shards, with_words, only)
        else:
            async with self.room(niceness):
                stored = stored or await source.fetch(self._objects, niceness)
                prepared = await prepare(self._pool, stored, shards, with_words, niceness, only)
        prepared = prepared._replace(key=(source.key, with_words) if only == ALL else None)
        if only == ALL and (with_words or not self.if_ready(source)):
            self._keep(source, prepared)
        return prepared

    def _place(self, source: Source) -> Hashable:
        lanes = self._calendar.settings.lanes_in(source.slot)
        return source.lane, lanes, source.first if source.is_late else source.slot, source.is_late

    def _kept(self, source: Source) -> Prepared | None:
        """What is in its place may be of a draft that lost to a rival's seal, or of fewer windows."""
        kept = self._ready.get(self._place(source))
        return kept.prepared if kept and kept.source.key == source.key else None

    def _keep(self, source: Source, prepared: Prepared) -> None:
        place = self._place(source)
        is_outdated = place in self._ready and self._ready[place].source.slot > source.slot
        if source.within is None and source.last >= self._oldest_kept() and not is_outdated:
            self._ready.pop(place, None)
            most_bytes = min(MOST_KEPT_BYTES, share_of_machine(self._nodes_here()) // 2)
            spare = self._planner.lanes_of_a_mate()
            own_bytes = sum(kept.nbytes for kept in self._ready.values() if kept.source.lane not in spare)
            if own_bytes + (nbytes := prepared.nbytes) <= most_bytes:
                self._ready[place] = _Kept(source, prepared, nbytes)

    def forget_all_but(self, digests: Set[str]) -> None:
        ready = self._ready.items()
        self._ready = {at: kept for at, kept in ready if all(each.digest in digests for each in kept.source.objects)}

    def spares(self) -> Iterator[Tenant]:
        """Those of other nodes' lanes, newest first. A mate's are made again after a seal, once there is room."""
        own = self._planner.lanes_to_keep_ready()
        for place, kept in sorted(self._ready.items(), key=lambda item: -item[1].source.last):
            if kept.source.lane not in own:
                yield Tenant(Rank.MATES_TABLE, partial(int, kept.nbytes), partial(self._ready.pop, place))

    def _oldest_kept(self) -> int:
        """A refresh that is running a little late must still find its tables."""
        page = self._calendar.page
        return page.closed + 1 - (2 * page.timing.horizon_s + CATCH_UP_AFTER_S) // page.settings.window_s

    async def keep_ready(self) -> None:
        """Only one table for each core is under way. A queue of them would fall behind, and a refresh with it."""
        while True:
            seen, oldest = self._sealer.sealed.count, self._oldest_kept()
            self._ready = {place: kept for place, kept in self._ready.items() if kept.source.last >= oldest}
            makings = self._next_tables()
            await together(self._make_in_turn(makings, seen) for _ in range(self._planner.own_cores()))
            await self._sealer.sealed.after(seen)

    async def _make_in_turn(self, makings: Iterator[Coroutine[Any, Any, Prepared]], seen: int) -> None:
        """Stops at the next seal, which may have outdated the rest. A refresh asks for its own, and the rest wait."""
        await self.between_refreshes()
        while self._sealer.sealed.count == seen and (making := next(makings, None)):
            await asyncio.wait([spawn(making)])
            await self.between_refreshes()

    def _next_tables(self) -> Iterator[Coroutine[Any, Any, Prepared]]:
        """What the next refresh will read, newest first. Between refreshes, that includes what it will look back at.

        After this node's own come those of the mate for which it may stand in.
        """
        page, settings = self._calendar.page, self._calendar.settings
        closed_through = (page.closed + 1) * settings.window_s
        end = settings.end_after(closed_through - 1)
        start = settings.start_of(end)
        first = settings.slot(look_back_retained(start, end, page) if end > closed_through else start)
        own, spare = self._planner.lanes_to_keep_ready(), self._planner.lanes_of_a_mate()
        for lanes, niceness in (own, 0), (spare, NICENESS_FOR_A_MATE):
            windows = (Window(lane, slot) for slot in page.opened_in(first, page.closed + 1) for lane in lanes)
            seals = filter(None, map(self._seals.known.get, windows))
            for source in sorted(
                sources_of(seals, range(first, page.closed + 1), settings), key=lambda each: -each.last
            ):
                can_wait = Window(source.lane, source.slot) in self._previewed
                if source.within is None and not (self._kept(source) or can_wait):
                    if lanes is spare and source.records * TABLE_BYTES_A_RECORD > self.room_for_spares():
                        return
                    yield (self.load if source.last >= settings.slot(start) else self.stubs)(source, niceness=niceness)
