"""What analysts do with the groups of long results: the queue, evidence, verdicts, rules, events and backups."""

import json
import os
import re

from playwright.sync_api import expect

import shoal as api
from shoal.deploy.local import cluster as local
from tests.support.browser import browser_page, go, look_up, part
from tests.support.campaigns import ROOMS, SETTINGS, at, crew_of, drops_in, feed, line_of, long_result, play
from tests.support.cluster import Rig, rig, shoal, shoal_json, wait_for
from tests.support.events import subscribed
from tests.support.scripted import member_lists, sighting

FILES_NO_LONG_RESULT = """
from shoal.refresh.archive.head import is_long
from shoal.refresh.groups.filing import Filing
read = Filing._read
Filing._read = lambda self, versions: read(self, [each for each in versions if not is_long(each)])
"""


def raid(hour, members):
    """They post the crew's line in six waves, which the hour's own result shows."""
    return [
        sighting(
            f"w{hour}-{wave}-{name}", at(hour) + 500 * wave + place, name, line_of("alpha"), f"#room{room % ROOMS}"
        )
        for wave in range(6)
        for place, name in enumerate(members)
        for room in [7 * wave + 3 * place + hour]
    ]


def test_a_campaign_reaches_the_queue_and_the_webhooks_and_its_verdict_outlasts_a_restore(tmp_path):
    with rig(3, **SETTINGS) as cluster, subscribed(cluster, "campaign.new", "group.grown") as hook:
        where, client = ("--cluster", cluster.directory), api.Client(cluster.directory)
        with subscribed(cluster) as usual:
            result = play(cluster, range(12), "alpha")
            id, (event,) = result["groups"][0]["id"], hook.distinct(1)
            assert (event["event"], event["version"], event["group"]["id"]) == ("campaign.new", result["version"], id)
            assert not usual.taken

        (row,) = client.queue(full=True).groups
        assert (row.id, row.version, row.members) == (id, result["version"], crew_of("alpha"))
        evidence = client.evidence(id, long=True)
        assert evidence.with_keywords == 36
        assert {each.text for each in evidence.samples} == {line_of("alpha")}
        assert "alpha11" in shoal("group", id, *where).stdout
        assert f"\n{result['version']} " in shoal("versions", "--long", *where).stdout
        assert "alpha11" in shoal("export", "--long", "--format", "csv", *where).stdout
        assert [each["group"] for each in shoal_json("lookup", "--user", "alpha03", *where)["campaigns"]] == [id]

        shoal("verdict", id, "watch", "--reason", "a drip", *where)
        assert [case["messages"] for case in wait_for(lambda: shoal_json("cases", *where), "its case")] == [36]
        joining = [each for hour in (12, 13, 14) for each in drops_in(hour, "alpha", ["recruit"])]
        later = play(cluster, range(12, 15), "alpha", more=joining)
        assert later["tracking"][id]["joined"] == ["recruit"]
        assert [each["event"] for each in hook.distinct(2)] == ["campaign.new", "group.grown"]
        assert [(each.verdict, each.unseen) for each in client.queue().groups] == [("watch", 1)]
        shoal("backup", "--out", tmp_path / "backup", "--messages", *where)

    shoal("restore", tmp_path / "backup", "--dir", tmp_path / "restored", "--nodes", 1)
    with local.running(tmp_path / "restored", None, {}) as running:
        cluster = Rig(running)
        assert long_result(cluster) == later
        newest = play(cluster, range(15, 16), "alpha")
        assert newest["version"] > later["version"] + 1
        assert [(each.id, each.verdict) for each in api.Client(cluster.directory).queue().groups] == [(id, "watch")]
        assert [each["id"] for each in newest["groups"]] == [id]


def test_a_campaign_whose_parts_show_in_periods_lists_them_even_before_it_is_filed(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(FILES_NO_LONG_RESULT)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    crew = crew_of("alpha", 24)
    raids = [each for turn in range(4) for each in raid(2 * turn, crew[6 * turn : 6 * turn + 6])]
    with rig(1, **SETTINGS, long_every_s=0) as cluster:
        client = api.Client(cluster.directory)
        for hour in range(8):
            cluster.save([each for each in raids if at(hour) <= each["ts"] < at(hour + 1)] or drops_in(hour, "alpha"))
            cluster.close_through(at(hour + 1))
        wait_for(lambda: len(client.queue().groups) == 4, "each raid to have an id")

        feed(cluster, range(8, 16), "alpha")
        cluster.latest(lambda each: each["to"] == at(16))
        cluster.request("PATCH", "/v1/settings", json={"long_every_s": 3600})
        (campaign,) = (result := long_result(cluster, lambda each: each["to"] == at(16)))["groups"]
        parts = {json.loads(cluster.request("GET", f"/v1/results/{n}"))["groups"][0]["id"] for n in (1, 3, 5, 7)}
        pool, *rest = client.queue(full=True, sort="size").groups
        assert (pool.id, pool.members, set(pool.parts)) == (campaign["id"], crew, parts)
        assert {row.id: row.size for row in rest} == dict.fromkeys(parts, 6)

        later = play(cluster, range(16, 17), more=raid(16, crew[::4]))
        (raiders,) = cluster.latest()["groups"]
        assert raiders["members"] == crew[::4]
        assert later["tracking"][campaign["id"]]["compared_with"] == result["version"]
        row, *rest = client.queue(sort="size").groups
        assert (row.id, row.size, row.first_seen, row.version) == (campaign["id"], 24, at(16), later["version"])
        assert {each.id for each in rest} == set(row.parts) == {*parts, raiders["id"]} and len(rest) == 5


def test_a_benign_rule_hides_a_long_group_and_the_console_shows_the_other():
    with rig(1, **SETTINGS) as cluster, subscribed(cluster, "campaign.new") as hook, browser_page() as page:
        page.goto(f"{cluster.url('n0')}/#token={cluster.local.tokens['analyst']}")
        go(page, "Campaigns", "No long result yet")
        rule = {"scripts": [line_of("beta")], "rooms": [f"#room{n}" for n in range(ROOMS)], "reason": "a raffle"}
        cluster.request("POST", "/v1/rules", json=rule)
        result = play(cluster, range(12), "alpha", "beta")
        assert member_lists(result) == [crew_of("alpha"), crew_of("beta")]
        ids = {group["members"][0][:-2]: group["id"] for group in result["groups"]}
        assert [each["group"]["id"] for each in hook.distinct(1)] == [ids["alpha"]]
        hidden = json.loads(cluster.request("GET", "/v1/queue?verdict=hidden"))["groups"]
        assert [row["id"] for row in hidden] == [ids["beta"]]

        page.get_by_role("button", name="Show the long result").click()
        expect(page.locator("h1")).to_have_text(re.compile(r"Long result \d+: 2 groups"))
        go(page, ids["alpha"], ids["alpha"])
        expect(page.locator("main")).to_contain_text("alpha-prizes.example/win")
        look_up(page, "user", "alpha03")
        expect(part(page, "In long results")).to_contain_text(ids["alpha"])
