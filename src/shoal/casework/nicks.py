"""Who has shown a nick. It may be in any lane, and a result knows only its members' nicks in its own range.

Segments say which of a lane's sealed objects to read, which is about one for each name that has shown the nick.
"""

import asyncio
import contextlib
import sys
from collections import Counter
from collections.abc import Awaitable, Iterable
from functools import partial

import msgspec
import numpy as np

from shoal.native import blobs
from shoal.records.record import fold, stable_hash
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import first_answer, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.placement import quorum
from shoal.windows.save.crew import CrewMember
from shoal.windows.seal.contents import Opened
from shoal.windows.segments.searching import SegmentSearch, fetched
from shoal.windows.segments.terms import Terms
from shoal.windows.settings import Settings, Window
from shoal.windows.store.interface import START
from shoal.windows.store.objects import Objects

PATIENCE_S, MATE_PATIENCE_S = 5.0, 1.0

Nick = str | int  # as `name_key` gives it, or its folded form's stable hash, which only a restored cluster asks for


class _Searched(msgspec.Struct, array_like=True):
    """The names that showed the nick in one node's copy of an open slot, or else in all the lane's closed ones."""

    lane: int
    open_slot: int | None
    names: list[str]


class WhoShowed(Call[list[_Searched]]):
    """`closed` is the last slot that the asker knows to be closed."""

    traffic = "casework"
    route: Route
    nick: Nick
    closed: int


class WhoShowedInLane(Call[_Searched]):
    """The same for one lane's closed slots."""

    traffic = "casework"
    lane: int
    nick: Nick
    closed: int


def _hashed(nick: Nick) -> int:
    return stable_hash(fold(nick)) if isinstance(nick, str) else nick


def _showing(nick: Nick, parts: Iterable[bytes], settings: Settings) -> list[str]:
    key, pairs = (
        settings.name_key if isinstance(nick, str) else _hashed,
        {e for blob in parts for e in blobs.nicks(blob)},
    )
    return list({name for name, shown in pairs if key(shown) == nick})


def _showing_in_objects(nick: Nick, objects: Iterable[bytes], settings: Settings) -> list[str]:
    def records(stored: bytes) -> bytes:
        blob, columns, _ = Opened.of(stored)
        if columns is None:
            return blob
        return columns.records((columns.nick.folded_hashes() == np.uint64(_hashed(nick)))[columns.nick.entries], blob)

    return _showing(nick, map(records, objects), settings)


class Nicks:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        objects: Objects,
        segments: SegmentSearch,
        member: CrewMember,
    ) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._objects, self._segments, self._member = objects, segments, member
        self.handlers: Handlers = {
            WhoShowed: self._search_share,
            WhoShowedInLane: lambda call: self._search_closed(call.nick, call.lane, call.closed),
        }
        self._one_at_a_time = asyncio.Lock()

    async def names_showing(self, nick: Nick) -> set[str]:
        """In every retained message that has been acknowledged. Raises RetryLater if some could not be searched."""
        page = await self._calendar.refresh()
        found = await self._search_share(WhoShowed(Route.from_node(self._name, self._calendar), nick, page.closed))
        votes = Counter((each.lane, each.open_slot) for each in found)
        for lane, slot in page.settings.windows_in(page.opened_in(page.closed + 1, sys.maxsize)):
            if votes[lane, slot] < quorum(self._calendar.placement(slot).crews[lane]):
                raise RetryLater("an open window could not be searched")
        rest = [lane for lane in range(page.settings.lanes) if not votes[lane, None]]
        found += await _in_time(self._ask_mates(WhoShowedInLane(lane, nick, page.closed)) for lane in rest)
        if len({each.lane for each in found if each.open_slot is None}) < page.settings.lanes:
            raise RetryLater("a lane could not be searched")
        return {name for each in found for name in each.names}

    async def _ask_mates(self, call: WhoShowedInLane) -> _Searched:
        """They have the lane's segments, where this node might have to fetch all its objects."""
        crew = self._calendar.placement().crews[call.lane]
        nodes = dict.fromkeys((*sorted((*crew[1:], *crew[:1]), key=self._network.is_down), self._name))
        return await first_answer((partial(self._network.call, name, call) for name in nodes), MATE_PATIENCE_S)

    async def _search_share(self, call: WhoShowed) -> list[_Searched]:
        onward = partial(WhoShowed, nick=call.nick, closed=call.closed)
        await self._calendar.require(lambda page: page.closed >= call.closed, "the slot is not closed")
        searches = [
            *(self._search_closed(call.nick, lane, call.closed) for lane in self._calendar.headed_by(self._name)),
            *(self._search_open(call.nick, each) for each in self._calendar.crewed_by(self._name, call.closed + 1)),
        ]
        rest = ask_the_rest(self._network, call.route, onward, self._calendar.page.away)
        mine, theirs = await asyncio.gather(_in_time(searches), rest)
        return [*mine, *theirs]

    async def _search_closed(self, nick: Nick, lane: int, closed: int) -> _Searched:
        return _Searched(lane, None, await self._search_sealed(nick, lane, range(closed + 1)))

    async def _search_open(self, nick: Nick, window: Window) -> _Searched:
        names, after = list[str](), START
        async with self._one_at_a_time:
            while True:
                testimony = await self._member.testify(window, after, None)
                names += await asyncio.to_thread(
                    _showing, nick, map(blobs.unlisted, testimony.batches), self._calendar.settings
                )
                if testimony.more is None:
                    break
                after = testimony.more
        if window.slot <= self._calendar.page.closed:  # its batches may have been dropped
            names = await self._search_sealed(nick, window.lane, range(window.slot, window.slot + 1))
        elif not testimony.vouches:
            raise RetryLater("this node cannot vouch for the window")
        return _Searched(*window, list(set(names)))

    async def _search_sealed(self, nick: Nick, lane: int, slots: range) -> list[str]:
        names = set[str]()
        async for some in self._segments.objects_with(lane, Terms(nick_hashes=[_hashed(nick)]), slots, once=True):
            async for stored in fetched(self._objects, some):
                names.update(
                    await asyncio.to_thread(_showing_in_objects, nick, stored.values(), self._calendar.settings)
                )
        return list(names)


async def _in_time(searches: Iterable[Awaitable[_Searched]]) -> list[_Searched]:
    """Those that succeed within the patience."""

    async def one(search: Awaitable[_Searched]) -> _Searched | None:
        with contextlib.suppress(TimeoutError):
            return await or_none(asyncio.wait_for(search, PATIENCE_S))
        return None

    return [each for each in await together(map(one, searches)) if each]
