"""What it costs to erase one person: time, CPU and rewritten bytes; and what each batch then pays to be checked.

python -m benchmarks.erasing --nodes 4 --users 60000 --periods 4
"""

import argparse
import os
import subprocess
import sys
import time
import timeit

import shoal
from benchmarks.commands import START
from benchmarks.refresh import SHOAL
from shoal.casework.speakers import WhoSpoke
from shoal.deploy.local import cluster as local
from shoal.erasure.extent import extent_of
from shoal.native import blobs
from shoal.records.lifetime import Lifetime
from shoal.records.record import Message, encode
from shoal.windows.erasures import Erased

PERIOD_S, GRACE_S = 900, 2


def objects_of(cluster):
    return {path: path.stat().st_size for path in cluster.directory.glob("*/objects/*")}


def cpu_s(client):
    return sum(node.cpu_s for node in client.status().nodes)


def erase_one(cluster, client, name):
    before, cpu_before, started = objects_of(cluster), cpu_s(client), time.perf_counter()
    erased = client.erase(name)
    took_s, after = time.perf_counter() - started, objects_of(cluster)
    written = sum(size for path, size in after.items() if path not in before)
    print(
        f"{erased.messages} messages: {took_s:.1f} s, {cpu_s(client) - cpu_before:.1f} core-s, "
        f"{written / 1e6:.1f} of {sum(after.values()) / 1e6:.1f} MB rewritten"
    )


def time_checks():
    holders = WhoSpoke([], [], Lifetime(PERIOD_S), 0)
    for people in (0, 1, 1000):
        erased = Erased(extent_of(holders.at(f"gone{n}", 0), holders, set(), n, START) for n in range(people))
        for size in (30, 20_000):
            batch = blobs.listed(b"".join(encode(Message(f"u{n}", "m", 1.0, "#a", "word " * 12)) for n in range(size)))
            best_s = min(timeit.repeat(lambda e=erased, b=batch: e.from_batch(b), number=20, repeat=5)) / 20
            print(f"checking {size:,} records against {people:,} erasures: {best_s * 1e6:,.1f} us")


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--users", type=int, default=60_000)
    parser.add_argument("--periods", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with local.temporary(arguments.nodes, clock=float(START)) as cluster:
        client, end = shoal.Client(cluster.directory), START + PERIOD_S * arguments.periods
        argv = [*SHOAL, "generate", "--cluster", cluster.directory, "--users", arguments.users, "--relays", 1]
        argv += ["--seed", arguments.seed, "--outages", "none", "--start", START, "--seconds", end - START]
        subprocess.run(list(map(str, argv)), stdout=subprocess.DEVNULL, check=True)
        client.request("POST", "/v1/clock", json={"now": end + GRACE_S})
        first = client.result(wait_s=600)
        client.result(arguments.periods, wait_s=600)
        print(f"{arguments.periods} periods, one with {first.messages:,} messages and {len(first.groups)} groups")
        names = max(first.groups, key=lambda group: len(group.members)).members[:3]
        for name in names:
            erase_one(cluster, client, name)
        left = [[name for name in group.members if name not in names] for group in first.groups]
        assert [group.members for group in client.result(first.version).groups] == left
        subprocess.run([*SHOAL, "verify", "--cluster", cluster.directory], check=True)
    time_checks()


if __name__ == "__main__":
    main()
