"""Upgrades: a zone at a time from the last release, and all at once from anything older."""

import asyncio
import json
import os
import signal
import subprocess
from collections import Counter
from contextlib import ExitStack, suppress

import psutil
import pytest

import shoal as api
from shoal.compat import NEWEST_LEVEL
from tests.migrations.asking import answer, migrated
from tests.support import site as sites
from tests.support.cluster import PATIENCE_S, SHOAL, call, json_lines, shoal, shoal_json, up, wait_for
from tests.support.release import (
    RELEASE_0_3,
    RELEASE_0_4,
    RELEASE_0_6,
    release_environment,
)
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting


async def test_whole_zones_go_forward_and_back_and_saving_never_stops(tmp_path):
    """Each zone has two hosts, and one of them has an etcd member."""
    last, zones, saved = release_environment(RELEASE_0_6), {"a": (1, 4), "b": (2, 5), "c": (3, 6)}, []

    async def save():
        batch = [sighting(len(saved) + each, START + 1, f"user{each}") for each in range(20)]
        receipt = await site.request("relay", "POST", "/v1/records", body=json_lines(batch).encode())
        assert json.loads(receipt)["saved"] == len(batch)
        saved.extend(int(each["id"]) for each in batch)

    async def restart(zone, environment=None):
        await asyncio.gather(*map(site.stop, zones[zone]))
        await save()
        for number in zones[zone]:
            site.start(number, copy=False, environment=environment)
        await sites.all_up(site)
        await save()

    with sites.Site.at(tmp_path) as site:
        where, hosts = ("--cluster", site.operator), sorted((n, zone) for zone in zones for n in zones[zone])
        settings = "--clock", START, "--window", 10, "--every", 600
        shoal("init", *(f"{site.address(n)},{zone}" for n, zone in hosts), "--dir", site.operator, *settings, env=last)
        for number, _ in hosts:
            site.start(number, environment=last)
        await sites.all_up(site)
        await restart("a")
        await restart("b")
        assert "not yet on n2 n5" in shoal("upgrade", "--finish", *where, status=1).stderr
        await restart("a", last)
        await restart("c")
        await restart("a")
        await site.stop(4)
        assert "release of n3 is not known" in shoal("upgrade", "--finish", *where, status=1).stderr
        site.start(4, copy=False)
        await sites.all_up(site)
        shown = shoal("upgrade", *where).stdout
        assert f"still writes format level {NEWEST_LEVEL - 1}" in shown
        assert [line.split()[1] for line in shown.splitlines()[-6:]] == [*"aabbcc"]
        assert shoal_json("upgrade", "--finish", *where)["level"] == NEWEST_LEVEL

        await site.stop(4)
        assert shoal_json("upgrade", "--finish", *where)["state"] == "finished"
        config = site.root / "machine4" / "node.json"
        assert (
            "install the release that the other nodes run"
            in shoal("node", "--config", config, env=last, status=1).stderr
        )
        await save()
        await site.request("admin", "POST", "/v1/clock", json={"now": START + 13})
        assert await site.saved_ids() == saved


class Periods:
    """Publishes one period after another through a cluster's first node, and checks all of them each time."""

    def __init__(self):
        self.number, self.rulings, self.counts = 0, 0, Counter()

    def run(self, manifest, rules=True):
        """With a late record for the first, and one that is left for the next release to seal."""

        def ask(method, path, body=None):
            return answer(manifest, method, path, body).json()

        def newest_counts():
            versions = ask("GET", "/v1/results")["versions"][::-1]
            results = (ask("GET", f"/v1/results/{each['version']}") for each in versions)
            return {result["to"]: result["messages"] for result in results}

        start, end = START + 900 * self.number, END + 900 * self.number
        records = [*chatter(200, start, end), *bots(2, start), sighting(f"late{self.number}", START + 5)]
        ask("POST", "/v1/records", json_lines(records).encode())
        ask("POST", "/v1/clock", {"now": end + 2})
        self.counts[end] += len(records) - 1
        self.counts[END] += 1
        wait_for(lambda: newest_counts() == self.counts, "every message to be in a version")
        ask("POST", "/v1/records", json_lines([sighting(f"open{self.number}", end + 1)]).encode())
        self.counts[end + 900] = 1
        report = ask("GET", "/v1/report")
        assert member_lists(report) == [bot_names(0), bot_names(1)]
        group = next(each["id"] for each in report["groups"] if each["members"] == bot_names(0))
        if rules:
            self.rulings += 1
            ask("PUT", f"/v1/verdicts/{group}", {"verdict": "coordinated", "reason": str(self.number)})
        assert len(ask("GET", f"/v1/verdicts/{group}")["rulings"]) == self.rulings
        self.number += 1


def test_nodes_of_the_last_release_are_upgraded_one_at_a_time_and_can_go_back(tmp_path):
    folder, periods, last = tmp_path / "site", Periods(), release_environment(RELEASE_0_6)
    with up(folder, "--nodes", 3, "--clock", START, env=last) as (_, manifest), ExitStack() as stack:
        processes = [psutil.Process(node["pid"]) for node in manifest["nodes"]]
        periods.run(manifest)
        for number, environment in [(0, None), (1, None), (0, last), (2, None), (0, None)]:
            processes[number].terminate()
            processes[number].wait()
            processes[number] = psutil.Popen([*SHOAL, *manifest["nodes"][number]["argv"][-3:]], env=environment)
            stack.enter_context(processes[number])
            stack.callback(stop, processes[number])
            wait_for(lambda: shoal_json("status", "--cluster", folder)["healthy"], "the node to catch up")
            periods.run(manifest, rules=environment is last)
        tagged = sighting("late0", START + 5) | {"tags": ["net:1"]}
        with_facts = json_lines([tagged, tagged | {"kind": "join", "text": None}]).encode()
        receipt = answer(manifest, "POST", "/v1/records", with_facts).json()
        assert (receipt["saved"], receipt["without_facts"], len(receipt["rejected"])) == (1, 1, 1)
        refused = shoal("watch", "add", "--tag", "net:1", "--reason", "why", "--cluster", folder, status=1)
        assert "until the upgrade is finished" in refused.stderr
        hook = "webhook", "add", f"{manifest['nodes'][0]['url']}/hook", "--events", "surge.new"
        for asked in (("make", "user1"), ("watch", "add", "--user", "user1", "--reason", "why"), hook):
            assert "until the upgrade is finished" in shoal(*asked, "--cluster", folder, status=1).stderr
        assert shoal_json("upgrade", "--finish", "--cluster", folder)["level"] == NEWEST_LEVEL
        wait_for(
            lambda: not answer(manifest, "POST", "/v1/records", with_facts).json()["rejected"], "facts to be taken"
        )
        periods.run(manifest)
        assert shoal_json("verify", "--cluster", folder)["ok"]
        first_hour = sum(count for end, count in periods.counts.items() if end <= START + 3600)
        client = api.Client(folder)
        wait_for(lambda: client.result(long=True, wait_s=PATIENCE_S).messages == first_hour, "the long result")
        assert shoal_json("verify", "--long", "--cluster", folder)["ok"]


def stop(process):
    with suppress(psutil.NoSuchProcess):
        process.kill()


@pytest.mark.parametrize(
    ("founder", "commit", "flags"),
    [
        pytest.param(RELEASE_0_3, RELEASE_0_3, ["--etcd"], id="0.3-etcd"),
        pytest.param(RELEASE_0_4, RELEASE_0_6, [], id="0.6-unfinished"),
    ],
)
def test_an_older_cluster_is_migrated_only_once_it_has_stopped(tmp_path, founder, commit, flags):
    folder, periods, old = tmp_path / "site", Periods(), release_environment(commit)
    with up(folder, "--nodes", 3, "--clock", START, *flags, env=release_environment(founder)) as (_, manifest):
        periods.run(manifest)
    with up(folder, env=old) as (_, manifest):
        assert "so stop every node" in shoal("upgrade", "--cluster", folder).stderr
        last = manifest["nodes"][2]
        os.kill(last["pid"], signal.SIGKILL)
        wait_for(lambda: not psutil.pid_exists(last["pid"]), "the node to end")
        with subprocess.Popen([*SHOAL, *last["argv"][-3:]], stderr=subprocess.PIPE, text=True) as newer:
            try:
                assert "so stop every node" in newer.stderr.readline()
                assert "n0 to stop, since it runs an earlier" in call(last["url"], "GET", "/healthz").json()["error"]
                periods.run(manifest)
            finally:
                newer.terminate()
    with up(folder) as (_, manifest):
        migrated(manifest)
        periods.run(manifest)
        assert shoal_json("verify", "--cluster", folder)["ok"]
    assert f"at format level {NEWEST_LEVEL}" in shoal("up", "--dir", folder, env=old, status=1).stderr
