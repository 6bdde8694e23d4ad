"""A disk that rots changes no file's time, so only reading shows it. Each status reads as much as it can afford."""

import asyncio
import math

from shoal.runtime.tasks import first_done, or_none
from shoal.windows.store.interface import Disk
from shoal.windows.store.objects import Objects

LONGEST_S = 0.25  # for one status. On a disk that takes longer, the next goes on from there
SHARE = 0.02  # of the time, however often status is asked for


class Rereading:
    def __init__(self, disk: Disk, objects: Objects) -> None:
        self._disk, self._objects = disk, objects
        self._queue, self._next_at = dict[str, None](), -math.inf  # what was read longest ago is first

    async def read_on(self) -> None:
        """Reading a damaged object removes it, and has all the others read."""
        loop = asyncio.get_running_loop()
        if (began := loop.time()) >= self._next_at:
            await first_done(self._read_each(), timeout_s=LONGEST_S)
            self._next_at = began + min(loop.time() - began, LONGEST_S) / SHARE

    async def _read_each(self) -> None:
        listed, began = self._disk.copies(), asyncio.get_running_loop().time()
        self._queue = dict.fromkeys(digest for digest in (*self._queue, *listed) if digest in listed)
        for digest in list(self._queue):
            self._queue[digest] = self._queue.pop(digest)
            await asyncio.shield(or_none(self._objects.read(digest)))  # or a large one would never be checked
        self._objects.note_all_read(began)
