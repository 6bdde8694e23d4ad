"""Outages and overload in small. Load must not be taken for failure, so `load.py` checks these as well."""

import asyncio
import contextlib
import itertools
import os

from tests.promises import network, outages
from tests.promises.gaps import DOWN_AFTER_S
from tests.promises.history import now
from tests.promises.machines import MEMORY_BYTES

COPIES = 20
LINES_A_BATCH = 500
LONG_TEXT = 2000  # characters, so that a few thousand messages weigh what hours of chat do


async def _bring(stage, start, end, count, padding=0, copies=COPIES, at_once=COPIES):
    """Every relay sends the same backlog, `at_once` relays at a time."""
    lines = sorted(stage.recorder.traffic.backlog(start, end, count, padding), key=_time)
    batches = [lines[at : at + LINES_A_BATCH] for at in range(0, count, LINES_A_BATCH)]
    relays = [f"spool{number}" for number in range(copies)]
    numbers = [stage.recorder.register(batch, relays) for batch in batches]

    async def send_all(some):
        for relay, (number, batch) in itertools.product(some, zip(numbers, batches, strict=True)):
            await stage.recorder.deliver(number, _from(relay, batch))

    async with stage.patiently("the backlog to be acknowledged"):
        await asyncio.gather(*(send_all(relays[first::at_once]) for first in range(at_once)))
    stage.note(f"{copies} relays each brought {count} messages from {start:.0f} on")


def _time(line):
    return float(line.split('"ts": ')[1].split(",")[0])


def _from(relay, lines):
    return [line.replace('"relay": "spool"', f'"relay": "{relay}"') for line in lines]


async def power_cut(stage):
    """It comes in mid-refresh, and again as the cluster catches up. Each time every relay returns with its backlog."""
    began = await stage.at(stage.every_s, stage.grace_s + 0.1)
    await outages.outage(stage, DOWN_AFTER_S + 2 * stage.window_s)
    bringing = asyncio.create_task(_bring(stage, began, now(), 5000))
    await stage.result(covering=began)
    await outages.outage(stage, 0)
    await bringing
    await stage.carries_on()


async def long_backlog(stage):
    """The relays come two at a time, so the copies arrive in many windows. Together they are more than a node holds."""
    end = stage.recorder.origin // stage.every_s * stage.every_s
    async with _memory_enforced(stage):
        await _bring(stage, end - 3 * stage.every_s, end, 6000, LONG_TEXT, at_once=2)
        await stage.carries_on()
        await stage.carries_on()


@contextlib.asynccontextmanager
async def _memory_enforced(stage):
    """Stands in for the kernel. A node that passes its limit, with its children, is killed and restarted."""
    peaks = [0]

    async def watch():
        while True:
            for node in stage.nodes:
                peaks.append(used := await asyncio.to_thread(node.memory_bytes))
                if used > MEMORY_BYTES:
                    stage.client.write("out_of_memory", at=now(), node=node.name, bytes=used)
                    node.kill()
                    node.start()
            await asyncio.sleep(0.25)

    watching = asyncio.create_task(watch())
    try:
        yield
    finally:
        watching.cancel()
        stage.note(f"the largest node held {max(peaks) >> 20} of {MEMORY_BYTES >> 20} MiB")


async def region_returns(stage):
    """It holds one etcd member and one node of each crew. Its relays keep what they see until it is back."""
    region = stage.nodes[stage.random.randrange(3) :: 3]
    began = await stage.at(stage.every_s, stage.grace_s / 2)
    with stage.away(region):
        for host in region:
            network.isolate(host, stage.others(*region))
        stage.note(f"cut off {[host.name for host in region]}")
        await stage.carries_on()
        await stage.carries_on()
        network.heal(region)
    stage.note("healed")
    await _bring(stage, began, now(), 5000)
    await stage.carries_on()


async def overload(stage):
    """The nodes share one core, and each relay sends live chat again as soon as it is answered, for three results."""
    cores, recorder = sorted(os.sched_getaffinity(0)), stage.recorder
    relays = [f"spool{number}" for number in range(2 * COPIES)]
    newest = {}

    def batch_of_now():
        if (second := int(now())) not in newest:
            lines = recorder.traffic.backlog(second - 1, second, 2 * LINES_A_BATCH)
            newest[second] = recorder.register(lines, relays), lines
        return newest[second]

    async def send(relay):
        while not results.done():
            number, lines = batch_of_now()
            await recorder.deliver(number, _from(relay, lines))

    async def three_results():
        for _ in range(3):
            await stage.result()

    for node in stage.nodes:
        node.hold_to(cores[-1:])
    stage.note(f"held the nodes to one core, and let {len(relays)} relays send as fast as they could")
    results = asyncio.create_task(three_results())
    await asyncio.gather(results, *map(send, relays))
    for node in stage.nodes:
        node.hold_to(cores)
    stage.note("ended the overload")
