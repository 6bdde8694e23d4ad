"""Facts on a real cluster: saved, counted once, kept from those who may not read them, restored and erased."""

import json

import shoal as api
from tests.cluster.test_backup import restored
from tests.support.cluster import rig, shoal, wait_for
from tests.support.events import subscribed
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting
from tests.support.traces import files_with

SHARED, HERS, LURKERS = "net:quincunx", "net:xylograph", "net:mxyzptlk"


def join(user, ts, tag, **more):
    return {
        "id": f"j{ts}",
        "ts": ts,
        "relay": "door",
        "room": "#docks",
        "user": user,
        "kind": "join",
        "tags": [tag],
    } | more


def listed(cluster):
    answer = cluster.when_sealed("GET", f"/v1/messages?from={START}&to={END}&facts=true")
    assert answer.status == 200 and b"net:" not in answer.body
    return {(each["user"], each["id"]): each for each in map(json.loads, answer.body.splitlines())}


def test_facts_go_the_whole_way_and_change_no_count(tmp_path):
    plain = [*chatter(200), *bots(1), sighting("hers", START + 400, "zebulon")]
    copies = [each | {"relay": "r1", "tags": [SHARED], "created": START - 600} for each in bots(1)]
    copies += [plain[-1] | {"tags": [HERS]}, plain[-1] | {"via": "bridge", "tags": ["image:1"], "relay": "r2"}]
    joins = [join("zebulon", START + 5, HERS), join("lurker", START + 200, LURKERS), join("user1", START + 9, SHARED)]
    with rig(3, clock=START) as cluster:
        sent = [*copies, *plain, *joins, joins[2] | {"ts": START + 9.5, "relay": "r1", "created": START - 60}]
        assert cluster.save(sent) == {"saved": len(sent), "late": 0, "rejected": []}
        cluster.close_through(END)
        result = cluster.latest(lambda result: result["to"] == END)
        assert (result["messages"], result["users"], member_lists(result)) == (len(plain), 216, [bot_names(0)])
        assert "door" not in json.dumps(result["coverage"])
        assert len(cluster.messages(START, END)) == len(plain)
        assert shoal("verify", "--cluster", cluster.directory).returncode == 0

        assert cluster.save([join("lurker", START + 600, LURKERS, kind="part")])["late"] == 1
        found, group = listed(cluster), result["groups"][0]["id"]
        assert len(found) == len(plain) + 4
        assert (found["zebulon", "hers"]["tag_count"], found["zebulon", "hers"]["via"]) == (2, "bridge")
        assert found["user1", f"j{START + 9}"] == {
            "user": "user1",
            "id": f"j{START + 9}",
            "ts": START + 9,
            "room": "#docks",
            "kind": "join",
            "created": START - 60,
            "tag_count": 1,
        }
        for path in "results/latest", "report", "queue", f"evidence?group={group}", f"case?group={group}":
            answer = cluster.when_sealed("GET", f"/v1/{path}")
            assert answer.status == 200 and SHARED.encode() not in answer.body, path
        cluster.close_through(END + 150)
        assert listed(cluster) == found
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", cluster.directory)
        assert not [name for name in files_with(cluster.directory, SHARED) if name.endswith(".log")]

    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 1) as new:
        assert listed(new) == found and files_with(new.directory, HERS) and files_with(new.directory, LURKERS)
        new.save([join("lurker", END + 700, LURKERS)])  # in an open window, and ahead of the clock
        for name in "zebulon", "lurker":
            shoal("erase", name, "--cluster", new.directory)
        assert listed(new) == {key: each for key, each in found.items() if key[0] not in ("zebulon", "lurker")}
        wait_for(lambda: not files_with(new.directory, HERS, LURKERS), "their tags to leave the disk")
        assert len(new.save([*joins, sighting("new", END + 200)])["rejected"]) == 2


def test_a_tag_is_watched_and_an_analyst_sees_only_that_members_share_it():
    members, said = bot_names(0), [*chatter(200), *bots(1)]
    tagged = [each | {"relay": "r1", "tags": [SHARED]} for each in said if each["user"] in (*members[:4], "user7")]
    tagged += [each | {"relay": "r2", "tags": [SHARED, HERS]} for each in said if each["user"] == members[0]]
    with rig(1, clock=float(START)) as cluster, subscribed(cluster, "watch.matched") as alerts:
        client, where = api.Client(cluster.directory), ("--cluster", cluster.directory)
        both = client.add_watch("pitch0a", "the script", tag=SHARED)
        assert f"the tag {SHARED}" in shoal("watch", "add", "--tag", SHARED, "--reason", "the network", *where).stdout
        cluster.save([*said, *tagged, join("lurker", START + 200, SHARED)])
        cluster.close_through(END)
        wait_for(lambda: client.watches().searched_through == END, "the windows to be searched")
        assert [each.total for each in client.watches().watches] == [4 * 6, 4 * 6 + 5]
        assert {it.user for match in client.watch(both.id).matches for it in match.messages} == set(members[:4])
        wait_for(
            lambda: sum({each["id"]: each["total"] for each in alerts.taken}.values()) == 2 * 4 * 6 + 5, "the alerts"
        )
        assert {each["watch"]["tag"] for each in alerts.taken} == {"[hidden]"}

        group = cluster.latest(lambda result: result["to"] == END)["groups"][0]["id"]
        evidence = client.evidence(group)
        sharing = sorted((each.name, each.shared_tags) for each in evidence.members if each.shared_tags)
        assert sharing == [(name, [1]) for name in members[:4]]
        shown = shoal("group", group, *where).stdout
        assert "4 share tag 1" in shown
        audit = shoal("audit", "--json", *where).stdout
        assert "the network" in audit and "quincunx" not in json.dumps([alerts.taken, shown, audit])
