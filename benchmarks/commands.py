"""Times each everyday command and call on generated traffic of several sizes, and checks every answer.

python -m benchmarks.commands [--users 300 10000 100000] [--nodes 3] [--seed 0]

Linux only. Memory is the peak of a command's largest process, and never reads less than this program's own. A call's
work is done by the nodes, whose peak has its own line.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from shoal.deploy.local import cluster as local
from shoal.detector.agreement import compare
from shoal.refresh.result import Result

START, END = 1_767_225_600, 1_767_226_500
BATCH_LINES = (100, 1_000, 50_000)
MOST_BATCHES = {100: 1_000, 1_000: 300, 50_000: 10}


def report(what: str, seconds: float, more: str = "") -> None:
    print(f"  {what:<34}{seconds:9.3f} s  {more}", flush=True)


def shoal(what: str, *arguments: object) -> bytes:
    started = time.perf_counter()
    with subprocess.Popen([sys.executable, "-m", "shoal", *map(str, arguments)], stdout=subprocess.PIPE) as command:
        output = command.stdout.read()
        _, status, usage = os.wait4(command.pid, 0)
    assert status == 0, f"{what} failed"
    cpu_s = usage.ru_utime + usage.ru_stime
    report(what, time.perf_counter() - started, f"{cpu_s:7.1f} core-s {usage.ru_maxrss >> 10:6,} MiB")
    return output


class Client:
    """One connection to one node, and one request at a time."""

    def __init__(self, cluster: local.LocalCluster) -> None:
        self._connection = http.client.HTTPConnection(urlsplit(cluster.urls[0]).netloc)
        self._headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}

    def ask(self, method: str, path: str, body: bytes | None = None) -> http.client.HTTPResponse:
        """Asks again while the answer is not ready."""
        while True:
            self._connection.request(method, path, body, self._headers)
            if (response := self._connection.getresponse()).status == 200:
                return response
            reason = response.read()
            assert response.status in (404, 409, 503), reason
            time.sleep(0.02)


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    started = time.perf_counter()
    yield
    report(what, time.perf_counter() - started)


def lines_of(files: list[Path]) -> Iterator[bytes]:
    for path in files:
        with path.open("rb") as file:
            yield from file


def check(answer: bytes, central: Result) -> None:
    result = msgspec.json.decode(answer, type=Result)
    assert (result.messages, result.users) == (central.messages, central.users)
    agreement = compare(result.groups, result.fit, central.groups, central.fit)
    assert agreement.agrees, agreement.summary


def post_in_batches(files: list[Path], nodes: int, size: int) -> None:
    """On a cluster of its own, so that nothing it sends is already saved."""
    lines, sent, seconds = lines_of(files), 0, 0.0
    with local.temporary(nodes, clock=float(START)) as cluster:
        client = Client(cluster)
        for _ in range(MOST_BATCHES[size]):
            if batch := list(itertools.islice(lines, size)):
                body, started = b"".join(batch), time.perf_counter()
                receipt = json.load(client.ask("POST", "/v1/records", body))
                seconds, sent = seconds + time.perf_counter() - started, sent + len(batch)
                assert receipt == {"saved": len(batch), "late": 0, "rejected": []}
    report(f"POST {size:,} lines at a time", seconds, f"{sent / seconds:9,.0f} lines a second")


def do_casework(group: dict[str, Any], at: tuple[object, ...]) -> None:
    """Each answer must name what it was asked about."""
    id_, member, keyword = group["id"], group["members"][0], group["keywords"][0]
    for what, arguments, expected in [
        ("status", (), "n0"),
        ("versions", (), "version"),
        ("group", (id_,), member),
        ("lookup --user", (member,), id_),
        ("lookup --keyword", (keyword,), id_),
        ("verdict", (id_, "watch", "--reason", "timing"), "watch"),
        ("allow", ("weatherbot", "--reason", "ours"), "weatherbot"),
        ("audit", (), "/v1/verdicts"),
        ("token list", (), "admin"),
    ]:
        assert expected.encode() in shoal(what, *what.split(), *arguments, *at), what
    assert member.encode() in shoal("export, as CSV", "export", "--format", "csv", *at[:2])
    assert member.encode() in shoal("export --case", "export", "--group", id_, "--case", *at[:2])


def use_cluster(cluster: local.LocalCluster, files: list[Path], lines: int, central: Result) -> None:
    client, at = Client(cluster), ("--cluster", cluster.directory, "--json")
    assert json.loads(shoal("send", "send", *files, *at)) == {"saved": lines, "late": 0, "rejected": 0}
    with timed("moving the clock, until a result"):
        client.ask("POST", "/v1/clock", b'{"now": %d}' % (END + 2)).read()
        client.ask("GET", "/v1/results/latest").read()
    with timed("GET /v1/results/latest"):
        latest = client.ask("GET", "/v1/results/latest").read()
    check(latest, central)
    check(shoal("groups", "groups", *at), central)
    check(shoal("query", "query", "--from", START, "--to", END, *at), central)
    assert json.loads(shoal("verify", "verify", *at))["ok"]
    with timed("GET /v1/messages"):
        response = client.ask("GET", f"/v1/messages?from={START}&to={END}")
        listed = sum(block.count(b"\n") for block in iter(lambda: response.read(1 << 20), b""))
    assert listed == central.messages
    do_casework(next(group for group in json.loads(latest)["groups"] if group["keywords"]), at)
    peaks = [Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1] for node in cluster.processes.values()]
    print(f"  the largest node's peak was {max(int(peak.split()[0]) for peak in peaks) >> 10:,} MiB")


def measure(users: int, nodes: int, seed: int, folder: Path) -> None:
    print(f"{users:,} users, {nodes} nodes")
    shoal("generate", "generate", "--out", folder, "--users", users, "--seed", seed)
    files, truth = sorted(folder.glob("*.jsonl")), json.loads((folder / "truth.json").read_bytes())
    lines = sum(1 for _ in lines_of(files))
    print(f"  {lines:,} lines, {truth['unique_messages']:,} messages")
    central = msgspec.json.decode(shoal("analyze --central", "analyze", *files, "--central", "--json"), type=Result)
    assert (central.messages, central.users) == (truth["unique_messages"], truth["users"])
    check(shoal("analyze on nodes", "analyze", *files, "--json"), central)
    with local.temporary(nodes, clock=float(START)) as cluster:
        use_cluster(cluster, files, lines, central)
    for size in BATCH_LINES:
        post_in_batches(files, nodes, size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=int, nargs="+", default=[300, 10_000, 100_000])
    parser.add_argument("--nodes", type=int, default=3, help="for all but `analyze`, which chooses its own")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    for users in arguments.users:
        with tempfile.TemporaryDirectory() as folder:
            measure(users, arguments.nodes, arguments.seed, Path(folder))


if __name__ == "__main__":
    main()
