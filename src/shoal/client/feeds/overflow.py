"""Room that a spool sets aside beforehand, for the lines that a full disk will not take.

The file is only ever written in place. Giving its room back to the disk would not do, because whatever has filled the
disk can take that room first, and for the same reason it has no journal. So each entry has a digest of its own.
"""

import contextlib
import os
import shutil
import struct
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
import xxhash

from shoal.records.readers.chunk import Chunk

OVERFLOW_BYTES = 4 << 20  # about 15,000 IRC messages; lines beyond that wait only in memory
_MARK = b"\xffshoal\xff\x00"  # no record holds it, since it is not UTF-8
_HEADER = struct.Struct("<8sQQ")  # the mark, and the size and digest of what follows
_TIME = struct.Struct("<d")
_decode = msgspec.msgpack.Decoder(tuple[int, bytes, list[int], bytes]).decode


def set_aside(path: Path, size_bytes: int) -> None:
    """Makes the file at least this long. Zeros might take no room."""
    with path.open("ab", buffering=0) as file:
        while (lacking := size_bytes - file.tell()) > 0:
            file.write(os.urandom(lacking))


class GapMark:
    """The time from which lines were only in memory, kept where a full disk cannot refuse it."""

    def __init__(self, path: Path) -> None:
        self._path, self.since = path, 0.0
        with contextlib.suppress(OSError, struct.error):
            (self.since,) = _TIME.unpack(path.read_bytes())

    def make_room(self) -> None:
        with self._path.open("ab") as file:
            file.write(bytes(_TIME.size)[file.tell() :])

    def set(self, has_gap: bool) -> None:
        if has_gap != bool(self.since) and self._path.exists():
            with self._path.open("r+b", buffering=0) as file:
                file.write(_TIME.pack(since := time.time() * has_gap))
                os.fsync(file.fileno())
            self.since = since


class Overflow:
    """A ring of chunks by their numbers. One that is dropped is overwritten, so that no text stays behind."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._places: dict[int, range] = {}  # in the order in which they were written
        self._serial = 0  # keeps that order for the next run, which numbers the chunks anew

    def __contains__(self, number: int) -> bool:
        return number in self._places

    def __len__(self) -> int:
        return len(self._places)

    def make_room(self) -> None:
        """A small disk keeps most of its room for the spool itself."""
        set_aside(self._path, min(OVERFLOW_BYTES, shutil.disk_usage(self._path.parent).free // 4))

    def recover(self, first_number: int) -> dict[int, Chunk]:
        """What an earlier run left, oldest first. An entry that a kill tore is passed over."""
        data, found, at = self._path.read_bytes() if self._path.exists() else b"", {}, -1
        while 0 <= (at := data.find(_MARK, at + 1)) <= len(data) - _HEADER.size:
            _, size, digest = _HEADER.unpack_from(data, at)
            place = range(at, at + _HEADER.size + size)
            if xxhash.xxh3_64_intdigest(entry := data[at + _HEADER.size : place.stop]) == digest:
                serial, source, lines, body = _decode(entry)
                found[serial] = place, Chunk(source.decode(), body, lines)
        self._serial, chunks = max(found, default=0), {}
        for number, serial in enumerate(sorted(found), first_number):
            self._places[number], chunks[number] = found[serial]
        return chunks

    def keep(self, number: int, chunk: Chunk) -> None:
        """Unless there is no room for it."""
        self._serial, source = self._serial + 1, chunk.source.encode(errors="replace")
        entry = msgspec.msgpack.encode([self._serial, source, list(chunk.lines), chunk.body])
        entry = _HEADER.pack(_MARK, len(entry), xxhash.xxh3_64_intdigest(entry)) + entry
        if place := next((gap[: len(entry)] for gap in self._gaps() if len(gap) >= len(entry)), None):
            self._write([(place.start, entry)])
            self._places[number] = place

    def drop(self, numbers: Iterable[int]) -> None:
        if places := {number: self._places[number] for number in numbers if number in self._places}:
            self._write((place.start, os.urandom(len(place))) for place in places.values())
            for number in places:
                del self._places[number]

    def clear(self) -> None:
        self.drop(self._places)

    def _gaps(self) -> list[range]:
        """Those between the newest entry and the oldest."""
        size = self._path.stat().st_size if self._path.exists() else 0
        if not self._places:
            return [range(size)]
        oldest, newest = next(iter(self._places.values())), next(reversed(self._places.values()))
        if newest.start < oldest.start:
            return [range(newest.stop, oldest.start)]
        return [range(newest.stop, size), range(oldest.start)]

    def _write(self, pieces: Iterable[tuple[int, bytes]]) -> None:
        with self._path.open("r+b") as file:
            for offset, data in pieces:
                file.seek(offset)
                file.write(data)
            file.flush()
            os.fsync(file.fileno())
