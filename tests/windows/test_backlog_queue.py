import asyncio
import contextlib
import gzip
import json

import pytest

from shoal.node.http.records import _first_records
from shoal.runtime.network import RetryLater
from shoal.windows.load import NodeLoad
from shoal.windows.save import backlog, waiting
from tests.support.cluster import json_lines
from tests.support.scripted import START, sighting


async def all_have_run():
    """These tasks wait only for each other, so turns of the loop are enough, however slow the machine is."""
    for _ in range(100):
        await asyncio.sleep(0)


async def test_backlog_goes_in_turn_and_gives_way_without_stopping(monkeypatch):
    is_refreshing, started, finish = [True], [], [asyncio.Event() for _ in range(6)]
    queue = backlog.BacklogQueue(lambda: is_refreshing[0], NodeLoad(bool))

    async def send(number):
        async with queue.turn(8 << 20):
            started.append(number)
            await finish[number].wait()

    sending = [asyncio.create_task(send(number)) for number in range(6)]
    await all_have_run()
    assert (started, queue.is_slowing) == ([0], True)
    sending[1].cancel()
    await all_have_run()
    is_refreshing[0] = False
    finish[0].set()
    await all_have_run()
    assert started == [0, 2, 3, 4]
    monkeypatch.setattr(waiting, "LONGEST_WAIT_S", 0.01)
    with pytest.raises(RetryLater, match="again shortly"):
        await send(0)
    for each in finish:
        each.set()
    await asyncio.wait(sending)
    assert (started, queue.is_slowing) == ([0, 2, 3, 4, 5], False)


async def test_a_turn_that_is_ended_early_lets_the_next_in_once():
    queue = backlog.BacklogQueue(lambda: True, NodeLoad(bool))
    async with contextlib.AsyncExitStack() as stack:
        async with queue.turn(8 << 20) as end:
            end()
            await stack.enter_async_context(queue.turn(8 << 20))
        queued = asyncio.create_task(stack.enter_async_context(queue.turn(8 << 20)))
        await all_have_run()
        assert queue.is_slowing
        queued.cancel()


@pytest.mark.parametrize(
    "encode",
    [json_lines, json.dumps, lambda records: json.dumps(records, indent=1)],
    ids=["lines", "array", "indented"],
)
@pytest.mark.parametrize("wrap", [bytes, gzip.compress])
def test_a_body_is_dated_by_its_first_records(encode, wrap):
    records = [sighting(str(n), START + (n == 3) * 50 + (n > 200) * 900) for n in range(1000)]
    assert _first_records(wrap(encode(records).encode())[:4000]).ts.max() == START + 50


async def served(queue, requests):
    """The senders in the order of their turns, and those that were turned away. All ask while the queue is busy."""
    order, refused = [], []

    async def send(sender, size):
        try:
            async with queue.turn(size, sender):
                order.append(sender)
                await asyncio.sleep(0)
        except waiting.TurnedAway:
            refused.append(sender)

    async with queue.turn(1):
        sending = [asyncio.create_task(send(*each)) for each in requests]
        await asyncio.sleep(0)
    await asyncio.gather(*sending)
    return order, refused


async def test_senders_get_equal_bytes_however_many_requests_each_has_waiting():
    order, refused = await served(waiting.FairQueue(lambda: 1, "batches"), [("big", 400)] * 50 + [("small", 100)] * 20)
    assert abs(order[:25].count("big") - 5) <= 1 and len(order) == 70 and not refused


async def test_a_full_queue_turns_away_the_sender_that_has_most_waiting():
    requests = [("loud", 100)] * (2 * waiting.MOST_WAITING) + [("quiet", 100)] * 3
    order, refused = await served(waiting.FairQueue(lambda: 1, "batches"), requests)
    assert len(order) == waiting.MOST_WAITING and set(refused) == {"loud"} and order[:6].count("quiet") == 3


async def reached(senders, turns):
    """Each sender has a first time and the seconds that a request covers. Gives the times after so many turns."""
    queue, times, left = (
        backlog.BacklogQueue(lambda: True, NodeLoad(bool)),
        [first for first, _ in senders],
        iter(range(turns)),
    )

    async def send(sender):
        for _ in left:
            async with queue.turn(4 << 20, sender, queue.weight_for(sender, times[sender])):
                await asyncio.sleep(0)
                times[sender] += senders[sender][1]

    await asyncio.gather(*(send(sender) for sender in range(len(senders)) for _ in range(2)))
    return times


async def test_relays_that_catch_up_together_keep_in_step_though_some_have_four_times_the_traffic():
    times = await reached([(START, 0.5), (START, 1), (START - 60, 1), (START, 2)], 4000)
    assert min(times) > START + 800 and max(times) - min(times) < 60


@pytest.mark.parametrize(("behind_s", "most_shares"), [(600, 4), (86_400, 1)])
async def test_a_sender_that_stays_behind_the_others_cannot_starve_them(behind_s, most_shares):
    _, *others = await reached([(START - behind_s, 0), *[(START, 0.001)] * 8], 2400)
    assert (min(others) - START) * 1000 > 0.95 * 2400 / (8 + most_shares)
