"""Refreshes while real nodes stop and start."""

import contextlib
import signal
from types import SimpleNamespace

import pytest

from shoal.refresh.churn import Churn, furthest_from_their_turn
from shoal.runtime.network import RetryLater
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member
from tests.support.cluster import rig, wait_for
from tests.support.scripted import END, START, chatter

NODES = 5
LEAD, OTHER, THIRD = (f"n{(END // 900 + turn) % NODES}" for turn in (0, 1, 3))
HELD = """
import asyncio, pathlib, sys, time, shoal.refresh.churn as churn, shoal.refresh.work.seat as seat

folder, name = pathlib.Path(__file__).parent, pathlib.Path(sys.orig_argv[-1]).stem
churn.JUST_STARTED_S = 3600 * (folder / f"{name}.is-new").exists()

import shoal.refresh.lead.attempts as attempts

async def once_calm(self, *arguments, race=attempts.Attempts._once_calm):
    while not (folder / "may-race").exists():
        await asyncio.sleep(0.05)
    return await race(self, *arguments)

attempts.Attempts._once_calm, attempts.CALM_AFTER_S = once_calm, 1

def handover(post, member, plan, settings, handover=seat.Handover):
    if member == plan.root * plan.cores:
        with (folder / "attempts").open("a") as file:
            file.write(" ".join([plan.attempt.partition("-")[0], *set(plan.hosts)]) + "\\n")
    (folder / f"{name}.sat-in-{plan.attempt.rpartition('-')[2]}").touch()
    while not (folder / "go").exists():
        time.sleep(0.02)
    return handover(post, member, plan, settings)

async def unsteady_nodes(self, ask=churn.Churn.unsteady_nodes):
    found = await ask(self)
    (folder / "surveyed").touch()
    return found

seat.Handover, churn.Churn.unsteady_nodes = handover, unsteady_nodes
"""


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """Each seat leaves a file here, and then waits for the file `go`."""
    (tmp_path / "sitecustomize.py").write_text(HELD)
    (tmp_path / "attempts").touch()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    return tmp_path


def seated(folder, attempt):
    return {path.stem for path in folder.glob(f"*.sat-in-{attempt}")}


def begin_refresh(cluster, folder):
    saved = cluster.save(chatter(20))["saved"]
    cluster.close_through(END)
    wait_for(lambda: len(seated(folder, 0)) == NODES and (folder / "surveyed").exists(), "every seat")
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


@pytest.mark.parametrize("all_are_new", [False, True])
def test_a_node_that_has_just_started_sits_out_the_next_attempt_if_enough_others_remain(folder, all_are_new):
    for name in [f"n{number}" for number in range(NODES)] if all_are_new else [THIRD]:
        (folder / f"{name}.is-new").touch()
    with rig(NODES, clock=START) as cluster:
        saved = begin_refresh(cluster, folder)
        cluster.kill(OTHER)
        (folder / "go").touch()
        assert cluster.latest(node=LEAD)["messages"] == saved
        assert seated(folder, 1) == set(cluster.names) - ({OTHER} if all_are_new else {OTHER, THIRD})


def test_while_nodes_are_killed_and_started_in_turn_those_that_have_had_their_turn_make_the_result(folder):
    victims = [f"n{(END // 900 + turn) % NODES}" for turn in (1, 2)]
    with rig(NODES, clock=START) as cluster:
        saved = begin_refresh(cluster, folder)
        cluster.kill(victims[0])
        wait_for(lambda: len(seated(folder, 1)) == NODES - 1, "the second attempt")
        cluster.local.start(victims[0])
        wait_for(lambda: are_all_back(cluster), "its return")
        for path in folder.glob("*.sat-in-*"):
            path.unlink()  # the lead may pass to a node that started later, which numbers its attempts anew
        cluster.kill(victims[1])
        wait_for(lambda: len(seated(folder, "[02]")) == 3, "the third attempt")
        [(lead, hosts)] = wait_for(lambda: attempts(folder)[2:], "its root")
        assert {victims[0], lead} <= hosts == seated(folder, "[02]")
        for name in set(cluster.names) - hosts - {victims[1]}:
            cluster.kill(name)
        (folder / "go").touch()
        result = cluster.latest(node=lead)
        assert (result["messages"], result["cost"]["lead"], len(attempts(folder))) == (saved, lead, 3)


def attempts(folder):
    """Each one's lead and hosts."""
    lines = map(str.split, (folder / "attempts").read_text().splitlines())
    return [(lead, set(hosts)) for lead, *hosts in lines]


def narrow(cluster, folder, victim):
    """Ends one attempt after another by a kill, until one has two hosts. Returns its lead and those."""
    while len((last := attempts(folder)[-1])[1]) > 2:
        before = len(attempts(folder))
        assert before < 8
        cluster.kill(name := victim(*last))
        wait_for(lambda: len(attempts(folder)) > before, "the next attempt")  # noqa: B023
        cluster.local.start(name)
        wait_for(lambda: is_ready(cluster, name), "its return")
    return last


def is_ready(cluster, name):
    with contextlib.suppress(OSError):
        return cluster.call("GET", "/healthz", node=name).status == 200


@pytest.mark.parametrize(
    "victim", [lambda lead, _: lead, lambda lead, hosts: min(hosts - {lead})], ids=["the lead", "a seat"]
)
def test_kills_that_end_every_attempt_narrow_it_until_most_kills_miss_it(folder, victim):
    with rig(NODES, clock=START) as cluster:
        saved = begin_refresh(cluster, folder)
        lead, hosts = narrow(cluster, folder, victim)
        assert lead in hosts
        before = attempts(folder)
        cluster.kill(min(set(cluster.names) - hosts))
        (folder / "go").touch()
        result = cluster.latest(node=lead)
        assert attempts(folder) == before
    assert (result["messages"], result["cost"]["lead"]) == (saved, lead)


def test_all_nodes_race_a_narrowed_attempt_once_the_kills_have_stopped(folder):
    with rig(NODES, clock=START) as cluster:
        saved = begin_refresh(cluster, folder)
        lead, few = narrow(cluster, folder, lambda lead, hosts: min(hosts - {lead}))
        before = len(attempts(folder))
        (folder / "may-race").touch()
        [(_, many)] = wait_for(lambda: attempts(folder)[before : before + 1], "a race")
        assert few < many
        (folder / "go").touch()
        assert cluster.latest(node=lead)["messages"] == saved


def are_all_back(cluster):
    nodes = cluster.when_sealed("GET", "/v1/status", node=LEAD).json()["nodes"]
    return all(node["state"] == "up" and not node["catching_up"] for node in nodes)


@pytest.mark.parametrize(
    ("restarted", "down", "kept"),
    [
        ([4, 5], 6, [0, 1, 2, 3, 4, 5]),
        ([0, 11], 10, [11, 0, 1, 2, 3, 4]),
        ([7, 2, 9], 4, [7, 2, 9]),
        ([7, 2, 9, 4, 11, 0, 6, 1], 8, [9, 4, 11, 0, 6, 1]),
    ],
    ids=["round the ring", "backwards", "shuffled", "well under way"],
)
def test_a_sweep_reaches_the_seated_nodes_last(restarted, down, kept):
    started_at = {name: turn for turn, name in enumerate(restarted)}
    assert set(furthest_from_their_turn(range(12), set(range(12)) - {down}, started_at)) == set(kept)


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
        Churn("n0", calendar, None, lambda: uptime_s).require_started({*layout.names} - {f"n{n}" for n in absent})
