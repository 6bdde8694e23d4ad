"""Tells the calendar which slots are sealed in every lane, so that it can forget their crews.

One node does it, every few slots. It goes only by seals that it has read, and a sealed window stays sealed, so any
node may do it at any time. See journal/small-calendar.md.
"""

import asyncio
from functools import partial
from itertools import islice

from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Window

SLOTS_A_PASS = 8  # each pass costs a write that every node is sent
MOST_SLOTS_A_STEP, MOST_WINDOWS_A_STEP = 1024, 8000
REPLAY_PAUSE_S = 1.0


class SealedSlots:
    def __init__(self, name: str, calendar: Calendar, seals: Seals) -> None:
        self._name, self._calendar, self._seals = name, calendar, seals
        self._next_slot = calendar.page.alias_floor
        self._awaited: dict[int, Window] = {}  # for each slot that has been looked at, a window that had no seal

    async def run(self) -> None:
        """A pass waits for the middle of a slot, when the last has been sealed and its refresh is over."""
        calendar = self._calendar
        while True:
            await calendar.until(self._is_due)
            self._next_slot = calendar.page.closed + 1
            await asyncio.sleep(calendar.settings.window_s / 2 if calendar.settings.clock is None else REPLAY_PAUSE_S)
            if self._has_the_turn():
                await keep_trying(self._pass, "note the sealed slots")

    def _is_due(self, page: Page) -> bool:
        new = islice(page.openings.unsealed_in(self._next_slot, page.closed + 1), SLOTS_A_PASS)
        return len(list(new)) == SLOTS_A_PASS

    def _has_the_turn(self) -> bool:
        avoided = self._calendar.page.avoided
        return next((name for name in reversed(self._calendar.urls) if name not in avoided), self._name) == self._name

    async def _pass(self) -> None:
        page = self._calendar.page
        slots = list(page.openings.unsealed_in(page.alias_floor, self._next_slot))
        awaited = filter(None, map(self._awaited.get, slots))
        self._awaited = {window.slot: window for window in awaited if await self._seals.unsealed({window})}
        slots = [slot for slot in slots if slot not in self._awaited]
        step = min(max(MOST_WINDOWS_A_STEP // page.settings.lanes, 1), MOST_SLOTS_A_STEP)
        for some in (slots[first : first + step] for first in range(0, len(slots), step)):
            unsealed = {each.slot: each for each in await self._seals.unsealed(set(page.settings.windows_in(some)))}
            self._awaited |= unsealed
            await self._calendar.update(partial(Page.with_sealed, slots=set(some).difference(unsealed)))
