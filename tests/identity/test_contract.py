"""Input that two truths both give (docs/internals/two-readings.md). Each test builds both, and shows the result."""

import pytest

import shoal
from shoal.collectives.team import Team
from shoal.identity.clocks import WrongClock
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.records.question import Question
from shoal.records.record import Alias, Stamp, encode, stable_hash
from shoal.records.sightings import sighted
from shoal.records.table import Table
from tests.identity.scenes import Saved, listed
from tests.identity.test_on_cluster import rename
from tests.identity.test_people import by, count, path, rows, said
from tests.identity.test_rules import AT, CUT, LONG, background
from tests.support.scripted import END, START, sighting

DAY = 86_400


def reported(messages, clocks, cuts=None):
    """What relays report of (true time, text, their names). Some have a clock's error, and some cut texts."""
    return sorted(
        (relay, ts + clocks.get(relay, 0), text[: (cuts or {}).get(relay)]) for ts, text, by in messages for relay in by
    )


def lines_of(reports, id="m"):
    return [sighting(id, ts, "ann", text, relay=relay) for relay, ts, text in reports]


def ours(lines):
    return [(ts, text) for id, text, ts, _ in listed(Saved(lines).count(START, END)) if id == "m"]


def test_two_slow_relays_are_one_fast_one_so_the_majority_is_believed_and_the_other_is_listed():
    reports = reported([(AT, LONG, "axy")], {"x": -60, "y": -60})
    assert reports == reported([(AT - 60, LONG, "axy")], {"a": 60})
    result = shoal.analyze(lines := lines_of(reports) + lines_of(reports, "n"))
    assert ours(lines) == [(AT - 60, LONG)]
    assert (result.messages, result.coverage.wrong_clocks, result.coverage.doubts.disputed) == (2, {"a": [60]}, 2)


def test_two_relays_that_are_the_majority_of_all_their_messages_are_believed_against_three():
    slow = [reported([(AT + 9 * n, LONG, one + "xy")], {"x": -60, "y": -60}) for n, one in enumerate("abc" * 2)]
    fast = [reported([(AT + 9 * n - 60, LONG, one + "xy")], {one: 60}) for n, one in enumerate("abc" * 2)]
    assert slow == fast
    result = shoal.analyze([line for id, some in enumerate(slow) for line in lines_of(some, id)])
    assert (result.messages, result.coverage.wrong_clocks) == (6, {relay: [60] for relay in "abc"})


def test_a_line_said_again_under_its_id_is_a_copy_stamped_again_so_it_counts_once():
    twice = reported([(AT, LONG, "a"), (AT + 30, LONG, "a")], {})
    assert twice == reported([(AT, LONG, "a")], {}) + reported([(AT, LONG, "a")], {"a": 30})
    assert ours(lines_of(twice)) == [(AT, LONG)]
    assert shoal.analyze(lines_of(twice)).coverage.doubts.repeated == 1


@pytest.mark.parametrize("relay", ["a", None])
def test_over_a_horizon_later_such_a_line_is_taken_for_a_repeat_so_its_range_counts_it(relay):
    twice = reported([(AT, LONG, [relay])], {}) + reported([(AT + 3600, LONG, [relay])], {})
    assert twice == reported([(AT, LONG, [relay])], {}) + reported([(AT, LONG, [relay])], {relay: 3600})
    counts = [len(listed(Saved(lines_of(twice)).count(START + later, END + later))) for later in (0, 3600)]
    assert counts == [1, 1]


@pytest.mark.parametrize("gap", [1, 30], ids=["within 2 s", "by two relays that share nothing else"])
def test_an_edit_that_adds_words_is_a_cut_copy_so_the_longer_text_counts_once(gap):
    edit = reported([(AT, CUT, "a"), (AT + gap, LONG, "b")], {})
    assert edit == reported([(AT, LONG, "ab")], {"b": gap}, cuts={"a": len(CUT)})
    assert [text for _, text in ours(lines_of(edit))] == [LONG]
    coverage = shoal.analyze(lines_of(edit)).coverage
    assert (coverage.doubts.joined, coverage.wrong_clocks) == (1, {})


def test_edits_that_all_follow_by_one_gap_on_another_relay_are_cut_copies_unless_the_two_are_ever_in_time():
    lines = [sighting("x", AT, "bob", relay="c")]
    for n in range(20):
        first, ts = f"w{n:02} says", AT + 5 * n
        edit = reported([(ts, first, "a"), (ts + 7, first + " more", "b")], {})
        assert edit == reported([(ts, first + " more", "ab")], {"b": 7}, cuts={"a": len(first)})
        lines += lines_of(edit, n)
    result = shoal.analyze(lines)
    assert (result.messages, result.coverage.doubts.joined, result.coverage.wrong_clocks) == (21, 20, {})
    assert sum(text.endswith("more") for _, text, *_ in listed(Saved(lines).count(START, END))) == 20


def test_below_level_5_an_unsampled_slow_relay_is_a_right_one_beside_a_lag_so_the_earlier_time_counts():
    slow = reported([(AT, LONG, "ab")], {"a": -40})
    assert slow == reported([(AT - 40, LONG, "ab")], {"b": 40})
    [people] = Saved(lines_of(slow), level=4).count(START, END)
    assert (people.table.ts.tolist(), people.doubts.with_one_relay, people.doubts.disputed) == ([AT - 40], 1, 1)


def test_an_edit_that_one_relay_saw_both_sides_of_is_in_no_doubt():
    result = shoal.analyze(lines_of(reported([(AT, CUT, "a"), (AT + 30, LONG, "ab")], {"b": 9})))
    assert (result.messages, result.coverage.doubts.joined) == (2, 0)


def test_without_relays_a_slow_clock_is_a_lag_so_the_earliest_time_and_the_two_seconds_decide():
    def unnamed(reports):
        return sorted((None, ts, text) for _, ts, text in reports)

    slow = unnamed(reported([(AT, LONG, ["a", "slow"])], {"slow": -40}))
    assert slow == unnamed(reported([(AT - 40, LONG, ["a", "fast"])], {"fast": 40}))
    assert ours(background() + lines_of(slow)) == [(AT - 40, LONG)]
    assert shoal.analyze(background() + lines_of(slow)).coverage.doubts.without_relay == 1

    cut = unnamed(reported([(AT, LONG, ["a", "slow"])], {"slow": -40}, cuts={"slow": len(CUT)}))
    assert cut == unnamed(reported([(AT - 40, CUT, "a"), (AT, LONG, "a")], {}))
    assert ours(background() + lines_of(cut)) == [(AT - 40, CUT), (AT, LONG)]


def test_a_record_of_level_4_names_one_relay_of_its_own_and_is_reported():
    def saved(relays):
        return Saved(lines_of(reported([(AT, LONG, relays)], {})), level=4)

    (record,) = {saved(relays).table.record(0) for relays in ("abc", "cba")}
    assert record in {saved(relay).table.record(0) for relay in "abc"}
    assert saved("abc").count(START, END)[0].doubts.with_one_relay == 1


@pytest.mark.parametrize(("first_ts", "first"), [(110.2, 0), (110.9, 0), (110.7, 1)])
def test_stamps_of_release_0_3_0_do_not_say_which_text_they_are_of_so_the_longer_counts(first_ts, first):
    """At the very same time, the slow relay may have sent the cut edit or the first text."""
    seen = [("a", first_ts, LONG[:25] + "!"), ("slow", 110.7, LONG[:30]), ("a", 150.7, LONG)]
    saved = Saved([sighting("m", 1)])
    saved.table = Table.of([encode(said("u", ts, text=text)) for _, ts, text in seen])
    key = stable_hash("\0".join(("u", "m", "#a", LONG[:12])))
    saved.stamps = [Stamp(key, relay, ts, stable_hash("u")) for relay, ts, _ in seen]
    texts = [text for _, text, *_ in listed(saved.count(100, 200, (WrongClock("slow", -40, -40),), measures=False))]
    assert sorted(texts) == sorted([seen[first][2], LONG])


def test_a_message_that_only_one_relay_saw_keeps_a_time_that_may_be_right_and_the_relay_is_listed():
    for relay, error in ("fast", 40), ("lone", 3600):
        reports = reported([(AT - error, LONG, [relay])], {relay: error})
        assert reports == reported([(AT, LONG, [relay])], {})
        assert ours(background() + lines_of(reports)) == [(AT, LONG)]
    coverage = shoal.analyze(background() + lines_of(reports)).coverage
    assert (coverage.wrong_clocks["fast"], coverage.unmeasured) == ([40], ["lone"])


def test_a_measured_error_does_not_say_when_a_line_was_said_that_only_its_relay_saw():
    """A relay that hears the others 40 s late has no delay for its own users. One with a fast clock has."""
    shared = [(AT + 5 * n, f"w{n}", "abx") for n in range(10)]
    lagging = reported(shared, {"x": 40}) + reported([(AT + 65, LONG, "x")], {})
    assert sorted(lagging) == reported([*shared, (AT + 25, LONG, "x")], {"x": 40})
    lines = [each for report in lagging for each in lines_of([report], "m" if report[2] == LONG else report[2])]
    assert (ours(lines), shoal.analyze(lines).coverage.wrong_clocks) == ([(AT + 65, LONG)], {"x": [40]})


def test_an_alias_without_a_relay_that_recurs_at_a_wrong_clocks_error_is_its_copy():
    def trip(ts):
        return [
            {key: each[key] for key in ("ts", "user", "same_as")}
            for each in (*rename(ts, "a", "b"), *rename(ts + 10, "b", "a"))
        ]

    twice, mistimed = trip(AT) + trip(AT + 40), [each | {"ts": each["ts"] + e} for e in (0, 40) for each in trip(AT)]
    assert twice == mistimed
    lines = [*background(), sighting(1, AT - 5, "a"), sighting(2, AT + 48, "b")]
    result = shoal.analyze(lines + twice)
    assert (result.users, result.coverage.doubts.aliases_without_relay) == (3, len(twice))
    assert shoal.analyze(lines + trip(AT) + trip(AT + 46)).users == 2


def test_a_freeing_that_only_an_uneven_lag_saw_is_put_in_the_middle_unless_that_relay_saw_the_line_too():
    def freeings(second, lag):
        return by("right", [Alias("g", 110.0, "g")]) + by(
            "relay", [Alias("g", ts, "g") for ts in (130.0, second + lag)]
        )

    def holders(*seen):
        lines = [said("g", 105.0, "a"), said("g", 160.0, "c")]
        table = Table.of([*map(encode, lines), sighted(said("g", 122.0, "b"), [("right", 122.0), *seen])])
        nearby = Nearby(0, 200, clocks=(WrongClock("relay", 20, 40),))
        return counted([table], freeings(130.0, 20), Question(100, 200), DAY, Team.solo(), nearby).users

    assert freeings(130.0, 20) == freeings(115.0, 35), "after the line at 122, or before it"
    assert (holders(), holders(("relay", 142.0))) == (2, 3)


def test_two_renames_at_one_instant_part_two_people_once_no_message_can_show_otherwise():
    one_person, two_people = path("abc", 60, 0), path("bc", 60, 0) + path("ab", 60, 0)
    assert set(one_person) == set(two_people)
    (near,), (far,) = (count([said("c")], one_person, since=since) for since in (50, 90))
    assert [row[0].split()[0] for row in rows([near]) + rows([far])] == ["a", "b"]
    assert near.doubts.contested_names == far.doubts.contested_names == 1


def test_an_alias_lapses_after_the_retention_unless_it_is_sent_again():
    """The same lines are those of a stranger who has taken the name since."""
    alias = {"ts": START - DAY, "user": "guest", "same_as": "ann"}
    lines = [sighting(1, AT, "ann"), sighting(2, AT, "guest")]
    users = [
        Saved([*lines, *aliases]).count(START, END)[0].users for aliases in ([alias], [alias, alias | {"ts": START}])
    ]
    assert users == [2, 1]
