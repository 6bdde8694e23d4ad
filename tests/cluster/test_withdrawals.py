"""What was revoked or erased after a backup stays so, wherever a record of that survives."""

import shutil

import msgspec
from msgspec.structs import replace

from shoal.access.table import TABLE, AccessTable
from shoal.backup.catching_up import caught_up
from shoal.backup.folder import BackupFolder
from shoal.backup.records import WITHDRAWN, surviving
from shoal.deploy.certificates import Authority
from shoal.deploy.local import cluster as local
from shoal.deploy.revoking import issued_in
from shoal.node.seed import ENTRIES_FILE, _read_entries
from shoal.windows.calendar import KEY, decode_page, encode_page
from tests.casework.test_webhooks import receiver
from tests.cluster.test_backup import publish, restored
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
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 3) as new:
        assert b"bot0x3" not in new.call("GET", "/v1/results/1").body
        used = tokens["metrics"], tokens["admin"], added, tokens["analyst"]
        assert [call(new.url("n1"), "GET", "/v1/status", token=each).status for each in used] == [401, 401, 401, 200]
        left = {each["id"] for each in records if each["user"] not in ("bot0x3", "bot1x3")}
        assert {each["id"] for each in new.messages(START, END)} == left
        assert len(new.save([sighting("again", START + 1, "bot0x3"), sighting("m", START + 1)])["rejected"]) == 1
        assert shoal_json("erase", "bot0x4", "--cluster", new.directory)["erasure"] == 3
        assert files_with(new.directory, "bot0x3", "bot1x3") == []


def test_no_webhook_and_no_earlier_release_gets_ahead_of_the_erasures(tmp_path):
    with receiver() as server:
        with rig(1, clock=START) as old:
            server.status, where = 503, ("--cluster", old.directory)
            shoal("webhook", "add", server.url, *where)
            publish(old, START)
            shoal("backup", "--out", tmp_path / "backup", *where)
            shoal("erase", "bot0x3", *where)
        backup = (folder := BackupFolder(tmp_path / "backup")).read()
        backup.snapshot.entries[KEY] = encode_page(replace(backup.page, level=3))
        folder.finish(backup)
        assert "Only this release" in shoal("restore", folder.path, "--dir", tmp_path / "new").stderr
        assert decode_page(_read_entries(tmp_path / "new" / "restore" / "n0" / ENTRIES_FILE)[KEY]).level > 3
        server.status = 200
        with local.running(tmp_path / "new", None, {}):
            wait_for(lambda: len(server.calls) == 2, "the calls")
        assert not any("bot0x3" in each["group"]["members"] for each in server.calls)


def test_the_old_ledger_and_a_later_backup_are_records_too_and_another_clusters_are_none(tmp_path):
    def found(backup, *since):
        taken = BackupFolder(tmp_path / backup).read()
        latest = caught_up(taken, surviving(taken, tmp_path / backup, [tmp_path / each for each in since]))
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
    (added := tmp_path / "site" / "hosts" / "added").mkdir()
    Authority.load(tmp_path / "site").issue(added, "127.0.0.4")
    backup = replace(folder.read(), origin=(tmp_path / "site").as_uri())
    entries = caught_up(backup, surviving(backup, folder.path, [])).backup.snapshot.entries
    assert (
        first
        < issued_in(tmp_path / "site")
        < {*msgspec.json.decode(entries[TABLE], type=AccessTable).revoked_certificates}
    )
