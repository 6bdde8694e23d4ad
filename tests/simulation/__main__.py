"""Runs the simulator over a range of seeds: python -m tests.simulation --seeds 0-9999 --jobs 12"""

import argparse
import contextlib
import os
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulation import progress, scenario
from tests.simulation.variants import VARIANTS
from tests.simulation.world import Violation


def seed_range(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def run_seed(seed, variant, story):
    """The violation, if there was one, and how much the seed did."""
    kind = progress if seed >= scenario.FIRST_PROGRESS_SEED else scenario
    world, violation = kind.world_for(seed), None
    with VARIANTS[variant]() if variant else contextlib.nullcontext():
        try:
            world.run(kind.play)
        except Violation as error:
            violation = str(error)
    if story:
        print(world.settings, *world.story, sep="\n")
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
    totals, failures, started = Counter(), 0, time.monotonic()
    run = partial(run_seed, variant=arguments.variant, story=arguments.story)
    with ProcessPoolExecutor(min(arguments.jobs, len(arguments.seeds))) as pool:
        for seed, (violation, done) in zip(arguments.seeds, pool.map(run, arguments.seeds, chunksize=4), strict=True):
            totals.update(done)
            if violation:
                failures += 1
                print(f"seed {seed}: {violation}", flush=True)
    print(f"{failures} of {len(arguments.seeds):,} seeds had a violation, in {time.monotonic() - started:.0f} s.")
    print(", ".join(f"{count:,} {what}" for what, count in totals.items()))
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
