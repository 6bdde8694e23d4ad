"""How far an etcd member's write-ahead log reaches. Nothing else on its disk is synced before it acknowledges.

A segment is named SEQUENCE-INDEX.wal after its first entry, and a snapshot TERM-INDEX.snap, in hexadecimal.
A segment is a run of frames: 8 little-endian bytes (the length in the low 56 bits, the padding in the next 3), then a
protobuf Record {1: type, 2: CRC-32C of all data so far, 3: data}. The data is an Entry {1: type, 2: term, 3: index,
4: data}, a Snapshot {1: index, 2: term} or a State {1: term, 2: vote, 3: commit}. An entry may hold a ConfChange
{2: type, 3: member}.
"""

import fcntl
import os
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice, pairwise
from pathlib import Path
from typing import NamedTuple

ENTRY = 2
STATE = 3
SNAPSHOT = 5
CONF_CHANGE = 1
ADD_MEMBER = 0
VARINT = 0
DATA_TAG = b"\x1a"
CASTAGNOLI = 0x82F63B78


class Position(NamedTuple):
    """Ordered as Raft orders logs in an election."""

    term: int
    entry: int


class _Record(NamedTuple):
    kind: int
    data: bytes
    crc: int
    end: int


def log_position(data_dir: Path) -> Position | None:
    """None when there is no log, and (0, 0) when there is one that is damaged. Raises OSError if it cannot tell."""
    segments = _segments(data_dir)[::-1]
    reached = Position(0, 0)
    for segment in segments:
        last = None
        for kind, data, *_ in _records(segment):
            if kind == ENTRY:
                last = data
            elif kind == SNAPSHOT:  # one sent by the leader stands in for entries that were never logged here
                reached = max(reached, _position(data, term=2, entry=1))
        if last is not None:
            return max(reached, _position(last, term=2, entry=3))
    return reached if segments else None


def last_committed(data_dir: Path) -> int:
    """The last entry that the log marks as committed. Raises OSError if it cannot tell."""
    for segment in _segments(data_dir)[::-1]:
        if states := [data for kind, data, *_ in _records(segment) if kind == STATE]:
            return _fields(states[-1])[0].get(3, 0)
    return 0


def may_have(data_dir: Path, index: int) -> bool:
    """Whether the log has this entry or an earlier one. That of a member which joined later starts from a snapshot."""
    segments = (segment for segment in _segments(data_dir) if _index_in(segment) <= index)
    entries = (data for segment in segments for kind, data, *_ in _records(segment) if kind == ENTRY)
    return any(_position(data, term=2, entry=3).entry <= index for data in islice(entries, 1))


def last_added(data_dir: Path) -> int | None:
    """The id of a member, if the last change of members adds it. Changes from before a snapshot may be overlooked."""
    snapshot = _last_snapshot(data_dir)
    for segment in _segments(data_dir)[::-1]:
        entries = (_fields(data) for kind, data, *_ in _records(segment) if kind == ENTRY)
        if changes := [_fields(data)[0] for numbers, data in entries if numbers.get(1) == CONF_CHANGE]:
            return changes[-1].get(3) if changes[-1].get(2) == ADD_MEMBER else None
        if _index_in(segment) <= snapshot:
            break
    return None


def commit_through(data_dir: Path, position: Position) -> bool:
    """Marks a stopped member's whole log as committed. False, with nothing changed, unless it ends cleanly there.

    etcd's `--force-new-cluster` drops the entries past that mark, and the last of them may have been acknowledged.
    """
    if log_position(data_dir) != position:
        return False
    segment, state, last = _segments(data_dir)[-1], dict[int, int](), None
    for last in _records(segment):
        if last.kind == STATE:
            state = _fields(last.data)[0]
    if last is None or not state:
        return False
    data = _message(state | {3: position.entry})
    record = _message({1: STATE, 2: _crc(data, last.crc)}) + DATA_TAG + _as_varint(len(data)) + data
    padding = -len(record) % 8
    frame = len(record).to_bytes(7, "little") + bytes([padding and 0x80 | padding]) + record + bytes(padding)
    with segment.open("r+b") as file:
        if any(os.pread(file.fileno(), len(frame), last.end)):
            return False
        os.pwrite(file.fileno(), frame, last.end)
        os.fsync(file.fileno())
    return True


def has_segment_after(data_dir: Path, index: int) -> bool:
    return any(_index_in(segment) > index for segment in _segments(data_dir))


def remove_released(data_dir: Path) -> bool:
    """Removes the segments that a running etcd has unlocked, as its own purge would later. Says whether there were any.

    A stopped etcd locks nothing, so a segment must also be from before a snapshot, and the last must still be locked.
    """
    segments, has_removed = _segments(data_dir), False
    snapshot = _last_snapshot(data_dir)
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
    return _files_in(data_dir / "member/wal", ".wal")


def _last_snapshot(data_dir: Path) -> int:
    return max(map(_index_in, _files_in(data_dir / "member/snap", ".snap")), default=0)


def _files_in(folder: Path, suffix: str) -> list[Path]:
    """`glob` would take a folder that it may not read for an empty one."""
    try:
        return sorted(path for path in folder.iterdir() if path.suffix == suffix)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _index_in(path: Path) -> int:
    return int(path.stem.partition("-")[2], 16)


def _records(segment: Path) -> Iterator[_Record]:
    """Ends at the unused, torn or damaged part. A read that fails raises OSError."""
    with suppress(FileNotFoundError), segment.open("rb") as file:
        size = segment.stat().st_size
        while 0 < (length := int.from_bytes((frame := file.read(8))[:7], "little")) <= size and len(frame) == 8:
            numbers, data = _fields(file.read(length + (frame[7] & 7))[:length])
            yield _Record(numbers.get(1, 0), data, numbers.get(2, 0), file.tell())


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


def _message(numbers: dict[int, int]) -> bytes:
    return b"".join(_as_varint(field << 3 | VARINT) + _as_varint(value) for field, value in numbers.items())


def _as_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _as_varint(value >> 7)


def _crc(data: bytes, so_far: int) -> int:
    crc = so_far ^ 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ CASTAGNOLI * (crc & 1)
    return crc ^ 0xFFFFFFFF
