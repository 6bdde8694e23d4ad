"""A raid in varied words, from quick results to a ban tool, on a real cluster and in the console."""

import json

from playwright.sync_api import expect

from shoal import Client
from tests.node.test_console_making import make
from tests.support.browser import browser_page, go
from tests.support.cluster import rig, shoal, wait_for
from tests.support.events import VERDICTS, subscribed
from tests.support.fact_scenes import scene_of
from tests.support.scripted import START, sighting
from tests.support.traces import files_with


def result_through(cluster, end):
    cluster.close_through(end)
    return cluster.latest(lambda result: result["to"] == end)


def test_a_surge_is_told_once_and_bans_nobody_until_it_is_made_a_group():
    scene = scene_of("varied_raid", users=300)
    with (
        rig(1, clock=float(START), window_s=75, every_s=75) as cluster,
        subscribed(cluster, "surge.new", "group.new", *VERDICTS) as tool,
        browser_page() as page,
    ):
        client = Client(cluster.directory)
        cluster.save(scene.records())
        results = [result_through(cluster, START + end) for end in (750, 825, 900)]
        cluster.save([sighting("late", START + 700, "latecomer", "hello")])
        results.append(result_through(cluster, START + 975))
        assert [len(each["surges"]) for each in results] == [1] * 4 and results[1]["interim"]
        wait_for(lambda: cluster.call("GET", "/v1/results/14").status == 200, "a reissue, after 13 periods")

        (surge,) = client.surges().surges
        assert len(surge.samples) == 5 and {each.user for each in surge.samples} < set(surge.members)
        assert surge.samples[0].text in shoal("surges", "--cluster", cluster.directory).stdout
        assert "samples" not in cluster.call("GET", "/v1/surges", role="analyst").json()["surges"][0]
        assert all(each.members != surge.members for each in client.queue(full=True).groups)
        assert not client.bans().people

        gone, *others = surge.members
        client.erase(gone)
        assert client.surges().surges[0].members == others
        page.goto(f"{cluster.url('n0')}/#/surges?token={cluster.local.tokens['analyst']}")
        expect(page.get_by_text("An investigator can read its lines.")).to_be_visible()
        go(page, "Make a group", "Make a group")
        make(page, "A raid")
        (made,) = (each for each in client.queue().groups if each.made)
        client.verdict(made.id, "coordinated", "A raid")
        assert sorted(each.name for each in client.bans().people) == others
        assert client.evidence(made.id).messages >= len(others)
        wait_for(lambda: {"verdict.given", "surge.new"} <= {each["event"] for each in tool.taken}, "the events")
        told = {kind: [it for it in tool.distinct(2) if it["event"] == kind] for kind in ("surge.new", "group.new")}
        assert [each["rooms"] for each in told["surge.new"]] == [surge.rooms]
        assert not any(name in json.dumps(told["surge.new"]) for name in surge.members)
        assert not any(each["group"]["id"][0] in "sm" for each in told["group.new"])
        wait_for(lambda: not files_with(cluster.directory, gone), "the name to leave the disks")
