import asyncio
import threading

import pytest

from shoal.runtime.threads import LEAST_BYTES, on_a_core, use_cores


@pytest.fixture
def two_cores():
    use_cores(2)
    yield
    use_cores(1)


async def test_on_one_core_no_thread_is_used():
    assert await on_a_core(1 << 30, threading.get_ident) == threading.get_ident()


async def test_only_large_work_goes_to_a_thread(two_cores):
    assert await on_a_core(LEAST_BYTES - 1, threading.get_ident) == threading.get_ident()
    assert await on_a_core(LEAST_BYTES, threading.get_ident) != threading.get_ident()


async def test_a_cancelled_caller_keeps_its_lock_until_the_work_has_ended(two_cores):
    lock, may_end = asyncio.Lock(), threading.Event()

    async def work_under_lock():
        async with lock:
            await on_a_core(LEAST_BYTES, may_end.wait)

    task = asyncio.create_task(work_under_lock())
    for _ in range(10):
        await asyncio.sleep(0)
        task.cancel()
    was_locked = lock.locked()
    may_end.set()
    await asyncio.wait([task])
    assert was_locked and task.cancelled() and not lock.locked()
