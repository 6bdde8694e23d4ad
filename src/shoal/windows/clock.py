"""What time it is, and whether that is sure enough for a step that cannot be undone.

Closing a slot, and with it expiry, and refusing a line for good must never rest on one machine's clock:

| This node hears            | The time is                                   | Slots close | Lines are refused |
|----------------------------|-----------------------------------------------|-------------|-------------------|
| Several machines           | The median of the machines' clocks            | Yes         | Yes               |
| One machine of several     | The last sure time, plus the time since       | Yes         | After a while     |
| The only one, with no leap | The median of its nodes' clocks               | Yes         | Yes               |
| The only one, which leapt  | The last sure time, plus the time since       | Yes         | No                |
| The only one, begun leapt  | The last time that is shown, plus that since  | Yes         | No                |
| Nobody                     | Its own clock                                 | No          | No                |

A leap is a distance both from the last sure time and from the calendar. At a start, a long outage looks just the same.
So in doubt the time is one that must have come, since the calendar or a record has shown it.

A leap is believed once a relay's record bears it out. One that may be an outage is also believed once the whole
cluster has been idle for long enough. Both can be wrong, so for one retention the only machine's messages do not age
by a leap: see `Page.aged_to`.
"""

import asyncio
import math
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.calendar.position import LEAST_LEAP_S
from shoal.windows.save.backlog import opened_ahead_s

PROBATION_S = 600.0  # before records count for a step that no outage explains, since their feed may share the clock
OTHER_MACHINES_S = 30.0  # how long a starting node waits to hear a second machine
FOUNDING_PATIENCE_S = 2.0
AGREEING_S = 5.0
MOST_GAP_S = 3600.0  # between the records of one backlog
AHEAD_S = 15.0  # the calendar may be ahead by less than this with no harm


class Time(NamedTuple):
    """The true time is taken to lie from `earliest` to `latest`. `leap_s` is a leap that is not believed yet."""

    now: float
    earliest: float
    latest: float
    may_close: bool
    may_refuse: bool
    leap_s: float = 0.0


def _asleep_s() -> float:
    """How long the machine has been suspended since it booted. The loop's clock stands still meanwhile."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)) - time.monotonic()


class MachineClock:
    def __init__(
        self, name: str, calendar: Calendar, wall: Callable[[], float], offsets: Callable[[], Mapping[str, float]]
    ) -> None:
        """`offsets` gives each answering mate's wall clock, less this node's steady one."""
        self._name, self._calendar, self._wall, self._offsets = name, calendar, wall, offsets
        self._steady = asyncio.get_running_loop().time
        self._started = self._sure_at = self._used_at = self._steady()
        self._sure_offset: float | None = None
        self._rough_at, self._rough = -math.inf, 0.0
        self._asleep_s, self._proven_offset = _asleep_s(), calendar.page.closed_through - self._started
        page = calendar.page
        self._last_opened = page.openings.last_before()
        if page.clock is None:
            slots, ahead_s = page.opened_in(page.closed + 1, sys.maxsize), opened_ahead_s(page.settings)
            self._prove((slot * page.settings.window_s - ahead_s for slot in slots), wall())

    def _prove(self, times: Iterable[float], leapt_to: float) -> None:
        """Records show that their times have come, unless they are strays.

        Where a wrong belief could expire everything, a time counts only if it follows closely on what has been shown.
        """
        page, steady = self._calendar.page, self._steady()
        retain_s, proven = page.timing.retain_s, steady + self._proven_offset
        most_gap_s = math.inf if leapt_to - page.closed_through < retain_s else min(MOST_GAP_S, retain_s / 4)
        for each in sorted(times):
            if each <= min(proven + most_gap_s, leapt_to):
                proven = max(proven, each)
        self._proven_offset = proven - steady

    def roughly(self) -> float:
        """The time, carried on from a reading of the last second, for frequent steps that decide nothing for good."""
        steady = self._steady()
        if steady >= self._rough_at + 1 or self._calendar.page.clock is not None:
            self._rough_at, self._rough = steady, self.read().now
        return self._rough + (steady - self._rough_at)

    def read(self) -> Time:
        page, steady = self._calendar.page, self._steady()
        if page.clock is not None:
            return Time(page.clock, page.clock, page.clock, True, True)
        if (asleep_s := _asleep_s()) > self._asleep_s + LEAST_LEAP_S:
            self._asleep_s, self._sure_offset = asleep_s, None
        clocks, machines = self._clocks(steady)
        low, high = statistics.median_low(clocks), statistics.median_high(clocks)
        if machines > 1 or (high - low > AGREEING_S and self._goes_on(high, steady)):
            return self._of_several(low, high, steady)
        if not self._has_enough_company(len(clocks), steady):
            return Time(low, page.closed_through, high, False, False)
        if (leap_s := self._leap_s(low, steady)) and not self._has_idled_through(leap_s, steady):
            held = self._held(low, steady)
            now = low if held is None else held
            return Time(now, page.closed_through, max(high, low - leap_s), held is not None, False, leap_s)
        if self._is_only_machine or leap_s or self._sure_offset is None:
            self._sure_offset = low - steady
        if self._is_only_machine:
            self._sure_at = steady
            return Time(low, low, high, True, page.is_unused or page.closed_through <= high + AHEAD_S)
        now = steady + self._sure_offset
        return Time(now, page.closed_through, max(high, now), True, steady - self._sure_at >= PROBATION_S)

    def alive_at(self) -> float | None:
        """The time at which the cluster is running, if known. The only machine goes by its clock if it began leapt.

        The time that it holds lies within the stop, if that was real. If it was not, the outage is taken back later.
        """
        found = self.read()
        if found.leap_s > 0 and self._sure_offset is None and self._is_only_machine:
            return found.latest
        return found.now if found.may_close else None

    @property
    def _is_only_machine(self) -> bool:
        return self._calendar.placement().machine_count == 1

    def _of_several(self, low: float, high: float, steady: float) -> Time:
        """If the middle two disagree, neither is outvoted. The one that goes on from the last sure time is followed."""
        now = low
        if high - low <= AGREEING_S:
            self._sure_offset, self._sure_at = low - steady, steady
        elif self._goes_on(high, steady):
            now = high
        return Time(now, low, high, True, True)

    def _goes_on(self, now: float, steady: float) -> bool:
        return self._sure_offset is not None and abs(now - steady - self._sure_offset) <= AGREEING_S

    def _has_idled_through(self, leap_s: float, steady: float) -> bool:
        """A record opens a slot whichever node takes it. A longer leap waits until all would have expired anyway."""
        if self._sure_offset is not None or leap_s < 0:
            return False
        page = self._calendar.page
        if page.openings.last_before() != self._last_opened or page.was_opened(page.closed + 1):
            self._last_opened, self._used_at = page.openings.last_before(), steady
        retain_s = page.timing.retain_s
        is_plain_stop = self._is_only_machine and leap_s < retain_s
        wait_s = min(PROBATION_S if is_plain_stop else max(leap_s, PROBATION_S), retain_s)
        return steady - max(self._sure_at, self._used_at) >= wait_s

    def _held(self, leapt_to: float, steady: float) -> float | None:
        """The time to go by during a leap, if any."""
        if self._sure_offset is not None:
            return steady + self._sure_offset
        return min(leapt_to, steady + self._proven_offset) if self._is_only_machine else None

    def read_with(self, ts: NDArray[np.float64]) -> Time:
        """The same, for lines with these times. The relays' clocks are a second opinion on a leap."""
        if not (found := self.read()).leap_s:
            return found
        steady = self._steady()
        leapt_to = statistics.median_low(self._clocks(steady)[0])
        may_be_outage = self._sure_offset is None and self._is_only_machine
        is_borne_out = (np.abs(ts - leapt_to) <= max(abs(found.leap_s) / 10, LEAST_LEAP_S / 2)).any()
        if is_borne_out and (may_be_outage or steady - self._sure_at >= PROBATION_S):
            self._sure_offset = leapt_to - steady
        elif not is_borne_out and len(ts) and ts.max() <= found.latest:
            self._used_at = steady
            self._prove(np.unique(np.floor(ts)).tolist(), leapt_to)
        return self.read()

    async def until_founded(self) -> None:
        """A new cluster takes no record until a second clock has shown that its founder's was not fast."""
        give_up_at = self._steady() + FOUNDING_PATIENCE_S
        while (page := self._calendar.page).clock is None and page.is_unused:
            if (found := self.read()).may_close and page.closed_through <= found.now + AHEAD_S:
                return
            if self._steady() > give_up_at:
                raise RetryLater("the clock of the node that founded the cluster has not been confirmed yet")
            await asyncio.sleep(FOUNDING_PATIENCE_S / 20)

    def calendar_ahead_s(self) -> float:
        """How far the closed slots reach past every clock that counts, or 0. It never is on a replay clock."""
        clocks, page = self._clocks(self._steady())[0], self._calendar.page
        found = self.read()
        has_stepped = found.leap_s and self._sure_offset is not None
        ahead_s = page.closed_through - (found.now if has_stepped else max(found.now, statistics.median_high(clocks)))
        return ahead_s if page.clock is None and ahead_s > AHEAD_S else 0.0

    def _clocks(self, steady: float) -> tuple[list[float], int]:
        """One for each machine that is heard, or for each node if that is one machine; and how many machines."""
        machine_of, by_machine = self._calendar.placement().machine_of, defaultdict[object, list[float]](list)
        by_machine[machine_of.get(self._name)].append(self._wall())
        for name, offset in self._offsets().items():
            if name in machine_of:
                by_machine[machine_of[name]].append(steady + offset)
        if len(by_machine) == 1:
            return by_machine.popitem()[1], 1
        return list(map(statistics.median_low, by_machine.values())), len(by_machine)

    def _has_enough_company(self, nodes: int, steady: float) -> bool:
        """On one machine. A new cluster's calendar is only its founder's clock, so it is nothing to go on from."""
        if nodes < min(len(self._calendar.urls), 2):
            return False
        if self._is_only_machine or self._sure_offset is not None:
            return True
        return steady - self._started >= OTHER_MACHINES_S and not self._calendar.page.is_unused

    def _leap_s(self, now: float, steady: float) -> float:
        page = self._calendar.page
        least_s = page.least_leap_s
        open_until = page.closed_through + page.settings.window_s + page.settings.grace_s
        if page.unproven and page.closed < (stop := page.unproven[-1][1]):  # an operator has seen that it is this late
            open_until = stop * page.settings.window_s + PROBATION_S
        past_calendar_s = now - min(max(now, page.closed_through), open_until)
        if self._sure_offset is None:
            least_s = least_s if self._is_only_machine else 0  # other machines will soon say how long the stop was
            return past_calendar_s if abs(past_calendar_s) > least_s and not page.is_unused else 0.0
        leap_s = now - steady - self._sure_offset
        return leap_s if min(abs(leap_s), abs(past_calendar_s)) > least_s else 0.0
