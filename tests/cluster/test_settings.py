"""The retention, period and horizon change on real nodes, and everything works on both sides of a change."""

import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.cluster.test_backup import restored
from tests.support.cluster import rig, shoal, shoal_json, up, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting


def timing(settings):
    return settings["every_s"], settings["horizon_s"], settings["retain_s"]


def newest_results(cluster):
    """By range, oldest first."""
    answers = (cluster.when_sealed("GET", f"/v1/results/{version}") for version in itertools.count(1))
    results = [answer.json() for answer in itertools.takewhile(lambda answer: answer.status == 200, answers)]
    return dict(sorted({(each["from"], each["to"]): each for each in results}.items(), key=lambda item: item[0][1]))


def test_every_acknowledged_message_is_counted_while_the_settings_change_under_load():
    saved, seen, done = [], [], threading.Event()

    def send():
        for turn in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            now = time.time()
            batch = [sighting(f"{turn}-{n}", now - 3 * (n == 0), f"u{turn % 9}-{n}", f"w{turn}x{n}") for n in range(50)]
            assert cluster.save(batch)["saved"] == len(batch)
            saved.extend(each["ts"] for each in batch)
            if (answer := cluster.call("GET", "/v1/results/latest", node=f"n{turn % 2}")).status == 200:
                seen.append((answer.json()["to"], answer.json()["version"]))
            time.sleep(0.05)

    def change(*flags):
        after = shoal_json("settings", *flags, "--cluster", cluster.directory)["applies_after"]
        cluster.latest(lambda result: result["to"] > after)
        return after

    with rig(4, lanes=4, window_s=2, every_s=4, horizon_s=4, retain_s=600, grace_s=0.5) as cluster:
        with ThreadPoolExecutor(1) as thread:
            sending = thread.submit(send)
            try:
                cluster.latest(lambda result: result["messages"])
                longer = change("--every", 6, "--horizon", 12, "--retain", 1200)
                cluster.kill("n3")
                shorter = change("--horizon", 2, "--retain", 300)
                cluster.local.start("n3")
            finally:
                done.set()
            sending.result()
        cluster.latest(lambda result: result["to"] > max(saved))

        def whole():
            results = newest_results(cluster)
            counts = {(start, end): sum(start <= ts < end for ts in saved) for start, end in results}
            return counts == {span: result["messages"] for span, result in results.items()} and results

        results = wait_for(whole, "every range to count its messages")
        for start, end in results:
            every_s, horizon_s = (4, 4) if end <= longer else (6, 12) if end <= shorter else (2, 2)
            assert (end % every_s, end - start) == (0, horizon_s)
        assert all(any(start <= ts < end for start, end in results) for ts in set(saved))
        assert len(seen) > 20 and seen == sorted(seen)
        for last in (longer, shorter, max(saved) + 2):
            version = [result["version"] for (_, end), result in results.items() if end <= last][-1]
            assert shoal_json("verify", "--version", version, "--cluster", cluster.directory)["ok"]


def test_earlier_ranges_keep_their_settings_also_after_a_restore(tmp_path):
    """Both aliases have 1,800 s to live when they are given. Only the later one is alive when that becomes longer."""
    change_at, last = END + 900, END + 2700
    aliases = [{"ts": ts, "user": name, "same_as": "owner"} for ts, name in ((START - 50, "old"), (START + 50, "new"))]
    spoken = [sighting(name, change_at + 100, name, f"I am {name}") for name in ("old", "new")]
    with rig(3, clock=START, retain_s=1800) as cluster:
        where = "--cluster", cluster.directory
        cluster.save([*aliases, *chatter(100), *bots(1)])
        cluster.close_through(END)
        first = cluster.latest(lambda result: result["to"] == END)

        shown = shoal_json("settings", "--every", 1800, "--retain", 7200, *where)
        assert (timing(shown), shown["applies_after"]) == ((1800, 1800, 7200), change_at)
        assert shown == shoal_json("settings", *where) == cluster.call("GET", "/v1/settings", role="analyst").json()
        assert "7,200" in shoal("settings", *where).stdout
        assert "multiple of the window (150 s)" in shoal("settings", "--every", 100, *where, status=1).stderr
        assert cluster.call("PATCH", "/v1/settings", {"window_s": 5}).status == 400
        events = [each for each in cluster.call("GET", "/v1/audit").json() if each["call"] == "PATCH /v1/settings"]
        assert (events[0]["action"], json.loads(events[0]["detail"])) == ("change", {"every_s": 1800, "retain_s": 7200})

        cluster.close_through(change_at + 150)
        assert cluster.save([*spoken, sighting("late", START + 5), sighting("gone", START - 5)])["saved"] == 3
        cluster.close_through(last)
        cluster.latest(lambda result: result["to"] == last)
        again = wait_for(lambda: (r := newest_results(cluster)[START, END])["version"] > 1 and r, "the reissue")
        assert (again["messages"], again["coverage"]["copies_from"]) == (first["messages"] + 1, START - 900)
        assert member_lists(again) == [bot_names(0)]
        assert newest_results(cluster)[change_at, change_at + 1800]["coverage"]["copies_from"] == START
        assert cluster.call("POST", "/v1/queries", {"from": START - 150, "to": END}).status == 410
        shoal("backup", "--out", tmp_path / "backup", "--messages", *where)

    with restored(tmp_path / "backup", tmp_path / "restored") as cluster:
        where = "--cluster", cluster.directory
        assert shoal_json("settings", *where)["earlier_timings"] == shown["earlier_timings"]
        assert cluster.query(START, END)["signature"] == again["signature"]
        assert all(shoal_json("verify", "--version", version, *where)["ok"] for version in (1, again["version"]))
        evidence = cluster.call("GET", f"/v1/evidence?group={first['groups'][0]['id']}&version=1").json()
        assert [member["with_keywords"] for member in evidence["members"]] == [6] * 15
        assert sorted(each["user"] for each in cluster.messages(change_at, change_at + 150)) == ["old", "owner"]

        after = shoal_json("settings", "--retain", 1800, *where)["applies_after"]
        cluster.close_through(after + 1800)
        assert cluster.call("POST", "/v1/queries", {"from": change_at, "to": change_at + 150}).status == 410


def test_a_folder_resumes_with_the_settings_in_its_ledger(tmp_path):
    folder, flags = tmp_path / "cluster", ("--nodes", 3, "--clock", START)
    with up(folder, *flags, "--retain", 3600):
        shoal("settings", "--retain", 7200, "--cluster", folder)
    assert "shoal settings --retain 1800" in shoal("up", "--dir", folder, "--retain", 1800, status=1).stderr
    for retain_s in (3600, 7200):
        with up(folder, *flags, "--retain", retain_s):
            assert timing(shoal_json("status", "--cluster", folder)["settings"]) == (900, 900, 7200)
