"""Long results on real clusters: what they count, and that faults and changes leave them equal to a central run."""

import json
import os

import pytest

import shoal as api
from shoal.refresh.long.hour import CountedHour
from shoal.windows.derived import read_sections
from shoal.windows.seal.seals import MOST_SMALL_RECORDS
from tests.support.campaigns import HOUR, SETTINGS, at, chat, crew_of, drops_in, long_result, play
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import START, member_lists, sighting
from tests.support.traces import files_with

FIRST = 100_000_000_001
SEARCHES_TWO_HOURS = """
from shoal.refresh.long import seat
def search(summaries, start, end, *more, usual=seat.long_pass):
    return bytearray(1 << 60) if end - start > 7200 else usual(summaries, start, end, *more)
seat.long_pass = search
"""


def verified(cluster, *flags):
    report = shoal_json("verify", "--long", *flags, "--cluster", cluster.directory)
    assert report["ok"]
    return report


def summaries_on_disk(cluster):
    return sorted(cluster.directory.rglob("hour1-*"))


def renames():
    """One member takes a new name each hour. Another gives up their name, and a bystander takes it."""
    hopper = [{"ts": at(hour) + 1, "user": f"hop{hour}", "same_as": f"hop{hour - 1}"} for hour in range(1, 12)]
    drops = [each for hour in range(0, 12, 3) for each in drops_in(hour, "alpha", [f"hop{hour}"])]
    freeing = {"ts": at(10) + 5, "user": "alpha00", "same_as": "alpha00"}
    return [*hopper, *drops, freeing, sighting("newcomer", at(11), "alpha00", "is this name free")]


@pytest.mark.parametrize(("nodes", "parts"), [(3, 1), (2, 3)])
def test_a_cluster_finds_what_one_machine_finds_in_the_raw_records(nodes, parts, tmp_path, monkeypatch):
    with_room(tmp_path, monkeypatch, f"parts_for = lambda *_: {parts}")
    records = [*chat(range(12), "alpha", "beta"), *renames()]
    with rig(nodes, **SETTINGS) as cluster:
        assert cluster.call("GET", "/v1/results/long").status == 404
        earlier = play(cluster, range(9), "alpha", "beta", more=renames())
        result = play(cluster, range(9, 12), "alpha", "beta", more=renames())

        former = "alpha00 (until 2026-01-01T10:00:05Z)"
        assert member_lists(result) == [[former, *crew_of("alpha")[1:], "hop0"], crew_of("beta")]
        assert result["other_names"] == {former: ["alpha00"], "hop0": ["hop3", "hop6", "hop9"]}
        assert {"alpha-prizes.example/win", "beta-prizes.example/win"} <= {
            word for group in result["groups"] for word in group["keywords"]
        }
        whole = cluster.query(START, at(12), coverage="short")
        assert result["messages"] == whole["messages"] == sum("text" in each for each in records)
        assert (result["from"], result["users"]) == (START, whole["users"])
        assert result["coverage"]["short"]["relays"] == whole["coverage"]["short"]["relays"]
        (run,), (its_run,) = (each["coverage"]["short"]["runs"] for each in (result, whole))
        assert run | {"digest": ""} == its_run | {"digest": ""}

        assert FIRST <= earlier["version"] < result["version"]
        assert result["long"]["counted_hours"] <= 4  # the new ones, and the one that they might have had copies of
        assert cluster.latest()["version"] == 12
        assert not cluster.latest()["groups"]
        assert verified(cluster)["central"]["groups"] == 2
        verified(cluster, "--version", earlier["version"])
        assert shoal_json("groups", "--long", "--cluster", cluster.directory)["groups"] == result["groups"]
        assert api.Client(cluster.directory).result(long=True).version == result["version"]
        assert cluster.status()["long"] == {"version": result["version"], "to": at(12), "next": at(13), "failure": None}


def test_late_records_a_dead_lead_lost_files_and_new_lanes_change_only_what_they_should():
    with rig(4, lanes=4, **SETTINGS) as cluster:
        first = play(cluster, range(12), "alpha")
        late = [each for hour in (1, 5) for each in drops_in(hour, "alpha", ["latecomer", "twin"])]
        cluster.save([*late, *drops_in(2, "alpha"), {"ts": at(0), "user": "twin", "same_as": "alpha03"}])
        result = play(cluster, range(12, 13))
        assert member_lists(result) == [[*crew_of("alpha"), "latecomer"]]
        assert result["messages"] == first["messages"] + len(late) + len(chat([12]))
        assert result["tracking"][first["groups"][0]["id"]]["joined"] == ["latecomer"]

        cluster.kill(lead := result["cost"]["lead"])
        alive = next(name for name in cluster.names if name != lead)
        cluster.close_through(at(14))
        after = long_result(cluster, lambda each: each["to"] == at(14), alive)
        assert (member_lists(after), after["messages"]) == (member_lists(result), result["messages"])
        assert after["long"]["counted_hours"] == 1  # a mate had the dead node's hours

        for path in summaries_on_disk(cluster)[::2]:
            path.write_bytes(b"rotten")
        cluster.local.start(lead)
        cluster.join("n4")
        grown = play(cluster, range(14, 17), "alpha")
        assert [run["lanes"] for run in grown["coverage"]["short"]["runs"]] == [4, 5]
        assert member_lists(grown) == member_lists(result)
        assert grown["messages"] == result["messages"] + len(chat(range(14, 17), "alpha"))
        verified(cluster)


@pytest.mark.parametrize("parts", [1, 3])
def test_large_windows_from_before_the_lanes_grew_are_counted(parts, tmp_path, monkeypatch):
    with_room(tmp_path, monkeypatch, f"parts_for = lambda *_: {parts}")
    crowd = [sighting(f"m{n}", at(0) + n / 100, f"user{n}") for n in range(2 * MOST_SMALL_RECORDS)]
    with rig(1, lanes=1, **SETTINGS) as cluster:
        play(cluster, range(1), more=crowd)
        cluster.join("n1")
        grown = play(cluster, range(1, 4))
        assert [run["lanes"] for run in grown["coverage"]["short"]["runs"]] == [1, 2]
        assert grown["messages"] == len(crowd) + len(chat(range(4)))
        verified(cluster)


def test_a_window_that_is_lost_is_listed_and_counts_again_once_it_is_back():
    with rig(1, **SETTINGS) as cluster:
        whole = play(cluster, range(9), "alpha")
        window = cluster.latest()["coverage"]["windows"][0]
        (path,) = cluster.directory.rglob(f"messages-*-{window['digest']}")
        cluster.kill("n0")
        path.rename(aside := cluster.directory / "aside")
        cluster.local.start("n0")
        cluster.close_through(at(10))
        lacking = long_result(cluster, lambda each: each["to"] == at(10))
        assert [(each["lane"], each["start"], each["state"]) for each in lacking["coverage"]["windows"]] == [
            (window["lane"], window["start"], "missing")
        ]
        assert lacking["messages"] == whole["messages"] - window["records"]
        assert verified(cluster)["missing_windows"] == 1

        cluster.kill("n0")
        aside.rename(path)
        cluster.local.start("n0")
        mended = long_result(cluster, lambda each: each["version"] > lacking["version"])
        assert (mended["to"], mended["messages"], mended["coverage"]["windows"]) == (at(10), whole["messages"], [])


def test_an_erased_member_leaves_every_long_result_and_every_file():
    with rig(3, **SETTINGS) as cluster:
        before = play(cluster, range(12), "alpha")
        shoal("erase", "alpha05", "--cluster", cluster.directory)
        assert not files_with(cluster.directory, "alpha05")

        others = [[name for name in crew_of("alpha") if name != "alpha05"]]
        assert member_lists(cluster.call("GET", f"/v1/results/{before['version']}").json()) == others
        assert verified(cluster, "--version", before["version"])["erased"] == 3
        after = long_result(cluster, lambda each: each["version"] > before["version"])
        assert (member_lists(after), after["messages"]) == (others, before["messages"] - 3)
        assert after["long"]["counted_hours"] < 12
        assert not verified(cluster)["not_checked"]
        assert [row.members for row in api.Client(cluster.directory).queue(full=True).groups] == others


def test_a_backlog_gives_a_long_result_without_waiting_for_the_next_hour():
    records = chat(range(12), "alpha")
    with rig(1, **SETTINGS | {"clock": at(12), "every_s": 900, "horizon_s": 900}) as cluster:
        assert not cluster.save(records)["rejected"]
        cluster.close_through(at(12) + 900)
        result = long_result(cluster)
        assert (result["from"], result["to"], result["messages"]) == (START, at(12), len(records))
        assert member_lists(result) == [crew_of("alpha")]
        verified(cluster)


def test_summaries_expire_with_their_messages_and_long_results_with_the_others():
    with rig(1, **SETTINGS | {"retain_s": 10 * HOUR}) as cluster:
        result = play(cluster, range(12), "alpha")
        assert result["from"] == at(3)  # what lasts until the next one
        verified(cluster)
        client, (group,) = api.Client(cluster.directory), result["groups"]
        show = "group", group["id"], "--version", result["version"], "--cluster", cluster.directory
        assert "expired" not in shoal(*show).stdout

        play(cluster, range(12, 17))
        wait_for(lambda: client.evidence(group["id"], result["version"]).start == at(7), "its first hours to expire")
        assert "T07:00:00Z have expired, so the evidence below is only from the rest" in shoal(*show).stdout
        said = shoal("verify", "--version", result["version"], "--cluster", cluster.directory, status=1).stderr
        assert "no longer retained" in said

        for end in at(100), at(101):
            cluster.close_through(end)
            assert not long_result(cluster, lambda each, end=end: each["to"] == end)["messages"]
        wait_for(lambda: cluster.call("GET", f"/v1/results/{result['version']}").status == 404, "it to expire")
        wait_for(lambda: not summaries_on_disk(cluster) and not client.queue().groups, "the rest to expire")
        wait_for(lambda: not files_with(cluster.directory, "alpha05"), "the files to go")


def with_room(folder, monkeypatch, change):
    (folder / "sitecustomize.py").write_text(f"import shoal.refresh.long.room as room; room.{change}")
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)


def test_a_node_with_little_memory_searches_the_newest_hours_and_says_when_none_fits(tmp_path, monkeypatch):
    with_room(tmp_path, monkeypatch, "claim_memory = lambda _: 400_000")
    with rig(1, **SETTINGS) as cluster:
        result = play(cluster, range(5))
        first = (result["from"] - START) // HOUR
        assert result["long"]["shortened"] and 0 < first < 5
        assert result["messages"] == len(chat(range(first, 5)))
        verified(cluster)

        cluster.save([sighting(f"m{n}", at(5) + n / 10, f"user{n}") for n in range(6_000)])
        cluster.close_through(at(6))
        assert "too little free memory" in wait_for(lambda: cluster.status()["long"]["failure"], "the failure")
        assert "long_failing" in [each["cause"] for each in cluster.status()["troubles"]]
        assert cluster.latest()["messages"] == 6_000
        assert play(cluster, range(6, 8))["long"]["shortened"]
        assert not cluster.status()["long"]["failure"]


def test_a_seat_that_needs_more_memory_than_it_expected_tries_again_with_fewer_hours(tmp_path, monkeypatch):
    with_room(tmp_path, monkeypatch, "claim_memory = lambda _: 800_000" + SEARCHES_TWO_HOURS)
    with rig(1, **SETTINGS) as cluster:
        result = play(cluster, range(4))
        assert (result["from"], result["messages"]) == (at(2), len(chat([2, 3])))
        assert result["long"]["shortened"]


def test_an_hour_that_is_counted_in_parts_judges_a_contested_name_by_all_that_it_said(tmp_path, monkeypatch):
    """Each b becomes c just as an a becomes b. Only the line that b said before shows that c is not a."""
    with_room(tmp_path, monkeypatch, "parts_for = lambda *_: 4")
    records = []
    for a, b, c in ((f"a{n}", f"b{n}", f"c{n}") for n in range(12)):
        records += [{"ts": at(0) + 600, "user": new, "same_as": old} for new, old in ((b, a), (a, a), (c, b), (b, b))]
        records += [sighting(name, at(0) + second, name) for name, second in ((b, 200), (c, 900))]
    with rig(2, **SETTINGS) as cluster:
        result, whole = play(cluster, range(1), more=records), cluster.query(START, at(1))
        assert (result["users"], result["messages"]) == (whole["users"], whole["messages"]) == (112, 424)
        kept = [CountedHour.read(read_sections(path, None)) for path in summaries_on_disk(cluster)]
        assert len({name for hour in kept for share in hour.people for name in share.names}) == 112


def test_copies_with_wrong_times_count_once_across_the_hours():
    """One relay is 200 s slow, and another is in the wrong time zone."""
    said = chat(range(3, 9), "alpha")
    copies = [
        each | {"relay": relay, "ts": each["ts"] + error}
        for each in said
        for relay, error in {"a": 0, "b": 0.4, "c": 0.7, "slow": -200, "far": 2 * HOUR}.items()
    ]
    with rig(1, **SETTINGS) as cluster:
        play(cluster, range(2, 7), more=copies)
        play(cluster, range(7, 13), more=copies)
        whole = len({each["id"] for each in (*said, *chat(range(2, 13)))})
        long_result(cluster, lambda each: each["messages"] == whole)
        verified(cluster)
        later = play(cluster, range(13, 14))
        assert later["messages"] == whole + len(chat([13]))
        assert later["long"]["counted_hours"] <= 4


def test_the_settings_turn_long_results_off_and_on():
    with rig(1, **SETTINGS, long_every_s=0) as cluster:
        where = "--cluster", cluster.directory
        cluster.save(chat([0]))
        cluster.close_through(at(5))
        cluster.latest(lambda result: result["to"] == at(5))
        assert "turned off" in shoal("groups", "--long", *where, status=1).stderr
        assert "retain" in shoal("settings", "--long-horizon", 97 * HOUR, *where, status=1).stderr
        assert "long-every" in shoal("settings", "--long-every", 73 * HOUR, *where, status=1).stderr
        assert cluster.call("PATCH", "/v1/settings", {"long_every_s": -1}).status == 400
        assert "no long result's" in shoal("groups", "--long", "--version", 1, *where, status=1).stderr

        shoal("settings", "--long-every", 2 * HOUR, "--long-horizon", 4 * HOUR - 1800, *where)
        result = json.loads(shoal("groups", "--long", "--wait", 100, "--json", *where).stdout)
        assert (result["from"], result["to"]) == (START + 1800, at(4))
        assert result["messages"] == sum(each["ts"] >= START + 1800 for each in chat([0]))
        assert [each["version"] for each in shoal_json("versions", "--long", *where)] == [FIRST]
        verified(cluster)
