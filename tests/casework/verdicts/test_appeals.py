"""An appeal on a running cluster, from the ban to the release."""

import csv
import io
import json
import os
import pty
import subprocess
import sys

import pytest

from shoal import Refused
from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, shoal, up, wait_for
from tests.support.crews import start_of
from tests.support.decisions import with_small_tail
from tests.support.desk import Desk, turns
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import START, sighting

SCAM = line_of("zork")


@pytest.fixture
def cluster():
    with rig(1, clock=float(START)) as cluster:
        yield cluster


def on_a_terminal(answer, *arguments):
    ours, theirs = pty.openpty()
    try:
        os.write(ours, f"{answer}\n".encode())
        command = [sys.executable, "-m", "shoal", *map(str, arguments)]
        return subprocess.run(command, stdin=theirs, capture_output=True, text=True)
    finally:
        os.close(ours)
        os.close(theirs)


def test_one_person_is_released_under_the_ids_that_were_banned_while_the_group_has_grown(cluster):
    crew, desk, at = crew_of("UCx", 20), Desk(cluster.directory), ("--cluster", cluster.directory)
    with subscribed(cluster, *VERDICTS) as tool:
        id = desk.quarter(0, turns(0, crew[:14], SCAM))[crew[0].lower()]
        desk.verdict(id, "coordinated", "a scam")
        rename = {"ts": start_of(1) + 1, "user": "Renamed", "same_as": crew[0]}
        assert desk.quarter(1, [rename], turns(1, ["Renamed", *crew[1:]], SCAM))[crew[1].lower()] == id
        rows = csv.DictReader(io.StringIO(shoal("export", "--format", "csv", *at).stdout))
        assert {row["ids"] for row in rows if row["verdict"]} == set(crew[:14])

        evidence = shoal("export", "--person", crew[0], *at).stdout
        (case,) = json.loads(evidence)["cases"]
        assert len(case["messages"]) == 8 and not any(name.lower() in evidence.lower() for name in crew[1:])
        wait_for(lambda: desk.people("renamed"), "the rename to be followed")
        assert [each.is_banned for each in desk.account("renamed").standing] == [True]

        declined = on_a_terminal("n", "verdict", id, "coordinated", "--reason", "again", "--except", "renamed", *at)
        assert declined.returncode == 1 and "adds 6 accounts" in declined.stderr and len(desk.bans().people) == 14
        assert crew[0] in shoal("release", "Renamed", "--reason", "cleared", *at).stdout
        ban, release = tool.distinct(2)
        assert (ban["banned_ids"], release["released_ids"], release["banned"]) == (crew[:14], crew[:1], [])
        assert (bans := desk.bans()).position == release["sequence"]
        assert [each.ids for each in bans.people] == [[name] for name in crew[1:14]]

        given = on_a_terminal("y", "verdict", id, "coordinated", "--reason", "again", *at)
        assert f"passes over {crew[0].lower()}: released by" in given.stdout
        assert tool.distinct(3)[2]["banned_ids"] == crew[14:]
        assert len(shoal("bans", "--csv", *at).stdout.splitlines()) == 20


def test_somebody_who_is_renamed_outside_any_group_stays_spared_after_the_alias_has_expired(cluster):
    crew, desk = crew_of("crew", 14), Desk(cluster.directory)
    id = desk.quarter(0, turns(0, [*crew, "bystander"], SCAM))[crew[0]]
    desk.verdict(id, "coordinated", "a scam", excepting="bystander")
    desk.quarter(1, [{"ts": start_of(1) + 5, "user": "newname", "same_as": "bystander"}])
    wait_for(lambda: desk.people("newname"), "the rename to be followed")
    for period in 400, 401:
        ids = desk.quarter(period, turns(period, [*crew, "newname"], SCAM))
    outcome = desk.verdict(ids["newname"], "coordinated", "again").outcome
    assert [each.name for each in outcome.passed_over] == ["newname"] and not outcome.banned


@pytest.mark.parametrize(("periods", "label"), [((48, 96, 144, 192), "bystander"), ((120, 192), "newname")])
def test_an_exception_follows_a_rename_after_its_verdict_is_withdrawn(cluster, periods, label):
    """They keep speaking, so that the alias is renewed, or are silent until it has lapsed."""
    crew, desk = crew_of("crew", 14), Desk(cluster.directory)
    with subscribed(cluster, *VERDICTS) as tool:
        id = desk.quarter(0, turns(0, [*crew, "bystander"], SCAM))[crew[0]]
        desk.verdict(id, "coordinated", "a scam", excepting="bystander")
        cluster.request("DELETE", f"/v1/verdicts/{id}")
        rename = {"ts": start_of(1) + 1, "user": "newname", "same_as": "bystander"}
        desk.quarter(1, [rename], turns(1, [*crew, "newname"], SCAM))
        wait_for(lambda: desk.people("newname"), "the rename to be followed")
        for period in periods:
            ids = desk.quarter(period, turns(period, [*crew, "newname"], SCAM))
        assert set(ids) == {*crew, label}
        outcome = desk.verdict(ids[label], "coordinated", "again").outcome
        assert [each.name for each in outcome.passed_over] == [label]
        assert [each["banned_ids"] for each in tool.distinct(3)] == [crew, [], crew]
        assert [each.ids for each in desk.bans().people] == [[name] for name in crew]


def test_the_first_holder_of_a_name_does_not_learn_the_names_of_a_later_one(cluster):
    crew, desk = crew_of("crew", 14), Desk(cluster.directory)

    def leaves_pat(period, new):
        return [{"ts": start_of(period) + 4, "user": user, "same_as": "pat"} for user in (new, "pat")]

    id = desk.quarter(0, leaves_pat(0, "first"), turns(0, [*crew, "first", "pat"], SCAM))[crew[0]]
    desk.verdict(id, "coordinated", "a scam", excepting="first")
    for period in 1, 400:
        desk.quarter(period)
    desk.quarter(401, leaves_pat(401, "second"))
    assert [each.is_banned for each in wait_for(lambda: desk.people("second"), "the rename to be followed")] == [True]


def test_a_name_that_somebody_only_passed_through_is_theirs_for_just_that_time(cluster):
    """The first leaves `brief` and `guest` to strangers. The second leaves `spare` once the alias has expired."""
    crew, desk = crew_of("crew", 14), Desk(cluster.directory)

    def renamed(period, old, new):
        return [{"ts": start_of(period) + 4, "user": user, "same_as": old} for user in (new, old)]

    def passed_over(period, renames, *names):
        id = desk.quarter(period, *renames, turns(period, [*crew, *names], SCAM))[crew[0]]
        return [each.name.split()[0] for each in desk.preview_verdict(id, "coordinated").passed_over]

    briefly = [
        {"ts": START + 4, "user": "brief", "same_as": "first"},
        sighting("briefly", START + 6, "brief"),
        {"ts": START + 8, "user": "brief", "same_as": "brief"},
    ]
    id = desk.quarter(0, briefly, renamed(0, "spare", "gone"), turns(0, [*crew, "first", "second"], SCAM))[crew[0]]
    desk.verdict(id, "coordinated", "a scam", excepting=["first", "second"])
    desk.quarter(1, renamed(1, "first", "guest"), renamed(1, "second", "spare"))
    wait_for(lambda: desk.people("guest"), "the renames to be followed")
    desk.quarter(2, renamed(2, "guest", "last"))
    wait_for(lambda: desk.people("last"), "the rename to be followed")
    assert passed_over(3, [], "guest") == passed_over(4, [], "brief") == []
    desk.quarter(400)
    assert passed_over(401, [renamed(401, "spare", "newest")], "guest", "last", "newest") == ["last", "spare"]


def test_somebody_whom_a_late_alias_makes_one_person_of_two_is_cleared_under_both_ids(cluster):
    crew, others, desk = crew_of("crew", 14), crew_of("other", 14), Desk(cluster.directory)
    id = desk.quarter(0, turns(0, [*crew, "ann", "bob"], SCAM))[crew[0]]
    desk.verdict(id, "coordinated", "a scam")
    desk.verdict(desk.quarter(1, turns(1, [*others, "ann2", "bob2"], line_of("quux")))[others[0]], "coordinated", "too")
    desk.quarter(2, [{"ts": start_of(1) + 1, "user": f"{name}2", "same_as": name} for name in ("ann", "bob")])
    wait_for(lambda: len(desk.people("ann")) == len(desk.people("bob")) == 2, "the late aliases to be followed")
    excepted = desk.verdict(id, "coordinated", "again", excepting="bob", seen_in=desk.result(1))
    assert excepted.released == ["bob", "bob2"]
    assert desk.release_person("ann", "an appeal").released_ids == ["ann", "ann2"]
    assert {each.name for each in desk.bans().people} == {*crew, *others}


def test_a_release_waits_for_an_earlier_ban_of_the_same_person_and_a_stranger_does_not(cluster):
    crew, strangers, desk = crew_of("crew", 14), crew_of("other", 14), Desk(cluster.directory)
    first = desk.quarter(0, turns(0, crew, SCAM), turns(0, strangers, line_of("quux"), 52))
    second = desk.quarter(1, turns(1, [crew[0], *crew_of("new", 13)], line_of("plok")))[crew[0]]
    with subscribed(cluster, *VERDICTS) as tool:
        tool.answer = lambda event: (400 if event["group"]["id"] == first[crew[0]] else 200, {})
        desk.verdict(first[crew[0]], "coordinated", "a scam")
        desk.verdict(second, "coordinated", "another", excepting=crew[0])
        desk.verdict(first[strangers[0]], "coordinated", "a third")
        assert [each["group"]["id"] for each in tool.distinct(1)] == [first[strangers[0]]]
        tool.answer_with(200)
        later = [each["sequence"] for each in tool.distinct(4)[1:]]
    assert later == sorted(later)


def test_an_erasure_reaches_the_segments_and_a_restore_sends_no_ban_for_it(tmp_path, monkeypatch):
    with_small_tail(tmp_path, monkeypatch)
    crew = crew_of("crew", 14)
    with rig(1, clock=float(START)) as cluster, subscribed(cluster, *VERDICTS) as tool:
        id = (desk := Desk(cluster.directory)).quarter(0, turns(0, crew, SCAM))[crew[0]]
        desk.verdict(id, "watch", f"led by {crew[0]}")
        revision = desk.verdict(id, "coordinated", f"{crew[0]} again").revision
        assert list(cluster.directory.glob("n0/objects/members-*"))
        tool.distinct(2), desk.until_told()
        shoal("backup", "--out", tmp_path / "backup", "--cluster", cluster.directory)
        desk.release_person(crew[1], "cleared")
        desk.erase(crew[0])
        assert tool.distinct(4)[3]["group"]["members"] == crew[2:]
        cluster.kill("n0")
        cluster.local.start("n0")
        verdicts = desk.get(f"verdicts/{id}")
        assert [each["reason"] for each in verdicts["rulings"]] == ["led by [erased]", "[erased] again"]
        assert (verdicts["revision"], verdicts["rulings"][-1]["member_list"]["members"]) == (revision, 12)
        with pytest.raises(Refused, match="no decision names"):
            desk.release_person(crew[0], "gone")
        cluster.kill("n0")
        shoal("restore", tmp_path / "backup", "--dir", tmp_path / "copy", "--since", cluster.directory)
        with up(tmp_path / "copy"):
            desk = Desk(tmp_path / "copy")
            assert [each.name for each in desk.bans().people] == crew[1:]
            desk.withdraw_verdict(id)
            doubt, withdrawal = sorted(tool.distinct(6)[4:], key=lambda each: each["sequence"])
    assert (doubt["event"], doubt["in_doubt_after"]) == ("bans.in_doubt", revision)
    assert withdrawal["event"] == "verdict.withdrawn" and doubt["sequence"] > tool.distinct(4)[3]["sequence"]
