"""An erasure beside other things that happen to its command or its cluster."""

import json
import signal
import subprocess

from tests.erasure.test_finding import publish
from tests.support.cluster import SHOAL, rig, wait_for
from tests.support.scripted import END, START, chatter, sighting
from tests.support.traces import files_with


def test_a_command_that_is_interrupted_records_the_erasure(tmp_path, monkeypatch):
    stalled = "import asyncio, shoal.erasure.steps as s; s.Steps._take_step = lambda _: asyncio.sleep(600)"
    (tmp_path / "sitecustomize.py").write_text(stalled + "; import signal as s; s.signal(2, s.default_int_handler)")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with rig(1, clock=START) as cluster:
        with subprocess.Popen([*SHOAL, "erase", "ann", "--cluster", cluster.directory]) as command:
            try:
                wait_for(lambda: b"erasure/" in cluster.call("GET", "/v1/backup?only=withdrawals").body, "it to begin")
            finally:
                command.send_signal(signal.SIGINT)
        assert any(json.loads(each.read_text()).get("erasures") for each in cluster.directory.glob("withdrawn/*.json"))


def test_nodes_that_join_and_leave_meanwhile_keep_nothing_of_theirs():
    with rig(4, lanes=4, clock=START) as cluster:
        hers = [sighting(f"z{ts}", ts, "zebulon", "xylograph") for ts in range(START, END, 100)]
        publish(cluster, START, [*(others := chatter(60)), *hers])
        cluster.join("n4")
        cluster.request("DELETE", "/v1/nodes/n3")
        cluster.close_through(END + 300)
        cluster.request("POST", "/v1/erasures", json={"name": "zebulon"})
        assert not files_with(cluster.directory, "zebulon", "xylograph")
        publish(cluster, END, [sighting("later", END + 400)])
        wait_for(lambda: cluster.local.processes["n3"].poll() is not None, "n3 to leave")
        assert not files_with(cluster.directory, "zebulon", "xylograph")
        assert {each["id"] for each in cluster.messages(START, END, "n4")} == {each["id"] for each in others}
