"""Late records do not expire uncounted because another window of their range is lost."""

from tests.identity.test_far_clocks import NOON, newest
from tests.search.test_equals_scan import wait_for_review
from tests.support.cluster import rig, wait_for
from tests.support.scripted import sighting


def test_they_are_kept_until_that_window_is_back_and_are_then_counted():
    def go_on(end):
        cluster.save([sighting(f"at {end}", end - 1)])
        cluster.close_through(end)
        wait_for_review(cluster, end)

    def restart_with(path, place):
        cluster.kill("n0")
        path.rename(place)
        cluster.local.start("n0")

    with rig(1, clock=float(NOON), lanes=1, retain_s=3600) as cluster:
        go_on(NOON + 900)
        (path,) = cluster.directory.rglob("messages-*")
        restart_with(path, aside := cluster.directory / "aside")
        cluster.save([sighting("late", NOON + 1)])
        for seconds in 1800, 6300, 7200, 11_700, 12_600, 13_500:
            go_on(NOON + seconds)
        assert cluster.call("GET", "/v1/expiry").json()["kept_from"] <= NOON
        restart_with(aside, path)
        go_on(NOON + 14_400)
        wait_for(lambda: newest(cluster)[NOON]["messages"] == 2, "the late record to count")
