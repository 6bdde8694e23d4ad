"""The client against stand-in nodes that fail in each way that real ones do."""

import asyncio
import json
import socket
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from shoal.client.cluster import QUIET_S, Cluster, Refused, Unavailable
from shoal.client.sender import send_chunks
from shoal.records.readers.files import BadFile, Chunk
from shoal.runtime.errors import CommandError

SAVED = {"saved": 1, "late": 0, "rejected": []}


@pytest.fixture
async def serve():
    servers = []

    async def start(handler):
        servers.append(RawTestServer(handler))
        await servers[-1].start_server()
        return str(servers[-1].make_url(""))

    yield start
    for server in servers:
        await server.close()


@pytest.fixture
def unserved():
    """A bound socket: it refuses connections as a dead node does, and after `listen` acts as a paused one."""
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield bound, f"http://127.0.0.1:{bound.getsockname()[1]}"


async def saves(request):
    return web.json_response(SAVED)


async def test_a_dead_node_is_passed_over(serve, unserved):
    async with Cluster.connect([unserved[1], await serve(saves)], "t") as cluster:
        assert (await cluster.save(b"{}", prefer=0)).saved == 1


async def test_the_senders_of_a_dead_node_go_across_the_ring_and_apart(serve, unserved):
    reached = []

    async def notes(request):
        reached.append(urls.index(str(request.url.origin())))
        return web.json_response(SAVED)

    urls = [unserved[1], *[await serve(notes) for _ in range(7)]]
    async with Cluster.connect(urls, "t") as cluster:
        for relay in (0, 8, 16, 0):
            await cluster.save(b"{}", prefer=relay)
    assert reached == [4, 5, 6, 4]


async def test_a_paused_node_is_passed_over_and_then_avoided(serve, unserved):
    paused, url = unserved
    paused.listen()
    paused.setblocking(False)
    async with Cluster.connect([url, await serve(saves)], "t") as cluster:
        assert (await cluster.save(b"{}", prefer=0)).saved == 1
        with paused.accept()[0], paused.accept()[0]:  # the save and the health check, which a hang-up would repeat
            assert (await cluster.save(b"{}", prefer=0)).saved == 1
        with pytest.raises(BlockingIOError):
            paused.accept()


async def test_a_slow_node_that_is_alive_keeps_its_request(serve):
    checked_twice, calls = asyncio.Event(), []

    async def slow(request):
        calls.append(request.path)
        if calls.count("/healthz") == 2:
            checked_twice.set()
        if request.path != "/healthz":
            await checked_twice.wait()
        return web.json_response(SAVED)

    async with Cluster.connect([await serve(slow)], "t") as cluster:
        await cluster.save(b"{}")
    assert calls.count("/v1/records") == 1


async def test_one_slow_node_earns_patience_only_for_itself_and_two_for_all(serve):
    async def stalled(request):
        await asyncio.sleep(1.5 if request.path == "/healthz" else 3)
        return web.json_response(SAVED)

    async with Cluster.connect([await serve(stalled), await serve(saves), await serve(stalled)], "t") as cluster:
        first, healthy, second = cluster._nodes
        await cluster.save(b"{}", prefer=0)
        await first.probe
        assert cluster._probe_patience_s(first) > cluster._probe_patience_s(healthy) == QUIET_S
        await cluster.save(b"{}", prefer=2)
        await second.probe
        assert cluster._probe_patience_s(healthy) > QUIET_S


async def test_a_cut_connection_is_retried_with_the_whole_body(serve):
    bodies = []

    async def cuts_once(request):
        bodies.append(await request.read())
        if len(bodies) == 1:
            request.transport.abort()
        return web.json_response(SAVED)

    async with Cluster.connect([await serve(cuts_once)], "t") as cluster:
        await cluster.save(b"one line")
    assert bodies == [b"one line"] * 2


async def test_retry_after_is_honoured(serve):
    times = []

    async def full_once(request):
        times.append(time.monotonic())
        if len(times) == 1:
            return web.json_response({"error": "full"}, status=503, headers={"Retry-After": "1"})
        return web.json_response(SAVED)

    async with Cluster.connect([await serve(full_once)], "t") as cluster:
        await cluster.save(b"{}")
    assert len(times) == 2 and times[1] - times[0] >= 0.99


async def test_a_refusal_is_final_and_harmless_to_print(serve):
    async def refuses(request):
        return web.json_response({"error": "no such room \x1b[2J"}, status=400)

    async with Cluster.connect([await serve(refuses), await serve(saves)], "t") as cluster:
        with pytest.raises(Refused, match=r"no such room \\x1b\[2J \(HTTP 400\)"):
            await cluster.save(b"{}", prefer=0)


async def test_patience_ends_with_the_last_trouble(unserved):
    async with Cluster.connect([unserved[1]], "t") as cluster:
        with pytest.raises(Unavailable, match=unserved[1]):
            await cluster.request("GET", "/v1/status", patience_s=0.1)


async def test_the_environment_overrides_the_token(serve, tmp_path, monkeypatch):
    async def echoes(request):
        return web.Response(text=request.headers["Authorization"])

    nodes = [{"name": "n0", "url": await serve(echoes)}]
    (tmp_path / "cluster.json").write_text(json.dumps({"token": "listed", "nodes": nodes}))
    for override, expected in (("", b"Bearer listed"), ("mine", b"Bearer mine")):
        monkeypatch.setenv("SHOAL_TOKEN", override)
        async with Cluster.open(tmp_path) as cluster:
            assert await cluster.request("GET", "/") == expected


@pytest.mark.parametrize(
    ("text", "problem"), [(None, "shoal up"), ("{", "not a cluster"), ('{"nodes":[]}', "no nodes")]
)
async def test_a_bad_cluster_file_is_explained(tmp_path, text, problem):
    if text:
        (tmp_path / "cluster.json").write_text(text)
    with pytest.raises(CommandError, match=problem):
        async with Cluster.open(tmp_path):
            pass


@pytest.mark.parametrize(("nodes", "in_flight"), [(2, 4), (6, 30), (20, 128)])
async def test_sending_overlaps_saves_but_reads_only_a_little_ahead(serve, nodes, in_flight):
    read = answered = waiting = furthest_ahead = 0
    overlapped = asyncio.Event()

    async def node(request):
        nonlocal answered, waiting
        if request.path != "/healthz":
            waiting += 1
            if waiting == in_flight:
                overlapped.set()
            await overlapped.wait()
            answered += 1
        return web.json_response(SAVED)

    def chunks():
        nonlocal read, furthest_ahead
        for read in range(1, 201):
            furthest_ahead = max(furthest_ahead, read - answered)
            yield Chunk("file", b"{}\n", [read])

    async with Cluster.connect([await serve(node) for _ in range(nodes)], "t") as cluster:
        assert (await send_chunks(cluster, chunks())).saved == 200
    assert furthest_ahead == in_flight


async def test_what_was_read_before_a_file_failed_is_saved(serve):
    bodies = []

    async def node(request):
        bodies.append(await request.read())
        return web.json_response(SAVED)

    def chunks():
        yield Chunk("file", b"first\n", [1])
        raise BadFile("the file is cut short")

    async with Cluster.connect([await serve(node)], "t") as cluster:
        with pytest.raises(BadFile):
            await send_chunks(cluster, chunks())
    assert bodies == [b"first\n"]


@pytest.fixture
async def forgetful(serve):
    """A live node, whose answer to the first save never arrives."""
    saves_seen, ended = [], asyncio.Event()

    async def node(request):
        if request.path != "/healthz":
            saves_seen.append(await request.read())
            if len(saves_seen) == 1:
                await ended.wait()
        return web.json_response(SAVED)

    async with Cluster.connect([await serve(node)], "t") as cluster:
        yield cluster
    ended.set()


async def test_a_batch_on_a_dead_connection_is_sent_again(forgetful, monkeypatch):
    monkeypatch.setattr("shoal.client.cluster.ANSWER_S", 0.5, raising=False)
    assert (await asyncio.wait_for(forgetful.save(b"{}"), 30)).saved == 1


async def test_a_timeout_ends_a_send_on_a_dead_connection(forgetful):
    with pytest.raises(Unavailable):
        await asyncio.wait_for(send_chunks(forgetful, [Chunk("file", b"{}\n", [1])], 0.5), 20)
