"""Requests wait here for a turn. Their senders get equal shares of the bytes."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Hashable
from dataclasses import dataclass
from itertools import repeat
from operator import attrgetter

import numpy as np

from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater

LONGEST_WAIT_S, TIGHT_WAIT_S = 15.0, 3.0
TIGHT_FOR_S = 15.0
IN_USE_FOR_S = 3.0
MOST_WAITING = 256
MOST_BUFFERED_BYTES = min(96 << 20, memory_limit() // 96)
READ_AHEAD_BYTES = 128 << 10  # of a waiting body: one read of its socket, and what the HTTP server asks for
MOST_SENDERS = 4096
_sender_of = attrgetter("sender")


class TurnedAway(RetryLater):
    """There was no room for a request to wait, or it waited too long."""


@dataclass(eq=False)
class _Request:
    sender: Hashable
    size: int
    weight: float
    is_granted: asyncio.Future[bool]


class FairQueue:
    """It lets in `most_bytes` at once, and always at least one request. So a sender is slowed, but never stopped.

    This is fair queueing. Each sender has a virtual time, which grows with the bytes that it has been granted. The
    earliest goes first, and when the queue is full the latest is turned away. A sender that has been idle, or turned
    away, is at the queue's own virtual time, which grows by each sender's share of a grant.

    A request that gets its turn just before its sender gives up is saved for nothing. So once a sender has waited in
    vain, the queue is *tight* for as long as it turns others away: only as many bytes wait as it lets in, briefly.
    """

    def __init__(self, most_bytes: Callable[[], int], what: str) -> None:
        self._most_bytes, self._what, self._bytes = most_bytes, what, 0
        self._waiting, self._buffered_bytes = list[_Request](), 0
        self._next: _Request | None = None  # the earliest of them, if that is known
        self._now, self._times = 0.0, dict[Hashable, float]()
        self._asked_at = self._tight_until = -math.inf

    @property
    def is_in_use(self) -> bool:
        """Senders pause between their requests, so this lasts a little longer than they do."""
        return bool(self._bytes) or asyncio.get_running_loop().time() < self._asked_at + IN_USE_FOR_S

    @property
    def is_slowing(self) -> bool:
        return bool(self._waiting)

    @property
    def is_tight(self) -> bool:
        return asyncio.get_running_loop().time() < self._tight_until

    def tighten(self) -> None:
        self._tight_until = asyncio.get_running_loop().time() + TIGHT_FOR_S

    @contextlib.asynccontextmanager
    async def turn(self, size: int, sender: Hashable = None, weight: float = 1.0) -> AsyncIterator[Callable[[], None]]:
        """Gives the call that ends the turn early. The sender gets `weight` shares. Raises TurnedAway."""
        loop = asyncio.get_running_loop()
        self._asked_at = asked_at = loop.time()
        request = _Request(sender, size, weight, loop.create_future())
        if has_room := not self._waiting and self._has_room(request):
            self._let_in(request, senders=1)
        else:
            self._waiting.append(request)
            self._buffered_bytes += min(size, READ_AHEAD_BYTES)
            self._next = self._next and min(self._next, request, key=self._time_of)
            self._grant()
            self._trim()

        def end() -> None:
            if not request.is_granted.done():
                self._remove(request)
            elif request.is_granted.result():
                self._bytes -= request.size
            request.size = 0
            self._grant()

        try:
            if not request.is_granted.done():
                await asyncio.wait([request.is_granted], timeout=TIGHT_WAIT_S if self.is_tight else LONGEST_WAIT_S)
            if not (request.is_granted.done() and request.is_granted.result()):
                if self.is_tight:
                    self.tighten()
                raise TurnedAway(f"too many {self._what} are waiting here; send this one again shortly")
            yield end
        except asyncio.CancelledError:
            if not has_room and loop.time() > asked_at + TIGHT_WAIT_S:
                self.tighten()
            raise
        finally:
            end()

    def _time_of(self, request: _Request) -> float:
        return max(self._times.get(request.sender, 0.0), self._now)

    def _grant(self) -> None:
        while self._waiting:
            if self._next is None:
                times = np.fromiter(map(self._times.get, map(_sender_of, self._waiting), repeat(0.0)), np.float64)
                self._next = self._waiting[np.maximum(times, self._now).argmin()]
            if not self._has_room(self._next):
                return
            self._let_in(self._next, senders=len(set(map(_sender_of, self._waiting))))
            self._remove(self._next)

    def _remove(self, request: _Request) -> None:
        self._waiting.remove(request)
        self._buffered_bytes -= min(request.size, READ_AHEAD_BYTES)
        if request is self._next:
            self._next = None

    def _has_room(self, request: _Request) -> bool:
        return not self._bytes or self._bytes + request.size <= self._most_bytes()

    def _let_in(self, request: _Request, senders: int) -> None:
        """`senders` is how many want a turn, with this request's own."""
        self._times[request.sender] = self._time_of(request) + request.size / request.weight
        self._now += request.size / request.weight / senders
        if len(self._times) > MOST_SENDERS:
            self._times = {sender: time for sender, time in self._times.items() if time > self._now}
        self._bytes += request.size
        request.is_granted.set_result(True)

    def _is_overfull(self) -> bool:
        if len(self._waiting) > MOST_WAITING or self._buffered_bytes > MOST_BUFFERED_BYTES:
            return True
        is_long = len(self._waiting) > 1 and self.is_tight
        return is_long and sum(each.size for each in self._waiting) > self._most_bytes()

    def _trim(self) -> None:
        while self._is_overfull():
            ahead, turns = defaultdict[Hashable, float](float), list[tuple[float, int]]()
            for place, each in enumerate(self._waiting):
                turns.append((self._time_of(each) + ahead[each.sender], place))
                ahead[each.sender] += each.size / each.weight
            self._remove(latest := self._waiting[max(turns)[1]])
            latest.is_granted.set_result(False)
