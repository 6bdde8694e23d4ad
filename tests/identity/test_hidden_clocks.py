"""Wrong clocks that no range shows at first sight."""

import pytest

import shoal
from tests.identity.test_far_clocks import NOON, newest
from tests.support.cluster import rig, wait_for
from tests.support.scripted import START, sighting
from tests.support.shift import read


def test_a_relay_that_knows_everybody_by_another_name_is_outvoted():
    lines = [{"user": "guest", "same_as": "ann", "ts": START}]
    for n in range(20):
        said = sighting(f"m{n}", START + 100 + n, "ann", f"line {n}")
        lines += [said | {"relay": relay} for relay in "abc"]
        lines.append(said | {"relay": "bridge", "user": "guest", "ts": said["ts"] - 30})
    assert shoal.analyze(lines).coverage.wrong_clocks == {"bridge": [-30]}


@pytest.mark.parametrize(("theirs", "others"), [("guest", "user"), ("user", "guest")])
def test_so_is_one_that_is_hours_off(theirs, others):
    error = -3 * 3600
    talk = [sighting(f"m{n}", NOON + 100 + n, f"{others}{n}", f"line {n}") for n in range(20)]
    with rig(3, clock=float(NOON), lanes=12) as cluster:
        cluster.save({"user": f"guest{n}", "same_as": f"user{n}", "ts": START} for n in range(20))
        cluster.save(each | {"relay": relay} for each in talk for relay in "abc")
        cluster.save(
            each | {"relay": "bridge", "user": f"{theirs}{n}", "ts": each["ts"] + error} for n, each in enumerate(talk)
        )
        cluster.close_through(NOON + 900)
        wait_for(lambda: "relay bridge" in read(cluster, "/v1/status")["summary"], "the relay to be named")
        assert {start: each["messages"] for start, each in newest(cluster).items() if each["messages"]} == {NOON: 20}


def test_a_query_allows_for_a_far_clock_that_returns_from_a_silence():
    def sighted(start):
        talk = [sighting(f"m{start}-{n}", start + 10 + n) for n in range(20)]
        errors = {"a": 0, "b": 0, "zone": -3600}
        return [each | {"relay": relay, "ts": each["ts"] + errors[relay]} for each in talk for relay in errors]

    back = NOON + 3600
    with rig(1, clock=float(NOON)) as cluster:
        cluster.save(sighted(NOON))
        cluster.close_through(NOON + 900)
        wait_for(lambda: "relay zone" in read(cluster, "/v1/status")["summary"], "the relay to be named")
        cluster.close_through(back)
        cluster.latest(lambda result: result["to"] == back)
        cluster.save(sighted(back))
        cluster.close_through(back + 150)
        assert "zone" in cluster.query(back, back + 150)["coverage"]["wrong_clocks"]
