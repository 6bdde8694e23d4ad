"""Whatever was done ahead, and on whichever seats, a search gives what it would from nothing.

AHEAD_SEEDS=200 pytest tests/detector/test_ahead.py
"""

import contextlib
import functools
import os
from dataclasses import replace

import numpy as np
import pytest

from shoal.arrays import runs
from shoal.collectives.star import Star
from shoal.collectives.team import Team
from shoal.collectives.threads import SeatEnded, run_team
from shoal.detector.ahead import Ahead
from shoal.detector.detect import detect, prepare
from shoal.detector.index import postings
from shoal.detector.index.tokens import Index, message_of, word_of
from shoal.detector.screen import cells
from shoal.detector.screen.entries import screen
from shoal.records.question import Question
from shoal.records.record import mixed, stable_hashes
from tests.support.chat import PERIOD, START, Chat, best_f1, central

SEEDS = int(os.environ.get("AHEAD_SEEDS", "8"))
TEAMS = [(1, 1, 0), (3, 1, 0), (5, 1, 2), (5, 1, 3), (6, 2, 2)]
"""Each one's members, cores and width."""


@functools.cache
def everything():
    """The table, and a crew that acts only in its last minute."""
    chat = Chat(500, seed=11)
    chat.lockstep(chat.chatters(15), chat.rare(8), chat.turns(6))
    chat.lockstep(late := chat.chatters(12), chat.rare(8), [842, 858, 874, 888])
    for copiers in 4, 5, 5, 5, 6, 6, 9:
        text = chat.filler() + chat.filler() + chat.rare(3)
        for person in chat.newcomers(copiers) * 2:
            chat.say(person, chat.any_time(), text)
    for person in chat.newcomers(1) * 380:
        chat.say(person, chat.any_time(), chat.filler(), chat.any_room())
    return chat.table(), late


def changed(table, rng):
    """As if aliases, clocks and edits had come to light."""
    user, ts, words = table.user.copy(), table.ts.copy(), table.words.copy()
    for old, new in rng.choice(len(table.names), (rng.integers(8), 2)):
        user[(user == old) & (ts > START + rng.uniform(-400, 900))] = new
    ts[rng.random(len(ts)) < rng.choice([0, 0.02])] += rng.uniform(-60, 60)
    edited = rng.integers(len(words), size=rng.integers(30))
    words[edited] = rng.choice(words, len(edited))
    number = rng.permutation(len(table.names)) if rng.random() < 0.5 else np.arange(len(table.names))
    names = [table.names[at] for at in np.argsort(number)]
    return replace(table, names=names, user=number[user].astype(np.int32), ts=ts, words=words)


def arrived(table, question, rng):
    until = question.end - rng.choice([0, 0, 5, 150, 600, 900], p=[0.25, 0.25, 0.2, 0.2, 0.07, 0.03])
    is_there = (table.ts >= question.start) & (table.ts < until) & (rng.random(len(table)) > rng.choice([0, 0.05]))
    return table.take(rng.permutation(np.flatnonzero(is_there)))


def share(table, team, moved=0):
    """With `moved`, that many lanes of 30 are on the next seat."""
    lane = (stable_hashes(table.names) % np.uint64(30)).astype(int)
    return table.take(((lane + (lane < moved)) % team.size == team.seat)[table.user])


def facts(table, question, team, ahead=None):
    """Hashes of all that the index and the screen say of each message, token and entry."""
    index = Index.of(table, question, team, ahead)
    entries, talk, _ = screen(index, team)
    who = stable_hashes(index.table.names)[index.user] + index.table.id[index.row]
    by_user = (np.asarray(column, float).view(np.uint64)[index.user] for column in (index.volume, index.draw))
    rows = (
        (who, index.bin, index.length, index.room, index.room_size, index.in_room, index.copied, *by_user),
        (who[message_of(index.tokens)], word_of(index.tokens), np.repeat(index.uses, np.diff(index.starts)), talk),
        (who[entries.message], entries.word, entries.weight, entries.timed, entries.phrased),
    )
    assert (index.tokens[1:] > index.tokens[:-1]).all()
    return [functools.reduce(lambda hashes, more: mixed(hashes) + more.astype(np.uint64), each) for each in rows]


def assert_as_from_nothing(each, table, question):
    for parts, whole in zip(zip(*each, strict=True), facts(table, question, Team.solo()), strict=True):
        assert np.array_equal(np.sort(np.concatenate(parts)), np.sort(whole))


class Lost(Exception):
    pass


def lose_after(team, payloads):
    receive, left = team._wire.receive, iter(range(payloads))

    def until_lost(sources):
        for payload in receive(sources):
            if next(left, None) is None:
                raise Lost
            yield payload

    team._wire.receive = until_lost


@pytest.mark.parametrize("seed", range(SEEDS))
def test_any_history_gives_what_a_central_run_gives_from_nothing(seed, monkeypatch):
    rng, known = np.random.default_rng(seed), everything()[0]
    monkeypatch.setattr(runs, "IN_CACHE", int(rng.choice([1000, 1 << 15])))
    monkeypatch.setattr(cells, "FREQUENT", 200)
    aheads, (size, cores, width), question = [Ahead() for _ in range(6)], TEAMS[seed % len(TEAMS)], PERIOD

    def work(table, question, moved, is_early, victim, patience, team):
        if team.seat == victim:
            lose_after(team, patience)
        own, ahead = share(table, team, moved), aheads[team.seat]
        return prepare(own, question, ahead) if is_early else facts(own, question, team, ahead)

    for mishap in rng.permutation(["new team", "new seat", "swap", "lost", "lost", "slide", "slide", *[""] * 9]):
        if mishap == "new team":
            size, cores, width = TEAMS[rng.integers(len(TEAMS))]
        elif mishap == "new seat":
            aheads[rng.integers(size)] = Ahead()
        elif mishap == "swap":
            aheads[:2] = aheads[1::-1]
        elif mishap == "slide":
            start = START + int(rng.choice([-30, 7, 30, 150, 600]))
            question = Question(start, start + int(rng.choice([900, 900, 600])))
        table = arrived(known := changed(known, rng), question, rng)
        is_early, victim = rng.random() < 0.3, rng.integers(size) if mishap == "lost" else None
        step = functools.partial(work, table, question, rng.choice([0, 0, 2]), is_early, victim, rng.integers(14))
        with contextlib.suppress(*[Lost, SeatEnded] * (mishap == "lost")):
            each = run_team(size, step, star=Star.of(size // cores, width), cores=cores)
            if not is_early:
                assert_as_from_nothing(each, table, question)


def test_a_campaign_that_lies_wholly_after_the_work_ahead_is_found():
    table, late = everything()

    def work(team):
        own, ahead = share(table, team), Ahead()
        prepare(own.take(own.ts < PERIOD.end - 60), PERIOD, ahead)
        return detect(own, PERIOD, team, ahead=ahead)

    groups = run_team(4, work)[0].groups
    assert best_f1(late, groups) == 1
    assert sorted(group.members for group in groups) == sorted(group.members for group in central(table).groups)


@pytest.mark.parametrize("earlier", [PERIOD, Question(START - 30, START + 870)], ids=["growing", "sliding"])
def test_little_but_the_change_is_sorted(earlier, monkeypatch):
    table, rows, tokens_of = everything()[0], [], postings.tokens_of
    monkeypatch.setattr(postings, "tokens_of", lambda *given: rows.append(len(given[1])) or tokens_of(*given))
    prepare(table.take(table.ts < PERIOD.end - 30), earlier, ahead := Ahead())
    prepare(table, PERIOD, ahead)
    assert rows[1] < 0.06 * rows[0]
