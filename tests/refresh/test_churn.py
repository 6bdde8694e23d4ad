"""Refreshes while real nodes stop and start."""

import contextlib
import signal
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from types import SimpleNamespace

import psutil
import pytest

from shoal.refresh.churn import Churn
from shoal.runtime.network import RetryLater
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member
from tests.promises.machines import for_each
from tests.support.cluster import rig, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists

NODES = 5
LEAD, OTHER, THIRD = (f"n{(END // 900 + turn) % NODES}" for turn in (0, 1, 3))
HELD = """
import pathlib, sys, time, shoal.refresh.work.seat as seat

folder, name = pathlib.Path(__file__).parent, pathlib.Path(sys.orig_argv[-1]).stem

def handover(post, member, plan, settings, handover=seat.Handover):
    with (folder / "seated").open("a") as file:
        file.write(f"{name} {plan.hosts[member // plan.cores]} {plan.attempt}\\n")
    while not (folder / "go").exists():
        time.sleep(0.02)
    return handover(post, member, plan, settings)

seat.Handover = handover
"""


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """Each seat leaves a line here, and then waits for the file `go`."""
    (tmp_path / "sitecustomize.py").write_text(HELD)
    (tmp_path / "seated").touch()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    return tmp_path


def seated(folder):
    """The node of each replica, the first node of its seat, and its attempt."""
    return [tuple(line.split()) for line in (folder / "seated").read_text().splitlines()]


def begin_refresh(cluster, folder):
    saved = cluster.save([*chatter(20), *bots(1)])["saved"]
    cluster.close_through(END)
    wait_for(lambda: len({first for _, first, _ in seated(folder)}) == NODES, "every seat")
    return saved


def tell_to_stop(cluster, name):
    cluster.local.processes[name].terminate()
    wait_for(lambda: b"is stopping" in cluster.call("GET", "/healthz", node=name).body, "the node to take notice")


@pytest.mark.parametrize("name", [LEAD, OTHER], ids=["the lead", "a seat"])
def test_a_node_that_is_told_to_stop_finishes_the_refresh_first(folder, name):
    with rig(NODES, clock=START) as cluster:
        saved = begin_refresh(cluster, folder)
        tell_to_stop(cluster, name)
        (folder / "go").touch()
        assert cluster.local.processes[name].wait() == 0
        result = cluster.latest(node=THIRD)
    assert (result["messages"], result["cost"]["lead"], result["cost"]["attempts"]) == (saved, LEAD, 1)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_second_signal_stops_it_at_once(folder, number):
    with rig(NODES, clock=START) as cluster:
        begin_refresh(cluster, folder)
        tell_to_stop(cluster, OTHER)
        cluster.local.processes[OTHER].send_signal(number)
        assert cluster.local.processes[OTHER].wait(timeout=45) == 0


def assert_made_once(result, saved, folder):
    assert (result["messages"], member_lists(result), result["cost"]["attempts"]) == (saved, [bot_names(0)], 1)
    assert len({attempt for *_, attempt in seated(folder)}) == 1


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
@pytest.mark.parametrize("name", [LEAD, OTHER], ids=["the lead", "a seat"])
def test_a_refresh_outlasts_a_lost_node(folder, name, number):
    with rig(NODES, clock=START) as cluster:
        saved = begin_refresh(cluster, folder)
        node = psutil.Process(cluster.local.processes[name].pid)
        family = [node, *node.children(recursive=True)]
        try:
            for_each(family, lambda process: process.send_signal(number))
            (folder / "go").touch()
            assert_made_once(cluster.latest(node=THIRD), saved, folder)
        finally:
            for_each(family, psutil.Process.kill)


def test_a_refresh_outlasts_every_node_that_it_began_on(folder):
    def has_mate(name):
        """One that has not been killed since. On a busy machine it may have been called in while the seat was late."""
        lines = enumerate(seated(folder))
        return any(host != name == first and at >= killed_at.get(host, 0) for at, (host, first, _) in lines)

    killed_at = {}
    with rig(NODES, clock=START) as cluster:
        saved = begin_refresh(cluster, folder)
        for name in cluster.names:
            cluster.kill(name)
            killed_at[name] = len(seated(folder))
            wait_for(lambda name=name: has_mate(name), "a mate")
            cluster.local.start(name)
            wait_for(lambda: are_all_back(cluster), "its return")
        (folder / "go").touch()
        assert_made_once(cluster.latest(), saved, folder)


def test_a_fifth_query_at_once_waits_for_its_turn(folder):
    with rig(1, clock=START) as cluster, ThreadPoolExecutor(5) as analysts:
        (folder / "go").touch()
        cluster.save(chatter(20))
        cluster.close_through(END)
        cluster.latest()
        cluster.query(START, END)
        (folder / "go").unlink()
        bodies = [{"from": START + number, "to": END} for number in range(1, 6)]
        asked = [analysts.submit(cluster.call, "POST", "/v1/queries", body) for body in bodies]
        assert not wait(asked, 3, FIRST_COMPLETED).done
        (folder / "go").touch()
        assert [each.result().status for each in asked] == [200] * 5


def are_all_back(cluster):
    with contextlib.suppress(OSError):
        nodes = cluster.when_sealed("GET", "/v1/status", node=LEAD).json()["nodes"]
        return all(node["state"] == "up" and not node["catching_up"] for node in nodes)


@pytest.mark.parametrize(
    ("nodes", "uptime_s", "absent", "away", "waits"),
    [
        (100, 5, range(60, 100), (), True),
        (100, 5, (1, 2, 3), (), True),
        (100, 5, (1, 55, 66), (), False),
        (100, 5, range(60, 100), range(60, 100), False),
        (100, 60, range(60, 100), (), False),
        (12, 5, range(8, 12), (), False),
    ],
    ids=["many", "many of its peers", "a few", "marked away", "long after the start", "one row"],
)
def test_a_lead_waits_for_nodes_that_may_still_be_starting(nodes, uptime_s, absent, away, waits):
    layout = Placement(Roster.founded([Member(f"n{n}", f"http://n{n}") for n in range(nodes)], nodes), ())
    calendar = SimpleNamespace(placement=lambda: layout, page=SimpleNamespace(avoided={f"n{n}" for n in away}))
    with pytest.raises(RetryLater) if waits else contextlib.nullcontext():
        Churn("n0", calendar, lambda: uptime_s).require_started({*layout.names} - {f"n{n}" for n in absent})
