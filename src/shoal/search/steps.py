"""Runs the steps of a node's searches so that they cost a refresh next to nothing."""

import asyncio
import contextlib
import weakref
from collections.abc import AsyncIterator, Callable
from typing import ClassVar, TypeVar

from shoal.refresh.work.precedence import LONGEST_WAIT_S, NICENESS
from shoal.runtime.children import open_file_limit
from shoal.runtime.mapped import MemoryFile
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.pool import Pool
from shoal.windows.keeper import Keeper

T = TypeVar("T")

MOST_THREAD_RECORDS = 2_000  # for fewer, a child's task would cost more than the work
GIVE_WAY_S = 0.05
MOST_EXTRACT_BYTES = min(memory_limit() // 32, 256 << 20)  # of all searches. A common word's day takes 110 MB
MOST_EXTRACT_FILES = open_file_limit() // 32


class StepFailed(RetryLater):
    """This node's own trouble. It does not show that any window is missing."""


class SearchSteps:
    """One search's. The large steps of all searches share the `room`, which has a place for each of the `cores`."""

    _files: ClassVar["weakref.WeakSet[MemoryFile]"] = weakref.WeakSet()
    _given_way_s: ClassVar[float] = 0.0  # by all searches, since those that wait for a place wait for the refresh too

    def __init__(self, keeper: Keeper, pool: Pool, room: asyncio.Semaphore, cores: int) -> None:
        self._load, self._pool, self._room, self.cores = keeper.load, pool, room, cores
        self._gives_way_until_s = self._given_way_s + LONGEST_WAIT_S
        self._file: MemoryFile | None = None

    def file_for_extracts(self, records: int) -> MemoryFile | None:
        """For a large step, while there is room. It lasts as long as the search."""
        if records <= MOST_THREAD_RECORDS or sum(each.nbytes for each in self._files) >= MOST_EXTRACT_BYTES:
            return None
        if self._file is None and len(self._files) < MOST_EXTRACT_FILES:
            self._files.add(file := MemoryFile())
            self._file = file
        return self._file

    @contextlib.asynccontextmanager
    async def turn(self, records: int) -> AsyncIterator[None]:
        """A large step waits for a place, and then for any refresh, until the search has waited long enough in all."""
        if records <= MOST_THREAD_RECORDS:
            yield
            return
        async with self._room:
            while self._load.is_refreshing and (before_s := self._given_way_s) < self._gives_way_until_s:
                await asyncio.sleep(GIVE_WAY_S)
                SearchSteps._given_way_s = max(self._given_way_s, before_s + GIVE_WAY_S)
            yield

    async def run(self, work: Callable[[], T], records: int) -> T:
        if records <= MOST_THREAD_RECORDS:
            return await asyncio.to_thread(work)
        try:
            return await self._pool.run(work, NICENESS["query"])
        except (TaskFailed, RetryLater) as error:
            raise StepFailed(f"some windows could not be searched: {error}") from error

    async def run_in_turn(self, work: Callable[[], T], records: int) -> T:
        async with self.turn(records):
            return await self.run(work, records)
