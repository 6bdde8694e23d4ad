"""The batches of a large window, in files that are only appended to. SQLite would write each byte four times.

The database lists the files. A batch is confirmed only once its file has been synced, and the database has then noted
how many it has. So whatever is wrong within that count is damage, and reads as an empty batch. Whatever is wrong beyond
it was never confirmed, however a power cut has torn it. See journal/read-errors-are-not-damage.md.

A file that cannot be read raises OSError, and is tried again the next time. Only the appends' thread uses this.
"""

import contextlib
import fcntl
import os
import sqlite3
import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate, chain
from pathlib import Path
from typing import NamedTuple

import xxhash

from shoal.runtime.syncing import make_folder, sync, write_whole
from shoal.windows.settings import Window

FOLDER_NAME = "appends-logs-1"  # the number is the format's version
FILE_BYTES = 16 << 20  # appends wait while an erasure writes one again
LOGS_TABLE = "CREATE TABLE IF NOT EXISTS logs (number INTEGER PRIMARY KEY AUTOINCREMENT, lane, slot, batches)"
NOTE_LOG = "INSERT OR REPLACE INTO logs VALUES (?, ?, ?, ?)"
_SIZE = struct.Struct("<I")
_HEAD = struct.Struct("<II8s")  # a batch's size, the size's hash, and the batch's checksum


class LogRow(NamedTuple):
    """What the database has of a file."""

    number: int
    lane: int
    slot: int
    batches: int


def checksum(window: Window, batch: bytes) -> bytes:
    return xxhash.xxh3_64_digest(batch, seed=(window.slot << 20 ^ window.lane) % 2**64)


def _head(window: Window, batch: bytes) -> bytes:
    return _HEAD.pack(len(batch), xxhash.xxh32_intdigest(_SIZE.pack(len(batch))), checksum(window, batch))


def _size_in(head: bytes) -> int | None:
    is_sound = len(head) == _HEAD.size and _HEAD.unpack(head)[1] == xxhash.xxh32_intdigest(head[: _SIZE.size])
    return _HEAD.unpack(head)[0] if is_sound else None


@dataclass(eq=False)
class _Log:
    """Frame i lies from `bounds[i]` to `bounds[i + 1]`. Until the file `is_scanned`, only their number is known.

    Nothing is added after a restart or a write that failed. `read_as` is the file's state when it was last checked.
    """

    window: Window
    path: Path
    bounds: list[int] = field(default_factory=lambda: [0])
    takes_more: bool = False
    is_scanned: bool = False
    read_as: tuple[int, int] | None = None

    @property
    def count(self) -> int:
        return len(self.bounds) - 1

    @property
    def row(self) -> LogRow:
        return LogRow(int(self.path.name), *self.window, self.count)

    def scan(self) -> None:
        """Finds the frames by their heads. Sound ones beyond the count stay, since it may have been noted late."""
        if self.is_scanned:
            return
        bounds = [0]
        try:
            with self.path.open("rb") as file:
                os.fsync(file.fileno())  # the last life may have ended before this
                while (size := _size_in(head := file.read(_HEAD.size))) is not None:
                    if len(bounds) > self.count and head != _head(self.window, file.read(size)):
                        break
                    bounds.append(file.seek(bounds[-1] + _HEAD.size + size))
        except FileNotFoundError:
            self.bounds = [0] * max(len(self.bounds), 2)
        else:
            self.bounds, self.is_scanned = bounds + bounds[-1:] * (len(self.bounds) - len(bounds)), True

    def batches(self, first: int = 0) -> Iterator[bytes]:
        try:
            file = self.path.open("rb")  # without a buffer, a read that fails half-way would just be short
        except FileNotFoundError:
            yield from [b""] * (self.count - first)
            return
        with file:
            for start, stop in zip(self.bounds[first:], self.bounds[first + 1 :], strict=False):
                file.seek(start)
                head, batch = file.read(_HEAD.size), file.read(max(stop - start - _HEAD.size, 0))
                yield batch if head == _head(self.window, batch) else b""

    def was_touched(self) -> bool:
        """Whether another program has plainly been at the file since this was last asked."""
        try:
            stat = self.path.stat()
        except FileNotFoundError:
            return True
        before, self.read_as = self.read_as, (self.bounds[-1], stat.st_mtime_ns)
        is_rewritten = before is not None and before[0] == self.bounds[-1] and before != self.read_as
        return is_rewritten or stat.st_size < self.bounds[-1] or not self.is_scanned


class BatchLogs:
    """`nbytes` is what they all take."""

    def __init__(self, folder: Path, connection: Callable[[], sqlite3.Connection]) -> None:
        self._folder, self._connection, self.nbytes, self._last_number = folder / FOLDER_NAME, connection, 0, 0
        self._of_window = defaultdict[Window, list[_Log]](list)
        self._unsynced: dict[_Log, tuple[int, int]] = {}  # its descriptor, and how many of its bounds are synced
        self._has_table, self._found = False, set[Window]()

    def __contains__(self, window: Window) -> bool:
        return window in self._of_window

    def find(self, rows: Collection[LogRow]) -> Counter[Window]:
        """At the start. Gives about how many bytes each window has."""
        numbers = [int(path.name) for path in self._files() if path.name.isdecimal()]
        self._last_number, sizes = max([0, *numbers, *(row.number for row in rows)]), Counter[Window]()
        for number, lane, slot, batches in rows:
            log = self._list(_Log(Window(lane, slot), self._folder / str(number), [0] * (batches + 1)))
            with contextlib.suppress(OSError):  # whoever needs its batches tries again
                log.scan()
            sizes[log.window] += max(log.bounds[-1] - log.count * _HEAD.size, 0)
        self._count_bytes()
        self._found = set(sizes)
        return sizes

    def unlist_misfiled(self, possible: Collection[Window]) -> list[Window]:
        """A row has no checksum, so damage can list a file under a window that never was. Gives such windows.

        They are from before this start, are not `possible`, and have no sound batch. `adopt` then finds their files.
        """
        self.commit()
        suspects = [each for each in self._found if each in self and each not in possible]
        misfiled = [each for each in suspects if not any(self.batches(each, 0))]
        for window in misfiled:
            self._unlist(window)
        return misfiled

    def adopt(self, windows: Collection[Window]) -> Counter[Window]:
        """Lists the files of these windows that the database has lost, and gives their bytes.

        A checksum is seeded by its window, so any sound frame tells whose file it is.
        """
        self.commit()
        sizes = Counter[Window]()
        for path in sorted(path for path in self._unlisted() if path.name.isdecimal()):
            owners, count = list[Window](), 0
            with path.open("rb") as file:
                while not owners and (size := _size_in(head := file.read(_HEAD.size))) is not None:
                    batch, count = file.read(size), count + 1
                    owners = [window for window in windows if head == _head(window, batch)]
            for window in owners[:1]:
                (log := _Log(window, path, [0] * (count + 1))).scan()
                self._note([log])
                self._connection().commit()
                sizes[window] += self._list(log).bounds[-1]
        self._count_bytes()
        return sizes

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

    def close_files_of(self, window: Window) -> None:
        """Its next batch starts a new one. After a restart, no frame can be found beyond a damaged head."""
        for log in self._of_window.get(window, ()):
            log.takes_more = False

    def commit(self) -> None:
        """The database's own commit must follow."""
        for descriptor, _ in self._unsynced.values():
            if to_the_medium := getattr(fcntl, "F_FULLFSYNC", None):
                fcntl.fcntl(descriptor, to_the_medium)
            else:
                os.fsync(descriptor)
        synced = list(self._unsynced)
        while self._unsynced:
            os.close(self._unsynced.popitem()[1][0])
        self._note(synced)

    def note_all(self) -> None:
        """For a new life, which counts on the sound frames that it has found beyond the last one's notes."""
        self.commit()
        self._note(list(self._all()))

    def _note(self, logs: Collection[_Log]) -> None:
        if logs:
            self._database().executemany(NOTE_LOG, [log.row for log in logs])

    def _database(self) -> sqlite3.Connection:
        if not self._has_table:
            self._connection().execute(LOGS_TABLE)
            self._has_table = True
        return self._connection()

    def roll_back(self) -> None:
        self._has_table = False
        while self._unsynced:
            log, (descriptor, synced) = self._unsynced.popitem()
            log.bounds, log.takes_more = log.bounds[:synced], False
            with contextlib.suppress(OSError), open(descriptor, "wb") as file:
                file.truncate(log.bounds[-1])

    def rows(self) -> list[LogRow]:
        return [log.row for log in self._all()]

    def count(self, window: Window) -> int:
        return sum(log.count for log in self._of_window.get(window, ()))

    def touched(self) -> set[Window]:
        return {log.window for log in self._all() if log.was_touched()}

    def batches(self, window: Window, first: int) -> Iterator[bytes]:
        """From the one with this number on."""
        for log in self._of_window.get(window, ()):
            log.scan()
            if first < log.count:
                yield from log.batches(first)
            first = max(first - log.count, 0)

    def discard(self, window: Window) -> None:
        if window in self:
            self.commit()
            for log in self._unlist(window):
                log.path.unlink(missing_ok=True)
            self._count_bytes()

    def _unlist(self, window: Window) -> list[_Log]:
        with (db := self._database()):
            db.execute("DELETE FROM logs WHERE lane = ? AND slot = ?", window)
        return self._of_window.pop(window)

    def rewrite_one(self, change: Callable[[bytes], bytes], only: Window | None, after: int) -> int | None:
        """Changes the batches of the next file after the one with this number, and gives its own, if there is one."""
        later = (log for log in self._all() if log.row.number > after and only in (None, log.window))
        if (log := min(later, key=lambda log: log.row, default=None)) is None:
            return None
        self.commit()
        log.scan()
        old = list(log.batches())
        new = [batch and change(batch) for batch in old]
        if new != old or not all(old) or (log.path.exists() and log.path.stat().st_size != log.bounds[-1]):
            make_folder(self._folder)
            took_more, log.takes_more, log.is_scanned = log.takes_more, False, False  # a failure may leave either file
            write_whole(log.path, b"".join(part for batch in new for part in (_head(log.window, batch), batch)))
            log.bounds = [0, *accumulate(_HEAD.size + len(batch) for batch in new)]
            log.takes_more, log.is_scanned = took_more, True
        return log.row.number

    def remove_unlisted(self) -> None:
        """Those that a stop or a failure has left behind."""
        for path in self._unlisted():
            path.unlink(missing_ok=True)

    def _unlisted(self) -> set[Path]:
        return set(self._files()).difference(log.path for log in self._all())

    def _files(self) -> list[Path]:
        try:
            return list(self._folder.iterdir())
        except FileNotFoundError:
            return []

    def _all(self) -> Iterable[_Log]:
        return chain.from_iterable(self._of_window.values())

    def _create(self, window: Window) -> _Log:
        """The database lists it with its first batch."""
        make_folder(self._folder)
        self._last_number += 1
        (path := self._folder / str(self._last_number)).touch(exist_ok=False)
        sync(self._folder)
        return self._list(_Log(window, path, takes_more=True, is_scanned=True))

    def _list(self, log: _Log) -> _Log:
        self._of_window[log.window].append(log)
        return log

    def _count_bytes(self) -> None:
        self.nbytes = sum(log.bounds[-1] for log in self._all())
