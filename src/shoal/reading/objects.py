"""Finds the saved records that match in a sealed object, and those under some keys. No I/O.

Counting needs every record under a match's key, even one that does not match: a relay may have cut the text short
before the word, or in the middle of a longer one.
"""

import sys
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.native import blobs
from shoal.records.columnar import Columnar
from shoal.records.fact_columns import FactColumns
from shoal.records.keyword_columns import keyword_hashes, keyword_hashes_in, sifted
from shoal.records.phrases import Phrase, clues_to, rows_having
from shoal.records.presences import Presences
from shoal.records.readings import room_readings, rooms_like
from shoal.records.record import HEARD_PREFIX, PRESENCE_PREFIX, STAMP_PREFIX, Heard, fold, stable_hashes
from shoal.records.table import Columns, blob_at
from shoal.records.typed_terms import readings_of
from shoal.windows.seal.contents import Opened
from shoal.windows.segments.terms import Numbers, Terms, keys_in, keys_of

SIFTED_FROM = 0.25  # of an object's rows. Fewer are read sooner than all can be sifted

Mask = NDArray[np.bool_]

_decode_heard = msgspec.msgpack.Decoder(Heard).decode


class Sought(msgspec.Struct, frozen=True, array_like=True):
    """Records that have all the `phrases` and the `tag`, in the `room`, under one of the `names`. None stands for any.

    With `rooms_alike`, they may be in any room that somebody could mean by typing `room`.
    """

    phrases: tuple[Phrase, ...] = ()
    room: str | None = None
    names: frozenset[str] | None = None
    rooms_alike: bool = False
    tag: str | None = None

    @property
    def may_miss_copies(self) -> bool:
        """Whether a match may have a copy that is none, since it was cut or lacks the tag."""
        return bool(self.phrases or self.tag)

    def terms(self) -> list[Terms]:
        """An object with such a record has a term of each of these."""
        clues = dict.fromkeys(clue for phrase in self.phrases for clue in clues_to(phrase))
        terms = [Terms(words=clue, hosts=clue) for clue in clues]
        terms += [] if self.names is None else [Terms(names=self.names)]
        terms += [] if self.tag is None else [Terms(tags=[self.tag])]
        if self.room is not None:
            terms.append(Terms(rooms=list(map(fold, room_readings(self.room))) if self.rooms_alike else [self.room]))
        return terms


class Hits(NamedTuple):
    """The key and the name's hash of some records."""

    keys: Numbers = np.empty(0, np.uint64)
    names: Numbers = np.empty(0, np.uint64)

    @classmethod
    def joined(cls, parts: Sequence["Hits"]) -> "Hits":
        return cls(*map(np.concatenate, zip(cls(), *parts, strict=True)))

    def take(self, rows: Mask) -> "Hits":
        return Hits(self.keys[rows], self.names[rows])


class WantedKeys:
    """A set of keys, of which the last bits rule most others out."""

    def __init__(self, keys: Numbers) -> None:
        self.keys, self._is_likely = np.sort(keys), np.zeros(1 << min((64 * len(keys)).bit_length(), 22), np.bool_)
        self._is_likely[keys.view(np.int64) & len(self._is_likely) - 1] = True

    def has(self, keys: Numbers) -> Mask:
        wanted = self._is_likely.take(keys.view(np.int64) & len(self._is_likely) - 1)
        places = (places := np.flatnonzero(wanted))[keys[places].argsort()]  # in order, they are found in the cache
        wanted[places] = self.keys.take(self.keys.searchsorted(likely := keys[places]), mode="clip") == likely
        return wanted

    def has_any_in_order(self, keys: Numbers) -> bool:
        """Of keys that ascend. It takes time only for those of the smaller side."""
        few, many = (keys, self.keys) if len(keys) < len(self.keys) else (self.keys, keys)
        return bool(len(few) and np.count_nonzero(many.take(many.searchsorted(few), mode="clip") == few))


class SavedMessages:
    """One object's. Its rows are those that it holds as records, and then those that it holds as columns.

    It keeps what it has unpacked, so only one thread may use it. It is pickled as it was stored.
    """

    def __init__(self, stored: bytes) -> None:
        self.stored, self._was_asked = stored, False

    def __reduce__(self) -> tuple[Callable[[bytes], "SavedMessages"], tuple[bytes]]:
        return SavedMessages, (self.stored,)

    @cached_property
    def _opened(self) -> Opened:
        return Opened.of(self.stored)

    @cached_property
    def _plain(self) -> Columns:
        return Columns.of(self._opened.blob)

    @cached_property
    def keys(self) -> Numbers:
        columns = self._opened.columns
        return np.append(keys_of(self._plain.id, self._plain.room), keys_in(columns) if columns else Hits().keys)

    @cached_property
    def _keys_in_order(self) -> Numbers:
        return np.sort(self.keys)

    def under(self, wanted: WantedKeys) -> Mask | None:
        """The rows that have any of the keys, or None. Sorting its own pays only once it is asked a second time."""
        was_asked, self._was_asked = self._was_asked, True
        if was_asked and not wanted.has_any_in_order(self._keys_in_order):
            return None
        return rows if (rows := wanted.has(self.keys)).any() else None

    @cached_property
    def _names(self) -> Numbers:
        user = self._opened.columns and self._opened.columns.user
        own = stable_hashes(self._plain.names)[self._plain.user]
        return np.append(own, user.hashes[user.entries]) if user else own

    def in_rooms(self, rooms: Sequence[str]) -> Mask:
        wanted = stable_hashes(rooms)
        column, own = self._opened.columns and self._opened.columns.room, np.isin(self._plain.room, wanted)
        return np.append(own, np.isin(column.hashes, wanted)[column.entries]) if column else own

    def _with_tag(self, tag: str) -> Mask:
        nick = self._opened.columns and self._opened.columns.nick
        own = np.isin(self._plain.places, FactColumns.of(self._opened.blob).rows_with(tag))
        return np.append(own, np.isin(nick.entries, nick.facts().rows_with(tag))) if nick else own

    def matching(self, sought: Sought) -> Mask:
        plain, columns = self._plain, self._opened.columns
        found = np.ones(len(plain.id) + len(columns or ()), np.bool_)
        if sought.names is not None:
            found &= np.isin(self._names, stable_hashes(sought.names))
        if sought.room is not None:
            found &= self.in_rooms(
                rooms_like(sought.room, self._opened.rooms()) if sought.rooms_alike else [sought.room]
            )
        if sought.tag is not None:
            found &= self._with_tag(sought.tag)
        if sought.phrases and len(plain.id):
            found[np.delete(np.arange(len(plain.id)), having(sought.phrases, plain))] = False
        if sought.phrases and columns:
            found[len(plain.id) :] = _having_in(sought.phrases, columns, found[len(plain.id) :])
        return found

    @cached_property
    def relays_at(self) -> dict[float, set[str]]:
        """Those that it has heard, by the start of each slot."""
        relays = defaultdict[float, set[str]](set)
        for each in map(_decode_heard, blobs.split(blobs.starting_with(self._opened.blob, HEARD_PREFIX))):
            relays[each.ts].add(sys.intern(each.relay))
        return dict(relays)

    def presences_in(self, rooms: Sequence[str]) -> bytes:
        every = Presences.of([blobs.starting_with(self._opened.blob, PRESENCE_PREFIX)])
        return b"".join(every.records(np.flatnonzero(np.isin(every.room, stable_hashes(rooms)))))

    def hits(self, rows: Mask | None) -> Hits:
        return Hits(self.keys[rows], self._names[rows]) if rows is not None and rows.any() else Hits()

    def records(self, rows: Mask) -> bytes:
        """With the object's stamps, if any of those records may need them."""
        (blob, columns, _), plain, found = self._opened, self._plain, b""
        if (own := rows[: len(plain.id)]).any():
            found = blobs.starting_with(blob, STAMP_PREFIX) + blob_at([plain.store], plain.places[own])
        return columns.records(rows[len(plain.id) :], found) if columns else found


def having(phrases: Sequence[Phrase], messages: Columns) -> NDArray[np.intp]:
    """The rows whose texts have all the phrases."""
    addresses = list[str]()
    texts = keyword_hashes(messages.store.data, messages.store.starts[messages.places], addresses)
    return rows_having(phrases, texts, addresses)


def _having_in(phrases: Sequence[Phrase], columns: Columnar, wanted: Mask) -> Mask:
    """Many rows are first sifted for the longest word, which is likely to be the rarest."""
    found, addresses = np.zeros_like(wanted), list[str]()
    if np.count_nonzero(wanted) > SIFTED_FROM * len(wanted):
        unsure = np.zeros_like(wanted)
        for reading in readings_of(max(phrases, key=lambda phrase: max(map(len, phrase)))):
            has, may_have = sifted(columns, reading.rarest)
            found |= wanted & has & (len(phrases) == len(reading.tokens) == 1)
            unsure |= has | may_have
        wanted = wanted & unsure & ~found
    if len(rows := np.flatnonzero(wanted)):
        found[rows[rows_having(phrases, keyword_hashes_in(columns, rows, addresses), addresses)]] = True
    return found
