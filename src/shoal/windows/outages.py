"""Notices outages. Some node writes the time to the ledger every few seconds, so a long gap means that none could."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from functools import partial

import msgspec

from shoal.ledger.interface import Ledger
from shoal.runtime.tasks import PASSING, Once
from shoal.windows.calendar import Calendar, Outage, Page

HEARTBEAT_KEY = "heartbeat"
BEAT_EVERY_S = 3.0
DOWN_AFTER_S = 10.0
STAND_INS, STAND_IN_DELAY_S = 8, 0.5  # each of the first nodes looks well within DOWN_AFTER_S, and the rest seldom
SET_BACK_AFTER_S = 5.0  # a beat that is ahead is replaced only once its writer has stopped
_RETRY_S = 0.5


def _noting_outage(
    last_beat: float | None, now: float, page: Page, has_one_clock: bool = False, looked_at: float = -math.inf
) -> Page:
    """A slot's closing is a sign of life too, so no closed slot is ever found to have been down afterwards.

    So is this node's last look, whatever time another node has written since. A beat from the future says nothing.
    """
    if last_beat is not None and last_beat > now + DOWN_AFTER_S:
        was_fast = has_one_clock and last_beat > now + page.least_leap_s
        page, last_beat = page.with_no_outage_after(int(now)) if was_fast else page, None
    settings = page.settings
    closed_through = page.closed_through
    if last_beat is None:  # the cluster is new, or of a release with no heartbeat, so only an overdue slot tells
        start, least_s = closed_through + settings.window_s, DOWN_AFTER_S + settings.grace_s
    else:
        start, least_s = int(max(last_beat, closed_through)), DOWN_AFTER_S
    if now - (start := int(max(start, looked_at))) <= least_s:
        return page
    return page.with_outage(Outage(start, int(now)), has_one_clock)


class OutageWatch:
    def __init__(self, name: str, calendar: Calendar, ledger: Ledger, now: Callable[[], float | None]) -> None:
        """`now` is None while this node is not sure of the time."""
        self._alive_at = -math.inf  # no outage before this time is unlisted
        self._looked_at = -math.inf
        self._revision, self._changed_at = 0, 0.0  # the heartbeat's, and the loop's time when that was first seen
        self._name, self._calendar, self._ledger, self._now = name, calendar, ledger, now
        self._beating = Once[None, None]()
        self._saving_since, self._saved_at, self._noted_at = math.inf, -math.inf, -math.inf

    def note_saving(self) -> None:
        """Under load a beat can wait for longer than an outage lasts. While records are being saved, there is none.

        That holds only while the present slot is open. With no ledger to open it, only late records are saved.
        """
        steady, page = asyncio.get_running_loop().time(), self._calendar.page
        now = self._now() if steady >= self._noted_at + _RETRY_S else None
        if now is not None and page.was_opened(page.settings.slot(now)):
            is_unbroken = 0 <= now - self._saved_at <= DOWN_AFTER_S
            self._saving_since, self._saved_at, self._noted_at = self._saving_since if is_unbroken else now, now, steady

    def _has_saved_through(self, start: float, now: float) -> bool:
        return self._saving_since <= start and abs(now - self._saved_at) <= DOWN_AFTER_S

    async def run(self) -> None:
        while self._calendar.settings.clock is None:
            pause_s = _RETRY_S
            with contextlib.suppress(*PASSING):
                await self.beat()
                pause_s = self._pause_s() if self._alive_at > -math.inf else _RETRY_S
            await asyncio.sleep(pause_s)

    async def account_for(self, now: float) -> bool:
        """Whether slots may be closed as of that time: every outage is listed, and the cluster outlived those slots.

        A close may land long after it is sent, and then counts as a sign of life up to the end of its slots. So the
        ledger must have answered since then, or a batch must have been saved. Only otherwise is the ledger asked now.
        """
        settings = self._calendar.settings
        end = settings.slot(now - settings.grace_s) * settings.window_s
        if self._alive_at < now and self._saved_at >= end and self._has_saved_through(self._alive_at, now):
            return True
        if abs(now - self._alive_at) > DOWN_AFTER_S or self._looked_at < end:
            await self.beat()
        return now - self._alive_at <= DOWN_AFTER_S and self._looked_at >= end

    async def beat(self) -> None:
        """Afterwards the calendar lists the outage that has just ended, if there was one."""
        await self._beating.run(None, self._beat)

    async def _beat(self) -> None:
        entry = await self._ledger.get(HEARTBEAT_KEY)
        if (now := self._now()) is None:
            return
        last = entry and msgspec.json.decode(entry.value, type=float)
        revision, steady = entry.revision if entry else 0, asyncio.get_running_loop().time()
        if revision != self._revision:
            self._revision, self._changed_at = revision, steady
        has_one_clock = self._calendar.placement().machine_count == 1
        noting = partial(_noting_outage, last, now, has_one_clock=has_one_clock, looked_at=self._looked_at)
        was_up = last is not None and last < now and self._has_saved_through(last, now)
        if not was_up and noting(self._calendar.page) != self._calendar.page:
            await self._calendar.update(noting)
        is_stale = steady - self._changed_at > SET_BACK_AFTER_S
        if last is None or is_stale or now - last >= BEAT_EVERY_S - STAND_IN_DELAY_S / 2:
            await self._ledger.swap(HEARTBEAT_KEY, revision, msgspec.json.encode(now))
            last = now
        self._alive_at, self._looked_at = last, now

    def _pause_s(self) -> float:
        order = self._calendar.page.best_first(self._calendar.placement().names)
        turn = order.index(self._name) if self._name in order else len(order)
        return BEAT_EVERY_S + STAND_IN_DELAY_S * turn if turn < STAND_INS else BEAT_EVERY_S * turn
