"""Many nodes with TLS start together, while their relays are already sending. How long, and who dials whom?

    python -m benchmarks.starting --nodes 256

The firewall notes each node's dials, answered or not, until every batch has been acknowledged. No node may dial more
than twice as many nodes as it has peers on the grid. It needs root, for its namespaces.
"""

import argparse
import asyncio
import contextlib
import json
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import aiohttp

from benchmarks.uneven import Relays, is_verified, isolate, percentiles
from shoal.client.cluster import Cluster
from shoal.deploy.hosts import NODE_PORT
from shoal.runtime.children import raise_open_file_limit
from shoal.runtime.grid import Grid
from tests.promises.hosts import FIRST_GROUP, address_of, firewall, group_of, stopped_site

GIVE_UP_AFTER_S = 600


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--nodes", type=int, default=256)
    add("--rate", type=int, help="messages a second (default: 20 a node)")
    add("--window", type=int, default=60, help="also the time between refreshes, and the horizon")
    add("--seconds", type=float, default=30, help="of load once every node is ready")
    add("--keep", type=Path, help="a new folder for the cluster and its logs, which are otherwise deleted")
    arguments = parser.parse_args()
    arguments.rate = arguments.rate or 20 * arguments.nodes
    return arguments


def note_dials():
    sets = "set dialled { typeof meta skgid . ip daddr; flags dynamic; size 2000000; counter; }"
    dial = f"meta skgid >= {FIRST_GROUP} tcp dport {NODE_PORT} tcp flags syn"
    firewall("dials", [f"{dial} add @dialled {{ meta skgid . ip daddr }}"], sets)


def dials():
    """For each node's group, how many nodes it has dialled, and how many times."""
    listing = subprocess.run(["nft", "-j", "list", "set", "ip", "dials", "dialled"], capture_output=True, check=True)
    targets, times = Counter(), Counter()
    for each in json.loads(listing.stdout)["nftables"][1]["set"]["elem"]:
        group = each["elem"]["val"]["concat"][0]
        targets[group] += 1
        times[group] += each["elem"]["counter"]["packets"]
    return targets, times


async def until_ready(site):
    """All are asked at once. Beside the relays, asking each in turn would take longer than the start."""

    async def ask(node):
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with session.get(f"https://{address_of(node)}:{NODE_PORT}/healthz", raise_for_status=True):
                    return
            assert not node.has_exited(), node.log.read_text()
            await asyncio.sleep(1)

    trust = ssl.create_default_context(cafile=site.directory / "ca.pem")
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=trust, limit=0)) as session:
        await asyncio.gather(*map(ask, site.nodes))


async def start(arguments, site):
    """Returns whether the counts are right, and the dials."""
    async with asyncio.timeout(GIVE_UP_AFTER_S), Relays(site.directory, arguments.nodes, arguments.rate) as relays:
        began = time.time()
        await asyncio.to_thread(lambda: [node.start() for node in site.nodes])
        await until_ready(site)
        ready = time.time()
        print(f"all {arguments.nodes} nodes were ready after {ready - began:.0f} s")
        await asyncio.sleep(arguments.seconds)
    dialled, early = dials(), (each.acknowledged_at for each in relays.batches if each.made_at < ready)
    print(f"the first acknowledgement came after {relays.batches[0].acknowledged_at - began:.0f} s, ", end="")
    print(f"and the last for what was sent during the start after {max(early) - began:.0f} s")
    waits_s = percentiles(relays.waits_s(ready + arguments.seconds / 2, time.time()))
    print("acknowledgements at the end: median {:.2f} s, 99% {:.2f} s, worst {:.2f} s".format(*waits_s))
    async with Cluster.open(site.directory) as cluster:
        are_counted = await relays.are_counted(cluster, arguments.window)
        return are_counted and await is_verified(cluster, site.directory, ready), dialled


def main():
    arguments = read_arguments()
    isolate(__spec__.name)
    raise_open_file_limit()
    note_dials()
    settings = [f"--{flag}={arguments.window}" for flag in ("window", "every", "horizon")]
    with (
        tempfile.TemporaryDirectory(prefix="shoal-") as scratch,
        stopped_site(arguments.keep or Path(scratch), arguments.nodes, settings, members=3) as site,
    ):
        right, (targets, times) = asyncio.run(start(arguments, site))
    grid = Grid.of(arguments.nodes)
    peers = {group_of(node): len(grid.peers(seat)) for seat, node in enumerate(site.nodes)}
    print(f"a node has {statistics.median(peers.values()):.0f} peers on the grid, and dialled ", end="")
    print(f"{statistics.median(targets.values()):.0f} nodes, or {max(targets.values())} at the most; ", end="")
    print(f"{times.total():,} dials in all")
    over = sum(targets[group] > 2 * peers[group] for group in peers)
    print(f"counts right: {right}; nodes that dialled more than twice their peers: {over}")
    sys.exit(not right or over > 0)


if __name__ == "__main__":
    main()
