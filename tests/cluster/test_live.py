"""A cluster on the wall clock, with nobody driving it."""

import itertools
import time

from tests.support.cluster import rig, wait_for
from tests.support.scripted import sighting

WINDOW_S = 2


def test_a_live_cluster_publishes_version_after_version():
    with rig(4, window_s=WINDOW_S, every_s=WINDOW_S, horizon_s=3 * WINDOW_S, grace_s=1) as cluster:
        ids, seen = itertools.count(), []
        cluster.save([sighting("last words", time.time(), relay="quiet")])
        silent_from = time.time() + 2 * WINDOW_S

        def talk_and_read():
            cluster.save([sighting(next(ids), time.time(), f"user{user}", relay="busy") for user in range(30)])
            answer = cluster.call("GET", "/v1/results/latest", node=cluster.names[len(seen) % 4])
            if answer.status == 200:
                seen.append(answer.json())
            return len({result["to"] for result in seen if result["from"] >= silent_from and result["messages"]}) >= 3

        wait_for(talk_and_read, "three results after the relay fell silent")
        order = [(result["to"], result["version"]) for result in seen]
        assert order == sorted(order)

        coverage = seen[-1]["coverage"]
        assert all("quiet" in slot["silent"] and "quiet" not in slot["heard"] for slot in coverage["relays"])
        assert any(slot["heard"] == ["busy"] for slot in coverage["relays"])
        for lane in range(12):
            assert len({window["owner"] for window in coverage["windows"] if window["lane"] == lane}) == 3

        now = int(time.time()) // WINDOW_S * WINDOW_S
        answer = cluster.call("POST", "/v1/queries", {"from": now - WINDOW_S, "to": now + 100 * WINDOW_S})
        assert answer.status == 409 and "Retry-After" in answer.headers
        untimely = [sighting("ahead", time.time() + 600), sighting("behind", time.time() - 90_000)]
        answer = cluster.call("POST", "/v1/records", untimely)
        assert (answer.status, answer.json()["saved"], len(answer.json()["rejected"])) == (422, 0, 2)
        assert cluster.call("POST", "/v1/clock", {"now": now + 900}).status in (400, 409)
