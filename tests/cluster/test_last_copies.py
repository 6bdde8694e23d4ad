"""What is left when every copy of something is damaged or gone."""

import contextlib
import json
import shutil
import sqlite3

import pytest
import zstandard

from shoal.backup.folder import BackupFolder
from tests.cluster.test_backup import publish, restored
from tests.cluster.test_folded import (
    FOLDED_TO,
    HOUR,
    NOW,
    advance,
    fill,
    folded_messages,
    newest_version,
    until_expired,
)
from tests.support.bad_disk import BadDisk
from tests.support.cluster import rig, shoal, wait_for
from tests.support.decisions import with_small_tail
from tests.support.scripted import END, START, chatter, sighting
from tests.support.traces import files_with


def flip(path):
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def until_healthy(cluster):
    return wait_for(lambda: (status := cluster.status())["healthy"] and status, "a healthy cluster")


def restart(cluster):
    for name in cluster.names:
        cluster.kill(name)
    cluster.local.start(*cluster.names)
    until_healthy(cluster)


def test_a_damaged_file_is_set_aside_until_it_reads_sound_or_expires_and_a_manifest_has_a_spare():
    def names(folder, pattern="*"):
        return {path.name for path in (node / folder).glob(pattern)}

    def damage(files):
        for name in files:
            flip(node / "objects" / name)
        wait_for(lambda: not cluster.status()["healthy"] and names("damaged") == files, "the files to be set aside")

    with rig(1, lanes=1, clock=START, retain_s=4 * HOUR) as cluster:
        node, messages = cluster.directory / "n0", fill(cluster)
        cluster.save([sighting("newest", NOW + 1)])
        advance(cluster, NOW + 900)
        wait_for(lambda: names("spares") == names("objects", "manifest-*"), "the spares")
        first, second, *_ = sorted(names("spares"))
        (node / "objects" / first).unlink()
        flip(node / "objects" / second)
        cluster.kill("n0")
        cluster.local.start("n0")
        until_healthy(cluster)
        assert folded_messages(cluster) == messages

        (newest,) = names("objects", f"messages-0-{NOW // 150}-*")
        damage({newest, min(names("objects", "pack-*"))})
        for name in names("damaged"):
            flip(node / "damaged" / name)
        wait_for(lambda: not names("damaged"), "them to be taken back")
        until_healthy(cluster)
        assert folded_messages(cluster) == messages and len(cluster.messages(FOLDED_TO, NOW + 900)) == 1

        damage({newest})
        until_expired(cluster, NOW + 900, NOW + 6 * HOUR, 5 * HOUR)
        wait_for(lambda: not names("damaged") and names("spares").isdisjoint({first, second}), "all to expire")


@pytest.mark.parametrize("with_folders", [False, True])
def test_late_records_count_once_every_copy_of_a_window_is_deleted_under_running_nodes(with_folders):
    with rig(3, lanes=1, clock=START) as cluster:
        cluster.save([sighting("gone", START + 1), sighting("left", START + 500)])
        advance(cluster, END)
        advance(cluster, END + 2700)
        restart(cluster)  # or a reissue would take the window from a node's memory
        for name in cluster.names:
            cluster.pause(name)
        for path in cluster.directory.glob(f"n*/objects/messages-0-{START // 150}-*"):
            path.unlink()
        for name in cluster.names[:2] if with_folders else ():
            shutil.rmtree(cluster.directory / name / "objects")
        for name in cluster.names:
            cluster.resume(name)
        wait_for(lambda: not cluster.status()["healthy"], "the loss to be noticed")
        cluster.save([sighting(f"late{n}", START + 300, f"user{n}") for n in range(5)])
        advance(cluster, END + 3600)
        wait_for(lambda: newest_version(cluster, END) > 1, "a reissue", 60)
        reissue = cluster.when_sealed("GET", f"/v1/results/{newest_version(cluster, END)}").json()
        missing = [each["start"] for each in reissue["coverage"]["windows"] if each["state"] == "missing"]
        assert (reissue["messages"], missing) == (6, [START])
        wait_for(lambda: len(list(cluster.directory.glob("n*/objects/messages-*"))) == 3, "three copies of the rest")


def test_the_records_of_a_damaged_last_copy_can_be_salvaged_and_sent_again(tmp_path):
    with rig(1, lanes=1, clock=START) as cluster:
        node, left = cluster.directory / "n0", tmp_path / "left.jsonl"
        cluster.save([sighting("a", START + 1, "ann", "xylograph"), sighting("b", START + 2, "bob", "quixotic")])
        advance(cluster, END)
        advance(cluster, END + 2700)
        restart(cluster)
        (path,) = (node / "objects").glob("messages-*")
        path.write_bytes(zstandard.compress(zstandard.decompress(path.read_bytes()).replace(b"xylo", b"xyla")))
        wait_for(lambda: not cluster.status()["healthy"] and any(node.glob("damaged/*")), "it to be set aside")
        assert "may have changed" in shoal("salvage", "--damaged", *node.glob("damaged/*"), "--out", left).stderr
        assert [json.loads(line)["text"] for line in left.read_text().splitlines()] == ["xylagraph", "quixotic"]
        shoal("send", left, "--cluster", cluster.directory)
        advance(cluster, END + 3600)
        wait_for(lambda: newest_version(cluster, END) > 1, "a reissue", 60)
        assert cluster.when_sealed("GET", f"/v1/results/{newest_version(cluster, END)}").json()["messages"] == 2


def test_a_node_gives_up_batches_that_it_cannot_read_at_its_start_only_once_they_are_sealed(tmp_path, monkeypatch):
    disk = BadDisk(tmp_path)
    with rig(3, lanes=1, clock=START) as cluster:
        database = cluster.directory.resolve() / "n1" / "appends-1.db"
        cluster.save(records := chatter(20))
        until_healthy(cluster)
        cluster.kill("n1")
        disk.set(100)
        for variable, value in disk.environment(database, database.stat().st_ino).items():
            monkeypatch.setenv(variable, value)
        cluster.local.start("n1")
        wait_for(lambda: "n1" in cluster.status()["summary"], "status to name it")
        assert not database.with_suffix(".damaged").exists()
        advance(cluster, END)
        until_healthy(cluster)
        assert database.with_suffix(".damaged").exists()
        cluster.kill("n2")
        assert cluster.save([sighting("next", END + 1)])["saved"] == 1
        assert len(cluster.messages(START, END)) == len(records)


def test_an_erasure_leaves_no_damaged_file():
    with rig(1, lanes=1, clock=START) as cluster:
        node = cluster.directory / "n0"
        publish(cluster, START, sighting("theirs", START + 1, "zebulon", "xylograph"))
        cluster.pause("n0")
        shutil.copytree(node / "objects", node / "damaged")
        cluster.resume("n0")
        shoal("erase", "zebulon", "--cluster", cluster.directory)
        assert not list((node / "damaged").iterdir())


def test_a_node_copies_lost_batches_again_so_that_another_disk_may_go():
    with rig(3, lanes=1, clock=START) as cluster:
        records = [sighting(f"m{n}", START + 1, f"user{n}", f"{n} " * 300) for n in range(2000)]
        for first in range(0, len(records), 200):
            cluster.save(records[first : first + 200])
        until_healthy(cluster)
        shutil.rmtree(logs := cluster.directory / "n1" / "appends-logs-1")
        wait_for(lambda: cluster.status()["healthy"] and logs.exists(), "the batches to be copied")
        cluster.kill("n2")
        shutil.rmtree(cluster.directory / "n2")
        assert cluster.save([sighting("last", START + 2)])["late"] == 0
        cluster.local.start("n2")
        cluster.close_through(END)
        assert len(cluster.messages(START, END)) == len(records) + 1


def test_the_messages_of_a_window_that_cannot_be_sealed_expire_before_its_aliases():
    with rig(1, lanes=1, clock=START, retain_s=12 * HOUR) as cluster:
        node = cluster.directory / "n0"
        cluster.save(
            [sighting("m", START + 1, text="xylograph"), {"ts": START + 2, "user": "zeb", "same_as": "zebulon"}]
        )
        for turn in range(3):
            cluster.save([sighting(f"m{turn}-{n}", START + 1, f"user{n}", "xylograph " * 99) for n in range(300)])
        cluster.kill("n0")
        flip(max((node / "appends-logs-1").iterdir()))
        cluster.local.start("n0")
        until_expired(cluster, START, END, 3 * HOUR)
        wait_for(lambda: not files_with(node, "xylograph"), "the messages to go")
        assert files_with(node, "zebulon")


@pytest.mark.parametrize("damage", ["slot = slot + 1024", "slot = slot - 64", "lane = lane + 4"])
def test_a_node_catches_up_although_damage_lists_its_batches_under_a_window_that_never_was(damage):
    with rig(3, lanes=1, clock=START) as cluster:
        lines = [sighting(f"m{n}", START + 1, f"user{n}", "xylograph " * 99) for n in range(900)]
        cluster.save(lines)
        wait_for(lambda: any((cluster.directory / "n1").glob("appends-logs-1/*")), "a file of batches")
        until_healthy(cluster)
        cluster.kill("n1")
        with contextlib.closing(sqlite3.connect(cluster.directory / "n1" / "appends-1.db")) as db, db:
            assert db.execute(f"UPDATE logs SET {damage}").rowcount
        cluster.local.start("n1")
        until_healthy(cluster)
        cluster.kill("n0")
        cluster.close_through(END)
        assert len(cluster.messages(START, END, node="n1")) == len(lines)


def test_the_audit_log_does_not_pass_for_whole_once_its_key_is_lost():
    with rig(1, lanes=1, clock=START) as cluster:
        wait_for((cluster.directory / "n0" / "ledger-key").exists, "the key")
        cluster.request("DELETE", "/v1/tokens/metrics")
        wait_for(lambda: b"tokens/metrics" in cluster.request("GET", "/v1/audit"), "the event")
        until_healthy(cluster)
        cluster.kill("n0")
        (cluster.directory / "n0" / "ledger-key").unlink()
        cluster.local.start("n0")
        wait_for(
            lambda: cluster.call("GET", "/v1/audit").status == 200 or "without the key" in cluster.status()["summary"],
            "a new key",
        )
        answer = cluster.call("GET", "/v1/audit")
        assert answer.status == 503 or b"tokens/metrics" in answer.body or b"LOST" in answer.body


def test_a_restore_of_a_backup_that_lacks_objects_does_not_exit_with_0(tmp_path):
    folder = BackupFolder(tmp_path / "backup")
    with rig(1, lanes=1, clock=START) as old:
        old.save(chatter(20))
        advance(old, END)
        shoal("backup", "--messages", "--out", folder.path, "--cluster", old.directory)
    (backup := folder.read()).lacking.append(min(copy for copy in backup.copies if copy.kind == "messages").digest)
    folder.finish(backup)
    assert "--allow-missing" in shoal("restore", folder.path, "--dir", tmp_path / "new", status=1).stderr
    assert "lacks 1 object" in shoal("restore", folder.path, "--dir", tmp_path / "other", "--allow-missing").stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite keeps one copy")
def test_the_ledger_of_a_cluster_without_etcd_has_a_second_copy():
    with rig(2, lanes=1, clock=START) as cluster:
        cluster.request("PUT", "/v1/tokens/xylograph", json={"role": "relay", "sha256": 64 * "a"})
        assert [path for path in files_with(cluster.directory, 64 * "a") if not path.startswith("ledger.db")]


def test_a_restore_names_what_it_lacks_and_counts_late_records_beside_a_lost_window(tmp_path, monkeypatch):
    with_small_tail(tmp_path, monkeypatch)
    folder = BackupFolder(tmp_path / "backup")
    with rig(1, lanes=2, clock=START) as old:
        result, _ = publish(old, START)
        group, objects = result["groups"][0]["id"], old.directory / "n0" / "objects"
        for verdict in "watch", "coordinated":
            old.request("PUT", f"/v1/verdicts/{group}", json={"verdict": verdict, "reason": "spam"})
        wait_for(lambda: any(objects.glob("case-*")) and any(objects.glob("members-*")), "the case to be kept")
        shoal("backup", "--messages", "--out", folder.path, "--cluster", old.directory)
    with restored(folder.path, tmp_path / "whole") as new:
        assert "nothing is missing" in until_healthy(new)["summary"]
    backup = folder.read()
    lost = min(copy for copy in backup.copies if copy.kind == "messages")
    backup.lacking = [copy.digest for copy in backup.copies if copy == lost or copy.kind in ("case", "members")]
    folder.finish(backup)  # a real one takes a minute to give them up
    with restored(folder.path, tmp_path / "new", "--allow-missing") as new:
        summary = until_healthy(new)["summary"]
        assert f"kept cases ({group})" in summary and "decisions about people (" in summary and "windows (" in summary
        assert "nothing is missing" not in summary

        new.save([sighting(f"late{n}", START + 100 + n, f"latecomer{n}") for n in range(200)])
        new.save(chatter(20, END, END + 900))
        advance(new, END + 900)
        wait_for(lambda: newest_version(new, END) > result["version"], "a reissue")
        reissue = new.when_sealed("GET", f"/v1/results/{newest_version(new, END)}").json()
        missing = [
            (each["lane"], each["start"]) for each in reissue["coverage"]["windows"] if each["state"] == "missing"
        ]
        assert missing == [(lost.lane, lost.serial * 150)]
        assert reissue["messages"] == new.query(START, END, allow_missing=True)["messages"] > result["messages"]
        shoal("backup", "--update", "--out", folder.path, "--cluster", new.directory)
