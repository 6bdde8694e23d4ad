"""How far an etcd member's write-ahead log reaches. Nothing else on its disk is synced before it acknowledges.

A segment is named SEQUENCE-INDEX.wal after its first entry, and a snapshot TERM-INDEX.snap, in hexadecimal.
A segment is a run of frames: 8 little-endian bytes (the length in the low 56 bits, the padding in the next 3), then a
protobuf Record {1: type, 3: data}. The data is an Entry {2: term, 3: index} or a Snapshot {1: index, 2: term}.
"""

import fcntl
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice, pairwise
from pathlib import Path
from typing import NamedTuple

ENTRY = 2
SNAPSHOT = 5
VARINT = 0


class Position(NamedTuple):
    """Ordered as Raft orders logs in an election."""

    term: int
    entry: int


def log_position(data_dir: Path) -> Position | None:
    """None when there is no log, and (0, 0) when there is one that cannot be read."""
    segments = _segments(data_dir)[::-1]
    reached = Position(0, 0)
    for segment in segments:
        last = None
        for kind, data in _records(segment):
            if kind == ENTRY:
                last = data
            elif kind == SNAPSHOT:  # one sent by the leader stands in for entries that were never logged here
                reached = max(reached, _position(data, term=2, entry=1))
        if last is not None:
            return max(reached, _position(last, term=2, entry=3))
    return reached if segments else None


def may_have(data_dir: Path, index: int) -> bool:
    """Whether the log has this entry or an earlier one. That of a member which joined later starts from a snapshot."""
    segments = (segment for segment in _segments(data_dir) if _index_in(segment) <= index)
    entries = (data for segment in segments for kind, data in _records(segment) if kind == ENTRY)
    return any(_position(data, term=2, entry=3).entry <= index for data in islice(entries, 1))


def has_segment_after(data_dir: Path, index: int) -> bool:
    return any(_index_in(segment) > index for segment in _segments(data_dir))


def remove_released(data_dir: Path) -> bool:
    """Removes the segments that a running etcd has unlocked, as its own purge would later. Says whether there were any.

    A stopped etcd locks nothing, so a segment must also be from before a snapshot, and the last must still be locked.
    """
    segments, has_removed = _segments(data_dir), False
    snapshot = max(map(_index_in, data_dir.glob("member/snap/*.snap")), default=0)
    for segment, following in pairwise(segments):
        if _index_in(following) > snapshot or _is_locked(segment) or not _is_locked(segments[-1]):
            break
        segment.unlink(missing_ok=True)
        has_removed = True
    return has_removed


def _is_locked(segment: Path) -> bool:
    """etcd takes one kind of lock on Linux, and the other elsewhere."""
    for lock in (fcntl.lockf, fcntl.flock):
        try:
            with suppress(FileNotFoundError), segment.open("r+b") as file:
                lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except (BlockingIOError, PermissionError):
            return True
    return False


def _segments(data_dir: Path) -> list[Path]:
    return sorted(data_dir.glob("member/wal/*.wal"))


def _index_in(path: Path) -> int:
    return int(path.stem.partition("-")[2], 16)


def _records(segment: Path) -> Iterator[tuple[int, bytes]]:
    """Ends at the unused, torn or damaged part."""
    with suppress(OSError), segment.open("rb") as file:
        size = segment.stat().st_size
        while 0 < (length := int.from_bytes((frame := file.read(8))[:7], "little")) <= size and len(frame) == 8:
            numbers, data = _fields(file.read(length + (frame[7] & 7))[:length])
            yield numbers.get(1, 0), data


def _position(message: bytes, term: int, entry: int) -> Position:
    numbers, _ = _fields(message)
    return Position(numbers.get(term, 0), numbers.get(entry, 0))


def _fields(message: bytes) -> tuple[dict[int, int], bytes]:
    """The numbered integers that open a protobuf message, and the bytes field that follows them."""
    numbers: dict[int, int] = {}
    at = 0
    while at < len(message):
        tag, at = _varint(message, at)
        value, at = _varint(message, at)
        if tag & 7 != VARINT:
            return numbers, message[at : at + value]
        numbers[tag >> 3] = value
    return numbers, b""


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = length = 0
    for length, byte in enumerate(message[at : at + 10], 1):
        value |= (byte & 0x7F) << 7 * (length - 1)
        if byte < 0x80:
            break
    return value % 2**64, at + length
