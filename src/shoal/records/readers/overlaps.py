"""Equal rows in several files that have no ids and no rooms: one message exported twice, or one posted in each room?

Two exports of one room share many different texts over their common time. Two rooms share only what was posted to both.
A row's made id ends in its number among its equals, so a file that is sent again alone still counts nothing twice.
"""

from array import array
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from shoal.records.readers.waiting import HeldBack

SAME_ROOM = 0.2  # of the texts in their common time; logs from two sides of a netsplit may share only a part


def made_id(digest: int, repeat: int) -> str:
    return f"{digest:016x}-{repeat}"


@dataclass(frozen=True)
class _File:
    """Its rows, as columns."""

    digests: NDArray[np.uint64]
    texts: NDArray[np.uint64]
    ts: NDArray[np.float64]

    def is_of_same_room(self, other: "_File") -> bool:
        start, end = max(self.ts.min(), other.ts.min()), min(self.ts.max(), other.ts.max())
        shared = np.unique(self.texts[np.isin(self.digests, other.digests)])
        texts = min(len(np.unique(each.texts[(each.ts >= start) & (each.ts <= end)])) for each in (self, other))
        return len(shared) >= SAME_ROOM * texts


class FileOverlaps:
    """Each row goes out at once, and its equals in other files merge with it. `further` then makes up for those."""

    def __init__(self) -> None:
        self._sources: dict[str, int] = {}
        self._files, self._digests, self._texts, self._ts = array("q"), array("Q"), array("Q"), array("d")
        self._lines = HeldBack[tuple[str, int, bytes]]()
        self.apart = self.once = 0

    def note(self, source: str, number: int, digest: int, ts: float, text: str, line: bytes) -> None:
        self._lines.add((source, number, line))
        self._files.append(self._sources.setdefault(source, len(self._sources)))
        self._digests.append(digest)
        self._texts.append(xxhash.xxh3_64_intdigest(text.encode()))
        self._ts.append(ts)

    def further(self) -> Iterator[tuple[str, int, bytes]]:
        """The rows that are other messages than their equals, with further ids. Sets `apart` and `once`."""
        repeats = dict(self._further_repeats()) if self._files else {}
        for row, (source, number, line) in enumerate(self._lines.taken()):
            if row in repeats:
                record = msgspec.json.decode(line, type=dict[str, msgspec.Raw])
                yield source, number, msgspec.json.encode({**record, "id": made_id(self._digests[row], repeats[row])})

    def _further_repeats(self) -> Iterator[tuple[int, int]]:
        """A row counts as often as in the fullest file of each room."""
        equals = self._equals_in_several_files()
        room_of = self._rooms({tuple(sorted({self._files[row] for row in rows})) for rows in equals})
        for rows in equals:
            in_file, in_room = Counter(self._files[row] for row in rows), Counter[int]()
            for file, count in in_file.items():
                in_room[room_of[file]] = max(in_room[room_of[file]], count)
            repeats = range(max(in_file.values()) + 1, in_room.total() + 1)
            self.apart, self.once = self.apart + len(repeats), self.once + len(rows) - in_room.total()
            yield from zip(rows[::-1], repeats, strict=False)

    def _equals_in_several_files(self) -> list[list[int]]:
        digests, files = np.array(self._digests, np.uint64), np.array(self._files)
        order = np.lexsort((files, digests))
        crossing = (np.diff(digests[order]) == 0) & (np.diff(files[order]) != 0)
        rows = order[np.isin(digests[order], digests[order[1:][crossing]])]
        return [each.tolist() for each in np.split(rows, np.flatnonzero(np.diff(digests[rows])) + 1) if len(each)]

    def _rooms(self, sharing: set[tuple[int, ...]]) -> list[int]:
        """For each file, a number that it shares with the other exports of its room."""
        order = np.argsort(self._files, kind="stable")
        columns = np.array(self._digests, np.uint64), np.array(self._texts, np.uint64), np.array(self._ts)
        parts = np.split(order, np.flatnonzero(np.diff(np.array(self._files)[order])) + 1)
        files = [_File(columns[0][rows], columns[1][rows], columns[2][rows]) for rows in parts]
        room_of = list(range(len(files)))
        for one, other in sorted({pair for some in sharing for pair in combinations(some, 2)}):
            if room_of[one] != room_of[other] and files[one].is_of_same_room(files[other]):
                room_of = [room_of[one] if room == room_of[other] else room for room in room_of]
        return room_of
