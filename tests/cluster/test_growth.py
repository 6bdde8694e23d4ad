"""A cluster gets more nodes than lanes in the middle of a range, and everything works across the change."""

from collections import Counter

import pytest

from tests.support.cluster import rig, seat_on_cores, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting

MIDDLE = START + 450
NEWCOMERS = ["n3", "n4", "n5", "n6"]
USERS = [f"user{number}" for number in range(20)]


def guest(name):
    return f"guest-{name}"


@pytest.mark.parametrize("cores", [1, 2])
def test_a_cluster_that_grows_counts_each_message_once(cores, tmp_path, monkeypatch):
    seat_on_cores(cores, tmp_path, monkeypatch)
    usual = chatter(100) + bots(1)
    aliases = [{"ts": START - 100, "user": guest(name), "same_as": name} for name in bot_names(0) + USERS]
    renamed = [each | {"user": guest(each["user"])} for each in bots(1) if each["ts"] >= MIDDLE]
    before = [sighting(f"before-{name}", START - 1, name, f"before{name}") for name in USERS]
    copies = [each | {"ts": START + 1} for each in before]
    late = [sighting(f"late-{name}", START + 7, name, f"late{name}") for name in USERS]
    later = [sighting(f"later-{name}", START + 8, guest(name), f"later{name}") for name in USERS]

    with rig(3, lanes=3, clock=START - 150) as cluster:
        cluster.save([*aliases, *before, *(each for each in usual if each["ts"] < MIDDLE)])
        cluster.close_through(START + 150)
        cluster.join(*NEWCOMERS)
        cluster.save(late[:10])  # to a slot that still has three lanes
        cluster.close_through(MIDDLE)
        assert cluster.save([*late, *copies, *chatter(100), *renamed])["late"]
        assert cluster.query(START, START + 150)["coverage"]["open_windows"]
        cluster.close_through(END)

        result = cluster.latest(lambda result: result["to"] == END)
        assert (result["messages"], result["users"]) == (len(usual) + len(late), 100 + 15)
        assert result["coverage"]["counted_earlier"] == len(copies) and member_lists(result) == [bot_names(0)]
        windows = result["coverage"]["windows"]
        assert list(Counter(window["start"] for window in windows).values()) == [3, 3, 3, 7, 7, 7]
        assert shoal_json("verify", "--cluster", cluster.directory)["ok"]
        assert len(cluster.messages(START, END, node="n5")) == result["messages"]

        group = result["groups"][0]["id"]
        evidence = cluster.call("GET", f"/v1/evidence?group={group}", node="n6").json()
        assert [member["with_keywords"] for member in evidence["members"]] == [6] * 15
        assert group in cluster.call("GET", f"/v1/lookup?user={guest(bot_names(0)[0])}", node="n4").body.decode()

        cluster.save([*later, *chatter(100, END, END + 900)])
        cluster.close_through(END + 900)
        windows = cluster.latest(lambda result: result["from"] == END)["coverage"]["windows"]
        assert {window["owner"] for window in windows} == set(cluster.names)

        def assert_whole():
            answer = cluster.query(START, END, node="n3")
            assert (answer["messages"], answer["users"]) == (result["messages"] + len(later), result["users"])
            assert member_lists(answer) == [bot_names(0)]

        assert_whole()
        cluster.request("DELETE", "/v1/nodes/n1")
        wait_for(lambda: "n1" not in [node["name"] for node in cluster.status()["nodes"]], "n1 to leave")
        cluster.kill("n2")
        assert_whole()
