"""Sightings a core-second for all that the nodes do: ingest with three copies, sealing, refreshes and reissues.

    python -m benchmarks.capacity                                  # Lanternet's full load on 24 nodes
    python -m benchmarks.capacity --nodes 6 --other-scripts        # the same rate for each node
    python -m benchmarks.capacity --shoal ../old/.venv/bin/shoal   # another build's nodes, fed by this one's relays

As by default, each refresh covers one period. The period is short, so that a run takes minutes, which overstates what a
refresh costs whatever its size. The second period is measured, and its result is checked.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks import relay_times
from benchmarks.refresh import SHOAL, reports
from benchmarks.refresh_figures import is_whole
from shoal.client.cluster import Cluster
from shoal.client.manifest import FILE_NAME
from shoal.traffic.network import Network
from shoal.traffic.report import merge
from shoal.traffic.scenario import Scenario
from shoal.traffic.truth import truth

FULL_NODES, FULL_USERS, FULL_RELAYS = 24, 2_000_000, 400
RELAYS_FOR_A_USER = 20
MOST_BEHIND_S = 5
START_UP_S = 6  # of the relays


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--shoal", type=lambda path: [path], default=SHOAL, help="the command of the build to measure")
    add("--nodes", type=int, default=FULL_NODES, help="users, relays and feeders follow it")
    add("--users", type=int)
    add("--period", type=int, default=60, help="seconds, in two windows")
    add("--other-scripts", action="store_true", help="a third of the words and names are not ASCII")
    add("--seed", type=int, default=0)
    relay_times.add_flag(parser)
    return parser.parse_args()


@contextlib.contextmanager
def running(*argv):
    with subprocess.Popen(list(map(str, argv)), stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


async def ask(directory, path):
    while not (directory / FILE_NAME).exists():
        await asyncio.sleep(0.2)
    async with Cluster.open(directory) as cluster:
        return json.loads(await cluster.request("GET", path, patience_s=120))


def feeders(arguments, scenario, directory, start):
    shoal = [sys.executable, "-m", "benchmarks.other_scripts"] if arguments.other_scripts else SHOAL
    network = [
        f"--{name.replace('_', '-')}={getattr(scenario, name)}" for name in ("users", "relays", "seen_by", "seed")
    ]
    network += ["--own-times"] * scenario.own_times
    count = -(-arguments.nodes // 3)
    for first, stop in itertools.pairwise(scenario.relays * part // count for part in range(count + 1)):
        part = ["--relay", f"{first}-{stop - 1}", "--report", directory / f"report-{first}.json"]
        yield running(*shoal, "generate", "--cluster", directory, "--start", start, *network, *part)


def usage_at(moment, pid):
    """The seconds of CPU and the bytes written of all that a process has started, with those that have ended."""
    time.sleep(max(0, moment - time.time()))
    usage = np.zeros(2)
    for process in psutil.Process(pid).children(recursive=True):
        with contextlib.suppress(psutil.Error):
            usage += sum(process.cpu_times()[:4]), process.io_counters().write_bytes
    return usage


def result_for(directory, end):
    for version in range(asyncio.run(ask(directory, "/v1/status"))["latest_version"] or 0, 0, -1):
        if (result := asyncio.run(ask(directory, f"/v1/results/{version}")))["to"] == end:
            return result
    return None


def is_right(arguments, scenario, directory, result):
    argv = [*arguments.shoal, "verify", "--cluster", str(directory), "--version", str(result["version"]), "--json"]
    with subprocess.Popen(argv, stdout=subprocess.PIPE) as verify:
        facts = truth(network := Network(scenario), int(result["from"]), int(result["to"]), workers=4)
        share = result["messages"] / facts.unique_messages
        agrees = json.load(verify.stdout)["ok"]
    print(f"{result['messages']:,} messages, {share:.2%} of those sighted; {len(result['groups'])} groups; ", end="")
    print(f"as a central run: {agrees}")
    return agrees and is_whole(result["messages"], facts, network)


def measure(arguments):
    """Says whether the result was right and the cluster kept up."""
    period, relays = arguments.period, FULL_RELAYS * arguments.nodes // FULL_NODES
    users = arguments.users or FULL_USERS * arguments.nodes // FULL_NODES
    seen_by = min(1, RELAYS_FOR_A_USER / relays)
    scenario = Scenario(users=users, relays=relays, seen_by=seen_by, seed=arguments.seed, own_times=arguments.own_times)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shoal-"))) / "cluster"
        times = ["--window", period // 2, "--every", period, "--horizon", period]
        up = stack.enter_context(
            running(*arguments.shoal, "up", "--nodes", arguments.nodes, "--dir", directory, *times)
        )
        while any(node["state"] != "up" for node in asyncio.run(ask(directory, "/v1/status"))["nodes"]):
            time.sleep(0.5)
        start = int(time.time() + START_UP_S) // period * period + period
        first = start + period + period // 3
        arguments.reports = str(directory / "report-*.json")
        with contextlib.ExitStack() as feeding:
            time.sleep(max(0, start - START_UP_S - time.time()))
            for feeder in feeders(arguments, scenario, directory, start):
                feeding.enter_context(feeder)
            before = usage_at(first, up.pid)
            for last in range(first + period, start + 3 * period):  # longer if the refresh is still going on
                cpu_s, written = usage_at(last, up.pid) - before
                if result := result_for(directory, start + 2 * period):
                    break
            else:
                sys.exit("the refresh took a whole period")
        report = merge(reports(arguments))
        seconds = [each for at, each in report.seconds.items() if first <= at < last]
        right = is_right(arguments, scenario, directory, result)
    sent, behind_s = sum(each.sent for each in seconds), max(each.behind_s for each in seconds)
    print(f"acknowledged: half in {report.ack_s(0.5)} s, 99% in {report.ack_s(0.99)} s; at most {behind_s} s behind")
    print(f"{written / sent:.0f} bytes written to disk for a sighting")
    span_s = last - first
    print(f"{arguments.nodes} nodes, {sent / span_s:,.0f} sightings a second on {cpu_s / span_s:.2f} cores")
    print(f"{sent / cpu_s:.0f} sightings a core-second")
    return right and behind_s <= MOST_BEHIND_S


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    outcomes = [measure(arguments) for arguments in relay_times.each_way(read_arguments())]
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
