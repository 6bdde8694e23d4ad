"""Look-ups, verdicts, the allowlist and exports, through the HTTP interface and the commands."""

import csv
import io
import json

import networkx
import pytest

from tests.support.cluster import rig, shoal, shoal_json
from tests.support.etcd import require_etcd
from tests.support.scripted import END, START, bot_names, sighting
from tests.support.shift import CREW, JOINER, LEAVER, alias, group_of, period, read, recount, run_two_periods

BOT = bot_names(1)[5]


@pytest.fixture(scope="module")
def shift():
    with rig(3, clock=float(START)) as cluster:
        cluster.save([alias("Mask", END + 1, BOT), sighting("masked", END + 2, "mask")])
        run_two_periods(cluster)
        yield cluster


def test_groups_keep_their_ids_in_results_and_queries(shift):
    first, second = read(shift, "/v1/results/1"), read(shift, "/v1/results/2")
    id = group_of(first, BOT)["id"]
    assert first["tracking"][id]["status"] == "new"
    assert second["tracking"][id] == {
        "status": "continuing",
        "first_seen": END,
        "compared_with": 1,
        "joined": [JOINER],
        "left": [LEAVER],
        "left_at": END,
    }
    assert shift.query(END, END + 900)["groups"] == second["groups"]


@pytest.mark.parametrize(
    ("asked", "versions", "member"),
    [
        ({"user": BOT.upper()}, [2, 1], BOT),
        ({"user": LEAVER}, [1], LEAVER),
        ({"user": "MASK"}, [2, 1], BOT),
        ({"keyword": "Pitch1a, pitch1b!"}, [2, 1], None),
        ({"keyword": "pitch1a pitch0a"}, [], None),
        ({"user": "user7"}, [], None),
    ],
)
def test_look_ups(shift, asked, versions, member):
    id, found = group_of(shift.latest(), BOT)["id"], read(shift, "/v1/lookup", "n1", **asked)
    assert [(m["result"]["version"], m["group"], m["member"], m["size"]) for m in found["matches"]] == [
        (version, id, member, 15) for version in versions
    ]
    assert (found["searched"], found["unreadable"], found["next"]) == (2, [], None)


@pytest.mark.parametrize(
    ("method", "path", "body", "status"),
    [
        ("GET", "/v1/lookup", None, 400),
        ("GET", "/v1/lookup?user=a&keyword=b", None, 400),
        ("GET", "/v1/report?version=99", None, 404),
        ("GET", "/v1/report?version=1&from=1&to=2", None, 400),
        ("GET", "/v1/report?room=a", None, 400),
        ("GET", "/v1/report?from=5&to=nan", None, 400),
        ("GET", "/v1/report?format=xls", None, 400),
        ("GET", "/v1/report?group=../g-0", None, 400),
        ("GET", f"/v1/report?from={END}&to={END + 2000}", None, 409),
        ("GET", "/v1/evidence?group=g-0", None, 404),
        ("PUT", "/v1/verdicts/g-0", {"verdict": "benign", "reason": "no such group"}, 404),
        ("PUT", "/v1/verdicts/g-0", {"verdict": "ban", "reason": "no such verdict"}, 400),
        ("PUT", "/v1/verdicts/g-0", {"verdict": "benign", "reason": " "}, 400),
        ("PATCH", "/v1/allowlist", {"add": ["a"]}, 400),
        ("PATCH", "/v1/allowlist", {"add": [f"{n}\ufdfa" * 20 for n in range(2000)], "reason": "too long"}, 400),
        ("GET", "/console/..%2Fweb.py", None, 404),
    ],
)
def test_bad_calls_are_refused_with_a_reason(shift, method, path, body, status):
    answer = shift.call(method, path, body, role="analyst")
    assert (answer.status, list(answer.json())) == (status, ["error"])


def test_evidence_gives_no_messages_of_people_outside_the_group(shift):
    assert shift.call("GET", f"/v1/evidence?group={shift.latest()['groups'][0]['id']}&member=user7").status == 404


def test_the_allowlist_hides_on_reading_and_says_what_it_hid(shift):
    stored, at = shift.latest(), ("--cluster", shift.directory)
    bots_id, crew_id = group_of(stored, BOT)["id"], group_of(stored, CREW[0])["id"]
    shoal("allow", JOINER.upper(), "mask", "--reason", "ours", *at)
    shift.call("PATCH", "/v1/allowlist", {"add": CREW[1:], "reason": "theirs"}, role="analyst")

    report = read(shift, "/v1/report", "n2")
    assert report == shoal_json("groups", *at) and shift.latest() == stored
    assert [(group["id"], len(group["members"])) for group in report["groups"]] == [(bots_id, 14)]
    assert report["tracking"][bots_id]["joined"] == []
    assert {(hidden["group"], *hidden["members"], hidden["whole"]) for hidden in report["hidden"]} == {
        (bots_id, JOINER, False),
        (crew_id, *CREW[1:], True),
    }
    assert len(read(shift, "/v1/evidence", group=bots_id)["members"]) == 14
    assert shoal_json("query", "--from", END, "--to", END + 900, *at)["hidden"] == report["hidden"]
    assert f"The allowlist hid all of {crew_id}" in shoal("group", crew_id, *at).stdout

    shift.call("PATCH", "/v1/allowlist", {"remove": CREW})
    assert shoal_json("allow", "--remove", JOINER, "mask", *at)["entries"] == []
    assert read(shift, "/v1/report") == stored


def test_a_verdict_stays_with_the_id_and_can_be_undone(shift):
    id, at = group_of(shift.latest(), BOT)["id"], ("--cluster", shift.directory)
    for verdict in ("watch", "coordinated", "coordinated"):
        shoal("verdict", id, verdict, "--reason", "the same\x1b text", "--by", "night shift", *at)
    assert [read(shift, "/v1/report", version=v)["verdicts"][id]["verdict"] for v in (1, 2)] == ["coordinated"] * 2
    assert r"the same\x1b text" in shoal("verdict", *at).stdout
    assert "coordinated" in shoal("groups", *at).stdout
    for _ in range(2):
        undone = shoal_json("verdict", id, "--undo", *at)
    assert [ruling["verdict"] for ruling in undone["rulings"]] == ["watch", "coordinated", None]
    assert "verdicts" not in read(shift, "/v1/report")


def test_exports_open_in_other_parsers_and_hostile_text_stays_text(shift, tmp_path):
    result, at = shift.latest(), ("--cluster", shift.directory)
    crew = group_of(result, CREW[0])
    for kind in ("json", "csv", "graphml"):
        shoal("export", "--group", crew["id"], "--out", tmp_path / f"crew.{kind}", *at)
    exported = json.loads((tmp_path / "crew.json").read_text())
    assert (exported["groups"], exported["coverage"]) == ([crew], result["coverage"]) and crew["members"] == CREW

    spelled = {r"two\nlines", r"bell\x07\x00\x1b[2j", r'a",b\ufffe', "<script>alert(1)</script>"}
    rows = list(csv.DictReader(io.StringIO((tmp_path / "crew.csv").read_text()), strict=True))
    assert len(rows) == len(CREW) and {row["member"] for row in rows} >= {*spelled, "'=1+1"}
    assert all(cell.isprintable() and cell[:1] not in tuple("=+-@") for row in rows for cell in row.values())
    assert {(row["version"], row["windows_sealed"], row["relays_silent"]) for row in rows} == {("2", "72", "1")}

    graph = networkx.read_graphml(tmp_path / "crew.graphml")
    assert {graph.nodes[node]["label"] for node in graph[crew["id"]]} >= {*spelled, "=1+1"}
    assert (graph.degree[crew["id"]], graph.graph["version"]) == (len(CREW), 2)
    assert json.loads(graph.graph["coverage"]) == result["coverage"]

    shown = shoal("group", crew["id"], "--full", *at).stdout
    assert all(line.isprintable() for line in shown.split("\n")) and all(name in shown for name in spelled)
    assert crew["reasons"] and shown.count("\n- ") == len(crew["reasons"])


def test_an_export_with_no_groups_still_has_its_coverage(shift):
    source = ("--from", START, "--to", END, "--rooms", "#nowhere", "--cluster", shift.directory)
    (row,) = csv.DictReader(io.StringIO(shoal("export", "--format", "csv", *source).stdout))
    assert (row["group"], row["version"], row["windows_missing"]) == ("", "query", "0")


def test_look_ups_and_versions_come_in_pages(shift):
    newer = read(shift, "/v1/lookup", user=LEAVER, limit=1)
    older = read(shift, "/v1/lookup", user=LEAVER, limit=1, before=newer["next"])
    assert [(len(page["matches"]), page["searched"], page["next"]) for page in (newer, older)] == [
        (0, 1, 2),
        (1, 1, None),
    ]
    at = ("--cluster", shift.directory)
    assert shoal_json("lookup", "--user", LEAVER, *at)["matches"] == older["matches"]
    assert shoal_json("versions", *at)[1:] == read(shift, "/v1/results", before=2)["versions"]


def test_a_look_up_finds_a_nick_or_an_alias_that_is_newer_than_the_group_also_in_an_open_window():
    def versions(name):
        found = read(cluster, "/v1/lookup", "n3", user=name)
        return found["people"], [(match["result"]["version"], match["member"]) for match in found["matches"]]

    with rig(4, clock=float(START)) as cluster:
        cluster.save([sighting("n1", END + 5, LEAVER) | {"nick": "Fresh"}])
        run_two_periods(cluster)
        cluster.save([sighting("n2", END + 905, LEAVER) | {"nick": "Fresher"}, alias("Cloak", END + 1100, LEAVER)])
        for dead in ((), ("n1",)):
            list(map(cluster.kill, dead))
            assert [versions(name) for name in ("FRESH", "fresher", "cloak")] == [([LEAVER], [(1, LEAVER)])] * 3
            assert versions("nobody") == ([], [])
        renames = [("guest", 906, BOT), (BOT, 906, BOT), ("heir", 907, BOT), (BOT, 908, BOT)]
        cluster.save([alias(name, END + after, same_as) for name, after, same_as in renames])
        assert versions("guest") == ([f"{BOT} (until 2026-01-01T00:30:06Z)"], [(2, BOT), (1, BOT)])
        assert versions("heir") == ([f"{BOT} (until 2026-01-01T00:30:08Z)"], []), "they had the name only later"
        cluster.kill("n2")
        assert versions("nobody")[0] is None


def test_a_look_up_follows_two_renames_of_one_instant_unless_the_name_between_had_a_holder():
    def members(name):
        return {match["member"] for match in read(cluster, "/v1/lookup", user=name)["matches"]}

    with rig(3, clock=float(START)) as cluster:
        run_two_periods(cluster)
        renames = [("between", BOT), (BOT, BOT), ("last", "between"), ("between", "between")]
        cluster.save([alias(name, END + 906, same_as) for name, same_as in renames])
        assert members("last") == {BOT}
        cluster.save([sighting("holder", END + 903, "between")])
        assert members("last") == set()


def test_a_look_up_is_whole_with_a_node_down_and_says_what_it_could_not_search_with_three():
    with rig(4, clock=float(START)) as cluster:
        run_two_periods(cluster)
        cluster.kill("n1")
        assert len(read(cluster, "/v1/lookup", "n3", user=BOT)["matches"]) == 2
        held = {path.name.split("-")[2] for path in (cluster.directory / "n0" / "objects").glob("result-*")}
        for name in ("n2", "n3"):
            cluster.kill(name)
        found = read(cluster, "/v1/lookup", user=BOT)
        searched = {match["result"]["version"] for match in found["matches"]}
        assert searched >= set(map(int, held)) and searched ^ set(found["unreadable"]) == {1, 2}


@pytest.mark.parametrize("etcd", [False, True], ids=["sqlite", "etcd"])
def test_ids_and_decisions_survive_the_loss_of_the_lead_and_a_restart_of_the_rest(etcd):
    if etcd:
        require_etcd()
    with rig(4, etcd=etcd, clock=float(START)) as cluster:
        cluster.save(period(START))
        cluster.close_through(END)
        first = cluster.latest()
        id, lead = group_of(first, BOT)["id"], first["cost"]["lead"]
        assert cluster.call("PUT", f"/v1/verdicts/{id}", {"verdict": "watch", "reason": "odd"}, node=lead).status == 200
        assert cluster.call("PATCH", "/v1/allowlist", {"add": [BOT], "reason": "ours"}, node=lead).status == 200

        rest = [name for name in cluster.names if name != lead]
        for member in list(cluster.local.etcd)[:1]:
            cluster.local.processes[member].terminate()
        for name in cluster.names:
            cluster.kill(name)
        cluster.local.start(*rest)
        cluster.close_through(END + 900)
        cluster.save(period(END + 900))
        cluster.close_through(END + 1800)
        cluster.latest(lambda result: result["to"] == END + 1800, rest[0])
        report = json.loads(cluster.request("GET", "/v1/report"))
        assert (report["tracking"][id]["status"], report["verdicts"][id]["reason"]) == ("returning", "odd")
        assert [hidden["members"] for hidden in report["hidden"]] == [[BOT]]


def test_a_case_file_has_every_message_and_what_led_to_it(shift, tmp_path):
    at, id = ("--cluster", shift.directory), group_of(shift.latest(), CREW[0])["id"]
    shoal("verdict", id, "watch", "--reason", "odd", "--by", "night shift", *at)
    shoal("allow", CREW[0], "--reason", "ours", *at)
    shoal("export", "--group", id, "--case", "--verdict", "none", "--out", tmp_path / "case.json", *at)
    shoal("allow", CREW[0], "--remove", *at)
    shoal("verdict", id, "--undo", *at)
    case, people = json.loads((tmp_path / "case.json").read_text()), recount(period(END), END, END + 900)
    said = sorted((m["ts"], name, m["id"], m["room"], m["text"]) for name in CREW[1:] for m in people[name])
    assert [(m["ts"], m["user"], m["id"], m["room"], m["text"]) for m in case["messages"]] == said
    assert (case["origin"]["version"], case["origin"]["filter"]) == (2, {"verdict": "none"})
    assert [(r["verdict"], r["by"], r["signed"]) for r in case["verdicts"]["rulings"]] == [
        ("watch", "admin", "night shift")
    ]
    assert [(each["users"], each["reason"]) for each in case["allowlisted"]] == [([CREW[0]], "ours")]
    assert case["report"]["coverage"] == shift.latest()["coverage"] and case["evidence"]["messages"] == len(said)

    rooms, counted = [f"#room{number}" for number in range(18)], shift.messages(END, END + 900)
    query = {"from": END, "to": END + 900, "room": rooms}
    group = group_of(read(shift, "/v1/report", **query), BOT)
    case = read(shift, "/v1/case", group=group["id"], **query)
    assert case["origin"]["rooms"] == rooms and {m["room"] for m in case["messages"]} <= set(rooms)
    assert case["report"]["rooms"] == {room: sum(m["room"] == room for m in counted) for room in rooms}


def test_a_filter_by_room_is_exact_and_searches_beyond_the_busiest_rooms(shift):
    bots, at = group_of(shift.latest(), BOT), ("--cluster", shift.directory)
    quiet = min({each["room"] for each in period(END) if "pitch1a" in each["text"]} - set(bots["rooms"]))
    assert shoal_json("groups", "--in-room", quiet, *at)["groups"] == [bots]
    for room in ("#room", quiet[1:], quiet.upper()):
        assert read(shift, "/v1/report", in_room=room)["groups"] == []
    (row,) = csv.DictReader(io.StringIO(shoal("export", "--format", "csv", "--status", "new", *at).stdout))
    assert json.loads(row["filter"])["by"] == {"status": "new"}
    answer = shoal("query", "--from", START, "--to", END, "--rooms", "room1", "#room1", *at).stdout
    assert "No such room in this range: room1." in answer


def test_a_name_that_hides_nobody_is_told_so(shift):
    names, at = ("Mask", "a, b", "stranger", BOT), ("--cluster", shift.directory)
    notes = shoal("allow", *names, "--reason", "ours", *at).stderr.splitlines()
    assert len(notes) == 3 and "one name" in notes[0] and notes[1].endswith(f"results show: {BOT}.")
    removed = shoal_json("allow", "--remove", *names, "other", *at)
    assert removed["notes"] == {"other": "was not on the allowlist"} and BOT in removed["removed"][-1]["users"]
