"""Notices outages. Some node writes the time to the ledger every few seconds, so a long gap may mean that none could.

Under load a beat can wait for longer than an outage lasts. So a node that finds a gap lists only those parts of it
in which neither it nor any of its mates saved or acknowledged a record.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping

import msgspec

from shoal.ledger.interface import Ledger
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import PASSING, Once, together
from shoal.windows.calendar import Calendar, Outage, Page

HEARTBEAT_KEY = "heartbeat"
BEAT_EVERY_S = 3.0
DOWN_AFTER_S = 10.0
STAND_INS, STAND_IN_DELAY_S = 8, 0.5  # each of the first nodes looks well within DOWN_AFTER_S, and the rest seldom
SET_BACK_AFTER_S = 5.0  # a beat that is ahead is replaced only once its writer has stopped
WAIT_FOR_MATE_S = 30.0  # with no majority, a dead one is never marked away
MOST_STRETCHES = 16
_RETRY_S = 0.5

Stretch = tuple[float, float]


class SavingTimes(Call[list[Stretch]]):
    """The latest stretches of time in which the node saved or acknowledged records, with no pause like an outage."""

    is_direct = True


def _silences(start: float, end: float, saving: Iterable[Stretch]) -> Iterator[Stretch]:
    """The parts of that time which lie outside these stretches."""
    for since, until in sorted(saving):
        if start < until and since < end:
            yield start, since
            start = until
    yield start, end


def _noting_outage(
    last_beat: float | None,
    now: float,
    page: Page,
    has_one_clock: bool = False,
    looked_at: float = -math.inf,
    saving: Iterable[Stretch] = (),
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
    for since, until in _silences(int(max(start, looked_at)), now, saving):
        if until - since > least_s:
            page = page.with_outage(Outage(int(since), int(until)), has_one_clock)
    return page


class OutageWatch:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        ledger: Ledger,
        network: Messenger,
        now: Callable[[], float | None],
        mates: Callable[[], Mapping[str, float | None]],
    ) -> None:
        """`now` is None while this node is not sure of the time. `mates` gives the loop's time when each was heard."""
        self.handlers: Handlers = {SavingTimes: self._saving_times}
        self._alive_at = -math.inf  # no outage before this time is unlisted
        self._looked_at = -math.inf
        self._revision, self._changed_at = 0, 0.0  # the heartbeat's, and the loop's time when that was first seen
        self._name, self._calendar, self._ledger, self._now = name, calendar, ledger, now
        self._network, self._mates = network, mates
        self._beating = Once[None, None]()
        self._saving, self._noted_at = deque[Stretch](maxlen=MOST_STRETCHES), -math.inf

    def note_saving(self) -> None:
        """A full ledger opens no slot. The late records that are saved then do not show that the cluster works."""
        steady, calendar = asyncio.get_running_loop().time(), self._calendar
        now = self._now() if steady >= self._noted_at + _RETRY_S else None
        if now is not None and (not calendar.is_ledger_full or calendar.page.was_opened(calendar.settings.slot(now))):
            is_unbroken = self._saving and 0 <= now - self._saving[-1][1] <= DOWN_AFTER_S
            self._saving.append((self._saving.pop()[0] if is_unbroken else now, now))
            self._noted_at = steady

    async def _saving_times(self, _: SavingTimes) -> list[Stretch]:
        return list(self._saving)

    async def _ask_when_saving(self, mate: str, heard_at: float | None) -> list[Stretch]:
        """A mate that was heard lately may only be slow. Nothing is listed until it answers, or is marked away."""
        try:
            return await self._network.call(mate, SavingTimes())
        except RetryLater:
            if heard_at is not None and asyncio.get_running_loop().time() < heard_at + WAIT_FOR_MATE_S:
                raise
            return []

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
        has_saved = self._alive_at < now and any(end <= until <= now + DOWN_AFTER_S for _, until in self._saving)
        if has_saved and all(to - at <= DOWN_AFTER_S for at, to in _silences(self._alive_at, now, self._saving)):
            return True
        if abs(now - self._alive_at) > DOWN_AFTER_S or self._looked_at < end:
            await self.beat()
        return now - self._alive_at <= DOWN_AFTER_S and self._looked_at >= end

    async def beat(self) -> None:
        """Afterwards the calendar lists the outage that has just ended, if there was one."""
        await self._beating.run(None, self._beat)

    async def _beat(self) -> None:
        """An answer that waited out a pause shows a gap only up to when it was asked for."""
        asked_at, entry = asyncio.get_running_loop().time(), await self._ledger.get(HEARTBEAT_KEY)
        if (now := self._now()) is None:
            return
        last = entry and msgspec.json.decode(entry.value, type=float)
        revision, steady = entry.revision if entry else 0, asyncio.get_running_loop().time()
        if steady - asked_at > BEAT_EVERY_S:  # the ledger would have timed out, so it is this node that stood still
            now = max(now - (steady - asked_at), min(last or 0.0, now))
        if revision != self._revision:
            self._revision, self._changed_at = revision, steady
        has_one_clock = self._calendar.placement().machine_count == 1
        saving = list(self._saving)

        def noting(page: Page) -> Page:
            return _noting_outage(last, now, page, has_one_clock, self._looked_at, saving)

        if noting(page := self._calendar.page) != page and not page.is_upgrading:
            for stretches in await together(self._ask_when_saving(*each) for each in self._mates().items()):
                saving += stretches
        if noting(self._calendar.page) != self._calendar.page:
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
