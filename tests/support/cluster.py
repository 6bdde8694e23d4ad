"""Real clusters and real commands for tests: start them, call them, break them."""

import asyncio
import contextlib
import http.client
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from urllib.parse import urlsplit

import msgspec

from shoal.client.cluster import Cluster
from shoal.client.manifest import write_private
from shoal.deploy.local import cluster as local
from shoal.deploy.local.layout import url_of
from tests.support.costs import note_wait

SHOAL = [sys.executable, "-m", "shoal"]
PATIENCE_S = 120
EAGER_FRONTS = """
import sys
if "node" in sys.orig_argv:
    import shoal.node.fronts.service as fronts, shoal.refresh.work.cores as cores
    fronts.BUSY_SHARE, fronts.LEAST_BYTES_A_SECOND, cores._whole = 0, -1, lambda _: 2
"""


def shoal(*arguments, stdin=None, status=0, **options):
    """Runs the command to its end, and checks its exit status."""
    argv = [*SHOAL, *map(str, arguments)]
    done = subprocess.run(argv, input=stdin or "", capture_output=True, text=True, timeout=500, **options)
    assert done.returncode == status, f"{argv} gave {done.returncode}:\n{done.stdout[-2000:]}\n{done.stderr[-4000:]}"
    assert "Traceback" not in done.stderr, done.stderr
    return done


def shoal_json(*arguments, **options):
    return json.loads(shoal(*arguments, "--json", **options).stdout)


def seat_on_cores(cores, folder, monkeypatch):
    """Nodes started from now on run each seat as this many processes, whatever the machine and the load."""
    (folder / "sitecustomize.py").write_text(f"import shoal.refresh.work.cores as c; c._whole = lambda _: {cores}")
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)


class GaveUp(Exception):
    """It is no AssertionError, or a cluster that hangs would satisfy a test that is expected to fail."""


def wait_for(condition, what, patience_s=PATIENCE_S):
    """The first true value that `condition` gives."""
    deadline = time.monotonic() + patience_s
    while not (value := condition()):
        if time.monotonic() >= deadline:
            raise GaveUp(f"waited {patience_s} s for {what}")
        time.sleep(0.05)
    note_wait(1 - (deadline - time.monotonic()) / patience_s, what)
    return value


def json_lines(records):
    return "".join(json.dumps(record) + "\n" for record in records)


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self):
        return json.loads(self.body)


def call(url, method, path, *, token=None, body=None, timeout_s=PATIENCE_S, headers=()):
    """One request to one node, with no retry. A body that is not bytes is sent as JSON."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)) as connection:
        connection.request(method, path, body, dict(headers) | ({"Authorization": f"Bearer {token}"} if token else {}))
        response = connection.getresponse()
        return Answer(response.status, response.headers, response.read())


class Rig:
    """A running cluster. `call` asks one node once; the other methods fail over as the commands do."""

    def __init__(self, cluster):
        self.local = cluster
        self.directory = cluster.directory
        self.settings = cluster.settings

    @property
    def names(self):
        return list(self.local.configs)

    def url(self, name):
        return url_of(self.local.configs[name])

    def call(self, method, path, body=None, *, node="n0", role="admin"):
        return call(self.url(node), method, path, token=self.local.tokens.get(role), body=body)

    def request(self, method, path, **content):
        async def ask():
            async with Cluster.connect(self.local.urls, self.local.tokens["admin"]) as cluster:
                return await cluster.request(method, path, patience_s=PATIENCE_S, **content)

        with ThreadPoolExecutor(1) as thread:  # a browser's driver may be running a loop in this one
            return thread.submit(asyncio.run, ask()).result()

    def save(self, records):
        return json.loads(self.request("POST", "/v1/records", body=json_lines(records).encode()))

    def close_through(self, end):
        """Moves the replay clock just far enough to close the windows that end by `end`."""
        self.request("POST", "/v1/clock", json={"now": end + self.settings.grace_s})

    def status(self):
        return json.loads(self.request("GET", "/v1/status"))

    def latest(self, matching=lambda result: True, node="n0"):
        """Waits until the latest result is one that matches."""

        def look():
            answer = self.call("GET", "/v1/results/latest", node=node)
            assert answer.status in (200, 404, 503), answer.body
            return answer.status == 200 and matching(answer.json()) and answer.json()

        return wait_for(look, "a result")

    def when_sealed(self, method, path, body=None, node="n0"):
        """The first answer that does not ask for another try."""

        def look():
            answer = self.call(method, path, body, node=node)
            return answer.status not in (409, 503) and answer

        return wait_for(look, f"{path} to be answered")

    def query(self, start, end, node="n0", **more):
        answer = self.when_sealed("POST", "/v1/queries", {"from": start, "to": end, **more}, node)
        assert answer.status == 200, answer.body
        return answer.json()

    def messages(self, start, end, node="n0"):
        answer = self.when_sealed("GET", f"/v1/messages?from={start}&to={end}", node=node)
        assert answer.status == 200, answer.body
        return [json.loads(line) for line in answer.body.splitlines()]

    def kill(self, name):
        self.local.processes[name].kill()
        self.local.processes[name].wait()

    def pause(self, name):
        self.local.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.local.processes[name].send_signal(signal.SIGCONT)

    def join(self, *names):
        """Starts nodes on new ports with empty folders: new ones, or the replacements of dead ones."""
        configs = {}
        for name, port in zip(names, self.local.ports.take_free(len(names)), strict=True):
            folder = str(self.directory / f"{name}-{port}")
            configs[name] = msgspec.structs.replace(
                self.local.layout.read()[0], name=name, port=port, url=f"http://127.0.0.1:{port}", dir=folder
            )
            write_private(self.local.layout.config_file(name), configs[name])
        self.request("POST", "/v1/nodes", json=[{"name": name, "url": url_of(configs[name])} for name in names])
        self.local.configs |= configs
        self.local.start(*names)


@contextlib.contextmanager
def rig(nodes, **settings):
    """A temporary cluster with these fields of Settings. If the test fails, the nodes' logs are printed."""
    with local.temporary(nodes, **settings) as cluster:
        try:
            yield Rig(cluster)
        except BaseException:
            for name in cluster.configs:
                print(f"--- {name}\n{cluster.layout.log(name).read_text(errors='replace')[-4000:]}")
            raise


@contextlib.contextmanager
def up(directory, *flags, **options):
    """Yields the command's process and its cluster.json."""
    manifest = directory / "cluster.json"
    argv = [*SHOAL, "up", "--dir", directory.name, *map(str, flags)]
    with subprocess.Popen(argv, cwd=directory.parent, **options) as process:
        try:
            wait_for(lambda: manifest.exists() or process.poll() is not None, "cluster.json")
            yield process, json.loads(manifest.read_text())
        finally:
            process.terminate()
