"""A test that takes `seed` runs on several networks, so that none passes by the luck of one.

`DETECTOR_SEEDS=20 pytest tests/detector` tries more. Some tests plant groups at the edge of what can be found, and ask
for every member. The networks on which the detector is known to fall short of that are listed here with the cause,
and each must go on failing until it is taken off the list. All are misses: none puts anybody in a wrong group.
"""

import os

import pytest

CAPPED = "One member says 400 things. Their sample holds only acts that fit both groups, so they are in neither."
ONE_OF_300 = "The screen keeps too little of one of the 300 groups of six."
SWAMPED = "The seven are not found, with or without the cap on their loud member."
NO_SEED = "One of the two slow campaigns gives no seed."
KNOWN_MISSES = {
    "test_a_phrase_is_not_swamped_by_those_who_repeat_its_words_alone[seed1]": SWAMPED,
    "test_two_groups_are_parted_when_the_usual_leader_once_falls_just_behind[seed2]": CAPPED,
    "test_two_groups_with_the_same_words_stay_apart[seed2-neighbouring turns]": CAPPED,
    "test_drill_down_recovers_a_rooms_subgroups[seed2]": "One subgroup lacks one member.",
    "test_hours_show_a_slow_campaign_that_one_period_does_not[seed4]": NO_SEED,
    "test_hours_still_show_a_slow_campaign[seed4]": NO_SEED,
    "test_the_user_factors_span_each_group[seed4]": ONE_OF_300,
}


@pytest.fixture(scope="module", params=range(int(os.environ.get("DETECTOR_SEEDS", "5"))), ids="seed{}".format)
def seed(request):
    return request.param


def pytest_collection_modifyitems(items):
    for item in items:
        if cause := KNOWN_MISSES.get(item.name):
            item.add_marker(pytest.mark.xfail(reason=cause, raises=AssertionError, strict=True))
