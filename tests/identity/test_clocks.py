"""Measuring clocks, and the table that keeps the measurements."""

import random

import pytest
from msgspec.structs import replace

from shoal.collectives.threads import run_team
from shoal.identity.clock_table import Measured, changes, is_capped, merged, updated, with_room
from shoal.identity.clocks import FOREVER, KnownClocks, WrongClock, errors_in
from shoal.records.marks import mark_for
from shoal.records.record import Heard, Message, Stamp, stable_hash
from shoal.records.stamps import stamp_key
from shoal.refresh.work.hearing import RelayHearing, Relays
from tests.identity.scenes import Saved
from tests.support.scripted import sighting

LONG = "claim your free lantern tokens before midnight"


def old_key(each):
    """As releases up to 0.3.0 stamped a message."""
    return stable_hash("\0".join((each.user, each.id, each.room, each.text[:12])))


def found(sightings, seats=1, key=None, known=(), start=0):
    """From (message's number, relay, ts, text). With the `key` of their stamps, they are saved at level 4."""
    lines = [sighting("m", ts, f"u{n}", text, room="#a", relay=relay) for n, relay, ts, text in sightings]
    saved = Saved(lines, 4 if key else 5)
    own = [(Message(f"u{n}", "m", float(ts), "#a", text), relay) for n, relay, ts, text in sightings if key]
    saved.stamps = [Stamp(key(each), relay, each.ts, stable_hash(each.user)) for each, relay in own]
    return saved.count(start, start + 900, known, seats)[0].clocks


def errors_of(sightings, **options):
    return errors_in(found(sightings, **options), 0, 900)


@pytest.mark.parametrize(
    ("times", "errors"),
    [
        pytest.param("a100 b100.5 c40", {"c": [-60]}, id="slow"),
        pytest.param("a100 b100 c160", {"c": [60]}, id="fast"),
        pytest.param("a100 b100 c100 d40 e190", {"d": [-60], "e": [90]}, id="both"),
        pytest.param("a100 b101 c101.9", {}, id="jitter"),
        pytest.param("a100 b40 b40 b40.1", {}, id="sending again is no vote"),
        pytest.param("a100 b100 c40 d40", {}, id="a draw"),
        pytest.param("a100 b100 c40 c100", {}, id="said twice"),
        pytest.param("a100 b100 c5", {}, id="before the range"),
        pytest.param("a100 b100 c915", {}, id="after the range"),
    ],
)
def test_a_clock_is_wrong_only_against_a_majority(times, errors):
    sightings = [(n, each[0], float(each[1:]), "hi") for n in (1, 2) for each in times.split()]
    assert [errors_of(sightings, key=key, start=10) for key in (None, stamp_key, old_key)] == [errors] * 3
    assert errors_of(sightings[: len(sightings) // 2]) == {}, "one odd message blames nobody"


def test_a_relay_is_outvoted_though_a_node_of_another_release_stamped_its_copies():
    sightings = [(n, relay, ts, "hi") for n in (1, 2) for relay, ts in (("a", 100), ("b", 100), ("c", 40))]
    assert errors_of(sightings, key=lambda each: (old_key if each.ts == 40 else stamp_key)(each)) == {"c": [-60]}


def test_every_error_is_kept_however_the_messages_are_split():
    offsets = [(n, relay, error) for n in range(3, 200) for relay, error in {"a": 0, "b": 0, "c": 0, "d": n}.items()]
    sightings = [(n, relay, 500 + error, "hi") for n, relay, error in [*offsets, (3, "e", -20), (4, "e", -20)]]
    assert found(sightings) == found(sightings, seats=5)
    assert errors_of(sightings) == {"d": [3, 199], "e": [-20]}


@pytest.mark.parametrize(("late", "errors"), [(10, {}), (11, {"c": [5]})])
def test_a_relay_is_wrong_once_over_a_tenth_of_its_sightings_are_off(late, errors):
    sightings = [(n, relay, 20 + n + 5 * (relay == "c" and n < late), "hi") for n in range(100) for relay in "abc"]
    assert errors_of(sightings) == errors


@pytest.mark.parametrize("key", [None, stamp_key, old_key])
@pytest.mark.parametrize("alone", [LONG + " and more", LONG[:20], LONG[:-1] + "x"])
def test_a_relay_that_alone_sees_one_side_of_some_edits_is_not_blamed(alone, key):
    edits = [each for n in range(9) for each in ((n, "a", 100, LONG), (n, "b", 100, LONG), (n, "c", 130, alone))]
    assert found([*edits, (10, "a", 50, "hi"), (10, "c", 50, "hi")], seats=3, key=key) == ()


def test_a_relay_that_cuts_every_text_is_measured_all_the_same():
    cuts = [each for n in range(9) for each in ((n, "a", 100, LONG), (n, "b", 100, LONG), (n, "c", 70, LONG[:20]))]
    assert found(cuts, seats=3) == (WrongClock("c", -30, -30, 0, 900, alters=True, stands=True, is_taken_off=True),)


def test_edits_whose_right_copies_are_still_to_come_neither_widen_an_error_nor_show_altered_texts():
    plain = [(n, relay, ts, "hi") for n in (100, 101) for relay, ts in (("a", 500), ("b", 500), ("c", 470))]
    edits = [e for n in range(6, 50) for e in ((n, "a", 890, "hi"), (n, "b", 890, "hi"), (n, "c", 860 + n // 2, "hi?"))]
    assert found(plain + edits, seats=3) == found(plain)


@pytest.mark.parametrize("text", [LONG, LONG[:20]])
def test_one_message_is_enough_to_show_an_error_that_is_known_of_its_relay(text):
    once = [(1, "a", 500, LONG), (1, "b", 500, LONG), (1, "c", 440, text)]
    earlier = WrongClock("c", -60, -60, 0, 1, stands=True)
    assert errors_in(found(once, known=(earlier,)), 400, 500) == {"c": [-60]}
    others = replace(earlier, least=-90, most=-90), replace(earlier, relay="d")
    assert errors_in(found(once, known=others), 400, 500) == {}


def test_a_measurement_stands_until_the_relay_is_measured_again():
    def seen(ts, error):
        return [(n, relay, ts + error * (relay == "c"), "hi") for n in (1, 2) for relay in "abc"]

    wrong = found(seen(500, -60))
    silent = found([each for each in seen(1400, 0) if each[1] != "c"], known=wrong, start=900)
    mended = found(seen(2300, 0), known=silent, start=1800)
    errors = [[KnownClocks(each).error(mark_for("c"), ts) for ts in (1400, 2300)] for each in (wrong, silent, mended)]
    assert errors == [[-60, -60], [-60, -60], [-60, 0]]
    assert [(each.since, each.until) for each in changes(silent, mended)] == [(2250, FOREVER)]
    assert found(seen(500, -60), known=mended) == mended, "so a reissue of the first range changes nothing"


def test_late_records_take_back_a_blame_that_their_absence_caused():
    first = [(n, relay, ts, "hi") for n in range(5) for relay, ts in (("a", 100), ("x", 40), ("y", 40))]
    early = found(first)
    later = found(first + [(n, relay, 100, "hi") for n in range(5) for relay in "bcd"], known=early)
    assert (errors_in(early, 0, 900), errors_in(later, 0, 900)) == ({"a": [60]}, {"x": [-60], "y": [-60]})


def test_rounding_changes_no_table():
    stored = (WrongClock("c", -30, -30, 0, 900, stands=True),)
    again = updated(stored, {mark_for("c"): Measured(900, [WrongClock("c", -31, -30, 900, 1800)])}, 900, 1800, 900)
    assert (again, changes(stored, again)) == ((replace(stored[0], until=1800),), [])


def test_a_reissue_keeps_what_the_refreshes_that_overtook_it_measured():
    old, own, since = (WrongClock(relay, -40, -38, 0, 900) for relay in ("old", "own", "since"))
    ours, theirs = (replace(old, least=-50), own), (replace(old, until=1800), since)
    assert merged((old,), ours, theirs, 900) == (ours[0], replace(old, since=900, until=1800), own, since)


def test_lagging_relays_leave_room_for_a_slow_clock_and_the_cap_is_reported():
    wrong = [*(WrongClock(f"{n:0200}", 5, 9, 0, 900) for n in range(500)), WrongClock("slow", -9, -9, 0, 900)]
    table = updated((), {mark_for(each.relay): Measured(0, [each]) for each in wrong}, 0, 900, 900)
    assert (is_capped(table, 0, 900), is_capped(table, 1800, 2700)) == (True, False)
    assert len(table) < len(wrong)
    assert errors_in(table, 0, 900)["slow"] == [-9]


def test_a_month_of_lags_takes_the_room_of_a_few_days_and_leaves_the_last_day_exact():
    table, day = (), 86_400
    for start in range(0, 30 * day, 3600):
        lags = [WrongClock(f"r{(start // 450 + n) % 200}", 5, 9, start + 150, start + 300) for n in range(8)]
        slow = [WrongClock("slow", -9, -9, start + 150, start + 300)] * (start in (day, 29 * day))
        measured = {mark_for(each.relay): Measured(start, [each]) for each in lags + slow}
        table = with_room(updated(table, measured, start, start + 900, 900), start + 900)
    assert len(table) < 3 * 24 * 8
    assert (is_capped(table, 9 * day, 10 * day), is_capped(table, 29 * day, 30 * day)) == (True, False)
    assert [KnownClocks(table).error(mark_for("slow"), n * day + 200) for n in (1, 2, 29)] == [-9, 0, -9]
    assert updated(table, {mark_for("r1"): Measured(9 * day, [])}, 9 * day, 9 * day + 900, 900) == table


def test_any_team_lists_the_same_relays_when_there_are_too_many():
    def relays(team):
        (hearing := RelayHearing(heard[team.seat :: team.size], starts, team)).agree(True, all)
        return hearing.relays

    draw, starts = random.Random(1), [0, 150, 300]
    heard = [Heard(f"r{draw.randrange(9000)}", float(draw.choice(starts))) for _ in range(20_000)]
    alone, shared = (Relays.merged(run_team(seats, relays)) for seats in (1, 5))
    assert alone == shared
    assert alone.capped
    everywhere = set.intersection(*({each.relay for each in heard if each.ts == start} for start in starts))
    assert all(everywhere <= set(slot.heard) for slot in alone.covered(starts))
