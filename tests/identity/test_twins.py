"""Copies that lie over a horizon apart."""

import os
from collections import Counter

import pytest

from shoal.collectives.team import Team
from shoal.identity.nearby import Nearby
from shoal.identity.people import counted
from shoal.identity.twins import MOST_LINKS, TwinLink, are_capped, gained, joined, keys_of, links_for, twins_between
from shoal.records.question import Question
from shoal.refresh.work.scope import look_elsewhere
from shoal.windows.calendar import Page
from shoal.windows.settings import Settings
from tests.identity.scenes import Saved, listed
from tests.identity.test_far_clocks import NOON, newest
from tests.search.test_equals_scan import ask, wait_for_review
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import START, chatter, sighting


def twins(*sightings, level=5):
    """From (relays, ts, text)."""
    lines = [sighting("m", ts, text=text, relay=relay) for relays, ts, text in sightings for relay in relays]
    keys, _ = keys_of(Saved(lines, level).table, 150)
    return set(twins_between(keys, [keys], 6))


@pytest.mark.parametrize("level", [4, 5])
@pytest.mark.parametrize("text", ["Hello there ", "HELLO THERE", "\x0304Hello there", "Hello th", "*Hello* there"])
def test_a_twin_is_found_though_its_relay_alters_the_text(text, level):
    assert twins(("abc", 5000, "Hello there"), ("z", 1400, text), level=level) == {(33, 9)}


@pytest.mark.parametrize(
    "other", [("abc", 1400, "Hello"), ("z", 1400, "Goodbye"), ("z", 4500, "Hello"), ([None], 1400, "Hello")]
)
def test_a_repeat_by_the_same_relays_another_text_a_near_copy_and_one_with_no_relay_are_no_twins(other):
    assert twins(("abc", 5000, "Hello"), other) == set()


def test_relays_whose_marks_end_alike_are_not_taken_for_one():
    assert twins((["relay102"], 5000, "Hello"), (["relay130"], 1400, "Hello")) == {(33, 9)}


def test_the_twins_of_a_busy_user_are_found_though_a_table_leaves_their_texts_unread():
    said = [sighting(n, 150 * n, text=f"word{n} " + "x" * 300, relay="a") for n in range(60)]
    keys, _ = keys_of(Saved([*said, *(each | {"relay": "z", "ts": 15_000} for each in said)]).table, 150)
    assert set(twins_between(keys, [keys], 6)) == {(100, n) for n in range(60)}


def test_a_steady_error_and_a_backlog_need_one_link_each():
    steady = [(slot, slot - gap) for slot in range(100, 676) for gap in (24, 25)]
    backlog = [(700, slot) for slot in range(650, 690)]
    links = joined(links_for(Counter(steady + backlog), 150, {}, 1, lambda _: 6), 150)
    assert links == (TwinLink(15_000, 101_400, 3600, 3750), TwinLink(105_000, 105_150, 1650, 7500))
    assert list(links[0].across(90_000, 90_900)) == [(86_250, 87_300), (93_600, 94_650)]
    assert list(links[1].across(99_000, 99_900)) == [(105_000, 105_150)]


def test_a_link_that_goes_on_gains_only_its_new_times_unless_its_gaps_have_widened():
    link = TwinLink(9000, 9900, 3600, 3600)
    longer, wider = (joined([link, TwinLink(9900, 10_050, gap, gap)], 150) for gap in (3600, 3750))
    assert list(gained((link,), longer)) == [TwinLink(9900, 10_050, 3600, 3600)]
    assert list(gained((link,), wider)) == [TwinLink(9000, 10_050, 3600, 3750)]


def test_twins_that_find_no_room_take_turns_and_are_reported():
    few = joined(links_for(Counter({(100, 10): 9, (101, 50): 1}), 150, {10: 500}, 500, lambda _: 6), 150)
    assert few == (TwinLink(15_000, 15_150, 13_500, 13_500), TwinLink(15_150, 15_300, in_turns=(7650, 7650)))
    assert (are_capped(few, 15_000, 15_150), are_capped(few, 15_150, 15_300)) == (False, True)
    links = [TwinLink(9000 + 300 * n, 9150 + 300 * n, *[900 + n % 7 * 450] * 2) for n in range(3 * MOST_LINKS // 2)]
    many = joined(links, 150)
    assert len(many) == MOST_LINKS and joined(many, 150) == many
    for link in links:
        (around,) = (each for each in many if each.overlaps(link.since, link.until))
        assert around.covers(link) and are_capped((around,), link.since, link.until) == (around != link)


def test_the_cap_goes_by_the_records_that_each_range_has_to_read():
    backlogs = Counter((later, slot) for later in (600, 900) for slot in range(144))
    links = links_for(backlogs, 150, dict.fromkeys(range(144), 10_000), 2_000_000, lambda _: 6)
    assert not are_capped(joined(links, 150), 0, 150_000)


def test_a_range_that_ends_inside_a_slot_seeks_copies_in_the_rest_of_its_last():
    page = Page(settings=Settings(lanes=1), first=0, closed=79, floor=0, clock=None)
    assert look_elsewhere(10, 5410, 12_000, (TwinLink(6300, 9150, 3600, 3600),), (), page) == ((6300, 9150),)


def counts(cluster):
    return {start: each["messages"] for start, each in newest(cluster).items() if each["messages"]}


HARDSHIPS = {
    "none": "",
    "no memory for keys": "import shoal.refresh.twin_keys as k; k.MOST_IN_MEMORY = 0; s.KEYS_AT_ONCE = 3",
    "a slow search": """
import asyncio
run, s.PATIENCE_S = s._LaneSearch.run, 0.01
async def slowly(*given):
    await asyncio.sleep(0.2)
    return await run(*given)
s._LaneSearch.run = slowly
""",
    "a node that does not search": """
of_lane = s.TwinSearch._of_lane
async def unless_n1(self, *given):
    return [] if self._name == "n1" else await of_lane(self, *given)
s.TwinSearch._of_lane = unless_n1
""",
}


@pytest.mark.parametrize("hardship", HARDSHIPS)
def test_a_backlog_that_is_stamped_when_it_is_sent_counts_once_and_a_real_repeat_twice(hardship, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import shoal.refresh.twin_search as s\n" + HARDSHIPS[hardship])
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    talk, later = chatter(20, NOON, NOON + 900), NOON + 7200
    repeat = [sighting("again", ts, "bot", relay=relay) for ts in (NOON + 1, later + 1) for relay in "ab"]
    with rig(3, clock=float(NOON)) as cluster:
        cluster.save([*(each | {"relay": relay} for each in talk for relay in "ab"), *repeat[:2]])
        cluster.close_through(later)
        cluster.latest()
        cluster.save([*(each | {"relay": "held", "ts": later + n / 100} for n, each in enumerate(talk)), *repeat[2:]])
        cluster.close_through(later + 150)
        assert cluster.query(later, later + 150)["messages"] == 1, "before the lead has looked"
        assert [each["id"] for each in cluster.messages(later, later + 150)] == ["again"]
        cluster.close_through(later + 900)
        wait_for(lambda: counts(cluster) == {NOON: len(talk) + 1, later: 1}, "each message to count once")
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", newest(cluster)[later]["version"])[
            "ok"
        ]


def test_there_may_be_more_far_errors_than_the_world_has_zones():
    now, errors = START + 23 * 3600, [-1000 - 310 * n for n in range(47)]
    talk = [sighting(n, now + 10 * n, f"user{n}") for n in range(len(errors))]
    with rig(1, clock=float(now)) as cluster:
        cluster.save(each | {"relay": relay} for each in talk for relay in "ab")
        cluster.save(each | {"relay": f"z{e}", "ts": each["ts"] + e} for each, e in zip(talk, errors, strict=True))
        cluster.close_through(now + 900)
        wait_for(lambda: len(newest(cluster)) > 16 and counts(cluster) == {now: len(talk)}, "each to count once")
        assert not any(each["coverage"]["clocks_capped"] for each in newest(cluster).values())


CAPS = {
    "records": "import shoal.refresh.twin_search as s; s.MOST_FAR_RECORDS = 0",
    "links": "import shoal.identity.twins as t; t.MOST_LINKS = 1",
}


@pytest.mark.parametrize("cap", CAPS)
def test_far_copies_beyond_a_cap_count_nowhere(cap, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(f"{CAPS[cap]}\nimport shoal.refresh.unread_twins as u; u.TURN_S = 900")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    talk = [sighting(n, NOON + 300 * (n % 5) + n, f"user{n}", f"word{n}") for n in range(20)]
    held = [each | {"relay": "held", "ts": NOON + 5400 + n / 100} for n, each in enumerate(talk)]
    held[0]["user"], later, end = "guest", NOON + 5400, NOON + 7200
    with rig(1, clock=float(NOON), lanes=2) as cluster:
        cluster.save(each | {"relay": relay} for each in talk for relay in "ab")
        cluster.close_through(later)
        wait_for_review(cluster, later)
        cluster.save([*held, {"ts": later, "user": "guest", "same_as": "user0"}, sighting("own", later, relay="held")])
        cluster.close_through(later + 150)

        def totals(until):
            asked = cluster.query(later, until)["messages"], len(cluster.messages(later, until))
            return *asked, cluster.query(NOON, until)["messages"], ask(cluster, "search")["total"]

        assert totals(later + 150) == (1, 1, 21, 21), "before the lead has looked"
        cluster.close_through(end)
        wait_for(lambda: counts(cluster) == {NOON: 12, NOON + 900: 8, later: 1}, "each message to count once")
        assert totals(end) == (1, 1, 21, 21)
        answers = newest(cluster)[later], cluster.query(later, end), ask(cluster, "search")
        assert [each["coverage"]["clocks_capped"] for each in answers] == [True] * 3

        def long_totals():
            long = cluster.call("GET", "/v1/results/long").json()
            return long.get("to"), long.get("messages")

        wait_for(lambda: long_totals() == (end, 21), "the long result")
        for which in ["--long"], ["--version", answers[0]["version"]]:
            assert shoal_json("verify", "--cluster", cluster.directory, *which)["ok"]


@pytest.mark.parametrize("more", [0, 50_000])
def test_far_copies_count_nowhere_once_their_twins_have_expired(more):
    talk, later = chatter(20, NOON, NOON + 900), NOON + 3600
    talk += (sighting(f"more{n}", NOON + n / 100, f"talker{n}", text=f"word{n}") for n in range(more))
    with rig(1, clock=float(NOON), retain_s=5400) as cluster:
        cluster.save(each | {"relay": relay} for each in talk for relay in "ab")
        cluster.close_through(later)
        cluster.save(each | {"relay": "held", "ts": later + n / 100} for n, each in enumerate(talk))
        cluster.close_through(later + 900)
        wait_for(lambda: later in newest(cluster) and counts(cluster) == {NOON: len(talk)}, "each to count once")
        wait_for(lambda: newest(cluster)[later]["coverage"]["copies_elsewhere"], "the version that read the twins")
        version, whole = newest(cluster)[later]["version"], cluster.query(later, later + 900)
        assert (whole["messages"], whole["coverage"]["clocks_capped"]) == (0, False)
        assert "twinned" not in whole["coverage"] | newest(cluster)[later]["coverage"], "clients need no long list"
        cluster.save([sighting("new", later + 4400)])
        cluster.close_through(later + 4500)
        wait_for(lambda: cluster.query(later, later + 900)["coverage"]["clocks_capped"], "the first copies to expire")
        assert (cluster.query(later, later + 900)["messages"], cluster.messages(later, later + 900)) == (0, [])
        refusal = shoal("verify", "--cluster", cluster.directory, "--version", version, status=1).stderr
        assert "no longer retained" in refusal
        cluster.save([sighting("its own", later + 1, relay="held")])
        cluster.close_through(later + 5400)
        assert wait_for(lambda: newest(cluster)[later]["messages"], "the range to be made again") == 1
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", newest(cluster)[later]["version"])[
            "ok"
        ]


@pytest.mark.parametrize("held_until", [2000, 9000])
def test_a_cut_copy_counts_once_before_the_lead_has_measured_a_backlog_that_is_cut_alike(held_until):
    whole = "claim your free lantern tokens before midnight"
    seen = ("a", 1000, whole), ("b", 1000, whole), ("cuts", 1000.3, whole[:30]), ("held", held_until, whole[:30])
    table = Saved([sighting("m", ts, "ann", text, relay=relay) for relay, ts, text in seen]).table
    nearby = Nearby(0, 2700, elsewhere=((9000, 9150),), is_measured=held_until > 2700)
    assert listed([counted([table], (), Question(900, 1800), 9000, Team.solo(), nearby)]) == [("m", whole, 1000, "ann")]
