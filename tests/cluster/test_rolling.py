"""Upgrades: one node at a time to a release with a newer format, and all at once from release 0.3.0 or earlier."""

import itertools
import os
import signal
import subprocess
import threading
import time

import pytest

from shoal.windows.levels import NEWEST_LEVEL
from tests.support.cluster import SHOAL, call, json_lines, rig, shoal, shoal_json, up, wait_for
from tests.support.release import (
    NEXT_RELEASE,
    RELEASE_0_2,
    RELEASE_0_3,
    RELEASE_0_4,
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
    commits = {2: RELEASE_0_2, 3: RELEASE_0_3, 4: RELEASE_0_4}
    for commit in commits.values():
        require_release(commit)
    return {level: release_environment(tmp_path_factory.mktemp("release"), each) for level, each in commits.items()}


@pytest.mark.parametrize(("level", "flags"), [(2, []), (3, ["--etcd"])], ids=["0.2-sqlite", "0.3-etcd"])
def test_an_old_cluster_is_migrated_once_it_has_stopped_and_can_go_back_to_0_4_until_the_upgrade_is_finished(
    tmp_path, releases, level, flags
):
    folder, counts = tmp_path / "site", {}

    def ask(method, path, body=None):
        def look():
            answer = call(manifest["nodes"][0]["url"], method, path, token=manifest["token"], body=body)
            assert answer.status in (200, 404, 409, 503), answer.body
            return answer.status == 200 and answer

        return wait_for(look, path).json()

    def run_period(number):
        """With a late record for the first, and one that is left for the next release to seal."""
        start, end = START + 900 * number, END + 900 * number
        records = [*chatter(200, start, end), *bots(2, start), sighting(f"late{number}", START + 5)]
        ask("POST", "/v1/records", json_lines(records).encode())
        ask("POST", "/v1/clock", {"now": end + 2})
        counts[end] = counts.get(end, 0) + len(records) - 1
        counts[END] += 1
        wait_for(lambda: newest_counts() == counts, "every message to be in a version")
        ask("POST", "/v1/records", json_lines([sighting(f"open{number}", end + 1)]).encode())
        counts[end + 900] = 1
        report = ask("GET", "/v1/report")
        assert member_lists(report) == [bot_names(0), bot_names(1)]
        group = next(each["id"] for each in report["groups"] if each["members"] == bot_names(0))
        verdicts = ask("PUT", f"/v1/verdicts/{group}", {"verdict": "coordinated", "reason": str(number)})
        assert len(verdicts["rulings"]) == number + 1

    def newest_counts():
        results = (ask("GET", f"/v1/results/{each['version']}") for each in ask("GET", "/v1/results")["versions"][::-1])
        return {result["to"]: result["messages"] for result in results}

    with up(folder, "--nodes", 3, "--clock", START, *flags, env=releases[level]) as (_, manifest):
        run_period(0)
        last = manifest["nodes"][2]
        os.kill(last["pid"], signal.SIGKILL)
        with subprocess.Popen([*SHOAL, *last["argv"][-3:]], stderr=subprocess.PIPE, text=True) as newer:
            try:
                assert "runs release 0.3.0 or earlier" in newer.stderr.readline()
                assert "0.3.0 or earlier" in call(last["url"], "GET", "/healthz").json()["error"]
                run_period(1)
            finally:
                newer.terminate()
    with up(folder) as (_, manifest):
        run_period(2)
        assert (ask("GET", "/v1/upgrade")["state"], ask("GET", "/v1/upgrade")["level"]) == ("unfinished", 4)
    assert "release" in shoal("up", "--dir", folder, env=releases[level], status=1).stderr
    with up(folder, env=releases[4]) as (_, manifest):
        run_period(3)
    with up(folder) as (_, manifest):
        assert shoal_json("upgrade", "--finish", "--cluster", folder)["state"] == "finished"
        run_period(4)
        assert shoal_json("verify", "--cluster", folder)["ok"]
    assert "at format level 5" in shoal("up", "--dir", folder, env=releases[4], status=1).stderr
    with up(folder) as (_, manifest):
        run_period(5)
