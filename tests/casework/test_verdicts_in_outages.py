"""What becomes of verdicts while all the nodes with some of their objects are down."""

import contextlib
import os
import shutil
import sqlite3

import pytest

from shoal.casework.decisions import MemberListSize, Reversal, Ruling
from shoal.casework.member_list import Label, MemberList, ShownPerson
from shoal.ledger.key_file import KeyFile
from shoal.migrations.verdicts.sharing import RuledOn, share_of, shared_out
from tests.casework.test_queue import files, until_filed
from tests.support.campaigns import SETTINGS, crew_of, line_of, play
from tests.support.cluster import rig, shoal, up, wait_for
from tests.support.desk import Desk, ban_list, turns
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import START

CREW, SCAM, BACK = crew_of("crew", 16), line_of("zork"), 9 * 96
OUTAGES = """
import pathlib
from shoal.casework.verdicts.store import VerdictStore
from shoal.refresh.groups.store import GroupStore
from shoal.refresh.groups.filing import Filing
from shoal.runtime.network import RetryLater
def failing(kind, method):
    async def unless_down(*arguments):
        if pathlib.Path(__file__).with_name(kind).exists():
            raise RetryLater("its holders are down")
        return await method(*arguments)
    return unless_down
GroupStore._ask, Filing._change = failing("records", GroupStore._ask), failing("records", Filing._change)
VerdictStore.as_known = failing("lists", VerdictStore.as_known)
"""


@pytest.fixture
def after_a_long_absence(tmp_path, monkeypatch):
    """A crew is known only by its verdict. The files `records` and `lists` stand for outages of their holders."""
    (tmp_path / "sitecustomize.py").write_text(OUTAGES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(START)) as cluster, subscribed(cluster, *VERDICTS) as tool:
        id = (desk := Desk(cluster.directory)).quarter(0, turns(0, CREW[:14], SCAM))[CREW[0]]
        desk.verdict(id, "coordinated", "a scam", excepting=CREW[5])
        for period in BACK - 2, BACK - 1:
            desk.quarter(period)
        wait_for(lambda: desk.rows()[id].version is None, "its version to expire")
        until_filed(cluster)
        yield cluster, desk, tool, id


def test_a_ruled_group_is_known_by_its_member_list_while_the_records_are_away(after_a_long_absence, tmp_path):
    _, desk, _, id = after_a_long_absence
    (tmp_path / "records").touch()
    assert desk.quarter(BACK, turns(BACK, CREW[2:], SCAM))[CREW[2]] == id
    assert (desk.result().tracking[id].status, desk.result().verdicts[id].verdict) == ("returning", "coordinated")


@pytest.mark.parametrize(("verdict", "back"), [("benign", CREW), ("coordinated", CREW[2:])])
def test_a_ban_tool_is_told_when_two_ids_become_one(after_a_long_absence, tmp_path, verdict, back):
    _, desk, tool, id = after_a_long_absence
    for kind in "records", "lists":
        (tmp_path / kind).touch()
    stop_gap = desk.quarter(BACK, turns(BACK, back, SCAM))[CREW[2]]
    assert stop_gap != id
    desk.verdict(stop_gap, verdict, "again", seen_in=desk.result())
    for kind in "lists", "records":
        (tmp_path / kind).unlink()
    desk.quarter(BACK + 1)
    wait_for(lambda: ban_list(tool.taken) == {id: (verdict, {*CREW} - {CREW[5]})}, "one verdict")


def test_a_pools_exception_holds_for_its_part_while_the_records_are_away(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(OUTAGES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(START)) as cluster:
        desk, crews = Desk(cluster.directory), (CREW, *[crew_of("other", 18)] * 3)
        id, *_ = [desk.quarter(at, turns(at, members, SCAM))[members[0]] for at, members in enumerate(crews)]
        desk.verdict(desk.result(long=True).groups[0].id, "coordinated", "one scam", excepting=CREW[0])
        (tmp_path / "records").touch()
        desk.verdict(id, "coordinated", "a scam", seen_in=desk.result(1))
        assert desk.result(1).covers[id].excepted == CREW[:1]


def test_a_case_from_a_long_result_is_completed_from_a_later_one():
    with rig(1, **SETTINGS) as cluster:

        def restart_with(path, moved):
            cluster.kill("n0")
            path.rename(moved)
            cluster.local.start("n0")

        play(cluster, range(9), "alpha")
        (path,) = cluster.directory.rglob(f"messages-*-{cluster.latest()['coverage']['windows'][0]['digest']}")
        restart_with(path, aside := cluster.directory / "aside")
        id, desk = play(cluster, range(9, 10), "alpha")["groups"][0]["id"], Desk(cluster.directory)
        desk.verdict(id, "coordinated", "a drip")
        wait_for(lambda: desk.get("cases"), "the case")
        assert desk.get("case", group=id, kept="true")["evidence"]["missing"]
        restart_with(aside, path)
        play(cluster, range(10, 11), "alpha")
        restart_with(path, path)  # a node looks after the cases when it starts, and then only every minute
        wait_for(lambda: not desk.get("case", group=id, kept="true")["evidence"]["missing"], "a whole case")


def copy_with_ledger(folder, to):
    """The ledger's log is merged and deleted whenever its last connection closes, so SQLite must copy it."""
    shutil.copytree(folder, to, ignore=shutil.ignore_patterns("*.sock", "ledger.db*"))
    source, copy = (sqlite3.connect(each / "ledger.db") for each in (folder, to))
    with contextlib.closing(source), contextlib.closing(copy):
        source.backup(copy)


def test_a_ban_tool_is_told_of_the_verdicts_that_a_restore_undoes(tmp_path):
    def restore(name, *more):
        return shoal("restore", tmp_path / "backup", "--dir", tmp_path / name, "--nodes", 1, *more).stderr

    crews = {name: crew_of(name) for name in ("given", "changed", "withdrawn", "same")}
    with contextlib.ExitStack() as stack:
        with rig(1, clock=float(START)) as cluster:
            tool, desk = stack.enter_context(subscribed(cluster, *VERDICTS)), Desk(cluster.directory)
            found = desk.quarter(0, *(turns(0, crews[it], line_of(it), 25 * n) for n, it in enumerate(crews)))
            ids = {name: found[crew[0]] for name, crew in crews.items()}
            for name in "changed", "withdrawn", "same":
                desk.verdict(ids[name], "coordinated", "a scam")
            shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
            desk.verdict(ids["given"], "coordinated", "a scam")
            desk.verdict(ids["changed"], "benign", "ours")
            desk.request("DELETE", f"/v1/verdicts/{ids['withdrawn']}")
            tool.distinct(6)
            assert "The old cluster still answers" in restore("beside it")
            cluster.kill("n0")
            copy_with_ledger(cluster.directory, old := tmp_path / "old")
        assert "Webhooks" not in restore("trial", "--trial", "--since", old)
        assert "ban list is in doubt" in restore("copy", "--since", old)
        with up(tmp_path / "copy"):
            lost, events = tool.distinct(6)[:6], sorted(tool.distinct(8)[6:], key=lambda each: each["sequence"])
            Desk(tmp_path / "copy").until_told()
    told = [(each["event"], each["group"]["id"]) for each in events]
    assert told == [("verdict.withdrawn", ids["given"]), ("bans.in_doubt", "")] and len(tool.distinct(8)) == 8
    assert [each["sequence"] > events[1]["in_doubt_after"] for each in lost] == [False] * 3 + [True] * 3
    assert events[0]["sequence"] > lost[-1]["sequence"]
    assert ban_list(tool.taken) == {
        ids["same"]: ("coordinated", set(crews["same"])),
        ids["changed"]: ("benign", set(crews["changed"])),
    }


def test_a_restore_that_has_lost_nothing_tells_nobody(tmp_path):
    with rig(1, clock=float(START)) as cluster, subscribed(cluster, *VERDICTS):
        id = (desk := Desk(cluster.directory)).quarter(0, turns(0, CREW, SCAM))[CREW[0]]
        desk.verdict(id, "coordinated", "a scam")
        shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
        cluster.kill("n0")
        copy_with_ledger(cluster.directory, old := tmp_path / "old")
    assert (
        "no later decision" in shoal("restore", tmp_path / "backup", "--dir", tmp_path / "copy", "--since", old).stderr
    )


def test_a_restore_without_the_ledger_lifts_the_bans_that_a_later_backup_knows_and_sends_none(tmp_path):
    crews = {name: crew_of(name) for name in ("given", "changed", "withdrawn")}
    with contextlib.ExitStack() as stack:
        with rig(1, clock=float(START)) as cluster:
            tool, desk = stack.enter_context(subscribed(cluster, *VERDICTS)), Desk(cluster.directory)
            found = desk.quarter(0, *(turns(0, crews[it], line_of(it), 25 * n) for n, it in enumerate(crews)))
            given, changed, withdrawn = (found[crew[0]] for crew in crews.values())
            for id in changed, withdrawn:
                desk.verdict(id, "coordinated", "a scam")
            desk.withdraw_verdict(withdrawn)
            for name, id in ("backup", given), ("later", withdrawn):
                shoal("backup", "--out", tmp_path / name, "--cluster", cluster.directory)
                desk.verdict(id, "coordinated", "a scam")
            desk.verdict(changed, "benign", "ours")
            tool.distinct(6)
        said = shoal("restore", tmp_path / "backup", "--dir", tmp_path / "copy", "--since", tmp_path / "later").stderr
        assert "ban list is in doubt" in said
        with up(tmp_path / "copy"):
            events = sorted(tool.distinct(8)[6:], key=lambda each: each["sequence"])
            Desk(tmp_path / "copy").until_told()
    told = [(each["event"], each["group"]["id"]) for each in events]
    assert told == [("verdict.withdrawn", given), ("bans.in_doubt", "")] and len(tool.distinct(8)) == 8


def test_a_verdict_that_is_given_up_with_its_key_leaves_the_queue():
    with rig(1, clock=float(START)) as cluster:
        id = (desk := Desk(cluster.directory)).quarter(0, turns(0, CREW, SCAM))[CREW[0]]
        before = wait_for(lambda: files(cluster).get("verdicts_in"), "the records")
        desk.verdict(id, "coordinated", "a scam")
        wait_for(lambda: files(cluster)["verdicts_in"] > before, "the verdict to be filed")
        cluster.kill("n0")
        KeyFile(cluster.directory / "n0").path.unlink()
        cluster.local.start("n0")
        wait_for(lambda: "without the key" in cluster.status()["summary"], "the loss to be told")
        desk.request("DELETE", "/v1/lost-entries")
        assert desk.open_ids() == {id}


def test_a_ban_tool_is_told_that_a_verdict_may_have_been_lost_with_the_ledger(tmp_path):
    with contextlib.ExitStack() as stack:
        with rig(1, clock=float(START)) as cluster:
            tool, desk = stack.enter_context(subscribed(cluster, *VERDICTS)), Desk(cluster.directory)
            id = desk.quarter(0, turns(0, CREW, SCAM))[CREW[0]]
            shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
            desk.verdict(id, "coordinated", "a scam")
            tool.distinct(1)
        assert "ban list is in doubt" in shoal("restore", tmp_path / "backup", "--dir", tmp_path / "copy").stderr
        with up(tmp_path / "copy"):
            ban, doubt = tool.distinct(2)
            bans = Desk(tmp_path / "copy").bans()
    assert doubt["in_doubt_after"] == bans.in_doubt_after < ban["sequence"] < doubt["sequence"] == bans.position
    assert not bans.people


def test_the_rulings_of_parted_groups_go_with_their_people():
    def given(verdict, on, **more):
        return Ruling(verdict, "", "ana", 1, member_list=MemberListSize(on, 1, 0), **more)

    people = {"g-a": set("abc"), "g-b": set("xyz")}
    ruled_on = {on: RuledOn("g-a", set(on)) for on in ("abc", "xyz", "abcxyz")}
    ours, theirs, none = given("coordinated", "abc"), given("benign", "xyz"), Ruling(None, "", "bo", 2)
    assert shared_out([ours, theirs], ruled_on, people) == {"g-a": [ours], "g-b": [theirs]}
    maybe_meant = given("coordinated", "abc", needs_review=True)
    assert shared_out([ours, theirs, none], ruled_on, people) == {"g-a": [maybe_meant], "g-b": [theirs, none]}
    assert shared_out([ours, none, theirs], ruled_on, people) == {"g-a": [ours, none], "g-b": [theirs]}
    back = given("coordinated", "abc", restored=Reversal("bo", 2))
    assert shared_out([ours, theirs, back], ruled_on, people) == {"g-a": [ours], "g-b": [theirs, none]}
    on_all, in_doubt = given("watch", "abcxyz"), given("watch", "abcxyz", needs_review=True)
    assert shared_out([ours, on_all], ruled_on, people) == {"g-a": [ours, in_doubt], "g-b": [in_doubt]}
    assert shared_out([ours, on_all, back], ruled_on, people) == {
        "g-a": [ours, in_doubt, back],
        "g-b": [in_doubt, none],
    }
    whole = MemberList.having("g-a", [ShownPerson((Label(name, 1),)) for name in "abcmxyz"])
    assert [share_of(id, whole, people).covered for id in people] == [list("abcm"), list("xyz")]
