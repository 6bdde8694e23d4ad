"""Doubtful rows are decoded a few at a time."""

import numpy as np

from shoal.identity import copies


def test_each_turn_has_whole_messages_and_neighbouring_rows(monkeypatch):
    monkeypatch.setattr(copies, "DECODED_AT_ONCE", 100)
    keys = np.random.default_rng(0).integers(2**63, size=1000).astype(np.uint64)
    keys[900:] = keys[:900:9]
    turns = list(copies.in_turns(np.arange(1000), keys))
    assert sorted(np.concatenate(turns)) == list(range(1000))
    assert sum(len(set(keys[turn])) for turn in turns) == 900
    assert all(len(turn) <= 101 and np.ptp(turn[turn < 900]) <= 100 and (np.diff(turn) > 0).all() for turn in turns)
