"""Notices an old ledger that other nodes have already written past the revision that this one saw.

Each of a node's writes also rewrites a key of its own, and the node notes that revision on its disk. No other node
writes the key, so in a ledger that has lost the write it stays older, however far the others have come. The node's
next write would hide that. So it checks first, at its start and after any silence, when the guard has seen nothing.

A second key is rewritten every minute, just after a check, so that no write hides an older loss.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import TypeVar

from shoal.ledger.calls import writes_of
from shoal.ledger.interface import Entry, Ledger, LedgerWentBack
from shoal.ledger.opening import SeenRevision
from shoal.runtime.syncing import sync
from shoal.runtime.tasks import keep_trying, together

MARKS, LAST_WRITES = "mark/", "wrote/"
MARK_FILE, WRITE_FILE = "ledger-mark", "ledger-write"
MARK_EVERY_S = 60.0
SYNC_EVERY_S = 1.0  # the note outlasts a kill at once, and a power cut after this
SILENCE_S = 5.0  # a running node reads its tokens over twice as often

T = TypeVar("T")


class MarkedLedger:
    """Implements `Ledger` for one node. Make it inside the running loop."""

    def __init__(self, ledger: Ledger, name: str, folder: Path) -> None:
        self._ledger, self._mark_key, self._write_key = ledger, MARKS + name, LAST_WRITES + name
        self._mark, self._write_file = SeenRevision(folder / MARK_FILE), folder / WRITE_FILE
        self._note = SeenRevision(self._write_file)
        self._marked, self._wrote, self._heard_at = self._mark.recall(), self._note.recall(), -math.inf

    async def check(self) -> int:
        """The mark's revision. Raises LedgerWentBack if either key is older than this node's last write to it."""
        began = time.time()
        marked, _ = await together(
            [self._at_least(self._mark_key, self._marked), self._at_least(self._write_key, self._wrote)]
        )
        self._heard_at = began
        return marked

    async def _at_least(self, key: str, written: int) -> int:
        if (revision := entry.revision if (entry := await self._ledger.get(key)) else 0) < written:
            raise LedgerWentBack(f"it lacks what this node wrote at revision {written}")
        return revision

    async def _checked(self, call: Callable[[], Awaitable[T]]) -> T:
        """The wall clock goes on while a machine is suspended, and a step in it costs only a check."""
        if abs(time.time() - self._heard_at) > SILENCE_S:
            await self.check()
        began = time.time()
        answer = await call()
        if 0 <= time.time() - self._heard_at <= SILENCE_S:  # or else the silence came during the call
            self._heard_at = max(self._heard_at, began)
        return answer

    async def get(self, key: str) -> Entry | None:
        return await self._checked(lambda: self._ledger.get(key))

    async def scan(self, start: str, stop: str) -> dict[str, Entry]:
        return await self._checked(lambda: self._ledger.scan(start, stop))

    async def swap(
        self,
        key: str,
        expected: int,
        value: bytes | None,
        also: Mapping[str, bytes | None] | None = None,
        given: Mapping[str, int] | None = None,
    ) -> int | None:
        marked = {**(also or {}), self._write_key: b""}
        try:
            writes_of(key, value, marked)
        except ValueError:  # it has no room for one more key, so the next write stands for both
            return await self._checked(lambda: self._ledger.swap(key, expected, value, also, given))
        revision = await self._checked(lambda: self._ledger.swap(key, expected, value, marked, given))
        if revision and revision > self._wrote:
            self._wrote = revision
            self._note.keep(revision)
        return revision

    async def delete(self, start: str, stop: str) -> None:
        await self._checked(lambda: self._ledger.delete(start, stop))

    async def watch(self, key: str, seen: int) -> Entry:
        return await self._ledger.watch(key, seen)

    async def members(self) -> dict[str, bool]:
        return await self._ledger.members()

    async def drop_history(self) -> None:
        await self._ledger.drop_history()

    async def close(self) -> None:
        await self._ledger.close()

    async def keep_renewing(self) -> None:
        await together([self._keep_marking(), self._keep_syncing()])

    async def _keep_marking(self) -> None:
        while True:
            await keep_trying(self._renew, "mark the ledger")
            await asyncio.sleep(MARK_EVERY_S)

    async def _renew(self) -> None:
        """On a full disk the last mark stays, which is only weaker."""
        if revision := await self._ledger.swap(self._mark_key, await self.check(), b""):
            self._marked = revision
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._mark.keep_for_good, revision)

    async def _keep_syncing(self) -> None:
        synced = 0
        while True:
            wrote = self._wrote
            await asyncio.sleep(SYNC_EVERY_S / 2)  # by when the note is in the file
            if wrote != synced:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(sync, self._write_file)
                    synced = wrote
