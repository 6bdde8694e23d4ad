"""A block of the row index: one lane's counted messages of some slots, with the rows that have each term. No I/O.

A row has a message's key, time, name and room, and no text. A saved record of the block's time that no such row stands
for, such as a cut copy, has a row too, which is not `COUNTED`. So the rows show just what a scan of the records would.
A term with many rows also has its counts ready, so a search of many messages reads next to none of their rows.

The file's sections are a header, three dictionaries, the pages' first keys, the pages of rows, the buckets of terms,
and three for each frequent term. Rows are in the order of their keys.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from enum import IntEnum
from functools import cache
from itertools import count, pairwise
from operator import attrgetter
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import counts_of, distinct, firsts, matches, ranges, runs
from shoal.collectives.team import Team
from shoal.identity.clocks import AGREE_S, KnownClocks
from shoal.identity.copies import Rows
from shoal.identity.people import counted
from shoal.native import joining, splitting
from shoal.reading.objects import SavedMessages, Sought, WantedKeys
from shoal.records.hosts import enclosing
from shoal.records.keyword_columns import keyword_hashes
from shoal.records.keywords import END_OF_RUN, tokens_of
from shoal.records.phrases import clues_to, letter_pairs
from shoal.records.question import Question
from shoal.records.record import mixed, stable_hash, stable_hashes
from shoal.records.spelling import nick_and_spelling
from shoal.records.table import Table
from shoal.records.typed_terms import readings_of
from shoal.refresh.work.scope import Scope
from shoal.windows.seal.contents import stamps_beside
from shoal.windows.segments.terms import Numbers, keys_of
from shoal.windows.settings import Settings

T = TypeVar("T")

PAGE_ROWS, BUCKET_POSTINGS = 128, 2048
LEAST_SUMMED_ROWS = 1 << 16  # of a block. In a smaller one, any term's rows are soon read
FREQUENT, MOST_BUSIEST, SUMMED_BIN_S = 32, 32, 60

COUNTED = np.uint64(1 << 63)
ODD = np.uint64(1 << 62)
"""Its copies differ, one of them is not counted here, or only wrong clocks saw it. So it may count otherwise."""
KEY_BITS = np.uint64((1 << 48) - 1)

HEADER, _NAMES, _NICKS, _ROOMS, _FIRST_KEYS, _PAGES = range(6)

ReadSections = Callable[[Sequence[int]], Sequence[bytes]]


class TermKind(IntEnum):
    """A word is any token, a pair of letters, or a site or a link that encloses one of the text's."""

    EVERY_ROW = 0
    WORD = 1
    NAME = 2
    ROOM = 3
    TAG = 4

    def terms(self, hashes: Iterable[int] | Numbers) -> Numbers:
        return mixed(mixed(hashes if isinstance(hashes, np.ndarray) else np.fromiter(hashes, np.uint64)) + self.value)


class Lookup(NamedTuple):
    """The rows that have a term of each of the `clauses`. Unless it `is_exact`, only their texts show which match."""

    clauses: list[Numbers]
    is_exact: bool

    @classmethod
    def of(cls, sought: Sought) -> "Lookup":
        clauses, is_exact = list[Numbers](), True
        for phrase in sought.phrases:
            first, *others = readings_of(phrase)
            is_exact &= (is_one_token := not others and len(first.tokens) == 1)
            clauses += map(TermKind.WORD.terms, [first.tokens] if is_one_token else map(set, clues_to(phrase)))
        clauses += [] if sought.names is None else [TermKind.NAME.terms(stable_hashes(sought.names))]
        clauses += [] if sought.room is None else [TermKind.ROOM.terms([stable_hash(sought.room)])]
        clauses += [] if sought.tag is None else [TermKind.TAG.terms([stable_hash(sought.tag)])]
        return cls(clauses or [TermKind.EVERY_ROW.terms([0])], is_exact)

    @property
    def is_one_term(self) -> bool:
        return self.is_exact and sum(map(len, self.clauses)) == 1


class Layout(msgspec.Struct, frozen=True, array_like=True):
    """A speaker is a name with the nick that it showed. Each row numbers its speaker and its room in so many bytes."""

    rows: int
    buckets: int
    number_bytes: int

    @property
    def row(self) -> np.dtype[np.void]:
        return _row_type(self.number_bytes)

    @property
    def pages(self) -> range:
        return range(_PAGES, self.first_bucket)

    @property
    def first_bucket(self) -> int:
        return _PAGES - (-self.rows // PAGE_ROWS)

    def bucket_of(self, terms: Numbers) -> Numbers:
        return (terms >> np.uint64(32)) * np.uint64(self.buckets) >> np.uint64(32)

    def by_bucket(self, terms: Numbers) -> dict[int, Numbers]:
        """The distinct terms in order, by the number of their section."""
        if len(terms) == 1:
            return {self.first_bucket + self.bucket_of(terms).item(): terms}
        buckets, starts = np.unique(self.first_bucket + self.bucket_of(terms := np.unique(terms)), return_index=True)
        return dict(zip(buckets.tolist(), np.split(terms, starts[1:]), strict=False))


@cache
def _row_type(number_bytes: int) -> np.dtype[np.void]:
    number = f"<u{number_bytes}"
    return np.dtype([("key", "<u8"), ("ts", "<f8"), ("speaker", number), ("room", number)])


_Column = tuple[bytes, bytes]


class _Bucket(msgspec.Struct, array_like=True):
    """Terms in order, with how many rows each has. The `gaps` between the rows of each follow one another.

    A term that has `sections` of its own has its gaps in the first of those instead. The second has its `Summed`,
    and the third the gaps between the `ODD` rows, which that leaves out.
    """

    terms: bytes
    counts: _Column
    gaps: _Column
    sections: dict[int, int]


class Summed(msgspec.Struct, array_like=True):
    """A term's counted rows: how many are in each bin of time, and how many the busiest speakers and rooms have."""

    bins: dict[int, int]
    speakers: dict[int, int]
    rooms: dict[int, int]
    is_capped: bool


class Postings(NamedTuple):
    """A term's rows in one block: at hand, or else in a `section`."""

    count: int  # type: ignore[assignment]
    rows: Rows | None = None
    section: int = 0

    @property
    def unsummed(self) -> "Postings":
        return Postings(0, section=self.section + 2)


class IndexBlock:
    """Reads one block's sections."""

    def __init__(self, layout: Layout, read: ReadSections) -> None:
        self._layout, self._read_sections = self.source = layout, read

    def _read(self, numbers: Sequence[int]) -> Sequence[bytes]:
        return self._read_sections(numbers)

    def postings(self, lookup: Lookup) -> list[list[Postings]]:
        """For each clause, those of its terms that the block has. It is empty if some clause has none."""
        found = list[list[Postings]]()
        for terms in lookup.clauses:
            buckets = self._layout.by_bucket(terms)
            both = zip(self._read(list(buckets)), buckets.values(), strict=True)
            found.append([each for section, some in both for each in _postings_in(section, some)])
            if not found[-1]:
                return []
        return found

    def summed(self, postings: Postings) -> Summed:
        return msgspec.msgpack.decode(self._read([postings.section + 1])[0], type=Summed)

    def rows_with(self, postings: Sequence[list[Postings]]) -> NDArray[np.void]:
        def numbers(own: Postings) -> Rows:
            if own.rows is None:
                return np.cumsum(_numbers(msgspec.msgpack.decode(self._read([own.section])[0], type=_Column)))
            return own.rows

        either = [
            distinct(np.concatenate([*map(numbers, some)])) if some[1:] else numbers(some[0]) for some in postings
        ]
        wanted, *others = sorted(either, key=len)
        for other in others:
            wanted = wanted[matches(other, wanted)[1]]
        return self._rows_at(wanted)

    def _rows_at(self, wanted: Rows) -> NDArray[np.void]:
        pages = wanted // PAGE_ROWS
        is_first = firsts(pages)
        places: Rows = (np.cumsum(is_first) - 1) * PAGE_ROWS + wanted % PAGE_ROWS
        return self._pages(pages[is_first]).take(places)

    def rows_under(self, wanted: WantedKeys) -> NDArray[np.void]:
        edges = np.append(np.frombuffer(self._read([_FIRST_KEYS])[0], np.uint64), KEY_BITS)
        has_any = wanted.keys.searchsorted(edges[:-1]) < wanted.keys.searchsorted(edges[1:], "right")
        rows = self._pages(np.flatnonzero(has_any))
        return rows.compress(wanted.has(rows["key"] & KEY_BITS))

    def _pages(self, numbers: Rows) -> NDArray[np.void]:
        return np.frombuffer(b"".join(self._read((numbers + _PAGES).tolist())), self._layout.row)

    def names(self, speakers: Iterable[int]) -> list[str]:
        return self._strings(_NAMES, speakers)

    def nicks(self, speakers: Iterable[int]) -> list[str]:
        return self._strings(_NICKS, speakers)

    def rooms(self, numbers: Iterable[int]) -> list[str]:
        return self._strings(_ROOMS, numbers)

    def _strings(self, section: int, numbers: Iterable[int]) -> list[str]:
        starts = memoryview(data := self._read([section])[0])[: int.from_bytes(data[:4], "little")].cast("I")
        return [data[starts[number] : starts[number + 1]].decode() for number in numbers]


def _postings_in(section: bytes, wanted: Numbers) -> list[Postings]:
    """Of those of these terms that the bucket has."""
    bucket = msgspec.msgpack.decode(section, type=_Bucket)
    terms = np.frombuffer(bucket.terms, np.uint64)
    places = terms.searchsorted(wanted)
    if not len(terms) or not len(places := places[terms.take(places, mode="clip") == wanted]):
        return []
    counts, gaps = _numbers(bucket.counts), cache(lambda: _numbers(bucket.gaps))
    (inline := counts.copy())[list(bucket.sections)] = 0
    ends = np.cumsum(inline)
    return [
        Postings(count, section=bucket.sections[place])
        if place in bucket.sections
        else Postings(count, gaps()[end - count : end].cumsum())
        for place, count, end in zip(places.tolist(), counts[places].tolist(), ends[places].tolist(), strict=True)
    ]


def _numbers(column: _Column) -> NDArray[np.int64]:
    symbols = zstandard.decompress(column[0])
    joining.numbers(symbols, column[1], numbers := np.empty(len(symbols), np.int64))
    return numbers


def sections_of(
    own: Sequence[SavedMessages], others: Sequence[SavedMessages], scope: Scope, settings: Settings
) -> tuple[Layout, list[bytes]]:
    """All but the header. The range's messages are in the `own` objects, and may have copies in the others."""
    keys = WantedKeys(np.concatenate([np.empty(0, np.uint64), *(_own_keys(each, scope) for each in own)]))
    afresh = (SavedMessages(each.stored) for each in (*own, *others))  # so that only one is unpacked at a time
    blob = b"".join(each.records(keys.has(each.keys)) for each in afresh)
    saved = Table.without_words(blob)
    rows = _Rows(saved, scope, settings)
    terms, numbers = _terms(rows)
    starts, counts = runs(terms)
    gaps = np.diff(numbers, prepend=0)
    gaps[starts] = numbers[starts]
    is_frequent = (counts >= FREQUENT) & (len(rows.keys) >= LEAST_SUMMED_ROWS)
    number_bytes = 2 if max(len(rows.speakers), len(rows.rooms)) <= 1 << 16 else 4
    layout = Layout(len(rows.keys), 1 + int(counts[~is_frequent].sum()) // BUCKET_POSTINGS, number_bytes)
    table = np.rec.fromarrays([rows.keys, rows.ts, rows.speaker, rows.room], layout.row)
    compress = zstandard.ZstdCompressor(1).compress

    def column(values: Array) -> _Column:
        symbols, bits = splitting.numbers(values.astype(np.uint64))
        return compress(symbols), bits

    buckets, frequent = list[bytes](), list[bytes]()
    names = set(TermKind.NAME.terms(stable_hashes(name for name, _ in rows.speakers)).tolist())
    edges = layout.bucket_of(terms[starts]).searchsorted(np.arange(layout.buckets + 1, dtype=np.uint64))
    for some in (slice(*each) for each in pairwise(edges.tolist())):
        sections, is_apart = dict[int, int](), is_frequent[some]
        for place in np.flatnonzero(is_apart).tolist():
            sections[place] = layout.first_bucket + layout.buckets + len(frequent)
            its = slice(first := starts[some][place], first + counts[some][place])
            summed = rows.summed(numbers[its], len(numbers) if terms.item(first) in names else MOST_BUSIEST)
            odd = np.diff(numbers[its][rows.keys[numbers[its]] & ODD > 0], prepend=0)
            frequent += map(msgspec.msgpack.encode, (column(gaps[its]), summed, column(odd)))
        inline = gaps[ranges(starts[some][~is_apart], counts[some][~is_apart])]
        bucket = _Bucket(terms[starts[some]].tobytes(), column(counts[some]), column(inline), sections)
        buckets.append(msgspec.msgpack.encode(bucket))
    strings = [name for name, _ in rows.speakers], [nick for _, nick in rows.speakers], rows.rooms
    pages = (table[first : first + PAGE_ROWS].tobytes() for first in range(0, len(table), PAGE_ROWS))
    first_keys = (rows.keys[::PAGE_ROWS] & KEY_BITS).tobytes()
    return layout, [*map(_dictionary, strings), first_keys, *pages, *buckets, *frequent]


def _own_keys(stored: SavedMessages, scope: Scope) -> Numbers:
    """Of its records that may count in the range. One from another time can only if a wrong clock may have seen it."""
    messages = SavedMessages(stored.stored)
    if len(own_times(scope)) == 1:
        return messages.keys
    saved = Table.without_words(messages.records(np.ones(len(messages.keys), np.bool_)))
    summary, seen = saved.summary(), saved.sightings(np.arange(len(saved)))
    may_count = (summary.last >= scope.start) & (saved.ts < scope.end) | summary.is_old | summary.is_unnamed
    taken_off = KnownClocks(tuple(each for each in scope.clocks if each.is_taken_off))
    may_count[seen.owner[taken_off.lists(seen.mark)]] = True
    return keys_of(saved.id, saved.room)[may_count]


def _dictionary(strings: list[str]) -> bytes:
    """Where each string starts and where the last ends, and then their letters."""
    spelt = [each.encode() for each in strings]
    return np.cumsum([4 * (len(spelt) + 1), *map(len, spelt)]).astype("<u4").tobytes() + b"".join(spelt)


def own_times(scope: Scope) -> list[tuple[float, float]]:
    """The times that a record may have and count in the scope's range, once a clock's error is taken off."""
    stamped = (each.stamps_for(scope.start, scope.end) for each in scope.clocks if each.is_taken_off)
    return [(scope.start, scope.end), *((since, until) for since, until in stamped if since < until)]


def _numbered(values: Iterable[T]) -> tuple[list[T], NDArray[np.int64]]:
    """The distinct values as they first come, and the number of each among those."""
    numbers = defaultdict[T, int](count().__next__)
    places = np.fromiter(map(numbers.__getitem__, values), np.int64)
    return list(numbers), places


class _Rows:
    """A block's, in order. Row r is the record `saved` has at `places[r]`. Each name is taken for a person."""

    def __init__(self, saved: Table, scope: Scope, settings: Settings) -> None:
        self.saved, question = saved, Question(scope.start, scope.end)
        nearby = scope.nearby(settings)._replace(stamps=stamps_beside(saved))
        table = counted([saved], [], question, settings.alias_life, Team.solo(), nearby).table
        messages = list(saved.decoded(np.arange(len(saved))))
        keys, summary = keys_of(saved.id, saved.room), saved.summary()
        texts = np.fromiter(map(hash, map(attrgetter("user", "text"), messages)), np.int64).view(np.uint64)
        real = self._saved_rows(table, keys)
        is_own = np.any([(summary.last >= since) & (saved.ts < until) for since, until in own_times(scope)], axis=0)
        alike = mixed(keys) + texts
        others = np.flatnonzero(is_own & ~WantedKeys(alike[real]).has(alike))
        others = others[np.unique(alike[others], return_index=True)[1]]
        order, self.keys = in_order(keys[chosen := np.append(real, others)])
        self.places, self.ts = chosen[order], np.append(table.ts, saved.ts[others])[order]
        self.keys[order < len(real)] |= COUNTED
        is_odd = self._are_odd(keys, texts, KnownClocks(scope.clocks)) | WantedKeys(keys[others]).has(keys)
        self.keys[is_odd[self.places]] |= ODD
        theirs = list(map(messages.__getitem__, self.places.tolist()))
        showings, showing = _numbered(map(attrgetter("user", "shown"), theirs))
        self.speakers, speaker = _numbered((user, nick_and_spelling(shown)[0]) for user, shown in showings)
        self.speaker = speaker[showing]
        self.rooms, self.room = _numbered(map(attrgetter("room"), theirs))
        tagged, tags = saved.facts().tags()  # a row also has those of the records that are alike
        order, ordered = in_order(alike[self.places])
        found, whose = matches(ordered, alike[tagged])
        self.tags, self.tagged = tags[whose], order[found]

    def _saved_rows(self, table: Table, keys: Numbers) -> Rows:
        """Counting may have brought a few records in from outside the range, to a store of their own."""
        saved = self.saved
        rows = saved.places.searchsorted(table.places)
        if len(added := np.flatnonzero(rows == len(saved))):
            near = np.flatnonzero(np.isin(keys, keys_of(table.id[added], table.room[added])))
            rows[added] = list(map(dict(zip(saved.records(near), near, strict=True)).__getitem__, table.records(added)))
        return rows

    def _are_odd(self, keys: Numbers, texts: Numbers, known: KnownClocks) -> NDArray[np.bool_]:
        """For each saved record, by all those under its key."""
        (order, ordered), summary = in_order(keys), self.saved.summary()
        starts, lengths = runs(ordered)
        errors = [0, *(error for each in known.table for error in (each.least, each.most))]
        spread = np.maximum.reduceat(summary.last[order], starts) - np.minimum.reduceat(self.saved.ts[order], starts)
        is_odd = np.minimum.reduceat(texts[order], starts) != np.maximum.reduceat(texts[order], starts)
        is_odd |= spread > max(errors) - min(errors) + 2 * AGREE_S
        may_be_alone = np.maximum.reduceat(summary.count[order], starts) <= 2 * known.relays
        (are_odd := np.empty(len(keys), np.bool_))[order] = np.repeat(is_odd, lengths)
        if len(few := np.sort(order[np.repeat(may_be_alone & ~is_odd, lengths)])):
            seen = self.saved.sightings(few)
            are_odd[few] = ~np.isin(keys[few], keys[few][seen.owner[~known.lists(seen.mark)]])
        return are_odd

    def summed(self, rows: Rows, most: int) -> Summed:
        rows = rows[self.keys[rows] & (COUNTED | ODD) == COUNTED]

        def busiest(column: Array, most: int) -> tuple[dict[int, int], bool]:
            numbers, counts = counts_of(column)
            kept = np.argsort(-counts, kind="stable")[:most] if len(numbers) > most else slice(None)
            return dict(zip(numbers[kept].tolist(), counts[kept].tolist(), strict=True)), len(numbers) > most

        bins, _ = busiest(self.ts[rows].astype(np.int64) // SUMMED_BIN_S * SUMMED_BIN_S, len(rows))
        (speakers, lacks_some), (rooms, lacks_any) = busiest(self.speaker[rows], most), busiest(self.room[rows], most)
        return Summed(bins, speakers, rooms, lacks_some or lacks_any)


def _terms(rows: _Rows) -> tuple[Numbers, Rows]:
    """Each term with each row that has it, in order."""
    (store,), every, addresses = rows.saved.stores, np.arange(len(rows.keys)), list[str]()
    words, word_starts, _ = keyword_hashes(store.data, store.starts[rows.saved.places[rows.places]], addresses)
    row_of = np.repeat(every, np.diff(word_starts))
    wider = {
        (tokens_of(each)[0], *own)
        for each in set(addresses)
        for own in map(tokens_of, enclosing(each))
        if len(own) == 1
    }
    links, enclosers = np.array(sorted(wider), np.uint64).reshape(-1, 2).T
    pairs, places = letter_pairs(words)
    found, linking = matches(np.ascontiguousarray(links), words)
    is_token, names = words != END_OF_RUN, stable_hashes(name for name, _ in rows.speakers)
    terms, numbers = map(
        np.concatenate,
        zip(
            (TermKind.WORD.terms(words[is_token]), row_of[is_token]),
            (TermKind.WORD.terms(pairs), row_of[places]),
            (TermKind.WORD.terms(enclosers[found]), row_of[linking]),
            (TermKind.NAME.terms(names)[rows.speaker], every),
            (TermKind.ROOM.terms(stable_hashes(rows.rooms))[rows.room], every),
            (TermKind.TAG.terms(rows.tags), rows.tagged),
            (TermKind.EVERY_ROW.terms([0]).repeat(len(every)), every),
            strict=True,
        ),
    )
    order, terms = in_order(terms)
    ranked = distinct((np.cumsum(is_first := firsts(terms)) - 1) << 32 | numbers[order])
    return terms[is_first][ranked >> 32], ranked & 0xFFFFFFFF
