"""Makes an old image of this disk show as one, where that matters: while its crew saves with only two members.

A record that all three have survives two old images. One that only two have does not, and nothing on any disk would
show the loss. So a member that knows a mate to be missing raises its count in lineage.py before it confirms. That
writes to the ledger, which can take only so much. Beyond that the count trails by a moment, and nobody waits for it.
"""

import asyncio
import math

from shoal.runtime.tasks import Signal, keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.save.lineage import Lineage

PATIENCE_S = 0.25  # open windows take records without the ledger
WRITES_IN_A_ROW, WRITES_A_SECOND = 48, 3  # of all a cluster's nodes together


class DiskProgress:
    def __init__(self, calendar: Calendar, lineage: Lineage) -> None:
        self._calendar, self._lineage, self._now = calendar, lineage, asyncio.get_running_loop().time
        self._wanted, self._changed, self._noted = Signal(), Signal(), 0
        self._awaited_until = math.inf

    async def note(self) -> None:
        """For a batch that has just been synced."""
        self._wanted.fire()
        wanted, until = self._wanted.count, self._now() + PATIENCE_S
        while self._noted < wanted and (left_s := min(until, self._awaited_until) - self._now()) > 0:
            if not await self._changed.after(self._changed.count, left_s):
                return

    async def run(self) -> None:
        paid_until = -math.inf
        while True:
            await self._wanted.after(self._noted)
            gap_s, wanted = len(self._calendar.urls) / WRITES_A_SECOND, self._wanted.count
            paid_until = max(paid_until, self._now() - WRITES_IN_A_ROW / WRITES_A_SECOND) + gap_s
            self._awaited_until = min(self._awaited_until, self._now() + PATIENCE_S)
            await keep_trying(self._lineage.advance, "note this disk's progress")
            self._noted, rest_s = wanted, paid_until - self._now()
            self._changed.fire()
            if rest_s > 0:
                self._awaited_until = -math.inf
                await asyncio.sleep(rest_s)
            if rest_s <= 0 or self._wanted.count == wanted:
                self._awaited_until = math.inf
