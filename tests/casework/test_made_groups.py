"""Groups that analysts make, on a real cluster: their people, roles, verdicts, erasure, restore and expiry."""

import contextlib
import json
import re

import pytest

from shoal import Client, Error, Refused
from shoal.deploy.local import cluster as local
from tests.support.cluster import Rig, rig, shoal, shoal_json, wait_for
from tests.support.crews import publish, start_of
from tests.support.events import VERDICTS, subscribed
from tests.support.scripted import START, sighting
from tests.support.traces import files_with

CREW = ["Mule0", "Mule1", "Mule2"]  # too few for the detector
NAMES = [each.lower() for each in CREW]
SECRET = "xylograph"


def lures(period=0):
    at = start_of(period)
    return [
        *(
            sighting(f"l{id}", at + 100 * n + 9, id, f"prize {n} at https://lure.example/go")
            for n, id in enumerate(CREW)
        ),
        sighting("own", at + 500, "Mule1", f"my {SECRET} is due", "#clinic") | {"tags": ["net:77ab"]},
        sighting("tag", at + 510, "Mule2", "hello there", "#other") | {"tags": ["net:77ab"]},
        sighting("warn", at + 600, "warden", "do not open lure.example/go"),
    ]


def renamed(old, new, ts):
    return [{"ts": ts, "relay": "r0", "user": user, "same_as": old} for user in (new, old)]


def holders():
    """The first Pat becomes Guest7, and a stranger takes the name. Kim only changes hers. One shows a nick."""
    return [
        sighting("p1", START + 20, "Pat", "first"),
        *renamed("Pat", "Guest7", START + 30),
        sighting("p2", START + 40, "Guest7", "second"),
        sighting("p3", START + 50, "PAT", "a stranger"),
        sighting("k1", START + 20, "Kim", "first"),
        {"ts": START + 30, "relay": "r0", "user": "Kimmy", "same_as": "Kim"},
        sighting("k2", START + 40, "Kimmy", "second"),
        sighting("n1", START + 40, "UC77", "hello") | {"nick": "Starlight"},
    ]


def notices():
    """The detector takes these for a harmless crowd."""
    said = ((n, f"new{n // 4:02}") for n in range(48))
    return [
        sighting(f"j{at}", START + 17 * at, who, f"{who} has joined the channel", f"#r{at % 5}") for at, who in said
    ]


@pytest.fixture(scope="module")
def cluster():
    with rig(3, clock=float(START), lanes=3) as cluster:
        publish(cluster, 0, lures(), holders(), notices())
        yield cluster


@pytest.fixture
def client(cluster):
    return Client(cluster.directory)


def people(draft):
    return [each.name for each in draft.people]


def banned(client):
    return sorted(id for each in client.bans().people for id in each.ids)


def test_a_group_from_a_search_has_all_that_another_has(cluster, client):
    published = cluster.call("GET", "/v1/results/1").body
    draft = client.preview_group(search="lure.example")
    assert people(draft) == [*NAMES, "warden"] and draft.keywords == ["lure.example/go"]
    assert [each.sample.text for each in draft.people][-1] == "do not open lure.example/go"
    assert client.queue(group=draft.id).total == 0
    cluster.save([sighting("late", START + 700, "latecomer", "https://lure.example/go")])

    with subscribed(cluster, "group.made", *VERDICTS) as tool:
        group = client.make_group(draft, "one link", excepting=["warden"], by="Ana")
        assert group.members == NAMES and client.make_group(draft, "one link", excepting=["warden"]) == group
        with pytest.raises(Refused, match="not the same"):
            client.make_group(draft, "with the warden")
        (row,) = client.queue(group=group.id, verdict="open", full=True, since=START, keyword="lure.example").groups
        assert (row.members, row.made.by, row.made.signed, row.made.q) == (NAMES, "admin", "Ana", "lure.example")
        evidence = client.evidence(group.id)
        assert (evidence.messages, evidence.with_keywords, evidence.members_by_tag()) == (5, 3, [(1, 2)])
        assert {relay for each in evidence.samples for relay in each.relays} == {"r0"}
        client.claim(group.id)
        client.verdict(group.id, "coordinated", "a scam")
        made, given = sorted(tool.distinct(2), key=lambda each: each["event"])
    assert (made["group"]["members"], made["group"]["made"]["source"]) == (NAMES, "search")
    assert given["banned_ids"] == banned(client) == CREW
    assert client.queue(group=group.id, verdict="coordinated").groups[0].assignee is None
    wait_for(
        lambda: [it["messages"] for it in client.request("GET", "/v1/cases") if it["group"] == group.id] == [5],
        "a case",
    )
    assert [each.id for each in client.person_evidence("Mule1").cases[0].messages] == ["lMule1", "own"]
    assert "from a search for lure.example" in shoal("group", group.id, "--cluster", cluster.directory).stdout
    assert cluster.call("GET", "/v1/results/1").body == published
    client.withdraw_verdict(group.id)


def test_an_analyst_makes_a_group_of_a_near_miss(cluster, monkeypatch):
    monkeypatch.setenv("SHOAL_TOKEN", cluster.local.tokens["analyst"])
    where = "--cluster", cluster.directory
    number = re.search(r"(\d+)\. 12 accounts", shoal("groups", "--why-not", "joined", *where).stdout)[1]
    assert "has joined" not in shoal("make", "--near-miss", number, *where).stdout
    group = shoal_json("make", "--near-miss", number, "--reason", "no notices", "--yes", *where)
    assert group["members"] == sorted({each["user"] for each in notices()}) and group["made"]["version"] == 1
    assert "from a near miss of version 1" in shoal("group", group["id"], *where).stdout


def test_a_group_of_nobody_is_refused(client):
    with pytest.raises(Error, match="nobody in it"):
        client.make_group(client.preview_group(search="unsaid"), "no match")


def test_no_name_is_guessed(cluster, client):
    first = next(each.user for each in client.search("second").messages if each.id == "p2")
    typed = ["pat", "KIMMY", "nobody", "starlight", "@Mule0"]
    draft = client.preview_group(typed)
    assert [(each.name, each.ids) for each in draft.people] == [("kim", ["Kim", "Kimmy"])]
    doubts = {each.name: each.holders for each in draft.doubts}
    assert doubts == {"pat": ["pat", first], "nobody": [], "starlight": ["uc77"], "@Mule0": ["mule0"]}
    with pytest.raises(Refused, match="@Mule0"):
        client.make_group(draft, "a list")
    with pytest.raises(Error, match="exactly one"):
        client.make_group(client.preview_group(["kim"]), "a list", excepting=["kin"])

    for chosen, ids in (first, ["Guest7", "Pat"]), ("pat", ["PAT"]):
        group = client.make_group(client.preview_group(["pat"], people=[chosen]), "one of them")
        client.verdict(group.id, "coordinated", "it was this one")
        assert group.members == [chosen] and banned(client) == ids
        assert client.account(chosen).made_groups == [group.id]
        client.withdraw_verdict(group.id)
    assert people(client.preview_group(["guest7"])) == [first]


def test_only_those_whom_a_preview_shows_can_be_saved(cluster, client):
    draft = cluster.call("POST", "/v1/made-groups/preview", {"names": ["user1", "user2", "user3"]}).json()
    new = {"source": draft["source"], "members": ["user1", "user2", "user3"], "reason": "odd"}

    def save(**changes):
        return cluster.call("PUT", f"/v1/made-groups/{draft['id']}", new | changes).status

    assert save(members=["user1", "user4"]) == 409
    assert save(source={"names": ["user1"]}) == save(members=[]) == save(reason=" ") == 400
    client.request("PATCH", "/v1/allowlist", json={"add": ["user3"], "reason": "our bot"})
    assert save() == 409 and client.preview_group(new["members"]).allowlisted == ["user3"]
    client.request("PATCH", "/v1/allowlist", json={"remove": ["user3"]})
    assert save() == 200
    client.request("PATCH", "/v1/allowlist", json={"add": ["user1"], "reason": "our bot"})
    assert client.queue(group=draft["id"]).groups[0].size == 2
    assert client.verdict_on_all(client.reach(draft["id"]), "watch", "odd").ruled == [draft["id"]]
    client.request("PATCH", "/v1/allowlist", json={"remove": ["user1"]})
    assert client.queue(group=draft["id"], verdict="open").groups[0].unseen == 1

    bad = {}, {"names": ["a"], "q": "b"}, {"q": "..."}, {"surge": "s-0"}, {"near_miss": 99}, {"q": "a", "version": 1}
    assert {cluster.call("POST", "/v1/made-groups/preview", each).status for each in bad} == {400}
    assert cluster.call("GET", "/v1/report?group=m-0000000000").status == 404


def test_an_analyst_gets_no_message_through_a_made_group(cluster, client):
    def ask(method, path, body=None):
        return cluster.call(method, f"/v1/{path}", body, role="analyst")

    assert ask("POST", "made-groups/preview", {"q": SECRET}).status == 403
    answers = [draft := ask("POST", "made-groups/preview", {"names": NAMES})]
    id, source = draft.json()["id"], draft.json()["source"]
    answers.append(ask("PUT", f"made-groups/{id}", {"source": source, "members": NAMES, "reason": "odd"}))
    answers.append(ask("PUT", f"verdicts/{id}", {"verdict": "watch", "reason": "this keeps a case"}))
    assert [each.status for each in answers] == [200] * 3
    wait_for(lambda: SECRET.encode() in cluster.call("GET", f"/v1/case?group={id}&kept=true").body, "the case")
    for more in ("", "&kept=true", "&version=1"):
        assert {ask("GET", f"{path}?group={id}{more}").status for path in ("case", "evidence")} == {403}
        answers.append(ask("GET", f"report?group={id}{more}"))
    reads = "queue?full=true", "queue?format=csv", "cases", "people/evidence?name=mule1", "lookup?user=mule1"
    answers += (ask("GET", path) for path in (*reads, f"reach?group={id}"))
    assert {each.status for each in answers} == {200}
    assert ask("GET", f"report?group={id}&in_room=%23clinic").json()["groups"] == []
    answers.append(ask("POST", "rules", {"like": id, "rooms": ["#a"], "reason": "to read its words"}))
    assert not [each.body for each in answers if any(it in each.body for it in (SECRET.encode(), b"clinic", b"prize"))]

    tagged = client.make_group(client.preview_group(tag="net:77ab"), "one network")
    assert tagged.members == ["mule1", "mule2"] and tagged.made.has_tag
    log = cluster.call("GET", "/v1/audit").body
    assert b"77ab" not in log + cluster.call("GET", f"/v1/case?group={tagged.id}").body and b"messages_of" in log


def test_an_account_leads_to_others_and_the_commands_make_a_group(cluster, client, tmp_path):
    where = "--cluster", cluster.directory
    leads = {each.kind: each for each in client.leads("Mule1").leads}
    assert leads.keys() == {"link", "tag"} and leads["tag"].people == ["mule2"]
    assert {*leads["link"].people} >= {"mule0", "mule2", "warden"}
    assert "lure.example/go" in shoal("account", "mule1", "--leads", *where).stdout

    (tmp_path / "names").write_text("Mule2\n\nuser3\n")
    asked = "make", "Mule0", "--names-from", tmp_path / "names", *where
    before = client.queue().total
    assert "3 accounts" in shoal(*asked).stdout
    assert "--yes" in shoal(*asked, "--reason", "odd", status=1).stderr
    assert '"pat" has had more' in shoal("make", "pat", "--reason", "odd", "--yes", *where, status=1).stderr
    assert client.queue().total == before
    assert shoal_json(*asked, "--except", "user3", "--reason", "odd", "--yes")["members"] == ["mule0", "mule2"]


def test_a_made_group_outlasts_a_node_an_erasure_a_restore_and_its_messages(tmp_path):
    with contextlib.ExitStack() as stack:
        old = Rig(stack.enter_context(local.running(tmp_path / "old", 3, {"clock": float(START), "lanes": 3})))
        publish(old, 0, lures())
        client = Client(old.directory)
        old.kill("n2")
        ruled = client.make_group(client.preview_group(search="lure.example"), "Mule2 leads it", excepting=["warden"])
        unruled = client.make_group(client.preview_group(["mule2", "warden", "user9"]), "to be forgotten")
        alone = client.make_group(client.preview_group(["mule2"]), "only them")
        stale = client.preview_group(NAMES)
        client.verdict(ruled.id, "coordinated", "a scam")
        old.local.start("n2")

        client.erase("mule2")
        with pytest.raises(Refused, match="mule2"):
            client.make_group(stale, "shown before the erasure")
        rows = {row.id: row for row in client.queue(full=True).groups}
        assert {id: row.members for id, row in rows.items()} == {ruled.id: NAMES[:2], unruled.id: ["user9", "warden"]}
        assert rows[ruled.id].made.reason == "[erased] leads it" and banned(client) == CREW[:2]
        assert old.call("GET", f"/v1/report?group={alone.id}").status == 404
        assert "mule2" not in json.dumps(client.request("GET", "/v1/audit")).lower()
        assert "mule2" not in repr([client.preview_group(search="lure.example"), client.leads("mule1")]).lower()
        wait_for(lambda: not files_with(old.directory, "mule2"), "the name to leave the disks")
        wait_for(lambda: any(each["messages"] for each in client.request("GET", "/v1/cases")), "the case")
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
    shoal("restore", tmp_path / "backup", "--dir", tmp_path / "new", "--since", old.directory)

    with local.running(tmp_path / "new", None, {}) as running:
        new, client = Rig(running), Client(running.directory)
        assert {row.id for row in client.queue().groups} == {ruled.id, unruled.id}
        assert new.when_sealed("GET", f"/v1/evidence?group={unruled.id}").status == 410
        publish(new, 9 * 96)
        wait_for(lambda: [row.id for row in client.queue().groups] == [ruled.id], "the other to expire")
        assert client.evidence(ruled.id).messages == 3 and banned(client) == CREW[:2]
        assert client.verdict(ruled.id, "benign", "a misunderstanding").released == NAMES[:2]
