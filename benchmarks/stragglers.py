"""Refresh lag, acknowledgements and CPU on hosts with TLS and etcd, of which one is bad but not dead.

    python -m benchmarks.stragglers --nodes 12 --fault link
    python -m benchmarks.stragglers --nodes 36 --users 2000 --fault none

The second gives the cost of a node that has almost no traffic. Each host has a network namespace, which needs root.
"""

import argparse
import asyncio
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from benchmarks.refresh import USERS_A_NODE, relays_feeding, reports, watch
from benchmarks.refresh_figures import print_acknowledgements, print_answers, print_costs
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from tests.promises import network
from tests.promises.machines import wait_for
from tests.promises.trial import ISOLATED

RUNS_S, STOPPED_S = 0.025, 0.075
NEWS = re.compile("aside|silent|attempt|avoid|stands back")
RIVALS = 3
ETCD_HOSTS = 3
BLACKOUT_FROM_S, BLACKOUT_S = 2.2, 2.8


@contextlib.contextmanager
def meanwhile(fault):
    over = threading.Event()
    (thread := threading.Thread(target=fault, args=[over])).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def stalling(host):
    def stall(over):
        while not over.wait(RUNS_S):
            for process in family:
                process.suspend()
            time.sleep(STOPPED_S)
            for process in family:
                process.resume()

    family = [host.process, *host.process.children(recursive=True)]
    return meanwhile(stall)


@contextlib.contextmanager
def crowded(host):
    """The host shares one core with programs that never rest. They end with the namespace."""
    rivals = [subprocess.Popen([sys.executable, "-c", "while True: pass"]).pid for _ in range(RIVALS)]
    threads = [thread.id for process in (host.process, *host.process.children()) for thread in process.threads()]
    for thread in (*rivals, *threads):
        os.sched_setaffinity(thread, {max(os.sched_getaffinity(0))})
    yield


def blacking_out(hosts, every_s):
    """As each refresh starts, the last host's links to half of the hosts that have no etcd fall silent for a while."""

    def black_out(over):
        while not over.wait(-(time.time() - BLACKOUT_FROM_S) % every_s):
            network.isolate(hosts[-1], hosts[ETCD_HOSTS:-1:2])
            time.sleep(BLACKOUT_S)
            network.heal(hosts[-1:])

    return meanwhile(black_out)


FAULTS = {
    "none": lambda hosts, _: contextlib.nullcontext(),
    "link": lambda hosts, _: network.bad_link(hosts[-1], delay_s=0.2, loss=0.02),
    "delay": lambda hosts, _: network.bad_link(hosts[-1], delay_s=0.1, loss=0),
    "loss": lambda hosts, _: network.bad_link(hosts[-1], delay_s=0, loss=0.05),
    "stalls": lambda hosts, _: stalling(hosts[-1]),
    "quarter": lambda hosts, _: crowded(hosts[-1]),
    "blackouts": blacking_out,
}


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--users", type=int, help=f"default: {USERS_A_NODE} a node")
    parser.add_argument("--fault", choices=FAULTS, default="link", help="of the last host, from after the backfill")
    parser.add_argument("--window", type=int, default=20, help="also the time between refreshes")
    parser.add_argument("--refreshes", type=int, default=3)
    parser.add_argument("--notice", type=float, default=15, help="seconds from the fault to the first count")
    parser.add_argument("--feeders", type=int, default=2)
    parser.add_argument("--relays", type=int, default=20, help="each user is seen by 5%% of them, and at least 3")
    parser.set_defaults(seed=0, backfill=True, faults=[])
    arguments = parser.parse_args()
    arguments.users, arguments.horizon = arguments.users or USERS_A_NODE * arguments.nodes, 3 * arguments.window
    return arguments


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    sys.stdout.reconfigure(line_buffering=True)
    arguments = read_arguments()
    if os.getpid() != 1:
        os.execvp(ISOLATED[0], [*ISOLATED, sys.executable, "-m", __spec__.name, *sys.argv[1:]])
    subprocess.run(["ip", "link", "set", "dev", "lo", "up"], check=True)
    settings = [f"--window={arguments.window}", f"--every={arguments.window}", f"--horizon={arguments.horizon}"]
    with (
        tempfile.TemporaryDirectory(prefix="shoal-") as folder,
        network.networked_site(Path(folder), True, arguments.nodes, settings) as site,
    ):
        wait_for(lambda: all(host.has_said("is ready at") for host in site.nodes), "the hosts")
        with relays_feeding(arguments, site.directory), FAULTS[arguments.fault](site.nodes, arguments.window):
            print(f"{time.strftime('%X')} {arguments.fault} on {site.nodes[-1].name}")
            time.sleep(arguments.notice)
            refreshes, counts = asyncio.run(watch(arguments, site.directory, None))
        print(counts[-1][1].summary)
        for host in site.nodes:
            print(*(line for line in host.log.read_text().splitlines(True) if NEWS.search(line)), sep="", end="")
        print_costs(counts)
        print_acknowledgements(reports(arguments), counts[0][0], counts[1][0], refreshes)
    right = print_answers(refreshes, Network(Scenario(users=arguments.users, relays=arguments.relays, seed=0)))
    print(f"counts right: {right}; worst lag {max(refresh.lag_s for refresh in refreshes):.2f} s")
    sys.exit(not right)


if __name__ == "__main__":
    main()
