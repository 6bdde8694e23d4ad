"""Every count in a group's evidence, against a recount of what was sent."""

from collections import Counter, defaultdict

import pytest

from shoal.casework.evidence import EvidenceTally
from shoal.casework.evidence_answer import Said
from shoal.casework.reporters import reporters_of
from shoal.detector.findings import Group, KeywordRate
from shoal.records.keywords import keywords
from shoal.records.record import Message, encode, stable_hash
from shoal.records.sightings import sighted
from shoal.records.table import Table
from shoal.refresh.lead.failures import uncounted
from shoal.refresh.result import CoveredRelays
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from shoal.windows.settings import Settings
from tests.support.cluster import json_lines, rig, wait_for
from tests.support.scripted import END, START, bot_names, bots, chatter, sighting
from tests.support.shift import alias, group_of, read, recount
from tests.support.traffic import made

A, B, C = bot_names(0)[:3]


def check(cluster, result, records, node="n0", **source):
    """Checks every group of the result, and returns their evidence by id."""
    people = recount(records, result["from"], result["to"])
    if rooms := source.get("room"):
        people = {name: [m for m in messages if m["room"] in rooms] for name, messages in people.items()}
    assert result["groups"] and result["messages"] == sum(map(len, people.values()))
    everyone = Counter(word for messages in people.values() for m in messages for word in set(keywords(m["text"])))
    sent_by, found = {}, {}
    for record in records:
        sent_by.setdefault((record.get("id"), record["ts"], record.get("text")), set()).add(record["relay"])
    for group in result["groups"]:
        role = "admin" if group["pattern"] == "conversation" else "analyst"
        evidence = read(
            cluster, "/v1/evidence", node, role, group=group["id"], **source or {"version": result["version"]}
        )
        check_counts(evidence, group, {name: people[name] for name in group["members"]})
        for rate, counts in zip(group["rates"], evidence["keywords"], strict=True):
            others = (everyone[rate["keyword"]] - counts["messages"]) / (result["messages"] - evidence["messages"])
            expected = counts["messages"] / evidence["messages"], others
            assert (rate["members"], rate["background"]) == pytest.approx(expected, rel=0.006)
        assert len(evidence["samples"]) == min(20, evidence["messages"])
        for sample in evidence["samples"]:
            (message,) = (m for m in people[sample["user"]] if m["id"] == sample["id"])
            assert [sample[key] for key in ("ts", "room", "text")] == [message[key] for key in ("ts", "room", "text")]
            assert set(sample["relays"]) == sent_by[sample["id"], sample["ts"], sample["text"]]
        found[group["id"]] = evidence
    return found


def check_counts(evidence, group, theirs):
    def used(message):
        return set(keywords(message["text"])) & set(group["keywords"])

    def bins(messages):
        return [int(message["ts"] - evidence["from"]) // evidence["bin_s"] for message in messages]

    speakers = Counter(bin for messages in theirs.values() for bin in set(bins(messages)))
    usual = speakers.total() / ((evidence["to"] - evidence["from"]) / evidence["bin_s"])
    assert evidence["bursts"] == sorted(bin for bin, count in speakers.items() if count >= max(3, 2 * usual))
    assert sorted(member["name"] for member in evidence["members"]) == group["members"]
    for member in evidence["members"]:
        messages = theirs[member["name"]]
        marked = [message for message in messages if used(message)]
        assert (member["messages"], member["with_keywords"]) == (len(messages), len(marked))
        assert member["in_bursts"] == sum(bin in evidence["bursts"] for bin in bins(messages))
        assert set(member["keywords"]) == set().union(*map(used, messages))
        assert member["keyword_bins"] == sorted(set(bins(marked)))
        assert member["other_bins"] == sorted(set(bins(messages)) - set(bins(marked)))
    for figure in ("messages", "with_keywords"):
        assert evidence[figure] == sum(member[figure] for member in evidence["members"])
    for counts in evidence["keywords"]:
        writers = [name for name, messages in theirs.items() for m in messages if counts["keyword"] in used(m)]
        assert (counts["messages"], counts["members"]) == (len(writers), len(set(writers)))


def tangled():
    """Names that belong to a member for only part of the range, a chain of aliases, and copies that disagree."""
    return [
        alias("hop1", START - 800, A),
        alias("hop2", START - 700, "hop1"),
        alias("Guest", START + 100, "hop2"),
        alias("guest", START + 500, "user7"),
        *(sighting(f"g{ts}", START + ts, "guest", "pitch0a indeed") for ts in (50, 150, 450, 550)),
        sighting("g150", START + 151, A, "pitch0a indeed"),  # the same message, under the person's own name
        alias(B, START + 896, "user8"),
        sighting("taken", START + 897, B, "pitch0a, but no longer from the member"),
        sighting("twice", START + 300, C, "pitch0b z"),
        sighting("twice", START + 300, C, "an edit counts too", relay="r2"),
    ]


def test_evidence_follows_aliases_copies_and_late_records_and_outlives_a_node():
    records = [*chatter(400), *bots(2), *tangled()]
    late = [
        sighting("late", START + 10, C, "pitch0c"),
        alias("ghost", START + 5, C),
        sighting("boo", START + 6, "ghost"),
    ]
    with rig(4, clock=float(START - 900)) as cluster:
        cluster.save(records)
        cluster.close_through(END)
        first = cluster.latest(lambda result: result["to"] == END)
        id = group_of(first, A)["id"]
        members = {member["name"]: member for member in check(cluster, first, records)[id]["members"]}
        assert (members[A]["messages"], members[A]["other_names"], members[B]["messages"]) == (8, ["guest"], 6)
        theirs = read(cluster, "/v1/evidence", group=id, member=A.upper())["samples"]
        assert Counter((sample["user"], sample["name"]) for sample in theirs) == {(A, A): 6, (A, "guest"): 2}

        assert cluster.save(late + records[-3:])["late"] == 6
        cluster.close_through(END + 900)
        newest = wait_for(lambda: (v := read(cluster, "/v1/results")["versions"][0])["version"] > 3 and v, "a reissue")
        again = read(cluster, f"/v1/results/{newest['version']}")
        assert (again["to"], group_of(again, A)["id"]) == (END, id)
        assert check(cluster, again, records + late, "n1")[id]["renamed"] == 2
        check(cluster, first, records, "n1")

        cluster.kill("n0")
        check(cluster, first, records, "n2")
        check(cluster, again, records + late, "n3")


def test_evidence_of_generated_traffic_with_netsplits_and_of_a_query_inside_rooms():
    records = made(Network(Scenario(users=1500, seed=3, outages="heavy")), START, END)
    with rig(3, clock=float(START)) as cluster:
        for first in range(0, len(records), 20_000):
            cluster.save(records[first : first + 20_000])
        cluster.close_through(END)
        result = cluster.latest()
        found = check(cluster, result, records).values()
        assert any(evidence["renamed"] for evidence in found)
        assert any(relay["carries_members"] for evidence in found for relay in evidence["silent"])

        rooms = sorted({record["room"] for record in records if "room" in record})[::2]
        source = {"from": START, "to": END, "room": rooms}
        check(cluster, read(cluster, "/v1/report", **source), records, **source)


def test_a_version_that_missed_windows_still_leaves_them_out_after_they_return():
    records = [*chatter(400), *bots(2)]
    with rig(6, clock=float(START)) as cluster:
        cluster.save(records)
        for name in ("n1", "n2"):
            cluster.kill(name)
        cluster.close_through(END)
        gapped = cluster.latest()
        missing = {(w["lane"], w["start"]) for w in gapped["coverage"]["windows"] if w["state"] == "missing"}
        status = cluster.status()
        assert status["missing_windows"] == len(missing) > 0
        assert status["summary"].startswith("2 of 6 nodes are down (n1, n2), ")
        assert f"shoal_missing_windows {len(missing)}.0" in cluster.call("GET", "/metrics").body.decode()

        cluster.local.start("n1", "n2")
        cluster.latest(lambda result: result["messages"] == len(records))
        lane = {record["user"]: stable_hash(record["user"]) % 12 for record in records}
        counted = [record for record in records if (lane[record["user"]], record["ts"] // 150 * 150) not in missing]
        for evidence in check(cluster, gapped, counted).values():
            lanes = Counter(lane[member["name"]] for member in evidence["members"])
            assert {(w["lane"], w["start"], w["members"]) for w in evidence["missing"]} == {
                (*window, lanes[window[0]]) for window in missing
            }


def test_samples_name_every_relay_whatever_its_clock_and_whichever_node_is_down():
    records = made(Network(Scenario(users=1500, seed=3, outages="none", own_times=True)), START, END)
    with rig(3, clock=float(START)) as cluster:
        for first in range(0, len(records), 20_000):
            cluster.call("POST", "/v1/records", json_lines(records[first : first + 20_000]).encode(), node="n1")
        cluster.close_through(END)
        result, sent_by = cluster.latest(), defaultdict(set)
        cluster.kill("n1")
        for record in records:
            sent_by[record["id"]].add(record["relay"])
        samples = [
            each for group in result["groups"] for each in read(cluster, "/v1/evidence", group=group["id"])["samples"]
        ]
        assert [set(each["relays"]) for each in samples] == [sent_by[each["id"]] for each in samples]
        assert any(result["coverage"]["wrong_clocks"].keys() & each["relays"] for each in samples)


def test_an_edit_has_its_own_relays_and_an_older_copy_is_looked_up():
    first, cut, edit = (Message("ann", "1", START + 5.0, "#a", text) for text in ("Hello all", "hello", "bye"))
    saved = Table.of(
        [
            sighted(first, [("a", START + 5), ("slow", START - 25), ("unlisted", START + 5), (None, START + 5)]),
            sighted(cut, [("cuts", START + 6)]),
            sighted(edit, [("edited", START + 60)]),
            sighted(Message("bob", "1", 0.0, "#a", first.text), [("edited", START + 5)]),
            encode(first),
        ]
    )
    result = uncounted(END, Settings(lanes=1))
    result.coverage.relays = [CoveredRelays(START, ["a", "cuts", "edited", "slow"], [])]
    said = [Said("ann", "ann", None, "1", START + ts, "#a", text) for ts, text in ((5, first.text), (60, edit.text))]
    assert reporters_of(said, saved, result) == [({"a", "cuts", "slow"}, [("ann", START + 5)]), ({"edited"}, [])]


def test_a_result_outlives_its_messages():
    with rig(1, clock=float(START), retain_s=900) as cluster:
        cluster.save([*chatter(400), *bots(2)])
        cluster.close_through(END)
        id = cluster.latest()["groups"][0]["id"]
        path, folder = f"/v1/evidence?version=1&group={id}", cluster.directory / "n0" / "sightings"
        assert cluster.call("GET", path).status == 200 and not folder.exists()
        folder.mkdir()
        (folder / f"{START // 150}-1").touch()  # as one from before an upgrade was finished
        cluster.kill("n0")
        cluster.local.start("n0")
        cluster.close_through(END + 900)
        wait_for(lambda: cluster.call("GET", path).status == 410, "the messages to expire")
        cluster.close_through(END + 1800)  # they stay on disk for one more horizon
        wait_for(lambda: not folder.exists(), "the sightings to expire")
        assert read(cluster, "/v1/report", version=1, group=id)["groups"][0]["id"] == id


def test_the_samples_have_the_members_with_the_least_evidence_however_many_have_more():
    spam = [Message(f"bot{n}", "1", START + 1.0, "#a", "cheap coins at dawn") for n in range(60)]
    chat = [
        Message(f"regular{n}", str(turn), START + 9.0 * turn, "#b", "at home") for n in range(3) for turn in range(9)
    ]
    table = Table.of(list(map(encode, [*spam, *chat])))
    group = Group(members=sorted(table.names), keywords=["cheap", "coins", "at"], rooms=[], score=1)
    tally = EvidenceTally.of(table, group, START, END)
    sampled, weakest = (
        {table.names[user] for user in table.user[rows]} for rows in (tally.sampled(None), tally.weakest)
    )
    assert weakest == {"regular0", "regular1", "regular2"} < sampled and len(sampled) == 20


@pytest.mark.parametrize("has_rates", [True, False], ids=["a period", "a long result"])
def test_talk_in_everyday_keywords_makes_nobody_stronger_and_is_nobodys_most_telling_message(has_rates):
    lure, talk = "grab it here this week https://coins.example/go", "is it here this week"
    posts = {f"bot{n}": [lure] * 4 for n in range(20)} | {f"regular{n}": [lure] + [talk] * 40 for n in range(4)}
    posts["moderator"] = ["avoid coins.example/go"] * 9 + [talk] * 40
    said = [Message(user, str(n), START + 9.0 * n, "#a", text) for user in posts for n, text in enumerate(posts[user])]
    table, usual = Table.of(list(map(encode, said))), {"coins.example/go": 0, "grab": 0.001}
    usual |= dict.fromkeys(["it", "here", "this", "week"], 0.05)
    rates = [KeywordRate(keyword, 0.5, rate) for keyword, rate in usual.items() if has_rates]
    group = Group(members=sorted(posts), keywords=list(usual), rooms=[], score=1, rates=rates)
    tally = EvidenceTally.of(table, group, START, END)
    weakest = {message.user: message.text for message in map(table.message, tally.weakest.tolist())}
    assert weakest == {user: texts[0] for user, texts in posts.items() if not user.startswith("bot")}
