import random

import pytest

from shoal.collectives.threads import run_team
from shoal.identity.clocks import MOST_ERRORS, joined, outvoted
from shoal.records.record import Heard, Stamp
from shoal.refresh.work.hearing import Relays, hear


@pytest.mark.parametrize(
    ("times", "errors"),
    [
        pytest.param("a100 b100.5 c40", {"c": [-60]}, id="slow"),
        pytest.param("a100 b100 c160", {"c": [60]}, id="fast"),
        pytest.param("a100 b100 c100 d40 e190", {"d": [-60], "e": [90]}, id="both"),
        pytest.param("a100 b101 c101.9", {}, id="jitter"),
        pytest.param("a100 b40 b40 b40.1", {}, id="sending again is no vote"),
        pytest.param("a100 b100 c40 d40", {}, id="a draw"),
        pytest.param("a100 b100 c40 c100", {}, id="said twice"),
        pytest.param("a100 b100 c5", {}, id="outside the span"),
    ],
)
def test_a_clock_is_wrong_only_against_a_majority(times, errors):
    assert outvoted([Stamp(1, each[0], float(each[1:])) for each in times.split()], ((10, 200),)) == errors


def test_the_largest_errors_are_kept_however_the_stamps_are_split():
    stamps = [
        Stamp(n, relay, ts) for n in range(3, 200) for relay, ts in (("a", 500.0), ("b", 500.0), ("c", 500.0 - n))
    ]
    parts = [outvoted([each for each in stamps if each.message % 5 == part], ((0, 900),)) for part in range(5)]
    assert joined(parts) == outvoted(stamps, ((0, 900),)) == {"c": list(range(-199, -199 + MOST_ERRORS))}


def test_any_team_lists_the_same_relays_when_there_are_too_many():
    draw, starts = random.Random(1), [0, 150, 300]
    heard = [Heard(f"r{draw.randrange(9000)}", float(draw.choice(starts))) for _ in range(20_000)]
    alone, shared = (
        Relays.merged(run_team(seats, lambda team: hear(heard[team.seat :: team.size], {}, starts, team).relays))
        for seats in (1, 5)
    )
    assert alone == shared
    assert alone.capped
    everywhere = set.intersection(*({each.relay for each in heard if each.ts == start} for start in starts))
    assert all(everywhere <= set(slot.heard) for slot in alone.covered(starts))
