"""More accounts, posts, words or crews never hide an attack, and never make a group of the talk beside it."""

import pytest

from tests.support.chat import best_f1, central, spread
from tests.support.crowded import Crowded

STYLES = {
    "a short line": {"words": 2},
    "a bare link": {"words": 0},
    "a link and junk in one room": {"words": 0, "junk": 1, "room": "#room7"},
    "a link between lines of chat": {"words": 0, "chat": 1},
    "a long text": {"words": 60},
}


@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize(("accounts", "posts"), [(5, 10), (5, 40), (5, 200), (5, 1000), (50, 10), (50, 140), (500, 10)])
def test_a_crew_is_found_however_large_and_busy_it_is(style, accounts, posts):
    scene = Crowded(seed=0, messages=6000)
    scene.add_crew(accounts, posts, in_waves=False, **STYLES[style])
    groups, [crew] = central(scene.table()).groups, scene.crews
    assert best_f1(crew, groups) >= 0.95 and all(set(group.members) <= set(crew) for group in groups)


@pytest.mark.parametrize(
    ("seed", "messages", "crews", "accounts", "posts"),
    [(9, 500, 9, 11, 14), (23, 500, 9, 11, 14), (4, 500, 40, 6, 8), (1, 2000, 30, 11, 14), (4, 2000, 90, 11, 14)],
)
def test_talk_that_many_small_crews_drown_is_no_group(seed, messages, crews, accounts, posts):
    scene = Crowded(seed, messages)
    for _ in range(crews):
        scene.add_crew(accounts, posts)
    assert sorted(group.members for group in central(scene.table()).groups) == sorted(map(sorted, scene.crews))


def test_nor_is_talk_that_a_few_long_texts_drown():
    scene = Crowded(seed=1, messages=6000)
    scene.add_crew(50, 40, words=60, in_waves=False)
    assert [group.members for group in central(scene.table()).groups] == [sorted(scene.crews[0])]


def test_the_groups_are_the_same_on_any_number_of_seats():
    scene = Crowded(seed=23, messages=500)
    for _ in range(9):
        scene.add_crew(11, 14)
    scene.add_crew(6, 200, words=0, in_waves=False)
    alone, on_seats = (spread(scene.table(), seats)[0] for seats in (1, 5))
    assert len(alone.groups) == 10 and (on_seats.groups, on_seats.rejected) == (alone.groups, alone.rejected)
