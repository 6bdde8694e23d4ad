"""Interim versions go after an hour, unless something rests on them."""

import zstandard

from shoal import Client
from tests.casework.test_queue import kinds_with, rows
from tests.support.campaigns import long_result
from tests.support.cluster import rig, shoal, shoal_json, up, wait_for
from tests.support.crews import names_of, posting, start_of
from tests.support.events import subscribed
from tests.support.scripted import START, chatter, sighting
from tests.support.shift import read

EVERY_S = 90


def live(cluster, period, *records):
    """Returns the period's last result, which is a tile's."""
    start = start_of(period)
    records = [*chatter(200, start, start + 900), *(record for some in records for record in some)]
    for end in range(start + EVERY_S, start + 901, EVERY_S):
        cluster.save([each for each in records if end - EVERY_S <= each["ts"] < end])
        cluster.close_through(end)
    return cluster.latest(lambda result: result["to"] == start + 900)


def straddling(crew, border):
    """Four accounts on each side, which are too few to be a group."""
    text = " ".join(f"{crew}word{letter}" for letter in "abcde") + f" https://{crew}.example/x"
    return [
        sighting(f"{name}-{wave}", border + (-1) ** number * (10 + 12 * wave), name, text, f"#room{wave}")
        for number, name in enumerate(names_of(crew, 8))
        for wave in range(6)
    ]


def in_step(crew, border):
    """They share no words, but three moments on each side, which are too few to make a group."""
    return [
        sighting(f"{name}-{moment}", border + moment, name, f"{name}at{abs(moment)}", f"#room{(number + wave) % 20}")
        for number, name in enumerate(names_of(crew))
        for wave, moment in enumerate((-262, -171, -58, 47, 133, 251))
    ]


def listed(directory):
    return {each["version"]: each for each in shoal_json("versions", "--cluster", directory)}


def old_interims(cluster):
    versions = read(cluster, "/v1/results")["versions"]
    return {each["version"] for each in versions if each["interim"] and each["to"] <= start_of(2)}


def ids_of(cluster):
    return {row["members"][0][:-2]: id for id, row in rows(cluster, full="true").items()}


def test_a_group_that_no_other_result_has_keeps_one_of_them_until_a_tile_would_expire():
    """Long results have no timing groups."""
    with rig(4, lanes=4, clock=float(START), window_s=EVERY_S, every_s=EVERY_S, retain_s=7200) as cluster:
        client = Client(cluster.directory)
        for period in 0, 1:
            live(cluster, period, in_step("brief", start_of(1)))
        [id] = wait_for(lambda: kinds_with(cluster, "brief00") and rows(cluster), "its record")
        showing = {each for each in old_interims(cluster) if client.result(each).groups}
        assert len(showing) > 1
        cluster.kill("n1")
        cluster.close_through(start_of(7))
        assert not long_result(cluster, lambda each: each["to"] == start_of(4))["groups"]
        wait_for(lambda: old_interims(cluster) == {min(showing)}, "the dropping")
        wait_for(lambda: rows(cluster)[id]["version"] == min(showing), "the record to fall back")
        cluster.local.start("n1")
        assert rows(cluster, full="true")[id]["members"] == names_of("brief")
        assert [each.members for each in client.reach(id).groups] == [names_of("brief")]

        live(cluster, 7 * 8 + 4)
        wait_for(
            lambda: not (rows(cluster) or kinds_with(cluster, "brief00")), "the records and the index to forget it"
        )


def test_a_group_that_no_other_result_has_can_be_ruled_on_after_an_hour():
    with rig(3, lanes=3, clock=float(START), window_s=EVERY_S, every_s=EVERY_S, long_every_s=0) as cluster:
        for period in 0, 1:
            live(cluster, period, straddling("brief", start_of(1)))
        cluster.close_through(start_of(7))
        wait_for(lambda: len(old_interims(cluster)) <= 1, "the dropping")
        Client(cluster.directory).verdict(ids_of(cluster)["brief"], "coordinated", "a raid")
        assert [each["name"] for each in read(cluster, "/v1/bans")["people"]] == names_of("brief", 8)


def test_they_are_dropped_unless_a_verdict_or_an_alert_rests_on_them(tmp_path):
    """Long results also find the crews that straddle two tiles, so the rows of those then show a long result."""
    quick = {"window_s": EVERY_S, "every_s": EVERY_S}
    with rig(4, lanes=4, clock=float(START), **quick) as cluster, subscribed(cluster) as hook:
        client = Client(cluster.directory)
        hook.answer = lambda event: (500 if "owed00" in event["group"]["members"] else 200, {})
        tile = live(cluster, 0, posting(0, "plain"), posting(0, "ruled"), straddling("brief", start_of(1)))
        assert not tile["interim"]
        ruled_in = tile["version"] - 1
        assert "interim version" in shoal("groups", "--version", ruled_in, "--cluster", cluster.directory).stdout
        client.verdict(ids_of(cluster)["ruled"], "coordinated", "a raid", seen_in=client.result(ruled_in))
        live(cluster, 1, straddling("brief", start_of(1)), straddling("owed", start_of(1) + 100))
        ids = ids_of(cluster)
        assert ids.keys() == {"plain", "ruled", "brief", "owed"}
        cluster.kill("n1")
        for period in range(2, 4):
            live(cluster, period)
        long = long_result(cluster, lambda each: each["to"] == start_of(4))["version"]
        for period in range(4, 7):
            live(cluster, period)

        wait_for(lambda: old_interims(cluster) == {ruled_in}, "the dropping")
        wait_for(lambda: rows(cluster)[ids["brief"]]["version"] >= long, "the record to fall back")
        versions, owed_in = listed(cluster.directory), rows(cluster)[ids["owed"]]["version"]
        assert versions[owed_in]["interim"]
        assert versions[owed_in]["to"] < start_of(3) - 2 * EVERY_S
        assert [each["to"] for each in versions.values() if not each["interim"]] == list(map(start_of, range(7, 0, -1)))
        assert sum(each["to"] > start_of(3) for each in versions.values()) == 40
        assert [each["version"] for each in read(cluster, "/v1/results", before=21, limit=2)["versions"]] == [20, 10]
        assert rows(cluster)[ids["plain"]]["version"] == tile["version"]
        assert client.reach(ids["plain"]).groups[0].members == names_of("plain")
        assert cluster.call("GET", "/v1/results/1").status == 404

        cluster.local.start("n1")
        hook.answer_with(200)
        hook.add()
        wait_for(lambda: any(each["group"]["id"] == ids["owed"] for each in hook.taken), "the alert")
        live(cluster, 7)
        wait_for(lambda: owed_in not in listed(cluster.directory), "the last of them to go")

        long_result(cluster, lambda each: each["to"] == start_of(8))
        client.erase("plain03")
        results = [zstandard.decompress(path.read_bytes()) for path in cluster.directory.glob("n*/objects/result-*")]
        assert any(b"plain04" in each for each in results)
        assert not any(b"plain03" in each or b"brief00" in each for each in results)
        found = read(cluster, "/v1/lookup", user="brief00")
        assert (found["matches"], [each["group"] for each in found["campaigns"]]) == ([], [ids["brief"]])
        versions = listed(cluster.directory)
        shoal("backup", "--cluster", cluster.directory, "--out", tmp_path / "backup")

    shoal("restore", tmp_path / "backup", "--dir", tmp_path / "site", "--nodes", 3)
    with up(tmp_path / "site"):
        assert listed(tmp_path / "site") == versions
