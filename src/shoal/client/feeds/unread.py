"""The rotated logs whose lines a follower has had to pass by, so that it vouches for none of their time."""

import os
from collections.abc import Iterable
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


class UnreadLogs:
    """Their lines may belong between any two other files. So each turn to another file begins a run that awaits them,
    until the follower has passed them and is in the log itself.
    """

    def __init__(self, spool: Spool) -> None:
        self._spool = spool
        self._passed = msgspec.json.decode(spool.recall(_PASSED) or b"[]", type=set[str])
        self.unopened: dict[Path, str] = {}
        self._unfinished: dict[LogFile, str] = {}

    def note(self, file: LogFile, is_finished: bool) -> None:
        if is_finished:
            self._unfinished.pop(file, None)
        elif file not in self._unfinished:
            self._unfinished[file] = key = file_key(file.stat())
            file.stands_for.add(key)

    def turn(self, is_to_live: bool) -> dict[str, bytes | None]:
        """Before the lines of another file than the last. Returns the notes to store with them."""
        unread = {*self.unopened.values(), *self._unfinished.values()}
        if awaits := unread - self._passed:
            self._spool.begin_run(awaits=awaits)
        return self.pass_by() if is_to_live else {}

    def pass_by(self) -> dict[str, bytes | None]:
        self._passed = {*self.unopened.values(), *self._unfinished.values()}
        return {_PASSED: msgspec.json.encode(self._passed) if self._passed else None}

    def note_all_read(self, files: Iterable[LogFile]) -> None:
        """The open files have no more lines that can be read."""
        if awaited := self._spool.progress.awaited:
            read = {key for file in files if file not in self._unfinished for key in file.stands_for & awaited}
            if read:
                self._spool.progress.note_read(read, self._spool.last_number)
                self._spool.catch_up()
