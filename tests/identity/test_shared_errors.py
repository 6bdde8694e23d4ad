"""Relays with one wrong clock between them are the majority of some messages, and must not outvote the right ones."""

import random
import re

import pytest

import shoal
from shoal.identity.clocks import WrongClock, errors_in
from tests.identity.test_clocks import errors_of, found
from tests.identity.test_far_clocks import NOON, newest
from tests.support.cluster import rig, shoal_json, wait_for
from tests.support.scripted import START, sighting
from tests.support.shift import read


def chat(error, start, wrong="xy"):
    """Each message is seen by some right relays and some wrong ones."""
    lines, chance = [], random.Random(1)
    for n in range(300):
        said = sighting(f"m{n}", start + 300 + n, f"user{n}", f"w{n} says something")
        lines += [said | {"relay": relay} for relay in chance.sample("abcdef", chance.randint(1, 4))]
        lines += [said | {"relay": relay, "ts": said["ts"] + error} for relay in wrong if chance.random() < 0.6]
    return lines


def seen(*messages):
    """Each of them twice, since one decides nothing."""
    return [(n, each[0], float(each[1:]), "hi") for n, times in enumerate(messages * 2) for each in times.split()]


@pytest.mark.parametrize("wrong", ["xy", "xyz"])
@pytest.mark.parametrize("error", [-200, -9, 9, 200])
def test_only_the_relays_with_the_error_are_outvoted(error, wrong):
    result = shoal.analyze(chat(error, START, wrong))
    assert (result.messages, result.coverage.wrong_clocks) == (300, {relay: [error] for relay in wrong})


@pytest.mark.parametrize("seats", [1, 3])
def test_the_side_with_more_relays_prevails_on_any_seats(seats):
    sightings = seen("a100 x40 y40", "a100 b100 x40", "b100 c100 x40", "a100 b100 y40", "b100 c100 y40")
    assert errors_of(sightings, seats=seats) == {"x": [-60], "y": [-60]}


def test_one_voters_lag_elsewhere_does_not_save_a_slow_relay():
    assert errors_of(seen("a100 b100 s90", "a110 b100 c100 d100")) == {"a": [10], "s": [-10]}


def test_a_slow_and_a_fast_relay_are_both_outvoted_though_each_was_right_once():
    sightings = seen("a100 b100 c100 d100 x40", "a100 b100 x100 y160", "a100 b100 y100 x40")
    assert errors_of(sightings) == {"x": [-60], "y": [60]}


def test_two_that_are_known_to_be_wrong_outvote_nobody_in_a_quiet_range():
    def errors(*messages):
        later = [(n, relay, ts + 900, text) for n, relay, ts, text in seen(*messages)]
        return errors_in(found(later, known=known, start=900), 1420, 1500)

    known = tuple(WrongClock(relay, -60, -60, 10, 900, stands=True) for relay in "xy")
    assert errors("a500 x440 y440") == {"x": [-60], "y": [-60]}
    assert errors("a500 x470 y470") == {"a": [30]}, "they have been corrected since"
    assert errors("a500 x440 b440") == {"a": [60]}
    known = tuple(WrongClock(relay, -60, -60, 10, 400) for relay in "xy")
    assert errors("a500 x440 y440") == {"a": [60]}, "they have been found right since"


def test_two_relays_in_a_wrong_zone_move_no_message():
    error = -3 * 3600
    with rig(3, clock=float(START)) as cluster:
        cluster.close_through(NOON)
        cluster.save(chat(error, NOON))
        cluster.close_through(NOON + 1800)

        summary = wait_for(lambda: re.search("relay x.*", read(cluster, "/v1/status")["summary"]), "x to be named")
        assert re.findall(r"relay (\w+)", summary.string) == ["x", "y"]
        results = newest(cluster)
        assert {start: each["messages"] for start, each in results.items() if each["messages"]} == {NOON: 300}
        assert len(cluster.messages(NOON, NOON + 900)) == 300
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", results[NOON]["version"])["ok"]
