"""Carries each relay's parcels to the cluster, several batches at a time, and keeps count of what still waits."""

import asyncio
import time
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Iterator
from math import inf
from typing import NamedTuple

from shoal.client.congestion import backlog_shares
from shoal.traffic.network import Dispatch
from shoal.traffic.report import FeedReport

BATCH_BYTES = 1 << 20
IN_FLIGHT_PER_RELAY = 8
QUEUED_BYTES, QUEUED_BYTES_PER_RELAY = 8 << 20, 1 << 20

# Saves a relay's batch, however many tries that takes, and gives the numbers of late and rejected lines.
Save = Callable[[bytes, int], Awaitable[tuple[int, int]]]
Ready = Callable[[], Awaitable[None]]  # waits until a batch could be sent at once


class _Unsent(NamedTuple):
    since: float
    body: bytes
    oldest_ms: int


class Couriers:
    """A batch is made up only when its turn has come. Small ones that had queued would each cost a slow round trip."""

    def __init__(self, save: Save, report: FeedReport, tasks: asyncio.TaskGroup, until_ready: Ready) -> None:
        self._save, self._report, self._tasks = save, report, tasks
        self._queues: dict[int, deque[_Unsent]] = defaultdict(deque)
        self._busy: Counter[int] = Counter()
        self._until_ready, self._waiting = until_ready, set[int]()
        self._flying_since: list[float] = []
        self._oldest_flying_ms = defaultdict[int, list[int]](list)
        self._bytes = 0
        self._answered, self._more = asyncio.Event(), 0  # batches, beyond the usual ones

    def note_rate(self, nbytes: int, chat_s: float) -> None:
        """Busy relays send more at once, as Shoal's own feeds do. One process shares the most that a feed would."""
        self._more = int(IN_FLIGHT_PER_RELAY * (backlog_shares(nbytes, chat_s) - 1))

    def put(self, parcel: Dispatch) -> None:
        self._queues[parcel.relay].extend(
            _Unsent(time.monotonic(), body, parcel.oldest_ms) for body in _cut(parcel.body)
        )
        self._bytes += len(parcel.body)
        self._report.backlog += parcel.lines
        self._send_more(parcel.relay)

    def _send_more(self, relay: int) -> None:
        has_room = self._busy[relay] < IN_FLIGHT_PER_RELAY + self._more // self._report.relays
        if has_room and self._queues[relay] and relay not in self._waiting:
            self._waiting.add(relay)
            self._tasks.create_task(self._carry(relay))

    def longest_wait_s(self) -> float:
        waiting_since = (self._queues[relay][0].since for relay in self._waiting)
        return max(0.0, time.monotonic() - min([*self._flying_since, *waiting_since], default=inf))

    def oldest_ms(self, relay: int) -> float:
        """When the oldest of the relay's records that are yet to be acknowledged was said."""
        return min([inf, *self._oldest_flying_ms[relay], *(each.oldest_ms for each in self._queues[relay])])

    async def room(self) -> None:
        """Waits until the queues can take more."""
        await self._until_at_most(
            QUEUED_BYTES + self._more * BATCH_BYTES + QUEUED_BYTES_PER_RELAY * self._report.relays
        )

    async def drain(self) -> None:
        await self._until_at_most(0)

    async def _until_at_most(self, waiting_bytes: int) -> None:
        while self._bytes > waiting_bytes:
            self._answered.clear()
            await self._answered.wait()

    async def _carry(self, relay: int) -> None:
        await self._until_ready()
        since, body, oldest_ms = _next_batch(self._queues[relay])
        self._waiting.remove(relay)
        self._busy[relay] += 1
        self._send_more(relay)
        self._oldest_flying_ms[relay].append(oldest_ms)
        self._flying_since.append(since)
        late, rejected = await self._save(body, relay)
        self._flying_since.remove(since)
        self._oldest_flying_ms[relay].remove(oldest_ms)
        lines = body.count(b"\n")
        self._report.note_answer(time.time(), time.monotonic() - since, lines, late, rejected)
        self._bytes -= len(body)
        self._report.backlog -= lines
        self._answered.set()
        self._busy[relay] -= 1
        self._send_more(relay)


def _cut(body: bytes) -> Iterator[bytes]:
    """Whole lines, a batch's worth at most."""
    first = 0
    while first < len(body):
        last = body.rindex(b"\n", first, first + BATCH_BYTES) + 1
        yield body[first:last]
        first = last


def _next_batch(queue: deque[_Unsent]) -> _Unsent:
    taken, size = list[_Unsent](), 0
    while queue and size + len(queue[0].body) <= BATCH_BYTES:
        taken.append(queue.popleft())
        size += len(taken[-1].body)
    return _Unsent(taken[0].since, b"".join(each.body for each in taken), min(each.oldest_ms for each in taken))
