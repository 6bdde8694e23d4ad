"""What was revoked or erased after a backup stays so, wherever a record of that survives."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
from msgspec.structs import replace

from shoal.access.table import MOST_REVOKED_TOKENS, TABLE, AccessTable, Token, sha256_of
from shoal.backup.catching_up import caught_up
from shoal.backup.folder import BackupFolder
from shoal.backup.places import WITHDRAWN
from shoal.backup.records import keep, keep_in, surviving
from shoal.backup.withdrawals import Withdrawals
from shoal.deploy.certificates import Authority
from shoal.deploy.deployment import Deployment
from shoal.deploy.etcd_config import read_etcd_config
from shoal.deploy.local import cluster as local
from shoal.deploy.revoking import issued_in
from shoal.records.record import stable_hash
from shoal.windows.calendar import KEY, encode_page
from shoal.windows.erasure_keys import keys_in, opened
from shoal.windows.erasures import ERASURES
from shoal.windows.save.lineage import LIVES
from tests.casework.test_webhooks import receiver
from tests.cluster.test_backup import publish, restored
from tests.erasure.test_finding import much_later
from tests.support.cluster import Rig, call, rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, sighting
from tests.support.traces import files_with


def test_a_token_that_was_revoked_and_a_person_who_was_erased_after_the_backup_stay_so(tmp_path):
    """The old cluster's folder is lost. Its admin has revoked her own token, and one person had a later name."""
    with rig(1, clock=START) as old:
        where, tokens = ("--cluster", old.directory), old.local.tokens
        _, records = publish(old, START)
        shoal("backup", "--messages", "--out", tmp_path / "backup", *where)
        old.request("DELETE", "/v1/tokens/metrics")
        old.save([{"ts": END + 1, "user": "later", "same_as": "bot1x3"}])
        for name in ("bot0x3", "later"):
            shoal("erase", name, *where)
        added = shoal_json("token", "add", "ana", "--role", "admin", *where)["token"]
        shoal("token", "revoke", "admin", *where)
    (kept,) = (tmp_path / "backup").glob(f"*/{WITHDRAWN}")
    assert files_with(kept, "bot0x3", "later") == []
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 3, "--keep-tokens") as new:
        assert b"bot0x3" not in new.call("GET", "/v1/results/1").body
        used = tokens["metrics"], tokens["admin"], added, tokens["analyst"]
        assert [call(new.url("n1"), "GET", "/v1/status", token=each).status for each in used] == [401, 401, 401, 200]
        left = {each["id"] for each in records if each["user"] not in ("bot0x3", "bot1x3")}
        assert {each["id"] for each in new.messages(START, END)} == left
        assert len(new.save([sighting("again", START + 1, "bot0x3"), sighting("m", START + 1)])["rejected"]) == 1
        assert shoal_json("erase", "bot0x4", "--cluster", new.directory)["erasure"] == 3
        assert files_with(new.directory, "bot0x3", "bot1x3") == []


def test_no_webhook_gets_ahead_of_the_erasures_after_an_old_backup(tmp_path):
    with receiver() as server:
        with rig(1, clock=START) as old:
            server.status, where = 503, ("--cluster", old.directory)
            shoal("webhook", "add", server.url, *where)
            publish(old, START)
            shoal("backup", "--out", tmp_path / "backup", *where)
            shoal("erase", "bot0x3", *where)
        backup = (folder := BackupFolder(tmp_path / "backup")).read()
        backup.snapshot.entries[KEY] = encode_page(replace(backup.page, level=4))
        folder.finish(backup)
        shoal("restore", folder.path, "--dir", tmp_path / "new")
        server.status = 200
        with local.running(tmp_path / "new", None, {}):
            wait_for(lambda: len(server.calls) == 2, "the calls")
        assert not any("bot0x3" in each["group"]["members"] for each in server.calls)


def test_the_old_ledger_and_a_later_backup_are_records_too_and_another_clusters_are_none(tmp_path):
    def found(backup, *since):
        taken = BackupFolder(tmp_path / backup).read()
        latest = caught_up(taken, surviving(taken, tmp_path / backup, [tmp_path / each for each in since]).known)
        return [each.name for each in latest.revoked], [each.number for each in latest.erasures]

    def withdraw(cluster, token):
        cluster.request("DELETE", f"/v1/tokens/{token}")
        cluster.request("POST", "/v1/erasures", json={"name": token})

    site = tmp_path / "site"
    with local.running(site, 1, {"clock": START}) as cluster:
        withdraw(old := Rig(cluster), "analyst")
        shoal("backup", "--out", tmp_path / "first", "--cluster", site)
        withdraw(old, "metrics")
        shutil.copytree(tmp_path / "first", tmp_path / "copy")
        shoal("backup", "--out", tmp_path / "second", "--cluster", site)
        withdraw(old, "relay")
    assert (found("copy"), found("second")) == ((["relay", "metrics"], [2, 3]), (["relay"], [3]))

    shutil.rmtree(site)
    with local.running(site, 1, {"clock": START}) as cluster:
        for token in ("metrics", "relay"):
            withdraw(Rig(cluster), token)
        assert found("copy") == ([], [])
        assert found("copy", "second") == found("first") == (["metrics"], [2])
        said = shoal("restore", tmp_path / "copy", "--since", site, "--dir", tmp_path / "new", status=1).stderr
        assert "no record of this backup's cluster" in said


def test_certificates_that_were_issued_after_the_backup_are_revoked(tmp_path):
    """They are in the operator's folder, or were made by an earlier restore."""

    def restore(name):
        shoal("restore", folder.path, "--dir", tmp_path / name, *(f"--host=127.0.0.{n}" for n in (1, 2, 3)))
        return issued_in(tmp_path / name)

    with rig(1, clock=START) as old:
        shoal("backup", "--out", (folder := BackupFolder(tmp_path / "backup")).path, "--cluster", old.directory)
    first = restore("site")
    assert len(first) == 6 and first < restore("again")
    for member in (members := list(tmp_path.glob("again/hosts/*/etcd.json"))):
        assert first <= {*read_etcd_config(member).revoked_at_first}
    assert len(members) == 3
    assert Deployment.read(tmp_path / "site").cluster != Deployment.read(tmp_path / "again").cluster
    (added := tmp_path / "site" / "hosts" / "added").mkdir()
    Authority.load(tmp_path / "site").issue(added, "127.0.0.4")
    backup = replace(folder.read(), origin=(tmp_path / "site").as_uri())
    entries = caught_up(backup, surviving(backup, folder.path, []).known).backup.snapshot.entries
    assert (
        first
        < issued_in(tmp_path / "site")
        < {*msgspec.json.decode(entries[TABLE], type=AccessTable).revoked_certificates}
    )


def test_an_erasure_is_found_whatever_its_number(tmp_path):
    """Two clusters have come from one backup, and each has an erasure of its own with the same number."""

    def found(backup, *since):
        latest = caught_up(backup, surviving(backup, tmp_path / "later", since).known)
        return [(each.number, opened(each, keys_in(backup.snapshot.entries)).founder) for each in latest.erasures]

    with rig(1, clock=START) as old:
        where = "--cluster", old.directory
        shoal("backup", "--out", tmp_path / "first", *where)
        with restored(tmp_path / "first", tmp_path / "new") as new:
            for name in ("ann", "cy"):
                shoal("erase", name, "--cluster", new.directory)
        old.close_through(END)
        for name in ("bob", "cy"):
            shoal("erase", name, *where)
        shoal("backup", "--out", tmp_path / "later", *where)
    backup = BackupFolder(tmp_path / "later").read()
    assert (found(backup), found(backup, tmp_path / "new")) == ([], [(3, stable_hash("ann"))])


def entries_of(cluster):
    return msgspec.json.decode(cluster.request("GET", "/v1/backup"))["entries"]


def test_a_later_backup_knows_of_an_erasure_that_the_ledger_has_forgotten(tmp_path):
    with rig(1, clock=START, retain_s=1800) as old:
        where = "--cluster", old.directory
        publish(old, START)
        shoal("backup", "--out", tmp_path / "first", *where)
        shoal("erase", "bot0x3", *where)
        much_later(old, START + 9000)
        wait_for(lambda: not any(key.startswith(ERASURES) for key in entries_of(old)), "expiry")
        shoal("backup", "--out", tmp_path / "later", *where)
    backup = BackupFolder(tmp_path / "later").read()
    first = (tmp_path / "first").rename(tmp_path / "moved")
    shutil.rmtree(first / "objects" / WITHDRAWN)
    taken = BackupFolder(first).read()
    assert len(caught_up(taken, surviving(taken, first, [tmp_path / "later"]).known).erasures) == 1
    assert not caught_up(backup, surviving(backup, tmp_path / "later", []).known).erasures


def test_a_backup_has_no_count_of_the_old_disks_lives_and_outlasts_any_number_of_revocations(tmp_path):
    with rig(1, clock=START) as old:
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
        given = entries_of(old)
    backup = BackupFolder(tmp_path / "backup").read()
    assert not [key for key in (*given, *backup.snapshot.entries) if key.startswith(LIVES)]
    table = msgspec.json.decode(backup.snapshot.entries[TABLE], type=AccessTable)
    more = (Token(f"relay{number}", "relay", sha256_of(str(number))) for number in range(MOST_REVOKED_TOKENS))
    backup.snapshot.entries[TABLE] = msgspec.json.encode(replace(table, tokens=(*table.tokens, *more)))
    known = Withdrawals.in_ledger(backup.snapshot.entries)
    assert caught_up(backup, replace(known, revoked=frozenset(known.tokens))).has_new_admin


def test_a_restore_says_so_if_it_cannot_know_what_was_withdrawn_over_http(tmp_path):
    """Once the old cluster is lost, a backup is the same whether or not somebody was erased after it."""

    def restore(name):
        return shoal("restore", backup, "--dir", tmp_path / name).stderr

    def held():
        return {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()}

    backup = tmp_path / "backup"
    with rig(1, clock=START) as old:
        publish(old, START)
        shoal("backup", "--out", backup, "--cluster", old.directory)
        untouched = held()
        old.request("POST", "/v1/erasures", json={"name": "bot0x3"})
        assert held() == untouched
        said = restore("informed")
        assert "1 erasure from after the backup" in said and "warning" not in said
    said = restore("blind")
    assert "0 erasures" in said and "it is not known what was revoked or erased over HTTP after 2026-01-01" in said
    with local.running(tmp_path / "blind", None, {}) as cluster:
        assert b"bot0x3" in Rig(cluster).request("GET", "/v1/results/1")


def test_a_token_stays_revoked_although_the_cluster_has_forgotten_it_and_whatever_case_was_typed(tmp_path):
    with rig(1, clock=START) as old:
        where, tokens = ("--cluster", old.directory), old.local.tokens
        shoal("token", "add", "ana", "--role", "analyst", *where)
        shoal("token", "revoke", "ana", *where)
        ana = shoal_json("token", "add", "Ana", "--role", "analyst", *where)["token"]
        shoal("backup", "--out", tmp_path / "backup", *where)
        old.request("DELETE", "/v1/tokens/metrics")
        for number in range(MOST_REVOKED_TOKENS):
            assert (
                old.call("PUT", "/v1/tokens/spare", {"role": "relay", "sha256": sha256_of(str(number))}).status == 200
            )
            assert old.call("DELETE", "/v1/tokens/spare").status == 200
        shoal("token", "revoke", "ana", *where)
        wait_for(lambda: call(old.url("n0"), "GET", "/v1/status", token=ana).status == 401, "the revocation")
    with restored(tmp_path / "backup", tmp_path / "new", "--keep-tokens") as new:
        used = tokens["metrics"], ana, tokens["analyst"]
        assert [call(new.url("n0"), "GET", "/v1/status", token=each).status for each in used] == [401, 401, 200]


def test_a_damaged_record_is_never_believed_stops_no_other_and_goes_at_an_update(tmp_path):
    def revoked_in(folder):
        return len(surviving(BackupFolder(folder).read(), folder, []).known.revoked)

    backup, stranded = tmp_path / "backup", tmp_path / "stranded"
    with rig(1, clock=START) as old:
        where, revoked = ("--cluster", old.directory), sha256_of(old.local.tokens["metrics"])
        shoal("backup", "--out", backup, *where)
        shoal("token", "revoke", "metrics", *where)
        (path,) = backup.glob(f"objects/{WITHDRAWN}/*.json")
        path.write_text(path.read_text().replace(revoked, revoked[::-1]))
        shutil.copytree(backup, stranded)
        assert revoked_in(stranded) == 1
        assert "Nothing was recorded" not in shoal("token", "revoke", "relay", *where).stderr
        shoal("backup", "--update", "--out", backup, *where)
    assert revoked_in(backup) == 2
    assert "is damaged" in shoal("restore", stranded, "--dir", tmp_path / "new", status=1).stderr


@pytest.mark.parametrize("record", [keep, lambda same, at: keep_in(at, same)], ids=["a cluster", "a backup"])
def test_commands_that_record_the_same_at_once_all_succeed(tmp_path, capsys, record):
    revoked = [f"{number:064x}" for number in range(30)]
    with ThreadPoolExecutor(4) as writers:
        for each in revoked:
            same = Withdrawals(tokens={"a": "admin"}, revoked=frozenset([each]))
            list(writers.map(record, [same] * 4, [tmp_path] * 4))
    assert capsys.readouterr().err == ""
    assert len(list((tmp_path / WITHDRAWN).iterdir())) == len(revoked)
