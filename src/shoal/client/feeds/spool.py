"""Lines that wait on disk for the cluster's acknowledgement, and the checkpoint of the source that gave them."""

import asyncio
import contextlib
import os
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from shoal.node.locks import sole_use
from shoal.records.readers.chunk import Chunk
from shoal.records.receipt import RejectedLine
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import counted, note

_SCHEMA = """
    PRAGMA auto_vacuum = FULL;
    PRAGMA synchronous = EXTRA;
    PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS waiting (number INTEGER PRIMARY KEY, source TEXT, lines BLOB, body BLOB);
    CREATE TABLE IF NOT EXISTS checkpoint (only INTEGER PRIMARY KEY, state BLOB);
    CREATE TABLE IF NOT EXISTS remembered (name TEXT PRIMARY KEY, value BLOB);
"""


class Spool:
    """Lines and checkpoint are written together, so a kill at any moment neither loses a line nor skips one."""

    def __init__(self, folder: Path, database: sqlite3.Connection) -> None:
        self._database = database
        self._rejected_file = folder / "rejected.jsonl"
        self.rejected = 0
        self.waiting_bytes: int = database.execute("SELECT coalesce(sum(length(body)), 0) FROM waiting").fetchone()[0]
        self.filled = asyncio.Event()

    @classmethod
    @contextlib.contextmanager
    def open(cls, folder: Path) -> Iterator["Spool"]:
        try:
            folder.mkdir(0o700, parents=True, exist_ok=True)
        except OSError as error:
            raise CommandError(f"cannot make {folder}: {error.strerror}; name another folder with --spool") from None
        try:
            with (
                sole_use(folder, CommandError(f"another process is running this feed, with the spool {folder}")),
                contextlib.closing(sqlite3.connect(folder / "spool-1.db")) as database,
            ):
                database.executescript(_SCHEMA)
                yield cls(folder, database)
        except sqlite3.Error as error:
            raise CommandError(f"cannot use the spool {folder}: {error}") from None

    @property
    def checkpoint(self) -> bytes | None:
        row = self._database.execute("SELECT state FROM checkpoint").fetchone()
        return bytes(row[0]) if row else None

    def recall(self, name: str) -> bytes | None:
        row = self._database.execute("SELECT value FROM remembered WHERE name = ?", [name]).fetchone()
        return bytes(row[0]) if row else None

    def remember(self, name: str, value: bytes) -> None:
        """For what a source would like to know after a restart, and need not be in step with its lines."""
        with self._database:
            self._database.execute("REPLACE INTO remembered VALUES (?, ?)", [name, value])

    def add(self, chunks: Sequence[Chunk], checkpoint: bytes | None = None) -> None:
        rows = [(each.source, msgspec.msgpack.encode(list(each.lines)), each.body) for each in chunks if each.body]
        with self._database:
            self._database.executemany("INSERT INTO waiting (source, lines, body) VALUES (?, ?, ?)", rows)
            if checkpoint is not None:
                self._database.execute("REPLACE INTO checkpoint VALUES (0, ?)", [checkpoint])
        self.waiting_bytes += sum(len(each.body) for each in chunks)
        self.filled.set()

    def oldest(self, size_bytes: int) -> dict[int, Chunk]:
        """Chunks by their numbers, until they reach this size."""
        chunks = {}
        with contextlib.closing(self._database.execute("SELECT * FROM waiting ORDER BY number")) as rows:
            for number, source, lines, body in rows:
                chunks[number] = Chunk(source, body, msgspec.msgpack.decode(lines))
                if (size_bytes := size_bytes - len(body)) <= 0:
                    break
        return chunks

    def remove(self, chunks: dict[int, Chunk]) -> None:
        with self._database:
            self._database.executemany("DELETE FROM waiting WHERE number = ?", [[number] for number in chunks])
        self.waiting_bytes -= sum(len(each.body) for each in chunks.values())

    def keep_rejected(self, source: str, lines: Sequence[tuple[RejectedLine, bytes]]) -> None:
        with self._rejected_file.open("ab") as file:
            file.writelines(line + b"\n" for _, line in lines)
            file.flush()
            os.fsync(file.fileno())
        self.rejected += len(lines)
        for each, _ in lines:
            note(f"{source}:{each.line}: {each.reason}")
        note(f"{counted(len(lines), 'rejected line')} kept in {self._rejected_file}")
