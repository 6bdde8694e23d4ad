"""A node that many relays feed does their work in bursts, on a beat that all nodes take from the clock.

Code that runs once in a while finds the processor's caches cold, and that was much of a request's cost. So requests
wait unread for the beat, and are then handled one after another. Their batches leave together, as a *convoy*. Each
later hop waits only until its other senders' batches have come too, so a record waits for one beat, and not for a gap
at each hop. A wrong clock only costs calls. See journal/cheaper-ingest.md.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable

BEAT_S = 0.4
LINGER_S = 0.1  # for which a hop waits for the rest of a convoy
FULL_BYTES = 8 << 20  # of requests, which then go at once
BYTES_A_TURN, REQUEST_BYTES = 128 << 10, 32 << 10  # any request costs as much as so many bytes more
LEAST_BYTES_WITH_HUBS = 1 << 20  # in a beat. Less is cheaper to send by a hub


class Convoys:
    """`size` is the number of requests in the last one."""

    def __init__(self, wall: Callable[[], float], is_wanted: Callable[[], bool], has_hubs: Callable[[], bool]) -> None:
        self._wall, self._is_wanted, self._has_hubs = wall, is_wanted, has_hubs
        self.size = self._waiting_bytes = 0
        self._waiting: list[tuple[asyncio.Future[None], int]] = []  # with their sizes
        self._timer: asyncio.TimerHandle | None = None
        self._beat = self._bytes = self._bytes_before = 0
        self._left_at = -math.inf

    @property
    def are_running(self) -> bool:
        return asyncio.get_running_loop().time() < self._left_at + 2 * BEAT_S

    def linger_s(self) -> float:
        """0 while there are no convoys."""
        return LINGER_S * self.are_running

    async def join(self, size: int) -> None:
        """Returns when a request of so many bytes is to be read."""
        loop, (beat, past_s) = asyncio.get_running_loop(), divmod(self._wall(), BEAT_S)
        if beat != self._beat:
            self._beat, self._bytes, self._bytes_before = int(beat), 0, self._bytes * (beat == self._beat + 1)
        self._bytes += size
        least_bytes = LEAST_BYTES_WITH_HUBS // (2 if self.are_running else 1)
        if not (self._waiting or (self._is_wanted() and (self._bytes_before >= least_bytes or not self._has_hubs()))):
            return
        self._waiting.append((turn := loop.create_future(), size))
        self._waiting_bytes += size
        self._timer = self._timer or loop.call_later(BEAT_S - past_s, self._leave)
        if self._waiting_bytes >= FULL_BYTES:
            self._leave()
        await turn

    def _leave(self) -> None:
        assert self._timer
        self._timer.cancel()
        leaving = deque(each for each in self._waiting if not each[0].done())
        self._timer, self._waiting, self._waiting_bytes = None, [], 0
        self.size, self._left_at = len(leaving), asyncio.get_running_loop().time()
        _release(leaving)


def _release(leaving: deque[tuple[asyncio.Future[None], int]]) -> None:
    """A few in each turn of the event loop, so that an analysis's payloads never wait for a whole convoy."""
    released_bytes = 0
    while leaving and released_bytes < BYTES_A_TURN:
        turn, size = leaving.popleft()
        released_bytes += size + REQUEST_BYTES
        if not turn.done():
            turn.set_result(None)
    if leaving:
        asyncio.get_running_loop().call_soon(_release, leaving)
