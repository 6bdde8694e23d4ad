"""Enforces the order of precedence on a node whose own loop is short of CPU. See journal/overload.md.

Priorities rank a node's children, but small batches and the reading for queries run in the node itself, and on a
saturated core each step of a refresh queues behind them. A late result alone is no reason to shed that work: it may be
waiting for a node that is down. Shedding says nothing about the node's health, and no other node is told of it.
"""

import asyncio
import logging
import math
import statistics
from collections.abc import Callable

from shoal.refresh.lead.schedule import OVERDUE_AFTER_S
from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar

CHECK_EVERY_S = 0.5
NAP_S, NAPS = 0.05, 5
MOST_OVERSLEEP_S = 0.01
HOLD_S = 10.0
LONGEST_AFTERMATH_S = 300.0

log = logging.getLogger(__name__)


async def _is_short_of_cpu() -> bool:
    """By the median of a few naps, so that one pause is no shortage."""
    loop, overslept_s = asyncio.get_running_loop(), []
    for _ in range(NAPS):
        due = loop.time() + NAP_S
        await asyncio.sleep(NAP_S)
        overslept_s.append(loop.time() - due)
    return statistics.median(overslept_s) > MOST_OVERSLEEP_S


class Overload:
    """Shedding begins with a late refresh, and ends soon after the shortage or long after the refresh has caught up."""

    def __init__(self, calendar: Calendar, overdue_s: Callable[[], float], on_shedding: Callable[[bool], None]) -> None:
        self._calendar, self._overdue_s, self._on_shedding = calendar, overdue_s, on_shedding
        self._is_shedding, self._behind_at, self._short_at = False, -math.inf, -math.inf

    def admit_query(self) -> None:
        if self._is_shedding and _since(self._behind_at) < HOLD_S:
            raise RetryLater("this node is short of CPU and the refresh is late, so it takes no queries for now")

    async def watch(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            await asyncio.sleep(CHECK_EVERY_S)
            if is_behind := self._overdue_s() > min(self._calendar.page.timing.every_s, OVERDUE_AFTER_S):
                self._behind_at = loop.time()
            if (self._is_shedding or is_behind) and await _is_short_of_cpu():
                self._short_at = loop.time()
            must_shed = _since(self._short_at) < HOLD_S and _since(self._behind_at) < LONGEST_AFTERMATH_S
            if must_shed and not self._is_shedding:
                log.warning("This node is short of CPU and the refresh is late, so it sheds other work.")
            elif self._is_shedding and not must_shed:
                log.info("This node no longer sheds work.")
            self._is_shedding = must_shed
            self._on_shedding(must_shed)


def _since(moment: float) -> float:
    return asyncio.get_running_loop().time() - moment
