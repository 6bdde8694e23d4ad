"""The audit log: what is noted, and that it lasts."""

import asyncio
import contextlib
import json
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import msgspec

from shoal.access import audit_parts
from shoal.access.audit import Audit
from shoal.access.audit_event import Event
from shoal.access.audit_parts import PART_EVENTS, AuditLog, Part
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.node.config import read_node_config
from shoal.windows.erasures import Erased
from shoal.windows.store.interface import LOST
from tests.support.cluster import call, rig, shoal, shoal_json, wait_for
from tests.support.etcd import closing
from tests.support.scripted import END, START, bots, chatter, sighting


def test_reads_exports_rulings_and_changes_outlive_the_node_that_served_them():
    with rig(4, clock=START) as cluster:
        where = "--cluster", cluster.directory
        cluster.save([*chatter(200), *bots(1)])
        cluster.close_through(END)
        group = cluster.latest()["groups"][0]["id"]
        token = shoal_json("token", "add", "ana", "--role", "analyst", *where)["token"]

        def ask(method, path, body=None):
            return call(cluster.url("n3"), method, path, token=token, body=body)

        for path in ("/v1/status", *["/v1/results/latest"] * 20, "/v1/lookup?user=bot0x1", "/v1/report?format=csv"):
            assert ask("GET", path).status == 200
        assert ask("GET", "/v1/audit").status == 403
        ruled = ask("PUT", f"/v1/verdicts/{group}", {"verdict": "watch", "reason": "odd", "by": "somebody else"})
        assert ask("PATCH", "/v1/allowlist", {"add": ["bot0x1"], "reason": "ours"}).status == 200
        cluster.kill("n3")

        events = shoal_json("audit", "--name", "ana", *where)
        assert [(event["action"], event["call"], event["status"]) for event in events if event["times"] == 1] == [
            ("read", "GET /v1/results/latest", 200),
            ("read", "GET /v1/lookup?user=bot0x1", 200),
            ("export", "GET /v1/report?format=csv", 200),
            ("read", "GET /v1/audit", 403),
            ("ruling", f"PUT /v1/verdicts/{group}", 200),
            ("change", "PATCH /v1/allowlist", 200),
        ]
        assert "bot0x1" in events[-1]["detail"]
        assert "PUT /v1/tokens/ana" in shoal("audit", *where).stdout
        assert ruled.json()["rulings"][-1]["by"] == "ana"


def test_packed_events_leave_the_ledger_and_follow_their_crew():
    with rig(4, clock=START) as cluster:
        paths = [f"/v1/verdicts/g-{number:x}" for number in range(PART_EVENTS)]
        with ThreadPoolExecutor(4) as threads:
            assert {answer.status for answer in threads.map(lambda path: cluster.call("GET", path), paths)} == {200}

        def holders():
            return {path.parents[1].name for path in cluster.directory.glob("n*/objects/audit-*")}

        wait_for(lambda: holders() == {"n0", "n1", "n2"}, "the events to be packed")
        cluster.kill("n0")
        wait_for(lambda: "n3" in holders(), "another copy")
        cluster.kill("n1")
        events = cluster.call("GET", "/v1/audit?limit=5000", node="n3").json()
        assert sorted(event["call"] for event in events) == sorted(f"GET {path}" for path in paths)


class Objects(dict):
    async def store(self, objects, nodes, made_at):
        self.update((copy.digest, blob) for copy, blob in objects)
        return tuple(nodes)

    async def fetch(self, digest, holders, lane):
        return self[digest]


def event(at, name="ana"):
    return Event(at=float(at), name=name, action="read", call="GET /", detail="", status=200, node="n0", address="")


async def test_the_log_is_bounded_and_packing_loses_and_doubles_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(audit_parts, "MOST_EVENTS", 3 * PART_EVENTS)
    layout, page = SimpleNamespace(crews=[("n0",)]), SimpleNamespace(last_used=0, erasure_step=0)
    calendar = SimpleNamespace(erased=Erased(), page=page, placement=lambda _=None: layout)
    async with closing(SqliteLedger(tmp_path / "ledger.db")) as ledger:
        log = AuditLog("n0", calendar, ledger, Objects())
        async with Audit(ledger).writing() as one, Audit(ledger).writing() as other:

            async def note(times):
                for at in times:
                    (one, other)[at % 2].note(event(at), may_repeat=False)
                await asyncio.gather(one.flush(), other.flush())

            for start in range(0, 6000, 1200):
                await note(range(start, start + 1100))
                await asyncio.gather(log.pack(), log.pack(), note(range(start + 1100, start + 1200)))
            for at in (7000, 7001, 7002):
                one.note(event(at, "bo"), may_repeat=True)

        times = [each.at for each in await log.read(0, 9000, "ana", 10_000)]
        assert 3000 <= len(times) < 4000 and times == list(range(6000 - len(times), 6000))
        assert [each.at for each in await log.read(0, 4000, None, 3)] == [3997, 3998, 3999]
        assert [(each.at, each.times) for each in await log.read(0, 9000, "bo", 9)] == [(7000, 1), (7002, 2)]
        assert sum(len(entry.value) for entry in (await ledger.scan("audit/", "audit0")).values()) < 30_000


async def test_a_part_that_a_restore_has_lost_is_named_and_hides_no_other(tmp_path):
    async with closing(SqliteLedger(tmp_path / "ledger.db")) as ledger:
        part = Part(lane=0, holders=("n0",), number=0, digest=LOST, events=1200, first=1, last=5)
        await ledger.swap(part.key, 0, msgspec.json.encode(part))
        async with Audit(ledger).writing() as audit:
            audit.note(event(9), may_repeat=False)
        events = await AuditLog("n0", None, ledger, Objects()).read(0, 99, "ana", 10)
        assert [(each.call, each.times) for each in events] == [("LOST", 1200), ("GET /", 1)]


def test_a_read_or_an_export_goes_out_only_once_it_is_logged():
    with rig(3, clock=START) as cluster:
        cluster.save(chatter(20))
        cluster.close_through(END)
        cluster.latest()
        path = read_node_config(cluster.local.layout.config_file("n0")).ledger
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as file:
            refuse = "WHEN CAST(new.key AS TEXT) LIKE 'audit/%' BEGIN SELECT RAISE(ABORT, 'slow'); END"
            file.execute(f"CREATE TRIGGER slow BEFORE INSERT ON entries {refuse}")
            for asked in ("/v1/report?format=csv", "/v1/results/1", "/v1/results/1", "/v1/search?user=user3"):
                answer = cluster.call("GET", asked, node="n0")
                assert answer.status == 503 and "audit log" in answer.json()["error"]
            file.execute("DROP TRIGGER slow")
        wait_for(lambda: cluster.call("GET", "/v1/report?format=csv", node="n0").status == 200, "the export")


def test_a_read_that_shows_more_names_than_one_write_holds_is_logged_whole_and_stops_nothing():
    users = [f"{number:04}" + "я" * 800 for number in range(1000)]
    with rig(1, clock=START) as cluster:
        cluster.save([sighting(number, START + 9, user, "a rare word") for number, user in enumerate(users)])
        cluster.close_through(END)
        assert cluster.when_sealed("GET", "/v1/search?q=rare&limit=1000").status == 200
        events = [each for each in cluster.call("GET", "/v1/audit").json() if each["call"].startswith("GET /v1/search")]
        assert sorted({name for each in events for name in json.loads(each["detail"])["messages_of"]}) == users


def test_the_log_tells_long_calls_apart_and_says_whose_messages_were_read():
    with rig(1, clock=START) as cluster:
        rare = [sighting(user, START + 9, user, "a rare word", "#quiet") for user in ("ann", "bob")]
        cluster.save([*chatter(20), *rare])
        cluster.close_through(END)
        cluster.latest()
        padded = [f"/v1/account?{'allow_missing=false&' * 3000}name=user{number}" for number in range(20)]
        rooms = [f"#a-room-with-a-long-name-{number}" for number in range(60)]
        for path in (*padded, "/v1/search?q=rare", f"/v1/conversation?room=%23quiet&ts={START + 9}"):
            assert cluster.when_sealed("GET", path).status == 200
        for last in ("#room1", "#room2"):
            cluster.query(START, END, rooms=[*rooms, last])

        def events(start):
            return [each for each in cluster.call("GET", "/v1/audit").json() if each["call"].startswith(start)]

        def speakers():
            return [json.loads(each["detail"]) for each in events(("GET /v1/search", "GET /v1/conversation"))]

        assert [each["call"] for each in events("GET /v1/account")] == [f"GET {path}" for path in padded]
        assert [each["times"] for each in events("POST /v1/queries")] == [1, 1]
        assert speakers() == [{"messages_of": ["ann", "bob"]}] * 2
        cluster.request("POST", "/v1/erasures", json={"name": "ann"})
        assert speakers() == [{"messages_of": ["[erased]", "bob"]}] * 2
