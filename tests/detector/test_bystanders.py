"""Nobody is in a group for a common word or for being there, in chat of any size and length, with or without floods.

`BYSTANDER_SEEDS=20 pytest tests/detector/test_bystanders.py` tries 20 times as many scenes, and the costliest too.
"""

import os

import pytest

from shoal.collectives.team import Team
from shoal.detector.long_range import detect_in_range
from tests.support.bystanders import DAY_S, scene
from tests.support.chat import spread

TIMES = int(os.environ.get("BYSTANDER_SEEDS", "0"))
QUARTER_S, HOUR_S = 900, 3600
KINDS = [
    # Ordinary messages, seconds, small crews, the flood's size beside the ordinary chat, and scenes
    (300, QUARTER_S, 3, 0, 12),
    (600, QUARTER_S, 3, 0, 12),
    (300, QUARTER_S, 3, 20, 6),
    (4000, QUARTER_S, 3, 1, 4),
    (4000, QUARTER_S, 1, 6, 4),
    (20_000, QUARTER_S, 0, 0, 4),
    (1_000_000, QUARTER_S, 3, 0, 1),
    (500_000, QUARTER_S, 3, 2, 0),
    (10_000, HOUR_S, 0, 0, 3),
    (2000, 6 * HOUR_S, 3, 6, 2),
    (300, 3 * DAY_S, 1, 0, 3),
    (20_000, 3 * DAY_S, 3, 2, 1),
    (1_000_000, 3 * DAY_S, 3, 0, 0),
]
SCENES = [(*kind, seed) for *kind, scenes in KINDS for seed in range(max(scenes, TIMES * max(scenes, 1)))]


@pytest.mark.parametrize(("messages", "seconds", "crews", "flood", "seed"), SCENES)
def test_no_bystander_is_in_a_group(messages, seconds, crews, flood, seed):
    chat = scene(seed, messages, seconds, crews, flood)
    groups = detect_in_range(chat.table, chat.question, Team.solo()).groups
    assert chat.bystanders_in(groups) == []
    assert bool(groups) == bool(crews)


@pytest.mark.parametrize("seed", range(3))
def test_the_search_beside_a_flood_is_the_same_on_any_number_of_seats(seed):
    chat = scene(seed, 2000, QUARTER_S, crews=3, flood=6)
    central, on_seats = (spread(chat.table, seats, chat.question)[0] for seats in (1, 7))
    assert len(central.groups) > 1
    assert (on_seats.groups, on_seats.rejected) == (central.groups, central.rejected)
