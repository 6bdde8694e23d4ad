"""Steady live ingest with no refresh: CPU, bytes and messages for each node, and acknowledgement times.

    python -m benchmarks.ingest --nodes 25,64 --rate 2500
    python -m benchmarks.ingest --nodes 25 --rate 30000 --feeders 8
    python -m benchmarks.ingest --nodes 196 --relays 196 --tls --warm-up 15

The traffic is the generator's: hot rooms, hot relays, hyperactive users, and about 20 sightings of each message.
One window of 30 s is sealed meanwhile. `benchmarks.refresh` also has the refresh, and checks the answers.
"""

import argparse
import asyncio
import contextlib
import os
import statistics
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks import relay_times
from benchmarks.refresh import relays_feeding, reports
from shoal.client.cluster import Cluster
from shoal.client.manifest import FILE_NAME, ClientManifest, ListedNode, write_private
from shoal.deploy.certificates import FILES, Authority, located
from shoal.deploy.local import cluster as local
from shoal.deploy.local.layout import LocalFolder
from shoal.deploy.local.ports import HOST, Ports
from shoal.deploy.settings import settings_for
from shoal.node.status import Status
from shoal.runtime.children import Children, raise_open_file_limit
from shoal.traffic.report import FeedReport, merge

SIGHTINGS_A_SECOND_FOR_A_USER_AND_RELAY = 1 / 800
WINDOW_S, EVERY_S, REFRESH_S = 30, 900, 15
MOST_BEHIND_S = 5


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=lambda text: [int(size) for size in text.split(",")], default=[25], help="sizes, run in turn")
    add("--rate", type=int, default=2500, help="sightings a second for each node, roughly")
    add("--warm-up", type=float, default=5, help="seconds")
    add("--seconds", type=float, default=WINDOW_S)
    add("--seed", type=int, default=0)
    add("--feeders", type=int, default=4, help="processes that play the relays")
    add("--relays", type=int, default=400, help="each user is seen by 5%% of them")
    add("--tls", action="store_true", help="as between real machines")
    relay_times.add_flag(parser)
    parser.set_defaults(horizon=0, backfill=False)
    return parser.parse_args()


@contextlib.contextmanager
def cluster_with_tls(nodes, **fields):
    """A local cluster speaks plain HTTP, so this rewrites its files and starts the nodes itself."""
    raise_open_file_limit()
    layout = LocalFolder(Path(tempfile.mkdtemp(prefix="shoal-")))
    with Ports() as ports, contextlib.ExitStack() as stack:
        children = Children(layout.directory)
        stack.callback(children.close, 0)
        configs = layout.create(ports.take_free(nodes), settings_for(nodes, **fields))
        founders = [replace(member, url=member.url.replace("http:", "https:")) for member in configs[0].founders]
        Authority.create().issue(layout.directory, HOST)
        (layout.directory / "logs").mkdir()
        for config in configs:
            secure = replace(config, founders=founders, tls=located(FILES, layout.directory))
            write_private(layout.config_file(config.name), secure)
            children.start(layout.argv(config.name), layout.log(config.name))
        listed = [ListedNode(member.name, member.url) for member in founders]
        write_private(
            layout.directory / FILE_NAME, ClientManifest(token=layout.tokens()["admin"], ca=FILES.ca, nodes=listed)
        )
        asyncio.run(until_all_up(layout.directory))
        yield layout


async def until_all_up(directory):
    async with asyncio.timeout(300), Cluster.open(directory) as cluster:
        for node in range(len(cluster.urls)):
            async with Cluster.connect([cluster.urls[node]], "none", directory / FILES.ca) as one:
                await one.request("GET", "/healthz", patience_s=300)


async def watch(arguments, directory):
    """The time, the nodes' own counts, the relays' report and the machine's counts, at each end of the stretch."""
    async with Cluster.open(directory) as cluster:
        samples = []
        until_after_refresh_s = (REFRESH_S - time.time() - arguments.warm_up) % EVERY_S
        await asyncio.sleep(until_after_refresh_s * (until_after_refresh_s < arguments.seconds + 2 * REFRESH_S))
        for pause_s in (arguments.warm_up, arguments.seconds):
            await asyncio.sleep(pause_s)
            machine = psutil.net_io_counters().packets_sent, psutil.cpu_stats().ctx_switches
            samples.append((time.time(), await cluster.get("/v1/status", Status), merge(reports(arguments)), machine))
        return samples


def print_figures(first, last):
    """Says whether every node stayed up and the cluster kept up."""
    (start, status_before, sent_before, machine_before), (stop, status, sent, machine) = first, last
    pairs = [(a, b) for a, b in zip(status_before.nodes, status.nodes, strict=True) if a.state == b.state == "up"]

    def rates(count):
        return [(count(b) - count(a)) / (stop - start) for a, b in pairs]

    saved, cores = sum(rates(lambda node: node.saved)), rates(lambda node: node.cpu_s)
    kilobytes = rates(lambda node: node.bytes_received.get("ingest", 0) / 1000)
    messages = rates(lambda node: node.messages_received.get("ingest", 0))
    batches = FeedReport(relays=0, start=0, end=0, ack_ms=Counter(sent.ack_ms) - Counter(sent_before.ack_ms))
    behind_s = max(second.behind_s for at, second in sent.seconds.items() if at >= start - 1)
    packets, switches = ((b - a) / (stop - start) / len(pairs) for a, b in zip(machine_before, machine, strict=True))
    print(
        f"{len(pairs)} nodes, {saved / len(pairs):,.0f}/s each: {saved / sum(cores):,.0f} sightings a core-second\n"
        f"  median node (busiest): {statistics.median(cores):.3f} ({max(cores):.3f}) cores, "
        f"{statistics.median(kilobytes):,.0f} ({max(kilobytes):,.0f}) kB/s and "
        f"{statistics.median(messages):,.0f} messages/s from peers, "
        f"{statistics.median(b.memory_bytes for _, b in pairs) / 2**20:.0f} MiB\n"
        f"  the whole machine, for each node: {packets:,.0f} packets/s and {switches:,.0f} context switches/s\n"
        f"  acknowledged: half in {batches.ack_s(0.5)} s, 99% in {batches.ack_s(0.99)} s; {behind_s:.1f} s behind"
    )
    return len(pairs) == len(status.nodes) and behind_s <= MOST_BEHIND_S and not sent.rejected


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    times, kept_up = {"window_s": WINDOW_S, "every_s": EVERY_S, "horizon_s": EVERY_S}, True
    for arguments, nodes in ((each, nodes) for each in relay_times.each_way(read_arguments()) for nodes in each.nodes):
        arguments.users = round(arguments.rate * nodes / arguments.relays / SIGHTINGS_A_SECOND_FOR_A_USER_AND_RELAY)
        start = cluster_with_tls if arguments.tls else local.temporary
        with start(nodes, **times) as running, relays_feeding(arguments, running.directory):
            kept_up &= print_figures(*asyncio.run(watch(arguments, running.directory)))
    sys.exit(0 if kept_up else "the cluster did not keep up")


if __name__ == "__main__":
    main()
