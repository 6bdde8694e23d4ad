"""No flood can make itself look usual, whatever its share of the range and however short the range."""

import pytest

from shoal.collectives.team import Team
from shoal.detector import figures
from shoal.detector.campaigns import last_matching
from shoal.detector.confirm.signature import FLOOD
from shoal.detector.index.tokens import Index
from shoal.detector.judge.model import judge
from shoal.detector.long_range import detect_in_range
from shoal.detector.propose import propose
from shoal.detector.screen.entries import screen
from shoal.records.table import Table
from shoal.traffic.scenario import Scenario
from tests.support.bystanders import bilingual, flooded, scene
from tests.support.chat import PERIOD, Chat, generated, spread

FLOODS = [
    # Its words, its share of the messages, the range's seconds, the share of those that it lasts, and each one's posts
    ("four of eight", 0.6, 900, 0.13, 3),
    ("four of eight", 0.95, 900, 1, 3),
    ("four of eight", 0.3, 120, 0.25, 1),
    ("four of eight", 0.85, 30, 1, 1),
    ("five of thirty", 0.8, 30, 1, 3),
    ("everyday", 0.8, 120, 0.25, 3),
    ("padded", 0.9, 30, 0.5, 2),
    ("some of ten", 0.65, 30, 0.5, 3),
    ("with repeats", 0.65, 30, 0.5, 3),
    ("mentions", 0.8, 120, 0.25, 3),
    ("two words", 0.6, 30, 0.5, 2),
    ("link", 0.95, 30, 1, 3),
    ("four of eight", 0.8, 7200, 1, 3),
]


@pytest.mark.parametrize("flood", FLOODS, ids=str)
def test_a_flood_is_found_whole_with_nobody_else(flood):
    chat = flooded(0, *flood)
    groups = detect_in_range(chat.table, chat.question, Team.solo()).groups
    assert [set(group.members) for group in groups] == chat.crews


def test_a_thinned_flood_is_the_same_on_any_number_of_seats():
    chat = flooded(1, "padded", 0.8, 30, 1, 3)
    central, on_seats = (spread(chat.table, seats, chat.question)[0] for seats in (1, 7))
    assert [set(group.members) for group in central.groups] == chat.crews
    assert (on_seats.groups, on_seats.rejected) == (central.groups, central.rejected)


def test_few_of_a_thinned_floods_texts_are_read_for_its_reasons(monkeypatch):
    chat, read, figures_of = flooded(1, "padded", 0.8, 30, 1, 3), [], figures._figures
    monkeypatch.setattr(
        figures, "_figures", lambda index, tally: read.append(tally.sums.read) or figures_of(index, tally)
    )
    monkeypatch.setattr(figures, "MOST_READ", 200)
    [group] = detect_in_range(chat.table, chat.question, Team.solo()).groups
    assert len(group.members) > 2000 and 3 * 100 < read[0] < 3 * 400


@pytest.mark.parametrize("seed", range(8))
def test_ordinary_talk_is_no_script(seed):
    chat = scene(seed, 3000, 900)
    assert screen(Index.of(chat.table, chat.question, Team.solo()), Team.solo()).scripts == []


@pytest.mark.parametrize("spread", [0.3, 0.9])
@pytest.mark.parametrize("seed", range(4))
def test_the_small_words_of_a_second_language_are_no_script(seed, spread):
    chat = bilingual(seed, spread=spread)
    assert screen(Index.of(chat.table, chat.question, Team.solo()), Team.solo()).scripts == []
    assert detect_in_range(chat.table, chat.question, Team.solo()).groups == []


def test_a_raids_padding_breeds_no_candidates():
    records, truth = generated(Scenario(users=12_000, groups=1, kinds=("raid",), sizes=(4000,), decoys=False))
    index = Index.of(Table.of(records), PERIOD, Team.solo())
    last = last_matching(index, judge(), Team.solo())
    assert len(last.signatures.key) < 30 and len(last.posts.marked.message) < 2 * 4000 * 8
    each = (index.user[last.posts.marked.acts_of(number)] for number in range(len(last.signatures.key)))
    assert set(truth.groups[0].members) in [{index.table.names[user] for user in users.tolist()} for users in each]


def test_a_crew_that_adds_a_link_or_words_to_a_raids_keeps_its_seed():
    chat = Chat(6000, seed=4)
    script, crews = chat.rare(8), [chat.newcomers(12), chat.newcomers(12)]

    def post(person, count, added):
        words = chat.random.choice(script, count, replace=False).tolist()
        chat.say(person, chat.random.uniform(400, 460), words + added, "#raided")

    for person in chat.newcomers(2000) * 4:
        post(person, 4, [])
    for crew, own in zip(crews, [["https://coins.example/win"], chat.rare(4)], strict=True):
        for person in crew * 4:
            post(person, 4, own)
    index = Index.of(chat.table(), PERIOD, Team.solo())
    seeds, _ = propose(index, screen(index, Team.solo()).entries, Team.solo())
    people = [{index.table.names[user] for user in index.user[seed.messages].tolist()} for seed in seeds]
    assert max(seed.size for seed in seeds) >= FLOOD and all(set(crew) in people for crew in crews)
