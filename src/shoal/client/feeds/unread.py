"""The rotated logs whose lines a follower has had to pass by, so that it vouches for none of their time."""

import contextlib
import os
from collections.abc import Container, Iterable
from pathlib import Path

import msgspec

from shoal.client.feeds.cursors import Cursor, LogFile
from shoal.client.feeds.spool import Spool

_PASSED = "unread files"


def file_key(status: os.stat_result) -> str:
    """A rename or a new mode leaves it as it is."""
    return f"file {status.st_size} {status.st_mtime_ns}"


def cursor_key(cursor: Cursor) -> str:
    """For whichever file goes on from there."""
    return f"after {cursor.offset} {cursor.tail.digest}"


class _Unopened:
    """Where the system allows, it is held without the right to read it, so that no new log gets its inode."""

    def __init__(self, path: Path, status: os.stat_result) -> None:
        self.status, self._held = status, -1
        with contextlib.suppress(OSError, AttributeError):
            self._held = os.open(path, os.O_PATH)

    def close(self) -> None:
        """Takes its last `status`, wherever it is by now."""
        with contextlib.suppress(OSError):
            try:
                self.status = os.fstat(self._held)
            finally:
                os.close(self._held)


class UnreadLogs:
    """Their lines may belong between any two other files. So each turn to another file begins a run that awaits them,
    until the follower has passed them and is in the log itself.
    """

    def __init__(self, spool: Spool) -> None:
        self._spool = spool
        self._passed = msgspec.json.decode(spool.recall(_PASSED) or b"[]", type=set[str])
        self._unopened: dict[int, _Unopened] = {}  # by inode
        self._gone = set[str]()  # they left the folder before they could be opened
        self._unfinished: dict[LogFile, str] = {}

    @property
    def has_unopened(self) -> bool:
        return bool(self._unopened)

    @property
    def has_lost(self) -> bool:
        """Whether a file has gone that no run has yet been begun for."""
        return bool(self._gone - self._passed)

    def note_scan(self, unopened: Iterable[Path], opened: Container[int]) -> None:
        """With the logs that could not be opened this time, and the inodes of those that are open."""
        before, self._unopened = self._unopened, {}
        for path in unopened:
            with contextlib.suppress(OSError):
                if (status := path.stat()).st_ino not in self._unopened:
                    self._unopened[status.st_ino] = _Unopened(path, status)
        for inode, file in before.items():
            file.close()
            if inode not in self._unopened and inode not in opened and file.status.st_size:
                self._gone.add(file_key(file.status))

    def close(self) -> None:
        self.note_scan((), ())

    def _keys(self) -> set[str]:
        return {*(file_key(each.status) for each in self._unopened.values()), *self._gone, *self._unfinished.values()}

    def note(self, file: LogFile, is_finished: bool) -> None:
        if is_finished:
            self._unfinished.pop(file, None)
        elif file not in self._unfinished:
            self._unfinished[file] = key = file_key(file.stat())
            file.stands_for.add(key)

    def turn(self, is_to_live: bool) -> dict[str, bytes | None]:
        """Before the lines of another file than the last. Returns the notes to store with them."""
        if awaits := self._keys() - self._passed:
            self._spool.begin_run(awaits=awaits)
        return self.pass_by() if is_to_live else {}

    def pass_by(self) -> dict[str, bytes | None]:
        self._passed, self._gone = self._keys(), set()
        return {_PASSED: msgspec.json.encode(self._passed) if self._passed else None}

    def note_all_read(self, files: Iterable[LogFile]) -> None:
        """The open files have no more lines that can be read."""
        if awaited := self._spool.progress.awaited:
            read = {key for file in files if file not in self._unfinished for key in file.stands_for & awaited}
            if read:
                self._spool.progress.note_read(read, self._spool.last_number)
                self._spool.catch_up()
