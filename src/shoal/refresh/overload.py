"""Enforces the order of precedence on a node whose own loop is short of CPU. See journal/overload.md.

Priorities rank a node's children, but small batches and the reading for queries run in the node itself, and on a
saturated core each step of a refresh queues behind them. A late result alone is no reason to shed that work: it may be
waiting for a node that is down. Shedding says nothing about the node's health, and no other node is told of it.

A node whose loop runs late hears every answer late. So whether or not it sheds work, it stretches its time limits.
"""

import asyncio
import contextlib
import logging
import math
import statistics
from collections import deque
from collections.abc import AsyncIterator, Callable

from shoal.refresh.lead.schedule import OVERDUE_AFTER_S
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.load import NodeLoad

CHECK_EVERY_S, RECENT_CHECKS = 0.45, 5  # their median counts, so that one pause is no shortage
MOST_OVERSLEEP_S = 0.01
OUTRANKED_TIMES = 8  # as late, a loop may run beside a seat that outranks it, with no shortage
LIMITS_ALLOW_FOR_S, MOST_SLOWNESS = 0.025, 6.0  # the first is a loop's lateness, past which limits grow in proportion
LEAST_LATE_S = 10.0
HOLD_S = 10.0
PAUSE_S = 3.0  # for which records wait for the newest result, and for which they then go on
LONGEST_AFTERMATH_S = 300.0

log = logging.getLogger(__name__)


class Overload:
    """Shedding begins with a late refresh, and ends soon after the shortage or long after the refresh has caught up."""

    def __init__(
        self, calendar: Calendar, load: NodeLoad, overdue_s: Callable[[], float], newest_overdue_s: Callable[[], float]
    ) -> None:
        self.on_shedding: Callable[[bool], None] = lambda _: None
        self.is_outranked: Callable[[], bool] = bool
        self._calendar, self._load, self._overdue_s = calendar, load, overdue_s
        self._newest_overdue_s = newest_overdue_s
        self._behind_at = self._short_at = -math.inf
        self._queries, self._pause_wanted_at = list[asyncio.Timeout](), math.inf

    def admit_query(self) -> None:
        if self._load.is_shedding and _since(self._behind_at) < HOLD_S:
            raise RetryLater("this node is short of CPU and the refresh is late, so it takes no queries for now")

    @contextlib.asynccontextmanager
    async def giving_way(self) -> AsyncIterator[None]:
        """Ends a query with RetryLater if the node comes to refuse live records while the newest result is late.

        A late result alone is not enough, or a query that itself makes the refresh late would never finish.
        """
        limit = asyncio.timeout(None)
        try:
            async with limit:
                self._queries.append(limit)
                yield
        except TimeoutError:
            if not limit.expired():
                raise
            raise RetryLater("this node has more records than it can save, so it has ended its queries") from None
        finally:
            self._queries = [each for each in self._queries if each is not limit]

    async def watch(self) -> None:
        try:
            await self._watch()
        finally:
            self._pause_records(False)

    async def _watch(self) -> None:
        loop, load, overslept_s = asyncio.get_running_loop(), self._load, deque([0.0] * RECENT_CHECKS, RECENT_CHECKS)
        unexcused_s = overslept_s.copy()
        while True:
            due = loop.time() + CHECK_EVERY_S
            await asyncio.sleep(CHECK_EVERY_S)
            overslept_s.append(loop.time() - due)
            unexcused_s.append(overslept_s[-1] / (OUTRANKED_TIMES if self.is_outranked() else 1))
            late_s = statistics.median(unexcused_s)
            load.slowness = min(max(statistics.median(overslept_s) / LIMITS_ALLOW_FOR_S, 1.0), MOST_SLOWNESS)
            load.is_short_of_cpu, load.awaits_result = late_s > MOST_OVERSLEEP_S, self._newest_overdue_s() > 0
            late_after_s = _late_after_s(self._calendar.page.timing.every_s)
            load.holds_up_result = load.is_short_of_cpu and self._newest_overdue_s() > late_after_s
            if is_behind := self._overdue_s() > late_after_s:
                self._behind_at = loop.time()
            if (load.is_shedding or is_behind) and load.is_short_of_cpu:
                self._short_at = loop.time()
            must_shed = _since(self._short_at) < HOLD_S and _since(self._behind_at) < LONGEST_AFTERMATH_S
            if must_shed and not load.is_shedding:
                log.warning("This node is short of CPU and the refresh is late, so it sheds other work.")
            elif load.is_shedding and not must_shed:
                log.info("This node no longer sheds work.")
            load.is_shedding = must_shed
            self.on_shedding(must_shed)
            while self._queries and load.holds_up_result and load.is_overloaded():
                self._queries.pop().reschedule(0)
            is_awaited = load.is_overloaded() and self._newest_overdue_s() > 0
            self._pause_records(must_shed and is_awaited and _is_in_a_pause(self._newest_overdue_s()))

    def _pause_records(self, is_wanted: bool) -> None:
        """A refresh needs little CPU, but each of its many steps waits for the slowest loop. So all pause together.

        With short periods a pause may be wanted without a break, and the records still get their half of the time.
        """
        self._pause_wanted_at = min(self._pause_wanted_at, asyncio.get_running_loop().time()) if is_wanted else math.inf
        if is_wanted and _is_in_a_pause(_since(self._pause_wanted_at)):
            self._load.pause = self._load.pause or asyncio.Event()
        elif self._load.pause:
            self._load.pause.set()
            self._load.pause = None


def _late_after_s(every_s: float) -> float:
    """Half a period, since saving gets far cheaper once a node sheds work. With a very short period, all of it."""
    return min(max(every_s / 2, LEAST_LATE_S), every_s, OVERDUE_AFTER_S)


def _is_in_a_pause(elapsed_s: float) -> bool:
    return elapsed_s % (2 * PAUSE_S) < PAUSE_S


def _since(moment: float) -> float:
    return asyncio.get_running_loop().time() - moment
