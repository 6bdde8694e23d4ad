"""Copies of one message whose times fall on both sides of a range's start."""

import os

import pytest

from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, sighting
from tests.support.shift import alias, group_of, read

BOT = bot_names(0)[0]
SECOND = [*chatter(300, END, END + 900), *bots(1, END)]
EARLIER_COPIES = [
    sighting("rounded", END - 0.4, "ann"),
    sighting("far", START + 1, "bea"),
    sighting("renamed", END - 2, "guest1"),
    sighting("unmasked", END - 2, "mask"),
    sighting("cut", END - 1, "dan"),
    sighting("shared", END - 1, "eve"),
]
LATER_COPIES = [
    sighting("rounded", END, "ann"),
    sighting("far", END + 899, "bea"),
    sighting("renamed", END + 2, "guest2"),
    sighting("unmasked", END + 2, BOT),
    sighting("cut", END + 0.5, "dan", text="see you a"),
]
OTHERS = [sighting("shared", END + 1, "fay"), sighting("inside", END + 99, "gus"), sighting("inside", END + 101, "gus")]
ALIASES = [alias("guest1", START, "cat"), alias("guest2", END + 1, "cat"), alias("mask", START, BOT)]


def version(cluster, number):
    wait_for(lambda: cluster.call("GET", f"/v1/results/{number}").status == 200, f"version {number}")
    return read(cluster, f"/v1/results/{number}")


@pytest.fixture(scope="module")
def straddled():
    with rig(4, clock=START) as cluster:
        cluster.save(ALIASES + EARLIER_COPIES + LATER_COPIES + OTHERS + SECOND)
        cluster.close_through(END + 900)
        version(cluster, 2)
        yield cluster


def test_a_message_counts_only_in_the_period_of_its_earliest_copy(straddled):
    first, second = version(straddled, 1), version(straddled, 2)
    assert (first["messages"], second["messages"], second["users"]) == (6, len(SECOND) + 2, 317)
    assert (second["coverage"]["copies_from"], second["coverage"]["counted_earlier"]) == (START, 5)
    assert min(window["start"] for window in second["coverage"]["windows"]) == END
    for number in (1, 2):
        assert shoal_json("verify", "--cluster", straddled.directory, "--version", number)["ok"]


@pytest.mark.parametrize("cut", [END - 1, END, END + 1, END + 100, END + 150])
def test_queries_and_lists_add_up_wherever_they_are_cut(straddled, cut):
    whole, halves = straddled.messages(START, END + 800), [(START, cut), (cut, END + 800)]
    listed = [message for half in halves for message in straddled.messages(*half)]
    assert sorted(listed, key=str) == sorted(whole, key=str)
    assert sum(straddled.query(*half)["messages"] for half in halves) == len(whole)


def test_a_room_does_not_count_a_message_that_counted_earlier(straddled):
    assert straddled.query(END, END + 900, rooms=["#docks"])["messages"] == 2


def test_evidence_leaves_out_a_copy_that_counted_earlier_under_another_name(straddled):
    group = group_of(version(straddled, 2), BOT)
    evidence = read(straddled, "/v1/evidence", version=2, group=group["id"])
    assert {member["messages"] for member in evidence["members"]} == {6}


def test_an_earlier_copy_that_comes_late_reissues_both_periods():
    with rig(3, clock=START) as cluster:
        cluster.save([sighting("first", START + 5), sighting("m", END + 1), sighting("second", END + 5)])
        cluster.close_through(END + 900)
        assert [version(cluster, number)["messages"] for number in (1, 2)] == [1, 2]
        assert cluster.save([sighting("m", END - 1)])["late"] == 1
        cluster.close_through(END + 1800)
        assert cluster.query(END, END + 900)["messages"] == len(cluster.messages(END, END + 900)) == 1
        assert {(each["to"], each["messages"]) for each in (version(cluster, 4), version(cluster, 5))} == {
            (END, 2),
            (END + 900, 1),
        }
        for number in (2, 4, 5):
            shoal("verify", "--cluster", cluster.directory, "--version", number)


def test_a_stand_in_finds_the_earlier_copies():
    people = [f"user{number}" for number in range(100)]
    with rig(4, clock=START) as cluster:
        cluster.save([sighting("m", END + drift, person) for person in people for drift in (-1, 1)])
        cluster.close_through(END)
        assert version(cluster, 1)["messages"] == 100
        cluster.kill("n2")
        cluster.close_through(END + 900)
        second = version(cluster, 2)
        assert (second["messages"], second["coverage"]["alias_gaps"]) == (0, [])


def test_the_oldest_range_that_is_retained_has_its_whole_look_back():
    with rig(3, clock=START, retain_s=900) as cluster:
        cluster.save([sighting("m", END - 1, BOT), sighting("m", END + 1, BOT), *SECOND, *bots(1), *chatter(300)])
        cluster.close_through(END + 900)
        first, second = version(cluster, 1), version(cluster, 2)
        evidence = f"/v1/evidence?version=2&group={group_of(second, BOT)['id']}"
        expiring = f"/v1/evidence?version=1&group={group_of(first, BOT)['id']}"
        wait_for(lambda: cluster.call("GET", expiring).status == 410, "the first period to expire")
        assert cluster.call("POST", "/v1/queries", {"from": END - 1, "to": END + 900}).status == 410
        assert second["messages"] == cluster.query(END, END + 900)["messages"] == len(SECOND)
        assert len(cluster.messages(END, END + 900)) == len(SECOND)
        assert {member["messages"] for member in cluster.call("GET", evidence).json()["members"]} == {6}
        shoal("verify", "--cluster", cluster.directory)

        cluster.close_through(END + 1800)
        wait_for(lambda: cluster.call("GET", evidence).status == 410, "the second period to expire")
        assert "no longer retained" in shoal("verify", "--cluster", cluster.directory, "--version", 2, status=1).stderr
        wait_for(lambda: not on_disk(cluster, END - 1), "the first period to leave the disks")
        assert on_disk(cluster, END + 1)


def test_a_reissue_of_the_oldest_range_that_is_retained_has_its_whole_look_back():
    with rig(3, clock=START, retain_s=1800) as cluster:
        cluster.save([sighting("m", END - 1), sighting("m", END + 1)])
        cluster.close_through(END + 900)
        assert version(cluster, 2)["messages"] == 0
        assert cluster.save([sighting("late", END + 5)])["late"] == 1
        cluster.close_through(END + 1800)
        reissue = version(cluster, 4)
        assert (reissue["from"], reissue["messages"], reissue["coverage"]["copies_from"]) == (END, 1, START)
        shoal("verify", "--cluster", cluster.directory, "--version", 4)


def on_disk(cluster, ts):
    return list(cluster.directory.glob(f"*/objects/messages-*-{cluster.settings.slot(ts)}-*"))


def test_a_version_can_be_verified_for_as_long_as_expiry_waits(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import shoal.refresh.lead.retention as r; r.usual_floor = lambda *_: 0")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=START, retain_s=900) as cluster:
        cluster.save(chatter(30))
        cluster.close_through(END + 3600)
        cluster.latest(lambda result: result["to"] == END + 3600)
        shoal("verify", "--cluster", cluster.directory, "--version", 1)
