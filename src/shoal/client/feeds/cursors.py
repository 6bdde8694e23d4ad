"""How far a log has been read. A log is known by its bytes, since rotation changes its name, its inode or both."""

import bz2
import contextlib
import errno
import fcntl
import gzip
import io
import lzma
import math
import os
import signal
import time
import zlib
from array import array
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise, takewhile
from pathlib import Path
from typing import IO, Any

import msgspec
import xxhash
import zstandard
from msgspec.structs import replace

MARK_BYTES = 4096  # holds many ids and times, so no two logs share it
OLD_BYTES = 1 << 20  # of a log that is not to be sent, this much is marked
BACKUP_ENDINGS = (".bak", ".orig", "~")  # as sed, patch and editors name the file that they replace
COPY_SLACK_S = 2.0  # a copy may be closed a little after its last byte was read
_PACKED_BYTES = 1024  # these can unpack to 32 MiB
_FS_IOC_GETVERSION = 0x80087601
UNFINISHED = (EOFError, zlib.error, lzma.LZMAError, zstandard.ZstdError, gzip.BadGzipFile)


class _ZstdReader(io.RawIOBase):
    """Raises EOFError at a frame that is cut short, as gzip does. The library's own reader just ends there."""

    def __init__(self, file: IO[bytes]) -> None:
        self._pieces, self._piece, self._offset = self._unpacked(file), memoryview(b""), 0

    @staticmethod
    def _unpacked(file: IO[bytes]) -> Iterator[bytes]:
        packed = b""
        while packed := packed or file.read(_PACKED_BYTES):
            frame = zstandard.ZstdDecompressor().decompressobj()
            yield frame.decompress(packed)
            while not frame.eof:
                if not (packed := file.read(_PACKED_BYTES)):
                    raise EOFError("its end is missing")
                yield frame.decompress(packed)
            packed = frame.unused_data

    def read(self, size: int = -1) -> bytes:
        data = bytearray()
        while len(data) < size and (piece := self._piece or memoryview(next(filter(None, self._pieces), b""))):
            taken, self._piece = piece[: size - len(data)], piece[size - len(data) :]
            data += taken
        self._offset += len(data)
        return bytes(data)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        """Only forwards."""
        while self.read(min(offset - self._offset, OLD_BYTES)):
            pass
        return self._offset


_UNPACKERS: dict[bytes, Callable[..., Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ": lzma.open,
    b"\x28\xb5\x2f\xfd": _ZstdReader,
    **{bytes([0x50 + kind]) + b"\x2a\x4d\x18": _ZstdReader for kind in range(16)},  # pzstd's skippable frame
}
# Some of these cannot be unpacked, and are here so that such a file is named.
PACKED_SUFFIXES = (
    ".gz",
    ".gzip",
    ".bz2",
    ".bzip2",
    ".xz",
    ".zst",
    ".zstd",
    ".lz4",
    ".lzma",
    ".lz",
    ".br",
    ".zip",
    ".Z",
)


class FileMark(msgspec.Struct, frozen=True, array_like=True):
    """Stands for some bytes, and keeps users' text out of the checkpoint."""

    length: int
    digest: int

    @classmethod
    def of(cls, data: bytes) -> "FileMark":
        return cls(len(data), xxhash.xxh3_64_intdigest(data))

    def starts(self, data: bytes) -> bool:
        return FileMark.of(data[: self.length]) == self


class Waypoint(msgspec.Struct, frozen=True, array_like=True):
    """Where a cursor once stood."""

    offset: int
    line: int
    tail: FileMark


class Cursor(msgspec.Struct, eq=False):
    """`head` marks the log's first bytes, and `tail` those before `offset`. An `old` log is not to be sent.

    `first_lines` marks each whole line in the head, so that a copy which is shorter than the head can be known. A
    longer one is known as far as it matches the `passed` waypoints. `late_lines` were read after it was rotated.
    `inode` was the log's when it was last read, and only tells it from another file with the same bytes.
    `latest` is the time of the last lines that were read.
    """

    offset: int = 0
    line: int = 1
    head: FileMark = FileMark.of(b"")
    tail: FileMark = FileMark.of(b"")
    old: bool = False
    first_lines: bytes = b""
    moved_at: float | None = None
    passed: list[Waypoint] = []
    late_lines: int = 0
    inode: int = 0
    latest: float = 0.0

    def mark_head(self, head: bytes) -> None:
        self.head, self.first_lines = FileMark.of(head), _line_marks(head)

    def move(self, size_bytes: int, lines: int, tail: FileMark) -> None:
        """No gap between waypoints grows past its distance from the cursor, so some dozens serve a log of any size."""
        here = Waypoint(self.offset + size_bytes, self.line + lines, tail)
        points, self.passed = [*self.passed, Waypoint(self.offset, self.line, self.tail), here], []
        for point, after in pairwise(points):
            before = self.passed[-1].offset if self.passed else 0
            if point.offset and after.offset - before > here.offset - after.offset:
                self.passed.append(point)
        self.offset, self.line, self.tail, self.moved_at = here.offset, here.line, tail, time.time()


def _line_marks(head: bytes) -> bytes:
    return b"".join(map(xxhash.xxh32_digest, head.split(b"\n")[:-1]))


class LogFile:
    """An open file, plain or compressed. It can still be read after it is moved away or deleted."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.cursor: Cursor | None = None
        self.read_at: tuple[int, int] | None = None  # its size and time when it last had nothing more
        self.live_at = -math.inf  # when it was last the log itself
        self.may_repeat = False  # whether its unread lines may be another file's, which were read
        self.stands_for = set[str]()  # what runs that await its lines know it by
        self._file = path.open("rb", buffering=0)
        self._unpacked: IO[bytes] | None = None
        self._held, self._held_from = b"", 0
        self.identity = self.stat().st_ino, self._generation()

    def _generation(self) -> int:
        """It tells a file from an earlier one that had its inode. Not every file system has it."""
        generation = array("l", [0])
        with contextlib.suppress(OSError):
            fcntl.ioctl(self._file, _FS_IOC_GETVERSION, generation)
        return generation[0]

    def close(self) -> None:
        self._file.close()

    @property
    def is_backup(self) -> bool:
        return self.path.name.endswith(BACKUP_ENDINGS)

    def stat(self) -> os.stat_result:
        return os.fstat(self._file.fileno())

    def has_writer(self) -> bool | None:
        """Linux refuses a reader's lease on a file that is open for writing. It tells only the file's owner or root."""
        try:
            fcntl.fcntl(self._file, fcntl.F_SETSIG, signal.SIGURG)  # a writer that comes just now must not end us
            fcntl.fcntl(self._file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            fcntl.fcntl(self._file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        except OSError as error:
            return True if error.errno == errno.EAGAIN else None
        return False

    def quiet_s(self) -> float:
        """For how long its writer may have left it. The last line of a quiet log can be older than its rotation."""
        return time.time() - max(self.stat().st_mtime, self.live_at)

    def read(self, offset: int, count: int) -> bytes:
        """Raises one of UNFINISHED if the file is still being compressed. Its first bytes say how it is."""
        front = os.pread(self._file.fileno(), 8, 0)
        unpack = next((unpack for mark, unpack in _UNPACKERS.items() if front.startswith(mark)), None)
        if unpack is None:
            if self.path.suffix in PACKED_SUFFIXES and not front.startswith(b"{"):
                raise EOFError("it is not compressed with gzip, bzip2, xz or zstd")
            return os.pread(self._file.fileno(), count, offset)
        stream, self._unpacked = self._unpacked, None  # one that has failed is not used again
        if stream is None or offset < self._held_from:
            self._file.seek(0)
            stream, self._held, self._held_from = unpack(self._file), b"", 0
        if offset > self._held_from + len(self._held):
            stream.seek(offset)
        held = self._held[offset - self._held_from :]
        self._held, self._held_from = held + stream.read(max(count - len(held), 0)), offset
        self._unpacked = stream
        return self._held[:count]

    def head(self) -> bytes:
        """A writer that does not append leaves zeros where a truncated log began, and they are passed over."""
        offset = 0
        while (block := self.read(offset, 1 << 20 if offset else MARK_BYTES)) and not block.strip(b"\0"):
            offset += len(block)
            try:  # a sparse file such as lastlog may have terabytes of them
                offset = offset if self._unpacked else os.lseek(self._file.fileno(), offset, os.SEEK_DATA)
            except OSError as error:
                if error.errno == errno.ENXIO:  # nothing else follows
                    return b""
        return self.read(offset + len(block) - len(block.lstrip(b"\0")), MARK_BYTES)

    def begins_as(self, cursors: Iterable[Cursor]) -> list[Cursor]:
        head = self.head()
        return [cursor for cursor in cursors if cursor.head.length and cursor.head.starts(head)]

    def repeats_start_of(self, cursor: Cursor) -> bool:
        """Whether two different first lines are in both. One could be a greeting, or a flood's line."""
        own, other = (set(array("I", marks)) for marks in (_line_marks(self.head()), cursor.first_lines))
        return len(own & other) > 1

    def continues(self, cursor: Cursor | Waypoint) -> bool:
        return cursor.tail.starts(self.read(cursor.offset - cursor.tail.length, cursor.tail.length))

    def old_cursor(self) -> Cursor:
        block = self.read(0, OLD_BYTES)
        return Cursor(
            len(block), 1 + block.count(b"\n"), FileMark.of(self.head()), FileMark.of(block[-MARK_BYTES:]), True
        )

    def is_old(self, cursor: Cursor) -> bool:
        """Given an old cursor that it begins as. A short old log, such as a bare header, may begin any later one."""
        if not cursor.offset:  # an old cursor has only the head
            return len(self.head()) == cursor.head.length
        return self.continues(cursor) and (cursor.offset == OLD_BYTES or not self.read(cursor.offset, 1))

    def is_part_of(self, cursor: Cursor) -> bool:
        """Whether it is known to be a copy of less than was read. An old cursor has nothing but the head to go by."""
        if not self._is_shorter(cursor):
            return False
        if len(head := self.head()) < MARK_BYTES:
            return b"\n" in head and cursor.first_lines.startswith(_line_marks(head))
        return cursor.moved_at is None and self.may_be_part_of(cursor)

    def may_be_part_of(self, cursor: Cursor) -> bool:
        """Or else it is another log with the same long header."""
        return cursor.head.length == MARK_BYTES and bool(self.begins_as([cursor])) and self._is_shorter(cursor)

    def is_later_than(self, cursor: Cursor) -> bool:
        return self.stat().st_mtime > (cursor.moved_at or math.inf) + COPY_SLACK_S

    def cursor_after_match(self, cursor: Cursor) -> Cursor:
        """One at the furthest waypoint up to which this file is the same as the one that was read."""
        if not (matched := list(takewhile(self.continues, cursor.passed))):
            return Cursor()
        *passed, last = matched
        return replace(cursor, offset=last.offset, line=last.line, tail=last.tail, passed=passed)

    def _is_shorter(self, cursor: Cursor) -> bool:
        return not cursor.old and cursor.offset > 0 and not self.read(cursor.offset - 1, 1)
