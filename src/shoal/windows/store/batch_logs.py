"""The batches of a large window, in files that are only appended to. SQLite would write each byte four times.

The database lists the files. It notes how many batches each has after every megabyte, and when the node stops. Beyond
that count, a wrong frame at a file's end is taken to have been torn by a power cut, as one at the end of SQLite's own
log is. Any other loss is damage, and reads as an empty batch. Only the appends' thread uses this.
"""

import contextlib
import fcntl
import os
import sqlite3
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate, chain
from pathlib import Path

import xxhash

from shoal.runtime.syncing import make_folder, sync, write_whole
from shoal.windows.settings import Window

FOLDER_NAME = "appends-logs-1"  # the number is the format's version
LOGGED_LEVEL = 5
FILE_BYTES = 16 << 20  # appends wait while an erasure writes one again
MOST_UNNOTED_BYTES = 1 << 20
_TABLE = "CREATE TABLE IF NOT EXISTS logs (number INTEGER PRIMARY KEY AUTOINCREMENT, lane, slot, batches)"
_SIZE = struct.Struct("<I")
_HEAD = struct.Struct("<II8s")  # a batch's size, the size's hash, and the batch's checksum


def checksum(window: Window, batch: bytes) -> bytes:
    return xxhash.xxh3_64_digest(batch, seed=(window.slot << 20 ^ window.lane) % 2**64)


def _head(window: Window, batch: bytes) -> bytes:
    return _HEAD.pack(len(batch), xxhash.xxh32_intdigest(_SIZE.pack(len(batch))), checksum(window, batch))


@dataclass(eq=False)
class _Log:
    """Frame i lies from `bounds[i]` to `bounds[i + 1]`. Nothing is added after a restart or a write that failed."""

    window: Window
    path: Path
    bounds: list[int] = field(default_factory=lambda: [0])
    takes_more: bool = False
    noted_bytes: int = 0

    def scan(self) -> None:
        """Finds the frames by their heads. If damage hides some, one empty frame stands for them."""
        try:
            with self.path.open("rb", buffering=0) as file:
                os.fsync(file.fileno())  # the last life may have ended before this
                end = os.fstat(file.fileno()).st_size
                while len(head := file.read(_HEAD.size)) == _HEAD.size:
                    size, hashed, _ = _HEAD.unpack(head)
                    if hashed != xxhash.xxh32_intdigest(head[: _SIZE.size]):
                        self.bounds += self.bounds[-1:] * bool((head + file.read()).strip(b"\0"))
                        return
                    self.bounds.append(file.seek(size, os.SEEK_CUR))
        except OSError:
            self.bounds.append(self.bounds[-1])
            return
        if self.bounds[-1] >= end > 0:
            last = self.path.read_bytes()[self.bounds[-2] :]
            if last[: _HEAD.size] != _head(self.window, last[_HEAD.size :]):
                self.bounds.pop()

    def batches(self, first: int = 0) -> Iterator[bytes]:
        try:
            file = self.path.open("rb", buffering=0)
        except FileNotFoundError:
            yield from [b""] * (len(self.bounds) - 1 - first)
            return
        with file:
            for start, stop in zip(self.bounds[first:], self.bounds[first + 1 :], strict=False):
                file.seek(start)
                head, batch = file.read(_HEAD.size), file.read(max(stop - start - _HEAD.size, 0))
                yield batch if head == _head(self.window, batch) else b""


class BatchLogs:
    """`nbytes` is what they all take."""

    def __init__(self, folder: Path, connection: Callable[[], sqlite3.Connection]) -> None:
        self._folder, self._connection, self.nbytes = folder / FOLDER_NAME, connection, 0
        self._of_window = defaultdict[Window, list[_Log]](list)
        self._unsynced: dict[_Log, tuple[int, int]] = {}  # its descriptor, and how many of its bounds are synced

    def __contains__(self, window: Window) -> bool:
        return window in self._of_window

    def find(self) -> list[tuple[Window, int, int]]:
        """At the start. Gives each window, with its number of batches and their bytes."""
        db, found = self._connection(), []
        if db.execute("SELECT 1 FROM sqlite_master WHERE name = 'logs'").fetchall():
            for number, lane, slot, batches in db.execute("SELECT * FROM logs ORDER BY number").fetchall():
                (log := self._list(Window(int(lane), int(slot)), number)).scan()
                log.bounds += log.bounds[-1:] * (len(log.bounds) <= batches)
        for window, logs in self._of_window.items():
            count = sum(len(log.bounds) - 1 for log in logs)
            found.append((window, count, max(sum(log.bounds[-1] for log in logs) - count * _HEAD.size, 0)))
        self._count_bytes()
        return found

    def append(self, window: Window, batch: bytes) -> None:
        log = self._of_window[window][-1] if window in self else None
        if log is None or not log.takes_more or log.bounds[-1] >= FILE_BYTES:
            log = self._create(window)
        if log not in self._unsynced:
            log.takes_more = False  # if it has gone, the next batch starts another
            self._unsynced[log], log.takes_more = (os.open(log.path, os.O_WRONLY), len(log.bounds)), True
        size = os.pwritev(self._unsynced[log][0], [_head(window, batch), batch], log.bounds[-1])
        if size < _HEAD.size + len(batch):
            raise OSError("the disk took only part of a batch")
        log.bounds.append(log.bounds[-1] + size)
        self.nbytes += size

    def commit(self) -> None:
        for descriptor, _ in self._unsynced.values():
            if to_the_medium := getattr(fcntl, "F_FULLFSYNC", None):
                fcntl.fcntl(descriptor, to_the_medium)
            else:
                os.fsync(descriptor)
        while self._unsynced:
            log, (descriptor, _) = self._unsynced.popitem()
            os.close(descriptor)
            if log.bounds[-1] >= min(log.noted_bytes + MOST_UNNOTED_BYTES, FILE_BYTES):
                self._note(log)

    def note_all(self) -> None:
        """Between commits, and before the database's."""
        for log in chain.from_iterable(self._of_window.values()):
            if log.bounds[-1] != log.noted_bytes:
                self._note(log)

    def _note(self, log: _Log) -> None:
        values = len(log.bounds) - 1, int(log.path.name)
        self._connection().execute("UPDATE logs SET batches = ? WHERE number = ?", values)
        log.noted_bytes = log.bounds[-1]

    def roll_back(self) -> None:
        while self._unsynced:
            log, (descriptor, synced) = self._unsynced.popitem()
            log.bounds, log.takes_more = log.bounds[:synced], False
            with contextlib.suppress(OSError), open(descriptor, "wb") as file:
                file.truncate(log.bounds[-1])

    def batches(self, window: Window, first: int) -> Iterator[bytes]:
        """From the one with this number on."""
        for log in self._of_window.get(window, ()):
            if first < (count := len(log.bounds) - 1):
                yield from log.batches(first)
            first = max(first - count, 0)

    def discard(self, window: Window) -> None:
        if window in self:
            with (db := self._connection()):
                db.execute("DELETE FROM logs WHERE lane = ? AND slot = ?", window)
            for log in self._of_window.pop(window):
                log.path.unlink(missing_ok=True)
            self._count_bytes()

    def forget_all(self) -> None:
        """The database that listed them has been set aside."""
        self._of_window.clear()
        self._count_bytes()

    def rewrite_one(self, change: Callable[[bytes], bytes], after: int) -> int | None:
        """Changes the batches of the next file after the one with this number, and gives its own, if there is one."""
        later = (log for logs in self._of_window.values() for log in logs if int(log.path.name) > after)
        if (log := min(later, key=lambda log: int(log.path.name), default=None)) is None:
            return None
        self.commit()
        old = list(log.batches())
        new = [batch and change(batch) for batch in old]
        if new != old or not all(old) or (log.path.exists() and log.path.stat().st_size != log.bounds[-1]):
            bounds = [0, *accumulate(_HEAD.size + len(batch) for batch in new)]
            make_folder(self._folder)
            try:
                write_whole(log.path, b"".join(part for batch in new for part in (_head(log.window, batch), batch)))
            finally:
                if log.path.stat().st_size == bounds[-1]:  # it may have failed only after the new file took its place
                    log.bounds = bounds
        return int(log.path.name)

    def has_files(self) -> bool:
        return any(self._folder.glob("*"))

    def remove_unlisted(self) -> None:
        """Those that a stop or a failure has left behind."""
        for path in set(self._folder.glob("*")).difference(
            log.path for logs in self._of_window.values() for log in logs
        ):
            path.unlink(missing_ok=True)

    def _create(self, window: Window) -> _Log:
        """The file is there before it is listed."""
        make_folder(self._folder)
        with (db := self._connection()):
            db.execute(_TABLE)
            number = db.execute("INSERT INTO logs VALUES (NULL, ?, ?, 0)", window).lastrowid or 0
            (self._folder / str(number)).write_bytes(b"")
            sync(self._folder)
        (log := self._list(window, number)).takes_more = True
        return log

    def _list(self, window: Window, number: int) -> _Log:
        self._of_window[window].append(log := _Log(window, self._folder / str(number)))
        return log

    def _count_bytes(self) -> None:
        self.nbytes = sum(log.bounds[-1] for logs in self._of_window.values() for log in logs)
