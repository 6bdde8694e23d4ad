"""What is still miscounted although every wrong clock is known."""

import random

import pytest

import shoal
from tests.support.scripted import START, sighting


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one clock must account for the whole gap")
def test_a_slow_relays_cut_copy_beside_only_a_fast_relays_whole_one_counts_once():
    lines = []
    for n in range(50):
        said = sighting(f"m{n}", START + 50 + 3 * n, f"user{n}", f"w{n} says something rather long")
        lines += [said | {"relay": relay} for relay in "abc" if n % 5]
        lines.append(said | {"relay": "slow", "ts": said["ts"] - 9, "text": said["text"][:16]})
        lines.append(said | {"relay": "fast", "ts": said["ts"] + 9})
    assert shoal.analyze(lines).messages == 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any freeing within the lag's span is taken for a repeat")
def test_a_relay_whose_lag_varies_merges_no_holders_of_a_name():
    lines, chance = [], random.Random(1)
    for n in range(400):
        said = sighting(f"m{n}", START + 10 + 1.8 * n, "talker", f"w{n} hello")
        lines += [said | {"relay": relay} for relay in "abc"]
        lines.append(said | {"relay": "laggy", "ts": said["ts"] + chance.uniform(3, 120)})
    for n in range(20):
        lines.append(sighting(f"g{n}", START + 30 + 40 * n, "guest", f"I am number {n}"))
        lines.append({"user": "guest", "same_as": "guest", "ts": START + 50 + 40 * n})
    assert shoal.analyze(lines).users == 21
