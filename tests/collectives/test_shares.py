from itertools import pairwise

import numpy as np
import pytest

from shoal.collectives.team import add
from shoal.collectives.threads import run_team


def split(part, edges, shares):
    share = np.arange(len(part)) * shares // len(part)
    return [part * (low <= share) * (share < high) for low, high in pairwise(edges)]


@pytest.mark.parametrize("size", [1, 2, 16, 17, 23, 36, 53])
def test_several_seats_finish_a_sum_and_all_get_every_share_in_four_hops(size):
    def work(team):
        shares = team.shared(np.arange(50) * (team.seat + 1), add, split, lambda part: (team.seat, part))
        return [seat for seat, _ in shares], add([part for _, part in shares]).tolist(), team.hops

    for root in {0, size - 1}:
        for finishers, whole, hops in run_team(size, work, root=root):
            assert whole == [number * size * (size + 1) // 2 for number in range(50)]
            assert len(set(finishers)) == len(finishers) >= min(size, 15)
            assert hops <= 4


@pytest.mark.parametrize(("most", "finishers"), [(0, 7), (20, 14), (1000, 49)])
def test_whole_columns_finish_as_far_as_they_are_wanted(most, finishers):
    answers = run_team(49, lambda team: team.shared(np.arange(50), add, split, lambda part: part, most))
    assert {len(each) for each in answers} == {finishers}
    assert all(add(each).tolist() == list(range(0, 50 * 49, 49)) for each in answers)
