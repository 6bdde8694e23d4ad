"""Backlogs, late records and failed periods, on real nodes."""

import os

import pytest

from tests.support.cluster import json_lines, rig, shoal, wait_for
from tests.support.scripted import END, START, bots, chatter, sighting

POISON = """
import os, resource
from shoal.refresh.work import seat

examine = seat.examine

def poisoned(holdings, *rest):
    if any("poison" in table.names for table in holdings.tables):
        {}
    return examine(holdings, *rest)

seat.examine = poisoned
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
    ("statement", "reason"),
    [
        ("raise MemoryError('no room')", "MemoryError: no room"),
        ("bytearray(resource.getrlimit(resource.RLIMIT_DATA)[0])", "MemoryError"),
        ("import time; time.sleep(1); os._exit(9)", "its process crashed"),
        ("import ctypes; ctypes.string_at(0)", "its process crashed (Segmentation fault)"),
    ],
)
def test_a_period_that_cannot_be_analysed_fails_with_no_node_lost_and_the_next_goes_on(
    tmp_path, monkeypatch, statement, reason
):
    poison(tmp_path, monkeypatch, statement)
    with rig(6, clock=float(START)) as cluster:

        def published(end):
            return (shown := cluster.status())["latest_version"] and shown["next_refresh"] > end

        cluster.save([*chatter(50, START, END), sighting("p", START + 1, "poison")])
        cluster.close_through(END)
        wait_for(lambda: published(END), "the failure")
        assert reason in shoal("groups", "--cluster", cluster.directory, status=1).stdout
        assert reason in shoal("versions", "--cluster", cluster.directory).stdout
        assert reason in shoal("status", "--check", "--cluster", cluster.directory, status=1).stdout
        refusal = cluster.when_sealed("POST", "/v1/queries", {"from": START, "to": END})
        assert (refusal.status, reason in refusal.json()["error"]) == (422, True)

        cluster.close_through(END + 900)
        assert cluster.latest(lambda result: result["to"] == END + 900)["failure"] is None
        assert sum(process.poll() is not None for process in cluster.local.processes.values()) == 0


def test_analyze_fails_with_the_reason(tmp_path, monkeypatch):
    poison(tmp_path, monkeypatch, "raise MemoryError('no room')")
    done = shoal("analyze", "-", stdin=json_lines([sighting("p", START + 1, "poison")]), status=1)
    assert "could not be analysed: MemoryError: no room" in done.stderr


def test_seats_that_are_killed_from_outside_fail_no_range_and_no_query(tmp_path, monkeypatch):
    (lives := tmp_path / "lives").mkdir()
    kill = "os.kill(os.getppid(), 9), os.kill(os.getpid(), 9)"
    poison(tmp_path, monkeypatch, f"(left := os.listdir('{lives}')) and (os.rmdir('{lives}/' + left[0]), {kill})")

    def kill_the_next(count):
        for number in range(count):
            (lives / str(number)).mkdir()

    with rig(6, clock=float(START)) as cluster:
        saved = cluster.save([*chatter(50, START, END), sighting("p", START + 1, "poison")])["saved"]
        kill_the_next(6)
        cluster.close_through(END)
        result = cluster.latest()
        assert (result["version"], result["failure"], result["messages"], os.listdir(lives)) == (1, None, saved, [])
        kill_the_next(6)
        assert (cluster.query(START, END)["messages"], os.listdir(lives)) == (saved, [])
