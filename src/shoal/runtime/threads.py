"""Spreads the native loops of a node's own process over its cores. See journal/every-core.md."""

import asyncio
import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

LEAST_BYTES = 96 << 10  # for less, two wake-ups would cost the event loop more than they save it
COPYING, PARSING = 8, 3  # so many bytes take as long as one of a record that is looked up


class _Threads:
    count = 1
    pool: ThreadPoolExecutor | None = None


def use_cores(count: int) -> None:
    """Until this is called, the process has one."""
    if count != _Threads.count:
        if _Threads.pool:
            _Threads.pool.shutdown(wait=False)
        _Threads.count, _Threads.pool = count, ThreadPoolExecutor(count, "core") if count > 1 else None


def cores_in_use() -> int:
    return _Threads.count


async def on_a_core(nbytes: int, work: Callable[[], T]) -> T:
    """For work on so many bytes that only computes, mostly without the GIL. On one core it is simply called.

    A caller that is cancelled still waits for the work to end, so a lock that it holds covers all of that.
    """
    if _Threads.pool is None or nbytes < LEAST_BYTES:
        return work()
    running = asyncio.get_running_loop().run_in_executor(_Threads.pool, work)
    try:
        return await asyncio.shield(running)
    finally:
        while not running.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([running])
