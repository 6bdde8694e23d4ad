"""Outages and overload in small. Load must not be taken for failure, so `load.py` checks these as well."""

import asyncio
import contextlib
import itertools
import os

from tests.promises import network, outages, single_faults
from tests.promises.cores import reserved
from tests.promises.gaps import DOWN_AFTER_S
from tests.promises.history import now
from tests.promises.machines import MEMORY_BYTES

COPIES = 20
LINES_A_BATCH = 500
LONG_TEXT = 2000  # characters, so that a few thousand messages weigh what hours of chat do


async def _bring(stage, start, end, count, padding=0, gap_s=0):
    """Every relay sends the same backlog. They begin `gap_s` apart."""
    lines = sorted(stage.recorder.traffic.backlog(start, end, count, padding), key=_time)
    batches = [lines[at : at + LINES_A_BATCH] for at in range(0, count, LINES_A_BATCH)]
    relays = [f"spool{number}" for number in range(COPIES)]
    numbers = [stage.recorder.register(batch, relays) for batch in batches]

    async def send_all(turn, relay):
        await asyncio.sleep(turn * gap_s)
        for number, batch in zip(numbers, batches, strict=True):
            async with stage.patiently("a batch of the backlog to be acknowledged"):
                await stage.recorder.deliver(number, _from(relay, batch))

    await asyncio.gather(*itertools.starmap(send_all, enumerate(relays)))
    stage.note(f"{COPIES} relays each brought {count} messages from {start:.0f} on")


def _time(line):
    return float(line.split('"ts": ')[1].split(",")[0])


def _from(relay, lines):
    return [line.replace('"relay": "spool"', f'"relay": "{relay}"') for line in lines]


async def power_cut(stage):
    """In mid-refresh the machines go out one by one, the lead's last. Every relay then returns with its backlog."""
    calm = await stage.result()
    began = await stage.at(stage.every_s, stage.grace_s)
    with stage.away(stage.nodes):
        for node in stage.others(single_faults.lead_of(stage, calm, began))[:3]:
            await asyncio.sleep(0.15)
            node.kill()
        await asyncio.sleep(stage.every_s)
        await outages.outage(stage, DOWN_AFTER_S + 2 * stage.window_s)
    await _bring(stage, began, now(), 5000)
    await stage.carries_on()


async def long_backlog(stage):
    """Each copy arrives in another window. Together they are more than a node holds."""
    end = stage.recorder.origin // stage.every_s * stage.every_s
    async with _memory_enforced(stage):
        await _bring(stage, end - 3 * stage.every_s, end, 10_000, LONG_TEXT, gap_s=stage.window_s)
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
    cores, one_core, recorder = sorted(os.sched_getaffinity(0)), reserved(1), stage.recorder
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
        node.hold_to(one_core)
    stage.note(f"held the nodes to one core, and let {len(relays)} relays send as fast as they could")
    results = asyncio.create_task(three_results())
    await asyncio.gather(results, *map(send, relays))
    for node in stage.nodes:
        node.hold_to(cores)
    stage.note("ended the overload")
