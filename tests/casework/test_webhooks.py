"""Webhooks, from a real cluster to a receiver on loopback."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import START, bot_names, bots, chatter, sighting


@contextlib.contextmanager
def receiver():
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body, status = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), server.status
            status = 413 if body["group"]["members"] in server.refused else status
            server.tries.append(body["group"]["members"])
            server.open.wait()
            if status is None:
                self.wfile.write(f"I cannot {self.requestline}\r\n\r\n".encode())
                return
            if status == 200:
                server.calls.append(body)
            self.send_response(status)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.calls, server.status, server.url = [], 200, f"http://127.0.0.1:{server.server_port}/hook?key=a%2Fb"
        server.refused, server.tries, server.open = [], [], threading.Event()
        server.open.set()
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture(scope="module")
def cluster():
    with rig(4, clock=START) as cluster:
        yield cluster


def test_each_new_group_is_sent_once_through_reissues_an_outage_and_the_senders_death(cluster):
    where = "--cluster", cluster.directory

    def period(number, groups):
        start = START + 900 * number
        cluster.save([*chatter(200, start, start + 900), *bots(groups, start)])
        cluster.close_through(start + 900)
        return cluster.latest(lambda result: result["to"] == start + 900)

    def state(server):
        return next(each for each in cluster.call("GET", "/v1/webhooks").json() if each["url"] == server.url)

    def heard(server, version):
        wait_for(lambda: state(server)["through"] >= version, "the calls")
        return [call["group"]["members"] for call in server.calls]

    with receiver() as shaky, receiver() as sound:
        period(0, groups=1)
        for server in (shaky, shaky, sound):
            shoal("webhook", "add", server.url, *where)
        second = period(1, groups=2)
        assert heard(shaky, 2) == [bot_names(1)]
        assert (shaky.calls[0]["version"], shaky.calls[0]["to"]) == (2, second["to"])
        assert shaky.calls[0]["group"] in second["groups"]

        shaky.status = 500
        cluster.save([sighting("late", START + 5), sighting("later", START + 905)])
        period(2, groups=3)
        assert heard(sound, 5) == [bot_names(1), bot_names(2)]
        assert wait_for(lambda: state(shaky)["trouble"], "the trouble to show") == "the receiver answered 500"
        cluster.kill("n1")
        shaky.status = 200
        assert heard(shaky, 5) == [bot_names(1), bot_names(2)]

        assert [each["url"] for each in shoal_json("webhook", "remove", shaky.url, *where)] == [sound.url]
        assert heard(sound, period(3, groups=4)["version"]) == [bot_names(1), bot_names(2), bot_names(3)]
        assert len(shaky.calls) == 2
        assert "no webhook" in shoal("webhook", "remove", sound.url, *where).stdout


def test_groups_that_are_refused_hold_up_no_other_and_show_in_status():
    def publish(start, groups):
        cluster.save([*chatter(200, start, start + 900), *bots(groups, start)])
        cluster.close_through(start + 900)
        cluster.latest(lambda result: result["to"] == start + 900)

    def heard():
        return sorted(call["group"]["members"] for call in server.calls)

    with rig(1, clock=START) as cluster, receiver() as server:
        server.refused = [bot_names(number) for number in range(4)]
        (webhook,) = cluster.call("POST", "/v1/webhooks", {"url": server.url}).json()
        publish(START, 5)
        publish(START + 900, 6)
        wait_for(lambda: heard() == [bot_names(4), bot_names(5)], "the other groups")
        assert cluster.status()["summary"] == f"1 webhook is failing ({webhook['id']})."
        assert b"shoal_webhooks_failing 1.0" in cluster.call("GET", "/metrics").body

        server.refused = []
        wait_for(lambda: cluster.status()["healthy"], "the refused groups to be taken")
        assert heard() == [bot_names(number) for number in range(6)]
        del webhook["secret"]
        assert cluster.call("GET", "/v1/webhooks").json() == [webhook | {"through": 2}]


def test_a_failing_webhooks_url_stays_out_of_the_log_and_status_names_it_after_a_restart():
    with rig(1, clock=START) as cluster, receiver() as server:
        server.status, log = None, cluster.local.layout.log("n0")
        (webhook,) = cluster.call("POST", "/v1/webhooks", {"url": server.url}).json()
        cluster.save([*chatter(200), *bots(1)])
        cluster.close_through(START + 900)
        wait_for(lambda: "Cannot call a webhook" in log.read_text(), "an answer that is not HTTP")
        assert "key=" not in log.read_text() + json.dumps(cluster.status())
        assert webhook["id"] in log.read_text()

        cluster.kill("n0")
        server.open.clear()
        tries = len(server.tries)
        try:
            cluster.local.start("n0")
            wait_for(lambda: len(server.tries) > tries, "a call that hangs")
            assert "webhooks_failing" in [each["cause"] for each in cluster.status()["troubles"]]
        finally:
            server.open.set()


@pytest.mark.parametrize("url", ["hook", "file:///hook", "http://", "http://127.0.0.1:x/", "http://127.0.0.1/a\nb"])
def test_what_is_not_a_web_address_is_refused(cluster, url):
    assert cluster.call("POST", "/v1/webhooks", {"url": url}).status == 400
