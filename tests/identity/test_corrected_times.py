"""A message that only a wrong clock saw has its true time, if no lag explains that clock's error."""

import pytest

from tests.erasure.test_finding import publish
from tests.identity.test_contract import lines_of, ours, reported
from tests.identity.test_rules import AT, LONG
from tests.support import campaigns
from tests.support.campaigns import long_result
from tests.support.cluster import json_lines, rig, shoal_json, wait_for
from tests.support.events import subscribed
from tests.support.scripted import START, sighting

HOUR = 3_600
FIRST = START + 3 * HOUR


@pytest.mark.parametrize(("error", "left"), [(-40, 0), (40, 40)])
def test_an_early_clocks_error_is_taken_off_and_what_may_be_a_lag_is_not(error, left):
    relay = "slow" if error < 0 else "fast"
    shared = [each for n in range(30) for each in seen_by_all(n, AT - 300 + 20 * n, relay, error)]
    ((ts, _),) = ours(shared + lines_of(reported([(AT, LONG, [relay])], {relay: error})))
    assert ts == pytest.approx(AT + left, abs=2)


def seen_by_all(id, ts, relay, error):
    errors = {"a": 0, "b": 0, relay: error}
    return [sighting(f"all{id}", ts + off, f"user{id}", f"line {id}", relay=name) for name, off in errors.items()]


def chat(error):
    """Two periods that all relays see, and lines of the wrong one's alone. The last is in a period with no other."""
    shared = [each for ts in range(FIRST + 60, FIRST + 1750, 30) for each in seen_by_all(ts, ts, "wrong", error)]
    true = {f"lone{ts}": FIRST + ts for ts in (100, 890, 910, 1500, 1810)}
    return [*shared, *(sighting(id, ts + error, id, "only mine", relay="wrong") for id, ts in true.items())], true


@pytest.mark.parametrize("error", [-40, -2 * HOUR, 2 * HOUR])
def test_every_reader_of_a_cluster_counts_it_once_at_its_true_time(error):
    records, true = chat(error)
    said = {each["id"]: each["ts"] for each in records if each["relay"] == "a"} | true
    start, end = FIRST - 2 * HOUR, FIRST + 3 * HOUR
    expected = {to: sum(to - 900 <= ts < to for ts in said.values()) for to in range(start + 900, end + 1, 900)}

    def counted():
        versions = cluster.when_sealed("GET", "/v1/results?limit=200").json()["versions"]
        newest = {each["to"]: each["version"] for each in sorted(versions, key=lambda each: each["version"])}
        return {to: cluster.when_sealed("GET", f"/v1/results/{version}").json() for to, version in newest.items()}

    with rig(2, clock=start, lanes=2) as cluster:
        assert not cluster.save(records)["rejected"]
        cluster.close_through(end)
        wait_for(
            lambda: dict.fromkeys(expected, 0) | {to: each["messages"] for to, each in counted().items()} == expected,
            "each period to count its own",
        )
        for to in FIRST + 900, FIRST + 1800, FIRST + 2700:
            own = {id: ts for id, ts in said.items() if to - 900 <= ts < to}
            assert {each["id"]: each["ts"] for each in cluster.messages(to - 900, to)} == own
            assert cluster.query(to - 900, to)["messages"] == len(own)
            found = cluster.when_sealed("GET", f"/v1/search?q=mine&from={to - 900}&to={to}").json()
            assert {each["id"]: each["ts"] for each in found["messages"]} == {id: own[id] for id in own.keys() & true}
            assert shoal_json("verify", "--version", counted()[to]["version"], "--cluster", cluster.directory)["ok"]
        assert cluster.query(start, end)["messages"] == len(said)

        cluster.save([sighting("late", FIRST + 920 + error, "late", "only mine", relay="wrong")])
        cluster.close_through(end + 900)
        wait_for(lambda: counted()[FIRST + 1800]["messages"] == expected[FIRST + 1800] + 1, "the late line to count")


def test_a_search_takes_off_a_clocks_error_that_no_refresh_has_measured_yet():
    with rig(1, clock=FIRST, lanes=1) as cluster:
        cluster.save([each for each in chat(-40)[0] if each["ts"] < FIRST + 600])
        cluster.close_through(FIRST + 600)
        found = cluster.when_sealed("GET", f"/v1/search?q=mine&from={FIRST}&to={FIRST + 600}").json()
    assert [each["ts"] for each in found["messages"]] == [FIRST + 100]


def test_a_watch_takes_off_a_clocks_known_error():
    records, true = chat(-40)
    with rig(1, clock=FIRST, lanes=1) as cluster, subscribed(cluster, "watch.matched") as alerts:
        publish(cluster, FIRST, [each for each in records if each["id"] != "lone1810"])
        cluster.request("POST", "/v1/watches", json={"text": "mine", "reason": "reported"})
        cluster.close_through(FIRST + 1650)
        (alert,) = alerts.distinct(1)
    assert [each["ts"] for each in alert["messages"]] == [true["lone1500"]]


@pytest.mark.parametrize("error", [-40, -5 * HOUR])
def test_an_analysis_of_files_loses_no_message_at_its_end(error, tmp_path):
    records, _ = chat(error)
    (path := tmp_path / "chat.jsonl").write_text(json_lines(records))
    for where in "--central", "--nodes=2":
        assert shoal_json("analyze", path, where)["messages"] == len({each["id"] for each in records})


@pytest.mark.parametrize("error", [-40, 2 * HOUR])
def test_a_long_result_counts_it_in_an_hour_with_no_other_record(error):
    shared = [each for ts in range(FIRST + 1860, FIRST + 3400, 30) for each in seen_by_all(ts, ts, "wrong", error)]
    end = FIRST + 4 * HOUR
    with rig(1, clock=FIRST, lanes=2) as cluster:
        cluster.save([*shared, sighting("lone", FIRST + HOUR + 10 + error, "lone", "only mine", relay="wrong")])
        cluster.close_through(end)
        long_result(cluster, lambda each: (each["to"], each["messages"]) == (end, len(shared) // 3 + 1))
        assert shoal_json("verify", "--long", "--cluster", cluster.directory)["ok"]


def test_a_long_group_that_only_a_wrong_clock_saw_has_its_keywords_and_rooms():
    end, drops = campaigns.at(12), [each for hour in range(12) for each in campaigns.drops_in(hour, "alpha")]
    shared = [each for ts in range(START + 50, end - 50, 120) for each in seen_by_all(ts, ts, "wrong", -40)]
    mistimed = [each | {"relay": "wrong", "ts": each["ts"] - 40} for each in drops]
    with rig(1, lanes=2, **campaigns.SETTINGS) as cluster:
        cluster.save([*campaigns.chat(range(12)), *shared, *mistimed])
        cluster.close_through(end)
        (group,) = long_result(cluster, lambda each: each["to"] == end)["groups"]
        assert "alpha-prizes.example/win" in group["keywords"] and group["rooms"]
        assert shoal_json("verify", "--long", "--cluster", cluster.directory)["ok"]
