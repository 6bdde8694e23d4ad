"""Watches on groups, words, links and sites."""

import pytest

import shoal as library
from shoal.casework.watches.matching import matching_in
from shoal.native import blobs
from shoal.records.record import Message, encode
from shoal.windows.seal.contents import stored
from shoal.windows.settings import Window
from tests.casework.test_kept_cases import MONTH
from tests.casework.test_lasting_verdicts import BOTS, acting, publish, start_of
from tests.support.cluster import call, rig, shoal, shoal_json, wait_for
from tests.support.events import subscribed
from tests.support.scripted import START, sighting
from tests.support.shift import group_of
from tests.support.traces import files_with


@pytest.mark.parametrize(
    ("watched", "matching", "others"),
    [
        ("nitro", ["NITRO!", "n1tr0", "n i t r o", "nіtrо", "ni\u200btro"], ["nitrogen", "nitro.example"]),
        ("free nitro", ["nitro for FREE"], ["free", "nitro"]),
        (
            "https://www.evil.example",
            ["evil.example", "see http://a.b.EVIL.example:81/x", "evil.example/?id=3", "http://bank@evil.example./"],
            ["devil.example/x", "evil.example.org/x", "http://evil.example@bank.example/x", "a.example/evil.example"],
        ),
        ("hxxps://evil[.]example", ["https://a.evil.example/x", "at hxxps://evil[.]example"], ["devil.example"]),
        ("ev1l.example", ["ev1l.example/?id=3"], ["evil.example/?id=3"]),
        ("t.example/scam", ["https://t.example/scam?utm=1", "t.example/scam/12"], ["t.example/scampi", "t.example"]),
        ("free-nitro.example", ["https://a.free-nitro.example/x", "at Free-Nitro.example."], ["free nitro.example"]),
        ("nitro.example", ["nitro.example-fans"], ["free-nitro.example"]),
        ("192.0.2.7", ["http://192.0.2.7/x", "at 192.0.2.7"], ["http://192.0.2.77/x"]),
        ("比特币", ["免费比特币啊"], ["比赛"]),
    ],
)
def test_a_watch_sees_through_disguises_and_a_site_has_its_links(watched, matching, others):
    texts = [*matching, *others]
    records = [encode(Message("ann", f"m{at}", float(START + at), "#a", text)) for at, text in enumerate(texts)]
    found, absent = matching_in([watched, "absent"], None, stored(Window(0, START // 150), b"".join(sorted(records))))
    assert (sorted(blobs.split(found)), absent) == (sorted(records[: len(matching)]), b"")


def scam(number, ts, **more):
    return sighting(f"s{number}", ts, f"mule{number:02}", f"claim at https://a{number}.evil.example/x", **more)


def users(events):
    return sorted(message["user"] for event in events for message in event["messages"])


def test_a_watched_group_is_announced_when_it_grows_and_when_it_returns():
    with rig(1, clock=float(START)) as cluster:
        id = group_of(publish(cluster, 0, acting(0, BOTS[:11])), BOTS[0])["id"]
        with (
            subscribed(cluster, "group.grown", "group.returned", "watch.matched") as every,
            subscribed(cluster, "watch.matched") as matches,
        ):
            publish(cluster, 1, acting(1, BOTS[:12]))
            library.Client(cluster.directory).verdict(id, "watch", "odd")
            for period, size in enumerate((12, 14, 13, 14, 15, 0, 15, 15), 2):
                version = publish(cluster, period, acting(period, BOTS[:size]))["version"]
            wait_for(lambda: every.state()["through"] == matches.state()["through"] == version, "the calls")
        assert [(each["event"], each["version"], each["cover"]["unruled"]) for each in every.taken] == [
            ("group.grown", 4, BOTS[12:14]),
            ("group.grown", 7, BOTS[12:]),
            ("group.returned", 9, BOTS[12:]),
        ]
        assert [(each["event"], each["version"]) for each in matches.taken] == [("watch.matched", 9)]


def test_each_message_with_a_watched_site_is_told_once_however_late_and_whoever_dies():
    with rig(5, clock=float(START)) as cluster, subscribed(cluster, "watch.matched") as alerts:
        at = "--cluster", cluster.directory
        ivy = shoal_json("token", "add", "ivy", "--role", "investigator", *at)["token"]
        asked = {"text": "evil.example", "reason": "reported"}
        assert cluster.call("POST", "/v1/watches", asked, role="analyst").status == 403
        id = call(cluster.url("n0"), "POST", "/v1/watches", token=ivy, body=asked).json()["id"]
        publish(cluster, 0, [scam(number, START + 149.9, relay=relay) for number in range(9) for relay in ("r0", "r1")])
        (first,) = alerts.distinct(1)
        assert (first["total"], first["watch"]["id"], users([first])) == (9, id, [f"mule{n:02}" for n in range(9)])

        cluster.save([scam(0, START + 149.9, relay="slow"), scam(1, START + 150.1, relay="r2"), scam(9, START + 5)])
        for number, name in enumerate(cluster.names):
            cluster.save([scam(10 + number, start_of(1) + 150 * number + 5)])
            cluster.kill(name)
            cluster.close_through(start_of(1) + 150 * (number + 1))
            wait_for(lambda n=number: f"mule{10 + n}" in users(alerts.taken), f"the match while {name} is dead")
            cluster.local.start(name)
            wait_for(lambda: cluster.status()["healthy"], "the node to return")
        wait_for(lambda: "mule09" in users(alerts.taken), "the late match")
        assert users(alerts.distinct(6)) == [f"mule{number:02}" for number in range(15)]
        listed = shoal_json("watch", "list", *at)
        assert ([each["total"] for each in listed["watches"]], listed["given_up"]) == ([15], 0)
        assert "a9.evil.example" in shoal("watch", "show", id, *at).stdout
        assert "there is no watch" in shoal("watch", "remove", id + "0", *at, status=1).stderr

        assert cluster.call("GET", f"/v1/watches/{id}", role="analyst").status == 403
        call(cluster.url("n0"), "GET", f"/v1/watches/{id}", token=ivy)
        added, looked = shoal_json("audit", "--name", "ivy", *at)
        assert "evil.example" in added["detail"] and looked["call"] == f"GET /v1/watches/{id}"


def test_erasure_and_expiry_reach_watches_and_their_unsent_matches():
    with rig(1, clock=float(START)) as cluster, subscribed(cluster, "watch.matched") as alerts:
        client = library.Client(cluster.directory)
        with pytest.raises(library.Refused, match="needs a word"):
            client.add_watch("...", "odd")
        watch = client.add_watch("evil.example", "mule00 posted it", days=1)
        assert client.add_watch("EVIL.example", "mule00 posted it", days=1).id == watch.id
        client.add_watch("Mule00", "who speaks of him")
        alerts.answer_with(503)
        publish(cluster, 0, [scam(0, START + 5), scam(0, START + 505) | {"id": "again"}, scam(1, START + 505)])
        wait_for(lambda: client.webhooks()[0].waiting == 2, "both matches")
        client.erase("mule00")
        alerts.answer_with(200)
        wait_for(lambda: not client.webhooks()[0].waiting, "the calls")
        assert [(each["total"], users([each])) for each in alerts.distinct(1)] == [(1, ["mule01"])]
        assert "mule00" not in str(alerts.taken) and not files_with(cluster.directory, "mule00")
        assert [each.keywords for each in client.watches().watches] == [("evil.example",), ()]

        alerts.answer_with(503)
        publish(cluster, 1, [scam(2, start_of(1) + 5)])
        wait_for(lambda: client.webhooks()[0].waiting, "the match")
        for period in (MONTH // 900, MONTH // 900 + 1):
            publish(cluster, period, [scam(period, start_of(period) + 5)])
        wait_for(lambda: client.webhooks()[0].expired == 1 and not client.watches().watches, "expiry")
        assert not client.webhooks()[0].waiting and len(alerts.taken) == 1
