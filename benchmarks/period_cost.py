"""CPU and memory for all that a period costs besides ingest: sealing, the refresh, and one reissue (Linux).

    python -m benchmarks.period_cost --nodes 20 --users 1000000

A replay clock and one sighting of each message keep the run short: this work follows messages, not their copies.
`benchmarks.ingest` gives the cost of the copies.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from benchmarks.commands import END, START, Client
from benchmarks.refresh import SHOAL
from benchmarks.refresh_figures import Refresh, print_answers, print_refresh
from shoal.deploy.local import cluster as local
from shoal.node.status import Status
from shoal.refresh.result import Result
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario

RELAYS, RELAYS_A_FEEDER, WINDOW_S, GRACE_S = 20, 4, 150, 2
IDLE_CORES = 1


def nodes_of(cluster):
    return msgspec.json.decode(Client(cluster).ask("GET", "/v1/status").read(), type=Status).nodes


def cpu_once_idle(cluster):
    """From the kernel, since a busy node may be left out of the status."""

    def cpu_s():
        stats = [Path(f"/proc/{node.pid}/stat").read_text().split() for node in cluster.processes.values()]
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    while True:
        before = cpu_s()
        time.sleep(1)
        if (after := cpu_s()) - before < IDLE_CORES:
            return after


def feed(cluster, arguments, start):
    argv = [*SHOAL, "generate", "--cluster", cluster.directory, "--users", arguments.users, "--seed", arguments.seed]
    argv += ["--relays", RELAYS, "--outages", "none", "--start", start, "--seconds", WINDOW_S, "--relay"]
    parts = [f"{first}-{first + RELAYS_A_FEEDER - 1}" for first in range(0, RELAYS, RELAYS_A_FEEDER)]
    feeders = [subprocess.Popen([*map(str, argv), part], stdout=subprocess.DEVNULL) for part in parts]
    assert {feeder.wait() for feeder in feeders} == {0}, "a relay failed"


def move_clock(cluster, end, version=None):
    """Returns the nodes' CPU for what follows, and the refresh if a version is awaited."""
    before, started, refresh = cpu_once_idle(cluster), time.time(), None
    client = Client(cluster)
    client.ask("POST", "/v1/clock", b'{"now": %d}' % (end + GRACE_S)).read()
    if version:
        body = client.ask("GET", f"/v1/results/{version}").read()
        print_refresh(refresh := Refresh(msgspec.json.decode(body, type=Result), time.time() - started, None))
    cpu_s, peaks = cpu_once_idle(cluster) - before, [node.memory_bytes / 2**30 for node in nodes_of(cluster)]
    print(
        f"{end - START} s: {cpu_s:.1f} core-s; peak GiB {max(peaks):.2f} for the largest node, {sum(peaks):.1f} summed"
    )
    return cpu_s, refresh


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--users", type=int, default=200_000)
    parser.add_argument("--seed", type=int, default=0)
    arguments, steps = parser.parse_args(), []
    with local.temporary(arguments.nodes, clock=float(START)) as cluster:
        for end in range(START + WINDOW_S, END + 1, WINDOW_S):
            feed(cluster, arguments, end - WINDOW_S)
            steps.append(move_clock(cluster, end, version=1 if end == END else None))
        late = {"id": "late", "ts": END - 1, "room": "", "user": "late", "text": ""}
        assert json.load(Client(cluster).ask("POST", "/v1/records", json.dumps(late).encode()))["late"] == 1
        steps.append(move_clock(cluster, 2 * END - START, version=3))
    first, reissue = (refresh for _, refresh in steps[-2:])
    assert (reissue.result.end, reissue.result.messages) == (END, first.result.messages + 1)
    print(f"sealing, the refresh and its reissue: {sum(cpu_s for cpu_s, _ in steps):.0f} core-s")
    scenario = Scenario(users=arguments.users, relays=RELAYS, seed=arguments.seed, outages="none")
    sys.exit(not print_answers([first], Network(scenario)))


if __name__ == "__main__":
    main()
