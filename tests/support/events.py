"""A receiver of events on loopback, which checks each call's signature as a user's program would."""

import contextlib
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import standardwebhooks

from tests.support.cluster import shoal_json, wait_for

VERDICTS = "verdict.given", "verdict.withdrawn"


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        server, at = self.server, time.time()
        body = self.rfile.read(int(self.headers["Content-Length"]))
        server.has_secret.wait()
        event = standardwebhooks.Webhook(server.secret).verify(body, dict(self.headers))
        assert (
            self.headers["webhook-id"] == self.headers["Idempotency-Key"] == event.get("id", self.headers["webhook-id"])
        )
        server.tries.append((at, event))
        status, headers = server.answer(event)
        if status == 200:
            server.taken.append(event)
        with contextlib.suppress(OSError):
            self.send_response(status)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()

    def log_message(self, *_):
        pass


class Receiver(ThreadingHTTPServer):
    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.cluster, self.url = cluster, f"http://127.0.0.1:{self.server_port}/hook"
        self.tries, self.taken, self.has_secret = [], [], threading.Event()
        self.answer_with(200)

    def answer_with(self, status, headers=None):
        self.answer = lambda event: (status, headers or {})

    def add(self, *flags):
        self.has_secret.clear()
        self.secret = shoal_json("webhook", "add", self.url, *flags, "--cluster", self.cluster.directory)["secret"]
        self.has_secret.set()

    def state(self):
        listed = shoal_json("webhook", "list", "--cluster", self.cluster.directory)
        return next(each for each in listed if each["url"] == self.url)

    def distinct(self, count):
        """Waits for that many events, and gives all that were taken, less any repeats."""
        wait_for(lambda: len({str(each.get("id", each)) for each in self.taken}) >= count, f"{count} events")
        return list({str(each.get("id", each)): each for each in self.taken}.values())


@contextlib.contextmanager
def subscribed(cluster, *events, flags=()):
    with Receiver(cluster) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            server.add(*(("--events", *events) if events else ()), *flags)
            yield server
        finally:
            server.shutdown()
