"""The immutable objects that a sealed window becomes: its messages, heard relays and stamps, and its aliases."""

import bisect
import hashlib
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from shoal.arrays.counts import counts_of
from shoal.native import blobs
from shoal.records.record import ALIAS_PREFIX, HEARD_PREFIX, MESSAGE_PREFIXES, STAMP_PREFIX, Alias, Heard, Stamp
from shoal.windows.settings import Settings, Window


class _Object(msgspec.Struct, array_like=True):
    """Naming the window keeps the digests of different windows apart."""

    format: Literal[1]
    window: Window
    records: msgspec.Raw  # a list of byte strings


class Contents(NamedTuple):
    """`blob` holds the messages, in byte order."""

    blob: bytes
    aliases: list[Alias]
    heard: list[Heard]
    stamps: list[Stamp]

    @classmethod
    def of(cls, ordered: bytes) -> "Contents":
        heard, aliases, stamps = _before_messages(ordered)
        return cls(
            ordered[len(heard) + len(aliases) + len(stamps) :],
            [msgspec.msgpack.decode(record, type=Alias) for record in blobs.split(aliases)],
            [msgspec.msgpack.decode(record, type=Heard) for record in blobs.split(heard)],
            [msgspec.msgpack.decode(record, type=Stamp) for record in blobs.split(stamps)],
        )

    @property
    def messages(self) -> list[bytes]:
        return blobs.split(self.blob)


class Packed(NamedTuple):
    """`late` lists the earlier slots that messages belong to, and `late_alias` the earliest that an alias does."""

    main: bytes
    aliases: bytes | None
    records: int
    late: tuple[int, ...]
    late_alias: int | None


def digest_of(blob: bytes) -> str:
    return hashlib.sha256(blob).hexdigest()[:32]


def messages_among(records: list[bytes], name: str) -> list[bytes]:
    """One name's messages, among sorted records."""
    prefixes = [prefix + msgspec.msgpack.encode(name) for prefix in MESSAGE_PREFIXES]
    return [
        record
        for prefix in prefixes
        for record in records[bisect.bisect_left(records, prefix) : bisect.bisect_left(records, prefix + b"\xff")]
    ]


def _before_messages(ordered: bytes) -> tuple[bytes, bytes, bytes]:
    """The heard relays, the aliases and the stamps, which come in this order."""
    heard, aliases, stamps = (blobs.starting_with(ordered, each) for each in (HEARD_PREFIX, ALIAS_PREFIX, STAMP_PREFIX))
    return heard, aliases, stamps


def pack(window: Window, parts: Iterable[bytes], settings: Settings) -> Packed:
    """The union of some blobs. The same set of records always gives the same objects."""
    ordered = blobs.ordered(b"".join(parts))
    heard, aliases, stamps = _before_messages(ordered)
    main = b"".join((heard, memoryview(ordered)[len(heard) + len(aliases) :])) if aliases else ordered
    bounds = np.cumsum([blobs.count([kind]) for kind in (heard, aliases, stamps)])
    of_heard, of_aliases, _, of_messages = np.split(np.frombuffer(blobs.times(ordered), np.float64), bounds)

    def late_slots(ts: NDArray[np.float64]) -> list[int]:
        return list(counts_of(ts[ts < window.slot * settings.window_s].astype(np.int64) // settings.window_s))

    def stored(blob: bytes) -> bytes:
        return zstandard.compress(msgspec.msgpack.encode(_Object(1, window, msgspec.Raw(blobs.listed(blob)))), 1)

    return Packed(
        main=stored(main),
        aliases=stored(aliases) if aliases else None,
        records=len(of_messages) + len(of_aliases),
        late=tuple(late_slots(np.concatenate([of_heard, of_messages]))),
        late_alias=min(late_slots(of_aliases), default=None),
    )


def unpack(stored: bytes) -> Contents:
    return Contents.of(blobs.unlisted(msgspec.msgpack.decode(zstandard.decompress(stored), type=_Object).records))
