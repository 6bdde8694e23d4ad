"""Equal rows in several files that have no ids and no rooms: one message exported twice, or one posted in each room?

Two exports of one room share many different texts over their common time. Two rooms share only what was posted to both.
A row's made id ends in its number among its equals, so a file that is sent again alone still counts nothing twice.
"""

import struct
from collections import Counter
from collections.abc import Iterator
from itertools import combinations

import msgspec
import numpy as np
import xxhash

from shoal.arrays import Array
from shoal.records.readers.waiting import HeldBack

SAME_ROOM = 0.2  # of the texts in their common time; logs from two sides of a netsplit may share only a part
_ROW = np.dtype([("file", "i8"), ("digest", "u8"), ("text", "u8"), ("ts", "f8")])


def made_id(digest: int, repeat: int) -> str:
    return f"{digest:016x}-{repeat}"


class FileOverlaps:
    """Each row goes out at once, and its equals in other files merge with it. `further` then makes up for those."""

    def __init__(self) -> None:
        self._sources, self._rows, self._lines = dict[str, int](), bytearray(), HeldBack[tuple[str, int, bytes]]()
        self.apart = self.once = 0

    def note(self, source: str, number: int, digest: int, ts: float, text: str, line: bytes) -> None:
        file = self._sources.setdefault(source, len(self._sources))
        self._rows += struct.pack("=qQQd", file, digest, xxhash.xxh3_64_intdigest(text.encode()), ts)
        self._lines.add((source, number, line))

    def further(self) -> Iterator[tuple[str, int, bytes]]:
        """The rows that are other messages than their equals, with further ids. Sets `apart` and `once`."""
        ids = dict(self._further_ids(np.frombuffer(bytes(self._rows), _ROW)))
        for row, (source, number, line) in enumerate(self._lines.taken()):
            if row in ids:
                record = msgspec.json.decode(line, type=dict[str, msgspec.Raw])
                yield source, number, msgspec.json.encode({**record, "id": ids[row]})

    def _further_ids(self, rows: Array) -> Iterator[tuple[int, str]]:
        """A row counts as often as in the fullest file of each room."""
        ordered = rows[np.argsort(rows["digest"])]
        shared = ordered["digest"][1:][(np.diff(ordered["digest"]) == 0) & (np.diff(ordered["file"]) != 0)]
        equals = _grouped(np.flatnonzero(np.isin(rows["digest"], shared)), rows["digest"])
        files = [rows[each] for each in _grouped(np.arange(len(rows)), rows["file"])]
        room_of = list(range(len(files)))
        sharing = {frozenset(rows["file"][each].tolist()) for each in equals}
        for one, other in {pair for some in sharing for pair in combinations(sorted(some), 2)}:
            if room_of[one] != room_of[other] and _are_of_one_room(files[one], files[other]):
                room_of = [room_of[one] if room == room_of[other] else room for room in room_of]
        for each in equals:
            in_file = Counter(rows["file"][each].tolist()).most_common()
            messages = sum({room_of[file]: count for file, count in reversed(in_file)}.values())
            ids = [made_id(int(rows["digest"][each[0]]), repeat + 1) for repeat in range(in_file[0][1], messages)]
            self.apart, self.once = self.apart + len(ids), self.once + len(each) - messages
            yield from zip(each[::-1].tolist(), ids, strict=False)


def _grouped(rows: Array, keys: Array) -> list[Array]:
    rows = rows[np.argsort(keys[rows], kind="stable")]
    return np.split(rows, np.flatnonzero(np.diff(keys[rows])) + 1) if len(rows) else []


def _are_of_one_room(one: Array, other: Array) -> bool:
    start, end = max(one["ts"].min(), other["ts"].min()), min(one["ts"].max(), other["ts"].max())
    texts = min(len(np.unique(each["text"][(each["ts"] >= start) & (each["ts"] <= end)])) for each in (one, other))
    return len(np.unique(one["text"][np.isin(one["digest"], other["digest"])])) >= SAME_ROOM * texts
