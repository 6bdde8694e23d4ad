"""The main job: refresh lag under full ingest, what it costs, and whether the answer is right.

    python -m benchmarks.refresh --nodes 25 --faults kill-lead,kill-owner,pause
    python -m benchmarks.refresh --nodes 24 --etcd --regions --faults pause-zone

It runs a cluster and its relays on this machine. `benchmarks.trial` does so on many.
"""

import argparse
import asyncio
import contextlib
import glob
import itertools
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from benchmarks import regions, relay_times
from benchmarks.refresh_figures import (
    Refresh,
    print_acknowledgements,
    print_answers,
    print_costs,
    print_refresh,
    print_reissues,
)
from shoal import Client
from shoal.client.cluster import Cluster, Refused
from shoal.deploy.local import cluster as local
from shoal.node.snapshot import Snapshot
from shoal.node.status import Status
from shoal.refresh.result import Result
from shoal.traffic.network import Network
from shoal.traffic.report import FeedReport
from shoal.traffic.scenario import Scenario
from shoal.windows.calendar import page_in

SHOAL = [sys.executable, "-m", "shoal"]
FAULTS = ("kill-lead", "kill-owner", "pause", "pause-lead", "pause-zone")
USERS_A_NODE = 5000


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=int, default=25)
    add("--users", type=int, help=f"default: {USERS_A_NODE} a node")
    add("--relays", type=int, default=400, help="each user is seen by 5%% of them")
    add("--seed", type=int, default=0)
    relay_times.add_flag(parser)
    add("--window", type=int, default=150, help="also the time between refreshes")
    add("--horizon", type=int, default=900, help="this much is sent first, so that every refresh is full size")
    add("--backfill", action=argparse.BooleanOptionalAction, default=True, help="send it at once, and not live")
    add("--refreshes", type=int, default=4, help="with no fault")
    add("--faults", type=lambda text: text.split(","), default=[], help=f"one more refresh for each: {FAULTS}")
    add("--feeders", type=int, default=4, help="processes that play the relays")
    add("--etcd", action="store_true")
    add("--regions", action="store_true", help=f"three zones, with round trips of {regions.ROUND_TRIPS_MS} ms")
    add("--verify", action=argparse.BooleanOptionalAction, default=True, help="check the last refresh centrally")
    arguments = parser.parse_args()
    arguments.users = arguments.users or USERS_A_NODE * arguments.nodes
    return arguments


@contextlib.contextmanager
def relays_feeding(arguments, directory):
    """Splits the relays between a few processes, and leaves their reports where `reports` finds them."""
    arguments.reports, feeders = str(directory / "report-*.json"), []
    bounds = [arguments.relays * part // arguments.feeders for part in range(arguments.feeders + 1)]
    network = ["--users", arguments.users, "--relays", arguments.relays, "--seed", arguments.seed]
    network += ["--own-times"] * getattr(arguments, "own_times", False)
    start = arguments.start = int(time.time())
    span = ["--start", start, *(["--backfill", arguments.horizon] if arguments.backfill else [])]
    full_from = start if arguments.backfill else start + arguments.horizon
    try:
        for first, stop in itertools.pairwise(bounds):
            part = ["--relay", f"{first}-{stop - 1}", "--report", directory / f"report-{first}.json"]
            argv = [*SHOAL, "generate", "--cluster", directory, *network, *span, *part]
            feeders.append(subprocess.Popen(list(map(str, argv)), stdout=subprocess.DEVNULL))
        while len(sent := reports(arguments)) < len(feeders) or not all(map(has_caught_up, sent)):
            assert all(feeder.poll() is None for feeder in feeders), "a relay stopped"
            time.sleep(1)
        collected_by = asyncio.run(last_opened_slot(directory)).start if arguments.backfill else 0
        time.sleep(max(0, full_from - time.time(), collected_by - time.time()))
        yield
    finally:
        for feeder in feeders:
            feeder.terminate()
        for feeder in feeders:
            feeder.wait()


async def last_opened_slot(directory):
    """Its seconds. A backlog may have been collected there."""
    async with Cluster.open(directory) as cluster:
        page = page_in((await cluster.get("/v1/backup", Snapshot)).entries)
    return range(page.last_used * page.settings.window_s, (page.last_used + 1) * page.settings.window_s)


def reports(arguments):
    return [
        msgspec.json.decode(Path(path).read_bytes(), type=FeedReport) for path in glob.glob(arguments.reports or "")
    ]


def has_caught_up(report):
    return report.end > time.time() - 3 and report.seconds and report.seconds[max(report.seconds)].behind_s < 2


async def first_result(cluster, end, version, node):
    """Asks for each next version until one is for this range. Only a result that has been read whole counts."""
    while True:
        try:
            body = await cluster.request("GET", f"/v1/results/{version + 1}", prefer=node, patience_s=math.inf)
        except Refused:
            await asyncio.sleep(0.05)
            continue
        lag_s, result = time.time() - end, msgspec.json.decode(body, type=Result)
        if result.end >= end:
            return result, lag_s
        version += 1


@contextlib.contextmanager
def fault_at_period_end(fault, running, name):
    if fault is None:
        yield
        return
    zone = [other for other in running.configs if regions.zone_of(other) == regions.zone_of(name)]
    processes = [running.processes[each] for each in (zone if fault == "pause-zone" else [name])]
    for process in processes:
        process.send_signal(signal.SIGSTOP if fault.startswith("pause") else signal.SIGKILL)
    yield
    if fault.startswith("pause"):
        for process in processes:
            process.send_signal(signal.SIGCONT)
    else:
        processes[0].wait()
        running.start(name)


def victim_of(fault, period, names):
    """A zone that is paused is the lead's."""
    return names[(period + len(names) // 2 if fault in ("kill-owner", "pause") else period) % len(names)]


async def watch(arguments, directory, running):
    """Returns the refreshes, and the nodes' own counts: before them, after those with no fault, and after all."""
    async with Cluster.open(directory) as cluster:
        status = await cluster.get("/v1/status", Status)
        every, names = status.settings.every_s, [node.name for node in status.nodes]
        end, refreshes, counts = (int(time.time() + 3) // every + 1) * every, [], []

        async def count_at(moment):
            await asyncio.sleep(moment - time.time())
            counts.append((time.time(), await cluster.get("/v1/status", Status)))

        for number, fault in enumerate([None] * arguments.refreshes + arguments.faults):
            if number in (0, arguments.refreshes):
                await count_at(end - 3)
            await asyncio.sleep(end - time.time())
            with fault_at_period_end(fault, running, victim_of(fault, end // every, names)):
                result, lag_s = await first_result(cluster, end, status.latest_version or 0, end // every + 1)
            refreshes.append(Refresh(result, lag_s, fault))
            print_refresh(refreshes[-1])
            status.latest_version, end = result.version, result.end + every
        await count_at(time.time() if arguments.faults else end - 3)
        return refreshes, counts


def reissues_of(refreshes, directory):
    """The newest version of each of their ranges that has had another by now."""
    client, firsts = Client(directory), {refresh.result.version for refresh in refreshes}
    listed = (each for each in client.request("GET", "/v1/results")["versions"] if each["version"] in firsts)
    return [client.result(each["superseded_by"]) for each in listed if each["superseded_by"]][::-1]


def restart(running):
    """Frees the nodes' memory for the central run, which then reads only what was on their disks."""
    for name in running.configs:
        running.processes[name].kill()
        running.processes[name].wait()
    running.start(*running.configs)


def verified(directory, version):
    argv = [*SHOAL, "verify", "--cluster", str(directory), "--version", str(version), "--json"]
    started, report = time.time(), json.loads(subprocess.run(argv, stdout=subprocess.PIPE, check=False).stdout)
    print(f"version {version} against a central run, in {time.time() - started:.0f} s: ok={report['ok']}")
    print(f"  cluster {report['result']}\n  central {report['central']}")
    return report["ok"]


def measure(arguments):
    """Says whether the answers were right."""
    with contextlib.ExitStack() as stack:
        times = {"window_s": arguments.window, "every_s": arguments.window, "horizon_s": arguments.horizon}
        folder = Path(tempfile.mkdtemp(prefix="shoal-"))
        if arguments.regions:
            stack.enter_context(regions.far_apart(folder, arguments.nodes, arguments.etcd, **times))
        running = stack.enter_context(local.running(folder, arguments.nodes, times, etcd=arguments.etcd, scratch=True))
        with relays_feeding(arguments, directory := running.directory):
            refreshes, counts = asyncio.run(watch(arguments, directory, running))
            reissues = reissues_of(refreshes, directory)
        print_costs(counts)
        print_acknowledgements(reports(arguments), counts[0][0], counts[1][0], refreshes)
        network = Network(
            Scenario(users=arguments.users, relays=arguments.relays, seed=arguments.seed, own_times=arguments.own_times)
        )
        right = print_answers(refreshes, network)
        print_reissues(reissues, network)
        if arguments.verify:
            restart(running)
        right &= not arguments.verify or verified(directory, refreshes[-1].result.version)
    checked = "counts and central check" if arguments.verify else "counts"
    print(f"{checked} right: {right}; worst lag {max(refresh.lag_s for refresh in refreshes):.2f} s")
    return right


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    outcomes = [measure(arguments) for arguments in relay_times.each_way(read_arguments())]
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
