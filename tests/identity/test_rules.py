"""Small scenes beside three right relays. Each says what really happened, and that is what must be counted."""

import random

import pytest

import shoal
from tests.identity.scenes import Saved, listed
from tests.identity.test_on_cluster import rename
from tests.support.scripted import END, START, sighting

LONG, AT = "claim your free lantern tokens before midnight", START + 400
CUT, EDIT = LONG[:19], LONG + " and more"
ERRORS = {"slow": -40, "fast": 40}


def background(errors=ERRORS):
    """Talk of others, all short and whole, in which the wrong clocks show."""
    times = {"a": 0, "b": 0, "c": 0, **errors}
    return [sighting(n, START + 50 + 20 * n + e, "talker", "hi", relay=r) for n in range(40) for r, e in times.items()]


@pytest.mark.parametrize("seats", [1, 3])
@pytest.mark.parametrize(
    ("seen", "truth"),
    [
        pytest.param([("slow", -40, CUT), ("a", 0, LONG)], [(0, LONG)], id="a slow relay cuts just once"),
        pytest.param([("a", 0, CUT), ("fast", 40, LONG)], [(0, LONG)], id="only a fast relay has it whole"),
        pytest.param([("slow", -40, LONG), ("a", 0, CUT)], [(0, LONG)], id="only a slow relay has it whole"),
        pytest.param([("slow", -40, CUT), ("fast", 40, LONG)], [(0, LONG)], id="only wrong relays saw it"),
        pytest.param([("a", 0, LONG), ("b", 40, LONG)], [(0, LONG)], id="a lag equals another's slowness"),
        pytest.param([("a", 0, LONG), ("b", 0, LONG), ("new", -70, LONG)], [(0, LONG)], id="a tiny slow relay"),
        pytest.param([("a", 0, LONG), ("b", 0, LONG), ("new", -70, CUT)], [(0, LONG)], id="which cuts"),
        pytest.param(
            [("a", 0, LONG), ("b", 0, LONG[:25]), ("slow", -40, CUT)], [(0, LONG)], id="two relays cut, one is slow"
        ),
        pytest.param(
            [("a", 0, LONG), ("slow", -40, f"*{LONG}*"), ("fast", 40, f"_{LONG}_")], [(0, LONG)], id="two restyle"
        ),
        pytest.param([("slow", -40, CUT), ("a", 0, f"*{LONG}*")], [(0, f"*{LONG}*")], id="one cuts, one restyles"),
        pytest.param([("a", 0, LONG), ("b", 40, EDIT)], [(0, LONG), (40, EDIT)], id="right relays share out an edit"),
        pytest.param(
            [("slow", -40, LONG), ("slow", -30, EDIT), ("a", 10, EDIT)],
            [(0, LONG), (10, EDIT)],
            id="a wrong relay saw both texts",
        ),
        pytest.param(
            [("slow", -40, LONG), ("a", 70, EDIT)], [(0, LONG), (70, EDIT)], id="its error is not the edit's gap"
        ),
        pytest.param(
            [("a", 0, LONG), ("a", 40, EDIT), ("slow", -40, CUT), ("slow", 0, CUT)],
            [(0, LONG), (40, EDIT)],
            id="a text and its edit are cut alike",
        ),
        pytest.param(
            [("a", 0, "it is 10\u00b2"), ("new", 10, "it is 102")],
            [(0, "it is 10\u00b2"), (10, "it is 102")],
            id="no relay restyles a digit",
        ),
    ],
)
def test_each_message_counts_once_with_its_whole_text(seen, truth, seats):
    lines = [sighting("m", AT + at, "ann", text, relay=relay) for relay, at, text in seen]
    counted = listed(Saved(background() + lines).count(START, END, seats=seats))
    assert sorted((ts - AT, text) for id, text, ts, _ in counted if id == "m") == truth


@pytest.mark.parametrize("edge", range(-45, 50, 10))
def test_ranges_that_meet_between_a_messages_copies_count_it_once(edge):
    seen = [("slow", -40, LONG), ("a", 0, CUT), ("b", 0.5, CUT), ("fast", 40, CUT)]
    saved = Saved(background() + [sighting("m", AT + at, "ann", text, relay=relay) for relay, at, text in seen])
    clocks, ranges = saved.clocks([START]), [(START, AT + edge), (AT + edge, END)]
    counted = [each for some in ranges for each in listed(saved.count(*some, clocks, measures=False))]
    assert [each for each in counted if each[0] == "m"] == [("m", LONG, AT, "ann")]


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize("freed_at", [0.05, 0.1, -1.5])
def test_a_name_that_is_freed_between_two_copies_splits_no_message(freed_at, seats):
    aliases = [
        {"ts": ts, "relay": relay, "user": "guest", "same_as": to}
        for relay in "abc"
        for ts, to in ((START, "ann"), (AT + freed_at, "guest"))
    ]
    lines = [sighting("m", AT + at, user, relay=r) for r, user, at in (("a", "ann", 0), ("c", "guest", 0.1))]
    lines.append(sighting("n", AT + 0.5, "guest", "I am new here", relay="c"))
    counted = listed(Saved(aliases + lines).count(START, END, seats=seats))
    assert [(id, person) for id, *_, person in counted] == [("m", "ann"), ("n", "guest")]


@pytest.mark.parametrize("seats", [1, 5])
def test_two_who_swap_names_between_copies_lose_no_message(seats):
    aliases = [each | {"relay": "a"} for each in (*rename(AT, "ann", "bob"), *rename(AT, "bob", "ann"))]
    lines = [sighting("m", AT + 0.5, user, relay=relay) for relay, user in (("a", "ann"), ("b", "bob"))]
    assert len(listed(Saved(aliases + lines).count(START, END, seats=seats))) == 1


def test_relays_that_find_no_room_in_the_table_still_have_their_cut_copies_counted_once():
    relays, lines = [f"{n:0200}" for n in range(600)], []
    for n, relay in enumerate(relays):
        said = sighting(n, START + 100 + n, f"user{n}", LONG)
        lines += [
            *(said | {"relay": each} for each in "abc"),
            said | {"relay": relay, "ts": said["ts"] - 30, "text": CUT},
        ]
    result = shoal.analyze(lines)
    assert (result.messages, result.coverage.clocks_capped) == (len(relays), True)


def test_a_cut_copy_from_a_relay_that_is_seconds_off_counts_once_though_nothing_else_shows_its_error():
    lines = [sighting(1, START + 160, "bob", LONG), sighting(1, START + 165, "bob", CUT, relay="r1")]
    lines += [sighting(2, START + 310 + at, "cy", relay=f"r{at}") for at in (0, 1)]
    result = shoal.analyze(lines)
    assert (result.messages, result.coverage.doubts.joined, result.coverage.wrong_clocks) == (2, 1, {})


@pytest.mark.parametrize("seed", range(20))
def test_a_copy_that_another_right_relay_stamps_late_never_gives_a_message_its_time(seed):
    """Small relays share so few messages that such lags are over a tenth of them."""
    draw, lines, truth = random.Random(seed), [], {}
    for n in range(draw.choice([10, 40, 200])):
        first, second = draw.sample("abcde", 2) if n % 2 else draw.sample("ab", 2)
        truth[str(n)] = ts = round(draw.uniform(START, END - 10), 3)
        lag = draw.uniform(2, 8) * (draw.random() < 0.3)
        lines += [sighting(n, ts, f"u{n}", relay=first), sighting(n, ts + lag, f"u{n}", relay=second)]
    assert {id: ts for id, _, ts, _ in listed(Saved(lines).count(START, END))} == truth
