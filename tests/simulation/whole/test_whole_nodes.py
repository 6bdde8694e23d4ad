"""Seeds of whole nodes. Each runs in a process of its own, whose limits and hash order are the same on any machine.

To look into a failure: python -m tests.simulation --seeds SEED --story
"""

import asyncio
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.disk import Platter
from tests.simulation.whole.checker import NOT_CENTRAL, NOT_ERASED
from tests.simulation.whole.restoring import back_up, key_in_use, restore
from tests.simulation.whole.scenario import FIRST_WHOLE_SEED, world_for
from tests.simulation.whole.users import REFUSED, WRONG_BANS
from tests.simulation.whole.variants import VARIANTS

pytestmark = pytest.mark.timeout(1800)  # they only compute, and may have the lowest priority

MOST_SEEDS_FOR_A_BUG = 12
CAUGHT_AS = {
    "mate-reads-less": [NOT_CENTRAL],
    "segment-lacks-a-write": [WRONG_BANS, REFUSED],
    "erasure-spares-the-log": [NOT_ERASED],
}


def simulate(seeds, *options):
    command = [sys.executable, "-m", "tests.simulation", "--seeds", str(seeds), "--jobs", "1", *options]
    run = subprocess.run(command, cwd=Path(__file__).parents[3], text=True, capture_output=True, check=False)
    assert " seeds had a violation" in run.stdout, run.stderr
    return run.stdout


def count_of(what, output):
    found = re.search(rf"([\d,]+) {what}(,|$)", output.splitlines()[-1])
    return int(found[1].replace(",", "")) if found else 0


@pytest.mark.parametrize("first", [FIRST_WHOLE_SEED, FIRST_WHOLE_SEED + 3])
def test_whole_nodes_keep_their_promises_through_casework_erasures_a_restore_and_faults(first):
    output = simulate(f"{first}-{first + 1}")
    assert output.startswith("0 of 2 seeds had a violation"), output
    least = {"versions": 6, "groups": 6, "decisions": 10, "ban lists with people": 5, "searches with matches": 5}
    least |= {"erasures": 2, "restores": 1, "faults": 10}
    assert all(count_of(what, output) >= count for what, count in least.items()), output


@pytest.mark.skipif(not os.environ.get("REPLAY"), reason="a set that is ordered by addresses would fail it at random")
def test_a_seed_of_whole_nodes_replays_exactly_whatever_ran_before():
    def story(seeds):
        return [line for line in simulate(seeds, "--story").splitlines() if line.startswith(" ")]

    alone = story(FIRST_WHOLE_SEED + 5)
    assert len(alone) > 50
    assert story(f"{FIRST_WHOLE_SEED + 4}-{FIRST_WHOLE_SEED + 5}")[-len(alone) :] == alone


@pytest.mark.parametrize("variant", VARIANTS)
def test_a_planted_bug_is_caught(variant):
    """By the first seed that reaches it, since any change to a node gives every seed another history."""
    for seed in range(FIRST_WHOLE_SEED, FIRST_WHOLE_SEED + MOST_SEEDS_FOR_A_BUG):
        if simulate(seed, "--variant", variant).startswith(tuple(f"seed {seed}: {it}" for it in CAUGHT_AS[variant])):
            return
    pytest.fail("no seed has caught it")


def test_a_restored_cluster_keeps_its_key_if_its_first_node_loses_its_disk_at_once():
    async def script(world):
        await restore(world, *await back_up(world))
        world.stop(first := world.listed()[0])
        first.platter = Platter()
        world.start(first)
        await asyncio.sleep(20)
        return key_in_use(world)

    assert not world_for(FIRST_WHOLE_SEED).run(script).lost
