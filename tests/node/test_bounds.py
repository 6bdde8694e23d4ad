"""What requests may hold of a real node: its files, its memory and its room for live records."""

import contextlib
import http.client
import json
import os
import resource
import select
import socket
import ssl
import threading
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

import psutil
import pytest

from shoal.node.http import connections, rooms
from tests.node.test_bodies import begin, begin_post, post
from tests.support.cluster import json_lines, rig, wait_for
from tests.support.scripted import END, START, chatter, sighting

MIB = 1 << 20


@contextlib.contextmanager
def node_with(code, folder, monkeypatch, nodes=1, **settings):
    (folder / "sitecustomize.py").write_text(code)
    monkeypatch.setenv("PYTHONPATH", str(folder))
    with rig(nodes, clock=START, **settings) as cluster, contextlib.ExitStack() as clients:
        yield cluster, clients


def connect(cluster):
    return socket.create_connection(("127.0.0.1", cluster.local.configs["n0"].port))


def save_a_long_listing(cluster):
    """Longer than the system's buffers."""
    cluster.save({**sighting(number, START), "user": f"u{number}", "text": "." * 3000} for number in range(4000))
    cluster.close_through(END)
    cluster.latest()


def status_of(client):
    return int(client.recv(12, socket.MSG_WAITALL)[9:])


def test_idle_connections_leave_a_node_the_files_that_it_needs(tmp_path, monkeypatch):
    few_files = f"import resource; resource.setrlimit({resource.RLIMIT_NOFILE}, (200, 200))"
    with node_with(few_files, tmp_path, monkeypatch) as (cluster, clients):
        for _ in range(250):
            clients.enter_context(connect(cluster))
        saved = cluster.save(chatter(20))["saved"]
        cluster.close_through(END)
        result = cluster.latest()
        assert (result["failure"], result["messages"]) == (None, saved)


def test_connections_that_are_never_idle_make_way_for_a_new_one(tmp_path, monkeypatch):
    def is_answered():
        for each in busy:
            if each.sock:  # else it was told that the connection ends
                each.request("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})
                each.getresponse().read()
        return select.select([newcomer], [], [], 0)[0]

    few = "import shoal.node.http.connections as c; c.MOST_CONNECTIONS, c.LEAST_IDLE_S, c.STALL_S = 8, 600, 600"
    with node_with(few + "; c.KEEP_ALIVE_S = 600", tmp_path, monkeypatch) as (cluster, clients):
        port, token = cluster.local.configs["n0"].port, cluster.local.tokens["admin"]
        busy = [http.client.HTTPConnection("127.0.0.1", port, timeout=60) for _ in range(8)]
        for each in busy:
            clients.callback(each.close)
            each.connect()
        newcomer = clients.enter_context(begin(cluster, "GET /v1/status", token))
        wait_for(is_answered, "an answer on the new connection", patience_s=30)
        assert status_of(newcomer) == 200


def test_a_crowd_of_refused_bodies_is_read_a_few_at_a_time_and_answered_only_then(tmp_path, monkeypatch):
    crowded = """
import shoal.node.http.connections as c, shoal.node.http.web as web
c.CROWD, c.DRAINS_AT_ONCE, c.DRAIN_S, c.LONGEST_DRAIN_WAIT_S, web.STALL_S = 0, 1, 600, 600, 600
"""
    with node_with(crowded, tmp_path, monkeypatch) as (cluster, clients), ThreadPoolExecutor(3) as threads:
        size = 100 * MIB  # more than the system's buffers hold
        senders = [clients.enter_context(begin_post(cluster, f"Content-Length: {size + 1}")) for _ in range(3)]
        clients.callback(lambda: [each.shutdown(socket.SHUT_RDWR) for each in sending.values()])
        sending = {threads.submit(each.sendall, bytes(size)): each for each in senders}
        with clients:
            while sending:
                (sent,), _ = wait(sending, timeout=120, return_when=FIRST_COMPLETED)
                assert cluster.call("GET", "/v1/status").status == 200
                assert not select.select(list(sending.values()), [], [], 0)[0]
                (sender := sending.pop(sent)).sendall(b" ")
                assert status_of(sender) == 413


def test_connections_are_no_more_than_the_memory_has_buffers_for(monkeypatch):
    monkeypatch.setattr(connections, "memory_limit", lambda: 2 << 30)
    monkeypatch.setattr(connections, "open_file_limit", lambda: 1 << 20)
    assert [connections.Connections(tls)._most for tls in (ssl.create_default_context(), None)] == [1024, 4096]


def test_a_connection_that_never_asks_anything_is_closed(tmp_path, monkeypatch):
    hasty = "import shoal.node.http.connections as c; c.STALL_S = c.SWEEP_EVERY_S = 1"
    with node_with(hasty, tmp_path, monkeypatch) as (cluster, _), connect(cluster) as client:
        client.sendall(b"GET /v1/sta")
        wait_for(lambda: select.select([client], [], [], 0)[0], "the node to hang up")


@pytest.mark.parametrize(
    "first_text", ["hi", "." * 5000, "." * 40_000, "." * 2 * MIB], ids=["short", "long", "over 32 KiB", "over a line"]
)
def test_backlog_that_comes_slowly_leaves_room_for_live_records(tmp_path, monkeypatch, first_text):
    hasty = "import shoal.node.http.records as r, shoal.node.http.web as w; r.STALLED_AFTER_S, w.STALL_S = 0.01, 600"
    with node_with(hasty, tmp_path, monkeypatch) as (cluster, clients):
        cluster.close_through(END)
        old = [{**sighting("first", START), "text": first_text}, *(sighting(number, START) for number in range(100))]
        front = json_lines(old).encode().ljust(4 * MIB - 1, b" ")
        senders = [clients.enter_context(begin_post(cluster, f"Content-Length: {4 * MIB}")) for _ in range(16)]
        for sender in senders:
            sender.sendall(front)
        live = json_lines(sighting(number, END + 60) for number in range(10_000)).encode()
        assert cluster.call("POST", "/v1/records", live).json().get("saved") == 10_000
        assert status_of(wait_for(lambda: select.select(senders, [], [], 0)[0], "a refusal")[0]) == 503


def test_live_records_with_no_last_line_feed_are_no_backlog(tmp_path, monkeypatch):
    no_room = "import shoal.node.http.rooms as rooms; rooms.MOST_BACKLOG_BYTES = 0"
    with node_with(no_room, tmp_path, monkeypatch) as (cluster, _):
        short, long = sighting("short", START), {**sighting("long", START), "text": "." * 50_000}
        for body in map(json.dumps, (short, long, [short], [long])):
            assert [post(cluster, each)[0] for each in (body.encode(), iter([body.encode()]))] == [200, 200]


def test_slow_bodies_of_backlog_that_outgrow_their_room_together_all_finish(tmp_path, monkeypatch):
    """All are read at once, as when each has lost its turn for being slow. None is sent again."""
    small = """
import shoal.node.http.records as records, shoal.node.http.rooms as rooms, shoal.windows.save.backlog as backlog
rooms.MOST_BACKLOG_BYTES, backlog.MOST_BYTES, records.STALLED_AFTER_S = 4 << 20, 1 << 30, 600
"""
    with node_with(small, tmp_path, monkeypatch) as (cluster, _):
        cluster.close_through(END)
        begun = threading.Barrier(12)

        def send(sender):
            body = json_lines(sighting(f"{sender}-{number}", START) for number in range(100)).encode().ljust(MIB)
            with begin_post(cluster, f"Content-Length: {MIB}") as client:
                client.sendall(body[:4096])
                begun.wait()
                for start in range(4096, MIB, 32 << 10):
                    client.sendall(body[start : start + (32 << 10)])
                    time.sleep(0.02)
                return status_of(client)

        with ThreadPoolExecutor(12) as threads:
            assert list(threads.map(send, range(12))) == [200] * 12


def test_rejections_are_bounded_over_all_requests_until_they_have_been_read(tmp_path, monkeypatch):
    with node_with("", tmp_path, monkeypatch) as (cluster, clients):
        bad = b"1\n" * rooms.MOST_REJECTED

        def post_bad_lines():
            client = clients.enter_context(begin_post(cluster, f"Content-Length: {len(bad)}"))
            client.sendall(bad)
            return status_of(client)

        assert [post_bad_lines() for _ in range(3)] == [422, 422, 503]
        receipt = cluster.call("POST", "/v1/records", b"stray\n" + json_lines(chatter(20)).encode()).json()
        assert receipt["saved"] and len(receipt["rejected"]) == 1
        clients.close()
        wait_for(lambda: post_bad_lines() == 422, "the room to be given back")


@pytest.mark.parametrize("stall_s", [600, 1])
def test_listings_that_are_not_read_are_few_and_are_cut_off(tmp_path, monkeypatch, stall_s):
    patience = f"import shoal.node.http.web as w; w.READER_STALL_S = {stall_s}"
    with node_with(patience, tmp_path, monkeypatch) as (cluster, clients):
        save_a_long_listing(cluster)
        path, token = f"/v1/messages?from={START}&to={END}", cluster.local.tokens["admin"]
        for _ in range(rooms.MOST_LISTINGS):
            assert status_of(clients.enter_context(begin(cluster, f"GET {path}", token))) == 200
        if stall_s == 600:
            assert cluster.call("GET", path).status == 503
            clients.close()
        assert len(cluster.messages(START, END)) == 4000


def test_a_listing_is_not_cut_off_while_it_is_read_slowly(tmp_path, monkeypatch):
    with node_with("import shoal.node.http.web as w; w.READER_STALL_S = 6", tmp_path, monkeypatch) as (cluster, _):
        save_a_long_listing(cluster)
        client = http.client.HTTPConnection("127.0.0.1", cluster.local.configs["n0"].port)
        with contextlib.closing(client):
            token = {"Authorization": f"Bearer {cluster.local.tokens['admin']}"}
            client.request("GET", f"/v1/messages?from={START}&to={END}", headers=token)
            listing, lines = client.getresponse(), 0
            for _ in range(80):  # in 6 s, far less than the system's buffer holds
                lines += listing.read(12 << 10).count(b"\n")
                time.sleep(0.1)
            assert lines + listing.read().count(b"\n") == 4000


@pytest.mark.parametrize(
    ("messages", "text", "is_aliased"), [(6000, "hi", False), (600, "." * 3000, False), (1800, "hi", True)]
)
def test_a_listing_that_would_not_fit_is_refused_before_its_first_line(
    tmp_path, monkeypatch, messages, text, is_aliased
):
    small = "import shoal.refresh.listing_memory as m; m.MOST_LISTING_BYTES = 2 << 20"
    with node_with(small, tmp_path, monkeypatch, lanes=2) as (cluster, _):
        users = [f"u{number}" for number in range(messages)]
        cluster.save({**sighting(user, START + n % 900), "user": user, "text": text} for n, user in enumerate(users))
        if is_aliased:
            cluster.save({"type": "alias", "user": f"{user}_", "same_as": user, "ts": START} for user in users)
        cluster.save([sighting("next", END + 2000)])
        cluster.close_through(END + 2700)
        answer = cluster.when_sealed("GET", f"/v1/messages?from={START}&to={END}")
        assert (answer.status, b"shorter range" in answer.body) == (400, True)
        assert len(cluster.messages(END + 1900, END + 2700)) == 1


def test_a_listing_of_renamed_peoples_long_texts_stays_within_what_it_asks_for(tmp_path, monkeypatch):
    """Its 12 MB of text wait for the last lane. Written all at once, they would take more than it may have."""
    small = f"""
import tracemalloc, shoal.refresh.listing_memory as memory
memory.MOST_LISTING_BYTES = 56 << 20
import shoal.refresh.export as export

async def traced(*given, lines=export.lines):
    tracemalloc.start()
    async for piece in lines(*given):
        yield piece
    open({str(tmp_path / "peak")!r}, "w").write(str(tracemalloc.get_traced_memory()[1]))
    tracemalloc.stop()

export.lines = traced
"""
    with node_with(small, tmp_path, monkeypatch, lanes=12) as (cluster, _):
        cluster.save({"type": "alias", "user": f"u{n}_", "same_as": f"u{n}", "ts": START} for n in range(300))
        for first in range(0, 4000, 500):
            lines = (sighting(n, START + 1 + n % 800, f"u{n % 300}_") for n in range(first, first + 500))
            cluster.save(each | {"text": f"{each['id']} {'.' * 3000}"} for each in lines)
        cluster.close_through(END)
        cluster.latest()
        for more in ("", "&facts=true"):
            answer = cluster.when_sealed("GET", f"/v1/messages?from={START}&to={END}{more}")
            assert (answer.status, len(answer.body.splitlines())) == (200, 4000)
            assert int((tmp_path / "peak").read_text()) < 56 << 20


@pytest.mark.skipif(not psutil.LINUX, reason="it looks at /proc")
def test_a_query_that_is_refused_gives_its_tables_back(tmp_path, monkeypatch):
    small = """
import gc, shoal.refresh.work.tables as tables, shoal.runtime.memory as memory
gc.disable()
tables.MOST_QUERY_RECORDS, tables.MOST_KEPT_BYTES, memory.SWEEP_AFTER_BYTES = 19_500, 0, 1
"""

    def tables():
        files = Path(f"/proc/{cluster.local.processes['n0'].pid}/fd")
        return sum("memfd:shoal" in os.path.realpath(each) for each in files.iterdir())

    with node_with(small, tmp_path, monkeypatch) as (cluster, _):
        cluster.save({**sighting(number, START + number % 900), "user": f"u{number}"} for number in range(20_000))
        cluster.close_through(END)
        cluster.latest()
        before = tables()
        for _ in range(3):
            assert cluster.when_sealed("POST", "/v1/queries", {"from": START, "to": END}).status == 400
        wait_for(lambda: tables() <= before, "the tables to be closed", patience_s=30)


def test_a_query_needs_no_file_for_each_window(tmp_path, monkeypatch):
    few_files = f"import resource; resource.setrlimit({resource.RLIMIT_NOFILE}, (160, 160))"
    with node_with(few_files, tmp_path, monkeypatch, lanes=1, window_s=10, every_s=100, horizon_s=100) as (cluster, _):
        cluster.save(sighting(number, START + number) for number in range(2000))
        cluster.save({**sighting(f"m{n}", START + 2000 + n % 500), "user": f"u{n}"} for n in range(50 * 510))
        cluster.close_through(START + 2500)
        cluster.latest(lambda result: result["to"] >= START + 2500)
        assert cluster.query(START, START + 2000)["messages"] == 2000
        answer = cluster.query(START + 2000, START + 2500)
        assert (answer["messages"], "short" in answer["coverage"]) == (50 * 510, True)
        assert cluster.query(START + 2000, START + 2100)["messages"] == 5100


def test_a_listing_that_is_broken_off_is_an_error_over_http_1_0_too(tmp_path, monkeypatch):
    with node_with("", tmp_path, monkeypatch) as (cluster, clients):
        save_a_long_listing(cluster)
        client = clients.enter_context(connect(cluster))
        token = cluster.local.tokens["admin"]
        client.sendall(
            f"GET /v1/messages?from={START}&to={END} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        )
        assert status_of(client) == 200
        cluster.kill("n0")
        with pytest.raises(ConnectionResetError):
            while client.recv(MIB):
                pass


HUNG_DISK = """
import os, sys, time, shoal.node.disk_watch as disk_watch

def fsync(descriptor, fsync=os.fsync):
    while os.path.exists(os.path.dirname(__file__) + "/hung"):
        time.sleep(0.05)
    fsync(descriptor)

if sys.orig_argv[-1].endswith("n1.json"):
    os.fsync, disk_watch.PROBE_EVERY_S, disk_watch.HUNG_AFTER_S = fsync, 0.1, 2
"""


def test_a_node_whose_disk_hangs_is_passed_over_until_the_disk_comes_back(tmp_path, monkeypatch):
    def states():
        return [node["state"] for node in cluster.call("GET", "/v1/status").json()["nodes"]]

    with node_with(HUNG_DISK, tmp_path, monkeypatch, nodes=3) as (cluster, _):
        saved = cluster.save(chatter(20))["saved"]
        (tmp_path / "hung").touch()
        wait_for(lambda: states() == ["up", "down", "up"], "the node to be listed as down")
        cluster.call("POST", "/v1/clock", {"now": END + 2})
        assert cluster.latest()["messages"] == saved
        (tmp_path / "hung").unlink()
        wait_for(lambda: states() == ["up"] * 3, "the node to come back")
