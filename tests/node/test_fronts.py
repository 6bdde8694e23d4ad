"""A node whose fronts start at the first request. Its clients must see no difference but a connection that ends."""

import contextlib
import http.client
import json
import os
import ssl
from urllib.parse import urlsplit

import psutil
import pytest

from benchmarks.ingest import cluster_with_tls
from shoal.access.table import sha256_of
from shoal.deploy.certificates import FILES
from shoal.node.rpc.channel import UPGRADE
from shoal.node.rpc.dialler import PATH
from tests.support.cluster import EAGER_FRONTS, PATIENCE_S, json_lines, rig, wait_for

START = 1_767_225_600
FULL_FOR_THREE_LINES = """
    from shoal.windows.save.intake import Intake, RetryLater

    def take(self, parsed, token, *more, take=Intake.take):
        if len(parsed.rows) == 3:
            raise RetryLater("full")
        return take(self, parsed, token, *more)

    Intake.take = take
"""
pytestmark = pytest.mark.skipif(not psutil.LINUX, reason="it looks for the process that holds a socket")


def said(*ids, user="ann", ts=START + 901):
    return json_lines({"id": each, "ts": ts, "room": "#a", "user": user, "text": "hello"} for each in ids).encode()


class Client:
    """One connection at a time."""

    def __init__(self, layout, token=None):
        manifest = json.loads((layout.directory / "cluster.json").read_text())
        context = ssl.create_default_context(cafile=layout.directory / FILES.ca)
        context.load_cert_chain(layout.directory / FILES.cert, layout.directory / FILES.key)
        place, self.token = urlsplit(manifest["nodes"][0]["url"]).netloc, token or manifest["token"]
        self.connection = http.client.HTTPSConnection(place, context=context, timeout=PATIENCE_S)
        [self.node] = [each for each in psutil.Process().children() if str(layout.config_file("n0")) in argv_of(each)]

    def call(self, method, path, body=None, **headers):
        self.connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"} | headers)
        self.response = self.connection.getresponse()
        return self.response.status, self.response.read()

    def post(self, body, **headers):
        status, answer = self.call("POST", "/v1/records", body, **headers)
        return status, json.loads(answer)

    def server(self):
        """The process at the other end."""
        own = self.connection.sock and self.connection.sock.getsockname()
        for process in self.node, *self.node.children(recursive=True):
            try:
                if own and any(each.raddr == own for each in process.net_connections()):
                    return process
            except psutil.Error:
                continue
        return None

    def moved(self):
        """To a front, which has answered on the connection by itself."""

        def is_at_a_front():
            if self.post(said("first"))[0] == 200 and "Server" not in self.response.headers:
                return True
            return self.connection.close() if self.server() != self.node else False

        wait_for(is_at_a_front, "a front to answer")
        assert self.server() not in (None, self.node)
        return self


def argv_of(process):
    try:
        return process.cmdline()
    except psutil.Error:
        return []


@contextlib.contextmanager
def node_with_fronts(folder):
    (folder / "sitecustomize.py").write_text(EAGER_FRONTS)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        with cluster_with_tls(1, clock=float(START)) as running:
            assert Client(running).call("POST", "/v1/clock", b'{"now": %d}' % (START + 902))[0] == 200
            yield running


@pytest.fixture(scope="module")
def layout(tmp_path_factory):
    with node_with_fronts(tmp_path_factory.mktemp("site")) as running:
        yield running


@pytest.mark.parametrize(
    ("body", "headers"),
    [
        (said(1, 2, 3), {}),
        (said(1, 2).strip(), {}),
        (b"\xef\xbb\xbf" + said(1) + b"\n\n" + said(2), {}),
        (said(1) + b'{"id": "a line that has nothing else at all"}\n' + said(2), {}),
        (said(1) + said(2, ts=START), {}),
        (said(1, ts=1), {}),
        (b"[\n" + said(1).strip() + b",\n" + said(2) + b"]", {}),
        (b"x\n" * 200, {}),
        (b" " * 100, {}),
        (b"", {}),
        (said(*range(20_000), user="bob")[: 1 << 20] + b"\n", {}),
        (said(1), {"Content-Encoding": "gzip"}),
        (said(1), {"Authorization": "Bearer wrong"}),
    ],
    ids=range(13),
)
def test_any_post_is_answered_as_the_node_itself_would(layout, body, headers):
    direct = Client(layout)
    expected = direct.post(body, Via="a header that no front knows", **headers)
    assert (client := Client(layout).moved()).post(body, **headers) == expected
    assert set(client.response.headers) | {"Server"} == set(direct.response.headers)
    assert client.post(said(4)) == (200, {"saved": 1, "late": 0, "rejected": []})


def test_requests_that_are_gathered_together_each_get_their_own_answer(layout):
    clients = [Client(layout).moved() for _ in range(6)]
    for number, client in enumerate(clients, 1):
        body = said(*range(number)).strip() + (b"\nnot a record" if number % 3 == 0 else b"")
        client.connection.request("POST", "/v1/records", body, {"Authorization": f"Bearer {client.token}"})
    receipts = [json.loads(client.connection.getresponse().read()) for client in clients]
    assert [each["saved"] for each in receipts] == [1, 2, 3, 4, 5, 6]
    assert [[line["line"] for line in each["rejected"]] for each in receipts] == [[], [], [4], [], [], [7]]


def test_requests_that_do_not_wait_for_each_other_are_answered_in_order(layout):
    client = Client(layout).moved()
    head = b"POST /v1/records HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
    bodies = [said(*range(count)) for count in (3, 1, 2)]
    client.connection.sock.sendall(b"".join(head % (client.token.encode(), len(each)) + each for each in bodies))
    answers = b""
    while answers.count(b"}") < len(bodies):
        answers += client.connection.sock.recv(4096) or pytest.fail("the connection ended")
    assert [each[:1] for each in answers.split(b'"saved":')[1:]] == [b"3", b"1", b"2"]


def test_a_front_honours_roles_revoking_and_erasure(layout):
    admin = Client(layout)
    for role in "relay", "analyst":
        token = {"role": role, "sha256": sha256_of(f"{role}-secret")}
        assert admin.call("PUT", f"/v1/tokens/a-{role}", json.dumps(token))[0] == 200
    assert Client(layout).moved().post(said(1), Authorization="Bearer analyst-secret")[0] == 403
    relay = Client(layout, "relay-secret").moved()
    assert admin.call("DELETE", "/v1/tokens/a-relay")[0] == 200
    assert relay.post(said(1))[0] == 401

    assert (client := Client(layout).moved()).post(said(1, user="eve"))[1]["saved"] == 1
    assert admin.call("POST", "/v1/erasures", json.dumps({"name": "eve"}))[0] == 200
    assert "erased" in client.post(said(1, user="eve"))[1]["rejected"][0]["reason"]


def test_a_front_without_tls_keeps_its_connection_through_answers_and_a_full_queue(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(EAGER_FRONTS + FULL_FOR_THREE_LINES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=float(START)) as cluster:
        connection = http.client.HTTPConnection(urlsplit(cluster.url("n0")).netloc, timeout=PATIENCE_S)

        def post(body):
            connection.request(
                "POST", "/v1/records", body, {"Authorization": f"Bearer {cluster.local.tokens['relay']}"}
            )
            answer = connection.getresponse()
            return answer.status, answer.headers["Retry-After"], answer.headers["Server"], json.loads(answer.read())

        wait_for(lambda: post(said(1))[:3] == (200, None, None), "a front to answer")
        assert post(said(1, 2, 3)) == (503, "1", None, {"error": "full"})
        assert post(said(1, 2)) == (200, None, None, {"saved": 2, "late": 0, "rejected": []})


def test_a_peer_that_reaches_a_front_is_known_by_its_certificate(layout):
    assert Client(layout).moved().call("GET", f"{PATH}?from=n0&to=n0", **UPGRADE)[0] == 101


def test_what_a_front_has_acknowledged_outlives_it_and_its_senders_go_on(tmp_path):
    with node_with_fronts(tmp_path) as layout:
        client = Client(layout).moved()
        client.server().suspend()
        assert client.post(said(*range(5000)))[1]["saved"] == 5000
        client.server().kill()
        with pytest.raises((OSError, http.client.HTTPException)):
            client.post(said("lost"))
        client = Client(layout).moved()
        assert client.post(said("last"))[0] == 200
        front = client.server()
        assert client.call("POST", "/v1/clock", b'{"now": %d}' % (START + 1802))[0] == 200
        status, listing = client.call("GET", f"/v1/messages?from={START + 900}&to={START + 1800}")
        assert status == 200
        assert {json.loads(each)["id"] for each in listing.splitlines()} == {*map(str, range(5000)), "first", "last"}

        client.node.kill()
        wait_for(lambda: not argv_of(front), "the front to end with its node")
