"""The SQLite file of the appends: the small windows' batches, the list of the logs, and the count of the node's lives.

A file that is proven damaged is set aside, and a new one takes all that is still sound in it. Only the appends' thread
uses this.
"""

import contextlib
import logging
import sqlite3
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from shoal.runtime.syncing import sync
from shoal.windows.settings import Window
from shoal.windows.store.batch_logs import LOGS_TABLE, NOTE_LOG, LogRow, checksum
from shoal.windows.store.database_image import image_of, log_of

PAGE_BYTES = 16384
NEXT_ROW = (
    "SELECT rowid, lane, slot, CAST(checksum AS BLOB), CAST(batch AS BLOB) FROM batches "
    "WHERE rowid > ? ORDER BY rowid LIMIT 1"
)
ROWS_OF_WINDOW = (
    "SELECT rowid, CAST(checksum AS BLOB), CAST(batch AS BLOB) FROM batches "
    "WHERE lane = ? AND slot = ? AND rowid > ? ORDER BY rowid"
)
_MOST_ROWS = 1 << 48
_LAYOUT = f"PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = INCREMENTAL;"
_TABLE = """
    CREATE TABLE IF NOT EXISTS batches (lane INTEGER, slot INTEGER, checksum BLOB, batch BLOB);
    CREATE INDEX IF NOT EXISTS by_window ON batches (lane, slot);
"""
_NOT_DAMAGE = {
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_PROTOCOL,
    sqlite3.SQLITE_TOOBIG,
}
_WRONG_CONTENTS = sqlite3.Error, ValueError, TypeError

log = logging.getLogger(__name__)


class BatchListing(NamedTuple):
    """`batches` counts each window's in the database itself, and `sizes` their bytes."""

    life: int
    batches: Counter[Window]
    sizes: Counter[Window]
    logs: list[LogRow]


def listing_of(db: sqlite3.Connection) -> BatchListing:
    listing = BatchListing(life_in(db), Counter(), Counter(), _logs_in(db))
    query = "SELECT lane, slot, COUNT(*), TOTAL(LENGTH(batch)) FROM batches GROUP BY lane, slot"
    for lane, slot, batches, size in db.execute(query).fetchall():
        listing.batches[window := Window(int(lane), int(slot))] = batches
        listing.sizes[window] = int(size)
    return listing


def mend_index(db: sqlite3.Connection) -> None:
    """Batches are read by the index, which has no checksum. It is made anew if it lacks only batches that are sound."""

    def is_sound(row: int, lane: int, slot: int) -> bool:
        ((*_, stored, batch),) = db.execute(NEXT_ROW, (row - 1,)).fetchall()
        return bool(batch) and stored == checksum(Window(lane, slot), batch)

    lacking = set(db.execute("SELECT rowid, lane, slot FROM batches NOT INDEXED").fetchall())
    lacking.difference_update(db.execute("SELECT rowid, lane, slot FROM batches ORDER BY lane, slot").fetchall())
    if lacking and all(is_sound(*each) for each in lacking):
        db.executescript("REINDEX by_window")


def life_in(db: sqlite3.Connection) -> int:
    return int(db.execute("PRAGMA user_version").fetchall()[0][0])


def _logs_in(db: sqlite3.Connection) -> list[LogRow]:
    if not db.execute("SELECT 1 FROM sqlite_master WHERE name = 'logs'").fetchall():
        return []
    rows = db.execute("SELECT number, lane, slot, batches FROM logs ORDER BY number").fetchall()
    return [LogRow(*map(int, row)) for row in rows]


def may_be_damage(error: Exception) -> bool:
    """A full or failing disk leaves the file sound."""
    return isinstance(error, _WRONG_CONTENTS) and getattr(error, "sqlite_errorcode", 0) & 0xFF not in _NOT_DAMAGE


class BatchDatabase:
    """`life` is the last count that the file is known to have had. One with less is not the same file."""

    def __init__(self, path: Path, reserve_bytes: int) -> None:
        self.path, self._reserve_bytes, self.life = path, reserve_bytes, 0
        self._set_aside, self._draft = path.with_suffix(".damaged"), path.with_suffix(".draft")
        self._db: sqlite3.Connection | None = None

    def connection(self) -> sqlite3.Connection:
        if self._db is None:
            self._db = sqlite3.connect(self.path, check_same_thread=False)
            if not self.path.stat().st_size:  # these write, which a full disk would refuse
                self._db.executescript(_LAYOUT)
            log_pages = min(1000, self._reserve_bytes // 8 // PAGE_BYTES + 1)  # a checkpoint must fit in the reserve
            self._db.executescript(
                f"""
                PRAGMA locking_mode = EXCLUSIVE;
                PRAGMA journal_mode = WAL;
                PRAGMA synchronous = FULL;
                PRAGMA fullfsync = ON;
                PRAGMA secure_delete = ON;
                PRAGMA wal_autocheckpoint = {log_pages};
                PRAGMA journal_size_limit = 33554432;
                {_TABLE}
                """
            )
            if life_in(self._db) < self.life:
                raise sqlite3.DatabaseError("it has been deleted or replaced")
        return self._db

    def close(self) -> None:
        """It rolls back. The next connection reads the file afresh."""
        if self._db is not None:
            self._db.close()
            self._db = None

    def remove_set_aside(self, kept_s: float) -> None:
        self._draft.unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            if self._set_aside.stat().st_ctime < time.time() - kept_s:
                self._set_aside.unlink()

    def replace_if_damaged(self, known: BatchListing | None) -> set[Window] | None:
        """Gives the windows that have lost batches, or None if the file is sound. Raises OSError if it cannot tell.

        Unless it is `known` what the file should have, the new one counts no life, and so passes for an emptied disk.
        """
        self.close()
        with contextlib.closing(image_of(self.path)) as image:
            if (damage := self._damage_in(image)) is None:
                return None
            with contextlib.suppress(sqlite3.Error):
                image.execute("PRAGMA writable_schema = ON")  # it then reads a file that has been cut short
            short = self._write_draft(_sound_rows(image), known or _left_of_listing(image))
        self._take_draft()
        log.error("%s is damaged (%s), so it is set aside. A new one has what was sound in it.", self.path, damage)
        return short

    def replace_if_nothing_is_lost(self, needed: BatchListing) -> bool:
        """Gets rid of a sector that can never be read, once every batch that is still `needed` lies elsewhere."""

        def rows() -> Iterator[tuple[int, Window, bytes]]:
            for window in needed.batches:
                for row, stored, batch in self.connection().execute(ROWS_OF_WINDOW, (*window, 0)):
                    if batch and stored == checksum(window, batch):
                        yield row, window, batch

        with contextlib.closing(self):
            if self._write_draft(rows(), needed):
                return False
        self._take_draft()
        log.error("Part of %s cannot be read, so it is set aside. A new one has all that is still needed.", self.path)
        return True

    def _write_draft(self, rows: Iterable[tuple[int, Window, bytes]], known: BatchListing) -> set[Window]:
        """Gives the windows that are short. Each gets an empty batch, which every later life reads as damage."""
        self._draft.unlink(missing_ok=True)
        with contextlib.closing(sqlite3.connect(self._draft)) as new:
            new.executescript(f"{_LAYOUT} PRAGMA journal_mode = OFF; {_TABLE} {LOGS_TABLE}")
            new.execute(f"PRAGMA user_version = {known.life:d}")
            kept = Counter[Window]()
            for row, window, batch in rows:
                values = row, *window, checksum(window, batch), batch
                new.execute("INSERT INTO batches (rowid, lane, slot, checksum, batch) VALUES (?, ?, ?, ?, ?)", values)
                kept[window] += 1
            new.executemany("INSERT INTO batches VALUES (?, ?, x'', x'')", short := set(known.batches - kept))
            new.executemany(NOTE_LOG, known.logs)
            new.commit()
        return short

    def _take_draft(self) -> None:
        """A stop in between leaves no file, which passes for an emptied disk."""
        sync(self._draft)
        with contextlib.suppress(FileNotFoundError):
            self.path.replace(self._set_aside)
        log_of(self.path).unlink(missing_ok=True)
        self._draft.replace(self.path)
        sync(self.path.parent)

    def _damage_in(self, image: sqlite3.Connection) -> str | None:
        try:
            ((finding,),) = image.execute("PRAGMA integrity_check(1)").fetchall()
            if listing_of(image).life < self.life:
                return "it has been deleted or replaced"
            image.execute("UPDATE batches SET checksum = batch WHERE 0")
        except _WRONG_CONTENTS as error:
            return str(error)
        return None if finding == "ok" else " ".join(finding.split())


def _left_of_listing(image: sqlite3.Connection) -> BatchListing:
    listing = BatchListing(0, Counter(), Counter(), [])
    with contextlib.suppress(*_WRONG_CONTENTS):
        listing.logs.extend(_logs_in(image))
    return listing


def _sound_rows(image: sqlite3.Connection) -> Iterator[tuple[int, Window, bytes]]:
    """It steps over what is damaged, in ever longer strides."""
    after = failures = 0
    while after < _MOST_ROWS:
        with contextlib.suppress(*_WRONG_CONTENTS):
            if not (found := image.execute(NEXT_ROW, (after,)).fetchall()):
                return
            row, lane, slot, stored, batch = found[0]
            if after < row < _MOST_ROWS:
                if batch and stored == checksum(window := Window(lane, slot), batch):
                    yield row, window, batch
                after, failures = row, 0
                continue
        after, failures = after + (1 << failures // 64), failures + 1
