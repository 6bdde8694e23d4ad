"""Carries a team's payloads between its seats, which run in threads, over the node's network."""

import asyncio
import threading
from collections.abc import Sequence

from shoal.windows.ports import Call, Handlers, Network, Unavailable
from shoal.windows.tasks import spawn

UNCLAIMED_FOR_S = 120.0


class Deliver(Call[None]):
    traffic = "analysis"
    attempt: str
    source: int
    target: int
    step: int
    payload: bytes


class Abandoned(Exception):
    """The attempt is over, so this seat's thread should stop."""


class _Box:
    def __init__(self) -> None:
        self.letters: dict[tuple[int, int], bytes] = {}
        self.changed = threading.Condition()
        self.claimed = self.abandoned = False


class SeatPost:
    """One seat's `Post`. `failed` ends with the name of a node that a payload could not reach."""

    def __init__(self, network: Network, box: _Box, attempt: str, seat: int, hosts: Sequence[str]) -> None:
        self._loop = asyncio.get_running_loop()
        self.failed: asyncio.Future[str] = self._loop.create_future()
        self._network, self._box, self._attempt, self._seat, self._hosts = network, box, attempt, seat, hosts
        self._sending: set[asyncio.Task[None]] = set()

    def send(self, seat: int, step: int, payload: bytes) -> None:
        self._loop.call_soon_threadsafe(self._start, Deliver(self._attempt, self._seat, seat, step, payload))

    def receive(self, seat: int, step: int) -> bytes:
        box = self._box
        with box.changed:
            box.changed.wait_for(lambda: box.abandoned or (seat, step) in box.letters)
            if box.abandoned:
                raise Abandoned
            return box.letters.pop((seat, step))

    async def flush(self) -> None:
        if self._sending:
            await asyncio.wait(self._sending)

    def _start(self, letter: Deliver) -> None:
        task = spawn(self._deliver(letter))
        self._sending.add(task)
        task.add_done_callback(self._sending.discard)

    async def _deliver(self, letter: Deliver) -> None:
        try:
            await self._network.call(self._hosts[letter.target], letter)
        except Unavailable:
            if not self.failed.done():
                self.failed.set_result(self._hosts[letter.target])


class Mail:
    """A payload may arrive before its seat has heard of the attempt, so boxes are made on demand."""

    def __init__(self, network: Network) -> None:
        self.handlers: Handlers = {Deliver: self._accept}
        self._network = network
        self._boxes: dict[tuple[str, int], _Box] = {}

    def open(self, attempt: str, seat: int, hosts: Sequence[str]) -> SeatPost:
        box = self._box(attempt, seat)
        box.claimed = True
        return SeatPost(self._network, box, attempt, seat, hosts)

    def close(self, attempt: str, seat: int) -> None:
        box = self._boxes.pop((attempt, seat))
        with box.changed:
            box.abandoned = True
            box.changed.notify()

    async def _accept(self, letter: Deliver) -> None:
        box = self._box(letter.attempt, letter.target)
        with box.changed:
            box.letters[letter.source, letter.step] = letter.payload
            box.changed.notify()

    def _box(self, attempt: str, seat: int) -> _Box:
        key = attempt, seat
        if key not in self._boxes:
            self._boxes[key] = _Box()
            asyncio.get_running_loop().call_later(UNCLAIMED_FOR_S, self._drop_if_unclaimed, key)
        return self._boxes[key]

    def _drop_if_unclaimed(self, key: tuple[str, int]) -> None:
        if key in self._boxes and not self._boxes[key].claimed:
            del self._boxes[key]
