"""`shoal generate` as a user runs it."""

import json
import signal
import subprocess

import pytest

from shoal.traffic.scenario import DEFAULT_START as START
from tests.support.cluster import SHOAL, rig, shoal, wait_for
from tests.support.traffic import count_people, read

NETWORK = ["--users", "600", "--relays", "5", "--seed", "2", "--outages", "heavy"]


def truth_of(folder, start, end):
    shoal("generate", *NETWORK, "--truth", folder / "only.json", "--start", start, "--seconds", end - start)
    return json.loads((folder / "only.json").read_bytes())


def test_files_truth_and_one_relay_alone(tmp_path):
    shoal("generate", *NETWORK, "--out", tmp_path / "all")
    shoal("generate", *NETWORK, "--out", tmp_path / "one", "--relay", 3)
    truth = json.loads((tmp_path / "all/truth.json").read_bytes())
    assert truth == truth_of(tmp_path, START, START + 900)
    assert truth["unique_messages"] == len(count_people(read(tmp_path / "all")))
    assert {"name", "kind", "difficulty", "members"} <= set(truth["groups"][0])
    assert sorted(path.name for path in (tmp_path / "one").iterdir()) == ["relay-003.jsonl", "truth.json"]
    assert (tmp_path / "one/relay-003.jsonl").read_bytes() == (tmp_path / "all/relay-003.jsonl").read_bytes()
    assert "larger network" in shoal("generate", "--relays", 2, "--out", tmp_path / "all", status=1).stderr


def test_the_presets_event_begins_with_the_traffic_unless_it_is_given_a_time(tmp_path):
    def raiders(*flags):
        shoal("generate", *NETWORK, "--preset", "live-event", "--truth", tmp_path / "t.json", *flags)
        groups = json.loads((tmp_path / "t.json").read_bytes())["groups"]
        return [len(group["members"]) for group in groups if group["name"] == "event-raid-0"]

    assert raiders("--start", START + 9000) == [30]
    assert raiders("--event", START + 500, "--event-seconds", 120, "--raiders", 70) == [70]
    assert raiders("--event", START + 900) == []


@pytest.mark.parametrize(
    ("flags", "reason"),
    [
        ("--users 50 --groups 20", "only 50"),
        ("--relay 19-20", "0 to 19"),
        ("--raiders 50", "need --event"),
        ("--preset live-event --users 1000 --raiders 999", "are in no group"),
        ("--preset live-event --users 1000 --event-seconds 59", "at least 60 s"),
        ("--kinds lockstep,nonsense", "kinds must be among"),
        ("--messages nan", "messages must be"),
        ("--seed -1", "at least 0"),
        ("--start 4294967000", "epoch seconds"),
        ("--backfill 10", "need --cluster"),
    ],
)
def test_bad_flags_are_explained_and_nothing_is_written(tmp_path, flags, reason):
    assert reason in shoal("generate", "--out", tmp_path / "out", *flags.split(), status=1).stderr
    assert not (tmp_path / "out").exists()


def test_a_replay_moves_the_clock_and_the_cluster_counts_what_the_truth_says(tmp_path):
    with rig(3, clock=START) as cluster:
        shoal("generate", *NETWORK, "--cluster", cluster.directory, "--report", tmp_path / "report.json")
        result, truth = cluster.query(START, START + 900), truth_of(tmp_path, START, START + 900)
    assert (result["messages"], result["users"]) == (truth["unique_messages"], truth["users"])
    assert any(slot["silent"] for slot in result["coverage"]["relays"])
    report = json.loads((tmp_path / "report.json").read_bytes())
    assert report["complete"] and report["late"] > 0 and report["rejected"] == 0


def test_a_live_feed_outlasts_a_dead_node_and_a_signal_ends_it_with_everything_saved(tmp_path):
    path = tmp_path / "report.json"

    def report():
        return json.loads(path.read_bytes()) if path.exists() else {"end": 0}

    def has_caught_up(until):
        """All that was due by then has its answer, and nothing is a window behind. Some lines are always under way."""
        seconds = report()["seconds"].items()
        return any(0 < it["behind_s"] < 3 and int(second) - it["behind_s"] > until for second, it in seconds)

    with rig(4, window_s=3, every_s=6, horizon_s=6) as cluster:
        cluster.status()
        argv = [*SHOAL, "generate", *NETWORK, "--cluster", cluster.directory, "--backfill", "30", "--report", path]
        with subprocess.Popen(argv) as feed:
            try:
                made = wait_for(lambda: report().get("sent") and report()["end"], "the first acknowledgements")
                cluster.kill("n1")
                wait_for(lambda: has_caught_up(made + 6), "the feed to catch up")
            finally:
                feed.send_signal(signal.SIGTERM)
        assert feed.returncode == 0 and report()["complete"]
        start, end = -(-report()["start"] // 3) * 3, report()["end"] // 3 * 3
        expected = truth_of(tmp_path, start, end)["unique_messages"]
        wait_for(lambda: len(cluster.messages(start, end)) == expected, "the last late records to be sealed")
