"""The root may finish a search from an excerpt. The result is the same, and the excerpt is small and holds no text."""

import functools

import numpy as np
import pytest

from shoal.collectives import codec
from shoal.detector import tail
from tests.support.bystanders import flooded
from tests.support.chat import Chat, central, spread
from training.scenes import scene

SEATS = tail.FEWEST_LANES


@pytest.fixture
def opened(monkeypatch):
    """The excerpts that the root finished from."""
    excerpts, open_ = [], tail.Excerpt.opened
    monkeypatch.setattr(tail.Excerpt, "opened", lambda self, like: excerpts.append(self) or open_(self, like))
    return excerpts


@pytest.fixture
def sent(monkeypatch):
    """Those that the seats made."""
    excerpts, make = [], tail.Excerpt.of

    def made(*args):
        excerpts.append(excerpt := make(*args))
        return excerpt

    monkeypatch.setattr(tail.Excerpt, "of", made)
    return excerpts


@functools.cache
def crews():
    chat = Chat(2000, seed=3)
    chat.lockstep(chat.chatters(15), chat.rare(8), chat.turns(6))
    for person in chat.newcomers(20) * 2:
        chat.say(person, chat.random.uniform(300, 320), ["claim your free coins at https://coins.example/win"], "#hall")
    return chat.table()


def said(findings):
    return findings.groups, findings.rejected


def test_the_root_finishes_an_ordinary_search_from_hashes(opened):
    table = crews()
    findings = spread(table, SEATS)[0]
    [excerpt] = opened
    assert len(findings.groups) == 2 and said(findings) == said(central(table))
    assert 35 <= len(excerpt.people[0]) < len(table.names) / 10
    payload = codec.encode(excerpt, packed=False)
    texts = (text for group in findings.groups for text in (*group.members, *group.keywords, *group.rooms))
    assert [text for text in texts if len(text) > 4 and text.encode() in payload] == []


@pytest.mark.parametrize("seed", [900_003, 900_011])
def test_scenes_end_alike_on_the_root_and_on_one_machine(seed, opened, monkeypatch):
    monkeypatch.setattr(tail, "MOST_SHARE", 100)
    stage = scene(seed, [])
    table = stage.table()
    assert said(spread(table, SEATS, stage.question)[0]) == said(central(table, stage.question))
    assert opened


@pytest.mark.parametrize(("bound", "value"), [("MOST_MESSAGES", 400), ("MOST_SHARE", 0.005), ("UNEVENNESS", 0.004)])
def test_with_too_many_messages_the_seats_finish(bound, value, opened, monkeypatch):
    monkeypatch.setattr(tail, bound, value)
    assert said(spread(crews(), SEATS)[0]) == said(central(crews()))
    assert opened == []


@pytest.mark.parametrize(("largest_team", "is_taken"), [(SEATS, True), (1, False)])
def test_the_root_of_a_large_team_takes_more_messages_up_to_a_limit(largest_team, is_taken, opened, monkeypatch):
    for name, value in ("MOST_MESSAGES", 400), ("LARGE_TEAM", 1), ("LARGEST_TEAM", largest_team):
        monkeypatch.setattr(tail, name, value)
    assert said(spread(crews(), SEATS)[0]) == said(central(crews()))
    assert len(opened) == is_taken


@pytest.mark.parametrize("share", [0.15, 0.22, 0.6])
def test_no_node_gets_much_of_a_flooded_range(share, sent):
    chat = flooded(0, "four of eight", share, 900, 0.13, 3)
    assert [set(group.members) for group in spread(chat.table, SEATS, chat.question)[0].groups] == chat.crews
    assert sum(int(np.sum(each.seats[1])) for each in sent) <= tail.MOST_SHARE * len(chat.table)
