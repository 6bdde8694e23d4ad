"""Runs the simulator over a range of seeds: python -m tests.simulation --seeds 0-9999 --jobs 12"""

import argparse
import contextlib
import os
import resource
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulation import progress, scenario
from tests.simulation.variants import VARIANTS as KEEPING_VARIANTS
from tests.simulation.whole import scenario as whole
from tests.simulation.whole.variants import VARIANTS as WHOLE_VARIANTS
from tests.simulation.world import Violation

VARIANTS = KEEPING_VARIANTS | WHOLE_VARIANTS
LIMITS = {resource.RLIMIT_DATA: 4 << 30, resource.RLIMIT_NOFILE: 1024}
ENVIRONMENT = {"PYTHONHASHSEED": "0", "OPENBLAS_NUM_THREADS": "1"}


def start_anew_as_on_any_machine():
    """A whole node sizes its queues by its limits as it is imported, and goes through sets of names in hash order."""
    if ENVIRONMENT.items() - os.environ.items() or any(resource.getrlimit(it)[0] != LIMITS[it] for it in LIMITS):
        for kind, most in LIMITS.items():
            resource.setrlimit(kind, (most, resource.getrlimit(kind)[1]))
        os.execve(sys.executable, [sys.executable, "-m", __package__, *sys.argv[1:]], os.environ | ENVIRONMENT)


def seed_range(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def run_seed(seed, variant, story):
    """The violation, if there was one, and how much the seed did."""
    kind = progress if seed >= scenario.FIRST_PROGRESS_SEED else scenario
    kind = whole if seed >= whole.FIRST_WHOLE_SEED else kind
    world, violation = kind.world_for(seed), None
    with VARIANTS[variant]() if variant else contextlib.nullcontext():
        try:
            world.run(kind.play)
        except Violation as error:
            violation = str(error)
    if story:
        print(world.settings, *world.story, sep="\n")
    if kind is whole:
        return violation, {"steps": world.loop.steps, "simulated seconds": round(world.loop.now), **world.done}
    history = world.promises.history
    return violation, {
        "steps": world.loop.steps,
        "simulated seconds": round(world.loop.now),
        "faults": sum(" end of " in event for event in world.story),
        "acknowledged records": len(history.receipted),
        "batches pooled at hubs": world.answers["Gather"],
        "seals": len(history.seals),
        "manifests": len(history.folded_runs),
        "void seals": history.void_seals,
        "results": len(history.results),
        "reissues": len(history.results) - len(history.newest),
        "changes of settings": history.changes_of_settings,
        "outages": len(history.page.outages),
        "queries that read open windows": history.open_queries,
        "failures": sum(bool(pointer.failure) for pointer in history.pointers.values()),
        "results with missing windows": sum(bool(pointer.missing) for pointer in history.pointers.values()),
    }


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seeds", type=seed_range, default=range(100), metavar="A-B", help="both ends included")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="processes to use")
    parser.add_argument("--variant", choices=VARIANTS, help="put in a known bug, to see it caught")
    parser.add_argument("--story", action="store_true", help="print each seed's faults, ledger writes and warnings")
    arguments = parser.parse_args()
    if is_whole := arguments.seeds[-1] >= whole.FIRST_WHOLE_SEED:
        start_anew_as_on_any_machine()
    totals, failures, started = Counter(), 0, time.monotonic()
    run = partial(run_seed, variant=arguments.variant, story=arguments.story)
    with ProcessPoolExecutor(min(arguments.jobs, len(arguments.seeds))) as pool:
        outcomes = pool.map(run, arguments.seeds, chunksize=1 if is_whole else 4)
        for seed, (violation, done) in zip(arguments.seeds, outcomes, strict=True):
            totals.update(done)
            if violation:
                failures += 1
                print(f"seed {seed}: {violation}", flush=True)
    print(f"{failures} of {len(arguments.seeds):,} seeds had a violation, in {time.monotonic() - started:.0f} s.")
    print(", ".join(f"{count:,} {what}" for what, count in totals.items()))
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
