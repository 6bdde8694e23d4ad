"""A seat counts while it waits for the team's word. That changes no count, whatever the word turns out to be."""

import pytest

from tests.identity.network import drawn
from tests.identity.scenes import HORIZON_S, Saved, listed
from tests.support.scripted import START

SEATS = 5


def shown(seats):
    return listed(seats), [
        (each.other_names, each.fingerprint, each.doubts, each.counted_earlier, each.clocks, each.twinned)
        for each in seats
    ]


@pytest.mark.parametrize("seed", [1, 6])
@pytest.mark.parametrize("are_clocks_known", [False, True])
def test_an_early_count_is_used_only_if_it_is_right(seed, are_clocks_known):
    saved, foreseen = Saved([record for _, record in drawn(seed, START, is_restless=seed == 1).reports]), []
    given = START, START + HORIZON_S, saved.clocks([START]) if are_clocks_known else (), SEATS
    early = saved.count(*given, foresee=foreseen.append)
    assert shown(early) == shown(saved.count(*given, foresee=None))
    assert foreseen and early[0].clocks
    assert any(each.table is table for each in early for table in foreseen) == are_clocks_known
