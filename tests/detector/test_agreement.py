import pytest

from shoal.detector.agreement import compare
from shoal.detector.findings import Group


def group(first, stop):
    return Group(members=[f"u{i}" for i in range(first, stop)], keywords=[], rooms=[], score=1.0)


def test_groups_pair_off_in_any_order():
    report = compare([group(0, 200), group(300, 310)], 0.5, [group(300, 310), group(0, 199)], 0.50004)
    assert report.agrees
    assert [(pair.result, pair.central) for pair in report.pairs] == [(0, 1), (1, 0)]
    assert report.worst_f1 == pytest.approx(398 / 399)
    assert report.summary.startswith("2 of 2 groups match")


def test_no_groups_agree_with_no_groups():
    assert compare([], 0.0, [], 0.0).agrees


@pytest.mark.parametrize(
    ("groups", "fit"),
    [
        pytest.param([group(0, 19)], 0.5, id="a member short"),
        pytest.param([], 0.5, id="a group short"),
        pytest.param([group(0, 20), group(0, 20)], 0.5, id="a group twice"),
        pytest.param([group(50, 70)], 0.5, id="another group"),
        pytest.param([group(0, 20)], 0.5001, id="another fit"),
        pytest.param([group(0, 20)], 0.0, id="no fit"),
        pytest.param([group(0, 20)], float("nan"), id="not a number"),
    ],
)
def test_a_difference_past_the_tolerance_fails_either_way_round(groups, fit):
    assert not compare(groups, fit, [group(0, 20)], 0.5).agrees
    assert not compare([group(0, 20)], 0.5, groups, fit).agrees
