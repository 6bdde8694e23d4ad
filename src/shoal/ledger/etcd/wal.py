"""How far a stopped etcd member's write-ahead log reaches. Nothing else on its disk is synced before it acknowledges.

A segment is a run of frames: 8 little-endian bytes (the length in the low 56 bits, the padding in the next 3), then a
protobuf Record {1: type, 3: data}. The data is an Entry {2: term, 3: index} or a Snapshot {1: index, 2: term}.
"""

from collections.abc import Iterator
from contextlib import suppress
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
    segments = sorted(data_dir.glob("member/wal/*.wal"), reverse=True)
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
