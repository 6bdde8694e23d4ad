import itertools
from functools import reduce

import pytest
from msgspec.structs import replace

from shoal.refresh import delivery
from shoal.refresh.delivery import OverQuota, Vouched, VouchingSource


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
    assert Vouched(sources={"log.1-0a": old, "log.2-0b": new}).delivery("r", 0, 900, 0).state == state


def test_a_log_of_another_name_does_not_take_a_stopped_ones_place():
    old = VouchingSource(((0, 500),), 0, 500, started=10, heard_at=20)
    new = VouchingSource(((500, 900),), 500, 900, started=30, heard_at=40)
    assert Vouched(sources={"docks-0a": old, "pier-0b": new}).delivery("r", 0, 900, 0).state == "behind"


def test_a_stopped_source_outlasts_expiry_and_so_does_its_end():
    stopped, running = VouchingSource(((0, 100),), 0, 100), VouchingSource(((0, 900),), 0, 900)
    unaware = Vouched(sources={"docks": stopped, "pier": running}).since(500, 0)
    assert unaware.delivery("r", 600, 900, 0).state == "behind"
    ended = unaware.joined(Vouched(sources={"docks": VouchingSource((), 100, 100, ended_at=100)})).since(500, 0)
    assert ended.joined(unaware).delivery("r", 600, 900, 0).state == "complete"


def test_months_of_daily_logs_leave_few_sources_behind_and_bring_back_none_that_was_ended():
    days, retired = range(0, 20_000, 100), VouchingSource((), 0, 0)
    known = Vouched(sources={"retired-0b": replace(retired, ended_at=0)})
    for day in days:
        source = VouchingSource(((day, day + 100),), day, day + 100, started=day, heard_at=day + 99)
        known = known.joined(Vouched(sources={f"log.{day}-0a": source})).since(day - 100, 0)
    assert len(known.sources) <= delivery.MOST_ENDED + 2
    known = known.joined(Vouched(sources={"retired-0b": retired}))  # as each start of a restored node recalls it
    assert known.delivery("r", days[-1], days[-1] + 100, 0).state == "complete"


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


def rejected(slot, run, lines):
    return Vouched(over_quota={slot: OverQuota((slot * 50, slot * 50 + 50), {run: lines})})


def test_rejected_lines_are_counted_once_in_any_order_and_their_relay_is_not_complete():
    parts = [Vouched(((0, 900),)), rejected(2, "a", 5), rejected(2, "a", 7), rejected(2, "b", 1), rejected(4, "a", 9)]
    for order in itertools.permutations(parts):
        found = reduce(Vouched.joined, [*order, order[0]]).delivery("r", 100, 200, first_unread=20)
        assert (found.state, found.gaps, found.over_quota) == ("behind", ((100, 150),), 8)


def test_old_slots_keep_the_totals_of_their_rejected_lines(monkeypatch):
    monkeypatch.setattr(delivery, "MOST_COUNTERS", 2)
    parts = [rejected(slot, run, 10) for slot in (2, 3) for run in "ab"]
    known = reduce(Vouched.joined, parts + parts)
    assert sum(len(each.counters) for each in known.over_quota.values()) == 2
    assert known.delivery("r", 100, 200, first_unread=20).over_quota == 40
