"""The immutable objects that a sealed window becomes: its records of each time, and its aliases."""

import bisect
import hashlib
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from shoal.arrays.counts import counts_of
from shoal.native import blobs
from shoal.records.columnar import Columnar, SplitBlob, split
from shoal.records.record import (
    HEARD_PREFIX,
    MESSAGE_PREFIXES,
    NOTES_PREFIX,
    PRESENCE_PREFIX,
    STAMP_PREFIX,
    Alias,
    Heard,
    Message,
    Stamp,
    stable_hashes,
)
from shoal.records.reported import aliases_among, aliases_in, merged
from shoal.records.sightings import united
from shoal.records.table import Columns, Table
from shoal.windows.rows import joined, rows_of, times_of
from shoal.windows.settings import Settings, Window

DECODED_ALIAS_BYTES = 256  # beyond the record itself
LEAST_COLUMNAR_BYTES = 16 << 10  # of records. Fewer take longer as columns, and save next to nothing


class _Rows(msgspec.Struct, array_like=True, tag=1):
    """Naming the window keeps the digests of different windows apart."""

    window: Window
    records: msgspec.Raw  # a list of byte strings


class _Columns(msgspec.Struct, array_like=True, tag=2):
    window: Window
    split: SplitBlob


_COLUMNS_PREFIX = b"\x93\x02"  # its number of fields, and its tag
_decode = msgspec.msgpack.Decoder(_Rows | _Columns).decode


class Only(NamedTuple):
    """The messages of `users` in `rooms`, where None means any, and all those of `or_users`.

    Of those it takes one `part` of so many, by their ids.
    """

    users: frozenset[str] | None = None
    rooms: frozenset[str] | None = None
    or_users: frozenset[str] = frozenset()
    part: tuple[int, int] = 0, 1

    def passes(
        self, user: NDArray[np.uint64], room: NDArray[np.uint64], ids: Callable[[], NDArray[np.uint64]]
    ) -> NDArray[np.bool_]:
        """Given the hashes of each message's user, room and id."""

        def among(hashes: NDArray[np.uint64], wanted: frozenset[str] | None) -> NDArray[np.bool_]:
            return np.ones(len(hashes), np.bool_) if wanted is None else np.isin(hashes, stable_hashes(wanted))

        passing = among(user, self.users) & among(room, self.rooms) | among(user, self.or_users)
        part, parts = self.part
        return passing & (ids() % parts == part) if parts > 1 else passing


ALL = Only()


class Opened(NamedTuple):
    """An object's records: some as a `blob`, and after them the `wanted` rows of any that it has as `columns`."""

    blob: bytes
    columns: Columnar | None
    wanted: NDArray[np.bool_]

    @classmethod
    def of(cls, stored: bytes, only: Only = ALL) -> "Opened":
        if isinstance(found := _decode(zstandard.decompress(stored)), _Rows):
            return cls(_passing(blobs.unlisted(found.records), only), None, np.empty(0, np.bool_))
        columns = Columnar(found.split.size, found.split.streams)
        if only == ALL:
            return cls(found.split.others, columns, np.ones(len(columns), np.bool_))
        user, room = (each.hashes[each.entries] for each in (columns.user, columns.room))
        return cls(_passing(found.split.others, only), columns, only.passes(user, room, columns.id_hashes))

    def rooms(self) -> set[str]:
        """Of all its messages."""
        return rooms_in(Columns.of(self.blob)).union(self.columns.room.strings() if self.columns else ())

    def records(self) -> bytes:
        return self.columns.records(self.wanted, before=self.blob) if self.columns else self.blob


def rooms_in(messages: Columns) -> set[str]:
    places = messages.places[np.unique(messages.room, return_index=True)[1]]
    return {msgspec.msgpack.decode(messages.store.record(place), type=Message).room for place in places.tolist()}


def stamps_beside(saved: Table) -> list[Stamp]:
    """Those of the one blob that the table was made of, which has only stamps and messages."""
    (store,) = saved.stores
    others = np.delete(np.arange(len(store.digests)), saved.places).tolist()
    return [msgspec.msgpack.decode(store.record(number), type=Stamp) for number in others]


def _passing(blob: bytes, only: Only) -> bytes:
    if only == ALL:
        return blob
    rows, messages = rows_of(blob), Columns.of(blob)
    unwanted = messages.places[~only.passes(rows["name_hash"][messages.places], messages.room, lambda: messages.id)]
    return joined(blob, np.delete(rows, unwanted))


class Contents(NamedTuple):
    """`blob` holds the messages, and `presences` the joins and parts, both in byte order."""

    blob: bytes
    aliases: list[Alias]
    heard: list[Heard]
    stamps: list[Stamp]
    presences: bytes = b""

    @classmethod
    def of(cls, ordered: bytes) -> "Contents":
        heard, aliases, stamps = _before_messages(ordered)
        presences = blobs.starting_with(ordered, PRESENCE_PREFIX)
        return cls(
            ordered[len(heard) + len(aliases) + len(stamps) + len(presences) :],
            aliases_in(aliases),
            [msgspec.msgpack.decode(record, type=Heard) for record in blobs.split(heard)],
            [msgspec.msgpack.decode(record, type=Stamp) for record in blobs.split(stamps)],
            presences,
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


def digest_of(blob: bytes | memoryview) -> str:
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
    """The heard relays, the aliases and the stamps, which come in this order. Joins and parts come next."""
    heard, stamps = (blobs.starting_with(ordered, each) for each in (HEARD_PREFIX, STAMP_PREFIX))
    return heard, aliases_among(ordered), stamps


def stored(window: Window, ordered: bytes, *, is_kept: bool = True) -> bytes:
    """One that is not kept, but only passed on to be read once, is not worth splitting into columns."""
    if is_kept and len(ordered) >= LEAST_COLUMNAR_BYTES and (columns := split(ordered)):
        plain = msgspec.msgpack.encode(_Columns(window, columns))
    else:
        plain = msgspec.msgpack.encode(_Rows(window, msgspec.Raw(blobs.listed(ordered))))
    compressed = zstandard.compress(plain, 1)
    return bytes(memoryview(compressed))  # a copy, since the library's bytes keep the room of their worst case


def union_of(parts: Iterable[bytes], window_s: int) -> tuple[bytes, bytes]:
    """Each record once, with all its sightings, in byte order. Then the notes on messages that are not among them."""
    ordered = blobs.ordered(united(b"".join(parts), window_s))
    if not (notes := blobs.starting_with(ordered, NOTES_PREFIX)):
        return ordered, b""
    before = len(blobs.starting_with(ordered, HEARD_PREFIX))
    return b"".join((ordered[:before], memoryview(ordered)[before + len(notes) :])), notes


def _less_aliases(ordered: bytes) -> tuple[bytes, bytes, int]:
    """The other records, the aliases, and how many messages, joins and parts there are."""
    heard, aliases, stamps = _before_messages(ordered)
    rest = b"".join((heard, memoryview(ordered)[len(heard) + len(aliases) :])) if aliases else ordered
    return rest, aliases, blobs.count([rest]) - blobs.count([heard, stamps])


def _slots_before(window: Window, blob: bytes, settings: Settings) -> list[int]:
    ts = times_of(blob)
    return list(counts_of(ts[ts < window.slot * settings.window_s].astype(np.int64) // settings.window_s))


def pack(window: Window, parts: Iterable[bytes], settings: Settings, sighted: bytes = b"") -> Packed:
    """The union of some blobs. The same set of records always gives the same objects.

    Given all of a window's batches, a note can lack its message only if that has been erased. It is then dropped.
    If the `sighted` messages are all of the window's time, and have been united already, they may be given apart.
    """
    main, aliases, messages = _less_aliases(union_of(parts, settings.window_s)[0])
    aliases = merged(aliases)
    return Packed(
        main=stored(window, b"".join((main, blobs.ordered(sighted))) if sighted else main),
        aliases=stored(window, aliases) if aliases else None,
        records=messages + blobs.count([aliases, sighted]),
        late=tuple(_slots_before(window, main, settings)),
        late_alias=min(_slots_before(window, aliases, settings), default=None),
        alias_bytes=len(aliases) + DECODED_ALIAS_BYTES * blobs.count([aliases]),
    )


def pack_late(window: Window, ordered: bytes, settings: Settings) -> PackedLate:
    rest, aliases, messages = _less_aliases(ordered)
    return PackedLate(stored(window, rest), messages, _slots_before(window, rest, settings), aliases)


def records_in(stored: bytes, only: Only = ALL) -> bytes:
    """An object's records, as a blob in byte order. Those that are not messages are all there."""
    return Opened.of(stored, only).records()


def window_of(stored: bytes) -> Window:
    found: _Rows | _Columns = _decode(zstandard.decompress(stored))
    return found.window


def unpacked_size(stored: bytes) -> int:
    """About how many bytes an object's records take, found without making them."""
    if zstandard.ZstdDecompressor().stream_reader(stored).read(len(_COLUMNS_PREFIX)) != _COLUMNS_PREFIX:
        return zstandard.frame_content_size(stored)
    others, size, _ = msgspec.msgpack.decode(zstandard.decompress(stored), type=_Columns).split
    return len(others) + size


def unpack(stored: bytes, only: Only = ALL) -> Contents:
    return Contents.of(records_in(stored, only))
