"""Each lane looks for the watched texts in its own sealed windows. Only counts travel, and a few messages if asked."""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.casework.watches.matching import Sighted, sighted_in
from shoal.casework.watches.watch import WatchedMessage
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.work.precedence import LONGEST_WAIT_S, NICENESS
from shoal.runtime.network import Call, Handlers, RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.pool import Pool
from shoal.runtime.tasks import PASSING, first_answer
from shoal.windows.keeper import Keeper
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.settings import Window
from shoal.windows.store.lost import without_lost

RECENT_SLOTS, MOST_EARLIER_SLOTS = 6, 24  # a sender repeats a batch soon, and a slow relay's copy has its own time
GIVE_WAY_S, CREW_PATIENCE_S, LANE_PATIENCE_S = 0.25, 5.0, 120.0
MOST_INLINE_BYTES = 8 << 10  # a child's task would cost more than the search


class LaneMatches(msgspec.Struct, array_like=True):
    count: int
    messages: list[WatchedMessage]


class CountMatches(Call[list[tuple[int, dict[int, int]]]]):
    """Each of these lanes that could be searched, with its counts by the text's place. Null stands for every lane."""

    traffic = "casework"
    is_patient = True
    route: Route
    slot: int
    lanes: list[int] | None
    texts: list[str]


class ReadMatches(Call[LaneMatches]):
    traffic = "casework"
    lane: int
    slot: int
    text: str
    most: int


class WindowScanner:
    def __init__(self, keeper: Keeper, pool: Pool) -> None:
        self.handlers: Handlers = {CountMatches: self._count, ReadMatches: self._read}
        self._keeper, self._calendar, self._pool = keeper, keeper.calendar, pool
        self._one_at_a_time = asyncio.Lock()

    async def count(self, slot: int, lanes: list[int] | None, texts: list[str]) -> dict[int, dict[int, int]]:
        return dict(
            await self._count(CountMatches(Route.from_node(self._keeper.name, self._calendar), slot, lanes, texts))
        )

    async def read(self, lane: int, slot: int, text: str, most: int) -> LaneMatches:
        network, call = self._keeper.network, ReadMatches(lane, slot, text, most)
        crew = sorted(self._calendar.placement().crews[lane], key=network.is_down)
        return await first_answer((partial(network.call, name, call) for name in crew), CREW_PATIENCE_S)

    async def _count(self, call: CountMatches) -> list[tuple[int, dict[int, int]]]:
        def onward(route: Route) -> CountMatches:
            return replace(call, route=route)

        rest = ask_the_rest(self._keeper.network, call.route, onward, self._calendar.page.away)
        mine, theirs = await asyncio.gather(self._count_own(call), rest)
        return mine + theirs

    async def _count_own(self, call: CountMatches) -> list[tuple[int, dict[int, int]]]:
        """In the lanes of whose crew this node is the first."""
        counted = list[tuple[int, dict[int, int]]]()
        await self._calendar.require(lambda page: page.closed >= call.slot, "the slot is not closed")
        crews = self._calendar.placement().crews
        for lane in call.lanes or self._calendar.settings.lanes_in(call.slot).all:
            if crews[lane][0] == self._keeper.name:
                with contextlib.suppress(*PASSING, TimeoutError):
                    await self._give_way()
                    found = await asyncio.wait_for(self._new(Window(lane, call.slot), call.texts, 0), LANE_PATIENCE_S)
                    counted.append((lane, {place: len(it.keys) for place, it in enumerate(found) if len(it.keys)}))
        return counted

    async def _give_way(self) -> None:
        for _ in range(int(LONGEST_WAIT_S / GIVE_WAY_S)):
            if not self._keeper.load.is_refreshing:
                return
            await asyncio.sleep(GIVE_WAY_S)

    async def _read(self, call: ReadMatches) -> LaneMatches:
        (found,) = await self._new(Window(call.lane, call.slot), [call.text], call.most)
        shown = sorted(found.shown, key=lambda each: each.ts)[: call.most]
        messages = [WatchedMessage(it.user, it.nick or None, it.id, it.ts, it.room, it.text) for it in shown]
        return LaneMatches(len(found.keys), messages)

    async def _new(self, window: Window, texts: list[str], most_shown: int) -> list[Sighted]:
        """The window's matches, late ones too, but for copies of those that an earlier window has had."""
        await self._calendar.require(lambda page: page.closed >= window.slot, "the slot is not closed")
        nothing = [np.empty(0, np.uint64)] * len(texts)
        own = await self._sources(window, range(self._calendar.page.floor, window.slot + 1))
        found = await self._search(own, texts, nothing, most_shown)
        times = np.concatenate([each.ts for each in found])
        if not len(times):
            return found
        try:
            earlier = await self._search(await self._earlier(window, times), texts, nothing, 0)
        except RetryLater:  # a second alert does less harm than none
            return found
        if not any(np.isin(new.keys, old.keys).any() for new, old in zip(found, earlier, strict=True)):
            return found
        return await self._search(own, texts, [each.keys for each in earlier], most_shown)

    async def _earlier(self, window: Window, times: NDArray[np.float64]) -> list[Source]:
        """Where the lane is likely to have earlier copies of messages with these times."""
        page, settings = self._calendar.page, self._calendar.settings
        own = np.unique(times // settings.window_s).astype(int).tolist()
        near = {slot + step for slot in own for step in (-1, 0, 1)}
        recent = range(max(own[0], window.slot - RECENT_SLOTS), window.slot)
        slots = sorted(slot for slot in near.union(recent) if page.floor <= slot < window.slot)[-MOST_EARLIER_SLOTS:]
        windows = [Window(window.lane, slot) for slot in settings.slots_with(window.lane, slots)]
        return [each for it in windows for each in await self._sources(it, range(own[0] - 1, own[-1] + 2))]

    async def _sources(self, window: Window, slots: range) -> list[Source]:
        return sources_in(without_lost(await self._keeper.sealer.settled(window)), slots, self._calendar.settings)

    async def _search(
        self, sources: list[Source], texts: list[str], known: Sequence[NDArray[np.uint64]], most_shown: int
    ) -> list[Sighted]:
        found = [Sighted(np.empty(0, np.uint64), np.empty(0), [])] * len(texts)
        for source in sources:
            so_far = [np.concatenate([old, new.keys]) for old, new in zip(known, found, strict=True)]
            async with self._one_at_a_time:
                stored = await source.fetch(self._keeper.objects)
                work = partial(sighted_in, stored, texts, so_far, most_shown)
                try:
                    is_tiny = source.is_small and len(stored) <= MOST_INLINE_BYTES
                    more = await (asyncio.to_thread(work) if is_tiny else self._pool.run(work, NICENESS["query"]))
                except TaskFailed as error:
                    raise RetryLater(f"a window could not be searched: {error}") from error
            found = [
                Sighted(np.concatenate([a.keys, b.keys]), np.concatenate([a.ts, b.ts]), a.shown + b.shown)
                for a, b in zip(found, more, strict=True)
            ]
        return found
