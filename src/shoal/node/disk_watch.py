"""Times this node's disk. A node whose disk hangs stands still with it. See journal/bugs/hung-disk-stopped-results.md.

It could go on answering, but would then keep its seat and its turns, and finish nothing. The others know what to do
about a node that is silent, and it carries on by itself if the disk comes back.
"""

import asyncio
import contextlib
import logging
import os
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import IO

PROBE_EVERY_S = 5.0
HUNG_AFTER_S = 20  # for one byte. It is counted in this node's own ticks, so a pause does not use it up
WAKE_EVERY_S = 0.1
PROBES_IN_A_ROW = 3  # one slow sync may have met a pause, or another program's large write

log = logging.getLogger(__name__)


class DiskWatch:
    def __init__(self, scratch: Callable[[], IO[bytes]]) -> None:
        self._scratch, self._took_s = scratch, deque([0.0] * PROBES_IN_A_ROW, maxlen=PROBES_IN_A_ROW)

    def sync_s(self) -> float:
        """The quickest of the last few."""
        return min(self._took_s.copy())

    async def run(self) -> None:
        while True:
            await asyncio.sleep(PROBE_EVERY_S)
            (probe := threading.Thread(target=self._sync_a_byte, daemon=True)).start()
            for _ in range(HUNG_AFTER_S):
                await asyncio.sleep(1)
                if not probe.is_alive():
                    break
            else:
                log.error("The disk has not answered for %d s, so this node stands still until it does.", HUNG_AFTER_S)
                probe.join()
                log.warning("The disk answers again.")

    @staticmethod
    async def stand_still_when(given_up: Callable[[], Awaitable[None]], stalled_s: Callable[[], float]) -> None:
        """While records flow, a roll call finds a hung disk sooner than the probe does."""
        while True:
            await given_up()
            log.error("The disk hangs, and the others go on without this node, so it stands still meanwhile.")
            while stalled_s() > WAKE_EVERY_S:
                time.sleep(WAKE_EVERY_S)
            log.warning("The disk answers again.")

    def _sync_a_byte(self) -> None:
        """An error is an answer too."""
        began = time.monotonic()
        with contextlib.suppress(OSError), self._scratch() as file:
            os.write(file.fileno(), b"\0")
            os.fsync(file.fileno())
        self._took_s.append(time.monotonic() - began)
