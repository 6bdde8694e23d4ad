"""A slot's end, as the ledger sees it: `python -m benchmarks.ledger --nodes 400 sqlite etcd`.

Each node has its own connection and watches two keys. Within `--spread` seconds, every node makes three gets, scans 24
entries and swaps its own key. Then one watched key changes. The nodes share a few processes. With `--pauses`, one more
process writes without rest and is paused at random, and another counts how often that holds its own write up.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import random
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from shoal.deploy.local.etcd import PORTS_NEEDED, client_tls, local_members
from shoal.deploy.local.ports import Ports
from shoal.ledger.etcd.ledger import EtcdLedger
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.node.tls import client_context
from shoal.runtime.children import Children, raise_open_file_limit
from shoal.runtime.errors import LedgerUnavailable

PROCESSES = 4
IDLE_S = 5.0


def opener(kind, folder, urls):
    if kind == "etcd":
        context = client_context(client_tls(folder))
        return lambda: EtcdLedger(urls, context)
    return lambda: SqliteLedger(folder / "ledger.db")


async def ready(ledger):
    while True:
        with contextlib.suppress(LedgerUnavailable):
            await ledger.get("plan")
            return ledger


async def node(ledger, number, revision, start_at):
    """Its new revision, the seconds that its calls took, and when it finished."""
    await asyncio.sleep(start_at - time.time())
    for key in ("layout", "closed", "plan"):
        await ledger.get(key)
    assert len(await ledger.scan("seal/", "seal0")) == 24
    revision = await ledger.swap(f"node/{number}", revision, random.randbytes(200))
    assert revision
    return revision, time.time() - start_at, time.time()


async def nodes(place, numbers, spread_s, pipe):
    make = opener(*place)
    ledgers = [await ready(make()) for _ in numbers]
    quiet = [asyncio.create_task(ledger.watch("quiet", 0)) for ledger in ledgers]
    revisions, seen = [0] * len(numbers), 0
    while True:
        watches = asyncio.gather(*(ledger.watch("plan", seen) for ledger in ledgers))
        pipe.send(None)
        if not (start_at := await asyncio.to_thread(pipe.recv)):
            break
        starts = (start_at + random.uniform(0, spread_s) for _ in numbers)
        revisions, took, ended = zip(
            *await asyncio.gather(*map(node, ledgers, numbers, revisions, starts)), strict=True
        )
        pipe.send((took, max(ended)))
        seen = (await watches)[0].revision
        pipe.send(time.time())
    for task in (*quiet, watches):
        task.cancel()
    await asyncio.gather(*quiet, watches, return_exceptions=True)
    await asyncio.gather(*(ledger.close() for ledger in ledgers))


async def write_without_rest(place):
    ledger, revision = await ready(opener(*place)()), 0
    while True:
        revision = await ledger.swap("busy", revision, b"")


def spawn(work, *arguments):
    process = multiprocessing.get_context("spawn").Process(target=run, args=(work, *arguments), daemon=True)
    process.start()
    return process


def run(work, *arguments):
    uvloop.run(work(*arguments))


def usage(folder):
    """CPU seconds of the ledger's own processes and of the nodes, and the private bytes of both."""
    path = str(folder / "ledger.db")
    servers = {each for each in psutil.process_iter(["cmdline"]) if path in (each.info["cmdline"] or [])}
    children = set(psutil.Process().children(recursive=True))
    servers = servers | {each for each in children if each.name() == "etcd"}
    cpu_s = [sum(sum(each.cpu_times()[:2]) for each in side) for side in (servers, children - servers)]
    return cpu_s, sum(each.memory_full_info().uss for each in servers | children)


async def bursts(place, ledger, arguments):
    await ledger.swap("seal/0", 0, b"", {f"seal/{index}": random.randbytes(200) for index in range(24)})
    pipes = [multiprocessing.Pipe() for _ in range(PROCESSES)]
    shares = [range(index, arguments.nodes, PROCESSES) for index in range(PROCESSES)]
    workers = [spawn(nodes, place, share, arguments.spread, far) for share, (_, far) in zip(shares, pipes, strict=True)]
    for _, far in pipes:
        far.close()

    def tell(message):
        for near, _ in pipes:
            near.send(message)

    def hear():
        return [near.recv() for near, _ in pipes]

    hear()
    await asyncio.sleep(IDLE_S)
    before, idle_from = usage(place[1])[0], time.time()
    await asyncio.sleep(IDLE_S)
    cpu_s, memory = usage(place[1])
    server, clients = ((now - then) / (time.time() - idle_from) for now, then in zip(cpu_s, before, strict=True))
    print(f"  idle: {server:.2f} cores in the ledger, {clients:.2f} in the nodes; {memory / 1e6:,.0f} MB", flush=True)
    revision = 0
    for _ in range(arguments.repeats):
        tell(start_at := time.time() + 2)
        reports = hear()
        took, last = [seconds for report in reports for seconds in report[0]], max(report[1] for report in reports)
        changed_at = time.time()
        revision = await ledger.swap("plan", revision, b"")
        print(
            f"  all done in {last - start_at:.3f} s; a node's calls: median {statistics.median(took):.3f} s, "
            f"worst {max(took):.3f} s; every watcher told in {max(hear()) - changed_at:.3f} s",
            flush=True,
        )
        hear()
    tell(None)
    for worker in workers:
        worker.join()


async def pauses(place, ledger, count):
    writer = psutil.Process(spawn(write_without_rest, place).pid)
    held_up = 0
    for turn in range(count):
        await ledger.watch("busy", await ledger.swap(f"before/{turn}", 0, b""))
        await asyncio.sleep(random.uniform(0, 0.01))
        writer.suspend()
        swap = asyncio.create_task(ledger.swap(f"during/{turn}", 0, b""))
        held_up += not (await asyncio.wait([swap], timeout=0.5))[0]
        writer.resume()
        await swap
    writer.kill()
    print(f"  held up by {held_up} of {count} pauses", flush=True)


async def measure(place, arguments):
    ledger = await ready(opener(*place)())
    await (pauses(place, ledger, arguments.pauses) if arguments.pauses else bursts(place, ledger, arguments))
    await ledger.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="+", choices=["sqlite", "etcd"])
    parser.add_argument("--nodes", type=int, default=400)
    parser.add_argument("--spread", type=float, default=0.0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pauses", type=int, default=0)
    arguments = parser.parse_args()
    raise_open_file_limit()
    for kind in arguments.kinds:
        print(kind, flush=True)
        with tempfile.TemporaryDirectory() as name, Ports() as ports:
            folder, children = Path(name).resolve(), Children()
            members = local_members(folder, ports.take_free(PORTS_NEEDED)) if kind == "etcd" else []
            try:
                for member in members:
                    children.start(member.argv, folder / "etcd.log")
                uvloop.run(measure((kind, folder, [member.url for member in members]), arguments))
            finally:
                children.close(5)


if __name__ == "__main__":
    main()
