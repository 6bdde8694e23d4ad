"""What a split, a lost rack, full disks, restarts and a siege cost in acknowledgements and in lag.

    python -m benchmarks.faults --nodes 48
    python -m benchmarks.faults --nodes 12 --faults split third_killed

The nodes have TLS, three zones and three etcd members, under uneven load. Each fault begins just before a period ends,
which is the worst moment, and lasts until that period and the next have a result. It needs root, for its namespaces.
The siege has a cluster of its own, on the replay clock.
"""

import argparse
import asyncio
import contextlib
import math
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import msgspec

from benchmarks.uneven import Relays, is_verified, isolate, percentiles
from shoal.client.cluster import Cluster
from shoal.node.status import Status
from shoal.refresh.result import Result
from shoal.runtime.errors import CommandError
from shoal.windows.liveness import OPEN_AHEAD_S
from tests.promises import ordeals, siege
from tests.promises.hosts import loopback_site
from tests.support.cluster import rig
from tests.support.scripted import START

ORDEALS = {
    each.__name__: each
    for each in (
        ordeals.split,
        ordeals.split_between_zones,
        ordeals.few_cannot_call,
        ordeals.few_cannot_be_called,
        ordeals.split_with_a_bridge,
        ordeals.third_killed,
        ordeals.third_silent,
        ordeals.one_frozen,
        ordeals.power_cut,
        ordeals.full_disks,
        ordeals.mates_lose_the_ledger,
        ordeals.restarts,
        ordeals.kills,
    )
}
MOST_SILENCE_S, MOST_ADDED_LAG_S = 10, 15
BEFORE_THE_END_S = 0.5
GIVE_UP_AFTER_S = 120
DISK_MEGABYTES = 512


class Figures(NamedTuple):
    fault: str
    silence_s: float
    added_lag_s: float
    waits_s: list[float]

    @property
    def are_on_target(self):
        return self.silence_s <= MOST_SILENCE_S and self.added_lag_s <= MOST_ADDED_LAG_S


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add, faults = parser.add_argument, [*ORDEALS, "siege"]
    add("--nodes", type=int, default=48)
    add("--faults", nargs="+", choices=faults, default=faults, metavar="FAULT", help=f"of: {', '.join(faults)}")
    add("--rate", type=int, help="messages a second (default: 125 a node, as at full size)")
    add("--window", type=int, default=20, help="also the time between refreshes, and the horizon")
    add("--periods", type=int, default=2, help="that each fault lasts, and that give the usual lag")
    add("--bots", type=int, default=20_000, help="in the siege")
    add("--siege-periods", type=int, default=siege.PERIODS_A_DAY)
    add("--keep", type=Path, help="a new folder for the cluster and its logs, which are otherwise deleted")
    arguments = parser.parse_args()
    arguments.rate = arguments.rate or 125 * arguments.nodes
    return arguments


class Lags:
    """From each period's end until a client has read its first result."""

    def __init__(self, cluster):
        self._cluster, self._lags_s, self._read = cluster, {}, {0}

    async def follow(self):
        """`latest` skips a range that was passed over, so the versions before it are read too."""
        while True:
            await asyncio.sleep(0.1)
            with contextlib.suppress(CommandError):
                for version in sorted(set(range(await self._fetch("latest"))) - self._read, reverse=True)[:1]:
                    self._read.add(version)
                    await self._fetch(version)

    async def _fetch(self, version):
        body = await self._cluster.request("GET", f"/v1/results/{version}", patience_s=0)
        result = msgspec.json.decode(body, type=Result)
        self._read.add(result.version)
        if not result.failure:
            self._lags_s.setdefault(result.end, time.time() - result.end)
        return result.version

    async def of(self, end):
        while end not in self._lags_s and time.time() < end + GIVE_UP_AFTER_S:
            await asyncio.sleep(0.1)
        return self._lags_s.get(end, math.inf)


async def until_healthy(cluster):
    while True:
        with contextlib.suppress(CommandError):
            if (await cluster.get("/v1/status", Status)).healthy:
                return
        await asyncio.sleep(1)


async def endure(arguments, lags, fault):
    """Returns when it began and ended, and the lag of each period in it.

    It waits for a slot that has yet to be opened. One that is open may still leave out the last fault's victims.
    """
    every_s = arguments.window
    first = (int(time.time() + OPEN_AHEAD_S) // every_s + 2) * every_s
    await asyncio.sleep(first - BEFORE_THE_END_S - time.time())
    began = time.time()
    await asyncio.to_thread(fault.__enter__)
    lags_s = [await lags.of(first + period * every_s) for period in range(arguments.periods)]
    ended = time.time()
    await asyncio.to_thread(fault.__exit__, None, None, None)
    return began, ended, lags_s


async def measure(arguments, site, names):
    async with Cluster.open(site.directory) as cluster:
        await until_healthy(cluster)
        lags, spans = Lags(cluster), {}
        following = asyncio.create_task(lags.follow())
        async with Relays(site.directory, arguments.nodes, arguments.rate) as relays:
            for name in ["none", *names]:
                spans[name] = await endure(arguments, lags, ORDEALS.get(name, contextlib.nullcontext)(site))
                await until_healthy(cluster)
                began, ended, lags_s = spans[name]
                print(f"{name} from {time.strftime('%X', time.localtime(began))}: lags of", end=" ")
                print(*(f"{lag_s:.1f}" for lag_s in lags_s), f"s; healthy {time.time() - ended:.0f} s after its end")
        following.cancel()
        usual_s = statistics.median(spans["none"][2])
        right = await relays.are_counted(cluster, arguments.window)
        for began, _, _ in spans.values():
            right &= await is_verified(cluster, site.directory, began + arguments.window)
        return right, [
            Figures(name, relays.silence_s(began, ended), max(lags_s) - usual_s, relays.waits_s(began, ended))
            for name, (began, ended, lags_s) in spans.items()
        ]


def measure_ordeals(arguments, names):
    settings = [f"--{flag}={arguments.window}" for flag in ("window", "every", "horizon")]
    disks = dict.fromkeys(ordeals.victims(arguments.nodes), DISK_MEGABYTES)
    with tempfile.TemporaryDirectory(prefix="shoal-") as scratch:
        folder = arguments.keep or Path(scratch)
        with loopback_site(folder, True, arguments.nodes, settings, zones=3, members=3, small_disks=disks) as site:
            return asyncio.run(measure(arguments, site, names))


def measure_siege(arguments):
    """Its batches are sent one after another, so the longest wait for one is also the longest silence."""
    with rig(arguments.nodes, clock=START) as cluster:
        periods = list(siege.besiege(cluster, arguments.bots, arguments.siege_periods))
    lags_s, waits_s = [each.lag_s for each in periods], [wait_s for each in periods for wait_s in each.acknowledged_s]
    usual_s = statistics.median(lags_s[:5])
    print(f"siege: lags of {usual_s:.1f} s at first, and {statistics.median(lags_s[-5:]):.1f} s at the end")
    return Figures("siege", max(waits_s), max(lags_s) - usual_s, waits_s)


def main():
    arguments = read_arguments()
    isolate(__spec__.name)
    names = [name for name in arguments.faults if name in ORDEALS]
    right, figures = measure_ordeals(arguments, names) if names else (True, [])
    figures += [measure_siege(arguments)] if "siege" in arguments.faults else []
    print("| Fault | Longest with no acknowledgement | Lag beyond the usual | Acknowledged: median | 99% | Worst |")
    for each in figures:
        seconds = each.silence_s, each.added_lag_s, *percentiles(each.waits_s)
        print(f"| {each.fault} |", *(f"{value:.2f} s |" for value in seconds))
    missed = [each.fault for each in figures if not each.are_on_target]
    print(f"counts right: {right}; over {MOST_SILENCE_S} s of silence or {MOST_ADDED_LAG_S} s more lag: {missed}")
    sys.exit(not right)


if __name__ == "__main__":
    main()
