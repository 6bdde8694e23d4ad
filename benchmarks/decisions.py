"""The log of decisions at size, on one node's SQLite ledger and with its segments in memory.

python -m benchmarks.decisions --decisions 100000 --flood 100000

Each verdict is on ten people, of whom two are in earlier ones. One in ten leaves somebody out, and one in twenty
decisions is a withdrawal.
"""

import argparse
import asyncio
import random
import tempfile
import time
from pathlib import Path

import psutil

from shoal.casework.events.log import NEW, EventLog
from tests.support.decisions import Node, bare_node


async def timed(what, work):
    started = time.perf_counter()
    answer = await work
    print(f"{what}: {time.perf_counter() - started:.3f} s", flush=True)
    return answer


async def say_sizes(node):
    in_ledger = sum(len(each.value) for each in (await node.site.ledger.scan("verdicts/", "verdicts/~")).values())
    segments = node.site.segments.stored.values()
    print(f"ledger: {in_ledger:,} bytes; {len(segments)} segments: {sum(map(len, segments)):,} bytes, uncompressed")


async def decide_many(node, count):
    rng, times = random.Random(1), []
    for number in range(count):
        started = time.perf_counter()
        if number % 20 == 19:
            await node.withdraw(f"g-{rng.randrange(number):x}")
        else:
            new = [f"user{8 * number + each}" for each in range(8)]
            members = {*new, *(f"user{rng.randrange(8 * number + 8)}" for _ in range(2))}
            excepting = sorted(members)[: number % 10 == 0]
            await node.rule(f"g-{number:x}", "coordinated", members, excepting=excepting, end=900 * (number // 20 + 1))
        times.append(time.perf_counter() - started)
        if number % 1000 == 999:
            await node.site.ledger.delete(NEW, NEW + "~")  # as once a webhook has taken them
    last = sorted(times[-2000:])
    print(f"of the last decisions: median {1000 * last[len(last) // 2]:.1f} ms, slowest {1000 * last[-1]:.0f} ms")
    await node.site.ledger.delete(NEW, NEW + "~")


async def run(arguments, folder):
    async with bare_node(folder) as node:
        await timed(f"{arguments.decisions:,} decisions", decide_many(node, arguments.decisions))
        await say_sizes(node)
        memory, cold = psutil.Process().memory_info().rss, Node(node.site)
        await timed("a node's first read", cold.store.verdicts_on("g-1"))
        print(f"its book: {(psutil.Process().memory_info().rss - memory) >> 20} MiB")
        await timed("one member list", cold.covered("g-1"))
        print(f"{len((await timed('the ban list', cold.bans())).people):,} people")
        flood = [f"bot{number}" for number in range(arguments.flood)]
        await timed(f"a verdict on {len(flood):,}", cold.rule("g-f100d", "coordinated", flood))
        await timed("the same again, less one", cold.rule("g-f100d", "coordinated", flood, excepting=flood[:1]))
        await timed("a release from it", cold.release(flood[1]))
        log = EventLog(node.site.ledger)
        logged = await log.page(0, await log.collect())
        await timed("its event", cold.store.event(logged[1]))
        await say_sizes(node)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--decisions", type=int, default=100_000)
    parser.add_argument("--flood", type=int, default=100_000)
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(run(parser.parse_args(), Path(folder)))


if __name__ == "__main__":
    main()
