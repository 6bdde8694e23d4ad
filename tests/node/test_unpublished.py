"""Status while an earlier range waits for its first version."""

from functools import partial

import msgspec

from shoal.cli.commands.status import describe
from shoal.node.status import Status
from tests.support.cluster import rig, wait_for
from tests.support.scripted import END, START, sighting

HELD = """
import asyncio, pathlib
from shoal.refresh.lead.ranges import Ranges

async def reissue(*arguments, reissue=Ranges.reissue):
    while not pathlib.Path(__file__).with_name("go").exists():
        await asyncio.sleep(0.02)
    return await reissue(*arguments)

Ranges.reissue = reissue
"""


def test_status_names_an_earlier_range_until_it_has_a_result(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(HELD)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with rig(1, clock=START) as cluster:
        cluster.close_through(END + 900)
        cluster.latest()
        cluster.save([sighting("late", START + 1)])
        cluster.close_through(END + 1800)
        wait_for(lambda: "1 earlier range is still without a result" in cluster.status()["summary"], "the trouble")
        assert not cluster.status()["healthy"]
        assert cluster.status()["behind"]["passed_over"] == 1
        said = describe(msgspec.convert(cluster.status(), Status))
        assert "1 earlier range without a result" in said.partition("\nBehind ")[2].partition("\n")[0]
        metrics = partial(cluster.call, "GET", "/metrics")
        wait_for(lambda: b'shoal_ranges_waiting{kind="passed_over"} 1.0' in metrics().body, "the metric")
        (tmp_path / "go").touch()
        wait_for(lambda: cluster.status()["healthy"], "the range's first version")
        assert cluster.status()["behind"]["passed_over"] == 0
