"""What a backlog costs beside live traffic, when its relays are out of step and so its copies meet in no one window.

    python -m benchmarks.backlog --nodes 3 --users 30000 --window 10 --horizon 300 --spread 60

Each relay sends one horizon of old chat, `--speed` times as fast as it was said. The last begins `--spread` seconds
after the first. It prints each result's lag meanwhile, and then how often a late message was stored.
"""

import argparse
import asyncio
import itertools
import math
import os
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from benchmarks.refresh import first_result, last_opened_slot, relays_feeding
from benchmarks.vitals import MIB, sizes_in
from shoal.client.cluster import Cluster
from shoal.deploy.local import cluster as local
from shoal.node.status import Status
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from shoal.traffic.truth import truth

STEP_S = 15  # of one relay's chat in a request


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=int, default=3)
    add("--users", type=int, default=30_000)
    add("--relays", type=int, default=400)
    add("--seed", type=int, default=0)
    add("--window", type=int, default=10, help="also the time between results")
    add("--horizon", type=int, default=300)
    add("--speed", type=float, default=10)
    add("--spread", type=float, default=60)
    add("--feeders", type=int, default=1, help="processes that play the live traffic")
    parser.set_defaults(backfill=False, own_times=True)
    return parser.parse_args()


def old_chat(network, start, end):
    """Each relay's requests."""
    bodies = defaultdict(list)
    for first in range(start, end, STEP_S):
        parcels = network.parcels(first, min(first + STEP_S, end), range(network.scenario.relays), 1000 * STEP_S)
        for relay, own in itertools.groupby(sorted(parcels, key=lambda each: each.relay), lambda each: each.relay):
            bodies[relay].append(b"".join(each.body for each in own))
    return bodies


async def send(cluster, bodies, arguments):
    async def send_one(relay):
        due = time.time() + arguments.spread * relay / len(bodies)
        for number, body in enumerate(bodies[relay]):
            await asyncio.sleep(due + number * STEP_S / arguments.speed - time.time())
            await cluster.save(body, prefer=relay, is_backlog=True)

    await asyncio.gather(*map(send_one, bodies))


async def cpu_s(cluster):
    return sum(node.cpu_s for node in (await cluster.get("/v1/status", Status)).nodes)


async def watch(arguments, directory, bodies):
    """Gives the results, up to the first whose windows hold all of the backlog."""

    async def send_all():
        await send(cluster, bodies, arguments)
        print(f"the backlog was in after {time.time() - began:.1f} s")
        return (await last_opened_slot(directory)).stop

    async with Cluster.open(directory) as cluster:
        began, cpu_before, results = time.time(), await cpu_s(cluster), []
        sending = asyncio.create_task(send_all())
        end, version = math.ceil(began / arguments.window) * arguments.window, 0
        while not (sending.done() and end > sending.result()):
            result, lag_s = await first_result(cluster, end, version, 0)
            phases = ", ".join(
                f"{name} {seconds:.1f}" for name, seconds in result.cost.seconds.items() if seconds > 0.2
            )
            print(f"lag {lag_s:.1f} s, {result.messages:,} messages; {phases}")
            results.append((result, lag_s))
            end, version = result.end + arguments.window, result.version
        print(f"the nodes used {await cpu_s(cluster) - cpu_before:.0f} s of CPU in {time.time() - began:.0f} s")
        return results


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    arguments = read_arguments()
    network = Network(Scenario(users=arguments.users, relays=arguments.relays, seed=arguments.seed, own_times=True))
    times = {"window_s": arguments.window, "every_s": arguments.window, "horizon_s": arguments.horizon}
    times["lanes"] = arguments.nodes  # as in a large cluster
    folder, horizon_s = Path(tempfile.mkdtemp(prefix="shoal-")), arguments.horizon
    with local.running(folder, arguments.nodes, times, scratch=True) as running:
        arguments.horizon = 0
        with relays_feeding(arguments, running.directory):
            start = arguments.start
            bodies = old_chat(network, start - horizon_s, start)
            results = asyncio.run(watch(arguments, running.directory, bodies))
        stored = sum(sum(sizes_in(config.dir)) for config in running.configs.values())
    last = results[-1][0]
    records = sum(window.records for window in last.coverage.windows)
    said = truth(network, start - horizon_s, last.end).unique_messages
    print(f"{records / said:.2f} records a message, {stored / MIB:.0f} MiB on the disks")
    expected = truth(network, last.start, last.end).unique_messages
    print(f"the last result has {last.messages:,} of {expected:,}; worst lag {max(lag for _, lag in results):.1f} s")
    sys.exit(abs(last.messages - expected) > expected / 200)


if __name__ == "__main__":
    main()
