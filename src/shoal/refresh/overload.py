"""Enforces the order of precedence on a node whose own loop is short of CPU. See journal/overload.md.

Priorities rank a node's children, but small batches and the reading for queries run in the node itself, and on a
saturated core each step of a refresh queues behind them. A late result alone is no reason to shed that work: it may be
waiting for a node that is down. Shedding says nothing about the node's health, and no other node is told of it.

A node whose loop runs late hears every answer late. So whether or not it sheds work, it stretches its time limits.
"""

import asyncio
import logging
import math
import statistics
from collections import deque
from collections.abc import Callable

from shoal.refresh.lead.schedule import OVERDUE_AFTER_S
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.load import NodeLoad

CHECK_EVERY_S, RECENT_CHECKS = 0.45, 5  # their median counts, so that one pause is no shortage
MOST_OVERSLEEP_S = 0.01
LIMITS_ALLOW_FOR_S, MOST_SLOWNESS = 0.025, 6.0  # the first is a loop's lateness, past which limits grow in proportion
LEAST_LATE_S = 10.0
HOLD_S = 10.0
LONGEST_AFTERMATH_S = 300.0

log = logging.getLogger(__name__)


class Overload:
    """Shedding begins with a late refresh, and ends soon after the shortage or long after the refresh has caught up."""

    def __init__(self, calendar: Calendar, load: NodeLoad, overdue_s: Callable[[], float]) -> None:
        self.on_shedding: Callable[[bool], None] = lambda _: None
        self._calendar, self._load, self._overdue_s = calendar, load, overdue_s
        self._behind_at = self._short_at = -math.inf

    def admit_query(self) -> None:
        if self._load.is_shedding and _since(self._behind_at) < HOLD_S:
            raise RetryLater("this node is short of CPU and the refresh is late, so it takes no queries for now")

    async def watch(self) -> None:
        loop, load, overslept_s = asyncio.get_running_loop(), self._load, deque([0.0] * RECENT_CHECKS, RECENT_CHECKS)
        while True:
            due = loop.time() + CHECK_EVERY_S
            await asyncio.sleep(CHECK_EVERY_S)
            overslept_s.append(loop.time() - due)
            late_s = statistics.median(overslept_s)
            load.slowness = min(max(late_s / LIMITS_ALLOW_FOR_S, 1.0), MOST_SLOWNESS)
            if is_behind := self._overdue_s() > _late_after_s(self._calendar.page.timing.every_s):
                self._behind_at = loop.time()
            if (load.is_shedding or is_behind) and late_s > MOST_OVERSLEEP_S:
                self._short_at = loop.time()
            must_shed = _since(self._short_at) < HOLD_S and _since(self._behind_at) < LONGEST_AFTERMATH_S
            if must_shed and not load.is_shedding:
                log.warning("This node is short of CPU and the refresh is late, so it sheds other work.")
            elif load.is_shedding and not must_shed:
                log.info("This node no longer sheds work.")
            load.is_shedding = must_shed
            self.on_shedding(must_shed)


def _late_after_s(every_s: float) -> float:
    """Half a period, since saving gets far cheaper once a node sheds work. With a very short period, all of it."""
    return min(max(every_s / 2, LEAST_LATE_S), every_s, OVERDUE_AFTER_S)


def _since(moment: float) -> float:
    return asyncio.get_running_loop().time() - moment
