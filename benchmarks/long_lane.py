"""What long results cost a node that has a full lane's three days, one core, and 2 GiB for each process.

python -m benchmarks.long_lane lane

The first run in a folder fills it, with two copies of each message to save time. Each run then adds a few hours with
all their copies, and measures each hour's own work and its long result apart.
"""

import argparse
import os
import resource
import sys
import time
from functools import partial
from pathlib import Path

import psutil

import shoal
from benchmarks.long_query import PATIENCE_S, START, fill, measured
from shoal.deploy.local import cluster as local
from shoal.traffic.scenario import Scenario

HOUR = 3600


def long_result(client, end):
    while (result := client.result(long=True, wait_s=PATIENCE_S)).end != end:
        time.sleep(1)
    return result


def report(node, client, end):
    result, took_s, used_s, peak = measured(node, partial(long_result, client, end))
    print(f"Long result of {result.messages:,} messages, with {result.long.counted_hours} hours counted:", end=" ")
    print(f"{len(result.groups)} groups in {took_s:.1f} s, with {used_s:.1f} s of CPU and {peak >> 20:,} MiB")
    print("  " + ", ".join(f"{phase} {seconds:.1f}" for phase, seconds in result.cost.seconds.items()))


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--hours", type=int, default=72)
    parser.add_argument("--more", type=int, default=2, help="hours to add and measure")
    parser.add_argument("--users", type=int, default=5000)
    flags = parser.parse_args()
    scenario = partial(Scenario, users=flags.users, seen_by=1, groups=min(4, flags.users // 100), outages="none")
    settings = {"lanes": 1, "clock": float(START), "retain_s": 80 * HOUR}
    with local.running(flags.folder, 1, settings) as cluster:
        (client := shoal.Client(cluster.directory)).request("PATCH", "/v1/settings", json={"long_every_s": 0})
        fill(cluster, client, scenario(relays=2), START + flags.hours * HOUR)

    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
    resource.setrlimit(resource.RLIMIT_AS, (2 << 30, resource.RLIM_INFINITY))
    with local.running(flags.folder, 1, settings) as cluster:
        client, node = shoal.Client(cluster.directory), psutil.Process(cluster.processes["n0"].pid)
        client.request("PATCH", "/v1/settings", json={"long_every_s": HOUR})
        report(node, client, filled := int(client.status().now) // HOUR * HOUR)
        for end in range(filled + HOUR, filled + (flags.more + 1) * HOUR, HOUR):
            _, _, used_s, peak = measured(node, partial(fill, cluster, client, scenario(relays=20), end))
            print(f"An hour's saving, sealing and refreshes: {used_s:.1f} s of CPU and {peak >> 20:,} MiB")
            report(node, client, end)


if __name__ == "__main__":
    main()
