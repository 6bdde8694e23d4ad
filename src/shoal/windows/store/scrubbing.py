"""Reads this node's files in rotation. A disk that rots changes no file's time, so only reading shows it."""

import asyncio
import math
from functools import partial

from shoal.runtime.tasks import Once, first_done, in_thread_if_large, or_none
from shoal.windows.seal.contents import digest_of
from shoal.windows.store.interface import Copy, Disk
from shoal.windows.store.objects import Objects
from shoal.windows.store.packing import sound_members
from shoal.windows.store.packs import PACK

FILES_AT_ONCE = 64
BYTES_A_PASS = 4 << 20  # of repair
LEAST_FILE_BYTES, LEAST_MEMBER_BYTES = 64 << 10, 8 << 10  # what each is taken to cost
STATUS_S = 0.25  # for one status. On a disk that takes longer, the next goes on from there
STATUS_SHARE = 0.02  # of the time, however often status is asked for


class Scrubber:
    """Reading a damaged object sets it aside, so that repair fetches another."""

    def __init__(self, disk: Disk, objects: Objects) -> None:
        self.has_read_all = asyncio.Event()
        self._disk, self._objects, self._stepping = disk, objects, Once[None, int]()
        self._last: Copy | None = None
        self._rounds, self._round_began = 0, 0.0
        self._all_read_since: float | None = None  # the loop's time
        self._credit, self._next_status_at = 0, -math.inf

    @property
    def oldest_read_s(self) -> int | None:
        """How long ago, at most, an object here was last read. Rot since then may not have been noticed."""
        since = self._all_read_since
        return None if since is None else int(asyncio.get_running_loop().time() - since)

    async def run(self) -> None:
        """Anything may have happened to the disk while the node was stopped, so the first reading is not paced.

        Nor is one after a damaged object has been found, since it is seldom the only one.
        """
        while True:
            self.has_read_all.clear()
            await self._read_each()
            self.has_read_all.set()
            await self._objects.found_damage.after(self._objects.found_damage.count)

    async def read_some(self) -> None:
        """For a pass of repair: the files that could not be read, and a few megabytes of the others."""
        files = self._disk.copies()
        doubted = [files[digest] for digest in sorted(files.unreadable)]
        while doubted:
            del doubted[: (await self._check(doubted[:FILES_AT_ONCE]))[0]]
        self._credit, rounds = min(self._credit, 0) + BYTES_A_PASS, self._rounds
        while self.has_read_all.is_set() and self._last and self._credit > 0 and self._rounds == rounds:
            self._credit -= await self._stepping.run(None, self._step)

    async def begin_round(self) -> None:
        """`read_some` rests once it has been through all the files, until this is called."""
        if self._last is None:
            await self._stepping.run(None, self._step)

    async def read_for_status(self) -> None:
        """As many as a status can afford."""
        loop = asyncio.get_running_loop()
        if (began := loop.time()) >= self._next_status_at:
            await first_done(self._read_each(), timeout_s=STATUS_S)
            self._next_status_at = began + min(loop.time() - began, STATUS_S) / STATUS_SHARE

    async def _read_each(self) -> None:
        """From where the rotation is, until it is there again."""
        began, goal = asyncio.get_running_loop().time(), (self._rounds + 1, self._last or ())
        while (self._rounds, self._last or ()) < goal:
            await self._stepping.run(None, self._step)
        self._all_read_since = max(self._all_read_since or began, began)

    async def _step(self) -> int:
        """Reads the next few files, and returns their cost in bytes."""
        if self._last is None:
            self._round_began = asyncio.get_running_loop().time()
        files = self._disk.copies().after(self._last, FILES_AT_ONCE)
        count, cost = await self._check(files) if files else (0, 0)
        if files and self._disk.copies().after(files[count - 1], 1):
            self._last = files[count - 1]
        else:
            self._last, self._rounds = None, self._rounds + 1
            self._all_read_since = max(self._all_read_since or self._round_began, self._round_began)
        return cost

    async def _check(self, files: list[Copy]) -> tuple[int, int]:
        """Reads the first few. Returns how many, and their cost."""
        blobs = await self._disk.get_many([file.digest for file in files])
        read = [(file, blob) for file, blob in zip(files, blobs, strict=False) if blob is not None]
        damaged, cost = await in_thread_if_large(sum(len(blob) for _, blob in read), partial(self._judge, read))
        for file in damaged:
            await or_none(self._objects.drop_damaged(file))
        return len(blobs), cost

    def _judge(self, read: list[tuple[Copy, bytes]]) -> tuple[list[Copy], int]:
        damaged, cost = list[Copy](), 0
        for file, blob in read:
            if file.kind == PACK:
                is_whole = self._objects.packer.is_whole(file, sound := sound_members(file, blob), len(blob))
            else:
                is_whole, sound = digest_of(blob) == file.digest, []
            damaged += [] if is_whole else [file]
            cost += max(len(blob), LEAST_FILE_BYTES, LEAST_MEMBER_BYTES * len(sound))
        return damaged, cost
