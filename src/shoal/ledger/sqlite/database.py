"""The SQLite file behind a SqliteLedger. Only the server opens it."""

import contextlib
import sqlite3
from collections.abc import Iterable, Sequence
from pathlib import Path

from shoal.ledger.interface import Entry
from shoal.ledger.sqlite.frames import Delete, Swap

FORMAT = 1
SCHEMA = f"""
    BEGIN IMMEDIATE;
    CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE head (revision INTEGER NOT NULL);
    INSERT INTO head VALUES (1);
    PRAGMA user_version = {FORMAT};
    COMMIT;
"""


class Database:
    """Raises sqlite3.Error when the file is damaged, of another format, or on a full disk."""

    def __init__(self, path: Path) -> None:
        self._db = sqlite3.connect(path, isolation_level=None, timeout=1.0)
        self._db.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;")
        (found,) = self._db.execute("PRAGMA user_version").fetchone()
        if found == 0:
            self._db.executescript(SCHEMA)
        elif found != FORMAT:
            raise sqlite3.DatabaseError(f"its format is {found}, and this version of Shoal reads format {FORMAT}")

    def revision(self) -> int:
        return int(self._db.execute("SELECT revision FROM head").fetchone()[0])

    def get(self, key: str) -> Entry | None:
        row = self._db.execute("SELECT value, revision FROM entries WHERE key = ?", (key,)).fetchone()
        return Entry(*row) if row else None

    def scan(self, start: str, stop: str) -> dict[str, tuple[bytes, int]]:
        query = "SELECT key, value, revision FROM entries WHERE key >= ? AND key < ? ORDER BY key"
        return {key: (value, revision) for key, value, revision in self._db.execute(query, (start, stop))}

    def write(self, calls: Sequence[Swap | Delete]) -> list[int | None]:
        """Applies the calls in order, with one sync for all. Gives each one's revision, or None if it did nothing."""
        if not calls:
            return []
        outcomes: list[int | None] = []
        with self._db:
            self._db.execute("BEGIN IMMEDIATE")
            revision = self.revision()
            for call in calls:
                changed = self._swap(call, revision + 1) if isinstance(call, Swap) else self._delete(call)
                revision += changed
                outcomes.append(revision if changed else None)
            if any(outcomes):
                self._db.execute("UPDATE head SET revision = ?", (revision,))
        return outcomes

    def drop_history(self) -> None:
        """Old values stay in free pages and in the log until the file is written anew, and the log is cut off."""
        self._db.execute("VACUUM")
        if self._db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()[0]:
            raise sqlite3.OperationalError("another program is reading it")

    def close(self) -> None:
        self._db.close()

    def _swap(self, call: Swap, revision: int) -> bool:
        for key, expected in (call.given | {call.key: call.expected}).items():
            if (current.revision if (current := self.get(key)) else 0) != expected:
                return False
        rows = [(key, value, revision) for key, value in call.writes.items()]
        self._db.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", rows)
        self._db.executemany("DELETE FROM entries WHERE key = ?", zip(call.removes, strict=True))
        return True

    def _delete(self, call: Delete) -> bool:
        return self._db.execute("DELETE FROM entries WHERE key >= ? AND key < ?", (call.start, call.stop)).rowcount > 0


def entries_at_rest(path: Path, prefixes: Iterable[str]) -> dict[str, bytes]:
    """Those whose keys start so. It needs no server, and changes nothing."""
    with contextlib.closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as db:
        query = "SELECT key, value FROM entries WHERE key >= ? AND key < ?"
        return {key: value for prefix in prefixes for key, value in db.execute(query, (prefix, prefix + "~"))}
