"""Backlog takes what live records and the newest result leave: its requests wait in turn, with their bodies unread."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Callable

from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Page

LIVE_FOR_S = 10.0
MOST_BYTES = 24 << 20  # under way at once. More would add no throughput, and live records would queue behind it
MOST_BYTES_GIVING_WAY = 3 << 20
MOST_WAITING = 256
LONGEST_WAIT_S = 15.0


def is_backlog(ts: float, now: float, page: Page) -> bool:
    """Under a replay clock, records are live until their slot has closed."""
    return ts < now - LIVE_FOR_S if page.clock is None else page.settings.slot(ts) <= page.closed


class BacklogQueue:
    """First come, first served, and always at least one. So a backlog is slowed, but never stopped."""

    def __init__(self, must_give_way: Callable[[], bool]) -> None:
        self._must_give_way, self._bytes = must_give_way, 0
        self._waiting = deque[tuple[asyncio.Future[None], int]]()

    @property
    def is_slowing(self) -> bool:
        return bool(self._waiting)

    @contextlib.asynccontextmanager
    async def turn(self, size: int) -> AsyncIterator[Callable[[], None]]:
        """Gives the call that ends the turn early. Raises RetryLater if the wait is too long."""
        if len(self._waiting) >= MOST_WAITING:
            raise RetryLater("too much backlog is waiting here; send the records again shortly")
        granted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting.append((granted, size))
        self._grant()

        def end() -> None:
            nonlocal size
            if granted.done():
                self._bytes -= size
            else:
                self._waiting.remove((granted, size))
            size = 0
            self._grant()

        try:
            if not granted.done() and not (await asyncio.wait([granted], timeout=LONGEST_WAIT_S))[0]:
                raise RetryLater("live records and the newest result come first; send this backlog again shortly")
            yield end
        finally:
            end()

    def _grant(self) -> None:
        most = MOST_BYTES_GIVING_WAY if self._must_give_way() else MOST_BYTES
        while self._waiting and (not self._bytes or self._bytes + self._waiting[0][1] <= most):
            granted, size = self._waiting.popleft()
            self._bytes += size
            granted.set_result(None)
