import asyncio
import itertools

import pytest

from shoal.runtime.errors import LedgerUnavailable
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, Signal, first_answer, together


def failing(error):
    async def fail():
        raise error

    return fail


async def test_a_slow_source_may_still_answer_after_the_next_has_failed():
    second_failed = asyncio.Event()

    async def second():
        second_failed.set()
        raise RetryLater

    assert await first_answer([second_failed.wait, second], patience_s=0) is True


@pytest.mark.parametrize("order", [1, -1])
async def test_when_every_source_fails_the_ledger_gets_the_blame(order):
    with pytest.raises(LedgerUnavailable):
        await first_answer([failing(LedgerUnavailable()), failing(RetryLater())][::order], patience_s=60)


async def test_the_first_failure_cancels_the_rest():
    rest = asyncio.Future()
    with pytest.raises(RetryLater):
        await together([rest, failing(RetryLater())()])
    assert rest.cancelled()


async def test_callers_share_one_run_that_outlives_any_of_them():
    once, started, finish = Once(), asyncio.Queue(), asyncio.Event()

    async def work():
        started.put_nowait(None)
        return await finish.wait()

    quitter, stayer = (asyncio.create_task(once.run("key", work)) for _ in range(2))
    await started.get()
    quitter.cancel()
    finish.set()
    assert await stayer
    assert started.empty()


async def test_a_run_that_has_just_ended_is_not_shared_and_does_not_evict_the_next():
    once, runs, finish = Once(), itertools.count(1), asyncio.Event()

    async def work():
        if (number := next(runs)) > 1:
            await finish.wait()
        return number

    first = once.start("key", work)
    await asyncio.sleep(0)  # it has ended, but its callbacks have not run
    assert first.done()
    second = once.start("key", work)
    await asyncio.sleep(0)
    assert second is not first and once.start("key", work) is second
    finish.set()
    assert await second == 2


async def test_a_change_is_not_missed_by_a_waiter_that_was_busy():
    signal = Signal()
    seen = signal.count
    signal.fire()
    assert await signal.after(seen)
    assert not await signal.after(signal.count, timeout_s=0)
