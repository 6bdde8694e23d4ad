"""A refresh that reads its last windows in instalments gives what a query reads from their seals."""

import os

import pytest

from tests.support.cluster import rig, wait_for

START, END, LANES = 1_767_225_600, 1_767_226_500, 3
EAGER = """
import sys
if "node" in sys.orig_argv:
    from pathlib import Path
    from shoal.refresh.work import cores, last_windows
    from shoal.runtime.network import RetryLater
    from shoal.windows.seal.sealing import Sealing

    folder, prepare, send = Path(__file__).parent, last_windows.LastWindows._prepare, Sealing._send
    last_windows.LEAST_EARLY_BYTES, cores._whole = 1, lambda _: 2

    def noted(self, part, shards):
        (folder / f"{'last' if part.draft else 'early'}-{part.series}").touch()
        return prepare(self, part, shards)

    def unless_failing(self, holders):
        if self.series and (folder / "fail").exists():
            raise RetryLater("the store has failed")
        return send(self, holders)

    last_windows.LastWindows._prepare, Sealing._send = noted, unless_failing
"""


def sightings(relay, numbers):
    return [
        {"id": n, "ts": END - 100 + n % 90, "room": "#a", "user": f"u{n % 50}", "text": f"hello {n}", "relay": relay}
        for n in numbers
    ]


@pytest.mark.parametrize("trouble", [None, "the store fails", "an erasure"])
def test_the_result_lists_and_counts_what_was_sealed(trouble, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(EAGER)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(3, clock=float(START), lanes=LANES) as cluster:
        cluster.close_through(END - 150)
        cluster.save(sightings("one", range(500)))
        wait_for(lambda: len(list(tmp_path.glob("early-*"))) >= LANES, "an instalment of each lane")
        cluster.save([*sightings("two", range(300, 1000)), {"ts": END - 120, "user": "u1", "same_as": "u2"}])
        cluster.save([{"id": "late", "ts": START, "room": "#a", "user": "u3", "text": "at last", "relay": "two"}])
        if trouble == "the store fails":
            (tmp_path / "fail").touch()
        elif trouble == "an erasure":
            assert cluster.call("POST", "/v1/erasures", {"name": "u7"}).status == 200
        cluster.close_through(END)
        result, asked = cluster.latest(lambda result: result["to"] == END), cluster.query(START, END - 1)

    def listed(result):
        return [[each[key] for key in ("lane", "start", "records", "digest")] for each in result["coverage"]["windows"]]

    assert listed(result) == listed(asked)
    assert result["coverage"]["relays"] == asked["coverage"]["relays"]
    assert (result["messages"], result["users"]) == ((981, 48) if trouble == "an erasure" else (1001, 49))
    assert trouble or list(tmp_path.glob("last-*"))
