"""An erasure ends the rules and watches that are about the person, and no others."""

from shoal import Client
from tests.support.cluster import rig, shoal
from tests.support.scripted import END, START, bots, chatter, sighting

ABOUT_THEM = ["Zebulon77", "@zebulon77 sells coins", "Raffle", "good"]
OF_OTHERS = ["t.me/coins", "https://t.me/zebulon77", "count me in", "the weekly raffle", "good luck all"]


def test_a_nick_or_a_common_name_ends_no_order_for_something_else():
    with rig(1, clock=START) as cluster:
        client = Client(cluster.directory)
        cluster.save(sighting(nick, START + 1, "zebulon77") | {"nick": nick} for nick in ("me", "raffle", "t.me/coins"))
        cluster.save([{"ts": START + 2, "user": "good", "same_as": "zebulon77"}])
        watches = {text: client.add_watch(text, "odd") for text in (*ABOUT_THEM, *OF_OTHERS, "unrelated")}
        rules = {text: client.add_rule("ours", scripts=text, rooms="#raffle") for text in watches}

        said = shoal("erase", "zebulon77", "--cluster", cluster.directory).stdout.splitlines()

        for before, now in ((watches, client.watches().watches), (rules, client.rules())):
            now = {each.id: (each.essence, each.until) for each in now}
            assert [text for text, each in before.items() if now[each.id] != (each.essence, each.until)] == ABOUT_THEM
            for texts, words in ((ABOUT_THEM, "have ended"), (OF_OTHERS, "stay unless")):
                (line,) = (line for line in said if words in line)
                assert [text for text, each in before.items() if each.id in line] == texts


def test_a_name_that_looks_like_a_link_ends_its_watch_and_no_rule_keeps_a_name():
    names = ["ann.smith", "@dora:matrix.org", "eve@example.com"]
    crowd = [each | {"text": f"{each['text']} zelmaquist raffle.example/win"} for each in bots(1, START)]
    with rig(1, clock=START) as cluster:
        client, theirs = Client(cluster.directory), [sighting(name, START, name) for name in (*names, "zelmaquist")]
        cluster.save([*chatter(100), *crowd, *theirs])
        cluster.close_through(END)
        verdict = {"verdict": "benign", "reason": "a raffle"}
        cluster.request("PUT", f"/v1/verdicts/{cluster.latest()['groups'][0]['id']}", json=verdict)
        before = client.add_rule("ours", links="raffle.example/win", rooms=["#raffle", "#zelmaquist"])
        assert "zelmaquist" in before.usual_words
        for text in (*names, "example.com"):
            client.add_watch(text, "odd")
        for name in (*names, "zelmaquist"):
            client.erase(name)
        assert [each.text for each in client.watches().watches if each.keywords] == ["example.com"]
        (after,) = client.rules()
        assert "zelmaquist" not in repr(after) and "#raffle" in after.rooms and after.until == before.until
