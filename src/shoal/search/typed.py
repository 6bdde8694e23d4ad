"""Finds out by the messages which person, room or link was meant. Only a call that finds nothing pays for that."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from itertools import product

from msgspec.structs import replace

from shoal.records.readings import name_readings, room_readings, rooms_like, was_read_as
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.tasks import PASSING
from shoal.runtime.terminal import counted
from shoal.search.answers import SearchResult
from shoal.search.service import MessageSearch, SearchAsked, SearchOutcome

RECENT_S = 900  # a busy room is found there, which spares counting all its messages
ROOMS_PATIENCE_S = 8.0
_ANY = SearchAsked(older=1, is_prompt=True)
_CANNOT_SEARCH = *PASSING, NotSealed, NotRetained, TooLarge


class Meanings:
    """For one call. `notes` say how it has read what was typed, and what nobody has heard of."""

    def __init__(self, search: MessageSearch) -> None:
        self._search, self.notes = search, list[str]()

    async def result(self, asked: SearchAsked, user: str | None) -> SearchResult:
        if not (found := await self._search.result(asked, user)).total:
            room, who = asked.room and await self.room(asked.room), user and await self.name(user)
            if (room, who) != (asked.room, user):
                found = await self._search.result(asked._replace(room=room), who)
        for holder, count in found.other_holders.items():
            self.notes.append(f'That name has had another holder, "{holder}", with {counted(count, "such message")}.')
        return replace(found, notes=self.notes)

    async def name(self, typed: str) -> str:
        meant = await _first(name_readings(typed), self.may_have_spoken)
        self.notes += was_read_as(typed, meant) if meant else [f'Nobody called "{typed}" has a sealed message.']
        return meant or typed

    async def room(self, typed: str) -> str:
        """It stays as typed, and nothing is denied, while some messages cannot be searched."""
        with contextlib.suppress(*_CANNOT_SEARCH):
            if meant := await self._room_like(typed):
                self.notes += was_read_as(typed, meant)
                return meant
            self.notes.append(
                f'No sealed message is in a room "{typed}".' + " Give one room at a time." * ("," in typed)
            )
        return typed

    async def rooms(self, typed: Sequence[str], *, may_be_lists: bool = True) -> tuple[str, ...]:
        """One that nobody has heard of stays as typed, since a rule may be made before its room is.

        A text with commas is a list, unless a room of just that name is found in time.
        """
        meant = {each: _listed(each) if may_be_lists else [each] for each in typed}
        left = list(meant)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ROOMS_PATIENCE_S):
                while left:
                    with contextlib.suppress(*_CANNOT_SEARCH):
                        if meant[left[0]][1:] and await self._room_like(left[0]):
                            meant[left[0]] = left[:1]
                    self.notes += was_read_as(left[0], *meant[left[0]])
                    meant[left[0]] = [await self.room(part) for part in meant[left[0]]]
                    del left[0]
        if left:
            self.notes.append(f'There was no time to look for the rooms from "{left[0]}" on, so they are as typed.')
        return tuple(room for each in typed for room in meant[each])

    async def may_have_spoken(self, name: str) -> bool:
        return await _may_find(self._search.find_by(name, _ANY))

    async def _room_like(self, typed: str) -> str | None:
        """The room that has messages and is likeliest to be meant. Raises as a search does."""
        first, last = await self._search.retained()
        starts = [last - RECENT_S, None] if last - RECENT_S > first else [None] * (first < last)
        exact = (_ANY._replace(room=room) for room in room_readings(typed))
        for asked, start in product([*exact, _ANY._replace(room=typed, rooms_alike=True)], starts):
            if rooms := rooms_like(typed, (await self._search.find(asked._replace(start=start))).tally.rooms):
                return rooms[0]
        return None


def _listed(typed: str) -> list[str]:
    parts = [part.strip() for part in typed.split(",") if part.strip()]
    return parts if parts[1:] else [typed]


async def _may_find(search: Awaitable[SearchOutcome]) -> bool:
    """So no other reading is tried, and nothing is denied, while some messages cannot be searched."""
    try:
        return (await search).total > 0
    except _CANNOT_SEARCH:
        return True


async def _first(readings: Sequence[str], exists: Callable[[str], Awaitable[bool]]) -> str | None:
    for each in readings:
        if await exists(each):
            return each
    return None
