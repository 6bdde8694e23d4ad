"""What a verdict keeps, and what it stops vouching for."""

import json
from types import SimpleNamespace

import msgspec
import pytest

from shoal.casework.basis import Basis
from shoal.casework.case import KeptCase
from shoal.casework.decisions import Ruling, Verdicts
from shoal.casework.events.alerts import _key_of_change
from shoal.casework.keeping import Keeping
from shoal.detector.findings import Group
from tests.casework.test_webhooks import receiver
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, sighting
from tests.support.shift import group_of, read

BOT, MONTH = bot_names(0)[0], 30 * 86_400
LINKS = "a.example?id=7", "203.0.113.5/login", "203.0.113.5", "a.xn--zckzah", "[2001:db8::1]/a", "3232235777/x"
LINKS += "evil.example.", "उदाहरण.भारत"


def publish(cluster, start, records):
    cluster.close_through(start)
    cluster.save([*chatter(200, start, start + 900), *records])
    cluster.close_through(start + 900)
    return cluster.latest(lambda result: result["to"] == start + 900)


def case_files(cluster):
    return {name for name in cluster.names if list((cluster.directory / name).glob("objects/case-*"))}


@pytest.mark.parametrize(
    ("keywords", "end", "is_departed"),
    [
        (["quiz", "answer", "question"], 2, False),
        (["qu1z", "answer", "round"], 2, False),
        (["quiz", "trivia.example/round9", "trivia.example/round10"], 2, False),
        (["quiz", "answer", "question", "login.phish.example/v"], 2, True),
        *((["quiz", "answer", "question", link], 2, True) for link in LINKS),
        (["quiz", "answer", "question", "trivia.example?id=7", "3.14"], 2, False),
        (["quiz", "verify", "password"], 2, True),
        (["verify", "password"], 1, False),
        ([], 2, False),
    ],
)
def test_when_a_group_says_something_else(keywords, end, is_departed):
    basis = Basis(1, 0, 1, (), ("quiz", "answer", "question", "trivia.example/round1"))
    assert basis.is_departed_from(Group(members=[], keywords=keywords, rooms=[], score=1), end) == is_departed


@pytest.mark.parametrize(
    ("size", "keywords", "is_departed"),
    [
        (11, ["quiz", "answer", "short.example/quiz"], False),
        (6, ["quiz", "answer", "short.example/phish"], True),
        (6, ["quiz", "answer", "short.example/qu1z"], True),
        (6, ["quiz", "answer", "3232235777"], True),
        (6, ["quiz", "answer", "0xc0a80101"], True),
        (6, ["quiz", "answer", "20260101"], False),
        (12, ["quiz", "answer"], True),
        (6, [], True),
    ],
)
def test_a_benign_verdict_covers_no_new_page_and_no_second_crew_unless_an_earlier_release_gave_it(
    size, keywords, is_departed
):
    group = Group(members=list(map(str, range(size))), keywords=keywords, rooms=[], score=1)
    seen = 1, 0, 1, (), ("quiz", "answer", "short.example/quiz")
    assert (Basis(*seen, 6).is_departed_from(group, 2), Basis(*seen).is_departed_from(group, 2)) == (is_departed, False)


def test_a_benign_verdict_does_not_cover_a_link_that_a_reissue_adds():
    with rig(3, clock=float(START)) as cluster:
        id = group_of(publish(cluster, START, bots(1)), BOT)["id"]
        shoal("verdict", id, "benign", "--reason", "quiz bots", "--cluster", cluster.directory)
        late = [each | {"id": f"late{each['id']}", "text": f"{each['text']} phish.example/v"} for each in bots(1)]
        publish(cluster, END, late)
        wait_for(lambda: cluster.call("GET", "/v1/results/3").status == 200, "the reissue")
        reissue = next(each for each in read(cluster, "/v1/results")["versions"] if each["from"] == START)["version"]
        assert id in read(cluster, "/v1/report", version=reissue)["outdated"]
        assert id in read(cluster, "/v1/report", version=1)["verdicts"]


def test_a_group_that_has_lost_its_keywords_is_one_piece_of_news():
    group, known = Group(members=[], keywords=[], rooms=[], score=1), {}
    assert [_key_of_change("key", group, Basis(1, 0, 1, (), ("quiz",), 6), known) for _ in range(2)] == ["key", "key"]


def test_a_benign_group_that_says_something_else_needs_a_new_verdict_and_is_announced_once():
    def phishing(start):
        return [each | {"text": "verify your password at login.phish.example/v"} for each in bots(1, start)]

    with rig(3, clock=float(START)) as cluster, receiver() as server:
        at, id = ("--cluster", cluster.directory), group_of(publish(cluster, START, bots(1)), BOT)["id"]
        shoal("webhook", "add", server.url, *at)
        publish(cluster, END, phishing(END))
        shoal("verdict", id, "benign", "--reason", "quiz bots", "--version", 1, *at)
        for start in (END + 900, END + 1800):
            version = publish(cluster, start, phishing(start))["version"]
        report = shoal_json("groups", *at)
        assert "verdicts" not in report and report["outdated"][id]["reason"] == "quiz bots"
        assert group_of(read(cluster, "/v1/report", verdict="none"), BOT)["id"] == id
        assert read(cluster, "/v1/report", version=1)["verdicts"][id]["verdict"] == "benign"
        assert "needs a new verdict" in shoal("group", id, *at).stdout
        wait_for(lambda: cluster.call("GET", "/v1/webhooks").json()[0]["through"] == version, "the calls")
        assert [(call["event"], call["group"]["id"]) for call in server.calls] == [("group.changed", id)]

        shoal("verdict", id, "benign", "--reason", "quiz bots", *at)
        assert "outdated" not in read(cluster, "/v1/report")
        shoal("verdict", id, "--revert", *at)
        assert read(cluster, "/v1/report")["outdated"][id]["restored"]["by"] == "admin"


def test_a_case_outlasts_its_messages_its_version_and_its_holders_and_the_ring_is_known_a_month_later():
    with rig(4, clock=float(START), retain_s=3600) as cluster, receiver() as server:
        at, first = ("--cluster", cluster.directory), publish(cluster, START, bots(2))
        id, unruled = (group_of(first, bot_names(n)[0])["id"] for n in range(2))
        shoal("webhook", "add", server.url, *at)
        shoal("verdict", id, "coordinated", "--reason", "spam", *at)
        fresh = read(cluster, "/v1/case", group=id)
        assert not fresh["is_kept"] and len(fresh["messages"]) == 90

        publish(cluster, START + 7200, [])
        wait_for(lambda: cluster.call("GET", f"/v1/evidence?group={unruled}&version=1").status == 410, "expiry")
        for source in ((), ("--version", 1)):
            assert "has none" in shoal("export", "--group", unruled, *source, "--case", *at).stderr
        assert shoal_json("group", unruled, *at)["report"]["version"] == 1
        assert read(cluster, "/v1/case", group=id, version=1)["messages"] == fresh["messages"]

        publish(cluster, START + MONTH, [])
        wait_for(lambda: cluster.call("GET", "/v1/results/1").status == 404, "version 1 to expire")
        for name in sorted(case_files(cluster))[:2]:
            cluster.kill(name)
            for copy in (cluster.directory / name).glob("objects/case-*"):
                copy.unlink()
            cluster.local.start(name)
        wait_for(lambda: len(case_files(cluster)) == 3, "repair")
        for source in ((), ("--version", 1)):
            kept = json.loads(shoal("export", "--group", id, "--case", *source, *at).stdout)
            assert kept["is_kept"] and kept["verdicts"] == fresh["verdicts"]
            assert all(kept[part] == fresh[part] for part in ("messages", "evidence", "report"))
        assert shoal("group", id, "--member", BOT, *at).stdout.count("pitch0a pitch0b pitch0c pitch0d pitch0e") >= 6
        assert [case["group"] for case in shoal_json("lookup", "--user", BOT, *at)["cases"]] == [id]

        heirs = {name: f"heir{n}" for n, name in enumerate(bot_names(0)[:4])}
        again = START + MONTH + 900
        publish(cluster, again, [each | {"user": heirs.get(each["user"], each["user"])} for each in bots(1, again)])
        report = read(cluster, "/v1/report")
        assert report["tracking"][id] | {"left": []} == {
            "status": "returning",
            "first_seen": END,
            "compared_with": 1,
            "joined": sorted(heirs.values()),
            "left": [],
            "left_at": END,
        }
        assert report["verdicts"][id]["reason"] == "spam"
        assert [call["event"] for call in wait_for(lambda: server.calls, "the call")] == ["group.returned"]

        assert "withdraw it first" in shoal("cases", "--forget", id, *at, status=1).stderr
        shoal("verdict", id, "--undo", *at)
        assert shoal_json("cases", "--forget", id, *at) == []
        wait_for(lambda: not case_files(cluster), "the copies to go")


def test_a_querys_group_takes_a_verdict_and_a_case_names_nobody_else():
    loud = [sighting(f"loud{n}", START + n / 20, "loudmouth", f"noise {n} and more") for n in range(15_000)]
    keyed = [each | {"nick": each["user"], "user": each["user"] + "@host"} for each in bots(1)]
    with rig(3, clock=float(START)) as cluster:
        at, result = ("--cluster", cluster.directory), publish(cluster, START, loud + keyed)
        id = group_of(result, BOT + "@host")["id"]
        assert result["capped"]["loudest"][0]["user"] == "loudmouth"
        case = read(cluster, "/v1/case", group=id, user="loudmouth")
        assert "loudmouth" not in json.dumps(case) and "loudmouth" not in shoal("export", "--group", id, *at).stdout
        assert case["evidence"]["renamed"] == 0, "one nick beside a key is no rename"

        cluster.save([each | {"room": "#den"} for each in bots(3, END)[180:]] + chatter(200, END, END + 450))
        cluster.close_through(END + 900)
        source = "--from", END, "--to", END + 900, "--rooms", "#den", "#room1"
        (group,) = (each for each in shoal_json("query", *source, *at)["groups"] if each["pattern"] != "conversation")
        ruling = shoal_json("verdict", group["id"], "watch", "--reason", "odd", *source, *at)["rulings"][-1]
        assert msgspec.convert(ruling["basis"], Basis).rooms == ("#den", "#room1")
        assert [(each["group"], each["version"], each["messages"]) for each in shoal_json("cases", *at)] == [
            (group["id"], None, 90)
        ]


@pytest.mark.parametrize("listed", [15, 14])
def test_a_verdict_on_a_group_that_the_allowlist_hides_keeps_its_case(listed):
    with rig(1, clock=float(START)) as cluster:
        id = group_of(publish(cluster, START, bots(1)), BOT)["id"]
        cluster.request("PATCH", "/v1/allowlist", json={"add": bot_names(0)[:listed], "reason": "ours"})
        cluster.request("PUT", f"/v1/verdicts/{id}?version=1", json={"verdict": "benign", "reason": "our feeds"})
        (kept,) = wait_for(lambda: read(cluster, "/v1/cases"), "the case", 20)
        case = read(cluster, "/v1/case", group=id, kept="true")
        assert (kept["messages"], case["report"]["groups"][0]["members"]) == (90, bot_names(0))
        assert read(cluster, "/v1/report")["groups"] == []


@pytest.mark.parametrize("is_retained", [True, False])
async def test_a_case_that_has_made_way_is_not_made_again_but_one_that_failed_is(is_retained):
    """A group's first case and its 19 newest are there. The last verdict has none."""
    bases = [Basis(number + 1, 900 * number, 900 * (number + 1), (), ()) for number in range(22)]
    rulings = [Ruling("watch", "", "ann", at, basis=basis) for at, basis in enumerate(bases)]
    kept = [KeptCase("id", each.version, each.start, each.end, (), at, 9, 9, ()) for at, each in enumerate(bases)]
    made = []

    class Remaking(Keeping):
        def __init__(self):
            self._store = SimpleNamespace(erasures_ended=0)

        async def listed(self, id=None):
            return [kept[0], *kept[2:-1]]

        async def read(self, id, is_wanted):
            return None

        async def _seen_in(self, basis, id):
            made.append(basis.version)

        def _is_retained(self, basis):
            return is_retained

    for ruling in rulings:
        await Remaking()._complete(Verdicts("id", rulings), ruling)
    assert made == [22] * is_retained


def test_every_form_of_a_report_says_when_only_the_busiest_rooms_could_be_searched():
    def says_so():
        forms = (shoal("export", "--format", kind, *asked).stdout for kind in ("json", "csv", "graphml"))
        flags = ['busiest_rooms_only":true' in each.replace('""', '"') for each in forms]
        return {*flags, "only each group's busiest rooms" in shoal("groups", *asked).stdout}

    with rig(1, clock=float(START), retain_s=3600) as cluster:
        asked = "--version", 1, "--in-room", "#nowhere", "--cluster", cluster.directory
        id = group_of(publish(cluster, START, bots(1)), BOT)["id"]
        assert says_so() == {False}
        publish(cluster, START + 7200, [])
        wait_for(lambda: cluster.call("GET", f"/v1/evidence?group={id}&version=1").status == 410, "expiry")
        assert says_so() == {True}
