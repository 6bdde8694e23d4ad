"""Requests that are zipped, chunked, too long, cut short or left hanging, on a real node."""

import asyncio
import contextlib
import gzip
import http.client
import json
import select
import socket

import pytest
from aiohttp import web as aiohttp_web
from aiohttp.test_utils import TestServer

from shoal.node.http import web
from shoal.node.rpc.dialler import PATH
from tests.support.cluster import json_lines, rig, wait_for
from tests.support.scripted import START, sighting

MIB = 1 << 20
RECORDS = json_lines(sighting(f"m{index}", START) for index in range(2000)).encode()
ZIPPED = gzip.compress(RECORDS)


@pytest.fixture(scope="module")
def node():
    with rig(1, clock=START) as cluster:
        yield cluster
        assert "Traceback" not in cluster.local.layout.log("n0").read_text()


def post(node, body, **headers):
    """Like most simple clients, it reads no answer until it has sent the whole body."""
    headers = {"Authorization": f"Bearer {node.local.tokens['relay']}"} | {
        name.replace("_", "-"): value for name, value in headers.items()
    }
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node.local.configs["n0"].port)) as connection:
        connection.request("POST", "/v1/records", body, headers)
        answer = connection.getresponse()
        return answer.status, json.load(answer)


def begin(node, start, token, *headers):
    client = socket.create_connection(("127.0.0.1", node.local.configs["n0"].port))
    client.sendall("\r\n".join([f"{start} HTTP/1.1", "Host: n0", f"Authorization: Bearer {token}", *headers]).encode())
    client.sendall(b"\r\n\r\n")
    return client


def begin_post(node, header, *more):
    return begin(node, "POST /v1/records", node.local.tokens["relay"], header, *more)


def test_a_gzipped_body_is_read_to_the_end_of_its_last_member(node):
    assert post(node, ZIPPED + ZIPPED, Content_Encoding="gzip") == (200, {"saved": 4000, "late": 0, "rejected": []})


@pytest.mark.parametrize(
    ("body", "encoding", "status"),
    [
        (ZIPPED[: len(ZIPPED) // 2], "gzip", 400),
        (ZIPPED[:-1], "gzip", 400),
        (RECORDS, "gzip", 400),
        (ZIPPED, "identity", 400),
        (ZIPPED, "br", 415),
        (gzip.compress(bytes(16 * MIB)) * 100, "gzip", 413),
    ],
    ids=["half", "no end", "not zipped", "not declared", "unknown", "too long"],
)
def test_a_body_that_cannot_be_read_whole_is_never_acknowledged(node, body, encoding, status):
    assert post(node, body, Content_Encoding=encoding)[0] == status


@pytest.mark.parametrize("piece", [b"\x1f\x8b\x08 damaged", ZIPPED[:200].replace(b"\n", b"")], ids=["mark", "real"])
def test_a_first_line_that_begins_like_gzip_is_only_one_bad_line(node, piece):
    status, receipt = post(node, piece + b"\n" + RECORDS)
    assert (status, receipt["saved"], [each["line"] for each in receipt["rejected"]]) == (200, 2000, [1])


def test_a_refusal_reaches_a_client_that_is_still_sending(node):
    assert post(node, bytes(40 * MIB))[0] == 413
    assert post(node, iter([bytes(MIB)] * 40))[0] == 413
    assert post(node, bytes(16 * MIB), Authorization="Bearer wrong")[0] == 401


def test_a_client_that_waits_to_continue_is_told_to(node):
    with begin_post(node, f"Content-Length: {len(RECORDS)}", "Expect: 100-continue") as client:
        assert client.recv(100).startswith(b"HTTP/1.1 100")
        client.sendall(RECORDS)
        assert client.recv(100).startswith(b"HTTP/1.1 200")


def test_clients_that_announce_much_and_send_little_keep_nobody_out(node):
    with contextlib.ExitStack() as stack:
        for _ in range(8):
            stack.enter_context(begin_post(node, f"Content-Length: {16 * MIB}")).sendall(b"{")
        assert post(node, RECORDS)[0] == 200


def test_chunked_bodies_fill_a_node_until_their_clients_vanish(node):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(begin_post(node, "Transfer-Encoding: chunked")) for _ in range(5)]
        for client in clients:
            client.sendall(b"%x\r\n%s" % (16 * MIB, bytes(16 * MIB - 10)))
        refused, _, _ = select.select(clients, [], [], 60)
        assert refused[0].recv(100).startswith(b"HTTP/1.1 503")
    wait_for(lambda: post(node, RECORDS.ljust(16 * MIB))[0] == 200, "room", 15)


def test_good_lines_are_saved_among_as_much_junk_as_a_batch_can_hold(node):
    status, receipt = post(node, b"x\n" * 200_000 + RECORDS + b"x")
    assert (status, receipt["saved"], len(receipt["rejected"])) == (200, 2000, 200_001)
    assert receipt["rejected"][-1]["line"] == 202_001
    assert post(node, b"x\n" * (8 * MIB))[0] == 400


def test_hanging_up_or_speaking_nonsense_leaves_no_traceback(node):
    upgrade = "Upgrade: tcp", "Connection: upgrade"
    for _ in range(20):
        begin(node, f"GET {PATH}?from=n0&to=n0", node.local.configs["n0"].peer_token, *upgrade).close()
    with begin(node, "GET /a b c", "") as client:
        assert b" 400 " in client.recv(100)
    assert post(node, RECORDS)[0] == 200
    assert "Traceback" not in node.local.layout.log("n0").read_text()


async def test_a_body_that_stalls_is_given_up(monkeypatch):
    async def read(request):
        return web.json(len(await web.read_body(request, MIB)))

    monkeypatch.setattr(web, "STALL_S", 0.05)
    app = aiohttp_web.Application(middlewares=[web.errors_as_json])
    app.router.add_post("/", read)
    async with TestServer(app) as server:
        reader, writer = await asyncio.open_connection(server.host, server.port)
        writer.write(b"POST / HTTP/1.1\r\nHost: n0\r\nContent-Length: 2\r\n\r\n{")
        assert b" 408 " in await reader.readline()
        writer.close()


@pytest.mark.parametrize("indent", [None, 1])
@pytest.mark.parametrize("spoilt", [{"text": "cut \ud83d"}, {"ts": float("nan")}])
def test_one_bad_value_in_an_array_costs_only_its_own_record(node, spoilt, indent):
    records = [sighting(f"array{index}", START) | (spoilt if index == 1 else {}) for index in range(3)]
    status, receipt = post(node, json.dumps(records, indent=indent).encode())
    assert (status, receipt["saved"], [each["line"] for each in receipt["rejected"]]) == (200, 2, [2])


@pytest.mark.parametrize(("rooms", "status"), [(2000, 200), (9000, 400)])
def test_a_long_url_is_read_and_one_that_is_too_long_gets_json(node, rooms, status):
    answer = node.call("GET", "/v1/status?" + "&".join(f"room=r{number}" for number in range(rooms)))
    assert (answer.status, "URL is over" in answer.json().get("error", "")) == (status, status == 400)
