import itertools
from functools import reduce

import pytest

from shoal.refresh import delivery
from shoal.refresh.delivery import Vouched, VouchingSource


@pytest.mark.parametrize(
    ("vouched", "state", "gaps"),
    [
        (Vouched(((0, 200),)), "complete", ()),
        (Vouched(((0, 199.5),)), "behind", ((199.5, 200),)),
        (Vouched(((0, 50),)), "behind", ((100, 200),)),
        (Vouched(((0, 20), (120, 130), (140, 900))), "behind", ((100, 120), (130, 140))),
        (Vouched(((0, 20), (100, 200), (300, 400))), "complete", ()),
        (Vouched(((200, 900),)), "unknown", ()),
        (Vouched(late={20: (100, 110)}), "unknown", ()),
        (Vouched(((0, 900),), {19: (100, 110), 20: (190, 210), 21: (0, 100)}), "behind", ((190, 200),)),
    ],
)
def test_a_relay_is_complete_only_if_all_of_the_range_is_vouched_for_and_was_read(vouched, state, gaps):
    found = vouched.delivery("r", 100, 200, first_unread=20)
    assert (found.state, found.gaps) == (state, gaps)


def test_knowledge_joins_in_any_order():
    parts = [Vouched(((0, 5),), {1: (0, 10)}), Vouched(((5, 7), (9, 12))), Vouched(((10, 11),), {1: (20, 30)})]
    joined = [reduce(Vouched.joined, [*order, order[0]]) for order in itertools.permutations(parts)]
    assert joined == [Vouched(((0, 7), (9, 12)), {1: (0, 30)})] * 6


def test_what_is_forgotten_for_want_of_room_never_makes_a_relay_complete():
    spans = Vouched(tuple((10 * n, 10 * n + 9) for n in range(100))).joined(Vouched())
    found = spans.delivery("r", 0, 1000, 0)
    assert (len(spans.spans), len(found.gaps), found.gaps[0][0], found.gaps[-1][1]) == (32, 8, 0, 1000)
    late = Vouched(((0, 9e9),), {n: (n, n + 1) for n in range(1000)}).joined(Vouched())
    assert len(late.late) == delivery.MOST_LATE
    assert {late.delivery("r", n, n + 1, n).state for n in range(1000)} == {"behind"}


@pytest.mark.parametrize(
    ("since", "started", "ended_at", "state"),
    [(500, 30, -1, "complete"), (500, 15, -1, "behind"), (0, 30, -1, "behind"), (0, 15, 500, "complete")],
)
def test_a_stopped_source_counts_until_it_is_ended_or_another_takes_its_place(since, started, ended_at, state):
    old = VouchingSource(((0, 500),), 0, 500, started=10, heard_at=20, ended_at=ended_at)
    new = VouchingSource(((since, 900),), since, 900, started, heard_at=40)
    assert Vouched(sources={"old": old, "new": new}).delivery("r", 0, 900, 0).state == state


@pytest.mark.parametrize(
    ("logs", "state"),
    [("docks pier market", "behind"), ("room1 room2 room3", "behind"), ("docks.0131 pier.0131 docks.0201", "complete")],
)
def test_beside_other_feeds_a_new_one_takes_only_the_place_of_a_log_that_is_named_like_its_own(logs, state):
    stopped = VouchingSource(((0, 100),), 0, 100, started=10, heard_at=20)
    running = VouchingSource(((0, 900),), 0, 900, started=10, heard_at=40)
    new = VouchingSource(((800, 900),), 800, 900, started=30, heard_at=40)
    sources = {f"{log}-0a1b2c3d": each for log, each in zip(logs.split(), (stopped, running, new), strict=True)}
    assert Vouched(sources=sources).delivery("r", 0, 900, 0).state == state
