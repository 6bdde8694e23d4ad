import pytest

from shoal.traffic.score import FalseGroup, score
from shoal.traffic.truth import Decoy, Planted, Truth

TRUTH = Truth(
    start=0,
    end=900,
    groups=[Planted("one", "lockstep", list("abcd"), "plain"), Planted("two", "loose", list("efgh"), "hard")],
    decoys=[Decoy("crowd", "news", list("uvwxyz"))],
)


def test_groups_pair_off_by_member_f1_whatever_their_order_or_case():
    outcome = score(TRUTH, [list("efg"), list("ABCD")])
    assert [match.reported for match in outcome.matches] == [1, 0]
    assert (outcome.mean_f1("plain"), outcome.mean_f1("hard")) == (1.0, pytest.approx(6 / 7))
    assert outcome.false_groups == []


def test_repeats_decoys_and_weak_matches_are_false():
    outcome = score(TRUTH, [list("abcd"), list("abc"), list("uvw"), list("emno"), []])
    expected = [(1, 3, "one"), (2, 3, "crowd"), (3, 4, None), (4, 0, None)]
    assert outcome.false_groups == [FalseGroup(*each) for each in expected]
    assert outcome.mean_f1("hard") == 0.25


def test_nothing_reported_and_nothing_planted():
    assert score(TRUTH, []).mean_f1("plain") == 0
    outcome = score(Truth(start=0, end=900, groups=[], decoys=[]), [list("ab")])
    assert (outcome.mean_f1("plain"), len(outcome.false_groups)) == (1.0, 1)
