"""Notices an old ledger that other nodes have already written past the revision that this one saw.

Each node rewrites a key of its own, and then syncs that write's revision to its disk. No other node writes the key, so
in a ledger that has lost the write it stays older, however far the others have come.
"""

import asyncio
import contextlib
from pathlib import Path

from shoal.ledger.interface import Ledger, LedgerWentBack
from shoal.runtime.syncing import write_whole
from shoal.runtime.tasks import keep_trying

MARKS = "mark/"
MARK_EVERY_S = 60.0  # a ledger that has lost less than this is noticed only by its revision


class OwnMark:
    def __init__(self, ledger: Ledger, name: str, file: Path) -> None:
        self._ledger, self._key, self._file, self._revision = ledger, MARKS + name, file, 0
        with contextlib.suppress(FileNotFoundError, ValueError):
            self._revision = int(file.read_bytes())

    async def check(self) -> int:
        """The key's revision. Raises LedgerWentBack if it is older than this node's last write."""
        revision = entry.revision if (entry := await self._ledger.get(self._key)) else 0
        if revision < self._revision:
            raise LedgerWentBack(f"it lacks what this node wrote at revision {self._revision}")
        return revision

    async def keep_renewing(self) -> None:
        while True:
            await keep_trying(self._renew, "mark the ledger")
            await asyncio.sleep(MARK_EVERY_S)

    async def _renew(self) -> None:
        if revision := await self._ledger.swap(self._key, await self.check(), b""):
            self._revision = revision
            await asyncio.to_thread(self._sync, revision)

    def _sync(self, revision: int) -> None:
        """On a full disk the last mark stays, which is only weaker."""
        with contextlib.suppress(OSError):
            write_whole(self._file, b"%d\n" % revision)
