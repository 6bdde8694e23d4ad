"""Wrong clocks that are known, and whose copies no right relay's gap alone gives away."""

import random

import pytest

import shoal
from shoal.records.record import Alias
from tests.identity.test_people import NAMING, by, count, renames, rows, said, until
from tests.support.scripted import START, sighting


def test_a_slow_relays_cut_copy_beside_only_a_fast_relays_whole_one_counts_once():
    lines = []
    for n in range(50):
        said = sighting(f"m{n}", START + 50 + 3 * n, f"user{n}", f"w{n} says something rather long")
        lines += [said | {"relay": relay} for relay in "abc" if n % 5]
        lines.append(said | {"relay": "slow", "ts": said["ts"] - 9, "text": said["text"][:16]})
        lines.append(said | {"relay": "fast", "ts": said["ts"] + 9})
    assert shoal.analyze(lines).messages == 50


def test_a_relay_whose_lag_varies_merges_no_holders_of_a_name():
    lines, chance = [], random.Random(1)
    for n in range(400):
        said = sighting(f"m{n}", START + 10 + 1.8 * n, "talker", f"w{n} hello")
        lines += [said | {"relay": relay} for relay in "abc"]
        lines.append(said | {"relay": "laggy", "ts": said["ts"] + chance.uniform(3, 120)})
    for n in range(20):
        lines.append(sighting(f"g{n}", START + 30 + 40 * n, "guest", f"I am number {n}"))
        lines.append({"user": "guest", "same_as": "guest", "ts": START + 50 + 40 * n})
    assert shoal.analyze(lines).users == 21


def test_an_edit_that_two_wrong_clocks_do_not_account_for_counts():
    lines = []
    for n in range(50):
        said = sighting(f"m{n}", START + 50 + 3 * n, f"user{n}", f"w{n} says something")
        edit = {} if n % 5 else {"text": said["text"] + " more", "ts": said["ts"] + 9 + 5}
        lines += [said | {"relay": relay} for relay in "abc" if n % 5]
        lines.append(said | {"relay": "slow", "ts": said["ts"] - 9})
        lines.append(said | {"relay": "fast", "ts": said["ts"] + 9} | edit)
    assert shoal.analyze(lines).messages == 60


def people(messages, aliases, *options, **more):
    return [row[0] for row in sorted(rows(count(messages, aliases, *options, **more)), key=lambda row: row[1])]


@pytest.mark.parametrize("seats", [1, 5])
@pytest.mark.parametrize("error", [-40, 40])
@pytest.mark.parametrize("is_copied", [False, True])
def test_renames_that_really_recur_after_just_a_wrong_clocks_error_both_apply(seats, error, is_copied):
    trips = [alias for ts in (110, 150) for alias in renames(ts, "a", "b") + renames(ts + 10, "b", "a")]
    aliases = by("right", trips) + by("relay", trips, error) * is_copied
    messages = [said("a", 105.0, "1"), said("b", 115.0, "2"), said("b", 155.0, "3"), said("a", 195.0, "4")]
    assert people(messages, aliases, seats, clocks=[error]) == ["a"] * 4


def test_a_freeing_that_only_the_wrong_relay_saw_applies_beside_its_copy_of_another():
    freeings = [Alias("g", 110.0, "g"), Alias("g", 130.0, "g")]
    aliases = by("right", freeings[:1]) + by("relay", freeings, 20)
    messages = [said("g", ts, str(ts)) for ts in (105.0, 120.0, 140.0, 160.0)]
    assert people(messages, aliases, clocks=[20]) == [until("g", 110), until("g", 130), "g", "g"]


def test_such_a_freeing_also_applies_if_the_relays_error_is_uneven():
    """It is somewhere from 110 to 130, and test_contract.py shows that nothing says where."""
    freeings = [Alias("g", 110.0, "g"), Alias("g", 130.0, "g")]
    aliases = by("right", freeings[:1]) + by("relay", freeings, 20)
    messages = [said("g", ts, str(ts)) for ts in (105.0, 115.0, 140.0, 160.0)]
    assert people(messages, aliases, clocks=[20, 40]) == [until("g", 110), until("g", 120), "g", "g"]


def test_a_rename_that_only_a_slow_and_a_fast_relay_saw_is_one_rename():
    lines = []
    for n in range(20):
        said = sighting(f"m{n}", START + 50 + 10 * n, "talker", f"w{n} hello")
        lines += [said | {"relay": r, "ts": said["ts"] + e} for r, e in zip("abcsf", (0, 0, 0, -9, 30), strict=True)]
    for relay, ts in ("s", START + 91), ("f", START + 130):
        lines += [{"relay": relay, "ts": ts, "user": name, "same_as": "old"} for name in ("new", "old")]
    lines += [sighting("1", START + 80, "old"), sighting("2", START + 95, "old"), sighting("3", START + 140, "new")]
    assert shoal.analyze(lines).users == 2


@pytest.mark.parametrize("error", [-60, 60])
@pytest.mark.parametrize("is_named", [True, False])
def test_a_wrong_clocks_copy_of_a_rename_is_dropped_though_the_right_one_names_no_relay(error, is_named):
    lines = [
        sighting(name + str(at), START + at, name) for name, at in (("a", 270), ("b", 330), ("a", 330), ("a", 400))
    ]
    lines = [each | {"relay": relay} for each in lines for relay in "abc"]
    lines += [{"ts": START + 300, "user": name, "same_as": "a"} for name in "ab"]
    wrong = [
        each | {"ts": each["ts"] + error} | ({"relay": "wrong"} if is_named or "id" in each else {}) for each in lines
    ]
    assert shoal.analyze(lines + wrong).users == 2


@pytest.mark.parametrize("lags", [(350, 290), (350, 410), (290, 350), (410, 350)])
def test_unnamed_copies_of_renames_are_dropped_though_they_lag_a_little_more_or_less_than_any_message(lags):
    lines = []
    for n in range(101):
        said = sighting(f"m{n}", START + 10 + 4 * n, "talker", f"w{n} hello")
        lines += [said | {"relay": relay} for relay in "abc"]
        lines.append(said | {"relay": "laggy", "ts": said["ts"] + 300 + 37 * n % 101})
    for (at, old, new), lag in zip([(100, "ann", "bea"), (200, "bea", "cat")], lags, strict=True):
        lines += [{"ts": START + ts, "user": name, "same_as": old} for name in (old, new) for ts in (at, at + lag)]
    spoken = ("ann", 50), ("cat", 250), ("bea", 300), ("bea", 800)
    lines += [sighting(str(at), START + at, name) for name, at in spoken]
    assert shoal.analyze(lines).users == 3


def test_a_slow_clocks_freeing_goes_by_its_error_though_it_lands_beside_another():
    aliases = by("right", [Alias("g", 130.0, "g"), Alias("g", 168.8, "g")]) + by("relay", [Alias("g", 128.8, "g")])
    assert people([said("g", 120.0), said("g", 129.5, "n")], aliases, clocks=[-40]) == [until("g", 130)] * 2


@pytest.mark.parametrize(("relay", "users"), [("a", 3), ("slow", 2)])
def test_a_slow_clocks_rename_takes_only_its_own_relays_messages_early(relay, users):
    errors = {"a": 0, "b": 0, "c": 0, "slow": -60}
    lines = [sighting(n, START + 100 + 20 * n, "talker") for n in range(20)] + [sighting("1", START + 200, "ann")]
    lines += [{"ts": START + 300, "user": name, "same_as": "ann"} for name in ("ann", "bob")]
    lines = [each | {"relay": name, "ts": each["ts"] + errors[name]} for each in lines for name in errors]
    assert shoal.analyze([*lines, sighting("2", START + 270, "bob", relay=relay)]).users == users


def test_a_slow_clock_takes_a_name_from_nobody_to_whom_it_is_lent():
    lendings = [Alias("g", 105.0, "x"), Alias("g", 160.0, "y")]
    aliases, messages = by("right", lendings) + by("relay", lendings, -40), [said("g", 140.0), said("g", 170.0, "n")]
    assert people(messages, aliases, clocks=[-40]) == ["x", "y"]


@NAMING
def test_a_far_clocks_rename_in_an_earlier_range_takes_nobodys_name(by):
    aliases = renames(20_050, "a", "b") + renames(20_040, "b", "c") + by("relay", renames(50, "a", "b"))
    assert people([said("b")], aliases, clocks=[-20_000], elsewhere=((20_100, 20_200),)) == ["b"]


@pytest.mark.parametrize("lag", [20, 30, 40])
def test_a_freeing_that_only_a_relay_with_an_uneven_lag_saw_lies_between_the_lines_that_it_stamped_around_it(lag):
    def by(relays, record, lag):
        return [record | {"relay": relay, "ts": record["ts"] + lag * (relay == "l")} for relay in relays]

    lines = [each for n in range(200) for each in by("abcl", sighting(n, START + 2 * n, "talker"), 20 + 20 * (n % 2))]
    lines += by("l", {"ts": START + 200, "user": "guest", "same_as": "guest"}, lag)
    lines += (each for ts in (195, 205) for each in by("abcl", sighting(f"at {ts}", START + ts, "guest"), lag))
    assert shoal.analyze(lines).users == 3
