"""What long results cost a node that has a full lane's three days, one core, and 2 GiB for each process.

python -m benchmarks.long_lane lane --lags 7

The first run in a folder fills it, with two copies of each message to save time. Each run then adds a few hours with
all their copies, and measures each hour's own work and its long result apart. Last it times refreshes in turn with
no long results, after one, and in the middle of one.
"""

import argparse
import os
import resource
import sys
import time
from functools import partial
from pathlib import Path
from statistics import median

import psutil

import shoal
from benchmarks.long_query import GRACE_S, PATIENCE_S, START, WINDOW_S, fill, measured, send
from shoal.deploy.local import cluster as local
from shoal.traffic.scenario import Scenario
from shoal.traffic.styles import PERIOD_S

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


def send_period(cluster, client, scenario):
    """Its start, and the way to close its last window, which gives the seconds until its result."""
    start = int(client.status().now) // PERIOD_S * PERIOD_S
    for end in range(start + WINDOW_S, start + PERIOD_S + 1, WINDOW_S):
        send(scenario, cluster.urls[0], cluster.tokens["admin"], end - WINDOW_S)
        if end < start + PERIOD_S:
            client.request("POST", "/v1/clock", json={"now": end + GRACE_S})

    def close():
        version, began = client.result().version, time.perf_counter()
        client.request("POST", "/v1/clock", json={"now": end + GRACE_S})
        while client.result(version := version + 1, wait_s=PATIENCE_S).end != end:
            pass
        return time.perf_counter() - began

    return start, close


def report_lags(cluster, client, scenario, rounds):
    lags = {"without long results": [], "after one": [], "during one": []}
    for case in list(lags) * rounds:
        client.request("PATCH", "/v1/settings", json={"long_every_s": 0})
        start, close = send_period(cluster, client, scenario)
        if case != "without long results":
            client.request("PATCH", "/v1/settings", json={"long_every_s": PERIOD_S})
        if case == "after one":
            long_result(client, start)
        time.sleep(4)
        lags[case].append(close())
    for case, each in lags.items():
        print(f"Lag {case}: median {median(each):.2f} s, of", " ".join(f"{lag:.2f}" for lag in sorted(each)))


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--hours", type=int, default=72)
    parser.add_argument("--more", type=int, default=2, help="hours to add and measure")
    parser.add_argument("--lags", type=int, default=0, help="refreshes to time in each case")
    parser.add_argument("--users", type=int, default=5000)
    flags = parser.parse_args()
    scenario = partial(Scenario, users=flags.users, seen_by=1, groups=min(4, flags.users // 100), outages="none")
    live = scenario(relays=20, own_times=True)
    settings = {"lanes": 1, "clock": float(START), "retain_s": 80 * HOUR}
    with local.running(flags.folder, 1, settings) as cluster:
        (client := shoal.Client(cluster.directory)).request("PATCH", "/v1/settings", json={"long_every_s": 0})
        fill(cluster, client, scenario(relays=2), START + flags.hours * HOUR)

    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:1])
    resource.setrlimit(resource.RLIMIT_AS, (2 << 30, resource.RLIM_INFINITY))
    with local.running(flags.folder, 1, settings) as cluster:
        client, node = shoal.Client(cluster.directory), psutil.Process(cluster.processes["n0"].pid)
        os.sched_setaffinity(0, cores[1:] or cores)
        client.request("PATCH", "/v1/settings", json={"long_every_s": HOUR})
        report(node, client, filled := int(client.status().now) // HOUR * HOUR)
        for end in range(filled + HOUR, filled + (flags.more + 1) * HOUR, HOUR):
            _, _, used_s, peak = measured(node, partial(fill, cluster, client, live, end))
            print(f"An hour's saving, sealing and refreshes: {used_s:.1f} s of CPU and {peak >> 20:,} MiB")
            report(node, client, end)
        if flags.lags:
            report_lags(cluster, client, live, flags.lags)


if __name__ == "__main__":
    main()
