"""The rows of docs/known-issues.md that belong to no other test file. Each test says what should happen, and fails."""

import pytest

from shoal.ledger.etcd.restart import Step, Waiting, without_quorum
from shoal.ledger.etcd.wal import Position
from shoal.windows.calendar import Page
from shoal.windows.outages import _noting_outage
from shoal.windows.settings import Settings
from tests.support.cluster import rig
from tests.support.scripted import END, START, sighting


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("The silent member may hold the only copy of a write.")
def test_two_good_members_start_after_a_power_cut_without_the_third():
    reports = {"a": Waiting(Position(2, 9)), "b": Waiting(Position(2, 9)), "c": "silent"}
    assert Step.RESUME in {without_quorum(name, reports)[0] for name in "ab"}


@known("Relays name themselves, so a list with no bound would let one fill the ledger.")
def test_a_result_lists_more_than_2048_relays():
    with rig(1, clock=START) as cluster:
        cluster.save([sighting(str(number), START + 1, "ann", relay=f"r{number}") for number in range(2100)])
        cluster.close_through(END)
        assert not cluster.latest()["coverage"]["relays_capped"]


@known("It looks the same as a heartbeat that was late.")
def test_an_outage_of_eight_seconds_is_listed():
    page = Page(settings=Settings(lanes=1), first=0, closed=-1, floor=0, clock=None)
    assert _noting_outage(10.0, 18.0, page).outages


@known("A late copy is a row of its own, so its name is resolved at its own time.")
def test_a_message_that_is_repeated_across_a_rename_counts_once_if_the_repeat_is_late():
    with rig(1, clock=START, lanes=1) as cluster:
        cluster.save([sighting("1", START + 9, "guest"), {"ts": START + 14, "user": "guest", "same_as": "ann"}])
        cluster.close_through(START + 150)
        cluster.save([sighting("1", START + 16, "guest")])
        cluster.close_through(END)
        assert cluster.latest()["messages"] == 1
