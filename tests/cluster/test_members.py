"""Adding, draining and replacing nodes while the cluster runs."""

import asyncio
import shutil

import pytest

from shoal.client.cluster import Cluster, Unavailable
from shoal.deploy import membership
from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, bot_names, bots, chatter, member_lists

PERIOD_S = 900
RECORDS = len(chatter(100) + bots(1))


def run_period(cluster, period):
    start = START + PERIOD_S * period
    cluster.save(chatter(100, start, start + PERIOD_S) + bots(1, start))
    cluster.close_through(start + PERIOD_S)
    result = cluster.latest(lambda result: result["from"] == start)
    assert_whole(result)
    return result


def assert_whole(result):
    assert result["messages"] == RECORDS and member_lists(result) == [bot_names(0)]
    assert {window["state"] for window in result["coverage"]["windows"]} == {"sealed"}


def owners(result):
    return {window["owner"] for window in result["coverage"]["windows"]}


def test_an_added_node_comes_to_own_windows():
    with rig(3, clock=START) as cluster:
        run_period(cluster, 0)
        cluster.join("n3")
        run_period(cluster, 1)
        assert "n3" in owners(run_period(cluster, 2))
        assert_whole(cluster.query(START, START + PERIOD_S, node="n3"))


def test_a_drained_node_can_go_and_one_more_can_fail():
    with rig(4, clock=START) as cluster:
        assert "n3" in owners(run_period(cluster, 0))
        cluster.request("DELETE", "/v1/nodes/n3")
        run_period(cluster, 1)
        assert "n3" not in owners(run_period(cluster, 2))
        wait_for(lambda: "n3" not in [node["name"] for node in cluster.status()["nodes"]], "n3 to leave")
        for name in ("n3", "n2"):
            cluster.kill(name)
        assert_whole(cluster.query(START, START + PERIOD_S))
        run_period(cluster, 3)


def test_a_drain_that_is_run_again_succeeds_if_the_node_leaves_meanwhile(monkeypatch, capsys):
    read_roster = membership._roster

    async def then_it_leaves(client):
        monkeypatch.undo()
        roster = await read_roster(client)
        await asyncio.to_thread(leave)
        return roster

    def leave():
        cluster.request("DELETE", "/v1/nodes/n3")
        wait_for(lambda: cluster.local.processes["n3"].poll() is not None, "n3 to leave")

    with rig(4, clock=START) as cluster:
        monkeypatch.setattr(membership, "_roster", then_it_leaves)
        asyncio.run(membership.drain(cluster.directory, ["n3"], wait=True, keep_etcd=False))
    assert "n3 has left the cluster." in capsys.readouterr().err


def test_a_dead_node_can_be_drained_and_then_two_more_can_fail():
    with rig(4, clock=START) as cluster:
        assert "n3" in owners(run_period(cluster, 0))
        cluster.kill("n3")
        cluster.request("DELETE", "/v1/nodes/n3")
        run_period(cluster, 1)
        wait_for(lambda: "n3" not in [node["name"] for node in cluster.status()["nodes"]], "n3 to be taken off")
        wait_for(lambda: cluster.status()["healthy"], "the cluster to be healthy")
        for name in ("n1", "n2"):
            cluster.kill(name)
        assert_whole(cluster.query(START, START + PERIOD_S))
        assert_whole(cluster.call("GET", "/v1/results/1").json())


def test_a_replacement_is_filled_with_its_predecessors_data():
    with rig(3, clock=START) as cluster:
        run_period(cluster, 0)
        cluster.kill("n2")
        run_period(cluster, 1)
        cluster.join("n2")
        run_period(cluster, 2)
        wait_for(lambda: cluster.status()["healthy"], "the cluster to be healthy")
        cluster.kill("n1")
        for start in (START, START + PERIOD_S):
            assert_whole(cluster.query(start, start + PERIOD_S, node="n2"))


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="It knows no address that answers.")
def test_a_sender_that_was_stopped_finds_the_cluster_after_all_of_its_nodes_were_replaced(tmp_path):
    async def send():
        async with Cluster.open(tmp_path) as old:
            await old.save(b"", timeout_s=5)

    with rig(3, clock=START) as cluster:
        shutil.copy(cluster.directory / "cluster.json", tmp_path)
        for number in range(3):
            cluster.join(f"n{number + 3}")
        for number in range(3):
            cluster.request("DELETE", f"/v1/nodes/n{number}")
        left = [cluster.local.processes[f"n{number}"] for number in range(3)]
        wait_for(lambda: all(each.poll() is not None for each in left), "the first nodes to leave")
        asyncio.run(send())
