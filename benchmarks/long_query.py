"""Queries of a full lane's day, on one node with one core and 2 GiB for each process.

python -m benchmarks.long_query lane

The first run in a folder fills it, which takes about ten minutes. Two of the planted groups are slow.
"""

import argparse
import json
import os
import resource
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

import psutil

import shoal
from shoal.deploy.local import cluster as local
from shoal.runtime.processes.usage import private_bytes
from shoal.traffic.network import Network
from shoal.traffic.scenario import DEFAULT_START as START
from shoal.traffic.scenario import Scenario
from shoal.traffic.score import score
from shoal.traffic.styles import EVERYDAY_KINDS, PERIOD_S
from shoal.traffic.truth import truth

WINDOW_S, STEP_S, GRACE_S, PATIENCE_S = 150, 10, 2, 3600
network_of = cache(Network)


def send(scenario, url, token, start):
    """A message's copies go in one request, which fills the node several times as fast."""
    for first in range(start, start + WINDOW_S, STEP_S):
        parcels = network_of(scenario).parcels(first, first + STEP_S, range(scenario.relays), 1000 * STEP_S)
        body, headers = b"".join(each.body for each in parcels), {"Authorization": f"Bearer {token}"}
        urllib.request.urlopen(urllib.request.Request(url + "/v1/records", body, headers)).read()


def fill(cluster, client, scenario, end):
    with ProcessPoolExecutor(2) as senders:
        for start in range(int(client.status().now) // PERIOD_S * PERIOD_S, end, PERIOD_S):
            sending = partial(send, scenario, cluster.urls[0], cluster.tokens["admin"])
            list(senders.map(sending, range(start, start + PERIOD_S, WINDOW_S)))
            client.request("POST", "/v1/clock", json={"now": start + PERIOD_S + GRACE_S})
    return [client.result(version + 1, wait_s=PATIENCE_S) for version in range((end - START) // PERIOD_S)]


def rooms_of(scenario):
    """The one that has nearest a hundredth of the messages, and the largest."""
    parcels = network_of(scenario).parcels(START, START + WINDOW_S, range(1), 1000 * WINDOW_S)
    sizes = Counter(json.loads(line).get("room") for each in parcels for line in each.body.splitlines())
    return min(sizes, key=lambda room: abs(sizes[room] - sizes.total() / 100)), max(sizes, key=sizes.get)


def measured(node, work):
    """The work's value, its seconds, and the CPU seconds and most memory of the node and its children together."""
    sizes, done = [0], threading.Event()

    def cpu_s():
        return sum(sum(each.cpu_times()[:4]) for each in (node, *node.children(recursive=True)))

    def sample():
        while not done.wait(1):
            sizes.append(sum(private_bytes(each.pid) for each in (node, *node.children(recursive=True))))

    threading.Thread(target=sample, daemon=True).start()
    started, used_s = time.perf_counter(), cpu_s()
    try:
        return work(), time.perf_counter() - started, cpu_s() - used_s, max(sizes)
    finally:
        done.set()


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--hours", type=int, default=24)
    parser.add_argument("--users", type=int, default=5000)
    parser.add_argument("--copies", type=int, default=20, help="of each message")
    parser.add_argument("--gib", type=int, default=2)
    flags = parser.parse_args()
    kinds, end = ("slow", "slow", *EVERYDAY_KINDS), START + flags.hours * 3600
    groups = min(12, flags.users // 100)
    scenario = Scenario(users=flags.users, relays=flags.copies, seen_by=1, groups=groups, kinds=kinds, outages="none")
    settings = {"lanes": 1, "clock": float(START), "retain_s": max(end - START, 86_400)}
    with local.running(flags.folder, 1, settings) as cluster:
        versions = fill(cluster, shoal.Client(cluster.directory), scenario, end)

    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
    resource.setrlimit(resource.RLIMIT_AS, (flags.gib << 30, resource.RLIM_INFINITY))
    with local.running(flags.folder, 1, settings) as cluster:
        client, node = shoal.Client(cluster.directory), psutil.Process(cluster.processes["n0"].pid)
        usual, largest = rooms_of(scenario)
        client.query(START, START + WINDOW_S, wait_s=PATIENCE_S)  # the node has only just started
        for rooms in [usual], [usual], [largest], []:
            result, took_s, used_s, peak = measured(
                node, partial(client.query, START, end, rooms=rooms, wait_s=PATIENCE_S)
            )
            print(f"{rooms or 'all rooms'}: {result.messages:,} messages in {took_s:.1f} s")
            print(f"  {used_s:.1f} s of CPU, {peak >> 20:,} MiB")
            print("  " + ", ".join(f"{phase} {seconds:.1f}" for phase, seconds in result.cost.seconds.items()))
    assert result.messages == sum(each.messages for each in versions)
    outcome = score(truth(network_of(scenario), START, end), [group.members for group in result.groups])
    print(*(f"{each.planted.name} {each.f1:.2f}" for each in outcome.matches), f"{len(outcome.false_groups)} false")


if __name__ == "__main__":
    main()
