"""Carries a team's payloads between its seats, which run in threads, over the node's network.

A refresh sends a few thousand payloads from every node, so each goes one way with no reply, and a thread is woken
only for the one that it is waiting for.
"""

import asyncio
import threading
from collections import deque
from collections.abc import Sequence

import msgspec

from shoal.runtime.network import Network

UNCLAIMED_FOR_S = 120.0


class _Letter(msgspec.Struct, array_like=True, gc=False):
    attempt: str
    source: int
    target: int
    step: int
    payload: memoryview


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(_Letter).decode


class Abandoned(Exception):
    """The attempt is over, so this seat's thread should stop."""


class _Box:
    def __init__(self) -> None:
        self.letters: dict[tuple[int, int], memoryview] = {}
        self.awaited: tuple[int, int] | None = None
        self.changed = threading.Condition()
        self.claimed = self.abandoned = False


class SeatPost:
    """One seat's `Post`. `lost` ends with the name of a node that a payload could not reach by any route.

    A seat that is given `may_run` stops at its next payload whenever that is clear.
    """

    def __init__(self, network: Network, box: _Box, attempt: str, seat: int, hosts: Sequence[str]) -> None:
        self.may_run: threading.Event | None = None
        self._loop = asyncio.get_running_loop()
        self.lost: asyncio.Future[str] = self._loop.create_future()
        self._network, self._box, self._attempt, self._seat, self._hosts = network, box, attempt, seat, hosts
        self._outgoing = deque[tuple[str, bytes]]()
        self._collection_due = False

    def send(self, seat: int, step: int, payload: bytes) -> None:
        letter = _Letter(self._attempt, self._seat, seat, step, memoryview(payload))
        self._outgoing.append((self._hosts[seat], _encode(letter)))
        if not self._collection_due:
            self._collection_due = True
            self._loop.call_soon_threadsafe(self._collect)

    def receive(self, seat: int, step: int) -> bytes:
        if self.may_run:
            self.may_run.wait()
        box = self._box
        with box.changed:
            box.awaited = seat, step
            box.changed.wait_for(lambda: box.abandoned or box.awaited in box.letters)
            if box.abandoned:
                raise Abandoned
            return bytes(box.letters.pop(box.awaited))

    def _collect(self) -> None:
        self._collection_due = False
        while self._outgoing:
            self._network.tell(*self._outgoing.popleft(), self.lost)


class Mail:
    """A payload may arrive before its seat has heard of the attempt, so boxes are made on demand."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._boxes: dict[tuple[str, int], _Box] = {}
        network.listen(self._accept)

    def open(self, attempt: str, seat: int, hosts: Sequence[str]) -> SeatPost:
        box = self._box(attempt, seat)
        box.claimed = True
        return SeatPost(self._network, box, attempt, seat, hosts)

    def close(self, attempt: str, seat: int) -> None:
        box = self._boxes.pop((attempt, seat))
        with box.changed:
            box.abandoned = True
            box.changed.notify()

    def _accept(self, note: bytes) -> None:
        letter = _decode(note)
        box, key = self._box(letter.attempt, letter.target), (letter.source, letter.step)
        with box.changed:
            box.letters[key] = letter.payload
            if key == box.awaited:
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
