"""Some nodes' analysis processes hang or never end, without being stopped, while the other nodes are well."""

import signal

import psutil
import pytest

from tests.node.test_bounds import node_with
from tests.promises.machines import for_each
from tests.support.cluster import wait_for
from tests.support.scripted import START, sighting

SETTINGS = {"window_s": 10, "every_s": 20, "horizon_s": 20}
HANGS_ON_A_SIGNAL = """
import signal, time, shoal.runtime.processes.pulse as pulse
pulse.HUNG_AFTER_S = 5
signal.signal(signal.SIGUSR1, lambda *_: time.sleep(600))
"""
NEVER_ENDS_ON_ONE_NODE = """
import asyncio, sys
if sys.orig_argv[-1].endswith("n1.json"):
    import pathlib, shoal.refresh.work.seat as seat, shoal.refresh.work.worker as worker

    def hang(then):
        pathlib.Path(__file__).with_name("hung").touch()
        return then()

    def spin():
        while True:
            pass

    {fault}
"""


@pytest.mark.parametrize("names", [["n1"], ["n0", "n1", "n2"]], ids=["one node", "every node"])
def test_hung_processes_fail_no_range(tmp_path, monkeypatch, names):
    with node_with(HANGS_ON_A_SIGNAL, tmp_path, monkeypatch, 3, **SETTINGS) as (cluster, _):
        cluster.save(sighting(number, START + number) for number in range(40))
        cluster.close_through(START + 20)
        cluster.latest()
        nodes = (psutil.Process(cluster.local.processes[name].pid) for name in names)
        hung = [child for node in nodes for child in node.children(recursive=True)]
        try:
            for_each(hung, lambda process: process.send_signal(signal.SIGUSR1))
            cluster.close_through(START + 40)
            result = cluster.latest(lambda result: result["to"] >= START + 40)
            assert (result["failure"], result["messages"]) == (None, 20)
        finally:
            for_each(hung, psutil.Process.kill)


@pytest.mark.parametrize(
    "fault",
    ["seat.examine = lambda *_: hang(spin)", "worker.Worker._read = lambda *_: hang(asyncio.Future)"],
    ids=["analysing", "reading"],
)
def test_a_mate_runs_the_seat_that_holds_up_the_others(tmp_path, monkeypatch, fault):
    with node_with(NEVER_ENDS_ON_ONE_NODE.format(fault=fault), tmp_path, monkeypatch, 3, **SETTINGS) as (cluster, _):
        cluster.save(sighting(number, START + number) for number in range(20))
        for name in cluster.local.configs:  # so that the lead gives every node a seat
            wait_for(lambda name=name: cluster.call("GET", "/v1/status", node=name).json().get("healthy"), "health")
        cluster.close_through(START + 20)
        result = cluster.latest()
        assert (result["failure"], result["messages"], result["cost"]["attempts"]) == (None, 20, 1)
        wait_for((tmp_path / "hung").exists, "the fault to take effect")
