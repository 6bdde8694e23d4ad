"""Rooms' topics make most seeds. They are dropped after one tally, and campaigns that resemble them are not."""

import pytest

from shoal.collectives.team import Team
from shoal.detector.campaigns import judged
from shoal.detector.confirm import learn
from shoal.detector.index.tokens import Index
from shoal.detector.judge.model import judge
from tests.support.chat import PERIOD, Chat, best_f1, central


def rooms_with_topics(seed):
    """Each room's regulars take up three subjects, in words that are said all over the network as well."""
    chat = Chat(users=1200, seed=seed)
    words = [word for word, share in chat.ordinary_words().items() if 0.004 < share < 0.02]
    for room in range(6):
        people = chat.newcomers(40, f"#topics{room}", messages=12)
        for start in 50, 350, 650:
            topic = chat.pick(words, 4)
            for person in chat.pick(people, 20) * 2:
                chat.say(person, start + chat.random.uniform(0, 60), chat.pick(topic, 2) + chat.filler(4))
    return chat


@pytest.mark.parametrize("seeds", [[0], range(1, 6)], ids=["one network", "five more"])
def test_topics_are_not_followed(monkeypatch, seeds):
    """Some networks' topics give few seeds in the first place, so several are counted together."""
    indexes = [Index.of(rooms_with_topics(seed).table(), PERIOD, Team.solo()) for seed in seeds]

    def candidates():
        return sum(len(judged(index, judge(), Team.solo()).verdicts) for index in indexes)

    followed = candidates()
    monkeypatch.setattr(learn, "TOPIC_OURS", 0)
    assert followed < 0.7 * candidates()


@pytest.mark.parametrize("turns", [3, 6])
def test_regulars_who_say_ordinary_words_in_waves_are_still_found(turns, seed):
    chat = rooms_with_topics(seed)
    people = chat.chatters(30)
    words = chat.pick([word for word, share in chat.ordinary_words().items() if 0.006 < share < 0.015], 8)
    chat.lockstep(people, words, chat.turns(turns))
    assert best_f1(people, central(chat.table()).groups) >= 0.9
