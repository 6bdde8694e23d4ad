"""Named tokens, on real clusters."""

import contextlib
import json
import socket

import pytest

from shoal.node.http.operations import OPERATIONS
from tests.support.cluster import call, rig, shoal, shoal_json, wait_for
from tests.support.etcd import require_etcd
from tests.support.scripted import START

PLACES = {"version": 1, "group": "g-1", "digest": "ab", "name": "n0", "token": "x", "webhook": "ab"}
PLACES |= {"rule": "r-1", "watch": "w-1", "made": "m-0123456789"}


@pytest.fixture(scope="module")
def cluster():
    with rig(3, clock=START) as cluster:
        yield cluster


def add(cluster, name, role="analyst", *more):
    return shoal_json("token", "add", name, "--role", role, *more, "--cluster", cluster.directory)["token"]


def statuses(cluster, token, path="/v1/allowlist"):
    return {call(cluster.url(name), "GET", path, token=token).status for name in cluster.names}


def test_a_token_works_everywhere_at_once_and_only_its_hash_is_stored(cluster):
    token = add(cluster, "ana@example.org")
    assert statuses(cluster, token) == {200}
    assert statuses(cluster, token, "/v1/tokens") == {403}
    listed = {each["name"]: each for each in shoal_json("token", "list", "--cluster", cluster.directory)}
    assert (listed["ana@example.org"]["role"], listed["ana@example.org"]["by"]) == ("analyst", "admin")
    assert "ana@example.org" in shoal("token", "list", "--cluster", cluster.directory).stdout
    for path in filter(lambda path: path.is_file(), cluster.directory.rglob("*")):
        kept = [token] if path.name in ("cluster.json", "tokens.json") else [token, *cluster.local.tokens.values()]
        assert not any(secret.encode() in path.read_bytes() for secret in kept), path


def test_a_revoked_token_opens_nothing_on_any_node_old_new_or_restarted():
    with rig(3, clock=START) as cluster:
        tokens = [add(cluster, "boss", "admin"), cluster.local.tokens["analyst"], cluster.local.tokens["relay"]]
        for name in ("boss", "analyst", "relay"):
            shoal("token", "revoke", name, "--cluster", cluster.directory)
        wait_for(lambda: all(statuses(cluster, token) == {401} for token in tokens), "the tokens to be refused")
        for name in cluster.names:
            cluster.kill(name)
        cluster.local.start(*cluster.names)
        cluster.join("n3")
        for each in (each for each in OPERATIONS if each.roles):
            path = each.path.format(**PLACES)
            answers = [
                call(cluster.url(name), each.method, path, token=token) for name in cluster.names for token in tokens
            ]
            assert {answer.status for answer in answers} == {401}, each.call
        assert statuses(cluster, add(cluster, "analyst")) == {200}
        assert statuses(cluster, tokens[1]) == {401}


def test_a_node_that_is_cut_off_from_the_ledger_stops_taking_tokens():
    require_etcd()
    with rig(3, etcd=True, clock=START) as cluster:
        cluster.kill("n2")
        file = cluster.local.layout.config_file("n2")
        file.write_text(json.dumps(json.loads(file.read_text()) | {"ledger": [cluster.local.etcd["etcd2"].url]}))
        cluster.local.start("n2")
        token = add(cluster, "ana")
        assert statuses(cluster, token, "/metrics") == {200}

        cluster.local.processes["etcd2"].terminate()
        cluster.local.processes["etcd2"].wait()
        cluster.request("DELETE", "/v1/tokens/ana")
        wait_for(lambda: call(cluster.url("n2"), "GET", "/v1/me", token=token).status == 503, "the lease to end")
        assert "cannot reach the ledger" in call(cluster.url("n2"), "GET", "/healthz").json()["error"]
        wait_for(lambda: statuses(cluster, token, "/v1/me") == {401, 503}, "the others to hear of the revocation")
        cluster.local.start("etcd2")

        def is_refused_by_all():
            with contextlib.suppress(ConnectionError):  # a node that has just learnt of it cuts the call off
                return statuses(cluster, token, "/metrics") == {401}

        wait_for(is_refused_by_all, "it to be back")


def test_a_metrics_token_shows_no_user(cluster, tmp_path):
    token = add(cluster, "prometheus", "metrics", "--dir", tmp_path / "client")
    assert statuses(cluster, token, "/metrics") == {200}
    assert {each.path for each in OPERATIONS if "metrics" in each.roles} == {"/metrics", "/v1/status", "/v1/nodes"}
    assert "HTTP 403" in shoal("versions", "--cluster", tmp_path / "client", status=1).stderr


@pytest.mark.parametrize(
    ("arguments", "status", "complaint"),
    [
        ("add ADMIN --role analyst", 1, "already a token named admin"),
        ("add a/b --role analyst", 2, "is not 1 to 64"),
        ("add a --role root", 2, "invalid choice"),
        ("revoke nobody", 1, "no token named nobody"),
        ("revoke admin", 1, "only admin token"),
    ],
)
def test_a_bad_change_is_refused(cluster, arguments, status, complaint):
    assert complaint in shoal("token", *arguments.split(), "--cluster", cluster.directory, status=status).stderr


def test_changes_are_safe_to_repeat_but_bring_no_revoked_token_back(cluster):
    new = {"role": "relay", "sha256": "ab" * 32}
    steps = [("PUT", new), ("PUT", new), ("DELETE", None), ("DELETE", None), ("PUT", new)]
    assert [cluster.call(method, "/v1/tokens/r7", body).status for method, body in steps] == [200, 200, 200, 200, 400]


def test_a_token_is_not_written_over_another_clusters(cluster, tmp_path):
    theirs = json.dumps({"token": "t", "tokens": {"admin": "t"}, "nodes": [{"name": "n0", "url": "https://a"}]})
    (tmp_path / "cluster.json").write_text(theirs)
    refused = shoal(
        "token", "add", "bo", "--role", "relay", "--dir", tmp_path, "--cluster", cluster.directory, status=1
    )
    assert "another cluster's" in refused.stderr and (tmp_path / "cluster.json").read_text() == theirs


def test_revoking_a_token_ends_its_running_call(cluster):
    head = f"POST /v1/records HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer {add(cluster, 'slow', 'relay')}\r\n"
    with socket.create_connection(("127.0.0.1", cluster.local.configs["n1"].port), timeout=120) as client:
        client.sendall(f"{head}Content-Length: 100\r\n\r\n".encode())
        shoal("token", "revoke", "slow", "--cluster", cluster.directory)
        with contextlib.suppress(ConnectionResetError):
            assert client.recv(100) == b""
