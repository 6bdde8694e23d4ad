"""One seat's end of the post: numbered steps, encoded values, and counts of bytes received and of hops."""

from collections.abc import Iterable, Mapping
from typing import Any, Literal, Protocol

from shoal.collectives import codec

Kind = Literal["counts", "factors", "evidence", "aliases"]
_HOP_BYTES = 2


class Post(Protocol):
    """Carries at most one payload for each (source, target, step)."""

    def send(self, seat: int, step: int, payload: bytes) -> None:
        """Never blocks. The payload may wait here until the next `flush`."""

    def flush(self, with_seat: bool = False) -> None:
        """Ends a step's sending. `with_seat` says that each process of this seat does so, and all may leave as one."""
        return

    def receive(self, seat: int, step: int) -> bytes:
        """Blocks, and raises when the attempt is abandoned."""


class Wire:
    """Every seat takes the same steps in the same order, so a step's number says what its payloads mean.

    `hops` is the longest chain of payloads that this seat has waited for. Each payload says how long its own is.
    Payloads between `siblings`, the `cores` processes of one machine, are neither packed nor counted.
    """

    def __init__(self, post: Post, seat: int, cores: int = 1) -> None:
        self.seat, self.cores, self.process = seat, cores, seat % cores
        self.siblings = range(seat - self.process, seat - self.process + cores)
        self.kind: Kind = "counts"
        self.received: dict[str, int] = {}
        self.hops = 0
        self._post = post
        self._step = 0

    def next_step(self) -> None:
        self._step += 1

    def likes(self, places: Iterable[int]) -> list[int]:
        """The processes with this one's number, in these places of the grid."""
        return [place * self.cores + self.process for place in places]

    def send(self, target: int, payload: bytes) -> None:
        """A step's last is followed by `flush`."""
        hops = self.hops + (target not in self.siblings)
        self._post.send(target, self._step, hops.to_bytes(_HOP_BYTES) + payload)

    def flush(self, with_seat: bool = False) -> None:
        self._post.flush(with_seat)

    def receive(self, source: int) -> bytes:
        payload = self._post.receive(source, self._step)
        if source not in self.siblings:
            self.received[self.kind] = self.received.get(self.kind, 0) + len(payload)
        self.hops = max(self.hops, int.from_bytes(payload[:_HOP_BYTES]))
        return payload[_HOP_BYTES:]

    def encode_for(self, target: int, value: object) -> bytes:
        return codec.encode(value, packed=target not in self.siblings)

    def swap(
        self, targets: Iterable[int], values: Iterable[object], sources: Iterable[int], *, with_seat: bool = False
    ) -> list[Any]:
        """One step: send a value to each target, and return one from each source. Our own is not encoded.

        It is `with_seat` if either all of the seat's processes have targets on other seats, or none.
        """
        self.next_step()
        outgoing: Mapping[int, object] = dict(zip(targets, values, strict=True))
        encoded: dict[int, bytes] = {}
        for target, value in outgoing.items():
            if target != self.seat:
                if id(value) not in encoded:
                    encoded[id(value)] = self.encode_for(target, value)
                self.send(target, encoded[id(value)])
        self.flush(with_seat and any(target not in self.siblings for target in outgoing))
        own = outgoing.get(self.seat)
        return [own if source == self.seat else codec.decode(self.receive(source)) for source in sources]
