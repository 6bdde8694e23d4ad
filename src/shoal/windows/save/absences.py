"""Makes one member enough for a window while a mate is away, so that the third may restart or be lost meanwhile.

Without the absent mate, a restarted disk cannot be told from an old one that has lost what only those two confirmed.
So the calendar notes the absence and begins an epoch, and the absent node confirms nothing until the note has been
struck out. Each of the other two then copies the window from the other. While the note stands, it has every
acknowledged record: an earlier one was on it or was copied, and a later one needs its confirmation. A node whose
disk is full or has died is absent in the same way, although it answers.

A node that returns with an emptied disk may need just that proof. So it leaves the note standing for the slots that
were open at its start until it has caught up, and for closed ones until they are sealed. Any other says so in
a roll call, whose one write strikes out the notes of all that return together (view.py).
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from shoal.runtime.tasks import Once, first_done, keep_trying, or_none
from shoal.windows.calendar import Calendar, Page
from shoal.windows.calendar.absence_notes import Absence
from shoal.windows.settings import Window

SETTLE_S = 2.0  # a node that was wrongly marked away has removed the mark by then
NOTE_FULL_EVERY_S = 15.0  # a node that can write again strikes its note out some seconds before it is unlisted


class Absences:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        copy: Callable[[str, Window, int], Awaitable[bool | None]],
        is_unsealed: Callable[[Window], bool],
        absent_through: Callable[[Page], int | None],
        can_write: Callable[[], bool],
    ) -> None:
        """`copy` takes a window's batches from a mate that has seen an epoch, and says whether that mate vouched.

        `absent_through` gives the last slot for which this node's own absence is to stand, if there is one.
        """
        self._name, self._calendar, self._copy = name, calendar, copy
        self._is_unsealed, self._absent_through = is_unsealed, absent_through
        self._copied: dict[tuple[Window, Absence], bool | None] = {}
        self._closed_with_all = set[Window]()  # nothing that a mate does later can add to these
        self._returning, self._can_write, self._noted_at = Once[None, Page](), can_write, dict[str, float]()

    def is_enough(self, window: Window) -> bool:
        """Whether this member, if it vouches, has every record that was acknowledged up to the page that it knows."""
        has_all = any(window.slot > each.last_slot or self._copied.get((window, each)) for each in self._of(window))
        if has_all and window.slot <= self._calendar.page.closed:
            self._closed_with_all.add(window)
        return has_all or window in self._closed_with_all

    async def end_own(self) -> None:
        """Afterwards this node's page shows what it may confirm in that epoch, until it next waits for anything."""
        while self._returned(self._calendar.page) is not self._calendar.page:
            await self._returning.run(None, lambda: self._calendar.update(self._returned))

    def _returned(self, page: Page) -> Page:
        """While it is marked away, its mates would only note the absence again, each time in a new epoch."""
        if self._name in page.away or self._name not in page.notes:
            return page
        if self._name in page.unusable and not self._can_write():
            return page
        return page.with_return(self._name, self._absent_through(page))

    async def run(self) -> None:
        while True:
            await self._calendar.until(lambda page: page.unusable or self._returned(page) is not page)
            await keep_trying(self.end_own, "note this node's return")
            await keep_trying(self._cover, "copy windows for an absent mate")

    async def _cover(self) -> None:
        calendar, away = self._calendar, await self._staying_away()
        windows = calendar.crewed_by(self._name, calendar.page.closed + 1)
        unnoted = away.difference(calendar.page.notes.absences)
        if any(name in unnoted for each in windows for name in self._mates(each)):
            await calendar.update(lambda page: page.with_absences(away))
            self._noted_at |= dict.fromkeys(unnoted, asyncio.get_running_loop().time())
        self._closed_with_all = set(filter(self._is_unsealed, self._closed_with_all))
        self._copied = {
            (window, absence): vouched
            for (window, absence), vouched in self._copied.items()
            if self._is_unsealed(window) and absence in self._of(window)
        }
        for window in windows:
            for absence, third in self._of(window).items():
                is_wanted = window.slot > calendar.page.closed and not self.is_enough(window)
                if is_wanted and third not in calendar.page.away and self._copied.get((window, absence)) is None:
                    self._copied[window, absence] = await or_none(self._copy(third, window, absence.epoch))

    async def _staying_away(self) -> set[str]:
        page, since = self._calendar.page, asyncio.get_running_loop().time() - NOTE_FULL_EVERY_S
        full = () if self._name in page.standings.full else page.standings.full  # it could copy nothing
        away = {*page.away, *(name for name in full if self._noted_at.get(name, -math.inf) < since)} - {self._name}

        async def follow() -> None:
            while True:
                await self._calendar.changed.after(self._calendar.changed.count)
                away.intersection_update(self._calendar.page.unusable)

        await first_done(follow(), asyncio.sleep(SETTLE_S))
        return away

    def _mates(self, window: Window) -> list[str]:
        return [name for name in self._calendar.placement(window.slot).crews[window.lane] if name != self._name]

    def _of(self, window: Window) -> dict[Absence, str]:
        """The absences in a window's crew, each with the third member."""
        page = self._calendar.page
        if not page.notes or not page.openings.span(window.slot) or len(mates := self._mates(window)) != 2:
            return {}
        return {each: third for name, third in (mates, mates[::-1]) for each in page.notes.on(name, window.slot)}
