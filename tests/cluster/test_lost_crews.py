"""Two disks of a crew are lost for good while its window is open."""

import asyncio
import json
import shutil

import pytest

import shoal as api
from shoal.ledger.sqlite.ledger import SqliteLedger
from shoal.node.config import read_node_config
from shoal.windows.calendar import Calendar
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.etcd import closing
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting

RENAME = {"ts": START + 1.0, "user": "guest7", "same_as": "user7", "relay": "r1"}


def lose(cluster, *names):
    for name in names:
        cluster.kill(name)
    for name in names:
        shutil.rmtree(read_node_config(cluster.local.layout.config_file(name)).dir)


def absent(cluster):
    async def read():
        async with closing(SqliteLedger(cluster.directory / "ledger.db")) as ledger:
            return (await Calendar(ledger).refresh()).notes.absences

    return asyncio.run(read())


def test_a_survivor_that_has_every_record_gives_a_whole_result_once_its_mates_are_rebuilt():
    records = [*chatter(100, END, END + 900), *bots(1, END)]
    with rig(3, clock=START, lanes=3, window_s=450) as cluster:
        cluster.save(chatter(10))
        lose(cluster, "n1")
        wait_for(lambda: "n1" in absent(cluster), "its mates to note its absence")
        cluster.close_through(END)
        cluster.latest()
        assert cluster.save(records)["saved"] == len(records)
        lose(cluster, "n2")
        cluster.local.start("n1")
        cluster.local.start("n2")
        cluster.close_through(END + 900)
        result = cluster.latest(lambda result: result["to"] > END)
        assert (result["messages"], member_lists(result)) == (len(records), [bot_names(0)])
        wait_for(lambda: cluster.status()["healthy"], "three copies of everything")


def test_what_one_survivor_cannot_prove_whole_stays_missing_and_can_be_salvaged_and_sent_again(tmp_path):
    odd = sighting("odd", START + 9.5, "guest7", 'a "quote",\nand ü') | {"relay": "r2", "nick": "Guest7"}
    records, file = [*chatter(100), *bots(1), odd], tmp_path / "left.jsonl"
    with rig(3, clock=START, lanes=3, window_s=450) as cluster:
        where, client = ("--cluster", cluster.directory), api.Client(cluster.directory)
        assert "0 lines from 0 unsealed windows" in shoal("salvage", *where).stderr
        cluster.pause("n1")  # so that every acknowledged record is on the survivor
        assert client.send([RENAME, *records]).saved == len(records) + 1
        assert client.send([copy := odd | {"relay": "r3", "ts": START + 9.75}]).saved == 1
        lose(cluster, "n1", "n2")
        cluster.local.start("n1", "n2")
        cluster.close_through(END)
        assert cluster.latest()["messages"] == 0

        assert "from 6 unsealed windows" in shoal("salvage", "--out", file, *where).stderr
        assert "File exists" in shoal("salvage", "--out", file, *where, status=1).stderr
        left = [json.loads(line) for line in file.read_bytes().splitlines()]
        assert client.salvage() == left and all(each in left for each in (RENAME, odd, copy))
        assert {each["id"] for each in left if "id" in each} == {str(each["id"]) for each in records}
        assert cluster.call("GET", f"/v1/salvage?from={END}&to={END + 900}").body == b""
        assert cluster.call("GET", f"/v1/salvage?from={START}&to={END}", role="analyst").status == 403
        assert any("/v1/salvage" in each["call"] and each["action"] == "export" for each in shoal_json("audit", *where))

        shoal("send", file, *where)
        cluster.close_through(END + 900)

        def reissue():
            versions = (client.request("GET", f"/v1/results/{n['version']}") for n in listed()["versions"])
            return next((each for each in versions if (each["to"], each["messages"]) == (END, len(records))), None)

        def listed():
            return client.request("GET", "/v1/results")

        assert member_lists(wait_for(reissue, "the salvaged records to be counted")) == [bot_names(0)]

        assert [each["end"] for each in shoal_json("expiry", *where)["waits_for"]][:1] == [END]
        assert "it has missing windows" in shoal("expiry", *where).stdout
        assert shoal_json("expiry", "--give-up", END - 1, *where)["given_up"] is None
        assert "waits for no uncounted range" in shoal("expiry", "--give-up", END + 900, *where).stdout
        assert len(client.salvage()) == len(left), "nothing expires before its time"


def test_salvage_passes_over_a_crew_that_is_all_away_and_gives_late_lines_their_relays():
    with rig(7, clock=START, lanes=7, window_s=450) as cluster:
        cluster.save(chatter(100, START, START + 450))
        cluster.close_through(START + 450)
        cluster.messages(START, START + 450)
        cluster.save([sighting(f"late{n}", START + 9, f"user{n}") for n in range(100)])
        for name in "n2", "n3", "n4":
            cluster.kill(name)
        cluster.close_through(END)
        cluster.latest()
        assert any(len(each["away"]) == 3 for each in cluster.call("GET", "/v1/expiry").json()["unsealed"])
        lines = api.Client(cluster.directory).salvage()
        assert lines and all("relay" in each for each in lines)


@pytest.mark.parametrize("way", ["salvage", "give up"])
def test_a_window_that_is_written_off_stays_missing_and_holds_nothing_up(tmp_path, way):
    with rig(3, clock=START, lanes=3, window_s=450) as cluster:
        where, client, backup = ("--cluster", cluster.directory), api.Client(cluster.directory), tmp_path / "backup"
        cluster.save([sighting("sealed", START + 1, "alice", "okapi"), sighting("other", START + 2, "bob", "okapi")])
        cluster.save([RENAME, sighting("renamed", START + 3, "guest7", "tapir") | {"nick": "Seven"}])
        cluster.close_through(START + 450)
        cluster.messages(START, START + 450)
        wait_for(lambda: cluster.status()["healthy"], "three copies of everything")
        shoal("backup", "--messages", "--out", backup, *where)
        cluster.pause("n1")
        cluster.save([sighting("left", START + 451, "alice", "zebra"), sighting("stays", START + 452, "bob", "zebra")])
        lose(cluster, "n1", "n2")
        cluster.local.start("n1", "n2")
        cluster.close_through(END)
        cluster.latest()
        wait_for(lambda: cluster.call("GET", "/v1/search?q=okapi").status == 409, "a search to be refused")
        wait_for(lambda: shoal_json("expiry", *where)["waits_for"], "the gap to be noted")

        shoal(*(["salvage"] if way == "salvage" else ["expiry", "--give-up", END]), *where)
        found = cluster.when_sealed("GET", "/v1/search?q=okapi").json()
        assert found["people"] == {"alice": 1, "bob": 1}
        assert {each["start"] for each in found["coverage"]["windows"]} == {START + 450}
        for name in "guest7", "seven":
            assert cluster.when_sealed("GET", f"/v1/search?user={name}").json()["people"] == {"user7": 1}
            account = cluster.when_sealed("GET", f"/v1/account?name={name}").json()
            assert (account["name"], account["messages"], account["notes"]) == ("user7", 1, [])
        wait_for(lambda: cluster.call("POST", "/v1/queries", {"from": START, "to": END}).status == 409, "a refusal")
        shoal("backup", "--update", "--out", backup, *where)
        wait_for(lambda: cluster.status()["healthy"], "status to pass")
        assert "3 missing windows are written off" in cluster.status()["summary"]

        shoal("erase", "alice", *where)
        assert [each["id"] for each in client.salvage()] == ["stays"]
        assert cluster.when_sealed("GET", "/v1/search?q=okapi").json()["people"] == {"bob": 1}
        files = [path for path in cluster.directory.glob("*/appends*") if path.is_file()]
        assert files and not any(b"alice" in path.read_bytes() for path in files)
