"""Steady live ingest with no refresh: CPU, bytes and messages for each node, and acknowledgement times.

    python -m benchmarks.ingest --nodes 25,64 --rate 2500
    python -m benchmarks.ingest --nodes 25 --rate 30000 --feeders 8

The traffic is the generator's: hot rooms, hot relays, hyperactive users, and about 20 sightings of each message.
Sealing is left out, and so is the check of the answers: `benchmarks.refresh` has both.
"""

import argparse
import asyncio
import os
import statistics
import sys
import time
from collections import Counter

from benchmarks.refresh import relays_feeding, reports
from shoal.cli.client.cluster import Cluster
from shoal.cli.machine import local
from shoal.node.status import Status
from shoal.traffic.report import Report, merge

USERS_FOR_A_SIGHTING_A_SECOND = 2
LONG_WINDOW_S = 86_400
MOST_BEHIND_S = 5


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=lambda text: [int(size) for size in text.split(",")], default=[25], help="sizes, run in turn")
    add("--rate", type=int, default=2500, help="sightings a second for each node, roughly")
    add("--warm-up", type=float, default=5, help="seconds")
    add("--seconds", type=float, default=20)
    add("--seed", type=int, default=0)
    add("--feeders", type=int, default=4, help="processes that play the relays")
    parser.set_defaults(relays=400, horizon=1)
    return parser.parse_args()


async def watch(arguments, directory):
    """The time, the nodes' own counts and the relays' report, at each end of the measured stretch."""
    async with Cluster.open(directory) as cluster:
        samples = []
        for pause_s in (arguments.warm_up, arguments.seconds):
            await asyncio.sleep(pause_s)
            samples.append((time.time(), await cluster.get("/v1/status", Status), merge(reports(arguments))))
        return samples


def print_figures(first, last):
    """Says whether every node stayed up and the cluster kept up."""
    (start, status_before, sent_before), (stop, status, sent) = first, last
    pairs = [(a, b) for a, b in zip(status_before.nodes, status.nodes, strict=True) if a.state == b.state == "up"]

    def rates(count):
        return [(count(b) - count(a)) / (stop - start) for a, b in pairs]

    saved, cores = sum(rates(lambda node: node.saved)), rates(lambda node: node.cpu_s)
    kilobytes = rates(lambda node: node.bytes_received.get("ingest", 0) / 1000)
    messages = rates(lambda node: node.messages_received.get("ingest", 0))
    batches = Report(relays=0, start=0, end=0, ack_ms=Counter(sent.ack_ms) - Counter(sent_before.ack_ms))
    behind_s = max(second.behind_s for at, second in sent.seconds.items() if at >= start - 1)
    print(
        f"{len(pairs)} nodes, {saved / len(pairs):,.0f}/s each: {saved / sum(cores):,.0f} sightings a core-second\n"
        f"  median node (busiest): {statistics.median(cores):.3f} ({max(cores):.3f}) cores, "
        f"{statistics.median(kilobytes):,.0f} ({max(kilobytes):,.0f}) kB/s and "
        f"{statistics.median(messages):,.0f} messages/s from peers, "
        f"{statistics.median(b.memory_bytes for _, b in pairs) / 2**20:.0f} MiB\n"
        f"  acknowledged: half in {batches.ack_s(0.5)} s, 99% in {batches.ack_s(0.99)} s; {behind_s:.1f} s behind"
    )
    return len(pairs) == len(status.nodes) and behind_s <= MOST_BEHIND_S and not sent.rejected


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    arguments, kept_up = read_arguments(), True
    times = dict.fromkeys(("window_s", "every_s", "horizon_s"), LONG_WINDOW_S)
    for nodes in arguments.nodes:
        arguments.users = USERS_FOR_A_SIGHTING_A_SECOND * arguments.rate * nodes
        with local.temporary(nodes, **times) as running, relays_feeding(arguments, running.directory):
            kept_up &= print_figures(*asyncio.run(watch(arguments, running.directory)))
    sys.exit(0 if kept_up else "the cluster did not keep up")


if __name__ == "__main__":
    main()
