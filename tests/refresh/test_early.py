"""Work before the close, on real nodes: it is used, and the result never depends on it."""

import json
import os

import psutil
import pytest

from tests.support.cluster import rig, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting

PERIOD_S, LAST_WINDOW = END - START, END - 150
SPY = """
import json, os, shoal.refresh.work.cores as cores, shoal.refresh.work.seat as seat

def noting(kind, work):
    def noted(holdings, question, settings, team, *rest):
        note = {{"kind": kind, "end": question.end, "team": team.size, "pid": os.getpid()}}
        note["known"] = bool(holdings.memo and holdings.memo.numbering.numbers)
        def write(state):
            with open({path!r}, "a") as file:
                file.write(json.dumps(note | {{"state": state}}) + "\\n")
        write("begun")
        {fault}
        value = work(holdings, question, settings, team, *rest)
        write("done")
        return value
    return noted

seat.examine, seat.examine_early = noting("result", seat.examine), noting("early", seat.examine_early)
cores._whole = lambda _: {cores}
{more}
"""
READY_AND_PATIENT = """
import shoal.refresh.work.region as region, shoal.runtime.processes.pool as pool
region.LARGE_FROM = pool.REMADE_BYTES_A_SECOND = 1
"""


@pytest.fixture
def spy(tmp_path, monkeypatch):
    """Call it before starting nodes. It returns a way to list the processes that did some kind of job."""
    (path := tmp_path / "jobs").touch()

    def pids(**wanted):
        notes = (json.loads(line) for line in path.read_text().splitlines())
        return {each["pid"] for each in notes if wanted.items() <= each.items()}

    def start(cores=1, fault="", more=""):
        (tmp_path / "sitecustomize.py").write_text(SPY.format(path=str(path), cores=cores, fault=fault, more=more))
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        return pids

    return start


def pass_early(cluster, pids, records, team=3, end=END, state="done"):
    """Saves the records before the last window, and then the rest. Returns the processes of the pass in between."""
    cluster.save([each for each in records if each["ts"] < end - 150])
    cluster.close_through(end - 150)
    wait_for(lambda: len(pids(kind="early", end=end, state=state)) == team, "an early pass")
    cluster.save([each for each in records if each["ts"] >= end - 150])
    return pids(kind="early", end=end)


def assert_as_afresh(cluster, result):
    query = cluster.query(result["from"], result["to"])
    assert (result["signature"], member_lists(result)) == (query["signature"], member_lists(query))
    assert shoal_json("verify", "--cluster", cluster.directory, "--version", result["version"])["ok"]


@pytest.mark.parametrize("cores", [1, 2])
def test_the_early_work_is_mended_for_late_records_aliases_and_copies_and_serves_a_reissue(spy, cores):
    pids, ring, names = spy(cores), bots(2), bot_names(0)
    late = [each for each in ring if each["user"] in names[:3] and each["ts"] < LAST_WINDOW]
    ring = [each | {"user": "guest"} if each["user"] == names[5] else each for each in ring if each not in late]
    with rig(3, clock=START) as cluster:
        early = pass_early(cluster, pids, records := chatter(300) + ring, team=3 * cores)
        copies = [each | {"relay": "slow", "ts": each["ts"] - 1} for each in records[:50] if each["ts"] > START + 1]
        cluster.save([*late, *copies, {"ts": START, "user": "guest", "same_as": names[5]}])
        cluster.close_through(END)
        result = cluster.latest()
        assert (result["messages"], member_lists(result)) == (len(records + late), [names, bot_names(1)])
        assert pids(kind="result", known=True) == early
        assert_as_afresh(cluster, result)

        cluster.save([sighting("very late", START + 5)])
        following = pass_early(cluster, pids, chatter(50, END, END + PERIOD_S), 3 * cores, END + PERIOD_S)
        others = pids(kind="result", end=END, known=False)
        cluster.close_through(END + PERIOD_S)
        reissue = wait_for(lambda: (a := cluster.call("GET", "/v1/results/3")).status == 200 and a.json(), "a reissue")
        assert (reissue["to"], reissue["messages"]) == (END, result["messages"] + 1)
        assert pids(kind="result", end=END, known=False) == others and not following & early
        assert_as_afresh(cluster, reissue)


@pytest.mark.parametrize("fault", ['while kind == "early": pass', 'assert kind != "early"'], ids=["spins", "fails"])
def test_an_early_pass_that_goes_wrong_costs_the_refresh_no_attempt(spy, fault):
    pids = spy(fault=fault)
    with rig(1, clock=START) as cluster:
        cluster.save(records := chatter(50))
        cluster.close_through(LAST_WINDOW)
        wait_for(lambda: pids(kind="early"), "an early pass")
        cluster.close_through(END)
        result = cluster.latest()
        assert (result["failure"], result["messages"], result["cost"]["attempts"]) == (None, len(records), 1)
        unused = pids(kind="early") - pids(kind="result")  # one that fails just as it is stopped may serve the refresh
        assert unused or not fault.startswith("while")
        wait_for(lambda: not any(map(psutil.pid_exists, unused)), "its process to end")


def test_an_erasure_ends_every_process_that_has_kept_early_work(spy):
    pids = spy()
    with rig(3, clock=START) as cluster:
        records = [each for each in chatter(50) if each["user"] != "user7" or each["ts"] < LAST_WINDOW]
        pass_early(cluster, pids, records)
        early = pids(kind="early", state="done")
        assert (erased := shoal_json("erase", "user7", "--cluster", cluster.directory)["messages"])
        wait_for(lambda: not any(map(psutil.pid_exists, early)), "them to end")
        cluster.close_through(END)
        assert (cluster.latest()["messages"], cluster.latest()["users"]) == (len(records) - erased, 49)


def test_a_mate_is_ready_for_a_seat_that_is_lost_in_mid_analysis_and_the_others_keep_their_work(spy):
    lose = (
        'if kind == "result" and team.seat == 0 and not os.path.exists(lost := __file__ + "!"): os.mkdir(lost); 1 / 0'
    )
    pids = spy(fault=lose, more=READY_AND_PATIENT)
    with rig(3, clock=START) as cluster:
        early = pass_early(cluster, pids, records := chatter(300) + bots(1), team=6)
        cluster.close_through(END)
        result = cluster.latest()
        assert (result["cost"]["attempts"], result["messages"]) == (1, len(records))
        assert len(pids(kind="result", known=True) & early) >= 4 and pids(kind="result", known=False) == set()
        assert_as_afresh(cluster, result)


def test_sliding_ranges_and_their_latest_reissues_share_one_process(spy):
    pids = spy()
    with rig(1, clock=START, every_s=150) as cluster:
        for end in START + 150, START + 300, START + 450:
            cluster.save([*chatter(20, end - 150, end), sighting(f"late{end}", max(end - 200, START))])
            cluster.close_through(end)
            path = f"/v1/results/{2 * (end - START) // 150 - 1}"
            wait_for(lambda path=path: cluster.call("GET", path).status == 200, "a result and a reissue")
        assert len(pids(kind="result")) == 1
        assert_as_afresh(cluster, cluster.latest())


def test_a_node_with_no_memory_to_spare_keeps_nothing_and_still_refreshes_reissues_and_answers(spy):
    pids = spy(more="import shoal.runtime.memory as memory; memory.free_bytes = lambda *_: -1")
    with rig(1, clock=START, every_s=300) as cluster:
        cluster.save(records := chatter(20, START, START + 300))
        cluster.close_through(START + 150)
        wait_for(lambda: "An early pass was given up" in cluster.local.layout.log("n0").read_text(), "a refusal")
        cluster.close_through(START + 300)
        assert cluster.latest()["messages"] == len(records)
        cluster.save([sighting("late", START)])
        cluster.close_through(START + 600)
        reissue = wait_for(lambda: (a := cluster.call("GET", "/v1/results/3")).status == 200 and a.json(), "a reissue")
        assert reissue["messages"] == len(records) + 1 and not pids(known=True)
        assert_as_afresh(cluster, reissue)
