"""Backlogs, late records and failed periods, on real nodes."""

import os

import pytest

from tests.support.cluster import json_lines, rig, shoal, wait_for
from tests.support.scripted import END, START, bots, chatter, sighting

POISON = """
import os
from shoal.refresh.work import worker

examine = worker.examine

def poisoned(holdings, *rest):
    if any("poison" in table.names for table in holdings.tables):
        {}
    return examine(holdings, *rest)

worker.examine = poisoned
"""


def poison(tmp_path, monkeypatch, statement):
    """Each process started from now on runs the statement when it comes to analyse the user `poison`."""
    (tmp_path / "sitecustomize.py").write_text(POISON.format(statement))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)


def test_a_backlog_is_in_queries_at_once_and_in_a_result_after_the_next_refresh():
    start = START - 23 * 3600
    backlog = [*chatter(300, start, start + 900), *bots(1, start)]
    with rig(3, clock=float(START)) as cluster:
        assert cluster.save(backlog)["late"] == len(backlog)
        answer = cluster.query(start, start + 900)
        assert answer["messages"] == len(cluster.messages(start, start + 900)) == len(backlog)
        assert sum(window["records"] for window in answer["coverage"]["open_windows"]) == len(backlog)
        (group,) = answer["groups"]
        evidence = cluster.when_sealed("GET", f"/v1/evidence?from={start}&to={start + 900}&group={group['id']}").json()
        assert evidence["messages"] == len(bots(1, start))

        cluster.close_through(END)
        wait_for(lambda: cluster.call("GET", "/v1/results/2").status == 200, "the backlog's result")
        result = cluster.call("GET", "/v1/results/2").json()
        assert (result["from"], result["messages"], len(result["groups"])) == (start, len(backlog), 1)
        assert len(result["coverage"]["windows"]) < 35 * cluster.settings.lanes
        shoal("verify", "--version", 2, "--cluster", cluster.directory)


@pytest.mark.parametrize(
    ("statement", "reason", "most_dead"),
    [
        ("raise MemoryError('no room')", "MemoryError: no room", 0),
        ("import time; time.sleep(1); os._exit(9)", "went down", 2),
    ],
)
def test_a_period_that_cannot_be_analysed_fails_and_the_next_goes_on(
    tmp_path, monkeypatch, statement, reason, most_dead
):
    poison(tmp_path, monkeypatch, statement)
    with rig(6, clock=float(START)) as cluster:

        def published(end):
            return (shown := cluster.status())["latest_version"] and shown["next_refresh"] > end

        cluster.save([*chatter(50, START, END), sighting("p", START + 1, "poison")])
        cluster.close_through(END)
        wait_for(lambda: published(END), "the failure")
        dead = [name for name, process in cluster.local.processes.items() if process.poll() is not None]
        assert len(dead) == most_dead
        assert reason in shoal("groups", "--cluster", cluster.directory, status=1).stdout
        assert reason in shoal("versions", "--cluster", cluster.directory).stdout
        assert reason in shoal("status", "--check", "--cluster", cluster.directory, status=1).stdout
        alive = next(name for name in cluster.names if name not in dead)
        refusal = cluster.when_sealed("POST", "/v1/queries", {"from": START, "to": END}, alive)
        assert (refusal.status, reason in refusal.json()["error"]) == (422, True)

        cluster.close_through(END + 900)
        assert cluster.latest(lambda result: result["to"] == END + 900, alive)["failure"] is None
        assert sum(process.poll() is not None for process in cluster.local.processes.values()) == most_dead


def test_analyze_fails_with_the_reason(tmp_path, monkeypatch):
    poison(tmp_path, monkeypatch, "raise MemoryError('no room')")
    done = shoal("analyze", "-", stdin=json_lines([sighting("p", START + 1, "poison")]), status=1)
    assert "could not be analysed: MemoryError: no room" in done.stderr
