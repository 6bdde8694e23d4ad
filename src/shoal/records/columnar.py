"""Messages as compressed columns, which is how a sealed object holds them. native/layout.h lists them.

Names, nicks, rooms and the pieces of texts between spaces are each stored once, in a dictionary. So a reader can
choose rows by any of those without making a record, and a column that it does not use is never decompressed.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import cached_property, partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import zstandard
from numpy.typing import NDArray

from shoal.native import joining, splitting
from shoal.records.fact_columns import FactColumns
from shoal.records.record import fold, stable_hashes
from shoal.records.spelling import nick_sizes
from shoal.runtime.threads import cores_in_use

LEAST_SHARED_BYTES = 8 << 20
_GROUPS_BY_CORES = (7,), (5, 2), (1, 2, 4)  # of columns, for each thread
_NUMBERS, _STRINGS = "sb", "lsbsb"  # a column's streams: letters, symbols and bits
_SIZES, _CODES = 1, 3  # among the streams of a column of strings
_STREAMS = 5 * _STRINGS + 8 * _NUMBERS + "i"  # the last has the ids' letters
_USER, _NICK, _ROOM, _PIECE, _RELAY_SET, _PIECE_COUNT = range(0, 6 * len(_STRINGS), len(_STRINGS))
_ID_SIZE, _ID_LETTERS = _PIECE_COUNT + len(_NUMBERS), len(_STREAMS) - 1
_COMPRESSION = {
    "l": zstandard.ZstdCompressionParameters(compression_level=2),
    "i": zstandard.ZstdCompressionParameters(compression_level=1, min_match=7),
    "s": zstandard.ZstdCompressionParameters(compression_level=1, min_match=7),
}


class SplitBlob(NamedTuple):
    """A blob's old records and those of other kinds, and the size and the compressed streams of the rest."""

    others: bytes
    size: int
    streams: list[bytes]


def split(ordered: bytes) -> SplitBlob | None:
    """None if no message has sightings, so old records are never stored as columns."""
    sharing = _GROUPS_BY_CORES[min(cores_in_use(), len(_GROUPS_BY_CORES)) - 1]
    if len(sharing) == 1 or len(ordered) < LEAST_SHARED_BYTES:
        return _split(ordered, sum(sharing))
    with ThreadPoolExecutor(len(sharing)) as threads:
        parts = list(filter(None, threads.map(partial(_split, ordered), sharing)))
    streams = [max(some, key=len) for some in zip(*(part.streams for part in parts), strict=True)]
    return parts[0]._replace(streams=streams) if parts else None


def _split(ordered: bytes, groups: int) -> SplitBlob | None:
    if (found := splitting.split(ordered, groups)) is None:
        return None
    first, streams = found
    compress = {kind: zstandard.ZstdCompressor(compression_params=each).compress for kind, each in _COMPRESSION.items()}
    packed = [
        compress[kind](each) if each and kind in compress else each
        for kind, each in zip(_STREAMS, streams, strict=True)
    ]
    return SplitBlob(ordered[:first], len(ordered) - first, packed)


class _Streams(dict[int, bytes]):
    """Each is decompressed when it is first read."""

    def __init__(self, packed: list[bytes]) -> None:
        self._packed, self._decompress = packed, zstandard.ZstdDecompressor().decompress

    def __missing__(self, place: int) -> bytes:
        packed = self._packed[place]
        self[place] = self._decompress(packed) if packed and _STREAMS[place] in _COMPRESSION else packed
        return self[place]

    def numbers(self, place: int, entries: int = -1) -> NDArray[np.int64]:
        joining.numbers(self[place], self[place + 1], numbers := np.empty(len(self[place]), np.int64), entries)
        return numbers


class StringColumn:
    """A dictionary, which is `letters` cut by `sizes`, and the `entries` that it is used for, in order."""

    def __init__(self, streams: _Streams, place: int) -> None:
        self._streams, self._place = streams, place

    @property
    def letters(self) -> bytes:
        return self._streams[self._place]

    @cached_property
    def sizes(self) -> NDArray[np.int64]:
        return self._streams.numbers(self._place + _SIZES)

    @property
    def starts(self) -> NDArray[np.int64]:
        """Of each string among the letters, and then their end."""
        return np.cumulative_sum(self.sizes, include_initial=True)

    @property
    def codes(self) -> tuple[bytes, bytes]:
        """The `entries` as they are stored, in symbols and bits."""
        return self._streams[self._place + _CODES], self._streams[self._place + _CODES + 1]

    @cached_property
    def entries(self) -> NDArray[np.int64]:
        return self._streams.numbers(self._place + _CODES, len(self.sizes))

    @cached_property
    def hashes(self) -> NDArray[np.uint64]:
        """The stable hash of each string in the dictionary. A very large one may have a string twice."""
        return _hashes(self.letters, self.sizes)

    @property
    def name_sizes(self) -> NDArray[np.int64]:
        """How many of each string's first bytes are the name that it stands for."""
        return self.sizes

    def folded_hashes(self) -> NDArray[np.uint64]:
        """The stable hashes of those names, once they are folded."""
        letters, starts, sizes = self.letters, self.starts, self.name_sizes
        hashes = _hashes(letters.lower(), np.column_stack([sizes, self.sizes - sizes]).ravel())[::2]
        beyond_ascii = np.flatnonzero(np.frombuffer(letters, np.uint8) >= 0x80)
        rest = np.unique(np.searchsorted(starts[1:], beyond_ascii, "right"))
        spans = zip(starts[rest].tolist(), sizes[rest].tolist(), strict=True)
        hashes[rest] = stable_hashes(fold(letters[start : start + size].decode()) for start, size in spans)
        return hashes

    def strings(self) -> list[str]:
        return [self.letters[start:end].decode() for start, end in pairwise(self.starts.tolist())]


class NickColumn(StringColumn):
    """Each string is a message's `shown`, so its nick may be followed by its user's spelling and its facts."""

    @property
    def name_sizes(self) -> NDArray[np.int64]:
        return nick_sizes(self.letters, self.sizes)

    def facts(self) -> FactColumns:
        """Their rows are the dictionary's."""
        return FactColumns.of_shown(self.letters, self.sizes)


def _hashes(letters: bytes, sizes: NDArray[np.int64]) -> NDArray[np.uint64]:
    joining.hashes(letters, sizes, hashes := np.empty(len(sizes), np.uint64))
    return hashes


class Columnar:
    """Its rows are in the byte order of their records. Each has one user, nick and room, and `piece_counts` pieces."""

    def __init__(self, size: int, streams: list[bytes]) -> None:
        self.size, self._streams = size, _Streams(streams)
        self.user, self.room, self.piece = (StringColumn(self._streams, place) for place in (_USER, _ROOM, _PIECE))
        self.nick = NickColumn(self._streams, _NICK)

    def __len__(self) -> int:
        return len(self._streams[_PIECE_COUNT])

    @cached_property
    def piece_counts(self) -> NDArray[np.int64]:
        return self._streams.numbers(_PIECE_COUNT)

    def id_hashes(self) -> NDArray[np.uint64]:
        """The stable hash of each row's id."""
        return self._id_hashes

    @cached_property
    def _id_hashes(self) -> NDArray[np.uint64]:
        return _hashes(self._streams[_ID_LETTERS], self._streams.numbers(_ID_SIZE))

    def records(self, wanted: NDArray[np.bool_], before: bytes = b"") -> bytes:
        """The wanted rows, as a blob that goes on from `before`."""
        if not wanted.any():
            return before
        streams = tuple(self._streams[place] for place in range(len(_STREAMS)))
        return joining.records(streams, wanted, self.size, before)
