"""Messages of format level 4. In heavy traffic most have no stamp, and only one mark says which relay sent them."""

import random

import pytest

from shoal.collectives.team import Team
from shoal.identity.clocks import WrongClock, blaming
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.native import blobs
from shoal.native.copies import RecordSet, distinct
from shoal.records.marks import mark_for, unmarked
from shoal.records.parse import parse
from shoal.records.seconds import first_in_each_second
from shoal.records.sightings import Sightings
from shoal.records.table import Table
from tests.identity.scenes import Saved, listed
from tests.identity.test_people import LONG, QUESTION, renames, rows
from tests.identity.test_several_clocks import by
from tests.support.cluster import json_lines, rig
from tests.support.old_records import saved_at
from tests.support.scripted import END, START, sighting

SLOW, FAST = WrongClock("slow", -40, -40, alters=True), WrongClock("fast", 40, 40)


def saved(lines, is_marked=True):
    parsed = parse(json_lines(lines).encode())
    return b"".join(saved_at(4 * is_marked, parsed))


def count(seen, clocks, aliases=()):
    blob = saved(sighting("m", ts, "b", text) | {"relay": relay} for relay, ts, text in seen)
    people = counted([Table.of_blob(blob)], aliases, QUESTION, 1000, Team.solo(), Nearby(100, 300, clocks=clocks))
    return [(person, ts, text) for person, _, ts, _, text, _ in rows([people])]


@pytest.mark.parametrize(("first", "second", "ts"), [("right", "fast", 110), ("slow", "right", 150)])
def test_a_copy_keeps_its_time_beside_a_fast_one_when_another_relay_is_as_slow(first, second, ts):
    assert count([(first, 110, LONG), (second, 150, LONG)], (SLOW, FAST)) == [("b", ts, LONG)]


@pytest.mark.parametrize(("first", "messages"), [("right", 2), ("slow", 1)])
def test_an_edit_counts_when_it_follows_by_the_error_of_a_relay_that_cuts(first, messages):
    assert len(count([(first, 110, LONG[:19]), ("right", 150, LONG)], (SLOW,))) == messages


def test_a_cut_copy_counts_once_beside_only_a_fast_relays_whole_one():
    assert len(count([("slow", 110, LONG[:19]), ("fast", 190, LONG)], (SLOW, FAST))) == 1


def test_an_edit_counts_though_it_has_the_mark_of_a_relay_that_lags_at_times():
    assert len(count([("right", 110, LONG[:19]), ("laggy", 150, LONG)], (WrongClock("laggy", 3, 120),))) == 2


@pytest.mark.parametrize("texts", [(LONG[:19], LONG), (LONG, LONG[:19])])
def test_an_edit_counts_though_its_first_text_has_the_mark_of_a_relay_that_was_slow_and_alters_nothing(texts):
    assert len(count([("slow", 110, texts[0]), ("right", 150, texts[1])], (WrongClock("slow", -40, -40),))) == 2


@pytest.mark.parametrize("errors", [(-40, -40), (-30, -30), (-100, -3)])
def test_a_copy_that_lags_by_just_another_relays_error_gives_no_message_its_time(errors):
    assert count([("right", 110, LONG), ("laggy", 150, LONG)], (WrongClock("slow", *errors),)) == [("b", 110, LONG)]


@pytest.mark.parametrize(("relay", "person"), [("right", "b"), ("slow", "a")])
def test_a_slow_clocks_rename_takes_no_message_of_the_names_last_holder(relay, person):
    aliases = by("right", renames(160, "a", "b")) + by("slow", renames(160, "a", "b"), -40)
    assert count([(relay, 140, LONG)], (SLOW,), aliases)[0][0].split()[0] == person


def test_copies_merge_whatever_their_marks():
    lines = [sighting("m", START + 0.5, "ann") | {"relay": relay} for relay in ("", *"abcd")]
    [bare] = set(blobs.split(saved(lines, is_marked=False)))
    assert set(map(unmarked, blobs.split(saved(lines)))) == {bare}
    assert distinct(saved(lines)) == saved(lines[:1])
    [kept] = {blobs.ordered(saved(some)) for some in (lines, lines[::-1])}
    assert (unmarked(kept), Sightings.of([kept]).mark[0]) == (bare, min(map(mark_for, "abcd")))
    (known := RecordSet()).add(bare)
    assert not known.lacking(saved(lines))
    in_one_second = saved(line | {"ts": START + n / 10} for n, line in enumerate(lines))
    assert blobs.count([first_in_each_second(blobs.ordered(in_one_second))]) == 1


def test_a_cluster_counts_heavy_traffic_beside_a_slow_relay_that_cuts_and_a_fast_one():
    lines, truth = [], set()
    for n in range(3000):
        said = sighting(f"m{n}", START + 45 + n / 64, f"user{n}", f"w{n} says something rather long")
        edit = said | {"ts": said["ts"] + 40, "text": said["text"] + " and more"}
        for each in [said, edit] if n % 3 == 0 else [said]:
            truth.add((each["id"], each["ts"], each["text"]))
            lines += [each | {"relay": relay} for relay in "abc"]
        if n % 3 == 1:
            lines.append(said | {"relay": "slow", "ts": said["ts"] - 40, "text": said["text"][: 16 + n % 2 * 99]})
        elif n % 3 == 2:
            lines.append(said | {"relay": "fast", "ts": said["ts"] + 40})
    with rig(1, clock=START) as cluster:
        cluster.save(lines)
        cluster.close_through(END)
        assert cluster.latest()["messages"] == len(truth)
        assert {(each["id"], each["ts"], each["text"]) for each in cluster.messages(START, END)} == truth
        assert not any("mark" in each for each in cluster.messages(START, END))


def test_a_loud_names_sample_does_not_depend_on_its_marks():
    lines = [sighting("m", START + n // 400, "ann", f"word{n:04}", relay=f"r{n % 7}") for n in range(4000)]
    tables = [Table.of_blob(saved(lines, is_marked)) for is_marked in (False, True)]
    assert len({(each.text.tobytes(), each.within_rate().within_caps.tobytes()) for each in tables}) == 1


def test_the_marks_of_a_seconds_later_copies_change_no_count():
    """Some readers drop those copies before counting, and some do not."""

    def count(blob):
        return rows([counted([Table.of_blob(blob)], (), QUESTION, 1000, Team.solo(), Nearby(100, 300, clocks=clocks))])

    draw, wrong = random.Random(0), (SLOW, FAST, WrongClock("laggy", 3, 120, alters=True))
    relays = "right", "other", *(each.relay for each in wrong)
    times = [second + fraction for second in (110, 150, 190) for fraction in (0.1, 0.4, 0.7)]
    for _ in range(400):
        clocks = tuple(draw.sample(wrong, draw.randint(1, 3)))
        lines = [
            sighting("m", draw.choice(times), "b", draw.choice([LONG, LONG[:19]]), relay=draw.choice(relays))
            for _ in range(draw.randint(3, 7))
        ]
        blob = blobs.ordered(saved(lines))
        assert count(blob) == count(first_in_each_second(blob)), (lines, clocks)


def test_a_copy_that_was_sent_again_after_the_upgrade_has_one_vote():
    def record(relay, ts, level):
        return Saved([sighting("m", ts, "b", relay=relay)], level).table.record(0)

    table = Table.of([record("first", 110, 5), record("late", 117, 4), record("late", 117, 5)])
    assert [row[2] for row in rows([counted([table], (), QUESTION, 1000, Team.solo())])] == [110]


def beside_a_slow_relay(first, second, error=40):
    """The sample has a relay that is 40 s slow, and misses one message that these two gave at 880 and later."""
    times = {"a": 500, "b": 500, "slow": 460}
    sampled = [sighting(n, ts, f"user{n}", relay=relay) for n in range(3) for relay, ts in times.items()]
    missed = [sighting("m", ts, "b", LONG, relay=relay) for relay, ts in ((first, 880), (second, 880 + error))]
    scene = Saved(sampled + missed, level=4)
    scene.stamps = Saved(sampled, level=4, stamped=1.0).stamps
    clocks = scene.clocks([0, 900, 0], seats=3)
    assert {each.relay for each in blaming(clocks)} == {"slow"}
    ranges = (listed(scene.count(start, start + 900, clocks, measures=False)) for start in (0, 900))
    return [ts for messages in ranges for id_, _, ts, _ in messages if id_ == "m"]


@pytest.mark.parametrize(("error", "ts"), [(40, 920), (30, 880)])
def test_a_relay_too_small_to_be_sampled_gives_way_if_it_shares_a_steady_error(error, ts):
    assert beside_a_slow_relay("small", "a", error) == [ts]


def test_a_relay_that_was_sampled_in_time_does_not_give_way_to_a_copy_that_lags_by_that_error():
    assert beside_a_slow_relay("a", "laggy") == [880]
