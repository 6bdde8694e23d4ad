"""A cluster that grows under load: each refresh across the change, each node's share, and the central run.

    python -m benchmarks.joining --nodes 12 --to 50

The nodes join after the first refresh, while the relays go on sending.
"""

import argparse
import asyncio
import json
import os
import sys
import time
from collections import Counter

from benchmarks.refresh import first_result, relays_feeding, verified
from benchmarks.refresh_figures import Refresh, print_answers, print_refresh
from shoal.client.cluster import Cluster
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from shoal.traffic.truth import truth
from shoal.windows.settings import CREW_SIZE
from tests.support.cluster import rig, wait_for

MOST_UNEVEN = 0.25


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=int, default=12)
    add("--to", type=int, default=50)
    add("--users", type=int, default=60_000)
    add("--relays", type=int, default=400)
    add("--seed", type=int, default=0)
    add("--window", type=int, default=30, help="also the time between refreshes")
    add("--horizon", type=int, default=120)
    add("--feeders", type=int, default=2)
    parser.set_defaults(backfill=True)
    return parser.parse_args()


async def watch(cluster, arguments):
    """Until a range lies wholly after the change."""
    async with Cluster.open(cluster.directory) as client:
        version, every = cluster.status()["latest_version"] or 0, arguments.window
        end, refreshes, joining = (int(time.time()) // every + 1) * every, [], None
        while not refreshes or set(lanes_by_slot(refreshes[-1].result)) != {arguments.to}:
            await asyncio.sleep(end - time.time())
            result, lag_s = await first_result(client, end, version, 0)
            refreshes.append(Refresh(result, lag_s, None))
            print_refresh(refreshes[-1])
            print(f"  lanes in each slot: {lanes_by_slot(result)}")
            version, end = result.version, result.end + every
            newcomers = [f"n{number}" for number in range(arguments.nodes, arguments.to)]
            joining = joining or asyncio.create_task(asyncio.to_thread(cluster.join, *newcomers))
        await joining
        return refreshes


def lanes_by_slot(result):
    return list(Counter(window.start for window in result.coverage.windows).values())


def shares_in(result, cluster):
    """Of the range's records, as multiples of an even share, once repair has made up for any slow holder."""

    def with_three_holders():
        seals = json.loads(cluster.request("GET", f"/v1/seals?from={result.start}&to={result.end}"))
        return all(len(seal["holders"]) == CREW_SIZE for seal in seals) and seals

    held, records = Counter(), {window.digest: window.records for window in result.coverage.windows}
    for seal in wait_for(with_three_holders, "repair"):
        held.update(dict.fromkeys(seal["holders"], records[seal["digest"]]))
    return [held[name] * len(cluster.names) / held.total() for name in cluster.names]


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    arguments = read_arguments()
    times = {"window_s": arguments.window, "every_s": arguments.window, "horizon_s": arguments.horizon}
    with rig(arguments.nodes, lanes=arguments.nodes, **times) as cluster:
        with relays_feeding(arguments, cluster.directory):
            refreshes = asyncio.run(watch(cluster, arguments))
        shares = shares_in(refreshes[-1].result, cluster)
        print(f"each of {len(shares)} nodes holds {min(shares):.2f} to {max(shares):.2f} of an even share")
        network = Network(Scenario(users=arguments.users, relays=arguments.relays, seed=arguments.seed))
        right = print_answers(refreshes, network) and all(abs(share - 1) <= MOST_UNEVEN for share in shares)
        spanning = [each for each in refreshes if len(set(lanes_by_slot(each.result))) > 1]
        across = spanning[len(spanning) // 2].result
        counted = cluster.query(across.start, across.end)["messages"]
        sighted = truth(network, across.start, across.end, workers=4).unique_messages
        print(f"with its late records, a range across the change has {counted:,} of {sighted:,} sighted messages")
        right &= counted == sighted
        for result in (across, refreshes[-1].result):
            right &= verified(cluster.directory, result.version)
    print(f"shares, counts and central checks right: {right}")
    sys.exit(not right)


if __name__ == "__main__":
    main()
