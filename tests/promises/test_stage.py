"""What a trial notes about its nodes."""

import asyncio
import sys
from types import SimpleNamespace

from tests.promises.machines import Machine, Site
from tests.promises.stage import Stage


def test_a_node_that_exits_is_noted_and_a_running_one_is_not(tmp_path):
    programs, events = {"n0": "import time; time.sleep(600)", "n1": ""}, []
    nodes = [Machine(name, [sys.executable, "-c", code], tmp_path, tmp_path / name) for name, code in programs.items()]
    client = SimpleNamespace(write=lambda kind, at, node: events.append((kind, node)))
    recorder = SimpleNamespace(client=client, settings={"window_s": 2, "every_s": 6, "grace_s": 1})
    try:
        for node in nodes:
            node.start()
        asyncio.run(Stage(Site(tmp_path, nodes), recorder, seed=1).note_first_exit())
    finally:
        for node in nodes:
            node.kill()
            node.process.wait()
    assert events == [("exited", "n1")]
