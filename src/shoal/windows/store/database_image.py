"""An SQLite database as it is on the disk, copied into memory.

SQLite reports a read that failed as a damaged file. No read of this copy can fail, so what it finds there is proof.
"""

import sqlite3
import struct
import tempfile
from pathlib import Path

_LOG_HEAD = struct.Struct(">IIII8sII")  # its mark, format, page size, checkpoint, salt, and two sums
_FRAME_HEAD = struct.Struct(">II8sII")  # its page, the file's pages if it commits, the salt, and two sums
_IN_LOG_MODE, _JOURNAL_MODES = b"\2\2", slice(18, 20)


def log_of(path: Path) -> Path:
    return Path(f"{path}-wal")


def image_of(path: Path) -> sqlite3.Connection:
    """Raises OSError unless all of it can be read. Nothing may have the file open."""
    content = bytearray(_bytes_of(path))
    _apply(_bytes_of(log_of(path)), content)
    if content[_JOURNAL_MODES] == _IN_LOG_MODE:  # which a database in memory cannot be
        content[_JOURNAL_MODES] = b"\1\1"
    image = sqlite3.connect(":memory:")
    if not content:
        return image
    if hasattr(image, "deserialize"):
        image.deserialize(content)
        return image
    image.close()
    with tempfile.NamedTemporaryFile() as copy:  # SQLite was built without it; pages that were just written are cached
        copy.write(content)
        copy.flush()
        return sqlite3.connect(f"{Path(copy.name).as_uri()}?immutable=1", uri=True)


def _bytes_of(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


def _apply(log: bytes, content: bytearray) -> None:
    """The commits of a write-ahead log, as https://sqlite.org/fileformat.html describes them."""
    if len(log) < _LOG_HEAD.size:
        return
    mark, _, page_bytes, _, salt, *stored = _LOG_HEAD.unpack_from(log)
    words, pages = ">II" if mark & 1 else "<II", dict[int, bytes]()
    if (sums := _summed(words, [0, 0], log[: _LOG_HEAD.size - 8])) != stored:
        return
    for start in range(_LOG_HEAD.size + _FRAME_HEAD.size, len(log) - page_bytes + 1, _FRAME_HEAD.size + page_bytes):
        head, page = log[start - _FRAME_HEAD.size : start], log[start : start + page_bytes]
        number, count, its_salt, *stored = _FRAME_HEAD.unpack(head)
        if its_salt != salt or (sums := _summed(words, sums, head[:8] + page)) != stored:
            return
        pages[number] = page
        if count:
            content.extend(bytes(max(count * page_bytes - len(content), 0)))
            while pages:
                number, page = pages.popitem()
                content[(number - 1) * page_bytes : number * page_bytes] = page
            del content[count * page_bytes :]


def _summed(words: str, sums: list[int], content: bytes) -> list[int]:
    first, second = sums
    for even, odd in struct.iter_unpack(words, content):
        first = (first + even + second) & 0xFFFFFFFF
        second = (second + odd + first) & 0xFFFFFFFF
    return [first, second]
