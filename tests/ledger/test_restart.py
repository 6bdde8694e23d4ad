"""The restart rule, against every order in which members can act."""

import itertools
from pathlib import Path

import pytest

from shoal.ledger.etcd.restart import Step, Waiting, all_blank, is_lost, quorum, without_quorum
from shoal.ledger.etcd.wal import Position, log_position

DISKS = [None, Position(0, 0), Position(1, 3), Position(2, 9), Position(2, 10), Position(3, 8)]


def outcomes(reports):
    """Every state in which no member has anything left to do, with the steps that led there."""
    moved = False
    for name, report in reports.items():
        if report == "running":
            continue
        if all_blank(reports) and not report.saw_all_blank:
            moved = True
            yield from outcomes(reports | {name: Waiting(report.position, saw_all_blank=True)})
        elif (step := without_quorum(name, reports)[0]) is not Step.WAIT:
            moved = True
            yield from (steps | {name: step} for steps in outcomes(reports | {name: "running"}))
    if not moved:
        yield {}


def test_just_a_quorum_resumes_and_it_holds_the_longest_log():
    for size in (1, 3, 5):
        for disks in itertools.product(DISKS, repeat=size):
            reports = {f"m{index}": Waiting(disk) for index, disk in enumerate(disks)}
            if all_blank(reports):
                continue
            present = [disk for disk in disks if disk]
            for steps in outcomes(reports):
                assert list(steps.values()) == [Step.RESUME] * min(quorum(size), len(present))
                assert max(reports[name].position for name in steps) == max(present)


def test_a_member_whose_machine_is_at_fault_gives_way_only_to_a_log_that_is_as_long():
    for disks in itertools.product(DISKS[3:], repeat=3):
        reports = {"a": Waiting(disks[0]), "b": Waiting(disks[1]), "c": Waiting(disks[2], obstacle="it has no room")}
        for steps in outcomes(reports):
            assert max(reports[name].position for name in steps) == max(disks)
            assert ("c" in steps) == (disks[2] > min(disks[:2]))


def test_blank_disks_found_a_ledger_together():
    for disks in itertools.product([None, Position(1, 3)], repeat=3):
        for steps in outcomes({f"m{index}": Waiting(disk) for index, disk in enumerate(disks)}):
            assert list(steps.values()) == [Step.FOUND] * 3


def test_empty_disks_never_found_a_rival_to_a_running_or_silent_member():
    for third in ("running", "silent", Waiting(Position(0, 0))):
        assert without_quorum("a", {"a": Waiting(None), "b": Waiting(None), "c": third})[0] is Step.WAIT


def test_no_member_goes_on_without_one_that_may_serve_or_that_has_a_longer_log():
    own = Position(2, 9)
    for report in ("running", "silent", Waiting(Position(2, 5)), Waiting(Position(2, 10), failures=3)):
        assert not is_lost(report, own, is_voter=False)
    for report in (Waiting(None), Waiting(Position(0, 0))):
        assert is_lost(report, own, is_voter=True)
    assert [is_lost(Waiting(own, failures=1), own, is_voter) for is_voter in (False, True)] == [True, False]


@pytest.mark.parametrize("call", ["open", "iterdir"])
def test_a_log_that_cannot_be_read_passes_for_neither_blank_nor_short(tmp_path, monkeypatch, call):
    def refuse(*_):
        raise PermissionError

    (tmp_path / "member/wal").mkdir(parents=True)
    (tmp_path / "member/wal/0-0.wal").touch()
    with monkeypatch.context() as failing, pytest.raises(PermissionError):
        failing.setattr(Path, call, refuse)
        log_position(tmp_path)
