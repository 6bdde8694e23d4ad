"""Backups that are taken or updated while something is wrong, and what their restores show."""

import asyncio
import fcntl
import os
import time

import msgspec
import pytest
from msgspec.structs import replace
from yarl import URL

from shoal.backup import entries, taking
from shoal.backup.folder import BackupFolder
from shoal.backup.restoring import _host_of_member
from shoal.central.pooling import objects_behind
from shoal.client.cluster import Cluster
from shoal.deploy.founding import _place_etcd
from shoal.deploy.hosts import Host
from shoal.refresh.result import Result
from shoal.runtime.errors import CommandError
from shoal.windows import calendar
from tests.casework.test_webhooks import receiver
from tests.cluster.test_backup import publish, restored, versions_of
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, chatter, sighting
from tests.support.traces import files_with


def test_an_update_mends_a_damaged_object_keeps_the_messages_and_never_makes_the_folder_worse(tmp_path):
    folder = BackupFolder(tmp_path / "backup")
    with rig(3, clock=START) as old:
        where = "--cluster", old.directory, "--out", folder.path
        publish(old, START)
        shoal("backup", *where, "--messages")
        for path in (folder.path / "objects").iterdir():
            path.write_bytes(path.read_bytes()[:-1])
        shoal("backup", *where, "--update")
        whole = folder.read()
        assert whole.has_messages and all(map(folder.has, whole.copies))

        lock = os.open(folder.path, os.O_RDONLY)
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert "is at work" in shoal("backup", *where, "--update", status=1).stderr
        os.close(lock)

        publish(old, END)
        wait_for(lambda: len(list(old.directory.glob("n*/objects/result-2-2-*"))) == 3, "three copies")
        for path in old.directory.glob("n*/objects/result-2-2-*"):
            path.unlink()
        assert "no node could give 1 object" in shoal("backup", *where, "--update", status=1).stderr
    with rig(1, clock=END) as other:
        updating = "backup", "--cluster", other.directory, "--out", folder.path, "--update"
        assert "another cluster" in shoal(*updating, status=1).stderr
    assert folder.read() == whole and all(map(folder.has, whole.copies))


def test_it_waits_for_a_later_window_that_has_acknowledged_records(tmp_path):
    with rig(3, window_s=6, every_s=6, horizon_s=6, grace_s=0.5) as old:
        wait_for(lambda: time.time() % 6 < 1, "the start of a window")
        ahead = time.time() + 5.99
        wait_for(lambda: old.call("POST", "/v1/records", [sighting("ahead", ahead)]).status == 200, "the record")
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert [each["id"] for each in new.messages(ahead - 1, ahead + 0.001)] == ["ahead"]


def test_one_that_an_erasure_falls_into_is_of_one_moment(tmp_path, monkeypatch):
    read_lanes, erased = taking.few_at_a_time, []

    async def after_an_erasure(*work):
        if not erased:
            erased.append(await asyncio.to_thread(shoal_json, "erase", "bot0x3", "--cluster", old.directory))
        await read_lanes(*work)

    monkeypatch.setattr(taking, "few_at_a_time", after_an_erasure)
    with rig(3, clock=START) as old, (folder := BackupFolder(tmp_path / "backup")).writing(False):
        publish(old, START)
        for path in old.directory.glob("n0/objects/result-*"):  # as an earlier try would have left it
            (folder.path / "objects" / path.name).write_bytes(path.read_bytes())
        folder.finish(asyncio.run(taking.take(old.directory, folder, True, None)))
    with restored(folder.path, tmp_path / "new") as new:
        assert b"bot0x3" not in new.request("GET", "/v1/results/1")
        assert shoal_json("verify", "--version", 1, "--cluster", new.directory)["ok"]


def test_with_most_of_a_crew_down_it_saves_the_rest_and_the_restore_shows_what_is_missing(tmp_path):
    with rig(5, clock=START) as old:
        old.save(records := chatter(200))
        old.kill("n1")
        old.kill("n2")
        old.close_through(END)
        said = shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory, status=1)
        assert "No node could give" in said.stderr
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 3, "--allow-missing") as new:
        result = new.latest()
        assert {window["state"] for window in result["coverage"]["windows"]} == {"sealed", "missing"}
        assert 0 < result["messages"] < len(records)
        assert shoal_json("erase", "user7", "--cluster", new.directory)["erasure"] == 1, "what is lost holds none up"
        wait_for(lambda: "copies_short" not in {each["cause"] for each in new.status()["troubles"]}, "repair")
        shoal("backup", "--messages", "--out", tmp_path / "again", "--cluster", new.directory)


def test_open_windows_of_a_replay_come_back_as_down_and_more_nodes_get_lanes(tmp_path):
    with rig(3, clock=START, lanes=3) as old:
        old.save(chatter(200))
        said = shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        assert "lacks the messages in open windows" in said.stderr
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 6) as new:
        new.close_through(END)
        assert {window["state"] for window in new.latest()["coverage"]["windows"]} == {"down"}
        result, records = publish(new, END)
        assert result["messages"] == len(records)
        assert {name for window in result["coverage"]["windows"] for name in window["holders"]} == set(new.names)


@pytest.mark.parametrize(("settings", "change"), [({}, {"horizon_s": 3600}), ({"horizon_s": 1800}, None)])
def test_without_messages_no_record_of_a_published_period_is_taken(tmp_path, settings, change):
    with rig(3, clock=START, **settings) as old:
        publish(old, START)
        publish(old, END)
        if change:
            old.request("PATCH", "/v1/settings", json=change)
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        receipt = new.save([sighting("late", END + 899), sighting("live", END + 901)])
        assert [each["line"] for each in receipt["rejected"]] == [1]
        assert all(each["from"] >= END + 900 for each in new.status()["outages"])
        assert "no longer retained" in shoal("verify", "--cluster", new.directory, status=1).stderr
        new.close_through(END + 1800)
        windows = new.latest(lambda result: result["to"] == END + 1800)["coverage"]["windows"]
        assert {each["state"] for each in windows if each["start"] < END + 900} <= {"down"}


def test_no_version_number_is_used_twice_and_the_gap_stops_nothing(tmp_path):
    with rig(3, clock=START, retain_s=900) as old, receiver() as server:
        publish(old, START)
        shoal("webhook", "add", server.url, "--cluster", old.directory)
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
        used = [1, publish(old, END)[0]["version"]]
    for folder in ("first", "second"):
        with restored(tmp_path / "backup", tmp_path / folder) as new:
            used.append(publish(new, END)[0]["version"])
            assert versions_of(new) == [1, used[-1]]
            page = new.call("GET", "/v1/results?limit=1").json()
            assert [
                each["version"]
                for each in new.call("GET", f"/v1/results?limit=1&before={page['next']}").json()["versions"]
            ] == [1]
            wait_for(lambda: new.call("GET", "/v1/webhooks").json()[0]["through"] == used[-1], "the webhook")
            wait_for(lambda: new.status()["healthy"], "a healthy cluster")
            later = publish(new, START + 9000)[0]["version"]
            wait_for(lambda later=later: versions_of(new)[0] > used[-1] and later in versions_of(new), "expiry")
    assert used == sorted(set(used))
    backup, now = BackupFolder(tmp_path / "backup").read(), time.time()
    head = entries.skipping(backup.head, now)  # as a restored cluster's would be
    assert len({entries.skipping(head, now + seconds).number_after(1) for seconds in (10, 20)}) == 2


def test_a_cluster_that_is_too_new_for_the_command_is_said_to_be(tmp_path, monkeypatch):
    monkeypatch.setattr(calendar.stored, "NEWEST_LEVEL", calendar.stored.NEWEST_LEVEL - 1)
    with (
        rig(1, clock=START) as cluster,
        pytest.raises(CommandError, match="install the release that the other nodes run"),
    ):
        asyncio.run(taking.take(cluster.directory, BackupFolder(tmp_path), False, None))


def test_after_the_lanes_have_grown_an_erasure_and_a_backup_that_was_cut_short_are_whole(tmp_path, monkeypatch):
    def put_a_few(copy, blob):
        if len(list((folder.path / "objects").iterdir())) >= 5:
            raise OSError("cut short")
        BackupFolder(folder.path).put(copy, blob)

    with rig(3, clock=START, lanes=3) as old:
        _, records = publish(old, START)
        old.join("n3", "n4")
        records += publish(old, END)[1]
        shoal("erase", "bot0x3", "--cluster", old.directory)
        monkeypatch.setattr(folder := BackupFolder(tmp_path / "backup"), "put", put_a_few)
        with folder.writing(False), pytest.raises(OSError, match="cut short"):
            asyncio.run(taking.take(old.directory, folder, True, None))
        assert "no finished backup" in shoal("restore", folder.path, "--dir", tmp_path / "new", status=1).stderr
        shoal("backup", "--messages", "--out", folder.path, "--cluster", old.directory)
    with restored(folder.path, tmp_path / "new", "--nodes", 3) as new:
        shoal("erase", "bot1x3", "--cluster", new.directory)
        left = {each["id"] for each in records if each["user"] not in ("bot0x3", "bot1x3")}
        assert {each["id"] for each in new.messages(START, END + 900)} == left
        assert all(shoal_json("verify", "--version", each, "--cluster", new.directory)["ok"] for each in (1, 2))


@pytest.mark.parametrize("level", [2, 3])
def test_a_backup_from_before_the_upgrade_is_finished_uses_no_version_number_twice(tmp_path, level):
    with rig(1, clock=START) as old:
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
        used = publish(old, START)[0]["version"]
    backup = (folder := BackupFolder(tmp_path / "backup")).read()
    backup.snapshot.entries[calendar.KEY] = calendar.encode_page(replace(backup.page, level=level))
    folder.finish(backup)
    with restored(folder.path, tmp_path / "new") as new:
        assert publish(new, START)[0]["version"] > used


def test_a_backup_from_before_the_upgrade_is_finished_lists_no_published_time_as_an_outage(tmp_path):
    with rig(1, clock=START) as old:
        publish(old, START)
        old.save([sighting("open", END + 9)])
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
    backup = (folder := BackupFolder(tmp_path / "backup")).read()
    backup.snapshot.entries[calendar.KEY] = calendar.encode_page(replace(backup.page, level=3))
    folder.finish(backup)
    with restored(folder.path, tmp_path / "new") as new:
        assert [each["from"] for each in new.status()["outages"]] == [END]


def test_a_restored_cluster_updates_no_backup_that_has_more_than_it_began_with(tmp_path):
    with rig(1, clock=START) as old:
        publish(old, START)
        shoal("backup", "--out", tmp_path / "full", "--messages", "--cluster", old.directory)
        shoal("backup", "--out", tmp_path / "light", "--cluster", old.directory)
        publish(old, END)
        shoal("backup", "--out", tmp_path / "later", "--cluster", old.directory)
    with restored(tmp_path / "light", tmp_path / "new") as new:
        publish(new, END)
        updating = "backup", "--update", "--cluster", new.directory, "--out"
        assert all("had less" in shoal(*updating, tmp_path / each, status=1).stderr for each in ("full", "later"))
        shoal(*updating, tmp_path / "light")
        shoal("erase", "bot0x3", "--cluster", new.directory)
    assert [each.parts[-3] for each in tmp_path.glob("*/objects/withdrawn")] == ["light"]


def test_verify_asks_those_who_hold_a_window_now():
    """After a restore or some drains, none of those that the version lists may."""

    async def holders(result):
        async with Cluster.open(cluster.directory) as client:
            return {name for each in await objects_behind(result, cluster.settings, client) for name in each.holders}

    with rig(1, clock=START) as cluster:
        result, _ = publish(cluster, START)
        for window in result["coverage"]["windows"]:
            window["holders"] = ["gone"]
        assert asyncio.run(holders(msgspec.convert(result, Result))) == {"n0"}


@pytest.mark.parametrize("address", ["127.0.0.{}", "r{}.xn--bcher-kva.example"])
def test_a_host_that_runs_only_etcd_keeps_its_ports(address):
    hosts = [Host(address.format(n), 8000) for n in (1, 2, 3)]
    placed = _place_etcd([*hosts[:2], Host(address.format(9), 9000)], hosts)
    again = _place_etcd([_host_of_member(URL(each.member.client_url), hosts) for each in placed], hosts)
    assert again == placed


def test_an_update_refuses_the_backup_of_a_cluster_that_was_founded_at_the_same_time(tmp_path):
    for status in (0, 1):
        with rig(1, clock=START) as cluster:
            said = shoal("backup", "--cluster", cluster.directory, "--out", tmp_path / "b", "--update", status=status)
    assert "another cluster" in said.stderr


def test_without_messages_people_keep_their_names_also_through_an_erasure_and_a_further_backup(tmp_path):
    """One alias is older than any message that the next range looks back at, and the others are in that range."""
    renames = ("ann", START + 1), ("bob", END + 1801), ("zebulon", END + 1802)
    with rig(3, clock=START) as old:
        for user, ts in renames:
            old.close_through(int(ts) // 150 * 150)
            old.save([{"ts": ts, "user": f"new-{user}", "same_as": user}, sighting(user, ts, user, "a secret")])
        old.close_through(END + 1950)
        old.latest(lambda result: result["to"] == END + 1800)
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
    assert files_with(tmp_path / "backup", "a secret") == []
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 4) as new:
        shoal("erase", "new-zebulon", "--cluster", new.directory)
        assert files_with(new.directory, "zebulon") == []
        shoal("backup", "--out", tmp_path / "second", "--cluster", new.directory)
    with restored(tmp_path / "second", tmp_path / "newer") as new:
        new.save(sighting(name, END + 2400, name) for name in ("ann", "new-ann", "bob", "new-bob"))
        new.close_through(END + 2700)
        result = new.latest(lambda result: result["to"] == END + 2700)
        assert (result["messages"], result["users"], result["coverage"]["alias_gaps"]) == (4, 2, [])
        assert {each["state"] for each in result["coverage"]["windows"] if each["start"] == END + 1800} == {"down"}
        shoal("verify", "--cluster", new.directory)
        wait_for(lambda: new.status()["healthy"], "every copy")
