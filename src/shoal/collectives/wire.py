"""One member's end of the post: numbered steps, encoded values, and the digests that tell histories apart."""

import struct
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, Literal, Protocol

import xxhash

from shoal.collectives import codec
from shoal.runtime import timeline
from shoal.runtime.network import RetryLater

Kind = Literal["counts", "factors", "evidence", "aliases"]
PAST_BYTES = 8
_HEADER = struct.Struct(">QQH")  # the past, the payload's own digest, and its hops
_MODULUS = 1 << 8 * PAST_BYTES


class Diverged(RetryLater):
    """Replicas of some member have differed, and this one cannot go on from the payloads that others have taken."""


class Post(Protocol):
    """Carries one payload for each (source, target, step)."""

    def send(self, seat: int, step: int, payload: bytes) -> None:
        """Never blocks. The payload may wait here until the next `flush`."""

    def flush(self, step: int, awaited: Mapping[int, bytes]) -> None:
        """Sends what waits, and names the sources to be received next, each with what its payload must begin with."""
        return

    def receive(self, seat: int, step: int) -> bytes:
        """Blocks, and raises when the job is abandoned."""


class Wire:
    """Every member takes the same steps in the same order, so a step's number says what its payloads mean.

    A payload begins with the digest of all that its two members exchanged in earlier steps, which is their past.
    It also says how long a chain of payloads it has waited for, and `hops` is the longest to have come.
    Payloads between `siblings`, the `cores` processes of one machine, are neither packed nor counted.
    """

    def __init__(self, post: Post, seat: int, cores: int = 1) -> None:
        self.seat, self.cores, self.process = seat, cores, seat % cores
        self.siblings = range(seat - self.process, seat - self.process + cores)
        self.kind: Kind = "counts"
        self.received: dict[str, int] = {}
        self.hops = 0
        self.balance = 0
        """The digests of what was sent in earlier steps, less those of what was taken. See `is_balanced`."""
        self.meanwhile: Callable[[], object] | None = None
        """It is done once, when this member is next about to wait for another machine."""
        self._post = post
        self._step = 0
        self._pasts: dict[int, int] = {}
        self._digests: list[tuple[int, int]] = []  # of this step, by peer, and negative for what was taken

    def next_step(self) -> None:
        self._step += 1
        for peer, digest in self._digests:
            self._pasts[peer] = (self._pasts.get(peer, 0) + abs(digest)) % _MODULUS
            self.balance = (self.balance + digest) % _MODULUS
        self._digests.clear()

    def likes(self, seats: Iterable[int]) -> list[int]:
        """The processes with this one's number, in these seats."""
        return [seat * self.cores + self.process for seat in seats]

    def send(self, target: int, payload: bytes, made_of: bytes | None = None) -> None:
        """A step's last is followed by `receive` or `flush`.

        If the payload is only `made_of` those bytes and of what this step has taken, and the sender makes no use of it,
        all copies with these inputs count as the same. So processors may round it as they like.
        """
        with timeline.sending(self._step):
            seed = self._step << 40 ^ self.seat << 20 ^ target
            seed += 0 if made_of is None else sum(digest for _, digest in self._digests)
            digest = xxhash.xxh3_64_intdigest(payload if made_of is None else made_of, seed % _MODULUS)
            header = _HEADER.pack(self._pasts.get(target, 0), digest, self.hops + (target not in self.siblings))
            self._digests.append((target, digest))
            self._post.send(target, self._step, header + payload)

    def flush(self) -> None:
        self.receive(())

    def receive(self, sources: Sequence[int]) -> Iterator[bytes]:
        """Flushes, and gives each source's payload in turn."""
        with timeline.sending():
            self._post.flush(self._step, {each: self._pasts.get(each, 0).to_bytes(PAST_BYTES) for each in sources})
        if (work := self.meanwhile) and any(each not in self.siblings for each in sources):
            self.meanwhile = None
            work()
        return map(self._take, sources)

    def encode_for(self, target: int, value: object) -> bytes:
        return codec.encode(value, packed=target not in self.siblings)

    def swap(self, targets: Iterable[int], values: Iterable[object], sources: Sequence[int]) -> list[Any]:
        """One step: send a value to each target, and return one from each source. Our own is not encoded."""
        self.next_step()
        outgoing: Mapping[int, object] = dict(zip(targets, values, strict=True))
        encoded: dict[int, bytes] = {}
        for target, value in outgoing.items():
            if target != self.seat:
                if id(value) not in encoded:
                    encoded[id(value)] = self.encode_for(target, value)
                self.send(target, encoded[id(value)])
        own, theirs = outgoing.get(self.seat), self.receive([source for source in sources if source != self.seat])
        return [own if source == self.seat else codec.decode(next(theirs)) for source in sources]

    def _take(self, source: int) -> bytes:
        with timeline.waiting(source, self._step):
            payload = self._post.receive(source, self._step)
        _, digest, hops = _HEADER.unpack_from(payload)
        self._digests.append((source, -digest))
        if source not in self.siblings:
            self.received[self.kind] = self.received.get(self.kind, 0) + len(payload)
        self.hops = max(self.hops, hops)
        return payload[_HEADER.size :]


def is_balanced(total: int) -> bool:
    """Given the sum of the balances of one replica of each member, at one step.

    If so, each of those replicas took exactly what the others sent, so together they are one ordinary run.
    """
    return not total % _MODULUS
