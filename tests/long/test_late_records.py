"""The newest long result is made again for the late records of its range, whatever else shows them."""

import pytest

from tests.support.campaigns import long_result
from tests.support.cluster import rig, shoal
from tests.support.scripted import START, chatter, sighting


@pytest.mark.parametrize("new_every_s", [1200, 86_400])
def test_late_records_reach_it_before_their_tile_has_ended_and_after_a_change_of_its_pace(new_every_s):
    talk, end = chatter(20, START + 1000, START + 1200), START + 1200
    with rig(1, clock=float(START), lanes=2, window_s=30, every_s=30, long_every_s=1200) as cluster:
        cluster.save(talk)
        cluster.close_through(end)
        long_result(cluster, lambda result: result["to"] == end)
        shoal("settings", "--cluster", cluster.directory, "--long-every", new_every_s)
        cluster.save([sighting("late", end - 100, "latecomer")])
        cluster.close_through(end + 60)
        assert long_result(cluster, lambda result: result["messages"] == len(talk) + 1)["to"] == end
