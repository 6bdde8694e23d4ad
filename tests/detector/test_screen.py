"""The screen keeps what accounts that post once have in common, however they hide it."""

import numpy as np
import pytest

from shoal.collectives.team import Team
from shoal.detector.index import tokens
from shoal.detector.index.tokens import Index
from shoal.detector.screen.entries import screen
from tests.support.chat import PERIOD, Chat, best_f1, central


def padded(chat, words):
    return chat.rare(6) + words + chat.rare(6)


def broken(chat, _):
    text = "order cheap pocket watches direct from the factory"
    return ["".join(letter + " " * (chat.random.random() < 0.15) for letter in text)]


TEXTS = {
    "bare link": lambda chat, common: ["https://watches.example/sale"],
    "link in padding": lambda chat, common: padded(chat, ["watches.example"]),
    "short line in padding": lambda chat, common: padded(chat, [*common[:3], "watchorama"]),
    "common words in padding": lambda chat, common: padded(chat, common[:7]),
    "broken words": broken,
}


def screened(chat):
    """The people who have an entry."""
    index = Index.of(chat.table(), PERIOD, Team.solo())
    entries = screen(index, Team.solo())[0]
    return {index.table.names[user] for user in np.unique(index.user[entries.message])}


@pytest.fixture(scope="module")
def planted(seed):
    chat = Chat(2000, seed=6 + seed)
    common = chat.pick([word for word, share in chat.ordinary_words().items() if share > 0.005], 7)
    people = {kind: chat.newcomers(12) for kind in [*TEXTS, "stock phrase"]}
    texts = TEXTS | {"stock phrase": lambda chat, common: padded(chat, common[:1:-1])}
    for kind, accounts in people.items():
        for turn, person in enumerate(accounts):
            chat.say(person, 70 * turn + chat.random.uniform(0, 30), texts[kind](chat, common))
    return chat, people, screened(chat)


@pytest.mark.parametrize("kind", TEXTS)
def test_one_post_each_at_any_time_is_kept(planted, kind):
    _, people, kept = planted
    assert len(kept.intersection(people[kind])) >= 10


def test_a_short_run_of_common_words_is_not(planted):
    _, people, kept = planted
    assert not kept.intersection(people["stock phrase"])


def test_lines_are_kept_in_a_network_too_large_to_search_whole(planted, monkeypatch):
    chat, people, _ = planted
    monkeypatch.setattr(tokens, "QUIET_WORDS", 100)
    assert Index.of(chat.table(), PERIOD, Team.solo()).totals.quiet == 1
    assert screened(chat).issuperset(people["common words in padding"])


def test_padding_does_not_dilute_a_link(seed):
    chat = Chat(600, seed=6 + seed)
    accounts = chat.newcomers(20)
    for turn, person in enumerate(accounts):
        chat.say(person, 44 * turn, padded(chat, ["watches.example/sale"]))
    assert best_f1(accounts, central(chat.table()).groups) >= 0.9
