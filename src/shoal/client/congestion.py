"""How many batches a sender has under way, found as TCP finds its window. See journal/overload.md.

Turning a batch away costs a node nearly as much as saving it, since its bytes have been sent by then. So senders that
kept on trying would take the cores that the saving needs. The batches that do not fit wait here, where that is free.
"""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import AsyncIterator

FIRST_SIZE = 128
SLOW_S = 4.0  # longer than a save takes when one node fails, and well short of a node's patience with a backlog


class CongestionWindow:
    """It grows by one for each quick answer while it is full, and halves at a slow answer or a repeated failure."""

    def __init__(self) -> None:
        self.size, self._under_way, self._halved_at = FIRST_SIZE, 0, -math.inf
        self._waiting = deque[asyncio.Future[None]]()

    @contextlib.asynccontextmanager
    async def turn(self, has_failed: bool) -> AsyncIterator[None]:
        """For one try. A batch that `has_failed` goes first, and a first failure may be only one node's."""
        granted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiting.appendleft(granted) if has_failed else self._waiting.append(granted)
        self._grant()
        try:
            await granted
            began = time.monotonic()
            try:
                yield
            except Exception:
                self._adjust(began, is_congested=has_failed, is_answered=False)
                raise
            self._adjust(began, is_congested=False, is_answered=True)
        finally:
            self._under_way -= granted.done() and not granted.cancelled()
            self._grant()

    def _adjust(self, began: float, is_congested: bool, is_answered: bool) -> None:
        """A try that began before the last halving says nothing about the present size."""
        if is_congested or time.monotonic() - began > SLOW_S:
            if began > self._halved_at:
                self.size, self._halved_at = max(min(self.size, self._under_way) // 2, 1), time.monotonic()
        elif is_answered and self._under_way >= self.size:
            self.size += 1

    def _grant(self) -> None:
        while self._waiting and self._under_way < self.size:
            if not (granted := self._waiting.popleft()).done():
                granted.set_result(None)
                self._under_way += 1
