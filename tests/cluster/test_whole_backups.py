"""A backup that ends well is whole, an update loses nothing, and a restore shows what it lacks."""

import asyncio

import msgspec
from msgspec.structs import replace

from shoal.backup import entries, folded, taking
from shoal.backup.folder import BackupFolder
from shoal.refresh.archive.entries import LONG_HEAD, Head, LongHead
from shoal.refresh.archive.passing import Passing
from shoal.refresh.result import FIRST_LONG
from shoal.windows import calendar
from tests.cluster.test_backup import publish, restored
from tests.cluster.test_folded import HOUR, NOW, advance, fill, until_expired
from tests.support.cluster import rig, shoal
from tests.support.scripted import END, START, chatter, sighting


def test_an_update_keeps_what_a_restore_has_lost_within_one_period_and_outlasts_a_damaged_description(tmp_path):
    with rig(1, clock=START) as old:
        publish(old, START)
        taking = "backup", "--messages", "--cluster", old.directory, "--out"
        shoal(*taking, tmp_path / "first")
        old.save(chatter(50, END, END + 300))
        old.close_through(END + 300)
        shoal(*taking, tmp_path / "messages")
        old.request("PATCH", "/v1/allowlist", json={"add": ["ourbot"], "reason": "ours"})
        shoal("backup", "--cluster", old.directory, "--out", tmp_path / "allowlist")
    with restored(tmp_path / "first", tmp_path / "new") as new:
        new.close_through(END + 300)
        updating = "backup", "--update", "--cluster", new.directory, "--out"
        for later in "messages", "allowlist":
            assert "had less" in shoal(*updating, tmp_path / later, status=1).stderr
        before = (folder := BackupFolder(tmp_path / "first")).read()
        folder.file.write_bytes(folder.file.read_bytes()[:-9] + b"damaged!!")
        assert "is damaged" in shoal(*updating, folder.path).stderr
    assert folder.read().has_messages
    assert {copy for copy in before.copies if copy.kind == "messages"} <= folder.read().copies

    before.snapshot.entries[calendar.KEY] = calendar.encode_page(replace(before.page, level=4))
    before.snapshot.entries.pop(LONG_HEAD, None)
    planted = entries.restored_entries(before, entries.placement_of(before, before.roster.members), [], START + 99)
    assert msgspec.json.decode(planted.get(LONG_HEAD, b"{}"), type=LongHead).number_after(0) > FIRST_LONG + 99


def test_an_update_keeps_the_decisions_of_backups_that_do_not_say_when_they_were_taken(tmp_path):
    with rig(1, clock=START) as old:
        for name in "early", "late":
            old.request("PATCH", "/v1/allowlist", json={"add": [name], "reason": "ours"})
            shoal("backup", "--cluster", old.directory, "--out", tmp_path / name)
            (folder := BackupFolder(tmp_path / name)).finish(replace(folder.read(), taken_at=0.0))  # as 0.5.0 wrote it
    with restored(tmp_path / "early", tmp_path / "new") as new:
        new.request("PATCH", "/v1/allowlist", json={"add": ["since"], "reason": "ours"})
        updating = "backup", "--update", "--cluster", new.directory, "--out"
        assert "had less" in shoal(*updating, tmp_path / "late", status=1).stderr
        shoal(*updating, tmp_path / "early")


def test_a_manifest_that_has_only_aliases_left_counts_as_lacking_if_it_cannot_be_had(tmp_path, monkeypatch):
    fetch = folded.FoldedCopier._fetch

    async def silent_for_the_old(self, digests, manifest):
        return {} if manifest.stop <= self._page.floor else await fetch(self, digests, manifest)

    monkeypatch.setattr(folded.FoldedCopier, "_fetch", silent_for_the_old)
    with rig(1, lanes=1, clock=START, retain_s=3 * HOUR) as old, (folder := BackupFolder(tmp_path)).writing(False):
        fill(old)
        advance(old, NOW + 2 * HOUR)
        until_expired(old, NOW + 2 * HOUR, START + HOUR, 900, patience_s=15)
        assert asyncio.run(taking.take(old.directory, folder, True, None)).still_to_come


def test_a_window_that_a_backup_lacks_may_have_had_renames_and_late_records(tmp_path):
    with rig(5, lanes=5, clock=START) as old:
        publish(old, START)
        old.close_through(lost := START + 2 * HOUR)
        old.save([{"ts": lost + 9, "user": f"new{n}", "same_as": f"old{n}"} for n in range(40)])
        old.kill("n1")
        old.kill("n2")
        old.close_through(lost + 900)
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory, status=1)
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 1, "--allow-missing") as new:
        new.close_through(later := lost + HOUR)
        new.save([sighting("again", later + 9, "new1")])
        new.close_through(later + 900)
        assert new.latest(lambda result: result["to"] == later + 900)["coverage"]["alias_gaps"]
        windows = new.query(START, END, allow_missing=True)["coverage"]["windows"]
        assert {each["start"] for each in windows if each["state"] == "missing"} == {lost}


async def test_nobody_asks_after_the_numbers_that_a_restore_has_skipped():
    class Unreadable:
        async def read(self, _):
            return None

        async def held(self, versions):
            asked.extend(versions[:9])
            return []

    asked, head = [], Head(oldest=1, version=300_000_002, skipped=((3, 300_000_000),))
    await Passing(None, Unreadable(), None)._newest_memory(head, None)
    assert asked == [1, 2, 300_000_001]


def test_a_restore_without_messages_keeps_the_clocks_by_which_its_aliases_are_read(tmp_path):
    ahead = {"r1": 0, "r2": 0, "r3": 0, "fast": 200}
    with rig(1, clock=START) as old:
        old.save([each | {"relay": relay, "ts": each["ts"] + ahead[relay]} for each in chatter(200) for relay in ahead])
        old.close_through(END)
        assert "fast" in old.latest()["coverage"]["wrong_clocks"]
        shoal("backup", "--out", tmp_path, "--cluster", old.directory)
    backup = BackupFolder(tmp_path).read()
    planted = entries.restored_entries(backup, entries.placement_of(backup, backup.roster.members), [], START)
    assert msgspec.json.decode(planted["head"], type=Head).clocks == backup.head.clocks != ()


def test_a_restore_names_the_release_that_can_start_it_too(tmp_path):
    with rig(1, clock=START) as old:
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
    backup = (folder := BackupFolder(tmp_path / "backup")).read()
    backup.snapshot.entries[calendar.KEY] = calendar.encode_page(replace(backup.page, level=6))
    folder.finish(backup)
    assert "0.6.0 can start it too" in shoal("restore", folder.path, "--dir", tmp_path / "new").stderr
