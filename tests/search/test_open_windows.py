"""A search allows for a wrong clock that only late records in open windows show."""

import pytest

from tests.identity.test_rules import CUT, LONG
from tests.search.test_beside_refreshes import perform, say, until_searched
from tests.search.test_equals_scan import ask, wait_for_review
from tests.support.cluster import json_lines, rig
from tests.support.scripted import END, START, sighting
from tests.test_known_issues import known


def talk():
    """Three right relays see the hellos, and only one sees ann's lines."""
    hellos = [sighting(n, START + 200 + 4 * n, f"user{n}", "hello", relay=r) for n in range(60) for r in "abc"]
    return [*hellos, *(sighting(f"ann{n}", START + 210 + 20 * n, "ann", LONG, relay="a") for n in range(10))]


def slow_copies(lines, error):
    own = (each for each in lines if each["relay"] == "a")
    return [each | {"relay": "slow", "ts": each["ts"] + error, "text": each["text"][: len(CUT)]} for each in own]


@pytest.mark.parametrize("late", ["every copy", "the slow copies", "those of a clock with another error"])
def test_its_cut_copies_count_once_and_its_own_lines_have_their_true_times(late):
    right, lone = talk(), sighting("lone", START + 300, "bob", CUT, relay="slow")
    before = [sighting(f"early{n}", START + 50 + n, "cat", "hello", relay=r) for n in range(9) for r in "abc"]
    before += slow_copies(before, -30) * ("another" in late)
    with rig(1, clock=float(START), lanes=2) as cluster:
        cluster.save([*before, *right * (late != "every copy")])
        cluster.close_through(END)
        wait_for_review(cluster, END)
        cluster.save([*right, *slow_copies(right, -100), lone])
        listed = [each for each in cluster.messages(START, END) if each["text"] != "hello"]
        assert (len(listed), [each["ts"] for each in listed if each["id"] == "lone"]) == (11, [START + 400])
        found = ask(cluster, "search", q=CUT.split()[0])
        assert sorted(found["messages"], key=lambda each: each["id"]) == sorted(listed, key=lambda each: each["id"])
        assert not found["coverage"]["clocks_capped"]
        assert ask(cluster, "account", name="ann")["messages"] == 10


def test_so_it_does_on_the_wall_clock():
    async def script(world):
        await until_searched(world, ts := await say(world, 20))
        right = [each | {"relay": relay} for each in world.promises.sent.values() for relay in "ab"]
        slow = [each | {"relay": "slow", "ts": ts - 4, "text": "an"} for each in right[::2]]
        assert (await world.insist("POST", "records", json_lines([*right, *slow]).encode())).status == 200
        found = (await world.insist("GET", "search?room=zoo")).json()
        assert (found["total"], found["coverage"]["clocks_capped"]) == (20, False)

    perform(script)


@pytest.mark.parametrize("start", [START, START - 1800], ids=["on one node", "by the team"])
def test_so_does_a_query_of_rooms(start):
    with rig(1, clock=float(START), lanes=1) as cluster:
        cluster.save(right := talk())
        cluster.close_through(END)
        wait_for_review(cluster, END)
        cluster.save(slow_copies(right, -100))
        assert cluster.query(start, END, rooms=[right[0]["room"]])["messages"] == 70


@known("Until the next refresh, clocks are measured only by copies under one name.")
def test_a_search_allows_for_a_clock_that_only_copies_under_two_names_show():
    right, names = talk(), ["ann", *(f"user{n}" for n in range(60))]
    renamed = [each | {"user": f"new-{each['user']}"} for each in slow_copies(right, -100)]
    with rig(1, clock=float(START), lanes=1) as cluster:
        cluster.save([*right, *renamed, *({"ts": START, "user": f"new-{name}", "same_as": name} for name in names)])
        cluster.close_through(END - 150)
        total, listed = ask(cluster, "search", room=right[0]["room"])["total"], len(cluster.messages(START, END - 150))
    assert total == listed
