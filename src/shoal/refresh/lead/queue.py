"""Notices a result or a reissue that does not get done.

A reissue is then given room: see journal/bugs/reissue-cut-short.md.
"""

import asyncio

from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead import schedule
from shoal.windows.calendar import Calendar

FEW_A_PERIOD = 4  # reissues; with more, the one that each refresh cuts short is a small loss


class NextResult:
    """How long this node has seen a refresh due, and none published."""

    def __init__(self, calendar: Calendar, archive: Archive) -> None:
        self._calendar, self._archive = calendar, archive
        self._since: float | None = None  # by the loop's time

    @property
    def waited_s(self) -> float:
        return 0.0 if self._since is None else asyncio.get_running_loop().time() - self._since

    async def watch(self) -> None:
        calendar, archive = self._calendar, self._archive
        while True:
            await calendar.until(lambda page: schedule.due(archive.head.done, page))
            done, self._since = archive.head.done, asyncio.get_running_loop().time()
            while archive.head.done == done:
                await archive.changed.after(archive.changed.count)
            self._since = None


class NextReissue:
    """Each node keeps its own account of the queue's front. `note` must be called whenever the head has changed."""

    def __init__(self) -> None:
        self._front: tuple[int, ...] = ()
        self._since, self._done = 0.0, 0
        self._served, self._was_behind = 0, False  # since the last refresh, and at it

    def note(self, head: Head, now: float) -> None:
        if head.done != self._done:
            self._done, self._served, self._was_behind = head.done, 0, self._served < FEW_A_PERIOD
        self._was_behind &= bool(self._front and head.stale)
        if head.stale[:1] != self._front:
            self._served += bool(self._front)
            self._front, self._since = head.stale[:1], now

    @property
    def is_behind(self) -> bool:
        """Whether the queue has not been empty since before the last refresh, and serves only a few in a period."""
        return self._was_behind and self._served < FEW_A_PERIOD

    def waited_s(self, now: float) -> float:
        return now - self._since if self._front else 0.0
