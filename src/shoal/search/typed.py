"""Finds out by the messages which person, room or link was meant. Only a call that finds nothing pays for that."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from shoal.casework.readings import name_readings, room_readings, was_read_as
from shoal.records.phrases import Phrase
from shoal.refresh.queries import NotRetained, NotSealed
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.tasks import PASSING
from shoal.runtime.terminal import counted
from shoal.search.answers import SearchResult
from shoal.search.service import MessageSearch, SearchAsked, SearchOutcome

RECENT_S = 900  # a busy room is found there, which spares counting all its messages
ROOMS_PATIENCE_S = 8.0


class Meanings:
    """For one call. `notes` say how it has read what was typed, and what nobody has heard of."""

    def __init__(self, search: MessageSearch) -> None:
        self._search, self.notes = search, list[str]()

    async def result(self, asked: SearchAsked, user: str | None, mended: tuple[Phrase, ...]) -> SearchResult:
        """`mended` are its phrases with any broken link made whole. Spammers break links too, so those go second."""
        if not (found := await self._search.result(asked, user)).total:
            room, who = asked.room and await self.room(asked.room), user and await self.name(user)
            if (room, who) != (asked.room, user):
                found = await self._search.result(asked := asked._replace(room=room), user := who)
        if mended != asked.phrases and (whole := await self._search.result(asked._replace(phrases=mended), user)).total:
            also = f"This is for the text as typed. The unbroken link is in {counted(whole.total, 'message')}."
            self.notes.append(also if found.total else "The link was read without its disguise.")
            found = found if found.total else whole
        return replace(found, notes=self.notes)

    async def name(self, typed: str) -> str:
        meant = await _first(name_readings(typed), self.may_have_spoken)
        self.notes += was_read_as(typed, meant) if meant else [f'Nobody called "{typed}" has a sealed message.']
        return meant or typed

    async def room(self, typed: str) -> str:
        meant, hint = (
            await _first(room_readings(typed), self._may_be_room),
            " Give one room at a time." * ("," in typed),
        )
        self.notes += was_read_as(typed, meant) if meant else [f'No sealed message is in a room "{typed}".{hint}']
        return meant or typed

    async def rooms(self, typed: Sequence[str], *, may_be_lists: bool = True) -> tuple[str, ...]:
        """One that nobody has heard of stays as typed, since a rule may be made before its room is."""
        meant = dict[str, list[str]]()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ROOMS_PATIENCE_S):
                for each in dict.fromkeys(typed):
                    parts = [part.strip() for part in each.split(",") if part.strip()]
                    if not (may_be_lists and parts[1:]) or await _first(room_readings(each), self._may_be_room):
                        parts = [each]
                    meant[each] = [await self.room(part) for part in parts]
                    self.notes += was_read_as(each, *parts)
        if left := [each for each in typed if each not in meant]:
            self.notes.append(f'There was no time to look for the rooms from "{left[0]}" on, so they are as typed.')
        return tuple(room for each in typed for room in meant.get(each, [each]))

    async def may_have_spoken(self, name: str) -> bool:
        return await _may_find(self._search.find_by(name, SearchAsked(older=1)))

    async def _may_be_room(self, room: str) -> bool:
        (first, last), asked = await self._search.retained(), SearchAsked(room=room, older=1)
        if last - RECENT_S > first and await _may_find(self._search.find(asked._replace(start=last - RECENT_S))):
            return True
        return first < last and await _may_find(self._search.find(asked))


async def _may_find(search: Awaitable[SearchOutcome]) -> bool:
    """So no other reading is tried, and nothing is denied, while some messages cannot be searched."""
    try:
        return (await search).total > 0
    except (*PASSING, NotSealed, NotRetained, TooLarge):
        return True


async def _first(readings: Sequence[str], exists: Callable[[str], Awaitable[bool]]) -> str | None:
    for each in readings:
        if await exists(each):
            return each
    return None
