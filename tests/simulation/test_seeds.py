import os
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest

from shoal.runtime import grid
from tests.simulation import progress
from tests.simulation.scenario import (
    FIRST_LARGE_SEED,
    FIRST_PROGRESS_SEED,
    FIRST_RETUNED_SEED,
    QUICK_SEEDS,
    UPHEAVAL_SEEDS,
    play,
    world_for,
)
from tests.simulation.upheavals import UPHEAVALS

SEEDS_A_TEST = 20
LARGE_SEEDS_A_TEST = 4


@pytest.mark.parametrize("first", range(0, 200, SEEDS_A_TEST))
def test_the_promises_hold_and_the_cluster_converges(first):
    """To look into a failure: python -m tests.simulation --seeds SEED --story"""
    saved = published = folded = 0
    for seed in range(first, first + SEEDS_A_TEST):
        print("seed", seed)
        world = world_for(seed)
        world.run(play)
        saved += len(world.promises.history.receipted)
        published += len(world.promises.history.results)
        folded += len(world.promises.history.folded_runs)
    assert folded > 5 * SEEDS_A_TEST
    assert saved > 50 * SEEDS_A_TEST
    assert published > 5 * SEEDS_A_TEST


@pytest.mark.parametrize("first", range(FIRST_LARGE_SEED, FIRST_LARGE_SEED + 8, LARGE_SEEDS_A_TEST))
def test_the_promises_hold_with_hubs(first):
    spread = 0
    for seed in range(first, first + LARGE_SEEDS_A_TEST):
        print("seed", seed)
        world = world_for(seed)
        world.run(play)
        spread += world.answers["Spread"]
    assert spread > 50 * LARGE_SEEDS_A_TEST


@pytest.mark.parametrize("first", range(FIRST_RETUNED_SEED, FIRST_RETUNED_SEED + 16, 4))
def test_the_promises_hold_while_the_settings_change(first):
    changes = 0
    for seed in range(first, first + 4):
        print("seed", seed)
        world = world_for(seed)
        world.run(play)
        changes += world.promises.history.changes_of_settings
    assert changes > 12


@pytest.mark.parametrize("first", range(UPHEAVAL_SEEDS.start, UPHEAVAL_SEEDS.start + 20, 10))
def test_the_promises_hold_when_upheavals_meet_other_faults(first):
    struck = 0
    for seed in range(first, first + 10):
        print("seed", seed)
        world = world_for(seed)
        world.run(play)
        struck += sum("it strikes" in event for event in world.story)
    assert struck >= 10


@pytest.mark.parametrize("first", [QUICK_SEEDS.start, FIRST_RETUNED_SEED + QUICK_SEEDS.start])
def test_the_promises_hold_with_quick_results(first):
    interim = 0
    for seed in range(first, first + 16):
        if seed >= first + 8 and interim > 8:  # a change of settings may end a history's quick results at once
            break
        print("seed", seed)
        world = world_for(seed)
        world.run(play)
        interim += sum(result.interim for result in world.promises.history.results.values())
    assert interim > 8


@pytest.mark.parametrize("nodes", [6, 18])
@pytest.mark.parametrize("upheaval", UPHEAVALS, ids=lambda each: each.__name__)
def test_most_nodes_go_on_through_an_upheaval(upheaval, nodes):
    """To search further: python -m tests.simulation --seeds 2000000-2000999"""
    world = progress.world_for(FIRST_PROGRESS_SEED + UPHEAVALS.index(upheaval), nodes)
    world.run(partial(progress.play, upheavals=[upheaval]))
    assert world.promises.history.results


def test_a_failed_reissue_of_a_range_that_has_not_changed_is_forgotten():
    world = world_for(29726)
    world.run(play)
    assert world.promises.history.results


def test_a_seed_replays_exactly_whatever_ran_before_and_whatever_the_hash_order():
    def story(seeds, hash_seed):
        command = [sys.executable, "-m", "tests.simulation", "--seeds", seeds, "--jobs", "1", "--story"]
        environment = os.environ | {"PYTHONHASHSEED": hash_seed}
        output = subprocess.check_output(command, cwd=Path(__file__).parents[2], env=environment, text=True)
        return [line for line in output.splitlines() if line.startswith(" ")]

    later = story("2-4", "1")
    assert len(later) > 200
    assert story("1-4", "2")[-len(later) :] == later


def test_the_promises_hold_on_a_grid_of_several_rows(monkeypatch):
    """Only large clusters route through a corner, so the size at which that begins is lowered."""
    monkeypatch.setattr(grid, "DIRECT_UP_TO", 2)
    for seed in range(SEEDS_A_TEST):
        world_for(seed).run(play)
