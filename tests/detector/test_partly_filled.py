"""A range that has only some of its records, as while a backlog comes in. Each relay sees some people of every room."""

import zlib

import pytest

from tests.support.chat import START, best_f1
from tests.support.fact_scenes import result_of, scene_of

FILLS = {
    "a cluster's first minutes": lambda second, lot: second >= 740,
    "those and a few late records": lambda second, lot: second >= 720 or lot < 0.003,
    "those and one relay's backlog": lambda second, lot: second >= 700 or lot < 0.05,
    "the start of a backlog": lambda second, lot: second < 150 or lot < 0.05,
    "backlogs at every pace": lambda second, lot: second < 900 * lot**6,
    "both sides of an outage": lambda second, lot: second < 60 or second >= 780,
}
"""Whether a record has come, by its time and by its sender's lot."""


def filled(scene, fill):
    has_come = FILLS[fill]
    return [e for e in scene.records() if has_come(e["ts"] - START, zlib.crc32(e["user"].encode()) / 2**32)]


@pytest.fixture(scope="module")
def ordinary():
    return scene_of(users=3000)


@pytest.mark.parametrize("fill", FILLS)
def test_the_filling_is_no_surge(ordinary, fill):
    result = result_of(filled(ordinary, fill))
    assert (result.groups, result.surges) == ([], [])


def test_a_real_burst_in_the_filled_time_is_the_only_surge_on_any_number_of_seats():
    scene = scene_of(users=3000)
    room, visitors = scene.room(), scene.accounts(200, 200)
    for at, user in enumerate(visitors):
        scene.join(810 + at / 10, room, user)
    records = filled(scene, "those and one relay's backlog")
    [surge] = result_of(records).surges
    assert best_f1(set(visitors), [surge]) >= 0.95 and (surge.start, surge.end) == (START + 810, START + 840)
    assert result_of(records, 5).surges == [surge]


def test_a_flood_of_many_rooms_is_not_taken_for_the_filling():
    scene = scene_of(users=1500)
    bots, rooms = scene.accounts(300, 300), scene.rooms(12)
    for at, user in enumerate(bots):
        for _ in range(4):
            text = " ".join(scene.stage.junk() for _ in range(4))
            scene.post(400 + scene.rng.uniform(0, 10), rooms[at % len(rooms)], user, text)
    reported = {name for surge in result_of(scene.records()).surges for name in surge.members}
    assert reported <= set(bots) and 2 * len(reported) > len(bots)


def test_one_very_busy_room_hides_no_burst_in_another():
    scene = scene_of(users=3000)
    busy, room, visitors = scene.room(), scene.room(), scene.accounts(60, 60)
    for user in scene.accounts(2000, 2000):
        for _ in range(6):
            scene.post(400 + scene.rng.uniform(0, 60), busy, user, " ".join(scene.stage.talk(most=5)))
    for at, user in enumerate(visitors):
        scene.post(400 + at, room, user, scene.sentence())
    assert best_f1(set(visitors), result_of(scene.records()).surges) >= 0.8
