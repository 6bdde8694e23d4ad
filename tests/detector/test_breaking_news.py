"""A range that ends in the first seconds of a wave, on a network where most people seldom speak."""

import pytest

from shoal.records.question import Question
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from shoal.traffic.truth import truth
from tests.support.chat import Chat, best_f1, central
from tests.support.fact_scenes import result_of
from tests.support.traffic import made

NEWS_AT = 1_799_622_959


@pytest.mark.parametrize("after_s", [1, 3, 10])
def test_the_first_seconds_of_news_are_no_flood(after_s):
    network = Network(Scenario(users=400_000, seed=4, messages=0.5, relays=1, seen_by=1, outages="none"))
    start, end = NEWS_AT - 300, NEWS_AT + after_s
    crowd = {name for each in truth(network, start, end + 80).decoys if each.kind == "news" for name in each.members}
    records = made(network, start, end)
    assert len(crowd & {each["user"] for each in records if each["ts"] >= NEWS_AT}) > 100
    groups = result_of(records, question=Question(start, end)).groups
    assert groups and not [each for each in groups if 2 * len(crowd.intersection(each.members)) > len(each.members)]


def test_a_flood_that_is_over_before_the_ranges_end_is_a_group():
    chat = Chat(users=3000, seed=1)
    crew = chat.newcomers(200, chat.rooms[0])
    for person in crew:
        words = [*chat.filler(), *chat.filler(), "zorbcoin"]
        chat.say(person, chat.random.uniform(871, 879), words, chat.pick(chat.rooms, 1)[0])
    assert best_f1(set(crew), central(chat.table()).groups) >= 0.95
