"""Known issues of the README that belong to no other test file. Each test says what should happen, and fails."""

import json
from collections import Counter

import pytest

from shoal.ledger.etcd.restart import Step, Waiting, without_quorum
from shoal.ledger.etcd.wal import Position
from tests.support.cluster import rig
from tests.support.scripted import END, START, sighting


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("Counting again would change the other groups, and the version's own input is gone.")
def test_a_version_no_longer_counts_the_messages_of_a_person_who_was_erased():
    with rig(1, clock=START) as cluster:
        cluster.save([sighting("1", START + 1, "ann"), sighting("2", START + 2, "bob")])
        cluster.close_through(END)
        cluster.latest()
        cluster.request("POST", "/v1/erasures", json={"name": "ann"})
        assert cluster.latest()["messages"] == 1


@known("The silent member may hold the only copy of a write.")
def test_two_good_members_start_after_a_power_cut_without_the_third():
    reports = {"a": Waiting(Position(2, 9)), "b": Waiting(Position(2, 9)), "c": "silent"}
    assert Step.RESUME in {without_quorum(name, reports)[0] for name in "ab"}


@pytest.fixture(scope="module")
def period():
    """Ann says one thing twice under one id. Bob's cut copy is 5 s from the whole, and cy's copies are 1 s apart."""
    records = [
        *(sighting("1", START + at, "ann") for at in (10, 600)),
        sighting("2", START + 160, "bob", "buy cheap coins today"),
        sighting("2", START + 165, "bob", "buy cheap co", relay="r1"),
        *(sighting("3", START + 310 + at, "cy", relay=f"r{at}") for at in (0, 1)),
    ]
    with rig(3, clock=START) as cluster:
        cluster.save(records)
        cluster.close_through(END)
        listing = cluster.call("GET", f"/v1/messages?from={START}&to={END}").body.splitlines()
        yield Counter(json.loads(line)["user"] for line in listing), cluster.latest()["coverage"]["windows"]


@known("It looks the same as a copy from a relay with a wrong clock.")
def test_the_same_text_said_again_under_one_id_counts_again(period):
    assert period[0]["ann"] == 2


@known("With two relays, it looks the same as an edit.")
def test_a_cut_copy_from_a_relay_that_is_seconds_off_counts_once(period):
    assert period[0]["bob"] == 1


@known("A window counts what it stores, and copies are told apart later.")
def test_a_windows_records_count_a_message_once(period):
    assert sum(each["records"] for each in period[1] if each["start"] == START + 300) == 1
