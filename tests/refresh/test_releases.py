"""Nodes whose analyses differ, as in the middle of an upgrade, never share one."""

import contextlib
import os
import signal
import subprocess

import psutil
import pytest

from tests.support.cluster import SHOAL, call, json_lines, rig, shoal_json, up, wait_for
from tests.support.release import RELEASE_0_6, release_environment
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists

OTHER_RELEASE = """
import os, sys

if any(os.path.basename(each).split(".")[0] in {names} or os.path.basename(os.path.dirname(each)) in {names}
       for each in sys.orig_argv):
    import shoal
    shoal.__version__ = "9.0.0"
    import shoal.collectives.wire as wire
    wire._HOP_BYTES = 3
    import shoal.refresh.work.seat as seat

    def examine(*given, examine=seat.examine):
        if result := examine(*given):
            result.users += 1
        return result

    seat.examine = examine
"""


@pytest.mark.parametrize("upgraded", [1, 3, 4])
def test_the_release_that_most_nodes_run_makes_each_result_whoever_leads(tmp_path, monkeypatch, upgraded):
    (tmp_path / "sitecustomize.py").write_text(OTHER_RELEASE.format(names=[f"n{n}" for n in range(upgraded)]))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with rig(5, clock=START) as cluster:
        records = [*chatter(100), *bots(2)]
        saved, users = cluster.save(records)["saved"], len({each["user"] for each in records})
        cluster.close_through(END)
        results = [cluster.latest(), *(cluster.query(START, END, node=name) for name in ("n0", "n4"))]
    for result in results:
        assert (result["failure"], result["messages"]) == (None, saved)
        assert result["users"] == users + (upgraded > 2)
        assert member_lists(result) == [bot_names(0), bot_names(1)]


@pytest.mark.parametrize("upgraded", [1, 2])
def test_nodes_of_the_last_release_and_of_this_one_take_turns_to_lead_and_never_share_an_analysis(tmp_path, upgraded):
    """The seats of this release are given another wire format, so a shared analysis could only fail."""
    released, folder = release_environment(RELEASE_0_6), tmp_path / "site"
    (tmp_path / "sitecustomize.py").write_text("import shoal.collectives.wire as wire; wire._HOP_BYTES = 3")

    def ask(node, method, path, body=None):
        def look():
            answer = call(node["url"], method, path, token=manifest["token"], body=body)
            assert answer.status in (200, 404, 409, 503), answer.body
            return answer.status == 200 and answer

        return wait_for(look, path).json()

    with up(folder, "--nodes", 3, "--clock", START, env=released) as (_, manifest), contextlib.ExitStack() as stack:
        for node in manifest["nodes"][:upgraded]:
            os.kill(node["pid"], signal.SIGKILL)
            wait_for(lambda: not psutil.pid_exists(node["pid"]), "the node to end")  # noqa: B023
            newer = subprocess.Popen([*SHOAL, *node["argv"][-3:]], env=os.environ | {"PYTHONPATH": str(tmp_path)})
            stack.enter_context(newer)
            stack.callback(newer.kill)
            wait_for(lambda: shoal_json("status", "--cluster", folder)["nodes"][upgraded - 1]["state"] == "up", "it")
        last = manifest["nodes"][2]
        for period in range(3):
            start, end = START + 900 * period, END + 900 * period
            records = [*chatter(100, start, end), *bots(2, start)]
            ask(last, "POST", "/v1/records", json_lines(records).encode())
            ask(last, "POST", "/v1/clock", {"now": end + 2})
            result = ask(last, "GET", f"/v1/results/{period + 1}")
            assert (result["failure"], result["messages"]) == (None, len(records))
            assert member_lists(result) == [bot_names(0), bot_names(1)]
