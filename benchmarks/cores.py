"""One node with no settings, on 1, 2, 4 and 8 cores: how fast it takes in records, and how fast it refreshes.

    python -m benchmarks.cores intake --tls
    python -m benchmarks.cores refresh --users 166000

The node gets the first of this program's cores, and any senders get the others, or share them if none is left. Linux
only. The refresh is a replay with no ingest beside it, and every run must give the same result.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import ssl
import subprocess
import sys
import time
from urllib.parse import urlsplit

import msgspec
import psutil
import uvloop

from benchmarks.ingest import cluster_with_tls
from benchmarks.refresh import SHOAL, first_result
from shoal.client.cluster import Cluster
from shoal.client.manifest import FILE_NAME, ClientManifest
from shoal.deploy.local import cluster as local
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START, Scenario

RELAYS, WINDOW_S, PERIOD_S = 400, 150, 900
WARM_UP_S, LONGEST_RUN_S = 7.0, 6.0
SENDERS, UNDER_WAY_BYTES_A_CORE = 2, 16 << 20
MOST_CONNECTIONS = 600
ALL_CORES = sorted(os.sched_getaffinity(0))


@contextlib.contextmanager
def node_on(cores, tls=False):
    """Its cluster's folder, and its process."""
    with contextlib.ExitStack() as stack:
        os.sched_setaffinity(0, ALL_CORES[:cores])
        running = stack.enter_context((cluster_with_tls if tls else local.temporary)(1, clock=float(DEFAULT_START)))
        os.sched_setaffinity(0, ALL_CORES)
        ours = (each for each in psutil.Process().children() if each.status() != psutil.STATUS_ZOMBIE)
        yield (
            running.directory,
            max((each for each in ours if "node" in each.cmdline()), key=psutil.Process.create_time),
        )


def cpu_s(node):
    """Of its event loop, its other threads, and its children."""
    while True:
        with contextlib.suppress(psutil.NoSuchProcess):
            loop = next(each.user_time + each.system_time for each in node.threads() if each.id == node.pid)
            children = sum(sum(child.cpu_times()[:4]) for child in node.children(recursive=True))
            return loop, sum(node.cpu_times()[:2]) - loop, children


def cpu_s_once_idle(node):
    while True:
        before = cpu_s(node)
        time.sleep(0.7)
        if sum(after := cpu_s(node)) - sum(before) < 0.05:
            return after


def spent(before, after):
    loop, threads, children = (b - a for a, b in zip(before, after, strict=True))
    return f"CPU: event loop {loop:.2f} s, threads {threads:.2f} s, children {children:.2f} s"


def send(directory, bodies, cores, ready, saved):
    """Over many connections. It speaks HTTP itself, since a client library would cost as much as the node."""
    manifest, rest = msgspec.json.decode((directory / FILE_NAME).read_bytes(), type=ClientManifest), iter(bodies)
    url = urlsplit(manifest.nodes[0].url)
    context = ssl.create_default_context(cafile=directory / manifest.ca) if url.scheme == "https" else None
    head = f"POST /v1/records HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {manifest.token}\r\n".encode()

    def connect():
        return asyncio.open_connection(url.hostname, url.port, ssl=context)

    async def keep_sending(reader, writer):
        for body, lines in rest:
            while True:
                writer.writelines([head + b"Content-Length: %d\r\n\r\n" % len(body), body])
                if b"Connection: close" in (answer := await reader.readuntil(b"}")):
                    writer.close()
                    reader, writer = await connect()
                if not answer.startswith(b"HTTP/1.1 503"):
                    break
                await asyncio.sleep(1)
            assert b'"saved":%d,' % lines in answer, answer
            with saved.get_lock():
                saved.value += lines

    async def run():
        count = max(cores, 2) * UNDER_WAY_BYTES_A_CORE * len(bodies) // sum(len(body) for body, _ in bodies)
        count = min(count, MOST_CONNECTIONS) // SENDERS
        streams = [await connect() for _ in range(count)]
        ready.wait()
        await asyncio.gather(*(keep_sending(*each) for each in streams))

    uvloop.run(run())


def intake(arguments):
    network = Network(Scenario(users=arguments.users or 2_000_000, relays=RELAYS, own_times=True, outages="none"))
    parcels = network.parcels(DEFAULT_START, DEFAULT_START + arguments.seconds, range(RELAYS), arguments.batch_ms)
    bodies = [(parcel.body, parcel.body.count(b"\n")) for parcel in parcels]
    sightings, fork, rates = sum(lines for _, lines in bodies), multiprocessing.get_context("fork"), []
    print(f"{sightings:,} sightings with their relays' own times, {sightings // len(bodies):,} in a request")
    for cores in arguments.cores:
        with node_on(cores, arguments.tls) as (directory, node):
            os.sched_setaffinity(0, ALL_CORES[cores:] or ALL_CORES)
            shared = _, ready, saved = cores, fork.Barrier(SENDERS + 1, timeout=60), fork.Value("q")
            senders = [fork.Process(target=send, args=(directory, bodies[i::SENDERS], *shared)) for i in range(SENDERS)]
            for sender in senders:
                sender.start()
            ready.wait()
            time.sleep(WARM_UP_S)
            before, began, first = cpu_s(node), time.perf_counter(), saved.value
            while saved.value < 0.95 * sightings and time.perf_counter() < began + LONGEST_RUN_S:
                assert not any(sender.exitcode for sender in senders), "a request was not saved whole"
                time.sleep(0.02)
            seconds = time.perf_counter() - began
            rates.append((saved.value - first) / seconds)
            print(f"{cores} cores: {rates[-1]:.0f} sightings/s, {rates[-1] / rates[0]:.2f} times; ", end="")
            print(f"in {seconds:.1f} s, {spent(before, cpu_s(node))}")
            for sender in senders:
                sender.kill()
                sender.join()


async def move_clock(directory, end):
    """The result that ends there, if one does."""
    async with Cluster.open(directory) as cluster:
        await cluster.request("POST", "/v1/clock", body=msgspec.json.encode({"now": end + 2}))
        return None if end % PERIOD_S else (await first_result(cluster, end, 0, 0))[0]


def refresh(arguments):
    """One relay sees everybody, since copies would only lengthen the loading."""
    with contextlib.ExitStack() as stack:
        nodes = {cores: stack.enter_context(node_on(cores)) for cores in arguments.cores}
        for end in DEFAULT_START + PERIOD_S, DEFAULT_START + 2 * PERIOD_S:
            flags = f"--users {arguments.users or 166_000} --relays 2 --seen-by 1 --relay 0 --outages none"
            argv = [*SHOAL, "generate", *f"{flags} --start {end - PERIOD_S} --seconds {PERIOD_S} --cluster".split()]
            relays = [subprocess.Popen([*argv, each], stdout=subprocess.DEVNULL) for each, _ in nodes.values()]
            assert not any(relay.wait() for relay in relays)
            for directory, _ in nodes.values():
                asyncio.run(move_clock(directory, end - WINDOW_S))
            idle, lags, answers = [cpu_s_once_idle(node) for _, node in nodes.values()], [], set()
            for (cores, (directory, node)), before in zip(nodes.items(), idle, strict=True):
                began, result = time.perf_counter(), asyncio.run(move_clock(directory, end))
                lags.append(time.perf_counter() - began)
                print(f"{cores} cores: {lags[-1]:.2f} s to the result, {lags[0] / lags[-1]:.2f} times; ", end="")
                print(f"{result.messages:,} messages; {spent(before, cpu_s(node))}")
                print("  " + ", ".join(f"{name} {seconds:.2f}" for name, seconds in result.cost.seconds.items()))
                answers.add((result.signature, frozenset(frozenset(group.members) for group in result.groups)))
                cpu_s_once_idle(node)
            assert len(answers) == 1, "the results differ"


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add, measures = parser.add_argument, {"intake": intake, "refresh": refresh}
    add("measure", choices=measures)
    add("--cores", type=int, nargs="+", default=[1, 2, 4, 8])
    add("--users", type=int, help="default: 2,000,000 for intake, and 166,000 for the refresh")
    add("--seconds", type=int, default=24, help="of chat, for intake")
    add("--batch-ms", type=int, default=400, help="of a relay's chat in each request")
    add("--tls", action="store_true", help="for intake")
    arguments = parser.parse_args()
    measures[arguments.measure](arguments)


if __name__ == "__main__":
    main()
