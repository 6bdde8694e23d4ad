"""When status says healthy, the disks must show it, and any one of them may go."""

import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import uvloop

from shoal.deploy.local.layout import LocalFolder
from shoal.deploy.local.ports import Ports
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.node.config import read_node_config
from shoal.windows.calendar import Calendar
from tests.support.cluster import SHOAL, rig, wait_for
from tests.support.etcd import closing, require_etcd

START, DAY = 1_767_225_600, 86_400


def chat(count, seconds):
    times = (START + n * seconds / count for n in range(count))
    return [{"id": n, "ts": ts, "room": "#a", "user": f"u{n % 499}", "text": "hi"} for n, ts in enumerate(times)]


def folder(cluster, name):
    return Path(cluster.local.configs[name].dir)


def objects(cluster, name):
    return {path.name: path.read_bytes() for path in (folder(cluster, name) / "objects").iterdir()}


def check_passes(cluster):
    argv = [*SHOAL, "status", "--check", "--cluster", cluster.directory]
    return subprocess.run(argv, capture_output=True).returncode == 0


@pytest.mark.parametrize("etcd", [False, True])
def test_every_disk_of_a_crew_is_replaced_in_turn_going_only_by_the_check(etcd):
    if etcd:
        require_etcd()
    with rig(3, etcd=etcd, clock=float(START), window_s=600, every_s=DAY // 2, horizon_s=DAY // 2) as cluster:
        assert cluster.save(chat(12_000, DAY))["saved"] == 12_000
        cluster.close_through(START + DAY // 2)
        cluster.latest()
        wait_for(lambda: check_passes(cluster), "a healthy cluster")
        whole = objects(cluster, "n0").keys()
        assert len(whole) > 800
        for name in cluster.names:
            cluster.kill(name)
            shutil.rmtree(folder(cluster, name))
            with ThreadPoolExecutor(1) as thread:  # so that status is asked from the node's first moment
                starting = thread.submit(cluster.local.start, name)
                wait_for(lambda: cluster.status()["healthy"], f"{name} to be whole")
                assert len(whole - set(os.listdir(folder(cluster, name) / "objects"))) == 0
                starting.result()
            wait_for(lambda: check_passes(cluster), "the check to pass")
        cluster.close_through(START + DAY)
        assert len(cluster.messages(START, START + DAY)) == 12_000


def test_damage_done_while_a_node_was_stopped_or_running_is_mended_before_status_passes():
    with rig(3, clock=float(START), window_s=30) as cluster:
        cluster.save(chat(3000, 900))
        cluster.close_through(START + 900)
        cluster.latest()
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        whole = objects(cluster, "n0")
        cluster.kill("n1")
        for path in (folder(cluster, "n1") / "objects").iterdir():
            path.write_bytes(b"rot")
        cluster.local.start("n1")
        for path in (folder(cluster, "n2") / "objects").iterdir():
            path.unlink()
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        assert objects(cluster, "n1") == objects(cluster, "n2") == whole


def test_a_machine_that_boots_after_its_rebuild_waits_and_leaves_its_successor_alone(tmp_path):
    """The old disk starts on another port, so that the node's address leads to its successor."""
    with rig(3, clock=float(START)) as cluster, Ports() as ports:
        cluster.save(chat(100, 900))
        cluster.kill("n0")
        old = shutil.move(folder(cluster, "n0"), tmp_path / "old")
        cluster.local.start("n0")
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        file = LocalFolder(Path(cluster.directory)).config_file("n0")
        config = json.loads(file.read_text()) | {"dir": str(old), "port": ports.take_free(1)[0]}
        (moved := file.with_name("old")).write_text(json.dumps(config))
        with (log := tmp_path / "log").open("w") as output:
            booted = subprocess.Popen([*SHOAL, "node", "--config", moved], stderr=output)
        try:
            wait_for(lambda: "its peers reach another there" in log.read_text() or " is ready" in log.read_text(), "it")
            assert " is ready" not in log.read_text() and cluster.local.processes["n0"].poll() is None
        finally:
            booted.kill()
            booted.wait()


def test_a_copy_of_a_running_nodes_disk_waits_and_a_plain_restart_counts_no_rebuild(tmp_path):
    """The copy starts on another port, so that the node's address leads to the original."""
    with rig(3, clock=float(START)) as cluster, Ports() as ports:
        cluster.save(chat(100, 900))
        cluster.kill("n0")
        cluster.local.start("n0")
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        file = LocalFolder(Path(cluster.directory)).config_file("n0")
        assert uvloop.run(page_in(read_node_config(file).ledger)).rebuilds == {}
        copy = shutil.copytree(folder(cluster, "n0"), tmp_path / "copy", ignore=shutil.ignore_patterns(".*", "unf*"))
        config = json.loads(file.read_text()) | {"dir": str(copy), "port": ports.take_free(1)[0]}
        (moved := file.with_name("copy")).write_text(json.dumps(config))
        with (log := tmp_path / "log").open("w") as output:
            booted = subprocess.Popen([*SHOAL, "node", "--config", moved], stderr=output)
        try:
            wait_for(lambda: "its peers reach another there" in log.read_text() or " is ready" in log.read_text(), "it")
            assert " is ready" not in log.read_text() and cluster.local.processes["n0"].poll() is None
        finally:
            booted.kill()
            booted.wait()


async def page_in(path):
    async with closing(SqliteLedger(path)) as ledger:
        return await Calendar(ledger).refresh()
