import json
from collections import Counter

import pytest

from shoal.records import pool, workers
from shoal.records.readers.files import BadFile
from shoal.records.record import Alias, Heard, stable_hash


@pytest.fixture(params=["in this process", "in workers"])
def paths(request, tmp_path, monkeypatch):
    """Two relays' overlapping sightings, an early alias, and a bad line at the end of each."""
    monkeypatch.setattr(pool, "CHUNK_BYTES", 20_000)
    monkeypatch.setattr(workers, "MOST_WORKERS", 2 if request.param == "in workers" else 1)
    monkeypatch.setattr(workers, "WORTH_A_WORKER_BYTES", 30_000)
    for relay, ids in (("a", range(1000)), ("b", range(500, 1500))):
        lines = [
            {"id": i, "ts": 1000 + i / 10, "relay": relay, "room": "#r", "user": f"u{i % 97}", "text": "x"} for i in ids
        ]
        lines += [{"ts": 5, "user": "guest", "same_as": "u1"}, {"ts": 9e9}]
        (tmp_path / relay).write_text("\n".join(map(json.dumps, lines)))
    return [str(tmp_path / relay) for relay in "ab"]


@pytest.fixture
def crew(paths, tmp_path):
    with workers.Workers(tmp_path) as started:
        yield started


def test_each_lane_gets_one_copy_of_its_records(crew, paths):
    rejected = []
    pooled = pool.pooled(crew, paths, 5, 100, 100, lambda *where: rejected.append(where[:2]), lambda _: None)
    tables = [lane.table.open() for lane in pooled.lanes]
    assert sum((Counter(lane.periods) for lane in pooled.lanes), Counter()) == {1000: 1000, 1100: 500}
    assert sorted(int(table.message(row).id) for table in tables for row in range(len(table))) == list(range(1500))
    assert [{stable_hash(name) % 5 for name in table.names} for table in tables] == [{lane} for lane in range(5)]
    assert pooled.lanes[stable_hash("guest") % 5].aliases == [Alias("guest", 5.0, "u1")]
    assert pooled.heard == {Heard("a", 1000.0), Heard("b", 1000.0), Heard("b", 1100.0)}
    assert rejected == [(paths[0], 1002), (paths[1], 1002)]


def test_a_bad_file_stops_the_work(crew, paths):
    with pytest.raises(BadFile, match="absent"):
        pool.pooled(crew, [*paths, "absent"], 5, 100, 100, lambda *_: None, lambda _: None)
