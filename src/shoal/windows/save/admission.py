"""How many bytes of records a node saves at once, so that what it takes is acknowledged before its senders give up.

More under way than the cluster can save only makes every save slower. So the limit follows how long saves take, and
the rest wait briefly or are refused. See journal/admission.md.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable, Hashable, Iterator

from shoal.windows.load import NodeLoad
from shoal.windows.save.waiting import FairQueue

FIRST_LIVE_BYTES = 16 << 20
LIVE_AIM_S, BACKLOG_AIM_S = 5.0, 4.0  # for a save on a node that is short of CPU. So backlog is cut first
LEAST_LIVE_BYTES = 1 << 20  # which carries one usual relay, even while nodes shed work
AIM_WITH_CPU_S, LEAST_BYTES_WITH_CPU = 8.0, 4 << 20  # such a save may only be waiting for a node that has failed
REFUSALS_A_SECOND, LONGEST_REFUSAL_S = 5, 7.0


class SavingLimit:
    """By Little's law, a save's time is in proportion to the bytes that are under way beside it."""

    def __init__(
        self, load: NodeLoad, aim_s: float, least_bytes: int, first_bytes: int, on_cut: Callable[[], None]
    ) -> None:
        self.nbytes, self._load, self._aim_s = first_bytes, load, aim_s
        self._least_bytes, self._under_way, self._on_cut = least_bytes, 0, on_cut

    @contextlib.contextmanager
    def timing(self, size: int) -> Iterator[None]:
        """Around the save of a body that has been read. One that fails or is given up can only cut the limit."""
        now, is_saved = asyncio.get_running_loop().time, False
        self._under_way += size
        began, beside = now(), self._under_way
        try:
            yield
            is_saved = True
        finally:
            self._adjust(beside, now() - began, is_saved)
            self._under_way -= size

    def _adjust(self, beside: int, took_s: float, is_saved: bool) -> None:
        """`beside` is what was under way when the save began. The first of a burst is slowed by what came after it."""
        load = self._load
        aim_s = self._aim_s if load.is_short_of_cpu else AIM_WITH_CPU_S
        least = self._least_bytes if load.is_short_of_cpu else LEAST_BYTES_WITH_CPU
        factor = min(aim_s / max(took_s, 1e-3), 0.5 if load.holds_up_result else 2.0)
        if factor >= 1:
            self.nbytes = max(self.nbytes, int(beside * factor) * is_saved)
        elif (under_way := max(beside, self._under_way)) > least:
            self.nbytes = min(self.nbytes, max(int(under_way * factor * (1 if is_saved else 0.5)), least))
            self._on_cut()


class LiveQueue(FairQueue):
    """A body has been read before it asks for a turn, so a sender who stalls keeps nobody out."""

    def __init__(self, load: NodeLoad) -> None:
        self._limit = SavingLimit(load, LIVE_AIM_S, LEAST_LIVE_BYTES, FIRST_LIVE_BYTES, self.tighten)
        super().__init__(lambda: self._limit.nbytes, "batches of live records")

    @contextlib.asynccontextmanager
    async def saving(self, size: int, sender: Hashable) -> AsyncIterator[None]:
        """Raises TurnedAway."""
        async with self.turn(size, sender):
            with self._limit.timing(size):
                yield


class RefusalPace:
    """A sender that never backs off comes again as soon as it is refused, and refusing it would take the whole core."""

    def __init__(self) -> None:
        self._next_at = -math.inf

    async def wait(self) -> None:
        now = asyncio.get_running_loop().time()
        due = min(max(self._next_at, now), now + LONGEST_REFUSAL_S)
        self._next_at = due + 1 / REFUSALS_A_SECOND
        await asyncio.sleep(due - now)
