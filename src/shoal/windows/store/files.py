"""A node's folder of objects: each in a file named KIND-LANE-SERIAL-DIGEST, or in a pack, which is named likewise."""

import asyncio
import contextlib
import os
import re
import shutil
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Container, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import IO, TypeVar
from weakref import WeakValueDictionary, finalize

from shoal.runtime.network import RetryLater
from shoal.runtime.syncing import sync
from shoal.runtime.tasks import spawn
from shoal.windows.store.interface import MANY_BYTES, Copy, FileListing, PackMember
from shoal.windows.store.packs import PACK, Keys, PackIndex, PackTable

_OBJECT_NAME = re.compile(r"([a-z]+)-(\d+)-(\d+)-([0-9a-f]+)")
SET_ASIDE = "damaged"
SWEEP_SHARE = 0.02  # of a core, for looking at the objects' times
T = TypeVar("T")


def file_name(copy: Copy) -> str:
    return f"{copy.kind}-{copy.lane}-{copy.serial}-{copy.digest}"


def copy_named(name: str) -> Copy | None:
    found = _OBJECT_NAME.fullmatch(name)
    return found and Copy(sys.intern(found[1]), int(found[2]), int(found[3]), found[4])


async def on_disk(work: Callable[[], T], threads: ThreadPoolExecutor | None = None) -> T:
    """In a thread. A failure of the disk is raised as RetryLater."""
    try:
        return await asyncio.get_running_loop().run_in_executor(threads, work)
    except OSError as error:
        raise RetryLater(f"the disk failed: {error}") from error


class ObjectFiles:
    """Implements the part of `Disk` that keeps objects."""

    def __init__(self, folder: Path) -> None:
        self._objects, self._unfinished = folder / "objects", folder / "unfinished"
        shutil.rmtree(self._unfinished, ignore_errors=True)
        self._objects.mkdir(exist_ok=True)
        self._unfinished.mkdir(exist_ok=True)
        sync(self._objects)  # the last life may have ended before it did
        self._home = os.open(self._objects, os.O_RDONLY)  # it tells a folder that is deleted from one that is away
        finalize(self, os.close, self._home)
        self._written_at, self._sweep_at = dict[str, int](), 0.0  # each file's time, as last written or read here
        self._listed_at, self._files, self._packed = self._changed_at(), FileListing(self._list(())[0]), PackIndex()
        self._note_packs(self._files.values(), self._keys_of(self._files.values()))
        self._turns = WeakValueDictionary[str, asyncio.Lock]()
        self._writers = ThreadPoolExecutor()  # of their own, or on a slow disk all other work would wait behind syncs

    def scratch(self) -> IO[bytes]:
        return tempfile.TemporaryFile(dir=self._made_unfinished())

    def _made_unfinished(self) -> Path:
        """It is nearly always empty, so a cleaner may have removed it."""
        self._unfinished.mkdir(exist_ok=True)
        return self._unfinished

    def spare_bytes(self) -> int:
        return shutil.disk_usage(self._objects.parent).free

    def copies(self) -> FileListing:
        return self._files

    def file_with(self, digest: str) -> Copy | None:
        return self._packed.file_with(digest, self._files)

    def has(self, digest: str) -> bool:
        return (file := self.file_with(digest)) is not None and file.digest not in self._files.unreadable

    def count_in(self, pack: Copy) -> int | None:
        return self._packed.count(pack)

    async def look_again(self, at_times: bool = True) -> None:
        if at_times:
            await self._doubt_the_rewritten()
        if (changed_at := await on_disk(self._changed_at)) == self._listed_at:
            return
        listed = set(self._files)
        before = listed.union(self._turns)

        def compare() -> tuple[list[Copy], dict[Copy, Keys], set[str]]:
            new, found = self._list(before)
            return new, self._keys_of(new), listed - found

        new, keys, gone = await on_disk(compare)
        for digest in gone:
            self._files.doubt(digest)
        new = [copy for copy in new if copy.digest not in self._turns and copy.digest not in self._files]
        for copy in new:
            self._files.add(copy)
        self._note_packs(new, keys)
        for copy in filter(None, map(self._files.get, gone)):
            await self._change(copy, partial(self._forget_if_deleted, copy))
        self._listed_at = changed_at

    async def _forget_if_deleted(self, copy: Copy) -> None:
        """A file that is not in the node's own folder is as absent as it would be after a restart."""

        def is_deleted() -> bool:
            try:
                os.stat(file_name(copy), dir_fd=self._home)
            except FileNotFoundError:
                return os.path.samestat(os.fstat(self._home), self._objects.stat())
            return False

        if await on_disk(is_deleted):
            self._files.discard(copy.digest)
            self._packed.discard(copy)
            self._written_at.pop(copy.digest, None)

    def _note_packs(self, files: Iterable[Copy], keys: dict[Copy, Keys]) -> None:
        packs = [file for file in files if file.kind == PACK]
        self._packed.add({pack: keys[pack] for pack in packs if pack in keys})
        for pack in packs:
            if pack not in keys:
                self._files.doubt(pack.digest)

    async def _doubt_the_rewritten(self) -> None:
        """Objects never change, so one that another program has written to does not count until it is read again."""
        if (began := time.monotonic()) < self._sweep_at:
            return
        copies = list(self._files.values())

        def rewritten() -> tuple[dict[str, int], float]:
            found, cpu_s, folder = dict[str, int](), time.thread_time(), str(self._objects)
            for copy in (each for each in copies if each.digest in self._written_at):
                with contextlib.suppress(OSError):  # the listing shows what has gone
                    stat = os.stat(f"{folder}/{file_name(copy)}")  # making a Path would cost several times as much
                    if stat.st_mtime_ns != self._written_at.get(copy.digest):
                        found[copy.digest] = stat.st_mtime_ns
            return found, time.thread_time() - cpu_s

        found, cpu_s = await on_disk(rewritten)
        for digest, written_at in found.items():
            if digest not in self._turns and written_at != self._written_at.get(digest):
                self._files.doubt(digest)
        self._sweep_at = began + cpu_s / SWEEP_SHARE

    async def put(self, copy: Copy, blob: bytes) -> None:
        async def write() -> None:
            await on_disk(lambda: self._write(copy, blob), self._writers)
            self._files.add(copy)
            if copy.kind == PACK:
                self._packed.add({copy: PackTable.in_blob(copy, blob).keys()})

        await self._change(copy, write)

    async def get(self, digest: str) -> bytes | None:
        (found,) = await self._get([digest])
        if isinstance(found, OSError):
            raise RetryLater(f"the disk failed: {found}")
        return found

    async def get_many(self, digests: Sequence[str]) -> list[bytes | None]:
        return [None if isinstance(found, OSError) else found for found in await self._get(digests)]

    async def _get(self, digests: Sequence[str]) -> list[bytes | OSError | None]:
        files = list(map(self.file_with, digests))
        if not any(files):
            return [None] * len(digests)
        answers = await on_disk(lambda: self._read(digests, files))
        for place, (digest, file, found) in enumerate(zip(digests, files, answers, strict=False)):
            if file and isinstance(found, OSError):
                async with self._turns.get(file.digest) or contextlib.nullcontext():
                    is_still_there = self.file_with(digest) == file
                if is_still_there:
                    self._files.doubt(file.digest)  # repair will read it again, or else write it again
                else:  # it has just been packed, cut off or removed
                    (answers[place],) = await self._get([digest])
            elif isinstance(found, bytes) and file and file.digest == digest and digest in self._files.unreadable:
                self._files.unreadable.discard(digest)
                if file.kind == PACK and self.count_in(file) is None:
                    self._packed.add({file: PackTable.in_blob(file, found).keys()})
        return answers

    async def members(self, pack: Copy) -> list[PackMember]:
        try:
            return await on_disk(lambda: self._table_of(pack).members())
        except RetryLater:
            self._files.doubt(pack.digest)
            raise

    async def truncate(self, pack: Copy, size: int) -> None:
        def cut() -> Keys:
            with self._path(pack).open("r+b") as file:
                file.truncate(size)
                self._written_at[pack.digest] = os.fstat(file.fileno()).st_mtime_ns
                os.fsync(file.fileno())
                return PackTable(pack, file).keys()

        async def change() -> None:
            self._packed.add({pack: await on_disk(cut, self._writers)})

        await self._change(pack, change)

    async def remove(self, digest: str, is_damaged: bool = False) -> None:
        if (copy := self._files.discard(digest)) is None:
            return
        self._packed.discard(copy)

        async def unlink() -> None:
            self._files.discard(digest)  # a write that went first has listed it again
            self._packed.discard(copy)
            try:
                await on_disk(lambda: self._unlink(self._path(copy), is_damaged))
            except RetryLater:
                self._files.add(copy)  # or it would stay for good, with whatever was erased from it
                self._files.doubt(digest)
                raise
            self._written_at.pop(digest, None)

        await self._change(copy, unlink)

    def close(self) -> None:
        self._writers.shutdown(wait=False, cancel_futures=True)

    async def _change(self, copy: Copy, change: Callable[[], Awaitable[None]]) -> None:
        """Changes to one object take turns, and outlive a cancelled caller, so the listing always matches the files."""

        async def in_turn() -> None:
            async with self._turns.setdefault(copy.digest, asyncio.Lock()):
                await change()

        await asyncio.shield(spawn(in_turn()))

    def _path(self, copy: Copy) -> Path:
        name = file_name(copy)
        if not _OBJECT_NAME.fullmatch(name):
            raise RetryLater(f"{name!r} is not an object's name")
        return self._objects / name

    def _changed_at(self) -> tuple[int, int]:
        """It makes the folder again if that has been deleted."""
        if not os.fstat(self._home).st_nlink:
            self._objects.mkdir(exist_ok=True)
            sync(self._objects.parent)
            os.dup2(new := os.open(self._objects, os.O_RDONLY), self._home, inheritable=False)
            os.close(new)
        folder = self._objects.stat()
        return folder.st_ino, folder.st_mtime_ns

    def _list(self, known: Container[str]) -> tuple[list[Copy], set[str]]:
        """The files whose digests are not known, and the digests of all."""
        names = {name.rpartition("-")[2]: name for name in os.listdir(self._objects)}
        new = (copy_named(name) for digest, name in names.items() if digest not in known)
        return list(filter(None, new)), set(names)

    def _table_of(self, pack: Copy) -> PackTable:
        with self._path(pack).open("rb") as file:
            return PackTable(pack, file)

    def _keys_of(self, files: Iterable[Copy]) -> dict[Copy, Keys]:
        """For those that are packs, and can be read."""
        keys = dict[Copy, Keys]()
        for pack in (file for file in files if file.kind == PACK):
            with contextlib.suppress(OSError):
                keys[pack] = self._table_of(pack).keys()
        return keys

    def _unlink(self, path: Path, is_damaged: bool) -> None:
        try:
            if is_damaged:
                (folder := self._objects.with_name(SET_ASIDE)).mkdir(exist_ok=True)
                path.replace(folder / path.name)
            else:
                path.unlink()
        except FileNotFoundError:
            self._objects.stat()  # if the whole folder is away, the file may come back with it

    def _read(self, digests: Sequence[str], files: Sequence[Copy | None]) -> list[bytes | OSError | None]:
        """Stops after MANY_BYTES. Neighbours in one pack share its opening."""
        answers, size = list[bytes | OSError | None](), 0
        while (place := len(answers)) < len(digests) and size < MANY_BYTES:
            if (copy := files[place]) is None:
                answers.append(None)
                continue
            try:
                with open(f"{self._objects}/{file_name(copy)}", "rb") as file:
                    if copy.digest == digests[place]:
                        self._written_at[copy.digest] = os.fstat(file.fileno()).st_mtime_ns
                        answers.append(blob := file.read())
                        size += len(blob)
                        continue
                    table = PackTable(copy, file)
                    while len(answers) < len(digests) and files[len(answers)] == copy and size < MANY_BYTES:
                        answers.append(blob := table.read(file, digests[len(answers)]))
                        size += len(blob)
            except OSError as error:
                answers.append(error)
        return answers

    def _write(self, copy: Copy, blob: bytes) -> None:
        path = self._path(copy)
        descriptor, temporary = tempfile.mkstemp(dir=self._made_unfinished())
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
