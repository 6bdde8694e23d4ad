"""Versions expire although some numbers among them have no pointer."""

import os

from msgspec.structs import replace

from shoal.refresh.archive.head import VersionNumbers
from tests.support.cluster import call, rig, shoal, up, wait_for
from tests.support.scripted import START, bots, chatter, sighting
from tests.support.shift import read
from tests.support.traces import files_with

RETAIN_S = 1800
KEPT_S = 7 * RETAIN_S


def test_quick_results_and_their_long_results_expire_and_leave_no_name():
    with rig(3, lanes=3, clock=START, window_s=90, every_s=90, retain_s=RETAIN_S) as cluster:
        cluster.save([*chatter(100), *bots(1)])
        for end in range(START + 900, START + KEPT_S + 3 * 3600, 900):
            cluster.close_through(end)
            result = cluster.latest(lambda result, end=end: result["to"] == end)
            assert bool(result["groups"]) == (end == START + 900)
            cluster.save([sighting(f"m{end}", end + 890)])
            if end == START + 3600:
                wait_for(lambda: read(cluster, "/v1/results", long="true")["versions"], "a long result")
            if end == START + 7200:
                wait_for(lambda: read(cluster, "/v1/results")["versions"][-1]["version"] > 1, "the dropping")

        def ends(**series):
            return [each["to"] for each in read(cluster, "/v1/results", **series)["versions"]]

        wait_for(lambda: min(ends()) >= end - KEPT_S, "the periods' versions to expire")
        # The first may expire before the replay has paused for long enough to make the next.
        wait_for(lambda: min(ends(long="true"), default=0) > START + 3600, "only later long results")
        wait_for(lambda: not read(cluster, "/v1/queue")["groups"], "the group to leave the queue")
        wait_for(lambda: not files_with(cluster.directory, "bot0x3"), "the name to leave every file")


def test_long_results_expire_after_a_restore_from_a_time_when_none_was_left(tmp_path):
    def hour_passes(url, token, hour):
        def post(path, body):
            wait_for(lambda: call(url, "POST", path, token=token, body=body).status == 200, path)

        end = START + 3600 * hour
        post("/v1/clock", {"now": end - 60})
        post("/v1/records", sighting(f"m{end}", end - 50))
        post("/v1/clock", {"now": end + 3})
        wait_for(lambda: call(url, "GET", "/v1/results/latest", token=token).json().get("to") == end, "a result")
        return end

    def long_ends(url, token):
        return [each["to"] for each in call(url, "GET", "/v1/results?long=true", token=token).json()["versions"]]

    with rig(3, lanes=3, clock=START, retain_s=RETAIN_S) as cluster:
        old = cluster.url("n0"), cluster.local.tokens["admin"]
        hour_passes(*old, 1)
        wait_for(lambda: long_ends(*old), "a long result")
        shoal("settings", "--long-every", 0, "--cluster", cluster.directory)
        for hour in range(2, 7):
            hour_passes(*old, hour)
        wait_for(lambda: not long_ends(*old), "it to expire")
        shoal("backup", "--cluster", cluster.directory, "--out", tmp_path / "backup", "--messages")

    shoal("restore", tmp_path / "backup", "--dir", tmp_path / "site", "--nodes", 3)
    with up(tmp_path / "site") as (_, manifest):
        new = manifest["nodes"][0]["url"], manifest["token"]
        shoal("settings", "--long-every", 3600, "--cluster", tmp_path / "site")
        first = hour_passes(*new, 7)
        wait_for(lambda: first in long_ends(*new), "a long result")
        for hour in range(8, 14):
            hour_passes(*new, hour)
        wait_for(lambda: first not in long_ends(*new), "it to expire")


def test_status_fails_if_expiry_has_stopped(tmp_path, monkeypatch):
    stuck = "from shoal.refresh.lead import retention; retention.to_keep = lambda head, page: (0, [])"
    (tmp_path / "sitecustomize.py").write_text(stuck)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with rig(1, clock=START, retain_s=RETAIN_S) as cluster:
        for end in (START + 900, *range(START + 2 * KEPT_S, START + 3 * KEPT_S, 900)):
            cluster.close_through(end - 900)
            cluster.save([sighting(f"m{end}", end - 890)])
            cluster.close_through(end)
            cluster.latest(lambda result, end=end: result["to"] == end)
        troubles = {each["cause"]: each["text"] for each in cluster.status()["troubles"]}
        assert "messages and results" in troubles.get("expiry_overdue", "")


def test_a_second_restore_still_skips_the_numbers_among_which_the_oldest_lies():
    once = replace(VersionNumbers(version=3, oldest=4).skipping_to(100), version=101)
    assert replace(once.skipping_to(200), version=201).versions == [101, 201]
