"""A verdict that names no version must not rest on what an earlier one was given on, unless the group has expired."""

from tests.casework.test_lasting_verdicts import BOTS, acting, publish, rule
from tests.support.cluster import rig, wait_for
from tests.support.scripted import START
from tests.support.shift import group_of


def test_a_verdict_takes_no_older_basis_while_the_groups_versions_cannot_be_read():
    with rig(1, clock=float(START)) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS)), BOTS[0])["id"]
        rule(cluster, id, "watch")
        publish(cluster, 1, acting(1, BOTS))
        cluster.kill("n0")
        copies = {path: path.read_bytes() for path in cluster.directory.glob("*/objects/result-*")}
        for path in copies:
            path.unlink()
        cluster.local.start("n0")
        path, verdict = f"/v1/verdicts/{id}", {"verdict": "benign", "reason": "ours"}
        wait_for(lambda: cluster.request("GET", path), "the node")
        answer = cluster.call("PUT", path, verdict)
        assert (answer.status, "nothing was changed" in answer.json().get("error", "")) == (503, True)
        assert len(cluster.call("GET", path).json()["rulings"]) == 1

        cluster.kill("n0")
        for file, content in copies.items():
            file.write_bytes(content)
        cluster.local.start("n0")
        assert rule(cluster, id, "benign")["basis"]["version"] == 2
