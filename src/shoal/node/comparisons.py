"""Has this node's disk compared with the ledger for each status, at a cost that stays bounded under load."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

import msgspec

from shoal.runtime.tasks import PASSING, Once
from shoal.windows.keeper import Lack

PATIENCE_S, BRIEF_PATIENCE_S = 5.0, 1.0
RECENT_S = 20.0
UNKNOWN = "comparing stored objects with the ledger"


class Marks(msgspec.Struct, frozen=True):
    """How far the ledger had come when status was asked for. A node that was paused or cut off may know less."""

    calendar: int = 0  # its revision
    version: int = 0
    case: int = 0
    crews: tuple[int, int] = (0, 0)  # the roster's number, and the epoch, which rises when a node comes back


class Comparisons:
    """One runs at a time, and all who ask meanwhile share the next.

    On a starved core every comparison may take longer than a status can wait. A recent one then stands in, if the crews
    were the same. Whatever has been saved since is on two other disks, so any one disk may still go.
    """

    def __init__(self) -> None:
        self._running, self._marks = Once[None, None](), Marks()
        self._last, self._last_began, self._last_marks = Lack(0, UNKNOWN), -math.inf, Marks()

    async def lack(self, marks: Marks, compare: Callable[[Marks], Awaitable[Lack]]) -> Lack:
        now = asyncio.get_running_loop().time
        asked_at, seen = now(), self._marks
        self._marks = Marks(*map(max, msgspec.structs.astuple(seen), msgspec.structs.astuple(marks)))

        async def run() -> None:
            began, wanted = now(), self._marks
            self._last, self._last_began, self._last_marks = await compare(wanted), began, wanted

        def is_recent() -> bool:
            return self._last_began > now() - RECENT_S and self._last_marks.crews >= marks.crews

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(BRIEF_PATIENCE_S if is_recent() else PATIENCE_S):
                try:
                    while self._last_began < asked_at:
                        await self._running.run(None, run)
                except PASSING:
                    self._last_began = -math.inf
        return self._last if is_recent() else Lack(self._last.copies, UNKNOWN)
