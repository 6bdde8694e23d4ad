"""`shoal up`, run as a user runs it."""

import contextlib
import json
import os
import shutil
import signal
import stat
import subprocess
from pathlib import Path

import psutil
import pytest

from tests.support.cluster import SHOAL, call, json_lines, shoal, shoal_json, up, wait_for
from tests.support.scripted import END, START, chatter


def is_gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def is_ready(url):
    with contextlib.suppress(OSError):
        return call(url, "GET", "/healthz").status == 200


@pytest.mark.parametrize("ledger", [[], ["--etcd"]], ids=["sqlite", "etcd"])
def test_a_cluster_resumes_with_its_addresses_tokens_and_data(tmp_path, ledger):
    folder, records = tmp_path / "before", chatter(40)
    with up(folder, "--nodes", 3, "--clock", START, *ledger) as (process, first):
        assert all(is_ready(node["url"]) for node in first["nodes"])
        for secret in (folder / "cluster.json", folder / "config" / "n0.json"):
            assert stat.S_IMODE(secret.stat().st_mode) == 0o600
        assert "already running" in shoal("up", "--dir", folder, status=1).stderr
        shoal("send", "-", "--cluster", folder, stdin=json_lines(records))
    assert process.returncode == 0
    assert "--window 150" in shoal("up", "--dir", folder, "--window", 5, status=1).stderr
    assert "--nodes 3" in shoal("up", "--dir", folder, "--nodes", 4, status=1).stderr

    folder = Path(shutil.move(folder, tmp_path / "after"))
    with up(folder) as (_, second):
        assert second["token"] == first["token"]
        assert [node["url"] for node in second["nodes"]] == [node["url"] for node in first["nodes"]]
        call(second["nodes"][0]["url"], "POST", "/v1/clock", token=second["token"], body={"now": END + 2})
        assert shoal_json("groups", "--cluster", folder, "--wait", 120)["messages"] == len(records)
    assert not (tmp_path / "before").exists()


def test_a_cluster_resumes_without_the_node_that_was_drained(tmp_path):
    with up(tmp_path / "d", "--nodes", 4, "--window", 1, "--every", 2, "--horizon", 2) as (_, manifest):
        drained, other = manifest["nodes"][:2]
        assert call(other["url"], "DELETE", "/v1/nodes/n0", token=manifest["token"]).status == 200
        wait_for(lambda: is_gone(drained["pid"]), "the drained node to stop")
    with up(tmp_path / "d", "--nodes", 4) as (_, manifest):
        assert [node["name"] for node in manifest["nodes"]] == ["n1", "n2", "n3"]


def test_a_dead_node_stays_dead_until_its_argv_starts_it_from_any_folder(tmp_path):
    with up(tmp_path / "d", "--nodes", 3) as (process, manifest):
        node = manifest["nodes"][1]
        os.kill(node["pid"], signal.SIGKILL)
        wait_for(lambda: not psutil.pid_exists(node["pid"]), "the node to be reaped")

        def states():
            return [each["state"] for each in shoal_json("status", "--cluster", tmp_path / "d")["nodes"]]

        wait_for(lambda: states() == ["up", "down", "up"], "the node to be seen as down")
        assert "NOT HEALTHY" in shoal("status", "--cluster", tmp_path / "d", "--check", status=1).stdout
        assert process.poll() is None
        shutil.rmtree(node["dir"])
        with subprocess.Popen(node["argv"], cwd="/") as again:
            try:
                wait_for(lambda: is_ready(node["url"]), "the node to be ready again")
                process.kill()
                process.wait()
                assert "n1 is still running" in shoal("up", "--dir", tmp_path / "d", status=1).stderr
                assert json.loads((tmp_path / "d" / "cluster.json").read_text()) == manifest
            finally:
                again.kill()


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda stop: stop.name)
def test_no_node_outlives_the_command_even_if_paused(tmp_path, stop):
    with up(tmp_path / "d", "--nodes", 3) as (process, manifest):
        family = [child.pid for child in psutil.Process(process.pid).children(recursive=True)]
        os.kill(manifest["nodes"][0]["pid"], signal.SIGSTOP)
        process.send_signal(stop)
        assert process.wait(60) == (-stop if stop == signal.SIGKILL else 0)
        wait_for(lambda: all(map(is_gone, family)), "every child to end")


def test_a_temporary_cluster_leaves_nothing_when_its_command_is_killed(tmp_path):
    with subprocess.Popen([*SHOAL, "demo", "--keep"], env=os.environ | {"TMPDIR": str(tmp_path)}) as process:
        try:
            manifest = wait_for(lambda: next(tmp_path.glob("*/cluster.json"), None), "the cluster to start")
            pids = [node["pid"] for node in json.loads(manifest.read_text())["nodes"]]
        finally:
            process.kill()
    wait_for(lambda: all(map(is_gone, pids)) and not any(tmp_path.iterdir()), "the nodes and their files to go")
