"""With only two relays nobody can say whose clock is wrong, but the gap between them still shows the copies."""

import random

import pytest

import shoal
from shoal.identity.clocks import KnownClocks, WrongClock
from shoal.records.marks import mark_for
from tests.identity.test_far_clocks import newest
from tests.support.cluster import rig, shoal_json, wait_for
from tests.support.scripted import END, START, sighting


def chat(error, cut_at, messages=60, apart_s=5.0):
    """Every fifth message is edited just the error later. Also returns each message's id and whole text."""
    lines, truth = [], set()
    for n in range(messages):
        said = sighting(f"m{n}", START + 100 + apart_s * n, f"user{n}", f"w{n} says" + " something long" * (n % 3))
        edit = said | {"ts": said["ts"] + abs(error), "text": f"w{n} meant another thing"}
        for each in [said] if n % 5 else [said, edit]:
            truth.add((each["id"], each["text"]))
            lines.append(each | {"relay": "a"})
            lines.append(each | {"relay": "b", "ts": each["ts"] + error, "text": each["text"][:cut_at]})
    return lines, truth


@pytest.mark.parametrize("error", [-30, -3, 3, 30])
@pytest.mark.parametrize("cut_at", [6, 14])
def test_cut_copies_count_once(error, cut_at):
    lines, truth = chat(error, cut_at)
    result = shoal.analyze(lines)
    assert (result.messages, result.coverage.wrong_clocks) == (len(truth), {})


@pytest.mark.parametrize("error", [-30, 30])
def test_a_cut_copy_that_lands_beside_an_edit_does_not_join_it_to_the_first_text(error):
    lines, truth = chat(error, 14)
    said = sighting("x", START + 300, "ann", "it starts the same and goes on")
    edit = said | {"ts": said["ts"] + 30, "text": "it starts the same way"}
    lines += [each | {"relay": "a"} for each in (said, edit)]
    cut = said if error > 0 else edit
    lines.append(cut | {"relay": "b", "ts": cut["ts"] + error, "text": "it starts the"})
    assert shoal.analyze(lines).messages == len(truth) + 2


def test_edits_that_two_right_relays_share_out_all_count():
    lines = []
    for n in range(60):
        said = sighting(f"m{n}", START + 100 + 5 * n, f"user{n}", f"w{n} says")
        edit = said | {"relay": "b", "ts": said["ts"] + 30, "text": said["text"] + " more"}
        lines += [said | {"relay": "a"}, edit if n % 2 else said | {"relay": "b"}]
    assert shoal.analyze(lines).messages == 90


def test_a_relay_that_lags_takes_no_edit_that_both_relays_saw():
    lines, chance = [], random.Random(1)
    for n in range(200):
        said = sighting(f"m{n}", START + 10 + 3 * n, f"user{n}", f"w{n} says")
        for each in said, said | {"ts": said["ts"] + 150, "text": said["text"] + " more"}:
            lines += [each | {"relay": "a"}, each | {"relay": "b", "ts": each["ts"] + chance.uniform(0, 120)}]
    assert shoal.analyze(lines).messages == 400


def test_a_third_relay_leaves_it_to_the_majority():
    lines, _ = chat(30, 14)
    third = [each | {"relay": "c"} for each in lines[:60] if each["relay"] == "a"]
    findings = shoal.analyze(lines + third).coverage.clock_findings
    assert {(each.relay, each.against) for each in findings} == {("b", "")}


@pytest.mark.parametrize("error", [-30, 30])
@pytest.mark.parametrize("others", ["c", "cd", "ac"])
def test_relays_of_other_rooms_change_nothing(error, others):
    lines, truth = chat(error, 14)
    lines += [sighting("x", START + 1, "ann", relay=relay, room="#other") for relay in others]
    assert shoal.analyze(lines).messages == len(truth) + 1


def test_a_stored_gap_gives_way_for_just_the_times_that_a_majority_has_decided():
    gap = WrongClock("b", 30, 30, 0, 1000, against="a")
    known = KnownClocks(
        (gap, WrongClock("b", 30, 30, 100, 200), WrongClock("a", -30, -30, 500, 2000), WrongClock("c", 9, 9))
    )
    assert [known.of(mark_for("b"), ts) == [gap] for ts in range(1000)] == [
        ts < 100 or 200 <= ts < 530 for ts in range(1000)
    ]
    assert all(KnownClocks((gap,)).of(mark_for("b"), ts) == [gap] for ts in range(1000))


def test_among_many_relays_a_pair_that_only_lags_at_times_takes_no_room_among_the_findings():
    lines = [sighting("x", START + 1, "ann", relay="c")]
    for n in range(60):
        said = sighting(f"m{n}", START + 100 + 5 * n, f"user{n}", f"w{n} says")
        lines += [said | {"relay": "a"}, said | {"relay": "b", "ts": said["ts"] + n % 2 * 5}]
    result = shoal.analyze(lines)
    assert (result.messages, result.coverage.clock_findings) == (61, ())


@pytest.mark.parametrize("error", [-30, 30])
def test_versions_and_listings_agree_on_copies_across_a_periods_end(error):
    lines, truth = chat(error, 14, messages=300)
    with rig(3, clock=START) as cluster:
        for start in range(START, END + 1800, 900):
            if due := [each for each in lines if start <= each["ts"] < start + 900]:
                cluster.save(due)
                cluster.close_through(start + 900)
                last = cluster.latest(lambda result, start=start: result["from"] >= start)
        listed = [*cluster.messages(START, END), *cluster.messages(END, END + 900)]
        assert sorted((each["id"], each["text"]) for each in listed) == sorted(truth)
        wait_for(lambda: sum(each["messages"] for each in newest(cluster).values()) == len(truth), "the reissue")
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", last["version"])["ok"]


def test_edits_that_two_relays_share_out_all_count_while_both_are_in_time():
    lines = [sighting(at, START + at, "ann", relay=relay) for relay in "ab" for at in (1, 151)]
    for n in range(20):
        said = sighting(f"m{n}", START + 100 + 5 * n, f"user{n}", f"w{n} says", relay="a")
        lines += [said, said | {"relay": "b", "ts": said["ts"] + 7, "text": said["text"] + " more"}]
    assert shoal.analyze(lines).messages == 42


def test_one_late_stamp_in_another_room_changes_nothing():
    lines, truth = chat(30, 14)
    lines += [sighting("x", START + 1 + 5 * (relay == "a"), "ann", relay=relay, room="#other") for relay in "acd"]
    assert shoal.analyze(lines).messages == len(truth) + 1
