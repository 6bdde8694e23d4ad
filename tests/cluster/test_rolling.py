"""Upgrades: one node at a time to a release with a newer format, and all at once from release 0.3.0 or earlier."""

import itertools
import os
import signal
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress

import psutil
import pytest

import shoal as api
from shoal.windows.levels import NEWEST_LEVEL
from tests.cluster.test_upgrade import answer, holds
from tests.support.cluster import PATIENCE_S, SHOAL, call, json_lines, rig, shoal, shoal_json, up, wait_for
from tests.support.release import (
    NEXT_RELEASE,
    RELEASE_0_2,
    RELEASE_0_3,
    RELEASE_0_4,
    RELEASE_0_5,
    release_environment,
    require_release,
)
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting


def test_nodes_go_forward_and_back_one_at_a_time_until_the_upgrade_is_finished(monkeypatch):
    def restart(name, is_next):
        cluster.local.processes[name].terminate()
        cluster.local.processes[name].wait()
        argv = [*NEXT_RELEASE, *usual(name)[-3:]] if is_next else usual(name)
        monkeypatch.setattr(cluster.local.layout, "argv", lambda _: argv)
        cluster.local.start(name)

    def send():
        for number in itertools.takewhile(lambda _: not done.wait(0.05), itertools.count()):
            saved.append(cluster.save([sighting(number, time.time())])["saved"])

    with rig(3, window_s=2, every_s=4, horizon_s=4, grace_s=0.5) as cluster:
        where, usual, began = ("--cluster", cluster.directory), cluster.local.layout.argv, time.time()
        saved, done = [], threading.Event()
        (sender := threading.Thread(target=send)).start()
        try:
            assert shoal_json("upgrade", *where)["state"] == "finished"
            restart("n0", is_next=True)
            restart("n1", is_next=True)
            assert "not yet on n2" in shoal("upgrade", "--finish", *where, status=1).stderr
            restart("n0", is_next=False)
            restart("n0", is_next=True)
            restart("n2", is_next=True)
            shown = shoal("upgrade", *where).stdout
            assert f"still writes format level {NEWEST_LEVEL}" in shown and shown.count(" next ") == 3
            assert shoal_json("upgrade", "--finish", *where)["level"] == NEWEST_LEVEL + 1

            cluster.kill("n1")
            assert "install the release that the other nodes run" in shoal(*usual("n1")[-3:], status=1).stderr
            assert [node["state"] for node in cluster.status()["nodes"]] == ["up", "down", "up"]
            assert "release of n1 is not known" in shoal("upgrade", "--finish", *where, status=1).stderr
        finally:
            done.set()
            sender.join()
        assert len(cluster.messages(began, time.time())) == sum(saved) > 0


@pytest.fixture(scope="module")
def releases(tmp_path_factory):
    """The environment of the release at each format level."""
    commits = {2: RELEASE_0_2, 3: RELEASE_0_3, 4: RELEASE_0_4, 5: RELEASE_0_5}
    for commit in commits.values():
        require_release(commit)
    return {level: release_environment(tmp_path_factory.mktemp("release"), each) for level, each in commits.items()}


class Periods:
    """Publishes one period after another through a cluster's first node, and checks all of them each time."""

    def __init__(self):
        self.number, self.counts = 0, Counter()

    def run(self, manifest):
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
        verdicts = ask("PUT", f"/v1/verdicts/{group}", {"verdict": "coordinated", "reason": str(self.number)})
        self.number += 1
        assert len(verdicts["rulings"]) == self.number


@pytest.mark.parametrize("level", [4, 5], ids=["0.4", "0.5"])
def test_nodes_of_a_recent_release_are_upgraded_one_at_a_time_and_can_go_back(tmp_path, releases, level):
    folder, periods = tmp_path / "site", Periods()
    with up(folder, "--nodes", 3, "--clock", START, env=releases[level]) as (_, manifest), ExitStack() as stack:
        processes = [psutil.Process(node["pid"]) for node in manifest["nodes"]]
        periods.run(manifest)
        for number, environment in [(0, None), (1, None), (0, releases[level]), (2, None), (0, None)]:
            processes[number].terminate()
            processes[number].wait()
            processes[number] = psutil.Popen([*SHOAL, *manifest["nodes"][number]["argv"][-3:]], env=environment)
            stack.enter_context(processes[number])
            stack.callback(stop, processes[number])
            wait_for(lambda: shoal_json("status", "--cluster", folder)["healthy"], "the node to catch up")
            periods.run(manifest)
        assert shoal_json("upgrade", "--finish", "--cluster", folder)["level"] == NEWEST_LEVEL
        periods.run(manifest)
        assert shoal_json("verify", "--cluster", folder)["ok"]
        first_hour = sum(count for end, count in periods.counts.items() if end <= START + 3600)
        client = api.Client(folder)
        wait_for(lambda: client.result(long=True, wait_s=PATIENCE_S).messages == first_hour, "the long result")
        assert shoal_json("verify", "--long", "--cluster", folder)["ok"]


def stop(process):
    with suppress(psutil.NoSuchProcess):
        process.kill()


@pytest.mark.parametrize(("level", "flags"), [(2, []), (3, ["--etcd"])], ids=["0.2-sqlite", "0.3-etcd"])
def test_an_old_cluster_is_migrated_once_it_has_stopped_and_can_go_back_to_0_4_until_the_upgrade_is_finished(
    tmp_path, releases, level, flags
):
    folder, periods = tmp_path / "site", Periods()
    with up(folder, "--nodes", 3, "--clock", START, *flags, env=releases[level]) as (_, manifest):
        periods.run(manifest)
        last = manifest["nodes"][2]
        os.kill(last["pid"], signal.SIGKILL)
        with subprocess.Popen([*SHOAL, *last["argv"][-3:]], stderr=subprocess.PIPE, text=True) as newer:
            try:
                assert "runs release 0.3.0 or earlier" in newer.stderr.readline()
                assert "0.3.0 or earlier" in call(last["url"], "GET", "/healthz").json()["error"]
                periods.run(manifest)
            finally:
                newer.terminate()
    with up(folder) as (_, manifest):
        periods.run(manifest)
        assert holds(answer(manifest, "GET", "/v1/upgrade").json(), {"state": "unfinished", "level": 4})
    assert "release" in shoal("up", "--dir", folder, env=releases[level], status=1).stderr
    with up(folder, env=releases[4]) as (_, manifest):
        periods.run(manifest)
    with up(folder) as (_, manifest):
        assert shoal_json("upgrade", "--finish", "--cluster", folder)["state"] == "finished"
        periods.run(manifest)
        assert shoal_json("verify", "--cluster", folder)["ok"]
    assert f"at format level {NEWEST_LEVEL}" in shoal("up", "--dir", folder, env=releases[4], status=1).stderr
    with up(folder) as (_, manifest):
        periods.run(manifest)
