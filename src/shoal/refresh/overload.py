"""Tells when a node that is short of CPU must shed other work for the refresh to catch up.

A refresh is over a hundred steps in a row, and on a saturated core each of them queues behind everything else.
A late result alone is no reason to shed: it may be waiting for a node that is down.
"""

import asyncio
import logging
import math
import statistics

from shoal.refresh.archive.versions import Archive
from shoal.refresh.lead import schedule
from shoal.runtime.network import Unavailable
from shoal.windows.keeper import Keeper

OVERDUE_AFTER_S = 30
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

    def __init__(self, keeper: Keeper, archive: Archive) -> None:
        self._keeper, self._archive = keeper, archive
        self._behind_at = self._short_at = -math.inf

    @property
    def overdue_s(self) -> float:
        """How long ago the range that is being waited for ended. A replay clock says nothing about that."""
        page = self._keeper.calendar.page
        due = schedule.due(self._archive.head.done, page)
        return max(self._keeper.liveness.now() - due, 0) if due and page.settings.clock is None else 0

    def admit_query(self) -> None:
        if self._keeper.is_shedding and _since(self._behind_at) < HOLD_S:
            raise Unavailable("this node is short of CPU and the refresh is late, so it takes no queries for now")

    async def watch(self) -> None:
        keeper, loop = self._keeper, asyncio.get_running_loop()
        while True:
            await asyncio.sleep(CHECK_EVERY_S)
            if is_behind := self.overdue_s > min(keeper.calendar.settings.every_s, OVERDUE_AFTER_S):
                self._behind_at = loop.time()
            if (keeper.is_shedding or is_behind) and await _is_short_of_cpu():
                self._short_at = loop.time()
            must_shed = _since(self._short_at) < HOLD_S and _since(self._behind_at) < LONGEST_AFTERMATH_S
            if must_shed and not keeper.is_shedding:
                log.warning("This node is short of CPU and the refresh is late, so it sheds other work.")
            elif keeper.is_shedding and not must_shed:
                log.info("This node no longer sheds work.")
            keeper.is_shedding = must_shed


def _since(moment: float) -> float:
    return asyncio.get_running_loop().time() - moment
