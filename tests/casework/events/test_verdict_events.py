"""Verdicts reach a ban tool, from real clusters to receivers on loopback."""

import threading
from itertools import pairwise

from shoal.ledger.sqlite.database import entries_at_rest
from tests.casework.test_lasting_verdicts import BOTS, acting, publish, rule
from tests.support.cluster import rig, shoal, up, wait_for
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import START, bot_names, bots
from tests.support.shift import group_of
from tests.support.traces import files_with


def give(cluster, id, reason, node="n0", **more):
    answer = cluster.call("PUT", f"/v1/verdicts/{id}", {"verdict": "coordinated", "reason": reason, **more}, node=node)
    assert answer.status == 200, answer.body


def told(events):
    return [(each["event"].partition(".")[2], each["verdict"], each["group"]["members"]) for each in events]


def test_each_change_of_a_verdict_is_told_in_order_with_exactly_the_people_whom_it_covers():
    with (
        rig(3, clock=float(START)) as cluster,
        subscribed(cluster, *VERDICTS, flags=("--console", "https://shoal.example/ts/")) as bans,
        subscribed(cluster) as usual,
        subscribed(cluster, "verdict.withdrawn", flags=("--format", "discord")) as discord,
    ):
        at = "--cluster", cluster.directory
        id = group_of(publish(cluster, 0, acting(0, BOTS[:12])), BOTS[0])["id"]
        shoal("allow", BOTS[1], "--reason", "ours", *at)
        for _ in ("a call", "and its repeat"):
            rule(cluster, id, "coordinated", "--except", BOTS[0])
        shoal("allow", BOTS[1], "--remove", *at)
        publish(cluster, 1, acting(1, BOTS))
        rule(cluster, id, "benign", "--include", BOTS[0])
        for flag in ("--revert", "--undo", "--undo"):
            shoal("verdict", id, flag, *at)
        rule(cluster, id, "watch")

        first, events = BOTS[2:12], bans.distinct(6)
        assert told(events) == [
            ("given", "coordinated", first),
            ("given", "benign", BOTS),
            ("withdrawn", "benign", BOTS),
            ("given", "coordinated", first),
            ("withdrawn", "coordinated", first),
            ("given", "watch", BOTS),
        ]
        assert all(sooner["sequence"] < later["sequence"] for sooner, later in pairwise(events))
        assert (events[0]["group"]["excepted"], events[0]["by"], events[0]["group"]["id"]) == (BOTS[:1], "admin", id)
        assert events[0]["url"] == f"https://shoal.example/ts/#/group?group={id}&version=1"
        assert events[1]["overruled"] == {"verdict": "coordinated", "members": first}
        assert [each["event"] for each in usual.distinct(1)] == ["group.new"]
        assert "is no longer ruled benign: 15 members" in discord.distinct(2)[0]["content"]
        unsent = cluster.directory / "ledger.db", ["unsent/new/", "unsent/log/"]
        wait_for(lambda: not entries_at_rest(*unsent), "the log to be emptied")

        secret = bans.secret
        bans.add()
        assert (bans.secret, bans.state()["events"]) == (secret, list(VERDICTS))
        assert secret not in shoal("webhook", "list", "--json", *at).stdout + shoal("audit", "--json", *at).stdout
        bans.add("--new-secret")
        shoal("verdict", id, "--undo", *at)
        assert bans.secret != secret and bans.distinct(7)


def test_no_event_is_lost_when_the_node_that_took_the_verdict_and_the_one_that_calls_are_killed():
    with rig(5, clock=float(START)) as cluster, subscribed(cluster, *VERDICTS) as bans:
        id, let_go = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"], threading.Event()
        bans.answer = lambda event: (let_go.wait(), (500, {}))[1]
        try:
            give(cluster, id, "first")
            sender = wait_for(lambda: bans.tries, "a call")[0][1]["url"].partition("/#")[0]
            (calling,) = (name for name in cluster.names if cluster.url(name) == sender)
            taking = next(name for name in cluster.names if name != calling)
            cluster.kill(calling)
            assert cluster.call("DELETE", f"/v1/verdicts/{id}", node=taking).status == 200
            cluster.kill(taking)
            bans.answer_with(200)
        finally:
            let_go.set()
        cluster.local.start(taking)
        assert sorted(told(bans.distinct(2))) == [("given", "coordinated", BOTS), ("withdrawn", "coordinated", BOTS)]


def test_a_pause_that_was_asked_for_outlasts_the_sender_and_neither_it_nor_a_refusal_holds_up_others():
    with (
        rig(1, clock=float(START)) as cluster,
        subscribed(cluster, *VERDICTS) as busy,
        subscribed(cluster, *VERDICTS) as broken,
        subscribed(cluster, *VERDICTS) as picky,
    ):
        result = publish(cluster, 0, bots(2))
        refused, other = (group_of(result, bot_names(number)[0])["id"] for number in (0, 1))
        busy.answer_with(429, {"Retry-After": "12"})
        broken.answer_with(500)
        picky.answer = lambda event: (422 if event["reason"] == "refused" else 200, {})
        for id, reason in ((refused, "refused"), (refused, "after it"), (other, "other")):
            give(cluster, id, reason)
        assert [each["reason"] for each in picky.distinct(1)] == ["other"]

        wait_for(lambda: len(broken.tries) >= 5, "five tries")
        gaps = [later[0] - sooner[0] for sooner, later in pairwise(broken.tries[:5])]
        assert all(gap >= 0.33 * 2**number for number, gap in enumerate(gaps)), gaps
        assert wait_for(lambda: busy.state()["paused_until"], "the pause to be noted") >= busy.tries[0][0] + 12
        cluster.kill("n0")
        for server in (busy, broken, picky):
            server.answer_with(200)
        cluster.local.start("n0")
        for server in (busy, broken, picky):
            reasons = [each["reason"] for each in server.distinct(3) if each["group"]["id"] == refused]
            assert reasons == ["refused", "after it"]
        assert busy.tries[1][0] >= busy.tries[0][0] + 12
        wait_for(lambda: cluster.status()["healthy"], "the trouble to clear")


def test_an_unsent_event_loses_an_erased_person_and_only_a_ban_is_dropped_by_a_restore(tmp_path):
    with rig(3, clock=float(START)) as cluster, subscribed(cluster, *VERDICTS) as bans:
        at, gone = ("--cluster", cluster.directory), BOTS[-1]
        id = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"]
        bans.answer_with(503)
        give(cluster, id, f"led by {gone}")
        shoal("verdict", id, "--undo", *at)
        assert cluster.call("DELETE", f"/v1/cases/{id}").status == 200
        shoal("backup", "--out", tmp_path / "backup", *at)
        shoal("erase", gone, *at)
        assert not files_with(cluster.directory, gone)
        give(cluster, id, "after the backup")
        bans.answer_with(200)
        sent = bans.distinct(3)
        for name in cluster.names:
            cluster.kill(name)
        shoal("restore", tmp_path / "backup", "--dir", tmp_path / "copy", "--nodes", 1, "--since", cluster.directory)
        bans.taken.clear()
        with up(tmp_path / "copy"):
            shoal("verdict", id, "watch", "--reason", "restored", "--cluster", tmp_path / "copy")
            again = bans.distinct(4)
    assert told(sent[:2]) == [("given", "coordinated", BOTS[:-1]), ("withdrawn", "coordinated", BOTS[:-1])]
    again.sort(key=lambda each: each["sequence"])
    assert told(again) == [
        ("withdrawn", "coordinated", BOTS[:-1]),
        ("withdrawn", None, []),
        ("in_doubt", None, []),
        ("given", "watch", BOTS[:-1]),
    ]
    assert gone not in str([sent, again]) and again[1]["sequence"] > sent[2]["sequence"]
    assert again[2]["in_doubt_after"] < sent[0]["sequence"]
