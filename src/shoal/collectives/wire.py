"""One seat's end of the post: numbered steps, encoded values, and counts of bytes received and of hops."""

from collections.abc import Iterable, Mapping
from typing import Any, Literal, Protocol

from shoal.collectives import codec

Kind = Literal["counts", "factors", "evidence", "aliases"]
_HOP_BYTES = 2


class Post(Protocol):
    """Carries at most one payload for each (source, target, step)."""

    def send(self, seat: int, step: int, payload: bytes) -> None:
        """Never blocks."""

    def receive(self, seat: int, step: int) -> bytes:
        """Blocks, and raises when the attempt is abandoned."""


class Wire:
    """Every seat takes the same steps in the same order, so a step's number says what its payloads mean.

    `hops` is the longest chain of payloads that this seat has waited for. Each payload says how long its own is.
    """

    def __init__(self, post: Post, seat: int) -> None:
        self.seat = seat
        self.kind: Kind = "counts"
        self.received: dict[str, int] = {}
        self.hops = 0
        self._post = post
        self._step = 0

    def next_step(self) -> None:
        self._step += 1

    def send(self, target: int, payload: bytes) -> None:
        self._post.send(target, self._step, (self.hops + 1).to_bytes(_HOP_BYTES) + payload)

    def receive(self, source: int) -> bytes:
        payload = self._post.receive(source, self._step)
        self.received[self.kind] = self.received.get(self.kind, 0) + len(payload)
        self.hops = max(self.hops, int.from_bytes(payload[:_HOP_BYTES]))
        return payload[_HOP_BYTES:]

    def swap(self, targets: Iterable[int], values: Iterable[object], sources: Iterable[int]) -> list[Any]:
        """One step: send a value to each target, and return one from each source. Our own is not encoded."""
        self.next_step()
        outgoing: Mapping[int, object] = dict(zip(targets, values, strict=True))
        encoded: dict[int, bytes] = {}
        for target, value in outgoing.items():
            if target != self.seat:
                self.send(target, encoded.get(id(value)) or encoded.setdefault(id(value), codec.encode(value)))
        own = outgoing.get(self.seat)
        return [own if source == self.seat else codec.decode(self.receive(source)) for source in sources]
