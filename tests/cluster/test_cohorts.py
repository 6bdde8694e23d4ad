"""Surges that are found by their facts, on a real cluster."""

import json

import shoal as api
from shoal.records.question import Question
from tests.support.cluster import rig, seat_on_cores, shoal, wait_for
from tests.support.fact_scenes import result_of, scene_of
from tests.support.scripted import END, START, chatter, sighting


def lists(findings):
    return [(each["members"], each["reasons"]) for each in findings]


def members(findings):
    return [each["members"] for each in findings]


def central(records):
    result = result_of(records)
    return [[(each.members, each.reasons) for each in side] for side in (result.groups, result.surges)]


def test_cohorts_go_the_whole_way():
    scene = scene_of("joins_of_a_batch", "picture_blast", "gibberish", "sticker_wave", users=600)
    flood, records = scene.casts["joins_of_a_batch"], scene.records()
    late = [each for each in records if each["user"] in sorted(flood)[:3]]
    with rig(3, clock=START) as cluster:
        client, where = api.Client(cluster.directory), ("--cluster", cluster.directory)
        cluster.save([each for each in records if each not in late])
        cluster.close_through(END)
        first = cluster.latest(lambda result: result["to"] == END)
        assert [lists(first["groups"]), lists(first["surges"])] == central([e for e in records if e not in late])
        assert len(first["surges"]) == 4 and not first["groups"] and "tag:" not in json.dumps(first)
        [surge] = (each for each in first["surges"] if flood.intersection(each["members"]))

        cluster.save(late)
        for rooms in None, surge["rooms"]:  # the late joins are in an open window
            asked = cluster.query(START, END, **({"rooms": rooms} if rooms else {}))
            assert sorted(flood) in [each["members"] for each in asked["surges"]]
        assert shoal("verify", *where).returncode == 0

        listed = shoal("surges", "--version", first["version"], *where).stdout
        assert surge["reasons"][0] in listed and "acted alike in" in listed
        assert [each.members for each in client.surges(first["version"]).surges] == members(first["surges"])

        cluster.kill("n2")
        cluster.save([each | {"id": each["id"] + "b", "ts": each["ts"] + 900} for each in records])
        cluster.close_through(END + 900)
        later = cluster.latest(lambda result: result["to"] == END + 900)
        assert sorted(flood) in members(later["surges"]) and not later["groups"]
        [reissue] = {first["version"] + 1, first["version"] + 2} - {later["version"]}  # either may be made first
        path = f"/v1/results/{reissue}"
        wait_for(lambda: cluster.call("GET", path).status == 200, "the late joins' reissue")
        again = cluster.when_sealed("GET", path).json()
        assert again["to"] == END and [lists(again["groups"]), lists(again["surges"])] == central(records)


def test_facts_follow_their_people_through_netsplits_growth_and_a_long_query(tmp_path, monkeypatch):
    """Seats of two processes are handed records, and the query is read a stretch at a time."""
    seat_on_cores(2, tmp_path, monkeypatch)
    with (tmp_path / "sitecustomize.py").open("a") as file:
        file.write("\nimport shoal.refresh.work.stretches as stretches; stretches.STRETCH_RECORDS = 1\n")
    scene = scene_of("joins_of_a_batch", "picture_blast", "gibberish", users=400)
    stolen, flood = scene.casts["picture_blast"], scene.casts["joins_of_a_batch"]
    spelt = {name: name.title() for name in flood} | {name: f"guest-{name}" for name in stolen}
    records = [each | {"user": spelt.get(each["user"], each["user"])} for each in scene.records()]
    untagged = [each | {"relay": "r1", "tags": []} for each in records if "text" in each]
    aliases = [{"ts": START - 100, "user": f"guest-{name}", "same_as": name} for name in stolen]
    records = [*aliases, *records, *untagged, *chatter(200, END, END + 1800)]
    with rig(2, lanes=2, clock=START - 150) as cluster:
        cluster.save([each for each in records if each["ts"] < START + 450])
        cluster.close_through(START + 150)
        cluster.join("n2", "n3")
        cluster.save([each for each in records if START + 450 <= each["ts"] < END])
        cluster.close_through(END)
        result = cluster.latest(lambda result: result["to"] == END)
        assert len({window["lane"] for window in result["coverage"]["windows"]}) == 4
        assert lists(result["surges"]) == central(records)[1] and sorted(stolen) in members(result["surges"])
        assert result["sent_as"] == result_of(records).sent_as != {}
        assert shoal("verify", "--cluster", cluster.directory).returncode == 0

        cluster.save([each for each in records if each["ts"] >= END])
        cluster.close_through(END + 1800)
        asked, whole = cluster.query(START, END + 1800), result_of(records, question=Question(START, END + 1800))
        assert "inputs" in asked and asked["groups"] == whole.groups == [] and asked["messages"] == whole.messages


def test_the_limit_for_lone_accounts_can_be_changed_and_old_versions_still_verify():
    def lures(start):
        return [sighting(f"{start}-{n}", start + n, "Pest", room=f"dm{n}", text="see lure.example") for n in range(30)]

    with rig(1, clock=START, lone_rooms=20) as cluster:
        where = "--cluster", cluster.directory
        cluster.save([*chatter(50), *lures(START)])
        cluster.close_through(END)
        first = cluster.latest(lambda result: result["to"] == END)
        assert [(each["kind"], each["members"]) for each in first["surges"]] == [("lone", ["pest"])]
        assert (first["groups"], first["lone_rooms"], first["sent_as"]["pest"]) == ([], 20, ["Pest"])
        assert "sent the same link to 30 rooms" in shoal("surges", *where).stdout
        assert "from 5 to" in shoal("settings", "--lone-rooms", 2, *where, status=1).stderr
        assert "one lure to 40 rooms" in shoal("settings", "--lone-rooms", 40, *where).stdout
        assert shoal("verify", *where).returncode == 0
        cluster.save([*chatter(50, END, END + 900), *lures(END)])
        cluster.close_through(END + 900)
        assert cluster.latest(lambda result: result["to"] == END + 900)["surges"] == []


def test_somebody_who_only_joined_is_erased_from_their_surge():
    scene = scene_of("joins_of_a_batch", users=300)
    gone, *others = sorted(scene.casts["joins_of_a_batch"])
    with rig(1, clock=START) as cluster:
        cluster.save(scene.records())
        cluster.close_through(END)
        assert cluster.latest(lambda result: result["to"] == END)["surges"][0]["members"] == [gone, *others]
        shoal("erase", gone, "--cluster", cluster.directory)
        wait_for(lambda: gone not in json.dumps(cluster.latest()), "the version to lose them")
        assert cluster.latest()["surges"][0]["members"] == cluster.query(START, END)["surges"][0]["members"] == others
        assert shoal("verify", "--cluster", cluster.directory).returncode == 0
