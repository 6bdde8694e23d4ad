import random

import pytest

from shoal.collectives.threads import run_team
from shoal.identity import vote
from shoal.identity.clocks import WrongClock, adopted, carried_on, errors_in, gained, in_effect_gained
from shoal.records.record import Heard, Message, Stamp, encode, stable_hash
from shoal.records.stamps import stamp_key
from shoal.records.stubs import Stubs
from shoal.refresh.work.hearing import Relays, hear

LONG = "claim your free lantern tokens before midnight"


def old_key(each):
    return stable_hash("\0".join((each.user, each.id, each.room, each.text[:12])))


def found(sightings, seats=1, key=stamp_key, known=()):
    """From (message's number, relay, ts, text)."""

    def work(team):
        own = [
            (Message(f"u{n}", "m", float(ts), "", text), r) for n, r, ts, text in sightings if n % seats == team.seat
        ]
        stamps = [Stamp(key(each), relay, each.ts, stable_hash(each.user)) for each, relay in own]
        ballots = vote.ballots([Stubs.of([encode(each) for each, _ in own])], stamps, ((10, 900),))
        return vote.outvoted(hear([], ballots, [0], team).ballots, stamps, ((10, 900),), 0, team, known)

    return run_team(seats, work)[0]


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
        pytest.param("a100 b100 c5", {}, id="outside the span"),
    ],
)
def test_a_clock_is_wrong_only_against_a_majority(times, errors):
    sightings = [(n, each[0], float(each[1:]), "hi") for n in (1, 2) for each in times.split()]
    assert errors_of(sightings) == errors_of(sightings, key=old_key) == errors
    assert errors_of(sightings[: len(sightings) // 2]) == {}, "one odd message decides nothing"


def test_a_relay_is_outvoted_though_a_node_of_another_release_stamped_its_copies():
    sightings = [(n, relay, ts, "hi") for n in (1, 2) for relay, ts in (("a", 100), ("b", 100), ("c", 40))]
    assert errors_of(sightings, key=lambda each: (old_key if each.ts == 40 else stamp_key)(each)) == {"c": [-60]}


def test_every_error_is_kept_however_the_stamps_are_split():
    offsets = [(n, relay, error) for n in range(3, 200) for relay, error in {"a": 0, "b": 0, "c": 0, "d": n}.items()]
    sightings = [(n, relay, 500 + error, "hi") for n, relay, error in [*offsets, (3, "e", -20), (4, "e", -20)]]
    assert found(sightings) == found(sightings, seats=5)
    assert errors_of(sightings) == {"d": [3, 199], "e": [-20]}


@pytest.mark.parametrize("key", [stamp_key, old_key])
@pytest.mark.parametrize("alone", [LONG + " and more", LONG[:20], LONG[:-1] + "x"])
def test_a_relay_that_alone_sees_one_side_of_some_edits_is_not_outvoted(alone, key):
    edits = [each for n in range(9) for each in ((n, "a", 100, LONG), (n, "b", 100, LONG), (n, "c", 130, alone))]
    assert errors_of([*edits, (10, "a", 50, "hi"), (10, "c", 50, "hi")], seats=3, key=key) == {}


def test_a_relay_that_cuts_every_text_is_outvoted_all_the_same():
    cuts = [each for n in range(9) for each in ((n, "a", 100, LONG), (n, "b", 100, LONG), (n, "c", 70, LONG[:20]))]
    assert found(cuts, seats=3) == [WrongClock("c", -30, -30, 70, 71 + vote.LEAST_AHEAD_S, alters=True)]


def test_edits_whose_right_copies_are_still_to_come_neither_widen_an_error_nor_show_altered_texts():
    plain = [(n, relay, ts, "hi") for n in (100, 101) for relay, ts in (("a", 500), ("b", 500), ("c", 470))]
    edits = [e for n in range(6, 50) for e in ((n, "a", 890, "hi"), (n, "b", 890, "hi"), (n, "c", 860 + n // 2, "hi?"))]
    assert found(plain + edits, seats=3) == found(plain)


@pytest.mark.parametrize("text", [LONG, LONG[:20]])
def test_one_message_is_enough_to_show_an_error_that_is_known_of_its_relay(text):
    once = [(1, "a", 500, LONG), (1, "b", 500, LONG), (1, "c", 440, text)]
    earlier = WrongClock("c", -60, -60, 0, 5, alters=True)
    assert errors_of(once, known=(earlier,)) == {"c": [-60]}
    assert errors_of(once, known=(WrongClock("c", -90, -90, 0, 5, True), WrongClock("d", -60, -60, 0, 5, True))) == {}


def test_findings_only_grow_and_say_what_they_gained():
    known = (WrongClock("c", -31, -29, 100, 200),)
    assert adopted(known, [WrongClock("c", -30, -30, 120, 180)]) == (known, False)
    longer, _ = adopted(known, [WrongClock("c", -30, -30, 150, 300)])
    assert gained(known, longer) == [WrongClock("c", -31, -29, 200, 300)]
    wider, _ = adopted(known, [WrongClock("c", -33, -30, 150, 300)])
    assert gained(known, wider) == [WrongClock("c", -33, -29, 150, 300)]
    assert set(known) < set(wider)


def test_a_finding_that_widens_a_band_may_change_every_range_of_that_band():
    known = tuple(WrongClock(relay, 5, 9, 0, 900) for relay in "abcd")
    more, _ = adopted(known, [WrongClock("e", 9, 30, 9000, 9900)])
    assert not any(each.may_change(0, 900) for each in gained(known, more))
    assert any(each.may_change(0, 900) for each in in_effect_gained(known, more))


def test_lagging_relays_leave_room_for_a_slow_clock_and_the_cap_is_reported():
    known, is_capped = adopted((), [WrongClock(f"{n:0200}", 5, 9) for n in range(400)])
    assert is_capped
    assert adopted(known, [WrongClock("slow", -9, -9)]) == ((*known, WrongClock("slow", -9, -9)), False)


def test_any_team_lists_the_same_relays_when_there_are_too_many():
    draw, starts = random.Random(1), [0, 150, 300]
    heard = [Heard(f"r{draw.randrange(9000)}", float(draw.choice(starts))) for _ in range(20_000)]
    alone, shared = (
        Relays.merged(run_team(seats, lambda team: hear(heard[team.seat :: team.size], [], starts, team).relays))
        for seats in (1, 5)
    )
    assert alone == shared
    assert alone.capped
    everywhere = set.intersection(*({each.relay for each in heard if each.ts == start} for start in starts))
    assert all(everywhere <= set(slot.heard) for slot in alone.covered(starts))


def test_only_a_clock_that_was_wrong_at_the_last_vote_is_taken_to_be_wrong_still():
    mended, wrong = WrongClock("a", -9, -9, 0, 100), WrongClock("b", -9, -9, 0, 901)
    assert errors_in(carried_on((mended, wrong), 900), 1500, 1800) == {"b": [-9]}
