"""The immutable objects that a sealed window becomes: its messages, heard relays and stamps, and its aliases."""

import bisect
import hashlib
from collections.abc import Iterable
from itertools import chain
from typing import Literal, NamedTuple

import msgspec
import zstandard

from shoal.records.record import (
    ALIAS_PREFIX,
    HEARD_PREFIX,
    MESSAGE_PREFIXES,
    STAMP_PREFIX,
    Alias,
    Heard,
    Record,
    Stamp,
    Stub,
    decode,
    decode_stub,
)
from shoal.windows.settings import Settings, Window


class _Object(msgspec.Struct, array_like=True):
    """Naming the window keeps the digests of different windows apart."""

    format: Literal[1]
    window: Window
    records: list[bytes]


class Contents(NamedTuple):
    """Messages stay encoded, in byte order."""

    messages: list[bytes]
    aliases: list[Alias]
    heard: list[Heard]
    stamps: list[Stamp]


class Packed(NamedTuple):
    """`late` lists the earlier slots that messages belong to, and `late_alias` the earliest that an alias does."""

    main: bytes
    aliases: bytes | None
    records: int
    late: tuple[int, ...]
    late_alias: int | None


def digest_of(blob: bytes) -> str:
    return hashlib.sha256(blob).hexdigest()[:32]


def starting_with(records: list[bytes], prefix: bytes) -> list[bytes]:
    """The run of sorted records that share a prefix."""
    first = bisect.bisect_left(records, prefix)
    return records[first : bisect.bisect_right(records, prefix, first, key=lambda record: record[: len(prefix)])]


def messages_among(records: list[bytes], name: str | None = None) -> list[bytes]:
    """The messages among sorted records, or only those of one name."""
    rest = b"" if name is None else msgspec.msgpack.encode(name)
    return list(chain.from_iterable(starting_with(records, prefix + rest) for prefix in MESSAGE_PREFIXES))


def pack(window: Window, records: Iterable[bytes], settings: Settings) -> Packed:
    """The same set of records always gives the same objects."""
    ordered = sorted(set(records))
    messages = messages_among(ordered)
    aliases, heard = starting_with(ordered, ALIAS_PREFIX), starting_with(ordered, HEARD_PREFIX)
    start = window.slot * settings.window_s

    def late_slots(some: Iterable[Stub | Record]) -> list[int]:
        return sorted(set(map(settings.slot, {record.ts for record in some if record.ts < start})))

    def blob(some: list[bytes]) -> bytes:
        return zstandard.compress(msgspec.msgpack.encode(_Object(1, window, some)), 1)

    main = heard + starting_with(ordered, STAMP_PREFIX) + messages  # still in byte order
    return Packed(
        main=blob(main),
        aliases=blob(aliases) if aliases else None,
        records=len(messages) + len(aliases),
        late=tuple(late_slots(chain(map(decode, heard), map(decode_stub, messages)))),
        late_alias=min(late_slots(map(decode, aliases)), default=None),
    )


def unpack(blob: bytes) -> Contents:
    records = msgspec.msgpack.decode(zstandard.decompress(blob), type=_Object).records
    return Contents(
        messages_among(records),
        [msgspec.msgpack.decode(record, type=Alias) for record in starting_with(records, ALIAS_PREFIX)],
        [msgspec.msgpack.decode(record, type=Heard) for record in starting_with(records, HEARD_PREFIX)],
        [msgspec.msgpack.decode(record, type=Stamp) for record in starting_with(records, STAMP_PREFIX)],
    )
