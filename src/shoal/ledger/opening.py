"""Opens the ledger that a node's configuration names, guarded by what the node remembers of it."""

import asyncio
import os
import ssl
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from shoal.ledger.etcd.ledger import EtcdLedger
from shoal.ledger.guard import Guard
from shoal.ledger.interface import Ledger
from shoal.ledger.recovery import Recovery
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.runtime.syncing import write_whole

REVISION_FILE = "ledger-revision"


def guard_of(memory_file: Path) -> Guard:
    """By what that file and its folder remember. Call this inside the running loop."""
    memory = SeenRevision(memory_file)
    return Guard(memory.recall(), memory.keep, Recovery.kept_in(memory_file.parent).number)


def open_ledger(
    where: str | list[str],
    ssl_context: ssl.SSLContext | None,
    memory: Guard | Path,
    is_upgrading: Callable[[], bool] = lambda: False,
) -> Ledger:
    """`where` is a SQLite file's path, or etcd's client URLs. Call this inside the running loop."""
    guard = guard_of(memory) if isinstance(memory, Path) else memory
    return SqliteLedger(where, guard) if isinstance(where, str) else EtcdLedger(where, ssl_context, guard, is_upgrading)


class SeenRevision:
    """The highest revision seen, as one line in a file: format, revision, checksum.

    It is written off the loop and never synced. An old or damaged file weakens the guard, but raises no false alarm.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._loop = asyncio.get_running_loop()
        self._revision = 0
        self._queued = False

    def recall(self) -> int:
        with suppress(FileNotFoundError, ValueError, IndexError):
            content = self._path.read_bytes()
            revision = int(content.split()[1])
            if content.startswith(_line(revision)):
                return revision
        return 0

    def keep_for_good(self, revision: int) -> None:
        """Waits for the sync."""
        write_whole(self._path, _line(revision))

    def keep(self, revision: int) -> None:
        self._revision = revision
        if not self._queued:
            self._queued = True
            self._loop.run_in_executor(None, self._write)

    def _write(self) -> None:
        self._queued = False
        written = 0
        with suppress(OSError), open(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            while written != self._revision:  # another thread's write may have overtaken this one
                written = self._revision
                os.pwrite(file.fileno(), _line(written), 0)


def _line(revision: int) -> bytes:
    return b"1 %020d %08x\n" % (revision, zlib.crc32(b"%d" % revision))
