"""Messages as columns, which is how the analysis reads them."""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from dataclasses import dataclass, replace
from functools import cached_property
from itertools import chain, compress, count, islice
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts
from shoal.native import blobs, columns, counting, spans
from shoal.records.caps import beyond_rate, beyond_share
from shoal.records.columnar import Columnar
from shoal.records.fact_columns import FactColumns
from shoal.records.keyword_columns import Hashes, keyword_hashes, keyword_hashes_in
from shoal.records.record import Message, decode_message, decode_messages, mixed, stable_hashes
from shoal.records.sightings import DIGEST, RowSummary, Sightings, relay_counts, summed_by_mark

UNREAD = np.uint64(1)
_NAME_BYTES = 72  # a short string and its place in a list
_ROWS_IN_CACHE = 4096
_WHOLE = 2**64 - 1
_STORE = 1 << 32  # a row's place is its store's number times this, plus its record's number in that store


RelayCounts = tuple[NDArray[np.uint32], NDArray[np.int64]]


class RecordStore(NamedTuple):
    """Record i is `data[starts[i] : starts[i + 1]]`, and if it is a message, `digests[i]` sums up its sightings."""

    data: bytes
    starts: NDArray[np.int64]
    digests: NDArray[np.void]

    def record(self, number: int) -> bytes:
        return self.data[self.starts[number] : self.starts[number + 1]]


class Columns(NamedTuple):
    """What a blob's messages give without their texts, as `Table` holds it."""

    names: list[str]
    user: NDArray[np.int32]
    id: NDArray[np.uint64]
    ts: NDArray[np.float64]
    room: NDArray[np.uint64]
    places: NDArray[np.int64]
    store: RecordStore

    @classmethod
    def of(cls, blob: bytes) -> "Columns":
        size = blobs.count([blob])
        starts, places, user = np.empty(size + 1, np.int64), np.empty(size, np.int64), np.empty(size, np.int32)
        id_, ts, room = np.empty(size, np.uint64), np.empty(size, np.float64), np.empty(size, np.uint64)
        store = RecordStore(blob, starts, np.zeros(size, DIGEST))
        rows, names = columns.of_blob(blob, starts, places, user, id_, ts, room, store.digests)
        return cls(names, user[:rows], id_[:rows], ts[:rows], room[:rows], places[:rows], store)


class Located(NamedTuple):
    """Some records, by their places in these stores."""

    stores: list[RecordStore]
    places: NDArray[np.int64]

    @classmethod
    def joined(cls, parts: Iterable["Located"]) -> "Located":
        stores, places = list[RecordStore](), [np.empty(0, np.int64)]
        for part in parts:
            places.append(part.places + len(stores) * _STORE)
            stores += part.stores
        return cls(stores, np.concatenate(places))

    def take(self, rows: NDArray[np.intp]) -> "Located":
        return Located(self.stores, self.places[rows])

    def buffers(self) -> tuple[object, ...]:
        """Each store's records and starts, for a native module. Records that can only be sliced are left out."""
        records = (
            each.data if isinstance(each.data, bytes) else getattr(each.data, "view", b"") for each in self.stores
        )
        return tuple(chain.from_iterable(zip(records, (each.starts for each in self.stores), strict=True)))

    def records(self) -> list[bytes]:
        return blobs.split(blob_at(*self))

    def sightings(self) -> Sightings:
        return Sightings.of_blob(blob_at(*self))

    def relay_counts(self) -> RelayCounts:
        return relay_counts([blob_at(*self)])


def records_at(stores: Sequence[RecordStore], places: NDArray[np.int64]) -> list[bytes]:
    return list(_each_record(stores, places))


def digests_at(stores: Sequence[RecordStore], places: NDArray[np.int64]) -> NDArray[np.void]:
    if len(stores) == 1:
        return stores[0].digests.take(places)
    offsets = _offsets([len(store.digests) for store in stores])
    return np.concatenate([store.digests for store in stores]).take(offsets[places // _STORE] + places % _STORE)


def blob_at(stores: Sequence[RecordStore], places: NDArray[np.int64]) -> bytes:
    """The records end to end. If they can only be sliced, those that are neighbours are taken together."""
    if (blob := counting.gathered(Located(list(stores), places).buffers(), np.ascontiguousarray(places))) is not None:
        return blob
    begins = np.flatnonzero(np.diff(places, prepend=-2) != 1)
    return b"".join(_each_record(stores, places[begins], np.diff(begins, append=len(places))))


def _each_record(
    stores: Sequence[RecordStore], places: NDArray[np.int64], counts: NDArray[np.int64] | int = 1
) -> Iterator[bytes]:
    """From each place, so many records as one blob."""
    which, numbers = np.divmod(places, _STORE)
    first, last, after = np.empty_like(numbers), np.empty_like(numbers), numbers + counts
    for store in np.flatnonzero(np.bincount(which)).tolist():
        here, starts = which == store, stores[store].starts
        first[here], last[here] = starts[numbers[here]], starts[after[here]]
    data = [store.data for store in stores]
    return (data[store][a:b] for store, a, b in zip(which.tolist(), first.tolist(), last.tolist(), strict=True))


@dataclass(frozen=True, eq=False, repr=False)
class Table:
    """Never changed once made, so tables share arrays freely. The order of rows and of `names` means nothing.

    `names` are distinct and each has a row; `user` indexes them. `id`, `room` and `words` are stable hashes.
    Row r's keywords are `words[word_starts[r] : word_starts[r + 1]]`, and `text` hashes their letters (0 if none).
    A row's `ts` is the earliest of its sightings, which are all in one slot, until counting gives it its message's.
    A row beyond its name's rate has no keywords, and its `text` is UNREAD.
    """

    names: list[str]
    user: NDArray[np.int32]
    id: NDArray[np.uint64]
    ts: NDArray[np.float64]
    room: NDArray[np.uint64]
    text: NDArray[np.uint64]
    word_starts: NDArray[np.int64]
    words: NDArray[np.uint64]
    places: NDArray[np.int64]
    stores: list[RecordStore]

    @classmethod
    def of(cls, records: Sequence[bytes]) -> "Table":
        """One row for each encoded Message, in order."""
        return cls.of_blob(b"".join(records))

    @classmethod
    def of_blob(cls, blob: bytes) -> "Table":
        """One row for each message, in order. Other records are passed over."""
        return cls._reading(blob, lambda starts: keyword_hashes(blob, starts))

    @classmethod
    def of_columnar(cls, stored: Columnar, wanted: NDArray[np.bool_]) -> "Table":
        """The same table as that of the wanted rows' records, made sooner."""
        if not len(rows := np.flatnonzero(wanted)):
            return cls.of([])
        blob = stored.records(wanted)
        return cls._reading(blob, lambda starts: keyword_hashes_in(stored, np.where(starts < 0, -1, rows)))

    @classmethod
    def _reading(cls, blob: bytes, read_texts: Callable[[NDArray[np.int64]], Hashes]) -> "Table":
        names, user, id_, ts, room, places, store = Columns.of(blob)
        starts = store.starts[places]
        unread = beyond_rate(user, ts, id_, store.starts[places + 1] - starts, lambda row: store.record(places[row]))
        starts[unread] = -1
        words, word_starts, text = read_texts(starts)
        text[unread] = UNREAD
        return cls(names, user, id_, ts, room, text, word_starts, words, places, [store])

    @classmethod
    def without_words(cls, blob: bytes) -> "Table":
        """For a reader that counts messages and does not analyse them."""
        names, user, id_, ts, room, places, store = Columns.of(blob)
        text, word_starts = np.zeros(len(ts), np.uint64), np.zeros(len(ts) + 1, np.int64)
        return cls(names, user, id_, ts, room, text, word_starts, text[:0], places, [store])

    @classmethod
    def concat(cls, tables: Sequence["Table"]) -> "Table":
        """The rows of each table in turn."""
        if len(tables) == 1:
            return tables[0]
        stack = Stack(tables)
        return stack.take(np.ones(len(stack.user), np.bool_)).within_rate()

    @cached_property
    def sizes(self) -> NDArray[np.int32]:
        """The bytes of each row's record."""
        sizes = [np.diff(store.starts).astype(np.int32) for store in self.stores]
        return np.concatenate(sizes).take(_offsets(list(map(len, sizes)))[self.places // _STORE] + self.places % _STORE)

    def within_rate(self, sizes: NDArray[np.int32] | None = None) -> "Table":
        """With keywords for just the rows within their user's rate here, whatever tables the rows came from."""
        size = self.sizes if sizes is None else sizes
        beyond, was_beyond = np.zeros(len(self), np.bool_), self.text == UNREAD
        beyond[beyond_rate(self.user, self.ts, self.id, size, self.record)] = True
        if np.array_equal(beyond, was_beyond):
            return self
        lengths, text, back = np.diff(self.word_starts), np.where(beyond, UNREAD, self.text), was_beyond & ~beyond
        kept = self.words[np.repeat(~beyond, lengths)]
        gained, starts, text[back] = _read(self.records(np.flatnonzero(back)))
        lengths[beyond], lengths[back] = 0, np.diff(starts)
        words, is_gained = np.empty(lengths.sum(), np.uint64), np.repeat(back, lengths)
        words[is_gained], words[~is_gained] = gained, kept
        return replace(self, text=text, word_starts=_offsets(lengths), words=words)

    def first_words(self) -> NDArray[np.uint64]:
        """Each row's first keyword, or 0 if its text has none. It also reads those beyond their name's rate."""
        first, unread = _first_words(self.words, self.word_starts), np.flatnonzero(self.text == UNREAD)
        for rows in np.split(unread, range(_ROWS_IN_CACHE, len(unread), _ROWS_IN_CACHE)):
            first[rows] = _first_words(*_read(self.records(rows))[:2])
        return first

    @cached_property
    def within_caps(self) -> NDArray[np.bool_]:
        """Which rows the detector sees. The table must hold all of each person's rows."""
        keep, order = self.text != UNREAD, (self.id, self.room, self.ts, self.text)
        keep[beyond_share(self.user, self.ts, order, np.diff(self.word_starts), keep, self.record)] = False
        return np.asarray(keep)

    def take(self, rows: NDArray[Any] | Sequence[int]) -> "Table":
        """The rows with these numbers, or where this mask is true. Names that are left with no row are dropped."""
        rows = np.asarray(rows) if len(rows) else np.empty(0, np.intp)
        if rows.dtype == np.bool_ and len(rows) == len(self) and rows.all():
            return self
        lengths = np.diff(self.word_starts)[rows]
        word_starts = _offsets(lengths)
        words = np.empty(word_starts[-1], np.uint64)
        spans.copy(self.words, self.word_starts[:-1][rows], lengths, _WHOLE, b"", words)
        names, user = _in_use(self.names, self.user[rows])
        return Table(
            names=names,
            user=user,
            id=self.id[rows],
            ts=self.ts[rows],
            room=self.room[rows],
            text=self.text[rows],
            word_starts=word_starts,
            words=words,
            places=self.places[rows],
            stores=self.stores,
        )

    def is_of(self, people: Set[str]) -> NDArray[np.bool_]:
        """Which rows are these people's."""
        return np.array([name in people for name in self.names], np.bool_)[self.user]

    def compacted(self) -> "Table":
        """The same rows, which keep no other records in memory. Where those are few, it is not worth a copy."""
        if sum(len(store.digests) for store in self.stores) <= 2 * len(self):
            return self
        order = np.argsort(self.places)
        store = Columns.of(blob_at(self.stores, self.places[order])).store
        return replace(self, places=np.argsort(order), stores=[store])

    def record(self, row: int) -> bytes:
        store, number = divmod(int(self.places[row]), _STORE)
        return self.stores[store].record(number)

    def records(self, rows: NDArray[np.intp]) -> list[bytes]:
        """`record` of each row."""
        return records_at(self.stores, self.places[rows])

    def decoded(self, rows: NDArray[np.intp]) -> Iterator[Message]:
        """Each row's record as it was saved. Only a few are in memory at a time."""
        blocks = np.split(self.places[rows], range(_ROWS_IN_CACHE, len(rows), _ROWS_IN_CACHE))
        return chain.from_iterable(decode_messages(blob_at(self.stores, each), len(each)) for each in blocks)

    def sent_as(self) -> dict[str, set[str]]:
        """The ids that each name's rows were sent under. It leaves out a name whose only id is the name itself."""
        hashes = np.frombuffer(
            b"".join(blobs.sent_as_hashes(blob_at(self.stores, e)) for e in self._blocks()), np.uint64
        )
        rows = np.flatnonzero(np.isin(self.user, self.user[hashes != stable_hashes(self.names)[self.user]]))
        rows = rows[np.unique(mixed(hashes[rows]) + self.user[rows].astype(np.uint64), return_index=True)[1]]
        ids = defaultdict[str, set[str]](set)
        for user, record in zip(self.user[rows].tolist(), self.records(rows), strict=True):
            ids[self.names[user]].add(decode_message(record).sent_as)
        return dict(ids)

    def facts(self) -> FactColumns:
        """Of every row. Copies may differ in them, so a message's are those of all its rows before counting."""
        return self._facts

    @cached_property
    def _facts(self) -> FactColumns:
        parts = [FactColumns.of(blob_at(self.stores, places)) for places in self._blocks()]
        return FactColumns.joined(e._replace(row=e.row + block * _ROWS_IN_CACHE) for block, e in enumerate(parts))

    def summary(self, rows: NDArray[np.intp] | None = None) -> RowSummary:
        """Of these rows' sightings, or of every row's. It reads no record."""
        return self._summary if rows is None else RowSummary.of(digests_at(self.stores, self.places[rows]))

    @cached_property
    def _summary(self) -> RowSummary:
        return RowSummary.joined([RowSummary.of(digests_at(self.stores, self.places))])

    def sightings(self, rows: NDArray[np.intp]) -> Sightings:
        return Sightings.of_blob(blob_at(self.stores, self.places[rows]))

    def relay_counts(self, rows: NDArray[np.intp]) -> RelayCounts:
        """The marks of these distinct rows' relays, and how many sightings each has in them."""
        if 2 * len(rows) <= len(self):
            return Located(self.stores, self.places[rows]).relay_counts()
        (marks, counts), (others, less) = (
            self._relay_counts,
            Located(self.stores, np.delete(self.places, rows)).relay_counts(),
        )
        (counts := counts.copy())[np.searchsorted(marks, others)] -= less
        return marks[counts > 0], counts[counts > 0]

    @cached_property
    def _relay_counts(self) -> RelayCounts:
        return relay_counts(blob_at(self.stores, places) for places in self._blocks())

    def alike_in_relays(self, rows: NDArray[np.intp]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
        """For each set of relays that some of these rows have, a row with that set, and how many of them have it."""
        examples, kinds = self._relay_sets
        counts = np.bincount(kinds.take(rows), minlength=len(examples))
        return examples[counts > 0], counts[counts > 0]

    @cached_property
    def _relay_sets(self) -> tuple[NDArray[np.intp], NDArray[np.int32]]:
        blocks = (Located(self.stores, places).sightings() for places in self._blocks())
        order, hashes = in_order(
            np.concatenate([np.add.reduceat(mixed(e.mark.astype(np.uint64) + 1), e.starts[:-1]) for e in blocks])
        )
        is_first, kinds = firsts(hashes), np.empty(len(self), np.int32)
        kinds[order] = np.cumsum(is_first) - 1
        return order[is_first], kinds

    def _blocks(self) -> list[NDArray[np.int64]]:
        return np.split(self.places, range(_ROWS_IN_CACHE, len(self), _ROWS_IN_CACHE))

    def message(self, row: int) -> Message:
        """The saved record, under the name that spoke, at the row's time."""
        message, ts = decode_message(self.record(row)), self.ts.item(row)
        return message if message.ts == ts else msgspec.structs.replace(message, ts=ts)

    def __len__(self) -> int:
        return len(self.ts)

    @property
    def nbytes(self) -> int:
        """The memory that this table keeps alive."""
        arrays: list[NDArray[Any]] = [self.user, self.id, self.ts, self.room, self.text, self.word_starts, self.words]
        stored = sum(len(data) + starts.nbytes + digests.nbytes for data, starts, digests in self.stores)
        return sum(array.nbytes for array in [*arrays, self.places]) + stored + _NAME_BYTES * len(self.names)


class Numbering:
    """A number for each name. It remembers those of each table's rows, for a process that stacks them again."""

    def __init__(self) -> None:
        self.numbers: dict[str, int] = defaultdict(count().__next__)
        self._rows: dict[int, tuple[NDArray[np.int32], NDArray[np.int32]]] = {}
        self._used, self._hashes = set[int](), stable_hashes(())

    @property
    def hashes(self) -> NDArray[np.uint64]:
        """Of the names, by number."""
        self._hashes = np.append(self._hashes, stable_hashes(islice(self.numbers, len(self._hashes), None)))
        return self._hashes

    def of_names(self, names: list[str]) -> NDArray[np.int32]:
        """A new name gets the next one."""
        return np.fromiter(map(self.numbers.__getitem__, names), np.int32, len(names))

    def of_rows(self, names: list[str], user: NDArray[np.int32]) -> NDArray[np.int32]:
        if id(user) not in self._rows:
            self._rows[id(user)] = user, self.of_names(names)[user]
        self._used.add(id(user))
        return self._rows[id(user)][1]

    def sweep(self) -> None:
        """Forgets the tables that have not been used since the last sweep, and everything once most names have gone."""
        self._rows, self._used = {key: self._rows[key] for key in self._used}, set()
        in_use = np.zeros(len(self.numbers), np.bool_)
        for _, numbers in self._rows.values():
            in_use[numbers] = True
        if 2 * np.count_nonzero(in_use) < len(in_use):
            self.numbers, self._rows, self._hashes = defaultdict(count().__next__), {}, stable_hashes(())


class Stack:
    """Tables end to end, with their names numbered as one. No other column is copied until it is asked for."""

    def __init__(self, tables: Sequence[Table], numbering: Numbering | None = None) -> None:
        self._tables: list[Table] = []
        self._bounds = [0]
        self.numbering = numbering or Numbering()
        self.numbers, self.numbered = self.numbering.numbers, self.numbering.of_names
        self.user = np.empty(0, np.int32)
        self.extend([table for table in tables if len(table)] or [Table.of([])])

    def extend(self, tables: Sequence[Table], people: NDArray[np.int32] | None = None) -> None:
        """`people` are the new rows' numbers, if not those of the names that spoke."""
        new = [self.numbering.of_rows(table.names, table.user) for table in tables] if people is None else [people]
        self.user = np.concatenate([self.user, *new])
        for table in tables:
            self._tables.append(table)
            self._bounds.append(self._bounds[-1] + len(table))

    def copy(self) -> "Stack":
        """It can be extended, and leave this one as it is."""
        other = copy.copy(self)
        other._tables, other._bounds = [*self._tables], [*self._bounds]
        return other

    def each(self, value: Callable[[Table], NDArray[Any]]) -> NDArray[Any]:
        """Joins a value for each row."""
        return np.concatenate([value(table) for table in self._tables])

    def at(self, column: str, rows: NDArray[np.intp]) -> NDArray[Any]:
        """A column's values in these rows, which must ascend."""
        return np.concatenate([getattr(table, column)[own] for table, own in self._split(rows)])

    def records(self, rows: NDArray[np.intp]) -> list[bytes]:
        """The saved records of these rows, which must ascend."""
        return list(self.each_record(rows))

    def each_record(self, rows: NDArray[np.intp]) -> Iterator[bytes]:
        """The same, but only one is in memory at a time."""
        return chain.from_iterable(_each_record(table.stores, table.places[own]) for table, own in self._split(rows))

    def located(self, rows: NDArray[np.intp]) -> Located:
        """These rows must ascend."""
        return Located.joined(Located(table.stores, table.places[own]) for table, own in self._split(rows))

    def summary(self, rows: NDArray[np.intp] | None = None) -> RowSummary:
        """Of these rows, which must ascend, or of all."""
        parts = (
            [t.summary() for t in self._tables] if rows is None else [t.summary(own) for t, own in self._split(rows)]
        )
        return RowSummary.joined(parts)

    def facts(self) -> FactColumns:
        """Of every row. Each table's records are read only once, however often it is stacked."""
        each = zip(map(Table.facts, self._tables), self._bounds, strict=False)
        return FactColumns.joined(facts._replace(row=facts.row + first) for facts, first in each)

    def sightings(self, rows: NDArray[np.intp]) -> Sightings:
        """Of these rows, which must ascend."""
        return Sightings.of(list(self._blobs(rows)))

    def alike_in_relays(self, rows: NDArray[np.intp]) -> Iterator[tuple[Sightings, NDArray[np.intp]]]:
        """As each table's, for rows that ascend. Only the marks of the sightings stand for those of the rows."""
        for table, own in self._split(rows):
            if len(own):
                examples, counts = table.alike_in_relays(own) if 8 * len(own) > len(table) else (own, np.ones_like(own))
                yield table.sightings(examples), counts

    def relay_counts(self, rows: NDArray[np.intp]) -> RelayCounts:
        """As a table's, for rows that ascend."""
        first, *rest = (table.relay_counts(own) for table, own in self._split(rows))
        return summed_by_mark(*map(np.concatenate, zip(first, *rest, strict=True))) if rest else first

    def _blobs(self, rows: NDArray[np.intp]) -> Iterator[bytes]:
        return (blob_at(table.stores, table.places[own]) for table, own in self._split(rows))

    def _split(self, rows: NDArray[np.intp]) -> Iterator[tuple[Table, NDArray[np.intp]]]:
        return ((self._tables[number], own) for number, own in by_part(rows, self._bounds))

    def take(self, keep: NDArray[np.bool_]) -> Table:
        """The rows where the mask is true. Each column is written once, a run of neighbouring rows at a time."""
        edges = [
            np.flatnonzero(np.diff(mask, prepend=False, append=False)) for mask in np.split(keep, self._bounds[1:-1])
        ]
        parts, size = list(zip(self._tables, edges, strict=True)), int(np.count_nonzero(keep))
        id_, room, text = (np.empty(size, np.uint64) for _ in range(3))
        ts, places, word_starts = np.empty(size), np.empty(size, np.int64), np.zeros(size + 1, np.int64)
        words = np.empty(sum(int(np.diff(table.word_starts[own])[::2].sum()) for table, own in parts), np.uint64)
        stores: list[RecordStore] = []
        here = slice(0, 0)
        for table, own in parts:
            starts, lengths = own[::2].copy(), np.diff(own)[::2].copy()
            here = slice(here.stop, here.stop + int(lengths.sum()))
            ends, first_word = word_starts[1:], word_starts[here.start]
            sources = table.id, table.ts, table.room, table.text, table.places, table.word_starts[1:]
            for column, source in zip((id_, ts, room, text, places, ends), sources, strict=True):
                spans.copy(np.ascontiguousarray(source), starts, lengths, _WHOLE, b"", column[here])
            places[here] += len(stores) * _STORE
            stores += table.stores
            begins, counts = table.word_starts[starts], np.diff(table.word_starts[own])[::2].copy()
            ends[here] += np.repeat(first_word + _offsets(counts)[:-1] - begins, lengths)
            spans.copy(table.words, begins, counts, _WHOLE, b"", words[first_word : word_starts[here.stop]])
        names, user = _in_use(list(self.numbers), self.user[keep])
        return Table(names, user, id_, ts, room, text, word_starts, words, places, stores)


def by_part(rows: NDArray[np.intp], bounds: list[int]) -> Iterator[tuple[int, NDArray[np.intp]]]:
    """Each part between the `bounds` that has any of the ascending rows, or else the first, with its own."""
    cuts = np.searchsorted(rows, bounds)
    for number in np.flatnonzero(cuts[1:] > cuts[:-1]).tolist() or [0]:
        yield number, rows[cuts[number] : cuts[number + 1]] - bounds[number]


def _read(records: Sequence[bytes]) -> tuple[NDArray[np.uint64], NDArray[np.int64], NDArray[np.uint64]]:
    """`words`, `word_starts` and `text` for these messages, at any rate."""
    return keyword_hashes(b"".join(records), _offsets(list(map(len, records)))[:-1])


def _first_words(words: NDArray[np.uint64], starts: NDArray[np.int64]) -> NDArray[np.uint64]:
    return np.asarray(np.append(words, np.uint64(0))[starts[:-1]] * (np.diff(starts) > 0))


def _in_use(names: list[str], user: NDArray[np.int32]) -> tuple[list[str], NDArray[np.int32]]:
    used = np.zeros(len(names), np.bool_)
    used[user] = True
    if used.all():
        return names, user
    return list(compress(names, used.tolist())), (np.cumsum(used, dtype=np.int32) - 1)[user]


def _offsets(lengths: NDArray[Any] | list[int]) -> NDArray[np.int64]:
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, dtype=np.int64, out=offsets[1:])
    return offsets
