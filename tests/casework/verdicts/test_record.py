"""A report's view of the log: a row for each person and decision, and each day's counts."""

import csv
import io
import json
import random
import time

import pytest

from shoal import Client, Error, Refused
from shoal.casework.queue.answers import DayCount, DayReport, QueuePage
from shoal.casework.queue.days import day_reports
from shoal.casework.verdicts.entries import IntakeEnded, NewcomersDropped
from shoal.casework.verdicts.numbers import Numbers
from shoal.casework.verdicts.record import DecisionRecord
from shoal.client import messages
from tests.support.campaigns import crew_of, line_of
from tests.support.cluster import rig, shoal, wait_for
from tests.support.decisions import bare_node, taking_in
from tests.support.desk import Desk, turns
from tests.support.scripted import END, START, sighting
from tests.support.traces import files_with

DAY_S = 86_400


@pytest.fixture
async def node(tmp_path):
    async with bare_node(tmp_path) as node:
        yield node


async def rows_of(node, *span):
    record = await node.store.read(DecisionRecord)
    return [row for each in record.decisions(*span) for row in record.rows(each, {})]


async def test_each_decision_has_a_row_for_each_person_whom_it_was_about(node):
    await node.rule("g-a", "coordinated", ["ann", "bob", "cy"], excepting=["cy"])
    await node.rule("g-b", "coordinated", ["bob", "dee"], by="eve")
    node.site.now = 200
    await node.release("bob")
    await node.rule("g-a", "benign", ["ann"])
    await node.withdraw("g-b")
    facts = [(e.decision, e.name, e.previous, e.verdict, e.ban, e.group, e.other_groups) for e in await rows_of(node)]
    assert facts == [
        ("verdict", "ann", None, "coordinated", "banned", "g-a", []),
        ("verdict", "bob", None, "coordinated", "banned", "g-a", []),
        ("verdict", "cy", None, None, None, "g-a", []),
        ("verdict", "bob", None, "coordinated", None, "g-b", []),
        ("verdict", "dee", None, "coordinated", "banned", "g-b", []),
        ("release", "bob", "coordinated", None, "released", None, ["g-a", "g-b"]),
        ("verdict", "ann", "coordinated", "benign", "released", "g-a", []),
        ("withdrawal", "dee", "coordinated", None, "released", "g-b", []),
    ]
    assert [each.by for each in await rows_of(node, 0, 200)] == ["ann"] * 3 + ["eve"] * 2
    assert [each.reason for each in await rows_of(node, 200)] == ["an appeal", "why", ""]


async def test_newcomers_have_rows_when_they_are_taken_in_and_when_they_are_let_go(node):
    ruled = await node.rule("g-a", "coordinated", ["ann"], "a raid", intake=taking_in(9))
    await node.take_in(ruled.revision, ["bob", "cy"])
    await node.intakes.write(NewcomersDropped(group="g-a", people=Numbers.of([2]), version=3))
    await node.intakes.write(IntakeEnded(group="g-a", why="undone"))
    assert [(e.decision, e.name, e.ban, e.by, e.reason, e.version) for e in await rows_of(node)][1:] == [
        ("newcomers", "bob", "banned", "shoal", "a raid", 2),
        ("newcomers", "cy", "banned", "shoal", "a raid", 2),
        ("dropped", "cy", "released", "shoal", "", 3),
        ("intake ended", "bob", "released", "shoal", "", 1),
    ]


@pytest.mark.parametrize("seed", range(3))
async def test_replaying_the_rows_gives_the_ban_list(node, seed):
    rng, people, banned = random.Random(seed), [f"p{number}" for number in range(12)], set()
    for _ in range(40):
        id, members, chance = f"g-{rng.randrange(4)}", rng.sample(people, 5), rng.random()
        standing = await node.store.verdicts_on(id)
        if chance < 0.2 and banned:
            await node.release(rng.choice(sorted(banned)))
        elif chance < 0.4 and standing.rulings and standing.rulings[-1].verdict:
            await node.withdraw(id, revert=chance < 0.3, seen=standing.revision)
        else:
            verdict = rng.choice(["coordinated", "coordinated", "benign"])
            await node.rule(id, verdict, members, excepting=members[: rng.randrange(2)], including=members[4:])
        banned = set()
        for row in await rows_of(node):
            assert row.ban != ("banned" if row.name in banned else "released")
            banned ^= {row.name} if row.ban else set()
        assert banned == await node.banned()


async def test_a_day_counts_each_account_once(node):
    await node.rule("g-a", "coordinated", ["ann", "bob"])
    await node.rule("g-b", "coordinated", ["bob", "cy"])
    node.site.now = DAY_S + 5
    await node.release("bob")
    members = {"g-a": ["ann", "bob"], "g-b": ["bob", "cy"], "g-c": ["cy", "dee"]}
    rows = [type("Row", (), {"id": id, "first_seen": DAY_S, "members": them}) for id, them in members.items()]
    queue = QueuePage(rows, 3, 1, 0, [DayCount("1970-01-01", none=1, coordinated=2)], [], "")
    waits = {"median_wait_s": 60, "longest_wait_s": 90}
    assert day_reports(queue, {"g-a": 30, "g-b": 90}, (await node.store.read(DecisionRecord)).decisions()) == [
        DayReport("1970-01-01", none=1, coordinated=2, accounts=4, **waits, decisions=2, decided=3, banned=3),
        DayReport("1970-01-02", decisions=1, decided=1, released=1),
    ]


def table_of(text):
    return list(csv.DictReader(io.StringIO(text)))


def test_a_report_by_command_and_python_lacks_whoever_is_erased():
    with rig(1, clock=float(START)) as cluster:
        crew, desk, at = ["=cmd()", *crew_of("UCx", 13)], Desk(cluster.directory), ("--cluster", cluster.directory)
        assert desk.decisions() == [] and table_of(shoal("decisions", "--csv", *at).stdout) == []
        id = desk.quarter(0, turns(0, crew, line_of("zork")))[crew[1].lower()]
        desk.verdict(id, "coordinated", f"led by {crew[2]}")
        desk.release_person(crew[1], "cleared")
        rows = table_of(shoal("decisions", "--csv", *at).stdout)
        assert {row["ids"] for row in rows if row["ban"] == "banned"} == {"'=cmd()", *crew[1:]}
        assert [(row["decision"], row["ids"], row["other_groups"]) for row in rows[14:]] == [("release", crew[1], id)]
        assert "cleared" in shoal("decisions", *at).stdout and desk.decisions(end=START + 900) == []
        first, *later = desk.days()
        assert (first.day, first.coordinated, first.accounts, first.median_wait_s) == ("2026-01-01", 1, 14, None)
        assert (sum(each.banned for each in later), sum(each.released for each in later)) == (14, 1)
        (row,) = table_of(shoal("decisions", "--days", "--csv", "--to", START + 1, *at).stdout)
        assert (row["accounts"], row["median_wait_s"]) == ("14", "") and "14" in shoal(
            "decisions", "--days", *at
        ).stdout
        assert cluster.call("GET", "/v1/decisions?from=9&to=5").status == 400

        made = desk.make_group(desk.preview_group(names=crew[2:4]), "a complaint")
        desk.verdict(made.id, "watch", "to be seen")
        assert [(each.group, each.made_by, each.made_from) for each in desk.decisions()[14:]] == [
            (None, None, None),
            *[(made.id, "admin", "a list of names")] * 2,
        ]
        assert {each.user for each in desk.messages(group=made.id)} == set(made.members)

        desk.erase(crew[2])
        exported = shoal("decisions", "--json", *at).stdout
        assert len(json.loads(exported)) == 15 and crew[2].lower() not in exported.lower()
        assert not files_with(cluster.directory, crew[2])


def test_the_wait_for_a_verdict_is_from_its_groups_alert():
    with rig(1, window_s=1, every_s=2, horizon_s=900, grace_s=0.2) as cluster:
        desk, crew, began = Desk(cluster.directory), crew_of("UCx", 14), time.time()
        shift = began - 900 - START
        cluster.save([each | {"ts": each["ts"] + shift} for each in turns(0, crew, line_of("zork"))])
        row, *_ = wait_for(lambda: desk.queue().groups, "the alert")
        ruled_at = desk.verdict(row.id, "coordinated", "a scam").rulings[-1].at
        desk.verdict(row.id, "watch", "on second thoughts")
        (waited_s,) = (each.longest_wait_s for each in desk.days() if each.longest_wait_s is not None)
        assert 0 <= waited_s <= ruled_at - int(began)


def test_each_role_streams_the_messages_that_it_may_read(tmp_path, monkeypatch):
    monkeypatch.setattr(messages, "PAGE", 100)
    monkeypatch.setattr(messages, "LISTED_AT_ONCE", 300)
    with rig(1, clock=float(START)) as cluster:
        crew, desk, at = crew_of("UCx", 14), Desk(cluster.directory), ("--cluster", cluster.directory)
        alike = [sighting(f"same{number}", START + 450, f"u{number}", f"word{number}") for number in range(150)]
        id = desk.quarter(0, turns(0, crew, line_of("zork")), alike)[crew[0].lower()]
        for role in ("analyst", "investigator"):
            shoal("token", "add", f"my-{role}", "--role", role, "--dir", tmp_path / role, *at)
        analyst, investigator = Client(tmp_path / "analyst"), Client(tmp_path / "investigator")
        every = sorted((each["user"], each["id"], each["ts"]) for each in cluster.messages(START, END))
        theirs = [each for each in every if each[0] in map(str.lower, crew)]
        for stream, expected in [
            (desk.messages(), every),
            (investigator.messages(), every),
            (desk.messages(start=START + 100.5, end=START + 800), [e for e in every if 100.5 <= e[2] - START < 800]),
            (investigator.messages(user=crew[0]), [each for each in theirs if each[0] == crew[0].lower()]),
            (analyst.messages(group=id), theirs),
        ]:
            read = [(each.user, each.id, each.ts) for each in stream]
            assert sorted(read) == expected and [ts for *_, ts in read] == sorted((e[2] for e in read), reverse=True)
        assert len(every) > 2 * messages.LISTED_AT_ONCE and len(theirs) > messages.PAGE
        assert len(shoal("messages", "--group", id, "--cluster", tmp_path / "analyst").stdout.splitlines()) == len(
            theirs
        )
        with pytest.raises(Refused, match="messages of a `group`"):
            next(analyst.messages())
        with pytest.raises(Error, match="give a group"):
            analyst.messages("zork", group=id)
