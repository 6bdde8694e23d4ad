import json

import pytest

from shoal.traffic.days.campaigns import write_campaign
from shoal.traffic.days.chat import DaysOfChat
from shoal.traffic.days.conducts import CONDUCTS
from shoal.traffic.days.habits import HABITS, habit
from shoal.traffic.days.pitches import PITCHES
from shoal.traffic.days.town import TownPlan
from tests.support.days import small_town


def test_a_seed_gives_one_chat():
    one, same, other = (DaysOfChat.drawn(TownPlan(users=50, days=1), seed, 5, 5).sayings for seed in (1, 1, 2))
    assert one == same != other


def test_the_relays_together_send_what_the_truth_counts():
    chat = DaysOfChat.drawn(TownPlan(users=100, days=2), 0, 2, 2)
    sent, truth = [json.loads(line) for relay in range(3) for line in chat.sightings(relay, 3)], chat.truth()
    assert len(sent) > len({each["id"] for each in sent}) == truth.unique_messages
    assert len({each["user"] for each in sent}) == truth.users
    assert all(truth.start <= each["ts"] < truth.end for each in sent)


@pytest.mark.parametrize("users", [8, 200])
def test_every_kind_can_be_written(users):
    town = small_town(users=users)
    for kind in HABITS:
        habit(town, kind)
    for conduct, kind in zip([*CONDUCTS] * 2, PITCHES, strict=False):
        write_campaign(town, conduct, kind, PITCHES[kind](town))
    assert {kind for each in town.storylines for kind in each.kinds} == {*HABITS, *CONDUCTS, *PITCHES}
