"""The immutable objects that a sealed window becomes: its records of each time, and its aliases."""

import bisect
import hashlib
from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec
import numpy as np
import zstandard

from shoal.arrays.counts import counts_of
from shoal.native import blobs
from shoal.records.record import HEARD_PREFIX, MESSAGE_PREFIXES, NOTES_PREFIX, STAMP_PREFIX, Alias, Heard, Stamp
from shoal.records.reported import aliases_among, aliases_in, merged
from shoal.records.sightings import united
from shoal.windows.rows import times_of
from shoal.windows.settings import Settings, Window

DECODED_ALIAS_BYTES = 256  # beyond the record itself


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
            aliases_in(aliases),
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
    alias_bytes: int


class PackedLate(NamedTuple):
    """Late records as an object, with the slots that they belong to. Their aliases stay a blob, for the window's."""

    stored: bytes
    messages: int
    slots: list[int]
    aliases: bytes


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
    heard, stamps = (blobs.starting_with(ordered, each) for each in (HEARD_PREFIX, STAMP_PREFIX))
    return heard, aliases_among(ordered), stamps


def stored(window: Window, ordered: bytes) -> bytes:
    compressed = zstandard.compress(msgspec.msgpack.encode(_Object(1, window, msgspec.Raw(blobs.listed(ordered)))), 1)
    return bytes(memoryview(compressed))  # a copy, since the library's bytes keep the room of their worst case


def union_of(parts: Iterable[bytes], window_s: int) -> tuple[bytes, bytes]:
    """Each record once, with all its sightings, in byte order. Then the notes on messages that are not among them."""
    ordered = blobs.ordered(united(b"".join(parts), window_s))
    if not (notes := blobs.starting_with(ordered, NOTES_PREFIX)):
        return ordered, b""
    before = len(blobs.starting_with(ordered, HEARD_PREFIX))
    return b"".join((ordered[:before], memoryview(ordered)[before + len(notes) :])), notes


def _less_aliases(ordered: bytes) -> tuple[bytes, bytes, int]:
    """The other records, the aliases, and how many messages there are."""
    heard, aliases, stamps = _before_messages(ordered)
    rest = b"".join((heard, memoryview(ordered)[len(heard) + len(aliases) :])) if aliases else ordered
    return rest, aliases, blobs.count([rest]) - blobs.count([heard, stamps])


def _slots_before(window: Window, blob: bytes, settings: Settings) -> list[int]:
    ts = times_of(blob)
    return list(counts_of(ts[ts < window.slot * settings.window_s].astype(np.int64) // settings.window_s))


def pack(window: Window, parts: Iterable[bytes], settings: Settings) -> Packed:
    """The union of some blobs. The same set of records always gives the same objects.

    Given all of a window's batches, a note can lack its message only if that has been erased. It is then dropped.
    """
    main, aliases, messages = _less_aliases(union_of(parts, settings.window_s)[0])
    aliases = merged(aliases)
    return Packed(
        main=stored(window, main),
        aliases=stored(window, aliases) if aliases else None,
        records=messages + blobs.count([aliases]),
        late=tuple(_slots_before(window, main, settings)),
        late_alias=min(_slots_before(window, aliases, settings), default=None),
        alias_bytes=len(aliases) + DECODED_ALIAS_BYTES * blobs.count([aliases]),
    )


def pack_late(window: Window, ordered: bytes, settings: Settings) -> PackedLate:
    rest, aliases, messages = _less_aliases(ordered)
    return PackedLate(stored(window, rest), messages, _slots_before(window, rest, settings), aliases)


def records_in(stored: bytes) -> bytes:
    """An object's records, as a blob in byte order."""
    return blobs.unlisted(msgspec.msgpack.decode(zstandard.decompress(stored), type=_Object).records)


def unpack(stored: bytes) -> Contents:
    return Contents.of(records_in(stored))
