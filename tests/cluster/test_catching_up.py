"""One failure after another, within one window."""

import shutil

import pytest

from tests.support.cluster import rig

START = 1_767_225_600


@pytest.mark.parametrize("wiped", [False, True])
def test_a_window_seals_when_a_mate_dies_after_a_restart(wiped):
    with rig(4, clock=float(START)) as cluster:
        records = [{"id": n, "ts": START + n % 900, "room": "#a", "user": f"u{n}", "text": "hi"} for n in range(600)]
        assert cluster.save(records)["saved"] == 600
        cluster.kill("n1")
        if wiped:
            shutil.rmtree(cluster.local.configs["n1"].dir)
        cluster.local.start("n1")
        cluster.kill("n2")
        cluster.close_through(START + 900)
        result = cluster.latest()
        assert (result["version"], result["messages"]) == (1, 600)
        assert {window["state"] for window in result["coverage"]["windows"]} == {"sealed"}
