import asyncio
import contextlib

from shoal.client import congestion
from shoal.client.congestion import FIRST_SIZE, CongestionWindow


class Senders:
    def __init__(self):
        self.window, self.under_way, self.most = CongestionWindow(), 0, 0

    async def save(self, takes_s=0.0, fails=False, has_failed=False):
        with contextlib.suppress(OSError):
            async with self.window.turn(has_failed):
                self.under_way += 1
                self.most = max(self.most, self.under_way)
                await asyncio.sleep(takes_s)
                self.under_way -= 1
                if fails:
                    raise OSError

    async def many(self, count, **how):
        self.most = 0
        await asyncio.gather(*(self.save(**how) for _ in range(count)))
        return self.most


async def test_quick_answers_open_the_window_and_one_nodes_failure_does_not_close_it():
    senders = Senders()
    assert await senders.many(32 * FIRST_SIZE) > 8 * FIRST_SIZE
    size = senders.window.size
    await senders.many(50, fails=True)
    assert senders.window.size == size


async def test_repeated_failures_leave_one_try_at_a_time_and_every_batch_still_gets_its_turn():
    senders = Senders()
    await senders.many(500, fails=True, has_failed=True)
    assert await senders.many(20, fails=True, has_failed=True) == 1
    assert await senders.many(500) > FIRST_SIZE


async def test_slow_answers_halve_it_once_for_each_round(monkeypatch):
    monkeypatch.setattr(congestion, "SLOW_S", 0.01)
    senders = Senders()
    await senders.many(FIRST_SIZE, takes_s=0.02)
    assert senders.window.size == FIRST_SIZE // 2


async def test_cancelled_batches_give_up_their_places():
    senders = Senders()
    saves = [asyncio.create_task(senders.save(takes_s=60)) for _ in range(3 * FIRST_SIZE)]
    await asyncio.sleep(0.01)
    for save in saves:
        save.cancel()
    await asyncio.wait(saves)
    senders.under_way = 0
    assert await senders.many(FIRST_SIZE) == FIRST_SIZE
