"""Queries that are read a stretch at a time, on clusters whose stretches and searches have been made tiny."""

import json
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import reduce
from operator import xor
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect

import shoal
from shoal.client.cluster import Refused
from shoal.records.keywords import keywords
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from tests.identity.test_on_cluster import rename
from tests.support.browser import browser_page, cells, part
from tests.support.cluster import PATIENCE_S, json_lines, rig, shoal_json, wait_for
from tests.support.cluster import shoal as run_shoal
from tests.support.scripted import START, sighting

END = START + 5400
TINY = """
import shoal.detector.long_range as long_range
long_range.MOST_WHOLE = 20_000
import shoal.refresh.work.stretches as stretches, shoal.casework.members_messages as members
stretches.STRETCH_RECORDS, members.MOST_IN_FULL = 1, 600
import shoal.refresh.work.long_query as long_query
long_query.LONGEST_FOR_MOMENTS_S, long_query.MOST_WHOLE = 5000, 1000
"""
TWO_CORES = "import shoal.refresh.work.cores as cores; cores._whole = lambda _: 2\n"
SAME = "messages", "users", "other_names", "nicks", "held_since", "capped", "signature"


def chat():
    """With netsplits, and around the cuts some copies, edits and renames that only the whole range explains."""
    network = Network(Scenario(users=300, relays=3, seen_by=0.7, groups=3, kinds=("chatty", "slow"), seed=4))
    parcels = network.parcels(START, END, range(3), 60_000, opening=True)
    lines = [each for parcel in parcels for each in map(json.loads, parcel.body.splitlines()) if each["ts"] < END]
    for cut in range(START + 900, END, 900):
        lines += [sighting(cut, cut + gap, "ann", relay=relay) for relay, gap in (("a", -0.5), ("b", 0.5))]
        lines += [sighting(-cut, cut + gap, "bob", text, relay="a") for text, gap in (("so", -9), ("so what", 9))]
        lines += [sighting(f"{cut}{name}", cut - 99, name, relay="a") for name in ("old", "new", "first", "last")]
        lines += [sighting(f"{cut}-{n}", cut - 500 + n, "loud", f"x{n}", relay="a") for n in range(310)]
    lines += [sighting("far", ts, "cat", relay=r) for r, ts in zip("abz", (START + 9, START + 9, END - 9), strict=True)]
    lines += [*rename(START + 1000, "old", "new"), *rename(START + 4000, "new", "old")]
    for at, (first, middle, last) in enumerate([("first", "passed", "last"), ("one", "held", "other")], START + 1700):
        lines += [*rename(at, first, middle), *rename(at, middle, last), sighting("1", at - 9, first, room="#far")]
    return [*lines, *(sighting("2", END - 50, name, room="#far") for name in ("held", "other"))]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("long")
    (folder / "sitecustomize.py").write_text(TINY)
    (folder / "chat.jsonl").write_text(json_lines(chat()))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        yield folder


def filled(cluster, site):
    """A few lines come late, and a few more are still in open windows."""
    lines = list(map(json.loads, (site / "chat.jsonl").read_text().splitlines()))
    in_time = (each for n, each in enumerate(lines) if n % 50 > 1 or n >= len(lines) - 2000)
    assert not shoal.Client(cluster.directory).send(in_time).rejected
    cluster.close_through(END - 900)
    cluster.save(lines[:-2000:50])
    cluster.close_through(END)
    cluster.save(lines[1:-2000:50])
    return cluster


@pytest.fixture(scope="module")
def cluster(site):
    with rig(3, clock=float(START), oldest_s=2 * (END - START)) as running:
        filled(running, site).latest(lambda result: result["to"] == END)  # which makes one more relay known
        yield running


def essentials(result):
    groups = [
        [g[field] for field in ("members", "keywords", "messages", "rates", "timeline")] for g in result["groups"]
    ]
    return {field: result[field] for field in SAME} | {"groups": groups, "doubts": result["coverage"]["doubts"]}


def test_it_equals_the_central_run_on_any_nodes_and_with_one_dead(cluster, site, tmp_path, monkeypatch):
    central = essentials(shoal_json("analyze", "--central", site / "chat.jsonl"))
    assert len(central["groups"]) >= 2
    assert essentials(answer := cluster.query(START, END)) == central
    assert answer["inputs"]
    (tmp_path / "sitecustomize.py").write_text(TINY + TWO_CORES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(4, clock=float(START), oldest_s=2 * (END - START)) as other:
        filled(other, site).latest(lambda result: result["to"] == END)
        other.kill("n2")
        assert essentials(other.query(START, END)) == central


def test_some_rooms_of_a_range_with_odd_ends_have_the_listings_messages_and_people(cluster):
    start, end = START + 77, END - 31
    listed = cluster.messages(start, end)
    rooms = ["#far", sighting(0, 0)["room"], listed[len(listed) // 2]["room"]]
    answer, theirs = cluster.query(start, end, rooms=rooms), [each for each in listed if each["room"] in rooms]
    assert answer["rooms"] == {room: sum(each["room"] == room for each in theirs) for room in rooms}
    assert answer["users"] == len({each["user"] for each in theirs})


def test_an_answer_says_what_a_bound_made_it_skip(cluster):
    client = shoal.Client(cluster.directory)
    [(room, _)] = Counter(each["room"] for each in cluster.messages(START, END)).most_common(1)
    assert client.query(START, START + 3600, rooms=[room], wait_s=PATIENCE_S).skipped == []
    [skipped] = client.query(START, END, rooms=[room], wait_s=PATIENCE_S).skipped
    assert (skipped.bound, skipped.count > 0) == ("timing", True)
    source = urlencode({"from": START, "to": END, "room": room})
    graph = cluster.when_sealed("GET", f"/v1/report?{source}&format=graphml").body
    assert b'<data key="graph_skipped">timing<' in graph
    asked = "--from", START, "--to", END, "--room", room, "--cluster", cluster.directory
    assert skipped.reason in run_shoal("query", *asked).stdout
    with browser_page() as page:
        page.goto(f"{cluster.url('n1')}/#/coverage?{source}&token={cluster.local.tokens['admin']}")
        expect(page.locator("main")).to_contain_text(skipped.reason)


@pytest.mark.parametrize("end", [START + 900, END])
def test_the_short_form_of_coverage_says_what_the_full_one_does(cluster, end):
    full, short = (cluster.query(START, end, rooms=["#far"], **more) for more in ({}, {"coverage": "short"}))
    windows, [run] = full["coverage"]["windows"], short["coverage"]["short"]["runs"]
    inside = [each for each in windows if each["start"] < run["to"]]
    assert (run["from"], run["sealed"], run["records"]) == (START, len(inside), sum(e["records"] for e in inside))
    assert run["sealed"] == run["lanes"] * (run["to"] - START) // 150
    assert int(run["digest"], 16) == reduce(xor, (int(each["digest"] or "0", 16) for each in inside))
    assert [each["digest"] for each in short["coverage"]["windows"]] == [e["digest"] for e in windows[len(inside) :]]
    silent = short["coverage"]["short"]["relays"].items()
    assert {(relay, start) for relay, spans in silent for span in spans for start in range(*span, 150)} == {
        (relay, slot["start"]) for slot in full["coverage"]["relays"] for relay in slot["silent"]
    }
    assert (short["signature"], short["coverage"]["relays"], "short" in full["coverage"]) == (
        full["signature"],
        [],
        False,
    )
    report = cluster.call("GET", f"/v1/report?from={START}&to={end}&room=%23far&coverage=short").json()
    assert report["coverage"]["short"]["runs"] == [run]
    assert cluster.call("GET", "/v1/results/1?coverage=short").json()["coverage"]["short"]["runs"]


def test_it_shows_its_progress_and_its_groups_have_evidence_verdicts_and_exports(cluster):
    client, steps, source = shoal.Client(cluster.directory), [], f"from={START + 150}&to={END}"
    report = client.query(START + 150, END, wait_s=PATIENCE_S, short_coverage=True, on_progress=steps.append)
    assert (steps[0].done, {each.of for each in steps}) == (0, {5})
    group = min(report.groups, key=lambda each: each.rates[0].members)  # its members also chat
    assert client.verdict(group.id, "coordinated", "a test", seen_in=report).group == group.id

    theirs = [each for each in cluster.messages(START + 150, END) if each["user"] in group.members]
    case = cluster.when_sealed("GET", f"/v1/case?{source}&group={group.id}").json()
    evidence = case["evidence"]
    assert len(case["messages"]) < evidence["messages"] == len(theirs)
    assert {each["name"]: each["messages"] for each in evidence["members"]} == Counter(e["user"] for e in theirs)
    assert [each["messages"] for each in evidence["keywords"]] == [
        sum(word in keywords(each["text"]) for each in theirs) for word in group.keywords
    ]
    assert all(each["relays"] for each in evidence["samples"])
    rows = cluster.when_sealed("GET", f"/v1/report?{source}&format=csv").body.decode()
    assert all(member in rows for member in group.members)


def test_the_console_shows_its_progress_and_the_short_form_of_its_coverage(cluster):
    with browser_page() as page:
        page.route("**/v1/report?*", lambda route: route.continue_(url=route.request.url + "&coverage=short"))
        page.goto(f"{cluster.url('n1')}/#/coverage?from={START + 300}&to={END}&token={cluster.local.tokens['admin']}")
        expect(page.get_by_role("progressbar")).to_be_visible()
        assert cells(part(page, "In this result").locator("tbody tr"))[0][1:4] == ["12", "408", "0"]
        expect(page.get_by_text("All 408 windows sealed")).to_be_visible()
        expect(page.get_by_role("progressbar")).to_have_count(0)


def test_an_answer_serves_until_a_record_bears_on_it_and_its_range_does_not_expire_under_it(
    site, tmp_path, monkeypatch
):
    held = f"""
import asyncio, os, shoal.refresh.work.query_reading as q
stretch = q.QueryReading._stretch
async def held(self, ask):
    while ask.progress and ask.progress.done == 1 and os.path.exists("{tmp_path}/hold"):
        open("{tmp_path}/held", "w").close()
        await asyncio.sleep(0.05)
    return await stretch(self, ask)
q.QueryReading._stretch = held
"""
    (tmp_path / "sitecustomize.py").write_text(TINY + held)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(START), retain_s=5400) as cluster, ThreadPoolExecutor(1) as thread:
        cluster.save(sighting(n, START + 90 * n) for n in range(3))
        cluster.close_through(START + 3600)
        first = cluster.query(START, START + 2700)
        cluster.save([sighting("later", START + 3700)])
        cluster.close_through(START + 4500)
        assert cluster.query(START, START + 2700)["cost"] == first["cost"]

        cluster.save([sighting("late", START + 2000)])
        (tmp_path / "hold").touch()
        asking = thread.submit(cluster.query, START, START + 2700)
        wait_for((tmp_path / "held").exists, "the query to be under way")
        for end in START + 9000, START + 9900:
            cluster.close_through(end)
            cluster.latest(lambda result, end=end: result["to"] == end)
        (tmp_path / "hold").unlink()
        assert asking.result()["messages"] == first["messages"] + 1 == 4
        assert cluster.call("POST", "/v1/queries", {"from": START, "to": START + 2700}).status == 410


def test_a_lost_crews_windows_are_each_listed_once_and_refuse_it_unless_they_are_allowed(site):
    end, asked = START + 1900, {"from": START, "to": START + 1900}
    with rig(7, clock=float(START), window_s=900) as cluster:
        cluster.save(sighting(n, START + 9 * n, f"user{n}") for n in range(200))
        cluster.close_through(START + 2700)
        cluster.latest(lambda result: result["to"] == START + 2700)
        for name in "n2", "n3", "n4":
            cluster.kill(name)
        answer = cluster.query(START, end, allow_missing=True, coverage="short")
        missing, [run] = answer["coverage"]["windows"], answer["coverage"]["short"]["runs"]
        assert {each["state"] for each in missing} == {"missing"}
        assert len({(each["lane"], each["start"]) for each in missing}) == len(missing) == 3 * 12 - run["sealed"]
        assert 0 < answer["messages"] == run["records"] < 200
        with pytest.raises(Refused, match=rf"{len(missing)} windows .* 409"):
            cluster.request("POST", "/v1/queries", json=asked)
