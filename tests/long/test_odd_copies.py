"""A long result counts as a query does, where copies are unusual."""

import pytest

from tests.identity.test_far_clocks import NOON
from tests.identity.test_on_cluster import rename
from tests.identity.test_people import LONG
from tests.identity.test_twin_searches import TALK, say, send_again
from tests.search.test_equals_scan import ask
from tests.support.campaigns import long_result
from tests.support.cluster import rig, shoal
from tests.support.scripted import sighting


def counts_to(cluster, end):
    cluster.close_through(end)
    answers = long_result(cluster, lambda result: result["to"] == end), cluster.query(NOON, end)
    shoal("verify", "--long", "--cluster", cluster.directory)
    return {(each["messages"], each["users"]) for each in answers}


def test_far_copies_count_once_in_the_hour_in_which_the_horizon_is_shortened():
    with rig(1, clock=float(NOON), horizon_s=7200) as cluster:
        say(cluster, NOON + 3600)
        send_again(cluster, NOON + 3600)
        shoal("settings", "--cluster", cluster.directory, "--horizon", 900)
        assert counts_to(cluster, NOON + 7200) == {(len(TALK), 6)}


@pytest.mark.parametrize("lag_s", [1, 40])
def test_a_person_stays_one_if_only_a_lagging_relay_has_a_whole_text_and_their_later_name(lag_s):
    with rig(1, clock=float(NOON)) as cluster:
        for n in range(20):
            old, new, ts = f"old{n}", f"new{n}", NOON + 1000 + n
            seen = [("first", ts - 500, old, "hi"), ("middle", ts, old, LONG[:19]), ("last", ts + 500, new, "bye")]
            lines = [sighting(*each, relay=relay) for each in (*seen, ("on", ts + 3600, new, "so")) for relay in "abc"]
            lines += (each | {"relay": "a"} for each in rename(ts + lag_s / 2, old, new))
            cluster.save([*lines, sighting("middle", ts + lag_s, new, LONG, relay="lags")])
        assert counts_to(cluster, NOON + 3600) == {(60, 20)}
        assert counts_to(cluster, NOON + 7200) == {(80, 20)}
        listed, found = cluster.messages(NOON, NOON + 7200), ask(cluster, "search", **{"from": NOON})["messages"]
        assert {(len(some), len({each["user"] for each in some})) for some in (listed, found)} == {(80, 20)}
        assert ask(cluster, "account", name="new0")["messages"] == 4
