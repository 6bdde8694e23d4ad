"""Counting, held against a plain reading of the rules on many splits of the same records."""

import math
import random

import pytest

from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.identity.copies import Earlier
from shoal.identity.people import counted
from shoal.records.question import Question
from shoal.records.record import Alias, Message, encode, stable_hash
from shoal.records.stubs import Stubs
from shoal.records.table import Table

QUESTION = Question(100, 200)


def person(name, ts, aliases, retain_s):
    path = []
    while (name, ts) not in path:
        path.append((name, ts))
        applying = [a for a in aliases if a.user == name and a.ts <= ts < a.ts + retain_s]
        if not applying:
            return name
        alias = min(applying, key=lambda a: (-a.ts, a.same_as))
        name, ts = alias.same_as, alias.ts
    return min(name for name, _ in path[path.index((name, ts)) :])


def by_the_rules(messages, aliases, question, retain_s, since):
    """The rows that count, and how many messages in the range counted before it."""
    aliases = [a for a in aliases if a.ts >= since - retain_s]
    copies = {}
    for m in messages:
        if since <= m.ts < question.end:
            copies.setdefault((person(m.user, m.ts, aliases, retain_s), m.id), []).append(
                (m.ts, m.room, m.text, m.user)
            )
    chosen = [(*key, *min(found)) for key, found in copies.items() if min(found)[0] >= question.start]
    earlier = sum(min(found)[0] < question.start <= max(found)[0] for found in copies.values())
    return sorted(row for row in chosen if question.rooms is None or row[3] in question.rooms), earlier


def count(messages, aliases, seats=1, question=QUESTION, retain_s=1000, since=QUESTION.start):
    def work(team):
        mine = [m for m in messages if team.seat_of(stable_hash(m.user)) == team.seat]
        earlier = Earlier(since, [Stubs.of([encode(m) for m in mine if m.ts < question.start - 10])])
        mine = [encode(m) for m in mine if m.ts >= question.start - 10]
        my_aliases = [a for a in aliases if team.seat_of(stable_hash(a.user)) == team.seat]
        result = counted([Table.of(mine[part::3]) for part in range(3)], my_aliases, question, retain_s, team, earlier)
        assert all(team.seat_of(stable_hash(name)) == team.seat for name in result.table.names)
        return result

    return run_team(seats, work) if seats > 1 else [work(Team.solo())]


def rows(parts):
    found = []
    for table in (part.table for part in parts):
        for row in range(len(table)):
            m = table.message(row)
            assert (table.ts[row], table.room[row]) == (m.ts, stable_hash(m.room))
            found.append((table.names[table.user[row]], m.id, m.ts, m.room, m.text, m.user))
    return sorted(found)


def said(user, ts=150.0, id="m", room="#a", text="hi"):
    return Message(user, id, ts, room, text)


@pytest.mark.parametrize("since", [100, 70])
@pytest.mark.parametrize("seed", range(120))
def test_any_split_counts_what_the_rules_say(seed, since):
    draw = random.Random(seed)
    names = [f"n{i}" for i in range(draw.choice([3, 8, 30]))]
    times = [float(t) for t in draw.sample(range(40, 220, 10), draw.choice([1, 2, 12]))]
    aliases = [Alias(draw.choice(names), draw.choice(times), draw.choice(names)) for _ in range(draw.randrange(60))]
    messages = [
        said(draw.choice(names), float(draw.randrange(since - 10, 210, 10)), *map(draw.choice, ("1234", "xy", "abA")))
        for _ in range(draw.choice([2, 150]))
    ]
    question = Question(100, 200, draw.choice([None, None, ("x",), ()]))
    retain_s = draw.choice([30, 1000])
    expected, earlier = by_the_rules(messages, aliases, question, retain_s, since)
    summaries = set()
    for seats in (1, 2, draw.choice([3, 7, 19])):
        draw.shuffle(messages)
        draw.shuffle(aliases)
        parts = count(messages, aliases, seats, question, retain_s, since)
        assert rows(parts) == expected
        assert {(p.messages, p.users) for p in parts} == {(len(expected), len({row[0] for row in expected}))}
        assert {part.counted_earlier for part in parts} == {earlier}
        other_names = sorted((name, *others) for part in parts for name, others in part.other_names.items())
        summaries |= {(part.fingerprint, *other_names) for part in parts}
    assert len(summaries) == 1


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize(
    ("aliases", "expected"),
    [
        pytest.param([("g", 150, "b")], "b", id="from its own time on"),
        pytest.param([("g", 151, "b")], "g", id="not before"),
        pytest.param([("g", 110, "b"), ("g", 120, "c")], "c", id="the latest"),
        pytest.param([("g", 110, "c"), ("g", 110, "b")], "b", id="a tie"),
        pytest.param([("g", 110, "b"), ("b", 105, "c")], "c", id="a chain"),
        pytest.param([("g", 110, "b"), ("b", 120, "c")], "b", id="a link is read at the alias's time"),
        pytest.param([("g", 110, "b"), ("g", 120, "g")], "g", id="an alias to itself frees the name"),
        pytest.param([("g", 120, "b"), ("b", 110, "g")], "g", id="there and back is no loop"),
        pytest.param([("g", 110, "a"), ("a", 110, "z"), ("z", 110, "y"), ("y", 110, "z")], "y", id="into a loop"),
        pytest.param([("g", 50, "b")], "g", id="expired"),
        pytest.param([("g", 51, "b")], "b", id="about to expire"),
    ],
)
def test_the_alias_rules(aliases, expected, seats):
    parts = count([said("g")], [Alias(user, float(ts), to) for user, ts, to in aliases], seats, retain_s=100)
    assert [row[0] for row in rows(parts)] == [expected]


def test_copies_under_two_names_count_once_and_both_names_are_known():
    parts = count([said("guest"), said("alice"), said("bob")], [Alias("guest", 100.0, "alice")], seats=4)
    assert (parts[0].messages, parts[0].users) == (2, 2)
    assert [part.other_names for part in parts if part.other_names] == [{"alice": ["guest"]}]


@pytest.mark.parametrize("seats", [1, 4])
def test_an_earlier_name_is_known_only_if_a_copy_under_it_prevailed(seats):
    messages = [said("guest", 80.0), said("idle", 80.0, id="old"), said("alice"), said("alice", id="new")]
    parts = count(messages, [Alias("guest", 60.0, "alice"), Alias("idle", 60.0, "alice")], seats, since=50)
    assert [row[:2] for row in rows(parts)] == [("alice", "new")]
    assert [part.other_names for part in parts if part.other_names] == [{"alice": ["guest"]}]


@pytest.mark.parametrize("loop", [False, True])
def test_a_long_chain_takes_few_exchanges(loop, monkeypatch):
    length = 3000
    aliases = [Alias(f"n{i}", 100.0, f"n{(i + 1) % length if loop else i + 1}") for i in range(length)]
    exchanges = []
    exchange = Team.exchange
    monkeypatch.setattr(Team, "exchange", lambda team, items: exchanges.append(team.seat) or exchange(team, items))
    assert [row[0] for row in rows(count([said("n7")], aliases, seats=3))] == ["n0" if loop else f"n{length}"]
    assert exchanges.count(0) < 4 * math.log2(length)


def test_the_fingerprint_follows_what_counts():
    def fingerprint(messages, aliases=()):
        return count(messages, aliases)[0].fingerprint

    changed = [[said("a")], [said("b")], [said("a", 151.0)], [said("a", id="n")], [said("a", room="#b")], []]
    assert len({fingerprint(messages) for messages in [*changed, [said("a", text="bye")]]}) == 7
    assert fingerprint([said("a"), said("a", 160.0), said("c", 300.0)]) == fingerprint([said("a")])
    assert fingerprint([said("b")], [Alias("b", 100.0, "a")]) == fingerprint([said("a")])
