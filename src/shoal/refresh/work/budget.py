"""A node's one budget of memory, which its jobs and caches share by rank. See journal/memory-budget.md.

What is in use is measured. An estimate only keeps room for what a tenant has yet to take. Whenever memory is short, the
last in rank are evicted. A job waits only for a refresh or a reissue of a higher rank, so nodes never wait in a circle.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from enum import IntEnum, auto
from typing import NoReturn, TypeVar

from shoal.runtime.tasks import Once, Signal, first_value

T = TypeVar("T")

LOOK_EVERY_S = 0.5
LONGEST_WAIT_S = 30.0
SMALL_JOB_BYTES = 32 << 20  # which the reserve has room for, unless a backlog is coming in


class Rank(IntEnum):
    """The first three start even without room. Of those, only a query is ever evicted, and only for the other two."""

    REFRESH = auto()
    REISSUE = auto()
    QUERY = auto()
    NEXT_REFRESH = auto()  # an early pass, and what it leaves
    FURTHER_QUERY = auto()
    LONG_PASS = auto()
    ROW_INDEX = auto()  # making one of its blocks
    MATES_TABLE = auto()
    SPARE = auto()  # kept work on an older range, or on a mate's seat
    IDLE = auto()  # children that only keep their pages warm


@dataclass(eq=False)
class Tenant:
    """It has `held` so many bytes, and is expected to reach `wanted`. A node's seats in one `attempt` are one job."""

    rank: Rank
    held: Callable[[], int]
    evict: Callable[[], object]
    wanted: int = 0
    attempt: str = ""

    @property
    def promised(self) -> int:
        return max(self.wanted - self.held(), 0) if self.wanted else 0


class NoMemory(Exception):
    """What matters more has the memory."""


class MemoryBudget:
    """`free_bytes` is what the node could take now, which may be negative. Each of the `caches` lists its tenants.

    A refresh or a reissue of up to `small_bytes` does not evict the one query. It needs none of that memory, and a
    query that takes longer than a period would never finish.
    """

    def __init__(self, free_bytes: Callable[[], int], small_bytes: Callable[[], int] = lambda: 0) -> None:
        self._small_bytes = small_bytes
        self.caches = list[Callable[[], Iterable[Tenant]]]()
        self._free_bytes, self._jobs = free_bytes, list[Tenant]()
        self._freed, self._watching = Signal(), Once[None, None]()

    def room_for(self, rank: Rank) -> int:
        """The bytes that a new tenant could have, if all behind it were evicted."""
        return self._free_bytes() + sum(each.held() if each.rank > rank else -each.promised for each in self._tenants())

    async def run(
        self, work: Callable[[], Awaitable[T]], rank: Rank, attempt: str, wanted: int, held: Callable[[], int]
    ) -> T:
        """Does a seat's work. Raises NoMemory if that may not start, or is evicted."""
        if rank is Rank.QUERY and any(job.rank is rank and job.attempt != attempt for job in self._jobs):
            rank = Rank.FURTHER_QUERY
        job = Tenant(rank, held, (evicted := asyncio.Event()).set, wanted, attempt)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_WAIT_S):
                while self._is_behind_a_version(job) and not self._fits(job):
                    await self._freed.after(self._freed.count)
        if rank > Rank.QUERY and not self._fits(job):
            raise NoMemory
        self._jobs.append(job)
        try:
            self._make_room()
            self._watching.start(None, self._watch)
            return await first_value(work(), _raise_once(evicted))
        finally:
            self._jobs.remove(job)
            self._promote()
            self._freed.fire()

    def _promote(self) -> None:
        """The oldest query is the one. Or a long one could be evicted for each short one that came after it."""
        queries = [job for job in self._jobs if job.rank in (Rank.QUERY, Rank.FURTHER_QUERY)]
        if all(job.rank is Rank.FURTHER_QUERY for job in queries):
            for job in queries:
                job.rank = Rank.QUERY if job.attempt == queries[0].attempt else job.rank

    def _make_room(self) -> None:
        """Evicts each tenant, from the last, until those ahead of it can have what they were promised."""
        tenants = self._tenants()
        short = sum(each.promised for each in tenants) - self._free_bytes()
        for each in reversed(tenants):
            short -= each.promised
            if short <= 0 or each.rank < Rank.QUERY:
                return
            if each.rank > Rank.QUERY or self._has_a_large_version():
                short -= each.held()
                each.evict()
                self._freed.fire()

    def _tenants(self) -> list[Tenant]:
        return sorted([*self._jobs, *(each for cache in self.caches for each in cache())], key=lambda each: each.rank)

    def _fits(self, job: Tenant) -> bool:
        return job.promised <= self.room_for(job.rank)

    def _is_behind_a_version(self, job: Tenant) -> bool:
        return any(other.rank < min(job.rank, Rank.QUERY) for other in self._jobs)

    def _has_a_large_version(self) -> bool:
        versions = [max(job.held(), job.wanted) for job in self._jobs if job.rank < Rank.QUERY]
        return bool(versions) and max(versions) >= self._small_bytes()

    async def _watch(self) -> None:
        """What has just been freed takes a moment to show."""
        while self._jobs:
            while await self._freed.after(self._freed.count, LOOK_EVERY_S):
                pass
            self._make_room()


async def _raise_once(evicted: asyncio.Event) -> NoReturn:
    await evicted.wait()
    raise NoMemory
