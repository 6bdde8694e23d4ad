"""The batches of unsealed windows. One thread runs requests in order, and those that wait share a commit.

A window starts in SQLite, where many small ones share a sync. Once it is large, it goes on in files of its own.
"""

import asyncio
import contextlib
import logging
import math
import queue
import shutil
import sqlite3
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Generator
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.windows.settings import Window
from shoal.windows.store.batch_database import (
    NEXT_ROW,
    PAGE_BYTES,
    ROWS_OF_WINDOW,
    BatchDatabase,
    BatchListing,
    life_in,
    listing_of,
    may_be_damage,
    mend_index,
)
from shoal.windows.store.batch_logs import BatchLogs, checksum
from shoal.windows.store.interface import Batches, Bookmark

FILE_NAME = "appends-1.db"  # the number is the format's version
MOST_QUEUED_BYTES = min(256 << 20, memory_limit() // 16)
MOST_RESERVE_BYTES = 256 << 20
READ_BYTES = 4 << 20  # appends wait while a page of batches is read
REWRITE_BYTES = 1 << 20
LEAST_LOGGED_BYTES = 256 << 10  # of a window. For less, a file of its own would cost more than it saves
FIRST_LOGGED_ROW = 1 << 62  # in a bookmark, a window's logged batches follow all of the table's
SHRINK_PAGES, SHRINK_STEPS = 16, 256
SHRINK_RETRY_S = 1.0
WRITE_RETRY_S = 3.0
SCRUB_AFTER_S = 3.0  # by then the slot's other windows have gone too
DAMAGED_KEPT_S = 3600  # for an operator to look at; its sound batches are in the new file

T = TypeVar("T")
_Request = tuple[Callable[[], Any], asyncio.Future[Any], int]
log = logging.getLogger(__name__)


class _Loss(NamedTuple):
    """A window's damaged rows, and how many of its batches are in no sound row."""

    rows: frozenset[int] = frozenset()
    batches: int = 0


def _only_reading(work: Callable[[], T]) -> T | RetryLater:
    """A log that cannot be read fails no other request."""
    try:
        return work()
    except OSError as error:
        return RetryLater(f"the disk failed: {error}")


class Appends:
    def __init__(self, folder: Path) -> None:
        self._path, self._loop = folder / FILE_NAME, asyncio.get_running_loop()
        self._requests = queue.SimpleQueue[_Request | None]()
        self._queued_bytes = self._refused_bytes = 0
        self._shrink_at, self.sharers = 0.0, 1
        self._reserve_bytes = min(MOST_RESERVE_BYTES, shutil.disk_usage(folder).total // 20)
        self.damaged = frozenset[Window]()  # replaced whole, since the thread writes it and the loop reads it
        self._written = Counter[Window]()  # into the database itself; touched only by the thread
        self._made_good = dict[Window, _Loss]()  # the rows stay, since bookmarks count on them
        self._unwanted = frozenset[Window]()  # those that it has failed to discard
        self._uncommitted: list[Window] = []
        self._busy_since: float | None = None
        self._is_failing, self._tried_at = False, -math.inf
        self._database = BatchDatabase(self._path, self._reserve_bytes)
        self._logs, self.sizes = BatchLogs(folder, self._connection), Counter[Window]()
        self._is_listed = self._has_adopted = False
        self.needs_its_past = True
        try:
            self.sizes.update(self._list())
        except Exception as error:
            self._recover_from(error)
        self._thread = threading.Thread(target=self._serve, name="appends", daemon=True)
        self._thread.start()
        self._scrubbing: asyncio.TimerHandle | None = None
        self._scrub_soon()

    def append(self, window: Window, batch: bytes) -> asyncio.Future[None]:
        def insert() -> None:
            if is_large or window in self._logs:
                self._logs.append(window, batch)
            else:
                values = *window, checksum(window, batch), batch
                self._connection().execute("INSERT INTO batches VALUES (?, ?, ?, ?)", values)
                self._uncommitted.append(window)

        if self._queued_bytes > MOST_QUEUED_BYTES:
            raise RetryLater("the disk is too far behind")
        was_full, size = self._refused_bytes > 0, self._queued_bytes + len(batch)
        self._refused_bytes = 0 if self._has_room(size) else size
        if self._refused_bytes:
            if not was_full:
                log.warning("The disk under %s is nearly full, so records are refused.", self._path.parent)
            self._request(self._shrink).cancel()  # it still runs
            raise RetryLater("the disk is full")
        self.sizes[window] += len(batch)
        is_large = self.sizes[window] >= LEAST_LOGGED_BYTES
        return self._request(insert, len(batch))

    def read(self, window: Window, after: Bookmark) -> asyncio.Future[Batches]:
        def select() -> Batches:
            (rows, expected), made_good = self._page(window, after.row), self._made_good.get(window, _Loss())
            sound = list(filter(None, rows.values()))
            is_damaged = after.is_damaged or not all(batch or row in made_good.rows for row, batch in rows.items())
            at = Bookmark(max(rows, default=after.row), after.batches + len(sound), is_damaged)
            if expected is None:
                return Batches(sound, False, at, at)
            is_short = at.batches < expected - made_good.batches
            if is_damaged or (is_short and not after.row):
                self.damaged |= {window}
            return Batches(sound, not (is_damaged or is_short), None, at)

        return self._request(partial(_only_reading, select))

    def _page(self, window: Window, after: int) -> tuple[dict[int, bytes], int | None]:
        """The next few batches by row. The last page also says how many the whole window should have."""
        page, size = dict[int, bytes](), 0
        with contextlib.closing(self._rows(window, after)) as rows:
            for row, batch in rows:
                page[row] = batch
                if (size := size + len(batch)) >= READ_BYTES:
                    return page, None
        return page, self._written[window] + self._uncommitted.count(window) + self._logs.count(window)

    async def mend(self, window: Window, copy: Callable[[], Awaitable[bool]]) -> bool:
        """Only what was lost before the copy began is made good. The next life finds it again, and copies again."""

        def note() -> None:
            if window in self.damaged:  # or it has been discarded
                self._made_good[window] = loss
                self.damaged -= {window}

        await self._request(partial(self._logs.close_files_of, window))
        loss = await self._loss_of(window)
        if not await copy():
            return False
        if await self._loss_of(window) != loss:
            raise RetryLater("the window's batches are still changing")
        await self._request(note)
        return True

    async def _loss_of(self, window: Window) -> _Loss:
        damaged, sound, after = set[int](), 0, 0
        while True:
            rows, expected = await self._request(partial(_only_reading, partial(self._page, window, after)))
            damaged.update(row for row, batch in rows.items() if not batch)
            sound += sum(map(bool, rows.values()))
            if expected is not None:
                return _Loss(frozenset(damaged), expected - sound)
            after = max(rows)

    def touched(self) -> asyncio.Future[set[Window]]:
        """The windows whose files another program has plainly changed, but for those that are known to be damaged."""
        return self._request(partial(_only_reading, lambda: self._logs.touched() - self.damaged))

    def reopen(self) -> asyncio.Future[None]:
        """An open database reads from its cache, and goes on in a file that has been deleted."""

        def close() -> None:
            self._commit()
            self._database.close()

        return self._request(close)

    async def adopt(self, windows: Collection[Window]) -> None:
        def unlist_misfiled() -> list[Window]:
            gone = [window for window in self._logs.unlist_misfiled(windows) if not self._written[window]]
            self.damaged = self.damaged.difference(gone)
            return gone

        for window in await self._request(unlist_misfiled):
            self.sizes.pop(window, None)
        self.sizes.update(await self._request(partial(self._logs.adopt, windows)))
        self._has_adopted = True
        self._scrub_soon()

    def _rows(self, window: Window, after: int) -> Generator[tuple[int, bytes], None, None]:
        """The window's later batches, each with its row. A damaged one is empty."""
        with contextlib.closing(self._connection().execute(ROWS_OF_WINDOW, (*window, after))) as rows:
            for row, stored, batch in rows:
                yield row, batch if batch and stored == checksum(window, batch) else b""
        first = max(after + 1, FIRST_LOGGED_ROW)
        yield from enumerate(self._logs.batches(window, first - FIRST_LOGGED_ROW), first)

    def life(self) -> asyncio.Future[int]:
        return self._request(lambda: life_in(self._connection()))

    def set_life(self, number: int) -> asyncio.Future[None]:
        def write() -> None:
            self._logs.note_all()
            self._connection().execute(f"PRAGMA user_version = {number:d}").fetchall()
            self._commit()
            self._database.life = number

        return self._request(write)

    async def discard(self, window: Window) -> None:
        def delete() -> None:
            self._connection().execute("DELETE FROM batches WHERE lane = ? AND slot = ?", window)
            self._logs.discard(window)
            self._written.pop(window, None)
            self._made_good.pop(window, None)
            self.damaged -= {window}

        try:
            await self._request(delete)
        except RetryLater:
            self._unwanted |= {window}
            raise
        self._unwanted -= {window}
        self.sizes.pop(window, None)
        self._scrub_soon()
        if not self._has_room(0):
            self._request(self._shrink).cancel()

    async def rewrite(self, change: Callable[[bytes], bytes], only: Window | None = None) -> None:
        """Changes every batch, or `only` a window's, and leaves no trace of the old ones. A damaged one is emptied."""

        def rewrite_page(after: int) -> int | None:
            db, size = self._connection(), 0
            while size < REWRITE_BYTES:
                if not (found := db.execute(NEXT_ROW, (after,)).fetchall()):
                    return None
                after, lane, slot, stored, batch = found[0]
                is_sound = batch and stored == checksum(Window(lane, slot), batch)
                if only in (None, (lane, slot)) and (new := change(batch) if is_sound else b"") != batch:
                    values = checksum(Window(lane, slot), new), new, after
                    db.execute("UPDATE batches SET checksum = ?, batch = ? WHERE rowid = ?", values)
                size += len(batch or b"") + PAGE_BYTES
            return after

        for step in rewrite_page, partial(self._logs.rewrite_one, change, only):
            row: int | None = 0
            while row is not None:
                row = await self._request(partial(step, row))
        await self._request(partial(self._scrub, is_erasing=only is None))

    def is_full(self) -> bool:
        """Looks afresh, since there may have been no batch since room was made or taken."""
        return not self._has_room(self._refused_bytes)

    def can_write(self) -> bool:
        """A node whose writes fail is sent no batches, so it makes a write of its own to see whether they still do."""
        if self._is_failing and time.monotonic() > self._tried_at + WRITE_RETRY_S:
            self._tried_at = time.monotonic()
            self._request(self._try_writing).cancel()  # it still runs
        try:
            return not (self._is_failing or self.is_full())
        except OSError:
            return False

    def stalled_s(self) -> float:
        return 0.0 if (since := self._busy_since) is None else time.monotonic() - since

    def _try_writing(self) -> None:
        db = self._connection()
        db.executescript(f"PRAGMA user_version = {life_in(db):d}")
        self._is_failing = False

    def close(self) -> None:
        if self._scrubbing:
            self._scrubbing.cancel()
        self._requests.put(None)
        self._thread.join(2)

    def _request(self, work: Callable[[], T | RetryLater], size: int = 0) -> asyncio.Future[T]:
        future: asyncio.Future[T] = self._loop.create_future()
        self._queued_bytes += size
        self._requests.put((work, future, size))
        return future

    def _has_room(self, size: int) -> bool:
        return self.spare_bytes() >= 2 * size

    def spare_bytes(self) -> int:
        """Only sealing frees the appends, and it needs as much room again as they take. So do each sharer's."""
        try:
            taken = self._path.stat().st_size
        except FileNotFoundError:
            taken = 0
        taken += self._logs.nbytes
        return shutil.disk_usage(self._path.parent).free - self.sharers * taken - self._reserve_bytes

    def _scrub_soon(self) -> None:
        def scrub() -> None:
            self._scrubbing = None
            self._request(self._scrub).cancel()  # it still runs

        self._scrubbing = self._scrubbing or self._loop.call_later(SCRUB_AFTER_S, scrub)

    def _scrub(self, is_erasing: bool = False) -> None:
        """Discarded batches stay readable in free pages and in the log, until both are cut off the files."""
        self._database.remove_set_aside(-math.inf if is_erasing else DAMAGED_KEPT_S)
        if self._has_adopted or is_erasing:
            self._logs.remove_unlisted()
        if self._has_room(0):
            self._connection().executescript("PRAGMA incremental_vacuum; PRAGMA wal_checkpoint(TRUNCATE);")
        else:
            self._shrink()
            self._connection().executescript("PRAGMA wal_checkpoint(TRUNCATE)")

    def _shrink(self) -> None:
        """The file keeps the room of discarded windows until asked. Each step needs a little room in the log."""
        if time.monotonic() < self._shrink_at:
            return
        self._shrink_at = time.monotonic() + SHRINK_RETRY_S  # a failure closes the file, so not for every refusal
        db = self._connection()
        for _ in range(SHRINK_STEPS):
            db.executescript(f"PRAGMA wal_checkpoint(TRUNCATE); PRAGMA incremental_vacuum({SHRINK_PAGES});")
            if db.execute("PRAGMA freelist_count").fetchall() == [(0,)]:
                break
        self._shrink_at = 0.0

    def _list(self) -> Counter[Window]:
        """Gives each window's bytes. Until this has worked, every request tries it first."""
        try:
            mend_index(self._connection())
            listing = listing_of(self._connection())
        except Exception as error:
            if not self._replace_unlisted(error):
                raise
            listing = listing_of(self._connection())
        listing.sizes.update(self._logs.find(listing.logs))
        self._written, self._database.life, self._is_listed = listing.batches, listing.life, True
        return listing.sizes

    def _replace_unlisted(self, error: Exception) -> bool:
        """If it is proven damaged, or cannot be read and has nothing that is needed."""
        if self.needs_its_past:
            return may_be_damage(error) and self._database.replace_if_damaged(None) is not None
        try:
            return self._database.replace_if_damaged(None) is not None
        except OSError:
            return self._database.replace_if_nothing_is_lost(BatchListing(0, Counter(), Counter(), []))

    def _connection(self) -> sqlite3.Connection:
        return self._database.connection()

    def _commit(self) -> None:
        self._logs.commit()
        self._connection().commit()
        self._written.update(self._uncommitted)
        self._uncommitted.clear()

    def _recover_from(self, error: Exception) -> None:
        """Closing rolls back. Unless the file is proven damaged, the next request simply tries it again."""
        self._logs.roll_back()
        self._database.close()
        self._uncommitted.clear()
        try:
            if self._is_listed and may_be_damage(error) and self._replace_database():
                return
        except Exception as cause:
            error = cause
        log.warning("Cannot use %s: %s", self._path, error)
        self._is_failing = True

    def _replace_database(self) -> bool:
        """If it is proven damaged, or what cannot be read of it is no longer needed."""
        known = BatchListing(self._database.life, self._written, Counter(), self._logs.rows())
        try:
            short = self._database.replace_if_damaged(known)
        except OSError:
            if not (unwanted := self._unwanted):
                raise
            needed = Counter({window: count for window, count in self._written.items() if window not in unwanted})
            return self._database.replace_if_nothing_is_lost(known._replace(batches=needed))
        self.damaged |= short or set()
        return short is not None

    def _serve(self) -> None:
        while request := self._requests.get():
            group = [request]
            while not self._requests.empty() and (request := self._requests.get()):
                group.append(request)
            self._busy_since = time.monotonic()
            outcomes: list[Any]
            try:
                if not self._is_listed:
                    self._loop.call_soon_threadsafe(self.sizes.update, self._list())
                outcomes = [work() for work, _, _ in group]
                self._commit()
            except Exception as error:  # if this thread ended, every later request would wait for ever
                self._recover_from(error)
                outcomes = [RetryLater(f"the disk failed: {error}") for _ in group]
            self._busy_since = None
            self._loop.call_soon_threadsafe(self._answer, group, outcomes)
            if request is None:
                break
        self._database.close()

    def _answer(self, group: list[_Request], outcomes: list[Any]) -> None:
        for (_, future, size), outcome in zip(group, outcomes, strict=True):
            self._queued_bytes -= size
            if not future.cancelled():
                (future.set_exception if isinstance(outcome, RetryLater) else future.set_result)(outcome)
