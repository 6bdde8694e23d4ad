"""Messages as columns, which is how the analysis reads them."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import chain, count
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.records.bulk import keyword_hashes
from shoal.records.record import Message, mixed, stable_hashes

_decode = msgspec.msgpack.Decoder(Message).decode
_BATCH = 1024  # messages held as Python objects at once: few enough to stay in the CPU's cache
_NAME_BYTES = 72  # a short string and its place in a list

# Where a row's record is: which of the table's stores, and which bytes of it.
_PLACE = np.dtype([("store", np.uint32), ("size", np.uint32), ("start", np.int64)])


@dataclass(frozen=True, eq=False, repr=False)
class Table:
    """Never changed once made, so tables share arrays freely. The order of rows and of `names` means nothing.

    `names` are distinct and each has a row; `user` indexes them. `id`, `room` and `words` are stable hashes.
    Row r's keywords are `words[word_starts[r] : word_starts[r + 1]]`, and `text` hashes that sequence (0 if empty).
    """

    names: list[str]
    user: NDArray[np.int32]
    id: NDArray[np.uint64]
    ts: NDArray[np.float64]
    room: NDArray[np.uint64]
    text: NDArray[np.uint64]
    word_starts: NDArray[np.int64]
    words: NDArray[np.uint64]
    places: NDArray[np.void]
    stores: list[NDArray[np.uint8]]

    @classmethod
    def of(cls, records: Sequence[bytes]) -> "Table":
        """One row for each encoded Message, in order."""
        numbers: dict[str, int] = defaultdict(count().__next__)
        batches = [_columns(records[first : first + _BATCH], numbers) for first in range(0, len(records) or 1, _BATCH)]
        user, id_, ts, room, text, lengths, words = map(np.concatenate, zip(*batches, strict=True))
        places = np.zeros(len(records), _PLACE)
        places["size"] = np.fromiter(map(len, records), np.uint32, len(records))
        places["start"] = _offsets(places["size"])[:-1]
        store = np.frombuffer(b"".join(records), np.uint8)
        return cls(list(numbers), user, id_, ts, room, text, _offsets(lengths), words, places, [store])

    @classmethod
    def concat(cls, tables: Sequence["Table"]) -> "Table":
        """The rows of each table in turn."""
        tables = [table for table in tables if len(table)]
        if len(tables) <= 1:
            return tables[0] if tables else cls.of([])
        names, numbers = _numbered(list(chain.from_iterable(table.names for table in tables)))
        first_names = _offsets([len(table.names) for table in tables])
        places = np.concatenate([table.places for table in tables])
        first_stores = _offsets([len(table.stores) for table in tables])[:-1].astype(np.uint32)
        places["store"] += np.repeat(first_stores, [len(table) for table in tables])
        return cls(
            names=names,
            user=np.concatenate([numbers[first:][t.user] for first, t in zip(first_names, tables, strict=False)]),
            id=np.concatenate([table.id for table in tables]),
            ts=np.concatenate([table.ts for table in tables]),
            room=np.concatenate([table.room for table in tables]),
            text=np.concatenate([table.text for table in tables]),
            word_starts=_offsets(np.concatenate([np.diff(table.word_starts) for table in tables])),
            words=np.concatenate([table.words for table in tables]),
            places=places,
            stores=[store for table in tables for store in table.stores],
        )

    def take(self, rows: NDArray[Any] | Sequence[int]) -> "Table":
        """The rows with these numbers, or where this mask is true. Names that are left with no row are dropped."""
        rows = np.asarray(rows) if len(rows) else np.empty(0, np.intp)
        if rows.dtype == np.bool_ and rows.all():
            return self
        lengths = np.diff(self.word_starts)
        word_starts = _offsets(lengths[rows])
        if rows.dtype == np.bool_:
            words = self.words[np.repeat(rows, lengths)]
        else:
            shifts = np.repeat(self.word_starts[:-1][rows] - word_starts[:-1], lengths[rows])
            words = self.words[shifts + np.arange(len(shifts))]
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

    def renamed(self, rows: Sequence[int], people: list[str]) -> "Table":
        """The same rows, with row `rows[i]` given to `people[i]`. The saved records keep the names that spoke."""
        if not people:
            return self
        names, numbers = _numbered(self.names + people)
        user = self.user.copy()
        user[np.asarray(rows)] = numbers[len(self.names) :]
        names, user = _in_use(names, user)
        return replace(self, names=names, user=user)

    def record(self, row: int) -> bytes:
        store, size, start = self.places[row].item()
        return bytes(self.stores[store][start : start + size].data)

    def message(self, row: int) -> Message:
        """The saved record, under the name that spoke."""
        return _decode(self.record(row))

    def __len__(self) -> int:
        return len(self.ts)

    @property
    def nbytes(self) -> int:
        """The memory that this table keeps alive."""
        arrays: list[NDArray[Any]] = [self.user, self.id, self.ts, self.room, self.text, self.word_starts, self.words]
        return sum(array.nbytes for array in [*arrays, self.places, *self.stores]) + _NAME_BYTES * len(self.names)


def _columns(records: Sequence[bytes], numbers: dict[str, int]) -> tuple[NDArray[Any], ...]:
    """user, id, ts, room, text, each row's count of keywords, and words. `numbers` gives a new name the next one."""
    messages = list(map(_decode, records))
    words, lengths = keyword_hashes([message.text for message in messages])
    return (
        np.fromiter([numbers[message.user] for message in messages], np.int32, len(messages)),
        stable_hashes([message.id for message in messages]),
        np.fromiter([message.ts for message in messages], np.float64, len(messages)),
        stable_hashes([message.room for message in messages]),
        _sequence_hashes(words, lengths),
        lengths,
        words,
    )


def _sequence_hashes(words: NDArray[np.uint64], lengths: NDArray[np.int64]) -> NDArray[np.uint64]:
    """For each run of words, the sum of each word mixed with its position in the run."""
    starts = _offsets(lengths)
    positions = (np.arange(len(words)) - np.repeat(starts[:-1], lengths)).view(np.uint64)
    sums = np.zeros(len(words) + 1, np.uint64)
    np.cumsum(mixed(words + mixed(positions)), out=sums[1:])
    return np.diff(sums[starts])


def _numbered(names: list[str]) -> tuple[list[str], NDArray[np.int32]]:
    """The distinct names in order of first use, and each given name's place among them."""
    numbers: dict[str, int] = defaultdict(count().__next__)
    places = np.fromiter(map(numbers.__getitem__, names), np.int32, len(names))
    return list(numbers), places


def _in_use(names: list[str], user: NDArray[np.int32]) -> tuple[list[str], NDArray[np.int32]]:
    used = np.zeros(len(names), np.bool_)
    used[user] = True
    if used.all():
        return names, user
    return [names[number] for number in np.flatnonzero(used).tolist()], (np.cumsum(used, dtype=np.int32) - 1)[user]


def _offsets(lengths: NDArray[Any] | list[int]) -> NDArray[np.int64]:
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, dtype=np.int64, out=offsets[1:])
    return offsets
