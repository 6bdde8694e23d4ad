"""Several relays' reports of one rename are one event, and a line beside it keeps its speaker."""

import pytest

import shoal
from shoal.identity.clocks import KnownClocks, WrongClock
from shoal.identity.repeats import standing
from shoal.records.record import Alias
from tests.identity.test_people import renames, said, until
from tests.identity.test_several_clocks import by, people
from tests.support.scripted import START, sighting

PEOPLE = 10


def chat(clocks, lines=(("old", -50), ("new", 100)), reporting=None):
    """Everybody renames once, and speaks so many seconds from then. `clocks` has what each relay makes of a time."""
    records = []
    for person in range(PEOPLE):
        ts, old = START + 200.8 + 10 * person, f"old{person}"
        for relay, clock in clocks.items():
            for name, at in lines:
                records.append(sighting(f"{at}", clock(ts + at), f"{name}{person}", f"w{person} at {at}", relay=relay))
            if relay in (reporting or clocks):
                records += [{"ts": clock(ts), "relay": relay, "user": n, "same_as": old} for n in (f"new{person}", old)]
    return records


def off_by(*errors):
    return {f"r{place}": lambda ts, error=error: ts + error for place, error in enumerate(errors)}


def counts(records):
    result = shoal.analyze(records)
    return result.messages / PEOPLE, result.users / PEOPLE


@pytest.mark.parametrize(
    "errors", [(-0.4, 0, 0, 0, -2.3), (-1.1, 0, 1.1), (-0.4, 0, 0, 0, 0.3, -2.3, -3.5), (0, 5), (0, 0, 9, 9), (0, 90)]
)
def test_a_rename_keeps_one_person_whatever_its_relays_clocks(errors):
    assert counts(chat(off_by(*errors))) == (2, 1)


def test_the_later_of_two_relays_frees_no_name_under_its_next_holder():
    assert counts(chat(off_by(0, 20), [("old", -50), ("new", 50), ("old", 10), ("old", 30)])) == (4, 2)


def test_a_gap_between_two_relays_blames_the_later_no_more_once_the_earlier_is_outvoted():
    clocks = WrongClock("right", 30, 30, against="slow"), WrongClock("slow", -30, -30)
    freeings = [Alias("g", 120.0, "g"), Alias("g", 150.0, "g")]
    aliases = by("other", freeings[:1]) + by("right", freeings[1:])
    assert standing(aliases, KnownClocks(clocks)) == freeings


@pytest.mark.parametrize(("relay", "at", "is_same"), [("b", 130, True), ("a", 130, False), ("b", 185, False)])
def test_a_relays_second_report_or_a_much_later_one_is_a_second_rename(relay, at, is_same):
    aliases = by("a", renames(120, "g", "x")) + by(relay, renames(at, "g", "x"))
    first, second = people([said("g", 110.0, "1"), said("x", 190.0, "2")], aliases)
    assert (first == second) == is_same


def test_a_name_that_was_freed_between_two_relays_reports_has_two_holders():
    aliases = by("a", [*renames(120, "g", "x"), Alias("x", 125.0, "x")]) + by("b", renames(130, "g", "x"))
    messages = [said("x", 122.0, "1"), said("g", 127.0, "2"), said("x", 140.0, "3")]
    assert people(messages, aliases) == [until("g", 120), until("g", 130), until("g", 130)]


def test_a_relay_that_writes_whole_seconds_leaves_a_last_line_with_its_speaker():
    assert counts(chat(off_by(0, 0, 0) | {"whole": int}, [("old", -0.6), ("new", 0.1), ("new", 50)])) == (3, 1)


def test_a_name_that_changes_hands_within_a_whole_second_still_parts_two_people():
    aliases = by("whole", renames(120, "b", "c") + renames(120, "a", "b"))
    aliases += by("exact", renames(120.2, "b", "c") + renames(120.8, "a", "b"))
    a, b, later_b, c = people([said(name, 105.0 + 10 * n, str(n)) for n, name in enumerate("abbc")], aliases)
    assert a == later_b != b == c


@pytest.mark.parametrize("errors", [(0, 0, 0, -30), (0, 0, 0, 30), (0, 30)])
def test_lines_keep_their_side_of_a_rename_that_only_a_wrong_clock_stamped(errors):
    lines = [("old", -50), ("old", -10), ("new", 10), ("new", 50), ("old", 20), ("old", 60)]
    assert counts(chat(off_by(*errors), lines, reporting=[f"r{len(errors) - 1}"])) == (6, 2)
    assert counts(chat(off_by(*errors), lines[:4], reporting=[f"r{len(errors) - 1}"])) == (4, 1)


def test_a_last_line_that_only_a_late_relay_saw_stays_with_its_speaker():
    line = sighting("last", START + 220, "old0", relay="r1")
    assert shoal.analyze([*chat(off_by(0, 30)), line]).users == PEOPLE


def test_a_last_line_that_a_renames_only_relay_missed_stays_with_its_speaker():
    line = sighting("last", START + 190, "old0", relay="r0")
    assert shoal.analyze([*chat(off_by(0, 0, 0, -30), reporting=["r3"]), line]).users == PEOPLE
