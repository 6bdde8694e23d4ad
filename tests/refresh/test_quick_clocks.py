"""Wrong clocks, with quick results."""

from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, sighting


def test_an_interim_version_measures_a_clock_that_is_slow_by_over_a_period():
    with rig(1, clock=float(START), window_s=30, every_s=30, horizon_s=900) as cluster:

        def published(end):
            cluster.close_through(end)
            wait_for(lambda: cluster.call("GET", "/v1/results/latest").json().get("to") == end, "a version")
            return cluster.call("GET", "/v1/results/latest").json()

        cluster.save([sighting("first", START + 1)])
        published(START + 120)
        said = [sighting(str(n), START + 125 + n, f"user{n}", f"word{n} and the rest of it") for n in range(20)]
        cluster.save(each | {"relay": relay} for each in said for relay in "abc")
        cluster.save(each | {"relay": "slow", "ts": each["ts"] - 90, "text": each["text"][:-4]} for each in said)
        result = published(START + 150)
        assert result["interim"]
        assert (result["messages"], result["coverage"]["wrong_clocks"]) == (21, {"slow": [-90]})
