"""Who has shown a nick. It may be in any lane, and a result knows only its members' nicks in its own range.

Each node keeps the hashes of the nicks in its lanes' sealed windows, and reads a window again only if it has the one.
"""

import asyncio
import contextlib
import sys
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.native import blobs
from shoal.records.record import fold, stable_hash, stable_hashes
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import Once, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.placement import quorum
from shoal.windows.save.crew import CrewMember
from shoal.windows.seal.contents import records_in, unpack
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.settings import Window
from shoal.windows.store.interface import START
from shoal.windows.store.lost import without_lost
from shoal.windows.store.objects import Objects

PATIENCE_S = 5.0
INDEX_EVERY_S = 7.0
INDEX_PAUSE_S = 0.1  # between windows, so that a node which has just started keeps most of its core
MOST_INDEXED_BYTES = 64 << 20  # three days of Lanternet in which everyone has a nick


class _Searched(msgspec.Struct, array_like=True):
    """The names that showed the nick in one node's copy of an open slot, or else in all the lane's closed ones."""

    lane: int
    open_slot: int | None
    names: list[str]


class WhoShowed(Call[list[_Searched]]):
    """`nick` is folded, and `closed` is the last slot that the asker knows to be closed."""

    traffic = "casework"
    route: Route
    nick: str
    closed: int


def _showing(nick: str, parts: Iterable[bytes]) -> list[str]:
    return list({name for blob in parts for name, shown in blobs.nicks(blob) if fold(shown) == nick})


def _hashes(stored: bytes) -> NDArray[np.uint64]:
    return np.unique(stable_hashes(fold(nick) for _, nick in blobs.nicks(unpack(stored).blob)))


class Nicks:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        objects: Objects,
        seals: Seals,
        sealer: Sealer,
        member: CrewMember,
        is_refreshing: Callable[[], bool],
    ) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._objects, self._seals, self._sealer = objects, seals, sealer
        self._member, self._is_refreshing = member, is_refreshing
        self.handlers: Handlers = {WhoShowed: self._search_share}
        self._indexes, self._indexed_bytes = dict[Window, NDArray[np.uint64]](), 0
        self._indexing, self._one_at_a_time = Once[Window, NDArray[np.uint64]](), asyncio.Lock()

    async def names_showing(self, nick: str) -> set[str]:
        """In every retained message that has been acknowledged. Raises RetryLater if some could not be searched."""
        page = await self._calendar.refresh()
        found = await self._search_share(WhoShowed(Route.from_node(self._name, self._calendar), nick, page.closed))
        votes = Counter((each.lane, each.open_slot) for each in found)
        for lane, slot in page.settings.windows_in(page.opened_in(page.closed + 1, sys.maxsize)):
            if votes[lane, slot] < quorum(self._calendar.placement(slot).crews[lane]):
                raise RetryLater("an open window could not be searched")
        rest = [lane for lane in range(page.settings.lanes) if not votes[lane, None]]
        found += await _in_time(self._search_closed(nick, lane, page.closed) for lane in rest)
        if len({each.lane for each in found if each.open_slot is None}) < page.settings.lanes:
            raise RetryLater("a lane could not be searched")
        return {name for each in found for name in each.names}

    async def keep_ready(self) -> None:
        """Leaves the last closed slot to a look-up, since a refresh may be at work on it."""
        while True:
            await asyncio.sleep(INDEX_EVERY_S)
            page, lanes, known = self._calendar.page, self._own_lanes(), self._seals.known
            self._indexes = {window: each for window, each in self._indexes.items() if window.slot >= page.floor}
            self._indexed_bytes = sum(each.nbytes for each in self._indexes.values())
            for window in (Window(lane, slot) for slot in page.opened_in(page.floor, page.closed) for lane in lanes):
                has_room = self._indexed_bytes < MOST_INDEXED_BYTES and not self._is_refreshing()
                if has_room and window not in self._indexes and (seal := known.get(window)) and seal.records:
                    await or_none(self._index(seal))
                    await asyncio.sleep(INDEX_PAUSE_S)

    def _own_lanes(self) -> list[int]:
        layout, away = self._calendar.placement(), self._calendar.page.away
        lanes = layout.lanes_of(self._name)
        return [lane for lane in lanes if min(layout.crews[lane], key=away.__contains__) == self._name]

    async def _search_share(self, call: WhoShowed) -> list[_Searched]:
        onward = partial(WhoShowed, nick=call.nick, closed=call.closed)
        await self._calendar.require(lambda page: page.closed >= call.closed, "the slot is not closed")
        searches = [
            *(self._search_closed(call.nick, lane, call.closed) for lane in self._own_lanes()),
            *(self._search_open(call.nick, each) for each in self._calendar.crewed_by(self._name, call.closed + 1)),
        ]
        rest = ask_the_rest(self._network, call.route, onward, self._calendar.page.away)
        mine, theirs = await asyncio.gather(_in_time(searches), rest)
        return [*mine, *theirs]

    async def _search_closed(self, nick: str, lane: int, closed: int) -> _Searched:
        page = self._calendar.page
        slots = page.settings.slots_with(lane, page.opened_in(page.floor, closed + 1))
        await self._seals.catch_up(lane, slots)
        names, wanted = list[str](), np.uint64(stable_hash(nick))
        for slot in reversed(slots):
            seal = await self._sealer.settled(Window(lane, slot))
            if seal.records and wanted in await self._index(seal):
                names += await self._search_sealed(nick, seal)
        return _Searched(lane, None, list(set(names)))

    async def _search_open(self, nick: str, window: Window) -> _Searched:
        names, after = list[str](), START
        async with self._one_at_a_time:
            while True:
                testimony = await self._member.testify(window, after, None)
                names += await asyncio.to_thread(_showing, nick, map(blobs.unlisted, testimony.batches))
                if testimony.more is None:
                    break
                after = testimony.more
        if window.slot <= self._calendar.page.closed:  # its batches may have been dropped
            names = await self._search_sealed(nick, await self._sealer.settled(window))
        elif not testimony.vouches:
            raise RetryLater("this node cannot vouch for the window")
        return _Searched(*window, list(set(names)))

    async def _search_sealed(self, nick: str, seal: Seal) -> list[str]:
        names = list[str]()
        for source in self._retained(seal):
            blob = await asyncio.to_thread(records_in, await source.fetch(self._objects))
            names += await asyncio.to_thread(_showing, nick, [blob])
        return names

    def _retained(self, seal: Seal) -> list[Source]:
        return sources_in(without_lost(seal), range(self._calendar.page.floor, seal.slot + 1), self._calendar.settings)

    async def _index(self, seal: Seal) -> NDArray[np.uint64]:
        known = self._indexes.get(seal.window)
        return await self._indexing.run(seal.window, partial(self._make_index, seal)) if known is None else known

    async def _make_index(self, seal: Seal) -> NDArray[np.uint64]:
        index = np.empty(0, np.uint64)
        for source in self._retained(seal):
            stored = await source.fetch(self._objects)
            async with self._one_at_a_time:
                index = np.union1d(index, await asyncio.to_thread(_hashes, stored))
        if self._indexed_bytes < MOST_INDEXED_BYTES:
            self._indexes[seal.window] = index
            self._indexed_bytes += index.nbytes
        return index


async def _in_time(searches: Iterable[Awaitable[_Searched]]) -> list[_Searched]:
    """Those that succeed within the patience."""

    async def one(search: Awaitable[_Searched]) -> _Searched | None:
        with contextlib.suppress(TimeoutError):
            return await or_none(asyncio.wait_for(search, PATIENCE_S))
        return None

    return [each for each in await together(map(one, searches)) if each]
