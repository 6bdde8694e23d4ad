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
USUAL_BYTES_A_SECOND, MOST_SHARES = 400_000, 3  # of one relay's chat. A node takes no more shares at once
SLOW_S = 8.0
"""Well over what a save takes while nodes shed work, or else a sender would keep to one batch for as long as they do.
It is well short of a node's patience with a backlog.
"""


def backlog_shares(nbytes: int, chat_s: float) -> float:
    """How many times the usual backlog a relay has under way, if it has so many bytes for so much chat.

    Every request waits for the same slowest lane. With equal bytes, busy relays would be left behind by the rest.
    """
    return min(max(nbytes / max(chat_s, 1) / USUAL_BYTES_A_SECOND, 1), MOST_SHARES)


class CongestionWindow:
    """It grows by one for each quick answer while it is full, and halves at a slow answer or a repeated failure."""

    def __init__(self) -> None:
        self.size, self._under_way, self._halved_at = FIRST_SIZE, 0, -math.inf
        self._waiting = deque[asyncio.Future[None]]()
        self._in_line, self._freed = asyncio.Lock(), asyncio.Event()

    async def until_free(self) -> None:
        """Until a try could begin at once. Callers return in order, and one at a time."""
        async with self._in_line:
            while self._under_way >= self.size:
                self._freed.clear()
                await self._freed.wait()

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
            self._freed.set()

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
