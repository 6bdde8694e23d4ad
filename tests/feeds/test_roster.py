"""Clients outlast the nodes that they were given."""

import contextlib
import json
import subprocess

from shoal.client.manifest import ClientManifest, ListedNode, write_private
from shoal.client.roster import KnownNodes
from tests.support.cluster import SHOAL, json_lines, rig, shoal_json, wait_for
from tests.support.scripted import START, sighting


def known(folder, listed, learnt_from, learnt):
    write_private(folder / "roster.json", {"listed": learnt_from, "nodes": learnt})
    return KnownNodes(folder, ClientManifest(nodes=[ListedNode(*each) for each in listed.items()])).routes


def test_listed_nodes_come_first_while_any_is_left(tmp_path):
    listed = {"a": "https://proxy", "b": "https://b"}
    assert known(tmp_path, listed, listed, {"a": "https://a", "c": "https://c"}) == (
        ["https://proxy"],
        ["https://a", "https://c"],
    )
    assert known(tmp_path, listed, listed, {"c": "https://c", "d": "http://d"}) == (["https://c"], [])
    assert known(tmp_path, listed, {"a": "https://other"}, {"c": "https://c"}) == (list(listed.values()), [])


def test_a_feed_goes_on_and_restarts_after_its_only_node_is_drained(tmp_path):
    log, folder = tmp_path / "chat.jsonl", tmp_path / "client"

    @contextlib.contextmanager
    def feeding():
        with subprocess.Popen([*SHOAL, "send", "--follow", log, "--cluster", folder]) as feed:
            try:
                yield
            finally:
                feed.kill()

    def saved():
        return sum(node["saved"] for node in cluster.status()["nodes"])

    def write_and_await(id, ts):
        before = saved()
        with log.open("a") as file:
            file.write(json_lines([sighting(id, ts)]))
        wait_for(lambda: saved() > before, f"{id} to be saved")

    with rig(4, clock=float(START)) as cluster:
        log.touch()
        folder.mkdir()
        manifest = {"token": cluster.local.tokens["relay"], "nodes": [{"name": "n3", "url": cluster.url("n3")}]}
        (folder / "cluster.json").write_text(json.dumps(manifest))
        with feeding():
            write_and_await("first", START + 1)
            cluster.request("DELETE", "/v1/nodes/n3")
            cluster.close_through(START + 900)
            wait_for(lambda: len(cluster.status()["nodes"]) == 3, "n3 to leave")
            cluster.kill("n3")
            write_and_await("second", START + 901)
        with feeding():
            write_and_await("third", START + 902)
        assert shoal_json("send", log, "--cluster", folder)["saved"] == 3
        cluster.close_through(START + 1800)
        assert sorted(each["id"] for each in cluster.messages(START, START + 1800)) == ["first", "second", "third"]
