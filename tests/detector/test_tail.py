"""The root or the heads may finish a search from an excerpt. The result is the same, and the excerpt holds no text."""

import functools

import numpy as np
import pytest

from shoal.collectives import codec
from shoal.collectives.star import Star
from shoal.collectives.threads import run_team
from shoal.detector import tail
from shoal.detector.detect import detect
from shoal.records.record import stable_hashes
from tests.support.bystanders import flooded
from tests.support.chat import PERIOD, Chat, central, spread
from training.scenes import scene

SEATS = tail.FEWEST_LANES
ROWS = Star(((0, 3), (1, 4), (2, 5)), (0, 1, 2, 3, 4, 5, 0, 4))


@pytest.fixture
def opened(monkeypatch):
    """The excerpts that the root or the heads finished from."""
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


@pytest.fixture
def by_heads(monkeypatch):
    for name, value in ("FEWEST_A_HEAD", 2), ("MOST_SHARE", 100), ("MOST_MESSAGES", 0):
        monkeypatch.setattr(tail, name, value)


def in_rows(table, question=PERIOD, root=0, cores=1):
    """The findings and hops of eight seats in three rows."""
    size = len(ROWS.homes) * cores
    seat = (stable_hashes(table.names) % np.uint64(size))[table.user]

    def work(team):
        return detect(table.take(np.flatnonzero(seat == team.seat)), question, team), team.hops

    return run_team(size, work, root=root, star=ROWS, cores=cores)[root]


@pytest.mark.parametrize(("seed", "root", "cores"), [(900_003, 0, 1), (900_011, 7, 1), (900_011, 8, 2)])
def test_the_heads_finish_together_what_is_too_much_for_the_root(seed, root, cores, opened, by_heads):
    stage = scene(seed, [])
    findings, _ = in_rows(table := stage.table(), stage.question, root, cores)
    assert findings.rejected and said(findings) == said(central(table, stage.question))
    assert len(opened) >= 3


def test_each_way_to_finish_finds_the_same_and_the_heads_spare_hops(opened, by_heads, monkeypatch):
    hops, expected = [], said(central(crews()))
    for on_root, at_a_head, finishers in (100_000, 100_000, 1), (400, 100_000, 3), (400, 100, 0):
        monkeypatch.setattr(tail, "MOST_MESSAGES", on_root)
        monkeypatch.setattr(tail, "MOST_AT_A_HEAD", at_a_head)
        opened.clear()
        findings, its_hops = in_rows(crews())
        assert (said(findings), len(opened)) == (expected, finishers)
        hops.append(its_hops)
    assert np.diff(hops).tolist() == [9, 12]


def test_a_head_whose_row_has_nobody_takes_part(opened, by_heads):
    tables = [crews(), *[crews().take([])] * 7]
    findings = run_team(8, lambda team: detect(tables[team.seat], PERIOD, team), star=ROWS)[0]
    assert said(findings) == said(central(crews()))
    assert sorted(each.size > 0 for each in opened) == [False, False, True]


@pytest.mark.parametrize("share", [0.15, 0.22, 0.6])
def test_no_node_gets_much_of_a_flooded_range(share, sent):
    chat = flooded(0, "four of eight", share, 900, 0.13, 3)
    assert [set(group.members) for group in spread(chat.table, SEATS, chat.question)[0].groups] == chat.crews
    assert sum(int(np.sum(each.seats[1])) for each in sent) <= tail.MOST_SHARE * len(chat.table)
