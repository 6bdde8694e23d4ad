"""A node's real disk: the appends, and each sealed object in a file named KIND-LANE-SERIAL-DIGEST."""

import asyncio
import contextlib
import os
import re
import shutil
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO, TypeVar
from weakref import WeakValueDictionary

from shoal.runtime.network import RetryLater
from shoal.runtime.syncing import sync
from shoal.runtime.tasks import spawn
from shoal.windows.settings import Window
from shoal.windows.store.appends import Appends
from shoal.windows.store.interface import START, Batches, Bookmark, Copy

_OBJECT_NAME = re.compile(r"([a-z]+)-(\d+)-(\d+)-([0-9a-f]+)")
SWEEP_SHARE = 0.02  # of a core, for looking at the objects' times
T = TypeVar("T")


def _name_of(copy: Copy) -> str:
    return f"{copy.kind}-{copy.lane}-{copy.serial}-{copy.digest}"


class Store:
    """Implements `Disk`."""

    def __init__(self, folder: Path) -> None:
        self._objects, self._unfinished = folder / "objects", folder / "unfinished"
        shutil.rmtree(self._unfinished, ignore_errors=True)
        self._objects.mkdir(exist_ok=True)
        self._unfinished.mkdir(exist_ok=True)
        self._appends = Appends(folder)
        for each in (self._objects, folder, folder.parent):  # the last life may have ended before one of these syncs
            sync(each)
        self._listed_at, self._copies, self._unreadable = self._changed_at(), self._list(), set[str]()
        self._written_at, self._sweep_at = dict[str, int](), 0.0  # each file's time, as last written or read here
        self._turns = WeakValueDictionary[str, asyncio.Lock]()
        self._writers = ThreadPoolExecutor()  # of their own, or on a slow disk all other work would wait behind syncs

    def append(self, window: Window, batch: bytes) -> Awaitable[None]:
        return self._appends.append(window, batch)

    async def read(self, window: Window, after: Bookmark = START) -> Batches:
        return await self._appends.read(window, after)

    def size(self, window: Window) -> int:
        return self._appends.sizes[window]

    def scratch(self) -> IO[bytes]:
        return tempfile.TemporaryFile(dir=self._unfinished)

    async def discard(self, window: Window) -> None:
        await self._appends.discard(window)

    async def rewrite_batches(self, change: Callable[[bytes], bytes]) -> None:
        await self._appends.rewrite(change)

    def windows(self) -> list[Window]:
        return sorted(self._appends.sizes)

    def damaged(self) -> set[Window]:
        return set(self._appends.damaged)

    async def life(self) -> int:
        return await self._appends.life()

    async def set_life(self, number: int) -> None:
        await self._appends.set_life(number)

    def copies(self) -> dict[str, Copy]:
        return self._copies

    def unreadable(self) -> set[str]:
        return self._unreadable

    async def look_again(self) -> None:
        await self._doubt_the_rewritten()
        if (changed_at := await self._in_thread(self._changed_at)) == self._listed_at:
            return
        before = {*self._copies, *self._turns}
        found = await self._in_thread(self._list)
        self._unreadable |= before.intersection(self._copies).difference(found)
        self._copies |= {digest: found[digest] for digest in found.keys() - before if digest not in self._turns}
        self._listed_at = changed_at

    async def _doubt_the_rewritten(self) -> None:
        """Objects never change, so one that another program has written to does not count until it is read again."""
        if (began := time.monotonic()) < self._sweep_at:
            return
        copies = list(self._copies.values())

        def rewritten() -> tuple[set[str], float]:
            found, cpu_s, folder = set[str](), time.thread_time(), str(self._objects)
            for copy in (each for each in copies if each.digest in self._written_at):
                with contextlib.suppress(OSError):  # the listing shows what has gone
                    stat = os.stat(f"{folder}/{_name_of(copy)}")  # making a Path would cost several times as much
                    if stat.st_mtime_ns != self._written_at.get(copy.digest):
                        found.add(copy.digest)
            return found, time.thread_time() - cpu_s

        found, cpu_s = await self._in_thread(rewritten)
        self._unreadable |= found.intersection(self._copies).difference(self._turns)
        self._sweep_at = began + cpu_s / SWEEP_SHARE

    async def put(self, copy: Copy, blob: bytes) -> None:
        async def write() -> None:
            await self._in_thread(lambda: self._write(copy, blob), self._writers)
            self._copies[copy.digest] = copy
            self._unreadable.discard(copy.digest)

        await self._change(copy, write)

    async def get(self, digest: str) -> bytes | None:
        if (copy := self._copies.get(digest)) is None:
            return None
        try:
            blob = await self._in_thread(lambda: self._read(copy))
        except RetryLater:
            self._unreadable |= self._copies.keys() & {digest}  # repair will read it again, or else write it again
            raise
        self._unreadable.discard(digest)
        return blob

    async def remove(self, digest: str) -> None:
        if (copy := self._copies.pop(digest, None)) is None:
            return

        async def unlink() -> None:
            self._copies.pop(digest, None)  # a write that went first has listed it again
            try:
                await self._in_thread(lambda: self._unlink(self._path(copy)))
            except RetryLater:
                self._copies[digest] = copy  # or it would stay for good, with whatever was erased from it
                self._unreadable.add(digest)
                raise
            self._unreadable.discard(digest)
            self._written_at.pop(digest, None)

        await self._change(copy, unlink)

    def is_full(self) -> bool:
        return self._appends.is_full()

    def can_write(self) -> bool:
        return self._appends.can_write()

    def stalled_s(self) -> float:
        return self._appends.stalled_s()

    def share_among(self, nodes: int) -> None:
        self._appends.sharers = max(nodes, 1)

    def close(self) -> None:
        self._writers.shutdown(wait=False, cancel_futures=True)
        self._appends.close()

    async def _change(self, copy: Copy, change: Callable[[], Awaitable[None]]) -> None:
        """Changes to one object take turns, and outlive a cancelled caller, so the listing always matches the files."""

        async def in_turn() -> None:
            async with self._turns.setdefault(copy.digest, asyncio.Lock()):
                await change()

        await asyncio.shield(spawn(in_turn()))

    def _path(self, copy: Copy) -> Path:
        name = _name_of(copy)
        if not _OBJECT_NAME.fullmatch(name):
            raise RetryLater(f"{name!r} is not an object's name")
        return self._objects / name

    def _changed_at(self) -> tuple[int, int]:
        folder = self._objects.stat()
        return folder.st_ino, folder.st_mtime_ns

    def _list(self) -> dict[str, Copy]:
        names = filter(None, map(_OBJECT_NAME.fullmatch, os.listdir(self._objects)))
        return {name[4]: Copy(name[1], int(name[2]), int(name[3]), name[4]) for name in names}

    def _unlink(self, path: Path) -> None:
        try:
            path.unlink()
        except FileNotFoundError:
            self._objects.stat()  # if the whole folder is away, the file may come back with it

    def _read(self, copy: Copy) -> bytes:
        with self._path(copy).open("rb") as file:
            self._written_at[copy.digest] = os.fstat(file.fileno()).st_mtime_ns
            return file.read()

    def _write(self, copy: Copy, blob: bytes) -> None:
        path = self._path(copy)
        descriptor, temporary = tempfile.mkstemp(dir=self._unfinished)
        try:
            with open(descriptor, "wb") as file:
                file.write(blob)
                file.flush()
                os.fsync(descriptor)
                self._written_at[copy.digest] = os.fstat(descriptor).st_mtime_ns
            os.replace(temporary, path)
        finally:
            Path(temporary).unlink(missing_ok=True)
        sync(self._objects)

    @staticmethod
    async def _in_thread(work: Callable[[], T], threads: ThreadPoolExecutor | None = None) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(threads, work)
        except OSError as error:
            raise RetryLater(f"the disk failed: {error}") from error
