"""A range that ends in the first seconds of a wave, on a network where most people seldom speak."""

import pytest

from shoal.records.question import Question
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from shoal.traffic.truth import truth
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
