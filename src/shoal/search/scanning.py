"""Finds the saved records that match in sealed objects, and then all that may be copies of those. No I/O.

Counting needs every record under a match's key, even one that does not match: a relay may have cut the text short
before the word, or in the middle of a longer one.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.native import blobs
from shoal.records.columnar import Columnar
from shoal.records.keywords import keyword_hashes, keyword_hashes_in, sifted
from shoal.records.phrases import Phrase, clues_to, readings_of, rows_having
from shoal.records.record import STAMP_PREFIX, stable_hashes
from shoal.records.table import Columns, blob_at
from shoal.runtime.mapped import Mapped, MemoryFile
from shoal.windows.seal.contents import Only, Opened
from shoal.windows.segments.terms import Numbers, Terms, keys_in, keys_of

SIFTED_FROM = 0.25  # of an object's rows. Fewer are read sooner than all can be sifted


class Sought(msgspec.Struct, frozen=True, array_like=True):
    """Records that have all the `phrases`, in the `room`, under one of the `names`. None stands for any."""

    phrases: tuple[Phrase, ...] = ()
    room: str | None = None
    names: frozenset[str] | None = None

    def terms(self) -> list[Terms]:
        """An object with such a record has a term of each of these."""
        clues = dict.fromkeys(clue for phrase in self.phrases for clue in clues_to(phrase))
        terms = [Terms(words=clue, hosts=clue) for clue in clues]
        terms += [] if self.names is None else [Terms(names=self.names)]
        return terms + ([] if self.room is None else [Terms(rooms=[self.room])])


class ObjectHits(NamedTuple):
    """The key and the name's hash of each record that matches, and about how many bytes they take."""

    keys: Numbers
    names: Numbers
    nbytes: int
    extract: "Mapped[Extract] | None" = None


def having(phrases: Sequence[Phrase], messages: Columns) -> NDArray[np.intp]:
    """The rows whose texts have all the phrases."""
    addresses = list[str]()
    texts = keyword_hashes(messages.store.data, messages.store.starts[messages.places], addresses)
    return rows_having(phrases, texts, addresses)


def hits_in(sought: Sought, objects: Iterable[bytes], file: MemoryFile | None = None) -> list[ObjectHits]:
    """Given a `file`, it leaves an extract there of each object that has any."""
    only = Only(sought.names, None if sought.room is None else frozenset([sought.room]))

    def scan(stored: bytes) -> ObjectHits:
        hits = _hits(sought.phrases, opened := Opened.of(stored, only))
        if file and opened.columns and len(hits.keys):
            records, others = Extract.of(WantedKeys(hits.keys), opened)
            others = others if sought.phrases else others[:0]  # without any, every copy of a hit is a hit
            return hits._replace(extract=file.add(Extract(records, others)))
        return hits

    return list(map(scan, objects))


def _hits(phrases: Sequence[Phrase], opened: Opened) -> ObjectHits:
    plain, columns, wanted = Columns.of(opened.blob), opened.columns, opened.wanted
    in_columns = _having_in(phrases, columns, wanted) if phrases and columns else np.flatnonzero(wanted)
    return _hits_at(plain, having(phrases, plain) if len(plain.id) else in_columns[:0], columns, in_columns)


def _hits_at(
    plain: Columns, rows: NDArray[np.intp], columns: Columnar | None, in_columns: NDArray[np.intp]
) -> ObjectHits:
    keys, names = keys_of(plain.id[rows], plain.room[rows]), stable_hashes(plain.names)[plain.user[rows]]
    nbytes = int(np.diff(plain.store.starts)[plain.places[rows]].sum())
    if columns is None or not len(rows := in_columns):
        return ObjectHits(keys, names, nbytes)
    return ObjectHits(
        np.append(keys, keys_in(columns, rows)),
        np.append(names, columns.user.hashes[columns.user.entries[rows]]),
        nbytes + columns.size * len(rows) // len(columns),
    )


def _having_in(phrases: Sequence[Phrase], columns: Columnar, wanted: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Many rows are first sifted for the longest word, which is likely to be the rarest."""
    found, addresses = np.zeros_like(wanted), list[str]()
    if np.count_nonzero(wanted) > SIFTED_FROM * len(wanted):
        unsure = np.zeros_like(wanted)
        for reading in readings_of(max(phrases, key=lambda phrase: max(map(len, phrase)))):
            has, may_have = sifted(columns, reading.rarest)
            found |= wanted & has & (len(phrases) == len(reading.tokens) == 1)
            unsure |= has | may_have
        wanted = wanted & unsure & ~found
    rows = np.flatnonzero(wanted)
    found[rows[rows_having(phrases, keyword_hashes_in(columns, rows, addresses), addresses)]] = True
    return np.flatnonzero(found)


class WantedKeys:
    """A set of keys, of which the last bits rule most others out."""

    def __init__(self, keys: Numbers) -> None:
        self._keys, self._is_likely = np.sort(keys), np.zeros(1 << min((64 * len(keys)).bit_length(), 22), np.bool_)
        self._is_likely[keys.view(np.int64) & len(self._is_likely) - 1] = True

    def has(self, keys: Numbers) -> NDArray[np.bool_]:
        wanted = self._is_likely.take(keys.view(np.int64) & len(self._is_likely) - 1)
        places = (places := np.flatnonzero(wanted))[keys[places].argsort()]  # in order, they are found in the cache
        wanted[places] = self._keys.take(self._keys.searchsorted(likely := keys[places]), mode="clip") == likely
        return wanted


class Extract(NamedTuple):
    """An object's `records` under the keys of its own hits. They stand for it, unless `other_keys` are wanted."""

    records: bytes
    other_keys: Numbers

    @classmethod
    def of(cls, wanted: WantedKeys, opened: Opened) -> "Extract":
        """With the object's stamps, if any of those records may need them."""
        (blob, columns, _), plain, found = opened, Columns.of(opened.blob), b""
        rows = wanted.has(keys := keys_of(plain.id, plain.room))
        if rows.any():
            found = blobs.starting_with(blob, STAMP_PREFIX) + blob_at([plain.store], plain.places[rows])
        if columns is None:
            return cls(found, keys[~rows])
        in_columns = wanted.has(more := keys_in(columns))
        return cls(columns.records(in_columns, found), np.append(keys[~rows], more[~in_columns]))

    def opened(self) -> Opened:
        return Opened(self.records[:], None, np.empty(0, np.bool_))


def hits_under(wanted: WantedKeys, objects: Iterable[Opened]) -> list[ObjectHits]:
    """The records of each object that have any of these keys, whatever their texts."""
    found = list[ObjectHits]()
    for blob, columns, _ in objects:
        plain, in_columns = Columns.of(blob), np.flatnonzero(wanted.has(keys_in(columns)) if columns else [])
        found.append(_hits_at(plain, np.flatnonzero(wanted.has(keys_of(plain.id, plain.room))), columns, in_columns))
    return found


def records_under(wanted: WantedKeys, objects: Iterable[Opened]) -> bytes:
    return b"".join(Extract.of(wanted, each).records for each in objects)
