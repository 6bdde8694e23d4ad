"""One node's analysis processes hang, without being stopped, while the other nodes are well."""

import signal

import psutil
import pytest

from tests.node.test_bounds import node_with
from tests.promises.machines import for_each
from tests.support.scripted import START, sighting

HANGS_ON_A_SIGNAL = """
import signal, time, shoal.refresh.lead.attempts as attempts
attempts.LEAST_PATIENCE_S = 5
signal.signal(signal.SIGUSR1, lambda *_: time.sleep(120))
"""


@pytest.mark.xfail(
    strict=False,  # on a loaded machine, the node may be set aside first
    reason="an attempt that runs out of time blames no node, so the second one seats the same nodes",
)
def test_one_nodes_hung_processes_fail_no_range(tmp_path, monkeypatch):
    with node_with(HANGS_ON_A_SIGNAL, tmp_path, monkeypatch, 3, window_s=10, every_s=20, horizon_s=20) as (cluster, _):
        cluster.save(sighting(number, START + number) for number in range(40))
        cluster.close_through(START + 20)
        cluster.latest()
        hung = psutil.Process(cluster.local.processes["n1"].pid).children(recursive=True)
        try:
            for_each(hung, lambda process: process.send_signal(signal.SIGUSR1))
            cluster.close_through(START + 40)
            assert cluster.latest(lambda result: result["to"] >= START + 40)["failure"] is None
        finally:
            for_each(hung, psutil.Process.kill)
