"""Spreads the native loops of a node's own process over its cores. See journal/every-core.md."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

LEAST_BYTES = 256 << 10  # for less, native loops keep the GIL, and two wake-ups would cost more than they save


class _Threads:
    count = 1
    pool: ThreadPoolExecutor | None = None


def use_cores(count: int) -> None:
    """Until this is called, the process has one."""
    if count != _Threads.count:
        if _Threads.pool:
            _Threads.pool.shutdown(wait=False)
        _Threads.count, _Threads.pool = count, ThreadPoolExecutor(count, "core") if count > 1 else None


async def on_a_core(nbytes: int, work: Callable[[], T]) -> T:
    """For work on so many bytes that only computes, mostly without the GIL. On one core it is simply called.

    If the caller is cancelled, work that has begun still runs to its end.
    """
    if _Threads.pool is None or nbytes < LEAST_BYTES:
        return work()
    return await asyncio.get_running_loop().run_in_executor(_Threads.pool, work)
