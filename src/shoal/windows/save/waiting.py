"""Requests wait here for a turn, with their bodies unread. Their senders get equal shares of the bytes."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable, Hashable
from dataclasses import dataclass
from itertools import repeat
from operator import attrgetter

import numpy as np

from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater

LONGEST_WAIT_S = 15.0
IN_USE_FOR_S = 3.0
MOST_WAITING = 256
MOST_BUFFERED_BYTES = min(96 << 20, memory_limit() // 96)
READ_AHEAD_BYTES = 128 << 10  # of a waiting body: one read of its socket, and what the HTTP server asks for
MOST_SENDERS = 4096


class TurnedAway(RetryLater):
    """There was no room for a request to wait, or it waited too long."""


@dataclass(eq=False)
class _Request:
    sender: Hashable
    size: int
    is_granted: asyncio.Future[bool]


class FairQueue:
    """It lets in `most_bytes` at once, and always at least one request. So a sender is slowed, but never stopped.

    This is fair queueing. Each sender has a virtual time, which grows with the bytes that it has been granted. The
    earliest goes first, and when the queue is full the latest is turned away. A sender that has been idle, or turned
    away, is at the queue's own virtual time, which grows by each sender's share of a grant.
    """

    def __init__(self, most_bytes: Callable[[], int], what: str) -> None:
        self._most_bytes, self._what, self._bytes = most_bytes, what, 0
        self._waiting = list[_Request]()
        self._now, self._times = 0.0, dict[Hashable, float]()
        self._asked_at = -math.inf

    @property
    def is_in_use(self) -> bool:
        """Senders pause between their requests, so this lasts a little longer than they do."""
        return bool(self._bytes) or asyncio.get_running_loop().time() < self._asked_at + IN_USE_FOR_S

    @property
    def is_slowing(self) -> bool:
        return bool(self._waiting)

    @contextlib.asynccontextmanager
    async def turn(self, size: int, sender: Hashable = None) -> AsyncIterator[Callable[[], None]]:
        """Gives the call that ends the turn early. Raises TurnedAway."""
        loop = asyncio.get_running_loop()
        self._asked_at, request = loop.time(), _Request(sender, size, loop.create_future())
        if not self._waiting and self._has_room(request):
            self._let_in(request, senders=1)
        else:
            self._waiting.append(request)
            self._grant()
            self._trim()

        def end() -> None:
            if not request.is_granted.done():
                self._waiting.remove(request)
            elif request.is_granted.result():
                self._bytes -= request.size
            request.size = 0
            self._grant()

        try:
            if not request.is_granted.done():
                await asyncio.wait([request.is_granted], timeout=LONGEST_WAIT_S)
            if not (request.is_granted.done() and request.is_granted.result()):
                raise TurnedAway(f"too many {self._what} are waiting here; send this one again shortly")
            yield end
        finally:
            end()

    def _time_of(self, request: _Request) -> float:
        return max(self._times.get(request.sender, 0.0), self._now)

    def _grant(self) -> None:
        while self._waiting:
            senders = list(map(attrgetter("sender"), self._waiting))
            times = np.fromiter(map(self._times.get, senders, repeat(0.0)), np.float64, len(senders))
            if not self._has_room(request := self._waiting[np.maximum(times, self._now).argmin()]):
                return
            self._let_in(request, senders=len(set(senders)))
            self._waiting.remove(request)

    def _has_room(self, request: _Request) -> bool:
        return not self._bytes or self._bytes + request.size <= self._most_bytes()

    def _let_in(self, request: _Request, senders: int) -> None:
        """`senders` is how many want a turn, with this request's own."""
        self._times[request.sender] = self._time_of(request) + request.size
        self._now += request.size / senders
        if len(self._times) > MOST_SENDERS:
            self._times = {sender: time for sender, time in self._times.items() if time > self._now}
        self._bytes += request.size
        request.is_granted.set_result(True)

    def _trim(self) -> None:
        while (
            len(self._waiting) > MOST_WAITING
            or sum(min(each.size, READ_AHEAD_BYTES) for each in self._waiting) > MOST_BUFFERED_BYTES
        ):
            ahead, turns = Counter[Hashable](), list[tuple[float, int]]()
            for place, each in enumerate(self._waiting):
                turns.append((self._time_of(each) + ahead[each.sender], place))
                ahead[each.sender] += each.size
            self._waiting.pop(max(turns)[1]).is_granted.set_result(False)
