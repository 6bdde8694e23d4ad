"""Runs the steps of a node's reads, so that a short read waits for nothing and a long one costs a refresh little."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from time import thread_time
from typing import TypeVar

from shoal.reading.lanes import OwnTrouble
from shoal.refresh.work.precedence import LONGEST_WAIT_S, NICENESS
from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.processes.pool import Pool
from shoal.windows.load import NodeLoad

T = TypeVar("T")

# Work is measured in records that are scanned, of which a million take about half a second.
MOST_IN_THREAD = 120_000
MOST_UNHELD = 2_000_000  # of one read, after which it stands still during a refresh
COUNTED_RECORD = 8  # times the work of scanning it
GIVE_WAY_S = 0.05
SHARE_IN_REFRESH, BURST_S = 0.2, 0.5  # of a core, for all small steps, once they have had so much CPU in a row


class StepRunner:
    """A node's. Small steps share one thread, so the event loop has at least half of the time.

    That thread has the node's own priority. So during a refresh it has only a share of a core, however many read.
    """

    def __init__(self, load: NodeLoad, pool: Pool, cores: int) -> None:
        self.load, self.pool, self.cores = load, pool, cores
        self._thread, self.room = ThreadPoolExecutor(1, "reading"), asyncio.Semaphore(cores)
        self.given_way_s = 0.0  # by all reads, since those that wait for a place wait for the refresh too
        self._paid_at = -math.inf  # when its share will have covered the steps so far

    async def in_thread(self, step: Callable[[], T]) -> T:
        loop = asyncio.get_running_loop()

        def timed() -> T:
            began = thread_time()
            try:
                return step()
            finally:
                if self.load.is_refreshing:
                    self._paid_at = max(self._paid_at, began_at) + (thread_time() - began) / SHARE_IN_REFRESH

        while self.load.is_refreshing and loop.time() < self._paid_at - BURST_S / SHARE_IN_REFRESH:
            await asyncio.sleep(GIVE_WAY_S)
        began_at = loop.time()
        return await loop.run_in_executor(self._thread, timed)


class Steps:
    """One read's."""

    def __init__(self, runner: StepRunner) -> None:
        self._runner, self.cores, self._work_done = runner, runner.cores, 0
        self._gives_way_until_s = runner.given_way_s + LONGEST_WAIT_S

    @contextlib.asynccontextmanager
    async def turn(self, work: int) -> AsyncIterator[None]:
        """A large step waits for a place. In a long read it first waits for any refresh, but only so long in all."""
        self._work_done += work
        if work <= MOST_IN_THREAD:
            yield
            return
        runner, is_long = self._runner, self._work_done > MOST_UNHELD
        while is_long and runner.load.is_refreshing and (before_s := runner.given_way_s) < self._gives_way_until_s:
            await asyncio.sleep(GIVE_WAY_S)
            runner.given_way_s = max(runner.given_way_s, before_s + GIVE_WAY_S)
        async with runner.room:
            yield

    async def run(self, step: Callable[[], T], work: int) -> T:
        if work <= MOST_IN_THREAD:
            return await self._runner.in_thread(step)
        try:
            return await self._runner.pool.run(step, NICENESS["query"])
        except OwnTrouble:
            raise
        except (TaskFailed, RetryLater) as error:
            raise OwnTrouble(f"some windows could not be read: {error}") from error

    async def run_in_turn(self, step: Callable[[], T], work: int = 0) -> T:
        async with self.turn(work):
            return await self.run(step, work)
