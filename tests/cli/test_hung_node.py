"""`shoal host` restarts a node whose event loop has stopped, and no other."""

import shutil
import subprocess
import sys
import time

import psutil

from tests.support.cluster import rig, wait_for

HUNG_AFTER_S = 4
HOST = f"""
import pathlib, sys
from shoal.deploy import host_supervisor
host_supervisor.HUNG_AFTER_S = {HUNG_AFTER_S}
host_supervisor.run_host(pathlib.Path(sys.argv[1]), False)
"""


def test_a_node_is_restarted_when_it_hangs_or_is_stopped_alone_but_not_when_its_machine_pauses(tmp_path):
    def node():
        return next((each for each in psutil.Process(host.pid).children() if "node" in each.cmdline()), None)

    def serving():
        try:
            return cluster.call("GET", "/healthz").status == 200
        except OSError:
            return False

    with rig(1) as cluster, (tmp_path / "log").open("w") as log:
        cluster.kill("n0")
        config = cluster.local.layout.config_file("n0")
        shutil.copy(config, config.with_name("node.json"))
        with subprocess.Popen([sys.executable, "-c", HOST, config.parent], stderr=log) as host:
            try:
                wait_for(serving, "the node")
                machine = [psutil.Process(host.pid), first := node()]
                for process in machine:
                    process.suspend()
                time.sleep(HUNG_AFTER_S + 1)
                for process in machine:
                    process.resume()
                time.sleep(2)
                assert wait_for(serving, "the node") and node() == first

                first.suspend()
                wait_for(lambda: not first.is_running() and serving(), "another node")

                (second := node()).terminate()
                wait_for(lambda: not second.is_running() and serving(), "a node after one was stopped alone")
            finally:
                host.terminate()
    said = (tmp_path / "log").read_text()
    assert said.count("has not run its event loop") == 1 and "most recent call first" in said
