"""Lines that wait on disk for the cluster's acknowledgement, and the checkpoint of the source that gave them."""

import contextlib
import errno
import math
import os
import sqlite3
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain
from pathlib import Path

import msgspec

from shoal.client.feeds.overflow import GapMark, Overflow, set_aside
from shoal.client.feeds.progress import FeedProgress, FeedRun, FeedState
from shoal.client.rejects import REJECTED_FILE
from shoal.node.locks import sole_use
from shoal.records.readers.chunk import Chunk
from shoal.records.receipt import RejectedLine
from shoal.records.watermark import NEVER, Watermark
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import make_folder
from shoal.runtime.tasks import Signal
from shoal.runtime.terminal import counted, note

RESERVE_BYTES = 4 << 20  # deleting a chunk needs room for a journal of its pages, and of those that move into them
MOST_HELD_BYTES = 256 << 20  # in memory while the disk is full; lines beyond that are dropped, and counted
MOST_REPEATS_BYTES = 8 << 20
TRY_FULL_DISK_S = 1.0

_SCHEMA = """
    PRAGMA synchronous = EXTRA;
    PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS waiting (number INTEGER PRIMARY KEY, source TEXT, lines BLOB, body BLOB);
    CREATE TABLE IF NOT EXISTS checkpoint (only INTEGER PRIMARY KEY, state BLOB);
    CREATE TABLE IF NOT EXISTS remembered (name TEXT PRIMARY KEY, value BLOB);
"""
_REPEATS = "CREATE TABLE IF NOT EXISTS repeats (until INTEGER PRIMARY KEY, counts BLOB)"
_STATE, _SINCE = "runs", "whole since"  # an old spool has only the second
_NO_SINCE = b"null"
_REMEMBER = "REPLACE INTO remembered VALUES (?, ?)"

Numbered = tuple[int, Chunk]


def up_to(size_bytes: int, chunks: Iterable[Numbered]) -> dict[int, Chunk]:
    """Chunks by their numbers, until they reach this size. There is one at least, if any is offered."""
    taken = {}
    for number, chunk in chunks:
        taken[number] = chunk
        if (size_bytes := size_bytes - len(chunk.body)) <= 0:
            break
    return taken


class Spool:
    """Lines and checkpoint are written together, so a kill at any moment neither loses a line nor skips one.

    What a full disk will not take is held in memory, and is delivered from there. The overflow keeps it too, as far as
    that has room. The checkpoint on disk stays behind, so a source that can read its lines again loses none even then.

    A write that fails halfway may find no room to be rolled back either. The database then cannot be read until there
    is room, so its chunks wait, and hold the watermarks back.
    """

    def __init__(self, folder: Path, database: sqlite3.Connection) -> None:
        self._folder, self._database = folder, database
        self._rejected_file, self._reserve = folder / REJECTED_FILE, folder / "reserve"
        self.rejected = self.dropped = self.held_bytes = 0
        self.waiting_bytes: int = database.execute("SELECT coalesce(sum(length(body)), 0) FROM waiting").fetchone()[0]
        self.last_number: int = database.execute("SELECT coalesce(max(number), 0) FROM waiting").fetchone()[0]
        self.filled = Signal()
        self.progress = FeedProgress(self._kept_state(), self.last_number)
        self.is_full, self._try_at = False, -math.inf
        # What has yet to be written or deleted.
        self._held: dict[int, Chunk] = {}
        self._checkpoint: bytes | None = None
        self._repeats, self._unkept = bytearray(), bytearray()
        self._notes: dict[str, bytes | None] = {}
        self._delivered: set[int] = set()
        self._overflow, self._gap = Overflow(folder / "overflow"), GapMark(folder / "gap")
        self.lost_since = self._gap.since  # if the last run ended with lines that were only in memory
        for number, chunk in self._overflow.recover(self.last_number + 1).items():
            self._hold(number, chunk)
        self.progress.of_no_run = set(self._held)
        self.catch_up()

    @classmethod
    @contextlib.contextmanager
    def open(cls, folder: Path) -> Iterator["Spool"]:
        try:
            make_folder(folder)
        except OSError as error:
            raise CommandError(f"cannot make {folder}: {error.strerror}; name another folder with --spool") from None
        try:
            with (
                sole_use(folder, CommandError(f"another process is running this feed, with the spool {folder}")),
                contextlib.closing(sqlite3.connect(folder / "spool-1.db")) as database,
            ):
                if not database.execute("PRAGMA page_count").fetchone()[0]:  # setting it writes, which may fail
                    database.execute("PRAGMA auto_vacuum = FULL")
                database.executescript(_SCHEMA)
                yield cls(folder, database)
        except sqlite3.Error as error:
            raise CommandError(f"cannot use the spool {folder}: {error}") from None

    @property
    def checkpoint(self) -> bytes | None:
        row = self._database.execute("SELECT state FROM checkpoint").fetchone()
        return bytes(row[0]) if row else None

    @property
    def repeats(self) -> bytes:
        """The latest of those that `add` was given, joined."""
        if not self._database.execute("SELECT 1 FROM sqlite_master WHERE name = 'repeats'").fetchone():
            return b""
        return b"".join(counts for (counts,) in self._database.execute("SELECT counts FROM repeats ORDER BY until"))

    @property
    def only_in_memory_bytes(self) -> int:
        return sum(len(chunk.body) for number, chunk in self._held.items() if number not in self._overflow)

    @property
    def trouble(self) -> str | None:
        lost = f", and it has dropped {counted(self.dropped, 'line')}" if self.dropped else ""
        return f"the disk of its spool is full{lost}" if self.is_full else None

    def name_source(self, name: str) -> None:
        """It keeps its first name, which may hold a host's."""
        if not self.progress.state.source:
            self.progress.state.source, self.progress.has_changed = name, True

    def begin_run(self, since: float | None = None, awaits: Iterable[str] = ()) -> None:
        """The source has lost lines, and has lost none `since` this time, or since the next that it adds.

        That is stored with those lines. `awaits` is as in `FeedRun`.
        """
        self.progress.begin_run(FeedRun(self.last_number + 1, since, awaits=sorted(awaits)))

    def note_restore(self, restored_at: float) -> None:
        """Of the chunks that wait, only those that none has overtaken can still vouch."""
        if self.progress.state.started < restored_at:
            waiting, last_gone = set[int](), self.last_number
            with _unless_full():
                waiting = {each for (each,) in self._database.execute("SELECT number FROM waiting")} - self._delivered
            while last_gone in waiting or last_gone in self._held:
                last_gone -= 1
            self.progress.note_restore(restored_at, last_gone)

    def watermarks(self) -> list[Watermark]:
        on_disk = -math.inf
        with _unless_full():
            on_disk = self._database.execute("SELECT min(number) FROM waiting").fetchone()[0] or math.inf
        return self.progress.watermarks(min([on_disk, *self._held]))

    def _kept_state(self) -> FeedState:
        """An earlier release's spool says neither when it began, nor of which run its waiting lines are."""
        if kept := self.recall(_STATE):
            state = msgspec.json.decode(kept, type=FeedState)
            if self.recall(_SINCE) != _NO_SINCE:  # a feed that keeps only that has run since
                state.runs = [FeedRun(self.last_number + 1)]
            return state
        if not (self.checkpoint or self.last_number or self.recall(_SINCE)):
            return FeedState()
        is_whole = not self.last_number and self.recall(_SINCE) != _NO_SINCE
        return FeedState(started=1.0, runs=[FeedRun(self.last_number + 1, opens_log=is_whole)])

    def recall(self, name: str) -> bytes | None:
        row = self._database.execute("SELECT value FROM remembered WHERE name = ?", [name]).fetchone()
        return bytes(row[0]) if row else None

    def recall_all(self, prefix: str) -> list[bytes]:
        rows = self._database.execute("SELECT value FROM remembered WHERE instr(name, ?) = 1", [prefix])
        return [bytes(value) for (value,) in rows]

    def remember(self, name: str, value: bytes) -> None:
        """For what a source would like to know after a restart, and need not be in step with its lines."""
        with _unless_full(), self._database:
            self._database.execute(_REMEMBER, [name, value])

    def add(
        self,
        chunks: Sequence[Chunk],
        checkpoint: bytes | None = None,
        repeats: bytes = b"",
        notes: Mapping[str, bytes | None] | None = None,
    ) -> None:
        """Chunks get rising numbers, and none is used twice in one run. `repeats` is an appendix to the checkpoint.

        `notes` are remembered in step with the lines, and one that is None is forgotten.
        """
        first_number = self.last_number + 1
        for chunk in (each for each in chunks if each.body):
            if self.is_full and self.held_bytes >= MOST_HELD_BYTES:
                if not self.dropped:
                    note(f"warning: the disk of {self._folder} is still full, so new lines are lost")
                self.dropped += len(chunk.lines)
                if self.progress.since != NEVER:  # only a listener gets here, and it begins the next run itself
                    self.begin_run(NEVER)
                continue
            self._hold(self.last_number + 1, chunk)
        self._checkpoint = checkpoint or self._checkpoint
        self._notes.update(notes or {})
        self._repeats += repeats
        del self._repeats[:-MOST_REPEATS_BYTES]
        self.catch_up()
        with _unless_full():
            for number in filter(self._held.__contains__, range(first_number, self.last_number + 1)):
                self._overflow.keep(number, self._held[number])
            self._gap.set(len(self._held) > len(self._overflow))
        self.filled.fire()

    def oldest_first(self, after: int = 0) -> Iterator[Numbered]:
        held = [each for each in self._held.items() if each[0] > after]
        return chain(self._select("SELECT * FROM waiting WHERE number > ? ORDER BY number", after), held)

    def newest_first(self) -> Iterator[Numbered]:
        return chain(list(self._held.items())[::-1], self._select("SELECT * FROM waiting ORDER BY number DESC"))

    def remove(self, chunks: dict[int, Chunk]) -> None:
        for number, chunk in chunks.items():
            self.waiting_bytes -= len(chunk.body)
            if self._held.pop(number, None):
                self.held_bytes -= len(chunk.body)
            else:
                self._delivered.add(number)
        with _unless_full():
            self._overflow.drop(chunks)
            self._gap.set(len(self._held) > len(self._overflow))
        self._try_at = -math.inf
        self.catch_up()

    def keep_rejected(self, source: str, lines: Sequence[tuple[RejectedLine, bytes]]) -> None:
        self._unkept += b"".join(line + b"\n" for _, line in lines)
        self.catch_up()
        self.rejected += len(lines)
        for each, _ in lines:
            note(f"{source}:{each.line}: {each.reason}")
        later = " once its disk has room" if self._unkept else ""
        note(f"{counted(len(lines), 'rejected line')} kept in {self._rejected_file}{later}")

    def catch_up(self) -> None:
        """Brings the disk up to date, as far as it has room."""
        if time.monotonic() < self._try_at:
            return
        was_full, self.is_full = self.is_full, True
        with _unless_full():
            self._write_rejected()
            self._delete(list(self._delivered))
        with _unless_full():
            if self._delivered or self._unkept:
                self._reserve.unlink(missing_ok=True)
                for number in sorted(self._delivered):
                    self._delete([number])
                self._write_rejected()
            self._write_held()
            self.is_full = False
        if self.is_full:
            self._try_at = time.monotonic() + TRY_FULL_DISK_S
            if not was_full:
                note(f"warning: the disk of {self._folder} is full; lines are still sent, and few more can wait there")
        elif was_full:
            note(f"the disk of {self._folder} has room again")

    def _hold(self, number: int, chunk: Chunk) -> None:
        self._held[number], self.last_number = chunk, number
        self.held_bytes += len(chunk.body)
        self.waiting_bytes += len(chunk.body)

    def _select(self, query: str, *values: int) -> Iterator[Numbered]:
        with _unless_full(), contextlib.closing(self._database.execute(query, values)) as rows:
            for number, source, lines, body in rows:
                if number not in self._delivered:
                    yield number, Chunk(source, body, msgspec.msgpack.decode(lines))

    def _delete(self, numbers: list[int]) -> None:
        if numbers:
            with self._database:
                self._database.executemany("DELETE FROM waiting WHERE number = ?", [[number] for number in numbers])
            self._delivered.difference_update(numbers)

    def _write_rejected(self) -> None:
        if self._unkept:
            with self._rejected_file.open("ab", buffering=0) as file:
                while self._unkept:
                    del self._unkept[: file.write(self._unkept)]
                os.fsync(file.fileno())

    def _write_held(self) -> None:
        """The reserve comes first, so that lines never take the room that is needed to delete them."""
        set_aside(self._reserve, RESERVE_BYTES)
        self._gap.make_room()
        self._overflow.make_room()
        rows = (
            (number, each.source.encode(errors="replace").decode(), msgspec.msgpack.encode(list(each.lines)), each.body)
            for number, each in self._held.items()
        )
        if self.progress.has_changed:
            self._notes |= {_STATE: msgspec.json.encode(self.progress.state), _SINCE: _NO_SINCE}
            self.progress.has_changed = False
        with self._database:
            if self._held:
                self._database.executemany("INSERT INTO waiting VALUES (?, ?, ?, ?)", rows)
            if self._checkpoint:
                self._database.execute("REPLACE INTO checkpoint VALUES (0, ?)", [self._checkpoint])
            for name, value in self._notes.items():
                if value is None:
                    self._database.execute("DELETE FROM remembered WHERE name = ?", [name])
                else:
                    self._database.execute(_REMEMBER, [name, value])
            if self._repeats:
                self._database.execute(_REPEATS)
                until = len(self._repeats) + (
                    self._database.execute("SELECT max(until) FROM repeats").fetchone()[0] or 0
                )
                self._database.execute("INSERT INTO repeats VALUES (?, ?)", [until, self._repeats])
                self._database.execute("DELETE FROM repeats WHERE until < ?", [until - MOST_REPEATS_BYTES])
        self._held, self.held_bytes, self._checkpoint, self._repeats = {}, 0, None, bytearray()
        self._notes = {}
        self._overflow.clear()
        self._gap.set(False)


@contextlib.contextmanager
def _unless_full() -> Iterator[None]:
    """Ends the block quietly if the disk, or a quota, has no room. SQLite calls some of those a failure to write."""
    try:
        yield
    except sqlite3.OperationalError as error:
        if error.sqlite_errorcode & 0xFF not in (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN):
            raise
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG):
            raise
