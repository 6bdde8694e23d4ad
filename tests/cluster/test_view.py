"""What clients see while some nodes cannot save. The fault trials do the same with real cuts and disks."""

import contextlib
import time

import pytest

from tests.support.cluster import json_lines, rig, wait_for

FAULTS = """
import asyncio, os, sys, time
from shoal.node.rpc.links import Links
from shoal.runtime.network import RetryLater
from shoal.windows.store.appends import Appends

def has(fault, name=os.path.basename(sys.orig_argv[-1]).removesuffix(".json")):
    return os.path.exists(f"{os.path.dirname(__file__)}/{name}-{fault}")

async def call(self, node, request, call=Links.call):
    if has("cut") != has("cut", node):
        raise RetryLater(f"{node} is silent")
    if has("late", node) and type(request).__name__ == "AskStatus":
        await asyncio.sleep(0.5)
    return await call(self, node, request)

def connection(self, connection=Appends._connection):
    while has("hung"):
        time.sleep(0.05)
    connection(self).execute(f"PRAGMA query_only = {has('read-only')}")
    return connection(self)

Links.call, Appends._connection = call, connection
Links.is_down = lambda self, node, is_down=Links.is_down: has("cut") != has("cut", node) or is_down(self, node)
"""
STRUCK = "n1", "n2"


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Its one window outlasts the test."""
    (tmp_path / "sitecustomize.py").write_text(FAULTS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with rig(5, window_s=3600, every_s=3600, horizon_s=3600) as cluster:
        assert cluster.save(lines())["saved"]
        yield cluster


@contextlib.contextmanager
def struck(folder, fault, names=STRUCK):
    for name in names:
        (folder / f"{name}-{fault}").touch()
    yield
    for name in names:
        (folder / f"{name}-{fault}").unlink()


def lines():
    """Enough users for every lane."""
    now = time.time()
    return [{"id": f"{now}", "ts": now, "user": f"u{n}", "room": "#a", "text": "hi", "relay": "r"} for n in range(200)]


def post(cluster, node):
    return cluster.call("POST", "/v1/records", json_lines(lines()).encode(), node=node)


def causes(status):
    return {trouble["cause"] for trouble in status["troubles"]}


def test_the_smaller_side_of_a_split_says_so_and_sends_its_clients_to_the_larger(cluster, tmp_path):
    with struck(tmp_path, "cut"):
        for name in STRUCK:
            wait_for(lambda name=name: cluster.call("GET", "/healthz", node=name).status == 503, "it to stand aside")
            refusal = post(cluster, name)
            assert refusal.status == 503 and "stands aside" in refusal.json()["error"]
            assert f"{name} is cut off from 3 of 5" in cluster.call("GET", "/v1/status", node=name).json()["summary"]
        assert b'"saved":200' in cluster.request("POST", "/v1/records", body=json_lines(lines()).encode(), prefer=1)
        assert b"2 of 5 nodes are down (n1, n2)" in cluster.request("GET", "/v1/status", prefer=1)
        with struck(tmp_path, "late", ["n2"]):
            assert "n1 is cut off from 3 of 5" in cluster.call("GET", "/v1/status", node="n1").json()["summary"]
        assert "lanes_stuck" not in causes(cluster.status())
    wait_for(lambda: post(cluster, "n1").status == 200, "it to come back")
    wait_for(lambda: cluster.status()["healthy"], "the cluster to be whole")


@pytest.mark.parametrize(("fault", "named"), [("read-only", "unable to write"), ("hung", "are down")])
def test_records_find_a_crew_without_two_neighbours_whose_disks_fail(cluster, tmp_path, fault, named):
    with struck(tmp_path, fault):
        assert cluster.save(lines())["saved"] == 200
        answering = cluster.names if fault == "read-only" else ("n0", "n3", "n4")
        assert {post(cluster, name).status for name in answering} == {200}
        assert named in (status := cluster.status())["summary"] and "lanes_stuck" not in causes(status)
    wait_for(lambda: cluster.status()["healthy"], "the cluster to be whole")


def test_status_says_that_lanes_are_stuck_for_as_long_as_records_are_refused(cluster, tmp_path):
    with struck(tmp_path, "read-only", cluster.names[1:]):
        for _ in range(3):
            assert post(cluster, "n0").status == 503
            assert "lanes_stuck" in causes(cluster.status())
    assert cluster.save(lines())["saved"] == 200
    wait_for(lambda: cluster.status()["healthy"], "the cluster to be whole")
