"""Runs every fault scenario, and the long random ones, on each ledger and seed. Exits with 1 if any fails."""

import argparse
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tests.promises import trial
from tests.promises.recorder import RATE
from tests.promises.scenarios import SCENARIOS

SHOWN = ["acknowledged", "straddling", "versions", "with_missing", "verified", "longest_ack_s", "longest_refresh_s"]
SHOWN += ["patience_used", "closest_wait"]


def _attempt(name, ledger, seed, rate, nodes, released):
    label = f"{name} {ledger} seed {seed}"
    if SCENARIOS[name].needs_root and (reason := trial.cannot_isolate()):
        print(f"skipped {label}: {reason}", flush=True)
        return True
    folder = Path(tempfile.mkdtemp(prefix=f"promises-{name}-{ledger}-{seed}-"))
    outcome = trial.run(name, ledger, seed, folder, rate, nodes, released)
    if outcome.passed:
        print(f"held {label}: " + ", ".join(f"{figure} {outcome.figures[figure]}" for figure in SHOWN), flush=True)
        shutil.rmtree(folder)
    else:
        print(f"FAILED {label}; its history and logs are in {folder}\n{outcome.report}", flush=True)
    return outcome.passed


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.soak", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", required=True, metavar="N")
    parser.add_argument("--only", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), metavar="SCENARIO")
    parser.add_argument("--untested", action="store_true", help="only the trials that `make test` leaves out")
    parser.add_argument("--ledger", choices=["sqlite", "etcd"], help="default: both")
    parser.add_argument("--rate", type=float, default=RATE, help="messages a second, each sighted about twice")
    parser.add_argument("--nodes", type=int, default=0, help="at least this many in each cluster; over 16 have hubs")
    parser.add_argument("--jobs", type=int, default=1, help="clusters at a time; each keeps about 1.5 cores busy")
    parser.add_argument("--released", default="", metavar="COMMIT", help="try that release, to see its faults caught")
    arguments = parser.parse_args()
    trials = [
        (name, ledger, seed, arguments.rate, arguments.nodes, arguments.released)
        for seed in arguments.seeds
        for name in arguments.only
        for ledger in SCENARIOS[name].ledgers
        if arguments.ledger in (None, ledger) and (ledger in SCENARIOS[name].soak_only or not arguments.untested)
    ]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        passed = list(pool.map(_attempt, *zip(*trials, strict=True)))
    print(f"{passed.count(False)} of {len(passed)} failed")
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
