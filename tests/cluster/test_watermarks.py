"""Coverage says which relays had been delivered, whoever sends them."""

import contextlib
import json
import subprocess
import time

import shoal as library
from tests.cluster.test_backup import restored
from tests.support.cluster import SHOAL, json_lines, rig, shoal, shoal_json, wait_for
from tests.support.irc import network
from tests.support.scripted import END, START, sighting


def states(result):
    return {each["relay"]: (each["state"], each["gaps"]) for each in result["coverage"]["delivery"]}


def vouch(cluster, *watermarks, node="n0"):
    return cluster.call("POST", "/v1/watermarks", {"watermarks": watermarks}, node=node, role="relay")


def test_any_client_can_vouch_and_what_it_said_outlives_the_node_that_it_told():
    with rig(5, clock=START) as cluster:
        cluster.save(sighting(name, START + 5, relay=name) for name in ("whole", "slow", "deaf", "mute"))
        answer = vouch(cluster, {"relay": " whole", "before": "2026-01-01T00:15:00Z"}, node="n3")
        assert (answer.status, answer.json()) == (200, {"window_s": 150})
        vouch(cluster, {"relay": "slow", "before": END - 30}, {"relay": "unborn", "since": END, "before": END + 9})
        vouch(cluster, {"relay": "deaf", "before": START + 10}, node="n1")
        vouch(cluster, {"relay": "deaf", "since": START + 20, "before": END * 1000}, node="n3")
        for wrong in {"before": "soon"}, {"before": 5, "since": 6}, {"before": 5, "snice": 1}, {"before": None}:
            assert vouch(cluster, {"relay": "mute", "before": END}, {"relay": "mute"} | wrong).status == 400
        cluster.kill("n3")
        cluster.close_through(END)
        assert states(cluster.latest()) == {
            "deaf": ("behind", [[START + 10, START + 20]]),
            "mute": ("unknown", []),
            "slow": ("behind", [[END - 30, END]]),
            "whole": ("complete", []),
        }
        assert states(cluster.query(START + 150, START + 300))["deaf"] == ("complete", [])
        shown = shoal("groups", "--cluster", cluster.directory).stdout
        assert "1 complete, 2 behind, 1 unknown" in shown and "slow (30 s) deaf (10 s)" in shown
        coverage = library.Client(cluster.directory).result().coverage
        assert [each.relay for each in coverage.relays_that_are("behind")] == ["deaf", "slow"]

        def slow_in_a_query():
            report = cluster.when_sealed("GET", f"/v1/report?from={START}&to={END}").json()
            return states(report)["slow"][0]

        assert slow_in_a_query() == "behind"
        vouch(cluster, {"relay": "slow", "before": END})
        wait_for(lambda: slow_in_a_query() == "complete", "the same query to say so")


def test_no_relay_is_complete_while_a_window_that_may_hold_its_records_is_missing():
    with rig(5, clock=START, lanes=5) as cluster:
        cluster.save(sighting(f"m{n}", START + 8 * n, f"user{n}") for n in range(100))
        vouch(cluster, {"relay": "r0", "before": END})
        cluster.kill("n3"), cluster.kill("n4")
        cluster.close_through(END)
        for result in cluster.latest(), cluster.query(START, END, allow_missing=True):
            assert result["messages"] < 100 and states(result) == {"r0": ("behind", [[START, END]])}
        cluster.local.start("n3", "n4")
        result = cluster.query(START, END)
        assert (result["messages"], states(result)) == (100, {"r0": ("complete", [])})


def test_files_and_logs_vouch_up_to_their_latest_records_and_a_restart_forgets_nothing(tmp_path):
    def written(relay, *times):
        (tmp_path / relay).write_text(json_lines(sighting(f"{relay}{ts}", ts, relay=relay) for ts in times))
        return tmp_path / relay

    with rig(2, clock=START) as cluster, contextlib.ExitStack() as stack:
        where = "--cluster", cluster.directory
        shoal("send", written("cut", START + 1, START + 600.5), written("over", END + 1, START), *where)
        shoal("send", written("whole", START + 1), "--complete-to", END, *where)
        library.Client(cluster.directory).send(written("python", START + 1), complete_to=END)
        log = written("log", START + 1, END + 2)
        stack.callback(stack.enter_context(subprocess.Popen([*SHOAL, "send", "--follow", log, *where])).terminate)
        wait_for(lambda: sum(node["saved"] for node in cluster.status()["nodes"]) == 8, "the log")
        cluster.close_through(END)
        expected = dict.fromkeys(("log", "over", "python", "whole"), ("complete", []))
        expected["cut"] = "behind", [[START + 600.5, END]]
        wait_for(lambda: states(cluster.query(START, END)) == expected, "the log's watermark")
        stack.close()
        wait_for(lambda: all((cluster.directory / n / "watermarks.json").exists() for n in cluster.names), "the files")
        cluster.kill("n0"), cluster.kill("n1")
        cluster.local.start("n0", "n1")
        assert states(cluster.query(START, END)) == expected


def test_a_restored_cluster_waits_for_a_feed_that_has_not_come_back(tmp_path):
    def say(cluster, log, before, node="n0"):
        said = {"watermarks": [{"relay": "r0", "before": before, "source": log}], "started": time.time()}
        assert cluster.call("POST", "/v1/watermarks", said | {"is_feed": True}, node=node).status == 200

    with rig(1, clock=START) as cluster:
        say(cluster, "docks-1", START + 5), say(cluster, "pier-2", START + 5)
        shoal("backup", "--cluster", cluster.directory, "--out", tmp_path / "backup", "--messages")
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 2) as cluster:
        cluster.save([sighting("1", START + 9)])
        say(cluster, "docks-1", END)
        cluster.close_through(END)
        assert states(cluster.query(START, END)) == {"r0": ("behind", [[START + 5, END]])}
        say(cluster, "pier-2", END, node="n1")
        wait_for(lambda: states(cluster.query(START, END)) == {"r0": ("complete", [])}, "the relay to be complete")


def test_a_stopped_feed_is_awaited_beyond_the_retention_until_an_admin_ends_it():
    def state():
        return states(cluster.query(later, later + 900))["r0"][0]

    def awaited(*flags):
        return [each["source"] for each in shoal_json("feeds", *flags, "--cluster", cluster.directory)]

    later = START + 9000
    with rig(1, clock=START, retain_s=1800) as cluster:
        vouch(cluster, *({"relay": "r0", "before": START + 5, "source": log} for log in ("docks", "pier")))
        vouch(cluster, {"relay": "retired", "before": START + 5, "source": "docks"})
        cluster.close_through(later)
        wait_for(lambda: json.loads(cluster.request("GET", "/v1/expiry"))["kept_from"] > START + 5, "expiry")
        cluster.save([sighting("m", later + 5)])
        vouch(cluster, {"relay": "r0", "before": later + 900, "source": "pier"})
        cluster.close_through(later + 900)
        assert "retired" not in states(cluster.latest(lambda result: result["to"] == later + 900))
        assert (state(), awaited("r0")) == ("behind", ["docks", "pier"])
        assert "no source" in shoal("feeds", "r0", "--end", "dock", "--cluster", cluster.directory, status=1).stderr
        assert (awaited("r0", "--end", "docks"), state(), awaited()) == (["pier"], "complete", ["pier", "docks"])


def test_the_generator_vouches_for_all_that_its_relays_did_not_lose():
    with rig(3, clock=START) as cluster:
        shoal("generate", "--cluster", cluster.directory, "--users", 300, "--relays", 5, "--own-times")
        result = cluster.query(START, END)
        silent = {relay: slot["start"] for slot in result["coverage"]["relays"][::-1] for relay in slot["silent"]}
        behind = {relay: gaps[0][0] for relay, (state, gaps) in states(result).items() if state != "complete"}
        assert len(states(result)) == 5 and len(behind) == 1 and behind.keys() >= silent.keys()


def test_a_listener_vouches_for_a_quiet_server_but_not_for_the_time_that_it_was_cut_off(tmp_path):
    def delivered(start, end):
        return states(cluster.query(start, end)).get("r", ("unknown", []))

    def closed():
        return int(time.time() - 1) // 2 * 2

    with rig(1, window_s=2, every_s=60, horizon_s=60, grace_s=0) as cluster, network(tmp_path) as irc:
        argv = [*SHOAL, "listen", "irc", f"127.0.0.1:{irc.ports['east']}", "--relay", "r", "--rooms", "#a"]
        with contextlib.ExitStack() as stack:
            listener = stack.enter_context(subprocess.Popen([*argv, "--cluster", cluster.directory]))
            stack.callback(listener.kill)
            wholes = []
            for _ in range(2):
                irc.start("east")
                began = time.time()
                wait_for(lambda began=began: closed() > began + 2, "a slot")
                wholes.append(
                    wait_for(lambda: delivered((end := closed()) - 4, end - 2)[0] == "complete" and end, "it")
                )
                irc.stop("east")
                stopped = time.time()
                wholes.append(stopped)
            state, gaps = delivered(wholes[0] - 4, wholes[2] - 2)
            assert state == "behind" and [since <= wholes[1] <= before for since, before in gaps] == [True]


def test_a_first_result_says_that_a_relay_still_holds_records_and_its_reissue_that_it_does_not():
    with rig(1, clock=START) as cluster:
        cluster.save([sighting("1", START + 1, "ann"), sighting("1", START + 1, "ann", relay="mute")])
        vouch(cluster, {"relay": "r0", "before": START + 2})
        cluster.close_through(END)
        first = cluster.latest()
        assert states(first) == {"r0": ("behind", [[START + 2, END]]), "mute": ("unknown", [])}
        cluster.save([sighting("2", START + 2, "bob")])
        vouch(cluster, {"relay": "r0", "before": END})
        cluster.close_through(END + 900)

        def reissue():
            answers = (cluster.call("GET", f"/v1/results/{version}") for version in (2, 3))
            return next((each.json() for each in answers if each.status == 200 and each.json()["to"] == END), None)

        again = wait_for(reissue, "the reissue")
        assert (first["messages"], again["messages"], states(again)["r0"]) == (1, 2, ("complete", []))
