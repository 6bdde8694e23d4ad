"""Whatever the relays do, each message is in one range, at its time and under its person."""

import pytest

from tests.identity.network import PERIOD_S, PERIODS, drawn
from tests.identity.test_far_clocks import NOON, newest
from tests.support.cluster import json_lines, rig, shoal_json, wait_for
from tests.support.scripted import START

STARTS = range(NOON, NOON + PERIODS * PERIOD_S, PERIOD_S)


@pytest.mark.parametrize(("seed", "is_far"), [(5, False), (6, True)])
def test_versions_queries_listings_and_a_central_run_agree_with_the_truth(seed, is_far):
    chat, end = drawn(seed, NOON, is_far), STARTS.stop
    with rig(3, clock=float(START)) as cluster:
        cluster.close_through(NOON)
        for start in range(NOON, end + 2 * PERIOD_S, PERIOD_S):
            if due := [record for at, record in chat.reports if start <= at < start + PERIOD_S]:
                cluster.save(due)
                cluster.close_through(start + PERIOD_S)
                cluster.latest(lambda result, start=start: result["from"] >= start)

        def settled():
            versions = newest(cluster)
            counts = {start: (each["messages"], each["users"]) for start, each in versions.items() if each["messages"]}
            named = {relay for each in versions.values() for relay in each["coverage"]["wrong_clocks"]}
            return (counts, named) == (wanted, set(chat.wrong)) and versions

        wanted = {start: chat.counts(start, start + PERIOD_S) for start in STARTS}
        versions = wait_for(settled, f"the newest versions to count {wanted}, and to name {list(chat.wrong)}")
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", versions[STARTS[1]]["version"])["ok"]
        for first, last in [*((start, start + PERIOD_S) for start in STARTS), (NOON, NOON + 1234), (NOON + 1234, end)]:
            chat.check(first, last, [(m["id"], m["text"], m["ts"], m["user"]) for m in cluster.messages(first, last)])
            answer = cluster.query(first, last)
            assert (answer["messages"], answer["users"]) == chat.counts(first, last)
    central = shoal_json("analyze", "-", "--central", stdin=json_lines(record for _, record in chat.reports))
    assert (central["messages"], central["users"]) == chat.counts(NOON, end)
