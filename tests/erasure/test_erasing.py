"""Erasing a person from real clusters."""

import asyncio
import base64
import contextlib
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import shoal as api
from shoal.access.audit_parts import PART_EVENTS
from shoal.casework.speakers import WhoSpoke
from shoal.erasure.extent import extent_of
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.etcd import closing, require_etcd
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting
from tests.support.traces import files_with

NAME, RENAMED, NICK, MARKER = "zebulon", "quillfeather", "Mxyzptlk", "xylograph"
SECRETS = NAME, RENAMED, NICK.lower(), MARKER
BOT = "bot0x3"


def period(start):
    """One bot is the person. They say a word of their own, show a nick, and take a new name halfway through."""
    theirs = [each for each in bots(2, start) if each["user"] == BOT]
    others = [*chatter(200, start, start + 900), *(each for each in bots(2, start) if each["user"] != BOT)]
    for each in theirs:
        each |= {"user": NAME if each["ts"] < START + 450 else RENAMED, "nick": NICK, "id": f"p{each['ts']}"}
        each["text"] += f" {MARKER}"
    return others, theirs


def publish(cluster, start):
    others, theirs = period(start)
    cluster.save(others + theirs)
    cluster.close_through(start + 900)
    return cluster.latest(lambda result: result["to"] == start + 900), others, theirs


def ids(messages):
    return sorted(each["id"] for each in messages)


@contextlib.contextmanager
def under_load(cluster, since):
    """Yields the records that have been acknowledged, and each version as it was first read. Periods keep ending."""

    def work():
        for start in itertools.takewhile(lambda _: not done.is_set(), itertools.count(since, 900)):
            others = period(start)[0]
            for first in range(0, len(others), 100):
                assert not cluster.save(others[first : first + 100])["rejected"]
                saved.extend(others[first : first + 100])
            cluster.close_through(start + 900)
            results.append(cluster.latest(lambda result, end=start + 900: result["to"] == end))

    done, saved, results = threading.Event(), [], []
    with ThreadPoolExecutor(1) as thread:
        working = thread.submit(work)
        try:
            yield saved, results
        finally:
            done.set()
            working.result()


def every_answer(cluster, node, group, end):
    versions = range(1, cluster.latest()["version"] + 1)
    paths = [
        *(f"/v1/results/{version}" for version in versions),
        *(f"/v1/{call}?group={group}&version=1{kept}" for call in ("evidence", "case") for kept in ("", "&kept=true")),
        *(f"/v1/lookup?user={name}" for name in (NAME, RENAMED, NICK)),
        f"/v1/report?from={START}&to={END}&format=csv",
        f"/v1/messages?from={START}&to={end}",
        *("/v1/cases", "/v1/verdicts", "/v1/allowlist", "/v1/audit?limit=1000", "/v1/status"),
    ]
    answers = {path: cluster.when_sealed("GET", path, node=node) for path in paths}
    assert {path: each.body for path, each in answers.items() if each.status != 200} == {}
    return {path: each.body.decode().lower() for path, each in answers.items()}


def naming_them(answers):
    return [path for path, text in answers.items() if any(word in text for word in SECRETS)]


def traces(cluster):
    return files_with(cluster.directory, *SECRETS)


@pytest.mark.parametrize("etcd", [False, True], ids=["sqlite", "etcd"])
def test_under_load_and_with_a_node_down_nothing_of_theirs_is_left_and_nobody_else_loses_anything(etcd):
    if etcd:
        require_etcd()
    with rig(4, etcd=etcd, clock=START) as cluster:
        where = "--cluster", cluster.directory
        cluster.save([{"ts": START + 450, "user": RENAMED, "same_as": NAME}])
        first, others, theirs = publish(cluster, START)
        ring, other_ring = sorted(first["groups"], key=lambda group: NAME not in group["members"])
        assert first["other_names"][NAME] == sorted([RENAMED, NICK.lower()])
        cluster.request("PUT", f"/v1/verdicts/{ring['id']}", json={"verdict": "coordinated", "reason": f"{NICK} leads"})
        cluster.save([sighting("late", START + 7, NAME, f"late {MARKER}")])
        _, more, more_theirs = publish(cluster, END)
        wait_for(lambda: cluster.call("GET", "/v1/results/3").status == 200, "the reissue")
        cluster.request("PATCH", "/v1/allowlist", json={"add": [RENAMED, "user7"], "reason": f"asked by {NAME}"})
        cluster.save([sighting("open", END + 90_000, RENAMED, f"ahead {MARKER}"), sighting("waits", START + 8, NAME)])
        cluster.save([{"ts": END + 80_000, "user": RENAMED, "same_as": NAME}])
        assert len(naming_them(every_answer(cluster, "n1", ring["id"], END + 900))) >= 12
        holding = {path.partition("/")[0] for path in files_with(cluster.directory, MARKER)}
        down = max(holding & {"n1", "n2", "n3"})

        cluster.kill(down)
        with under_load(cluster, END + 900) as (saved, results):
            erased = shoal_json("erase", NICK, *where)
            assert (erased["messages"], erased["names"], erased["away"]) == (len(theirs + more_theirs) + 3, 2, [down])
            assert {path.partition("/")[0] for path in traces(cluster)} == {down}
            assert naming_them(every_answer(cluster, "n0", ring["id"], END + 900)) == []
            cluster.local.start(down)
            assert traces(cluster) == []
            assert naming_them(every_answer(cluster, down, ring["id"], END + 900)) == []

        again = cluster.call("POST", "/v1/records", [*theirs, others[0]]).json()
        assert (again["saved"], len(again["rejected"])) == (1, len(theirs))
        end = results[-1]["to"]
        assert ids(cluster.messages(START, end)) == ids(others + more + saved)
        rest = [name for name in bot_names(0) if name != BOT]
        for result in results:
            assert (result["messages"], member_lists(result)) == (len(others), [rest, bot_names(1)])
            assert {window["state"] for window in result["coverage"]["windows"]} == {"sealed"}
            assert {group["id"] for group in result["groups"]} == {ring["id"], other_ring["id"]}

        now = cluster.call("GET", "/v1/results/1").json()
        assert sorted(now["groups"], key=lambda group: group != other_ring) == [other_ring, ring | {"members": rest}]
        counts = {"messages": first["messages"] - len(others), "users": 1}
        assert now["erased"] == {"records": len(theirs) + 1, "groups": [ring["id"]], **counts}
        assert all(now[total] == first[total] for total in ("messages", "users", "fit"))
        assert sum(window["records"] for window in now["coverage"]["windows"]) == len(others)
        for version in (1, 2, 3, results[0]["version"]):
            report = shoal_json("verify", "--version", version, *where)
            assert (report["central"]["messages"], report["agreement"]["worst_f1"]) == (len(others), 1)
        case = cluster.call("GET", f"/v1/case?group={ring['id']}&kept=true").json()
        assert ids(case["messages"]) == ids(each for each in others if each["user"] in rest)
        assert case["verdicts"]["rulings"][0]["reason"] == "[erased] leads"
        assert [each["users"] for each in cluster.call("GET", "/v1/allowlist").json()["entries"]] == [["user7"]]
        events = [each for each in cluster.call("GET", "/v1/audit?limit=1000").json() if "erasures" in each["call"]]
        events = [each for each in events if each["status"] != 503]  # the command repeats such a call
        assert [(each["detail"], each["status"]) for each in events] == [('{"erasure":1}', 202), ('{"erasure":1}', 200)]
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        assert traces(cluster) == []


def erasure_step(cluster, node):
    answer = cluster.call("GET", "/v1/backup", node=node)
    return json.loads(base64.b64decode(answer.json()["entries"]["calendar"]))["erasure_step"]


@pytest.mark.parametrize("step", [1, 2])
def test_it_is_finished_by_itself_after_every_node_is_killed_halfway(step):
    """A paused node holds the erasure up, since its crews wait for it until it is marked away."""
    with rig(4, clock=START) as cluster, ThreadPoolExecutor(1) as thread:
        cluster.save([{"ts": START + 450, "user": RENAMED, "same_as": NAME}])
        _, others, _ = publish(cluster, START)
        asking = thread.submit(cluster.call, "POST", "/v1/erasures", {"name": RENAMED})
        wait_for(lambda: erasure_step(cluster, "n0") >= 1, "the erasure to begin")
        cluster.pause("n2")
        wait_for(lambda: erasure_step(cluster, "n0") >= step, "the step")
        for name in cluster.names:
            cluster.kill(name)
        assert isinstance(asking.exception(), OSError)
        cluster.local.start(*cluster.names)
        wait_for(lambda: not traces(cluster), "the erasure to end")
        assert ids(cluster.messages(START, END)) == ids(others)
        assert shoal_json("verify", "--cluster", cluster.directory)["central"]["messages"] == len(others)
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")


def test_another_node_goes_on_when_the_one_at_work_hangs_and_that_one_then_answers_nothing_old():
    with rig(4, clock=START) as cluster, ThreadPoolExecutor(1) as thread:
        cluster.save([{"ts": START + 450, "user": RENAMED, "same_as": NAME}])
        _, others, _ = publish(cluster, START)
        for path in 2 * ["/v1/results/1", f"/v1/lookup?user={NAME}"]:
            assert NAME in cluster.call("GET", path, node="n3").body.decode()
        asking = thread.submit(cluster.call, "POST", "/v1/erasures", {"name": NAME})
        wait_for(lambda: erasure_step(cluster, "n0") >= 1, "the erasure to begin")
        cluster.pause("n3")
        assert asking.result().json()["away"] == ["n3"]
        cluster.resume("n3")
        assert NAME not in cluster.when_sealed("GET", "/v1/results/1", node="n3").body.decode()
        wait_for(lambda: not traces(cluster), "n3 to catch up")
        assert ids(cluster.messages(START, END, node="n3")) == ids(others)


def test_a_name_that_several_have_had_is_erased_only_for_the_one_who_is_meant():
    with rig(3, clock=START) as cluster:
        client, where = api.Client(cluster.directory), ("--cluster", cluster.directory)
        said = [("bob", 1), ("guest", 20), (NAME, 30), ("guest", 200), ("guest", 400)]
        cluster.save(sighting(f"m{at}", START + at, user) for user, at in said)
        given = [("bob", 10), (NAME, 100), ("guest", 300)]
        cluster.save({"ts": START + at, "user": "guest", "same_as": person} for person, at in given)
        cluster.save([sighting("m500", START + 500, "mallory") | {"nick": NAME}])
        assert "3 people have had that name" in shoal("erase", "Guest", *where, status=1).stderr
        assert cluster.call("POST", "/v1/erasures", {"name": ""}).status == 400

        erased = client.erase("guest", at=START + 150)
        assert (erased.messages, erased.names, erased.shared_names) == (2, 2, 1)
        assert client.erase("guest", at=START + 150) == erased
        printed = shoal("erase", NAME, *where).stdout
        assert "0 retained messages" in printed and "backups and exports still have" in printed
        assert cluster.save([sighting("later", START + 600, NAME), sighting("m21", START + 21, "guest")])["saved"] == 2
        cluster.close_through(END)
        left = {each["id"]: each["user"] for each in cluster.messages(START, END)}
        assert left == {"m1": "bob", "m20": "bob", "m21": "bob", "m400": "guest", "m500": "mallory", "later": NAME}


def test_a_range_that_is_read_between_the_loss_of_an_alias_and_of_its_messages_gives_those_to_nobody():
    """That moment is made to last: the alias is never saved, and the erasure is entered as if it had ended."""

    async def enter(erasure):
        async with closing(SqliteLedger(cluster.directory / "ledger.db")) as ledger:
            entry = await ledger.get("calendar")
            page = json.dumps(json.loads(entry.value) | {"erasure_step": erasure.last_step}).encode()
            return await ledger.swap("calendar", entry.revision, page, {erasure.key: erasure.encoded})

    def messages():
        return cluster.when_sealed("POST", "/v1/queries", {"from": START, "to": START + 600}).json()["messages"]

    with rig(3, clock=START) as cluster:
        cluster.save([sighting("bob's", START + 20, "guest"), sighting("theirs", START + 200, "guest")])
        cluster.save([{"ts": START + 10, "user": "guest", "same_as": "bob"}])
        cluster.close_through(START + 600)
        assert messages() == 2
        aliases = [Alias("guest", START + 10.0, "bob"), Alias("guest", START + 100.0, NAME)]
        holders = WhoSpoke(aliases, [], Lifetime(86_400), START)
        erasure = extent_of(holders.at("guest", START + 200), holders, set(), 1, START + 600)
        wait_for(lambda: asyncio.run(enter(erasure)), "the erasure to be entered")
        cluster.close_through(END)
        assert (cluster.latest()["messages"], messages()) == (1, 1)


def test_it_reaches_packed_audit_events_and_a_case_whose_messages_have_expired():
    with rig(3, clock=START, retain_s=900) as cluster:
        cluster.save([{"ts": START + 450, "user": RENAMED, "same_as": NAME}])
        first, others, _ = publish(cluster, START)
        (ring,) = (group["id"] for group in first["groups"] if NAME in group["members"])
        cluster.request("PUT", f"/v1/verdicts/{ring}", json={"verdict": "watch", "reason": "odd"})
        for number in range(PART_EVENTS):
            cluster.call("GET", f"/v1/results/1?{number}={RENAMED if number else NAME.upper()}")
        for start in range(END, END + 4500, 900):
            cluster.save(chatter(5, start, start + 900))
            cluster.close_through(start + 900)
            cluster.latest(lambda result, end=start + 900: result["to"] == end)
        wait_for(lambda: list(cluster.directory.glob("n*/objects/audit-*")), "the events to be packed")
        assert cluster.call("GET", f"/v1/messages?from={START}&to={END}").status == 410

        assert shoal_json("erase", RENAMED, "--cluster", cluster.directory)["messages"] == 0
        assert traces(cluster) == []
        case = cluster.call("GET", f"/v1/case?group={ring}").json()
        assert ids(case["messages"]) == ids(each for each in others if each["user"].startswith("bot0"))
        assert len(cluster.call("GET", "/v1/audit?limit=2000").json()) > PART_EVENTS


def test_on_the_wall_clock_refreshes_go_on_and_the_hashes_expire():
    with rig(3, window_s=1, every_s=2, horizon_s=2, grace_s=0.5) as cluster:
        now = time.time()
        cluster.save([sighting("theirs", now, NAME, MARKER), sighting("other", now)])
        assert cluster.call("POST", "/v1/erasures", {"name": NAME}).json()["messages"] == 1
        assert traces(cluster) == []
        assert ids(cluster.messages(now - 1, now + 0.001)) == ["other"]

        def keeps_hashes():
            cluster.save([sighting("tick", time.time())])
            return any(key.startswith("erasure/") for key in cluster.call("GET", "/v1/backup").json()["entries"])

        assert keeps_hashes()
        cluster.request("PATCH", "/v1/settings", json={"retain_s": 6})  # only now, or it would race the erasure
        wait_for(lambda: not keeps_hashes(), "the hashes to expire")


def test_it_reaches_a_window_that_is_being_sealed_ahead_and_the_others_are_still_saved():
    """The backlog is large enough to be stored in parts about ten seconds before its window closes."""

    def stored_ahead():
        return any("/objects/late-" in path for path in files_with(cluster.directory, MARKER))

    with rig(3, lanes=1, window_s=30, every_s=30, horizon_s=30, grace_s=0.5) as cluster:
        wait_for(lambda: time.time() % 30 < 12, "the early part of a window")
        now, filler = time.time(), "lorem ipsum " * 80
        others = [sighting(f"m{n}", now - 60, f"user{n % 3000}", filler) for n in range(12_000)]
        others.append(sighting("live", now))
        theirs = [sighting("old", now - 60, NAME, MARKER), sighting("new", now, NAME, MARKER)]
        for some in (theirs, *(others[first : first + 3000] for first in range(0, len(others), 3000))):
            assert cluster.save(some)["saved"] == len(some)
        wait_for(stored_ahead, "a part to be stored ahead")

        assert cluster.call("POST", "/v1/erasures", {"name": NAME}).json()["messages"] == 2
        assert traces(cluster) == []
        cluster.latest(lambda result: result["to"] > now)
        assert ids(cluster.messages(now - 61, now + 0.001)) == ids(others)
        assert traces(cluster) == []


def test_their_text_leaves_the_large_batches_of_open_windows():
    """SQLite keeps a large row in pages of its own, which it frees without clearing unless it is told to."""
    with rig(1, clock=START) as cluster:
        for batch in range(100):
            size = 1500 + 379 * batch % 1500
            said = (
                (f"user{n * batch % 2000}", "ordinary talk " * 7) if n % 40 else (NAME, MARKER) for n in range(size)
            )
            cluster.save(sighting(f"{batch}-{n}", START + 1, *each) for n, each in enumerate(said))
        assert traces(cluster)
        shoal("erase", NAME, "--cluster", cluster.directory)
        assert traces(cluster) == []
