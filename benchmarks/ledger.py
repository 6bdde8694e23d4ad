"""A slot's end, as the ledger sees it: `python -m benchmarks.ledger --nodes 400 sqlite etcd`.

Each node has its own connection and watches two keys. Within `--spread` seconds, every node makes three gets, scans 24
entries and swaps its own key. Then one watched key changes. The nodes share a few processes. With `--pauses`, one more
process writes without rest and is paused at random, and another counts how often that holds its own write up.

With `--days`, it instead writes what that many lanes keep with that retention, just before a day's manifests are
merged. It then makes two more hours of their writes, which stay as history, and prints the size of the database.
"""

import argparse
import asyncio
import contextlib
import itertools
import multiprocessing
import random
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

import msgspec
import psutil
import uvloop
from msgspec.structs import replace

from shoal.deploy.local.etcd import PORTS_NEEDED, client_tls, local_members
from shoal.deploy.local.ports import Ports
from shoal.ledger.etcd.ledger import EtcdLedger
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.node.tls import client_context
from shoal.refresh.archive.entries import Pointer, range_key
from shoal.runtime.children import Children, raise_open_file_limit
from shoal.runtime.errors import LedgerUnavailable
from shoal.runtime.tasks import few_at_a_time, keep_trying
from shoal.windows.seal.folding import FOLDED_SLOTS
from shoal.windows.seal.manifests import ManifestList, entries_of
from shoal.windows.seal.seals import LatePart, Seal, fold
from shoal.windows.settings import RESULTS_OUTLIVE_MESSAGES

PROCESSES = 4
IDLE_S = 5.0
TODAY = 1_767_225_600 // 150  # a slot
HOURS_OF_HISTORY = 2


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


async def write(ledger, entries):
    """As one write, whatever the ledger has."""
    key = next(iter(entries))

    async def once():
        entry = await ledger.get(key)
        await ledger.swap(key, entry.revision if entry else 0, entries[key], entries)

    await keep_trying(once, "write")


def digest():
    return random.randbytes(16).hex()


def crew_of(lane):
    return tuple(f"n{lane + place}" for place in range(3))


def seal_of(lane, slot):
    """A full lane's, with stragglers and renames."""
    crew, late = crew_of(lane), {"late": (slot - 1,), "parts": (LatePart(slot - 1, slot - 1, 12, digest()),)}
    more = {"digest": digest(), "aliases": digest(), "alias_bytes": 9_000, **late}
    return Seal(lane=lane, slot=slot, owner=crew[0], holders=crew, records=18_750, **more)


async def write_lane(ledger, lane, days):
    day, hour = FOLDED_SLOTS
    edges = [*range(TODAY - 2 * days * day, TODAY, day), *range(TODAY, TODAY + day + 1, hour)]
    model, _ = fold([seal_of(lane, slot) for slot in range(TODAY, TODAY + day)], range(TODAY, TODAY + day), 1)
    manifests = tuple(
        replace(model, first=first, stop=stop, generation=25 * number, digest=digest(), holders=crew_of(lane))
        for number, (first, stop) in enumerate(itertools.pairwise(edges))
    )
    for count in range(len(manifests) - HOURS_OF_HISTORY, len(manifests) + 1):
        await write(ledger, entries_of(lane, ManifestList(25 * count, manifests[:count])))
    for slot in range(edges[-1], edges[-1] + HOURS_OF_HISTORY * hour + 12):  # the newest 12 are never folded
        seal = seal_of(lane, slot)
        await keep_trying(partial(ledger.swap, seal.key, 0, msgspec.json.encode(seal)), "write")


async def write_versions(ledger, lanes, versions):
    entries = {}
    for version in versions:
        end, lane = TODAY * 150 + 900 * version, version % lanes
        span = {"start": end - 900, "end": end, "read_through": end, "signature": digest()}
        pointer = Pointer(lane=lane, holders=crew_of(lane), version=version, digest=digest(), **span)
        entries |= {pointer.key: msgspec.json.encode(pointer), range_key(end): b"%d" % version}
    await write(ledger, entries)


async def retained(place, ledger, lanes, days):
    versions = range(RESULTS_OUTLIVE_MESSAGES * days * 96)
    await few_at_a_time(lambda lane: write_lane(ledger, lane, days), range(lanes), 32)
    await few_at_a_time(lambda first: write_versions(ledger, lanes, versions[first : first + 50]), versions[::50], 4)
    entries = await ledger.scan("", "~")
    files = [*place[1].glob("**/snap/db"), *place[1].glob("ledger.db")]
    print(
        f"  {len(entries):,} entries with {sum(len(each.value) for each in entries.values()) / 1e6:.1f} MB of values; "
        f"the database has {max(path.stat().st_size for path in files) / 1e6:.1f} MB"
    )


async def measure(place, arguments):
    ledger = await ready(opener(*place)())
    if arguments.days:
        await retained(place, ledger, arguments.nodes, arguments.days)
    else:
        await (pauses(place, ledger, arguments.pauses) if arguments.pauses else bursts(place, ledger, arguments))
    await ledger.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="+", choices=["sqlite", "etcd"])
    parser.add_argument("--nodes", type=int, default=400)
    parser.add_argument("--spread", type=float, default=0.0)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--pauses", type=int, default=0)
    parser.add_argument("--days", type=int, default=0)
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
