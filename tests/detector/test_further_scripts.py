"""A crew's second script or link is shown beside its first, however much more often it posts the first."""

import pytest

from shoal.casework.evidence import EvidenceTally
from shoal.casework.excerpts import is_of
from tests.support.chat import PERIOD, Chat, central, spread

LINK = "gifts.example/claim"


def greeters_who_phish(seed, crew, phishers, greetings, words):
    chat = Chat(users=1200, seed=seed)
    people, greeting, lure = chat.newcomers(crew), chat.rare(9), chat.rare(words)
    for number, person in enumerate(people):
        for wave in range(greetings):
            chat.say(person, 800 / greetings * wave + chat.random.uniform(0, 9), greeting, "#lobby")
        for wave in range(8 * (number < phishers)):
            chat.say(person, 34 + 112 * wave + chat.random.uniform(0, 6), [*lure, f"https://{LINK}"], chat.rooms[1])
    return chat.table(), sorted(people), greeting, lure


@pytest.mark.parametrize(
    ("crew", "phishers", "greetings", "words"), [(10, 10, 20, 2), (10, 10, 20, 14), (30, 12, 12, 3), (100, 100, 20, 2)]
)
def test_a_greeting_does_not_hide_a_link(crew, phishers, greetings, words):
    table, people, greeting, lure = greeters_who_phish(1, crew, phishers, greetings, words)
    (group,) = central(table).groups
    assert group.members == people and LINK in group.keywords
    assert {*greeting} & {*group.keywords} and {*lure} & {*group.keywords}
    assert group.messages == crew * greetings + 8 * phishers

    theirs = table.take(is_of(table, set(people))).compacted()
    rows = EvidenceTally.of(theirs, group, PERIOD.start, PERIOD.end).sampled(None).tolist()
    assert any(LINK in theirs.message(row).text for row in rows)


def test_seats_agree_on_a_crew_with_two_scripts():
    table, *_ = greeters_who_phish(2, 12, 12, 20, 2)
    groups = central(table).groups
    assert LINK in groups[0].keywords and spread(table, 3)[0].groups == groups
