"""Counting, held against a plain reading of the rules on many splits of the same records."""

import itertools
import math
import random
import time

import pytest

from shoal.collectives.all_to_all import AllToAll
from shoal.collectives.team import Team
from shoal.collectives.threads import run_team
from shoal.identity import chains
from shoal.identity.clocks import WrongClock, from_errors
from shoal.identity.names import as_shown, founding_name
from shoal.identity.nearby import Nearby
from shoal.identity.people import _all_claims, counted
from shoal.records.question import Question
from shoal.records.record import Alias, Message, Stamp, encode, fold, stable_hash
from shoal.records.reported import ReportedAlias, plain
from shoal.records.stamps import stamp_key
from shoal.records.stubs import Stubs
from shoal.records.table import UNREAD, Table
from tests.identity.plain_names import resolve

QUESTION = Question(100, 200)
GAPS_S = 0.001, 0.3, 0.45, 0.7, 2


def by_the_rules(messages, aliases, question, retain_s, since):
    """The rows that count, and how many messages in the range counted before it."""
    known = {}
    for alias in aliases:
        if alias.ts >= since - retain_s:
            known.setdefault(alias.user, []).append((alias.ts, alias.same_as))
    copies = {}

    def spoke(name):
        return [m.ts for m in messages if m.user == name and since <= m.ts < question.end]

    for m in messages:
        if since <= m.ts < question.end:
            person = resolve(m.user, m.ts, known, retain_s, question.end, since, spoke)
            copies.setdefault((person, m.id, m.room, m.text.lower()), []).append((m.ts, m.room, m.text, m.user))
    chosen = [(*key[:2], *min(found)) for key, found in copies.items() if min(found)[0] >= question.start]
    earlier = sum(min(found)[0] < question.start <= max(found)[0] for found in copies.values())
    return sorted(row for row in chosen if question.rooms is None or row[3] in question.rooms), earlier


def count(messages, aliases, seats=1, question=QUESTION, retain_s=1000, since=QUESTION.start, clocks=(), elsewhere=()):
    def work(team):
        mine = [m for m in messages if team.seat_of(stable_hash(m.user)) == team.seat]
        stubs = Stubs.of([encode(m) for m in mine if m.ts < question.start - 10])
        nearby = Nearby(
            since, question.end + (100 if clocks else 0), [stubs], from_errors({"relay": clocks}), elsewhere
        )
        mine = [encode(m) for m in mine if m.ts >= question.start - 10]
        my_aliases = [a for a in aliases if team.seat_of(stable_hash(a.user)) == team.seat]
        result = counted([Table.of(mine[part::3]) for part in range(3)], my_aliases, question, retain_s, team, nearby)
        assert all(team.seat_of(stable_hash(founding_name(name))) == team.seat for name in result.table.names)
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
def test_any_split_counts_what_the_rules_say(seed, since, monkeypatch):
    monkeypatch.setattr(chains, "LEAST_ROUNDS", 1 + seed % 3)
    monkeypatch.setattr(chains, "MOST_AT_ROOT", [0, 10, 1000, 1000][seed % 4])
    draw = random.Random(seed)
    names = [f"n{i}" for i in range(draw.choice([3, 8, 30]))]
    times = [float(t) for t in draw.sample(range(40, 220, 10), draw.choice([1, 2, 12]))]
    times += [t + gap for t in times[:2] for gap in (0.25, 0.5, 0.75, 1.25) if seed % 5 < 2]
    aliases = [Alias(draw.choice(names), draw.choice(times), draw.choice(names)) for _ in range(draw.randrange(60))]
    aliases += [Alias(name, draw.choice(times), name) for name in draw.choices(names, k=draw.choice([0, 5, 20]))]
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
        assert sum(part.messages for part in parts) == len(expected)
        assert sum(part.users for part in parts) == len({row[0] for row in expected})
        assert sum(part.counted_earlier for part in parts) == earlier
        other_names = sorted((name, *others) for part in parts for name, others in part.other_names.items())
        summaries.add((sum(part.fingerprint for part in parts) % 2**64, *other_names))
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


def until(name, second):
    return f"{name} (until 1970-01-01T00:{second // 60:02}:{second % 60:02}Z)"


def by(relay, aliases, error=0):
    """To `count`, the one that is called "relay" has the wrong clock."""
    return [ReportedAlias(each.user, each.ts + error, each.same_as, f"{relay}\0") for each in aliases]


NAMING = pytest.mark.parametrize("by", [by, lambda *each: plain(by(*each))], ids=["named", "unnamed"])


def renames(ts, old, new):
    return [Alias(new, float(ts), old), Alias(old, float(ts), old)]


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize(
    ("aliases", "speakers", "people"),
    [
        pytest.param([Alias("a", 120.0, "a")], "a a a", [until("a", 120), "a", "a"], id="a new holder"),
        pytest.param(
            renames(120, "a", "b") + renames(160, "b", "c"), "a b c", [until("a", 120)] * 3, id="a chain stays whole"
        ),
        pytest.param(renames(120, "a", "b"), "b a b", ["b", "a", until("a", 120)], id="held no longer"),
        pytest.param(
            renames(120, "a", "b") + renames(120, "b", "a"),
            "a b a",
            [until("a", 120), until("a", 120), until("b", 120)],
            id="a swap",
        ),
        pytest.param(
            renames(120, "a", "b") + renames(120.04, "a", "b") + renames(120.3, "a", "b"),
            "a b a",
            [until("a", 120), until("a", 120), "a"],
            id="one rename by three clocks",
        ),
        pytest.param(renames(120, "a", "b") + renames(160, "b", "a"), "a b a", ["a"] * 3, id="there and back"),
        pytest.param(
            [*renames(120, "a", "b"), Alias("a", 160.0, "b")],
            "a a a",
            ["a", until("a", 160), "a"],
            id="taken back from another holder",
        ),
        pytest.param([Alias("a", 200.0, "a")], "a a a", ["a"] * 3, id="freed after the range"),
    ],
)
def test_freeing_a_name_starts_a_new_person(aliases, speakers, people, seats):
    messages = [said(name, 110.0 + 35 * turn, id=str(turn)) for turn, name in enumerate(speakers.split())]
    assert [row[0] for row in sorted(rows(count(messages, aliases, seats)), key=lambda row: row[1])] == people


def who_spoke(aliases, speeches, seats, since=QUESTION.start):
    """For speeches such as "a110 c130": a letter for each one's person, in order of first appearance."""
    messages = [said(each[0], float(each[1:]), str(turn)) for turn, each in enumerate(speeches.split())]
    people = [row[0] for row in sorted(rows(count(messages, aliases, seats, since=since)), key=lambda row: row[1])]
    return "".join("PQRS"[list(dict.fromkeys(people)).index(person)] for person in people)


def path(names, start, gap):
    steps = enumerate(itertools.pairwise(names))
    return [alias for step, (old, new) in steps for alias in renames(start + step * gap, old, new)]


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize("other_clock", [0, 0.04, 0.4, 0.9])
@pytest.mark.parametrize(
    ("names", "gap"),
    [
        *itertools.product(["abc", "abcd", "aba", "abac", "abab", "ababa", "abcab", "ababc"], (0, *GAPS_S)),
        *itertools.product(["abcbcd"], GAPS_S),  # at one instant, b would be given to two people
    ],
)
def test_quick_renames_keep_one_person(names, gap, other_clock, seats):
    aliases = path(names, 120, gap) + path(names, 120 + other_clock, gap)
    assert who_spoke(aliases, f"a110 {names[-1]}140", seats) == "PP"


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize(
    ("aliases", "speeches", "people"),
    [
        pytest.param(path("abc", 120, 0), "a110 b111 b130 c131", "PQPQ", id="b had a holder"),
        pytest.param(path("abc", 120, 0), "b95 a110 c131", "PQ", id="who spoke before the range"),
        pytest.param(path("abc", 120, 0), "a110 b130 c131", "PPQ", id="b has one afterwards"),
        pytest.param(path("abc", 120, 0) + renames(115, "d", "b"), "a110 d111 c131", "PQQ", id="who came silently"),
        pytest.param(path("abc", 120, 0) + renames(125, "b", "d"), "a110 c130 d131", "PQP", id="who left silently"),
        pytest.param(path("abc", 120, 0), "a110 b120 c131", "PPP", id="a word in passing"),
        pytest.param(path("abc", 120, 0) + path("dbe", 125, 0), "a110 d111 c130 e131", "PQPQ", id="one name in turn"),
        pytest.param([*path("abc", 120, 0), Alias("b", 112.0, "b")], "b105 a115 c130", "PQQ", id="its holder had left"),
        pytest.param(path("ababa", 120, 0.3), "a110 a130 b131", "PPQ", id="a name is free after quick renames"),
        pytest.param(
            [*renames(120, "b", "c"), *renames(120.2, "a", "b"), *renames(120.3, "b", "c"), *renames(120.5, "a", "b")],
            "a110 b111 b130 c131",
            "PQPQ",
            id="taken at once, by two clocks",
        ),
    ],
)
def test_a_name_that_changes_hands_at_once_parts_two_people(aliases, speeches, people, seats):
    assert who_spoke(aliases, speeches, seats, since=90) == people


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize("other_clock", [0, 0.04, 0.4])
def test_newcomers_who_leave_one_name_within_a_second_stay_apart(other_clock, seats):
    turns = itertools.product(enumerate("abc"), (0, other_clock))
    aliases = [alias for (turn, name), error in turns for alias in renames(120 + 0.3 * turn + error, "g", name)]
    assert who_spoke(aliases, "g110 a130 b131 c132 g133", seats) == "PPQRS"


@pytest.mark.parametrize("frees", [False, True])
def test_a_rename_within_a_second_over_the_cap_leaves_the_sample_the_same_on_any_split(frees):
    messages = [said("ab"[n >= 60], 150 + n / 120, str(n), text=f"line {n} " + "word " * 20) for n in range(120)]
    messages += [said("b", 150.6, str(n), text=messages[n].text) for n in range(50, 60)]  # copies under the new name
    aliases = [Alias("b", 150.5, "a"), *[Alias("a", 150.5, "a")] * frees]

    def sample(seats):
        tables = [part.table for part in count(messages, aliases, seats)]
        return sorted(t.message(row).id for t in tables for row in range(len(t)) if t.text[row] != UNREAD)

    assert 20 < len(sample(1)) < 35  # one person's 4,096 bytes, not two names'
    assert all(sample(seats) == sample(1) for seats in (2, 3, 5, 12))


def test_nobody_can_speak_under_a_former_holders_name():
    typed = until("Carol", 120)
    assert as_shown(typed, False) == until("carol", 120) != fold(typed) == founding_name(fold(typed))


LONG = "claim your free lantern tokens before midnight"
ALIKE = [
    ("send 50 today", "send 500 today"),
    ("send $50", "send €50"),
    ("dial 12 34", "dial 123 4"),
    ("at bank.example", "at b\u0430nk.example"),
    ("at s.example/Ab", "at s.example/ab"),
    ("at s.example/go?to=a", "at s.example/go?to=b"),
    ("?", "!"),
    ("word " * 300 + "one", "word " * 300 + "two"),
]


@pytest.mark.parametrize(
    ("sightings", "clocks", "counting"),
    [
        pytest.param([(150, "#a", "hi"), (150, "#b", "hi")], (), [0, 1], id="ids for each room"),
        pytest.param([(110, "#a", "hi"), (150, "#a", "bye")], (), [0, 1], id="ids that restart"),
        pytest.param([(90, "#a", "hi"), (150, "#a", "bye")], (), [1], id="and across the range's start"),
        pytest.param([(150, "#a", "buy a"), (150, "#a", "buy b")], (), [0, 1], id="one id on everything"),
        *(
            pytest.param([(110, "#a", one), (150, "#a", other)], (), [0, 1], id=f"alike: {one[:20]}")
            for one, other in ALIKE
        ),
        pytest.param([(150, "#a", "see boook.com"), (150, "#a", "see book.com")], (), [0, 1], id="alike at once"),
        pytest.param([(150, "#a", "**Win** now"), (150.1, "#a", "<b>win</b> now")], (), [0], id="restyled"),
        pytest.param([(110, "#a", "\x0304Hi\x03  there "), (150, "#a", "hi there")], (), [0], id="colour, later"),
        pytest.param([(110, "#a", "**win** now"), (150, "#a", "win now")], (-40,), [1], id="slow and restyled"),
        pytest.param([(110, "#a", "f r e e  c o i n s"), (150, "#a", "f r e e c o i n s")], (), [0], id="spaced out"),
        pytest.param([(110, "#a", "it is 10\u00b2"), (150, "#a", "it is 102")], (), [0, 1], id="a power"),
        pytest.param([(110, "#a", "free"), (150, "#a", "\uff46\uff52\uff45\uff45")], (), [0, 1], id="wide letters"),
        pytest.param([(150, "#a", "a s.example/Ab"), (150, "#a", "a s.example/ab")], (), [0, 1], id="paths at once"),
        pytest.param(
            [(150, "#a", LONG.title()), (150.1, "#a", LONG), (150.2, "#a", LONG[:9])], (), [0], id="cut in another case"
        ),
        pytest.param(
            [(150, "#a", "*claim* your"), (150.1, "#a", LONG[:10]), (150.2, "#a", LONG)], (), [2], id="cut and restyled"
        ),
        pytest.param(
            [(150, "#a", "buy"), (150.1, "#a", "buy this"), (150.2, "#a", "buy that")], (), [1, 2], id="starts two"
        ),
        pytest.param([(110, "#a", "claim"), (150, "#a", LONG)], (), [0, 1], id="an edit that adds"),
        pytest.param([(150.04, "#a", "hi"), (150, "#a", "hi")], (), [1], id="jitter"),
        pytest.param([(150, "#a", "\x0304,01hi\x03 there"), (150.1, "#a", "hi there")], (), [0], id="colour"),
        pytest.param([(150, "#a", LONG[:19]), (150.1, "#a", LONG)], (), [1], id="cut in a word"),
        pytest.param([(150, "#a", LONG[:9] + "…"), (150, "#a", LONG[:22]), (150, "#a", LONG)], (), [2], id="two cuts"),
        pytest.param([(150, "#a", LONG[:19]), (150, "#a", "\x0304" + LONG)], (), [1], id="cut and stripped"),
        pytest.param([(99.9, "#a", LONG[:19]), (100.1, "#a", LONG)], (), [1], id="cut before the start"),
        pytest.param([(199.9, "#a", LONG[:19]), (200.1, "#a", LONG)], (1000,), [], id="cut before the end"),
        pytest.param([(110, "#a", "hi"), (150, "#a", "hi")], (), [0], id="a clock that nobody outvotes"),
        pytest.param([(110, "#a", "hi"), (150, "#a", "hi")], (40,), [0], id="a fast clock"),
        pytest.param([(110, "#a", "hi"), (150.3, "#a", "hi"), (150.2, "#a", "hi")], (-40,), [2], id="a slow clock"),
        pytest.param([(80, "#a", "hi"), (120, "#a", "hi")], (-40,), [1], id="slow, out of the range"),
        pytest.param([(180, "#a", "hi"), (220, "#a", "hi")], (-40,), [], id="slow, into the range"),
        pytest.param([(110, "#a", LONG[:19]), (150, "#a", LONG)], (-40,), [1], id="slow and cut"),
    ],
)
def test_copies_count_once_and_other_messages_under_their_id_count_too(sightings, clocks, counting):
    messages = [said("a", float(ts), room=room, text=text) for ts, room, text in sightings]
    for order in messages, messages[::-1]:
        found = [row[2:5] for row in rows(count(order, [], since=50, clocks=clocks))]
        assert found == sorted(sightings[place] for place in counting)


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize("error", [-25, 25])
@pytest.mark.parametrize("renames_too", [False, True])
@NAMING
def test_a_wrong_clock_moves_no_message_across_a_rename(seats, error, renames_too, by):
    messages = [said("a", 140.0, "1"), said("b", 160.0, "2"), said("a", 165.0, "3")]
    copies = [said(each.user, each.ts + error, each.id) for each in messages]
    aliases = renames(150, "a", "b") + by("relay", renames(150, "a", "b"), error) * renames_too
    found = sorted(row[:3] for row in rows(count(messages + copies, aliases, seats, clocks=[error])))
    assert found == [("a", "3", 165), (until("a", 150), "1", 140), (until("a", 150), "2", 160)]


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize("lag", [0.5, 1, 1.9])
def test_a_line_just_before_a_rename_is_one_message_by_one_person(seats, lag):
    messages = [said("a", 150.0), said("a", 150.0 + lag), said("b", 170.0, "n")]
    found = rows(count(messages, renames(150.2, "a", "b") + renames(150.2 + lag, "a", "b"), seats))
    assert [row[:3] for row in found] == [
        (until("a", 150).replace("Z", ".200000Z"), *e) for e in (("m", 150), ("n", 170))
    ]


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize("stamps", [(120, 121), (120, 121, 122), (120, 121.5)])
def test_one_rename_in_different_whole_seconds_keeps_one_person(stamps, seats):
    aliases = [alias for ts in stamps for alias in renames(ts, "a", "b")]
    assert who_spoke(aliases, "a110 b130 a131", seats) == "PPQ"


@NAMING
def test_a_slow_clock_gives_nobody_the_messages_of_a_names_last_holder(by):
    true = renames(150, "a", "b") + renames(155, "x", "a")
    aliases = true + by("relay", true, -25)
    messages = [said(name, float(ts), name + str(ts)) for name, ts in (("a", 140), ("x", 141), ("b", 160), ("a", 161))]
    people = {row[1]: row[0] for row in rows(count(messages, aliases, clocks=[-25]))}
    assert people["a140"] == people["b160"] != people["x141"] == people["a161"]


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize("error", [-20, 20])
def test_a_wrong_clock_drops_no_rename_that_really_happened_again(seats, error):
    away = renames(110, "a", "b") + renames(115, "b", "a") + renames(130, "a", "b")
    guests = [Alias("g", 105.0, "x"), Alias("g", 110.0, "g"), Alias("g", 120.0, "y"), Alias("g", 130.0, "g")]
    messages = [said(name, float(ts), name + str(ts)) for name, ts in (("a", 105), ("b", 140), ("g", 115), ("g", 140))]
    assert rows(count(messages, away + guests, seats, clocks=[error])) == rows(count(messages, away + guests, seats))


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize(
    ("first", "given_at"), [((199.9, LONG[:19]), 200.0), ((199.9, LONG[:19]), 200.1), ((195.3, LONG), 200.1)]
)
def test_a_copy_gives_way_to_one_under_a_name_that_is_given_just_after_the_range(first, given_at, seats):
    messages = [said("u", first[0], text=first[1]), said("guest", 200.3, text=LONG), said("guest", 150.0, "n")]
    aliases = [Alias("guest", 140.0, "guest"), *renames(given_at, "u", "guest")]
    assert [row[:2] for row in rows(count(messages, aliases, seats, clocks=[-5]))] == [("guest", "n")]


@NAMING
def test_a_far_clocks_rename_splits_nobody(by):
    aliases, messages = (
        renames(20_150, "a", "b") + by("relay", renames(150, "a", "b")),
        [said("a", 140.0, "1"), said("a", 160.0)],
    )
    found = rows(count(messages, aliases, clocks=[-20_000], elsewhere=((20_100, 20_200),)))
    assert [row[0] for row in found] == ["a", "a"]


@pytest.mark.parametrize("is_named", [True, False])
def test_hundreds_of_lagging_relays_cost_no_more_than_a_few(is_named):
    lags = 4 if is_named else 7
    late = [alias for n in range(200) for alias in by(f"r{n}", renames(125 + n % lags, f"a{n}", f"b{n}"))]
    aliases = [alias for n in range(200) for alias in renames(120, f"a{n}", f"b{n}")] + (
        late if is_named else plain(late)
    )
    messages = [said(f"b{n}", ts, str(id)) for n in range(200) for id in range(10) for ts in (150.0, 157.0)]
    clocks = tuple(WrongClock(f"r{n}", 3 + n % 4, 8 + n % 5) for n in range(600))
    began, nearby = time.process_time(), Nearby(100, 200, clocks=clocks)
    people = counted([Table.of(list(map(encode, messages)))], aliases, QUESTION, 1000, Team.solo(), nearby)
    assert set(people.table.names) == {until(f"a{n}", 120) for n in range(200)}
    assert time.process_time() - began < 10  # going through all for each alias takes minutes


def test_one_relays_late_copy_goes_to_the_speaker_though_no_clock_is_known_to_be_wrong():
    seen = {"r1": said("a", 145.0), "r2": said("a", 145.0), "r3": said("a", 155.0)}
    nearby = Nearby(100, 200, stamps=[Stamp(stamp_key(m), relay, m.ts, stable_hash("a")) for relay, m in seen.items()])
    table = Table.of(list(map(encode, seen.values())))
    assert counted([table], renames(150, "a", "b"), QUESTION, 1000, Team.solo(), nearby).messages == 1


def test_stacked_marks_are_compared_in_linear_time():
    marks = "a" + "\u0301" * 65_000 + "\u0316" * 65_000
    began = time.process_time()
    (part,) = count([said("a", 110.0 + 10 * n, text=f"take {n} {marks}") for n in range(4)], [])
    assert part.messages == 4
    assert time.process_time() - began < 5  # normalising one of them takes 13 s


def test_copies_under_two_names_count_once_and_both_names_are_known():
    parts = count([said("guest"), said("alice"), said("bob")], [Alias("guest", 100.0, "alice")], seats=4)
    assert sum(part.messages for part in parts) == sum(part.users for part in parts) == 2
    assert [part.other_names for part in parts if part.other_names] == [{"alice": ["guest"]}]


@pytest.mark.parametrize("seats", [1, 4])
def test_an_earlier_name_is_known_only_if_a_copy_under_it_prevailed(seats):
    messages = [said("guest", 80.0), said("idle", 80.0, id="old"), said("alice"), said("alice", id="new")]
    parts = count(messages, [Alias("guest", 60.0, "alice"), Alias("idle", 60.0, "alice")], seats, since=50)
    assert [row[:2] for row in rows(parts)] == [("alice", "new")]
    assert [part.other_names for part in parts if part.other_names] == [{"alice": ["guest"]}]


@pytest.mark.parametrize("loop", [False, True])
@pytest.mark.parametrize(("most_at_root", "most_exchanges"), [(20_000, 9), (0, 4 * math.log2(3000))])
def test_a_long_chain_takes_few_exchanges(loop, most_at_root, most_exchanges, monkeypatch):
    length = 3000
    aliases = [Alias(f"n{i}", 100.0, f"n{(i + 1) % length if loop else i + 1}") for i in range(length)]
    exchanges, exchange = [], AllToAll.exchange
    monkeypatch.setattr(chains, "MOST_AT_ROOT", most_at_root)
    monkeypatch.setattr(AllToAll, "exchange", lambda hops, *a: exchanges.append(hops._wire.seat) or exchange(hops, *a))
    assert [row[0] for row in rows(count([said("n7")], aliases, seats=3))] == ["n0" if loop else f"n{length}"]
    assert exchanges.count(0) - 2 < most_exchanges, "less those that move the messages and agree on the claims"


@pytest.mark.parametrize("links", range(4))
def test_names_and_clocks_take_one_round_more_than_the_longest_chain(links, monkeypatch):
    rounds, exchange = [], AllToAll.exchange
    monkeypatch.setattr(AllToAll, "agree", None)
    monkeypatch.setattr(AllToAll, "exchange", lambda hops, *a: rounds.append(hops._wire.seat) or exchange(hops, *a))
    aliases = [Alias(f"n{i + 1}", 100.0, f"n{i}") for i in range(links)]
    assert [row[0] for row in rows(count([said(f"n{links}")], aliases, seats=5))] == ["n0"]
    assert rounds.count(0) == links + 1


@pytest.mark.parametrize(("links", "rounds"), [(1, 3), (2, 3), (3, 4)])
def test_no_seat_gives_its_word_while_many_walks_are_expected(links, rounds, monkeypatch):
    exchanges, exchange, words = [], AllToAll.exchange, []
    monkeypatch.setattr(AllToAll, "exchange", lambda hops, *a: exchanges.append(hops._wire.seat) or exchange(hops, *a))
    monkeypatch.setattr("shoal.identity.people._all_claims", lambda p: words.append(len(exchanges)) or _all_claims(p))
    guests = [Alias(f"guest{n}", 100.0, f"user{n}") for n in range(2 * chains.MANY_WALKS)]
    aliases = guests + [Alias(f"n{i + 1}", 100.0, f"n{i}") for i in range(links)]
    found = rows(count([said(f"n{links}"), *(said(each.user) for each in guests)], aliases, seats=5))
    assert [row[0] for row in found] == sorted(["n0", *(each.same_as for each in guests)])
    assert exchanges.count(0) == rounds
    assert min(words) >= 2 * 5, "a seat gave its word in the second round"


def test_the_fingerprint_follows_what_counts():
    def fingerprint(messages, aliases=()):
        return count(messages, aliases)[0].fingerprint

    changed = [[said("a")], [said("b")], [said("a", 151.0)], [said("a", id="n")], [said("a", room="#b")], []]
    assert len({fingerprint(messages) for messages in [*changed, [said("a", text="bye")]]}) == 7
    assert fingerprint([said("a"), said("a", 160.0), said("c", 300.0)]) == fingerprint([said("a")])
    lent = [Alias("b", 100.0, "a")]
    assert fingerprint([said("a")], lent) == fingerprint([said("a")])
    assert fingerprint([said("b")], lent) == fingerprint([said("a"), said("b")], lent) != fingerprint([said("a")])


def test_texts_under_one_id_are_told_apart_beyond_their_names_rate():
    words = list(map("".join, itertools.permutations("bcdghjkp", 3)))
    messages = [said("a", 150 + n / 1000, text=f"{words[n]} " + "flood " * 2000) for n in range(300)]
    (part,) = count(messages + messages[::7], [])
    assert (part.messages, UNREAD in part.table.text) == (300, True)
