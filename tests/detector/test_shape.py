import numpy as np
import pytest

from shoal.detector.findings import Timeline
from shoal.detector.timing.shape import shown_pattern


@pytest.mark.parametrize(
    ("counts", "pattern"),
    [
        ([20, 55, 30], "flood"),
        ([0] * 12 + [40, 80, 45] + [0] * 14 + [1], "flood"),
        ([12, 0, 0, 0, 0] * 6, "lockstep"),
        ([6, 6, 0, 0, 0] * 6, "lockstep"),
        ([12] * 30, "steady"),
    ],
)
def test_the_pattern_agrees_with_the_timeline(counts, pattern):
    assert shown_pattern("steady", Timeline(0, 30, counts), members=12) == pattern


@pytest.mark.parametrize("mean", [1, 2, 3, 10])
def test_chance_does_not_look_like_timing(mean):
    timelines = np.random.default_rng(mean).poisson(mean, (200, 30)).tolist()
    assert sum(shown_pattern("steady", Timeline(0, 30, each), members=12) != "steady" for each in timelines) <= 6
