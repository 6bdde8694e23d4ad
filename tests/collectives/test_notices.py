"""Sums from which only notices come back."""

from collections import Counter

import numpy as np
import pytest

from shoal.arrays import runs
from shoal.arrays.keyed_counts import Counts
from shoal.collectives import notices
from shoal.collectives.notices import Deposit, KeyLayout
from shoal.collectives.threads import run_team
from shoal.records.record import mixed

LAYOUT = KeyLayout(low_bits=16, field=8)
MANY = 3


def some_keys(seed, seat):
    rng = np.random.default_rng([seed, seat])
    word, field, rest = rng.integers(0, [300, 4, 2], (rng.choice([0, 400]), 3), np.uint64).T
    return mixed(word + 1) >> 16 << 16 | field << 8 | rest


@pytest.mark.parametrize(("size", "cores", "in_all"), [(4, 1, 0), (19, 1, 0), (19, 1, 1e12), (36, 2, 0)])
def test_each_seat_hears_of_just_the_topics_in_which_it_has_counts(size, cores, in_all, monkeypatch):
    monkeypatch.setattr(runs, "IN_CACHE", 4)
    monkeypatch.setattr(notices, "_KEYS_AT_ONCE", 100)

    def work(team):
        heard = []
        for turn in range(3):
            deposit = Deposit(
                LAYOUT, [Counts.of(some_keys(turn, team.seat))], lambda sums: sums.keys[sums.counts >= MANY]
            )
            heard.append(team.ask(deposit, in_all=in_all)[0].tolist())
        return heard

    each = run_team(size, work, cores=cores)
    assert any(map(any, each))
    for turn in range(3):
        totals = Counter(key for seat in range(size) for key in some_keys(turn, seat).tolist())
        for seat, heard in enumerate(each):
            topics = {topic for key in some_keys(turn, seat).tolist() for topic in (key >> 8, key >> 16 << 8)}
            assert heard[turn] == sorted(key for key, total in totals.items() if total >= MANY and key >> 8 in topics)
