"""Known issues of the README that belong to no other test file. Each test says what should happen, and fails."""

import pytest

from shoal.casework.basis import Basis
from shoal.detector.findings import Group
from shoal.ledger.etcd.restart import Step, Waiting, without_quorum
from shoal.ledger.etcd.wal import Position
from tests.refresh.test_tracking import Shift, people


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("It looks the same as a campaign that replaces its accounts.")
def test_a_crew_that_was_once_reported_with_another_does_not_take_its_id():
    shift = Shift()
    [(id, _)] = shift.publish(1, people(0, 12))
    shift.publish(2, people(0, 24))
    assert shift.publish(3, people(12, 24))[0][0] != id


@known("It looks the same as a feed that links to its next page.")
def test_a_benign_verdict_does_not_cover_a_new_link_on_a_known_site():
    group = Group(members=[], keywords=["quiz", "answer", "short.example/phish"], rooms=[], score=1)
    assert Basis(1, 0, 1, (), ("quiz", "answer", "short.example/quiz")).is_departed_from(group, 2)


@known("The silent member may hold the only copy of a write.")
def test_two_good_members_start_after_a_power_cut_without_the_third():
    reports = {"a": Waiting(Position(2, 9)), "b": Waiting(Position(2, 9)), "c": "silent"}
    assert Step.RESUME in {without_quorum(name, reports)[0] for name in "ab"}
