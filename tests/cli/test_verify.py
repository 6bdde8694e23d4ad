"""`shoal verify` against a stand-in that serves real sealed objects, and can be made to lie."""

import json
import threading
from collections import defaultdict
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import msgspec
import pytest

from shoal.central.pooling import MOST_AT_ONCE
from shoal.central.run import central_result
from shoal.records.parse import parse
from shoal.windows.seal.contents import digest_of, pack
from shoal.windows.settings import Settings, Window
from tests.support.cluster import json_lines, shoal, shoal_json
from tests.support.scripted import START, bots, chatter, sighting

SETTINGS = Settings(lanes=12)
RECORDS = [
    *chatter(300),
    *bots(2),
    {"ts": START - 7200, "user": "guest", "same_as": "alice"},
    sighting("twice", START + 5, "guest"),
    sighting("twice", START + 5, "alice"),
]


class StandIn:
    def __init__(self, folder):
        (folder / "chat.jsonl").write_text(json_lines(RECORDS))
        self.result = msgspec.to_builtins(central_result([str(folder / "chat.jsonl")], print))
        self.objects, self.seals = {}, []
        self.seal(RECORDS)

    def seal(self, records):
        parsed, windows = parse(json_lines(records).encode()), defaultdict(list)
        for record, ts, name_hash in zip(parsed.records, parsed.ts, parsed.name_hash.tolist(), strict=True):
            windows[Window(name_hash % SETTINGS.lanes, SETTINGS.slot(ts))].append(record)
        for window, records in windows.items():
            packed = pack(window, records, SETTINGS)
            digest, aliases = (blob and self._store(blob) for blob in (packed.main, packed.aliases))
            seal = {"lane": window.lane, "start": window.slot * 150, "digest": digest, "holders": ["n0"]}
            self.seals.append(seal | {"aliases": aliases, "late": []})
            for listed in self.result["coverage"]["windows"]:
                if (listed["lane"], listed["start"]) == (seal["lane"], seal["start"]):
                    listed |= seal | {"records": packed.records}

    def _store(self, blob):
        self.objects[digest_of(blob)] = blob
        return digest_of(blob)

    def answer(self, path, query):
        if path.startswith("/v1/objects/"):
            return self.objects[path.rpartition("/")[2]]
        if path == "/v1/seals":
            return msgspec.json.encode([s for s in self.seals if int(*query["from"]) <= s["start"] < int(*query["to"])])
        status = {"now": START, "settings": SETTINGS}
        return msgspec.json.encode(self.result if path.startswith("/v1/results/") else status)


@pytest.fixture
def cluster(tmp_path):
    stand_in = StandIn(tmp_path)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            url = urlsplit(self.path)
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(stand_in.answer(url.path, parse_qs(url.query)))

        def do_POST(self):
            asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["digests"]
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(msgspec.msgpack.encode({digest: stand_in.objects[digest] for digest in asked[:2]}))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket.listen(MOST_AT_ONCE)
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        node = {"name": "n0", "url": f"http://127.0.0.1:{server.server_port}", "pid": 1, "dir": "", "argv": []}
        (tmp_path / "cluster.json").write_text(json.dumps({"token": "t", "nodes": [node]}))
        yield stand_in
        server.shutdown()


def test_a_true_result_passes_and_the_tolerance_is_stated(cluster, tmp_path):
    assert len(cluster.result["groups"]) == 2
    text = shoal("verify", "--cluster", tmp_path).stdout
    assert "F1 >= 0.99" in text and "Within the tolerance: 2 of 2 groups match" in text
    report = shoal_json("verify", "--cluster", tmp_path, "--version", 1)
    assert report["ok"] and report["central"]["messages"] == len(RECORDS) - 2


def test_a_check_that_is_spread_over_several_processes_gives_the_same(cluster, tmp_path, monkeypatch):
    alone = shoal_json("verify", "--cluster", tmp_path)
    spread = "import shoal.records.workers as w; w.WORTH_A_WORKER_BYTES, w.usable_cores = 1, lambda: 3"
    (tmp_path / "sitecustomize.py").write_text(spread)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    together = shoal_json("verify", "--cluster", tmp_path)
    assert together["ok"] and together["central"] == pytest.approx(alone["central"])


def test_a_result_that_looked_for_no_earlier_copies_is_held_to_its_own_rule(cluster, tmp_path):
    cluster.seal([sighting("twice", START - 1, "alice")])
    assert "OUTSIDE the tolerance" in shoal("verify", "--cluster", tmp_path, status=1).stdout
    del cluster.result["coverage"]["copies_from"], cluster.result["coverage"]["counted_earlier"]
    shoal("verify", "--cluster", tmp_path)


def a_filled_window(cluster):
    return next(window for window in cluster.result["coverage"]["windows"] if window["records"])


LIES = {
    "a message more": lambda c: c.result.update(messages=c.result["messages"] + 1),
    "a user more": lambda c: c.result.update(users=c.result["users"] + 1),
    "another fit": lambda c: c.result.update(fit=c.result["fit"] * 0.999),
    "a group less": lambda c: c.result["groups"].pop(),
    "an innocent member": lambda c: c.result["groups"][0]["members"].append("alice"),
    "an alias that was never saved": lambda c: [seal.update(aliases=None) for seal in c.seals],
    "a window counted but listed as missing": lambda c: a_filled_window(c).update(state="missing", digest=None),
}


@pytest.mark.parametrize("lie", LIES)
def test_a_false_result_fails(cluster, tmp_path, lie):
    LIES[lie](cluster)
    assert "OUTSIDE the tolerance" in shoal("verify", "--cluster", tmp_path, status=1).stdout


def test_an_object_that_does_not_match_its_digest_fails(cluster, tmp_path):
    cluster.objects[a_filled_window(cluster)["digest"]] += b"!"
    assert "does not match its digest" in shoal("verify", "--cluster", tmp_path, status=1).stderr


def test_a_full_disk_is_explained(cluster, tmp_path, monkeypatch):
    full = "import shoal.central.shelf as s\ndef full(*_): raise OSError(28, 'No space left')\ns.shelved = full"
    (tmp_path / "sitecustomize.py").write_text(full)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    assert "set TMPDIR to a folder on a larger disk" in shoal("verify", "--cluster", tmp_path, status=1).stderr


def test_a_window_listed_twice_fails(cluster, tmp_path):
    cluster.result["coverage"]["windows"].append(a_filled_window(cluster))
    assert "exactly once" in shoal("verify", "--cluster", tmp_path, status=1).stderr
