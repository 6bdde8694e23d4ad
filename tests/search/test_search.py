"""Search, conversations and accounts, as their users meet them."""

import json
import random
from urllib.parse import urlencode

import pytest

import shoal as library
from shoal.traffic.network import Network
from shoal.traffic.scenario import Scenario
from shoal.windows.segments.planning import SEGMENT
from tests.node.test_bounds import node_with
from tests.search.test_equals_scan import Chat, ask, check, check_search, wait_for_review
from tests.support.cluster import call, rig, shoal, shoal_json, wait_for
from tests.support.crews import posting, publish
from tests.support.scripted import END, START, sighting
from tests.support.traces import files_with

ESCAPING = "look \x1b[2J\u202e here"


@pytest.fixture(scope="module")
def cluster():
    quiet = [sighting(str(n), START + 20 * (n // 3), f"u{n % 7}", f"line{n}", "#quiet") for n in range(120)]
    names = [{"user": "Guest", "same_as": "crew00", "ts": START + 1}, {"user": "guest", "same_as": "u1", "ts": END - 9}]
    odd = [
        sighting("g1", START + 2, "guest", ESCAPING, ESCAPING) | {"nick": ESCAPING},
        sighting("g2", END - 1, "guest"),
    ]
    with rig(3, clock=float(START)) as cluster:
        cluster.group = publish(cluster, 0, posting(0, "crew"), quiet, names, odd)["crew"]
        yield cluster


def test_a_conversation_reaches_as_far_as_it_must_and_keeps_the_order_of_ids(cluster):
    client = library.Client(cluster.directory)
    for number, around in (60, 2), (10, 40), (119, 5):
        found = client.conversation("#quiet", START + 20 * (number // 3), str(number), around=around)
        assert [int(each.id) for each in found.messages] == list(range(120))[
            max(number - around, 0) : number + around + 1
        ]
        assert found.messages[found.anchor].id == str(number)
    assert client.conversation("#nowhere", START + 5).messages == []


def test_an_account_has_all_of_a_persons_names_and_their_groups(cluster):
    client, theirs = (
        library.Client(cluster.directory),
        [e for e in cluster.messages(START, END) if e["user"] == "crew00"],
    )
    client.verdict(cluster.group, "watch", "odd", excepting=["crew01"])
    assert [(each.verdict, each.ruled) for each in client.account("crew01").groups] == [(None, "excepted")]
    found = shoal_json("account", "CREW00", "--cluster", cluster.directory)
    assert (found["names"], found["nicks"], found["messages"]) == (["crew00", "guest"], [ESCAPING], len(theirs))
    assert (found["first_seen"], found["last_seen"]) == (START + 2, max(each["ts"] for each in theirs))
    assert set(found["rooms"]) == {each["room"] for each in theirs}
    assert [(each["id"], each["verdict"]) for each in found["groups"]] == [(cluster.group, "watch")]

    last_holder = client.account("guest")
    assert (last_holder.name, last_holder.others, last_holder.groups) == ("u1", ["crew00"], [])
    assert client.search("look", user="guest").users == client.search(user=ESCAPING).users == ["crew00"]
    assert (client.account("nobody").messages, client.account("nobody").first_seen) == (0, None)


def test_the_commands_turn_pages_and_keep_users_text_from_the_terminal(cluster):
    at = "--cluster", cluster.directory
    for command in ("search", "look"), ("account", "crew00"), ("conversation", ESCAPING, START, "--id", "g1"):
        shown = shoal(*command, *at).stdout
        assert "look \\x1b[2J\\u202e here" in shown and shown.replace("\n", "").isprintable()
    first = shoal("search", "--room", "#quiet", "--limit", 110, *at).stdout
    rest = shoal_json("search", "--room", "#quiet", *first.split()[-2:], *at)
    assert (rest["total"], len(rest["messages"]), rest["next"]) == (120, 10, None)
    assert shoal_json("search", "here look", *at)["total"] == 0 < shoal_json("search", "here", "look", *at)["total"]


@pytest.mark.parametrize("start", [START, START + 200, START - 1000])
def test_its_coverage_is_a_querys(cluster, start):
    ours = ask(cluster, "search", q="absent", **{"from": start, "to": END - 200})["coverage"]
    assert ours["short"]["runs"] == cluster.query(start, END - 200, coverage="short")["coverage"]["short"]["runs"]


@pytest.mark.parametrize(
    ("asked", "status", "reason"),
    [
        (f"search?to={END + 1}", 409, "not sealed"),
        (f"search?from={END}", 409, "not sealed"),
        (f"conversation?room=a&ts={END}", 409, "not sealed"),
        ("search?from=1000", 410, "no longer retained"),
        ("search?to=1000", 410, "no longer retained"),
        ("conversation?room=a&ts=1000", 410, "no longer retained"),
        (f"search?from={END}&to={START}", 400, "backward"),
        ("search?q=!?", 400, "punctuation"),
        ("search?before=7", 400, "earlier page"),
        ("search?user=", 400, "user"),
        ("search?word=a", 400, "word"),
    ],
)
def test_what_cannot_be_answered_in_full_is_refused(cluster, asked, status, reason):
    answer = cluster.call("GET", f"/v1/{asked}")
    assert answer.status == status and reason in answer.json()["error"]


def test_every_call_is_audited_and_an_erasure_reaches_both_the_answers_and_the_log():
    with rig(1, clock=float(START)) as cluster:
        assert ask(cluster, "search")["total"] == 0
        publish(cluster, 0, [sighting("1", START + 1, "zebedee", "xyzzy plugh")])
        token = shoal_json("token", "add", "ivy", "--role", "investigator", "--cluster", cluster.directory)["token"]
        paths = "search?q=zebedee&user=zebedee", f"conversation?room=a&ts={START}", "account?name=zebedee"
        assert {call(cluster.url("n0"), "GET", f"/v1/{path}", token=token).status for path in paths} == {200}
        assert [each["call"] for each in ask(cluster, "audit", name="ivy")] == [f"GET /v1/{path}" for path in paths]
        library.Client(cluster.directory).erase("zebedee")
        assert ask(cluster, "search", q="xyzzy")["total"] == 0
        assert not files_with(cluster.directory, "zebedee")


def test_windows_that_no_node_has_are_refused_or_else_listed():
    with rig(7, clock=float(START), lanes=7) as cluster:
        windows = cluster.latest(lambda _: True) if publish(cluster, 0, posting(0, "crew")) else None
        total, lost = ask(cluster, "search")["total"], windows["coverage"]["windows"][0]["holders"]
        for name in lost:
            cluster.kill(name)
        node = min(set(cluster.names).difference(lost))
        refusal = wait_for(
            lambda: (it := cluster.call("GET", "/v1/search", node=node)).status != 503 and it, "an answer"
        )
        assert refusal.status == 409 and "missing" in refusal.json()["error"]
        span = {"from": START, "to": END, "allow_missing": "true"}
        found = ask(cluster, "search", node, **span)
        listed = cluster.when_sealed("GET", f"/v1/messages?{urlencode(span)}", node=node).body.splitlines()
        assert 0 < found["total"] == len(listed) < total
        missing = [each for each in found["coverage"]["windows"] if START <= each["start"] < END]
        assert missing and found["coverage"]["short"]["runs"][0]["sealed"] == 7 * 6 - len(missing)


def test_copies_on_both_sides_of_a_growth_count_once():
    chat = Chat(3)
    with rig(3, clock=float(START), lanes=3) as cluster:
        cluster.save(first := chat.period(START))
        cluster.close_through(END)
        cluster.join("n3", "n4")
        for start in END, END + 900:
            cluster.save([*chat.period(start), *first[::3]])
            cluster.close_through(start + 900)
            wait_for_review(cluster, start + 900)
        assert [run["lanes"] for run in ask(cluster, "search")["coverage"]["short"]["runs"]] == [3, 5]
        check(cluster, random.Random(3), cluster.names)


def test_large_windows_are_counted_in_stretches_and_their_keys_compared_in_shares(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import shoal.refresh.work.stretches as s; s.STRETCH_RECORDS = 2000\n"
        "import shoal.search.searchers as s; s.MOST_SOUGHT = 750"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    network, end = Network(Scenario(users=400, relays=20, seen_by=0.3, outages="heavy", own_times=True)), START + 2700
    with rig(3, clock=float(START), lanes=3) as cluster:
        for start in range(START, end, 900):
            parcels = network.parcels(start, start + 900, range(20), 10**5)
            records = [json.loads(line) for each in parcels for line in each.body.splitlines()]
            misnamed = {each["user"] for each in records[:40]}
            for each in records[: len(records) // 20]:
                each["user"] += "_" * (each["user"] in misnamed and "text" in each)
            cluster.save({"user": f"{name}_", "same_as": name, "ts": start} for name in misnamed)
            for half in records[::2], records[1::2]:
                cluster.save(half)
            cluster.close_through(start + 900)
            wait_for_review(cluster, start + 900)
        listed, span = cluster.messages(START, end), {"from": START, "to": end, "limit": 1000}
        assert ask(cluster, "search", **span)["total"] == len(listed)
        for given in {"q": "you"}, {"q": '"of the"'}, {"user": min(misnamed)}, {"room": listed[0]["room"], "q": "the"}:
            assert check_search(cluster, "n1", listed, span | given)


def test_a_person_is_named_by_just_the_aliases_that_bear_on_the_range():
    renames = [{"user": "b", "same_as": "a", "ts": START + 10}, {"user": "c", "same_as": "b", "ts": START + 1500}]
    records = [*renames, sighting("1", START + 3200, "c")]
    with rig(1, clock=float(START), lanes=3, retain_s=1800) as cluster:
        for start in range(START, START + 3600, 900):
            cluster.save(
                [sighting(str(start), start), *(each for each in records if start <= each["ts"] < start + 900)]
            )
            cluster.close_through(start + 900)
        span = {"from": START + 3100, "to": START + 3600}
        assert check_search(cluster, "n0", cluster.messages(*span.values()), span | {"user": "b", "limit": 5}) == 1


def cut_and_misnamed():
    """The cut copies lie in other lanes and a later slot, and only they have `scam`."""
    whole = sighting("1", START + 149, "ann", "look at all of them scamper")
    cut = whole | {"text": whole["text"][:-3], "ts": START + 150}
    copies = [cut | {"user": f"ann{n}", "relay": f"r{n}"} for n in (1, 2)]
    return [whole, *copies, *({"user": each["user"], "same_as": "ann", "ts": START} for each in copies)]


def test_a_copy_that_was_cut_inside_a_word_and_has_another_name_does_not_match():
    with rig(1, clock=float(START)) as cluster:
        publish(cluster, 0, cut_and_misnamed())
        listed = cluster.messages(START, END)
        for _ in "unindexed", "indexed":
            for given in {"limit": 10}, {"limit": 10, "user": "ann"}:
                assert [check_search(cluster, "n0", listed, given | {"q": q}) for q in ("scam", "scamper")] == [0, 1]
            wait_for(lambda: len(list(cluster.directory.rglob(f"{SEGMENT}*"))) >= 3, "the segments")


def test_such_a_copy_does_not_match_among_very_many_matches(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("import shoal.search.searchers as s; s.MOST_SOUGHT = 1")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with rig(1, clock=float(START)) as cluster:
        publish(cluster, 0, [*cut_and_misnamed(), *(sighting(f"s{n}", START + n, f"s{n}", "scam") for n in range(9))])
        found = ask(cluster, "search", q="scam")
    assert (found["total"], found["coverage"]["copies_capped"]) == (9, False)


def test_a_search_goes_by_the_clocks_of_the_sealed_windows_and_starts_no_analysis():
    """The slow relay's error shows only once its late copies are sealed."""

    def found():
        answer = ask(cluster, "search", q="okapi")
        assert not any(node["messages_received"].get("analysis") for node in cluster.status()["nodes"])
        snapshots.add(answer["coverage"]["snapshot"])
        return answer["people"], answer["first"]["ts"]

    talk, snapshots = [sighting(n, START + 330 + n, f"u{n}") for n in range(4)], set()
    with rig(3, clock=float(START)) as cluster:
        cluster.save([{"ts": START + 300, "user": "bob_away", "same_as": "bob", "relay": "a"}])
        cluster.save([sighting("o", START + 280, "bob_away", "okapi", relay="slow")])
        cluster.save(each | {"relay": relay} for each in talk for relay in "ab")
        cluster.close_through(START + 450)
        assert found() == ({"bob_away": 1}, START + 280)
        cluster.save(each | {"relay": "slow", "ts": each["ts"] - 25} for each in talk)
        assert found() == ({"bob_away": 1}, START + 280) and len(snapshots) == 1
        cluster.close_through(START + 600)
        assert found() == ({"bob": 1}, START + 305) and len(snapshots) == 2


def test_a_search_for_a_renamed_users_line_starts_no_analysis_beside_a_relay_that_lags():
    with rig(3, clock=START) as cluster:
        cluster.save([sighting(1, START + 400, "bob_away", "okapi")])
        cluster.save([sighting(2, START + ts, relay=relay) for relay, ts in (("a", 10), ("b", 20))])
        cluster.save([{"ts": START + 300, "user": "bob_away", "same_as": "bob"}])
        cluster.close_through(START + 600)
        assert ask(cluster, "search", q="okapi")["people"] == {"bob": 1}
        assert not any(node["messages_received"].get("analysis") for node in cluster.status()["nodes"])


def test_it_measures_a_clock_that_no_refresh_has_seen():
    """Only the slow clock's error shows that its text is a cut copy, and that its other line follows the rename."""
    errors, records = {"r0": 0, "r1": 0, "r2": 0, "slow": -40}, []
    for number in range(20):
        said = sighting(str(number), START + 60 + 10 * number, f"u{number}", "look at all of them scamper")
        records += (said | {"relay": relay, "ts": said["ts"] + error} for relay, error in errors.items())
    records[-1]["text"] = "look at all of them scam"
    records += [{"user": "guest", "same_as": "ann", "ts": START + 100, "relay": relay} for relay in ("r0", "r1")]
    with rig(1, clock=float(START), lanes=3) as cluster:
        cluster.save([*records, sighting("g", START + 80, "guest", "hello", relay="slow")])
        cluster.close_through(START + 300)
        listed, asked = cluster.messages(START, START + 300), ({"q": "scam"}, {"q": "look"}, {"user": "ann"})
        assert [check_search(cluster, "n0", listed, each | {"limit": 50}) for each in asked] == [0, 20, 1]


def test_long_texts_are_counted_in_parts_and_come_in_shorter_pages(tmp_path, monkeypatch):
    small = "import shoal.reading.scan as a, shoal.search.service as b; a.STEP_BYTES = b.FULL_PAGE_CHARACTERS = 1 << 20"
    with node_with(small, tmp_path, monkeypatch, lanes=2) as (cluster, _):
        logs = [sighting(n, START + 7 * n, f"u{n % 40}", f"traceback {n} " + "line " * 20_000) for n in range(120)]
        for copies in logs, [each | {"relay": "r9", "ts": each["ts"] + 1} for each in logs]:
            assert not cluster.save(copies)["rejected"]
        cluster.close_through(END)
        pages = [cluster.when_sealed("GET", path := "/v1/search?q=traceback&limit=1000").json()]
        while pages[-1]["next"]:
            pages.append(cluster.when_sealed("GET", f"{path}&before={pages[-1]['next']}").json())
        assert [page["total"] for page in pages] == [120, 120]
        assert [each["text"] for page in pages for each in page["messages"]] == [each["text"] for each in logs[::-1]]
        around = urlencode({"room": logs[60]["room"], "ts": logs[60]["ts"], "id": 60})
        found = cluster.when_sealed("GET", f"/v1/conversation?{around}").json()
        assert [each["text"] for each in found["messages"]] == [each["text"] for each in logs[35:86]]


def test_a_search_that_fails_for_a_nodes_own_trouble_reports_no_missing_window(tmp_path, monkeypatch):
    full = "import shoal.search.lane_search as s\ndef f(*_): raise OSError(24, 'Too many open files')\ns.tally_of = f"
    with node_with(full, tmp_path, monkeypatch) as (cluster, _):
        cluster.save([sighting(1, START, "ann", "an okapi")])
        cluster.close_through(END)
        answer = cluster.call("GET", "/v1/search?q=okapi&allow_missing=true")
        assert answer.status == 503 and "Too many open files" in answer.json()["error"]
