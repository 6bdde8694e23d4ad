"""A relay whose clock is hours off, on a running cluster."""

import pytest

from tests.identity.test_on_cluster import rename
from tests.support.cluster import rig, shoal_json, wait_for
from tests.support.scripted import START, bot_names, bots, chatter, member_lists, sighting
from tests.support.shift import read

NOON = START + 6 * 3600


def newest(cluster):
    """Each range's newest version, by its start."""
    versions = read(cluster, "/v1/results")["versions"]
    ordered = sorted(each["version"] for each in versions)
    return {each["from"]: each for each in (read(cluster, f"/v1/results/{version}") for version in ordered)}


@pytest.mark.parametrize(
    ("error", "arrives"),
    [(-5 * 3600, "with the others"), (-4 * 3600 - 417, "afterwards"), (-3600, "first"), (2 * 3600, "with the others")],
)
def test_each_message_counts_once_and_the_relay_is_named(error, arrives):
    talk, there = [*chatter(200, NOON, NOON + 900), *bots(1, NOON)], (NOON + error) // 900 * 900
    right = [each | {"relay": relay} for each in talk for relay in ("a", "b")]
    wrong = [each | {"relay": "zone", "ts": each["ts"] + error} for each in talk]
    wrong.append(sighting("only", NOON + error + 1, "hermit", relay="zone"))
    others = [each | {"user": f"other-{each['user']}"} for each in [*chatter(100, there, there + 900), *bots(1, there)]]

    with rig(3, clock=float(START)) as cluster:
        cluster.save(others + wrong * (arrives == "first"))
        cluster.close_through(NOON)
        cluster.save(right + wrong * (arrives == "with the others"))
        if arrives == "afterwards":
            cluster.close_through(NOON + 900)
            cluster.latest(lambda result: result["to"] == NOON + 900)
            cluster.save(wrong)
        cluster.close_through(NOON + 1800 if error < 0 else there + 900)

        def settled():
            results = newest(cluster)
            is_named = there in results and results[there]["coverage"]["wrong_clocks"] == {"zone": [error]}
            return is_named and sum(each["messages"] for each in results.values()) == len(talk + others) + 1 and results

        results = wait_for(settled, "each message to count once")
        assert (results[NOON]["messages"], member_lists(results[NOON])) == (len(talk) + 1, [bot_names(0)])
        assert member_lists(results[there]) == [[f"other-{name}" for name in bot_names(0)]]
        assert f"relay zone is {abs(error):,} s" in read(cluster, "/v1/status")["summary"]

        version, group = results[there]["version"], results[there]["groups"][0]["id"]
        assert shoal_json("verify", "--cluster", cluster.directory, "--version", version)["ok"]
        assert read(cluster, "/v1/evidence", version=version, group=group)["messages"] == 90
        assert cluster.query(there, there + 900)["messages"] == len(cluster.messages(there, there + 900))
        assert cluster.query(there, there + 900)["messages"] == len(others)


def test_a_query_finds_the_right_copies_in_open_windows():
    error = -5 * 3600

    def sighted(talk):
        errors = {"a": 0, "b": 0, "zone": error}
        return [each | {"relay": relay, "ts": each["ts"] + errors[relay]} for each in talk for relay in errors]

    with rig(3, clock=float(START)) as cluster:
        cluster.close_through(NOON)
        cluster.save(sighted(chatter(50, NOON, NOON + 900)))
        cluster.close_through(NOON + 900)
        wait_for(lambda: "relay zone" in read(cluster, "/v1/status")["summary"], "the relay to be named")
        cluster.save(sighted(sighting(f"new{n}", NOON + 901 + n) for n in range(20)))
        assert cluster.query(NOON + error, NOON + error + 1800)["messages"] == 0
        assert cluster.messages(NOON + error, NOON + error + 1800) == []


def test_its_renames_apply_in_no_range_before_their_time():
    """Bots speak hours after the relay's times for their renames. At noon, strangers take their names."""
    error, between = -5 * 3600, NOON - 2 * 3600

    def sighted(records):
        errors = {"a": 0, "b": 0, "zone": error}
        return [each | {"relay": relay, "ts": each["ts"] + errors[relay]} for each in records for relay in errors]

    renames = [each for bot in bot_names(0) for each in rename(NOON + 40, bot, f"new-{bot}")]
    renames += [each for bot in bot_names(0) for each in rename(NOON + 50, f"stranger-{bot}", bot)]
    with rig(3, clock=float(START)) as cluster:
        cluster.save([*chatter(100, between, between + 900), *bots(1, between)])
        cluster.close_through(NOON)
        cluster.latest(lambda result: result["from"] == between)
        cluster.save(sighted([*chatter(50, NOON, NOON + 900), *renames]))
        cluster.close_through(NOON + 900)
        wait_for(lambda: "relay zone" in read(cluster, "/v1/status")["summary"], "the relay to be named")

        answer = cluster.query(between, between + 900)
        assert member_lists(answer) == [bot_names(0)]
        assert set(bot_names(0)) < {each["user"] for each in cluster.messages(between, between + 900)}
        asked = {"from": between, "to": between + 900, "group": answer["groups"][0]["id"]}
        assert read(cluster, "/v1/evidence", **asked)["messages"] == 90


def test_a_quiet_relay_is_outvoted_though_no_range_holds_two_of_its_messages():
    times, errors = [NOON + 400 + 2700 * n for n in range(3)], {"a": 0, "b": 0, "zone": -5 * 3600}
    with rig(3, clock=float(START)) as cluster:
        for number, ts in enumerate(times):
            cluster.close_through(ts - 400)
            cluster.save(sighting(number, ts + error, relay=relay) for relay, error in errors.items())
            cluster.close_through(ts + 500)
            wait_for(lambda ts=ts: ts - 400 + errors["zone"] in newest(cluster), "the wrong copy's range")

        def counting():
            return {start: each["messages"] for start, each in newest(cluster).items() if each["messages"]}

        wait_for(lambda: counting() == {ts - 400: 1 for ts in times}, "each message to count once")
