"""An erasure that a restore brings along takes the person as the backup knows them."""

import json
import os
import time

import msgspec

from shoal.backup import record_files
from shoal.backup.folder import BackupFolder
from shoal.backup.withdrawals import Withdrawals
from shoal.windows.erasure_keys import keys_in
from tests.cluster.test_backup import restored
from tests.erasure.test_finding import BOT, acting, much_later, publish, rename
from tests.support.cluster import rig, shoal, shoal_json, wait_for
from tests.support.scripted import END, START, sighting
from tests.test_known_issues import known


def test_it_follows_aliases_that_had_expired_when_it_was_made_but_not_those_of_an_earlier_holder(tmp_path):
    aliases = [{"ts": START + 100, "user": "ann_away", "same_as": "ann"}, *rename(START + 100, "bob", "bobby")]
    aliases += rename(START + 100, "guest", "cy")
    said = [sighting(user, START + 50, user) for user in ("ann", "bob", "dee")]
    said += [sighting(user, START + 200, user) for user in ("ann_away", "bobby", "cy")]
    with rig(1, clock=START, retain_s=1800) as old:
        publish(old, START, [*aliases, *said])
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        much_later(old, START + 7200, "guest")
        for name in ("ann", "bobby", "guest"):
            shoal("erase", name, "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 3) as new:
        assert sorted(each["id"] for each in new.messages(START, END)) == ["cy", "dee"]


def test_one_name_in_common_destroys_nothing_more_but_two_are_the_same_person(tmp_path):
    def day(start, user):
        away = [{"ts": start + 100, "user": f"{user}_away", "same_as": user}]
        return [*away, sighting(f"{user}{start}", start + 50, user), sighting(user, start + 200, f"{user}_away")]

    with rig(1, clock=START, retain_s=1800) as old:
        moved = [sighting("alice", START + 50, "alice"), *rename(START + 100, "alice", "guest")]
        publish(old, START, [*day(START, "ann"), *day(START, "bob"), *moved])
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        old.close_through(START + 7200)
        publish(old, START + 7200, acting(START + 7200, user="guest"))
        much_later(old, START + 10_800, "bob")
        old.save(day(START + 12_600, "ann"))
        for name in ("ann", "bob", "guest"):
            shoal("erase", name, "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert sorted(each["id"] for each in new.messages(START, END)) == ["alice", "bob"]
        wait_for(lambda: "(erased 2)" in str(new.status()["troubles"]), "status to ask about the one in doubt")
        assert f"{START + 50.0!r}" in str(new.status()["troubles"])
        shoal("erase", "alice", "--cluster", new.directory)
        assert f"{START + 50.0!r}" not in str(new.status()["troubles"])


def test_a_time_from_before_a_restore_without_messages_still_means_the_person(tmp_path):
    with rig(1, clock=START) as old:
        publish(old, START, acting(START))
        shoal("backup", "--out", tmp_path / "backup", "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        new.close_through(END + 900)
        new.save([sighting("since", END + 1000, BOT)])
        assert shoal_json("erase", BOT, "--at", START + 450, "--cluster", new.directory)["messages"] == 1


LATE_ERASURES = """
import asyncio, sys

if "node" in sys.orig_argv:
    from shoal.erasure.finding import Finder

    async def find_again(self, erasure, real=Finder.find_again):
        closed = self._calendar.page.closed
        for _ in range(5):
            while self._calendar.page.closed == closed:
                await asyncio.sleep(0.1)
            closed = self._calendar.page.closed
        return await real(self, erasure)

    Finder.find_again = find_again
"""


def test_a_stranger_is_spared_although_slots_close_before_the_erasure_has_its_turn(tmp_path, monkeypatch):
    def has_expired(ts):
        old.save([sighting(str(time.time()), time.time(), "somebody")])
        return old.call("GET", f"/v1/messages?from={int(ts)}&to={int(ts) + 1}").status == 410

    with rig(1, window_s=1, every_s=2, horizon_s=2, retain_s=3600) as old:
        old.save([sighting("hers", (began := int(time.time()) - 5), "alice"), *rename(began + 3, "alice", "guest")])
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        old.save(rename(freed := time.time(), "guest", "alice"))
        shoal("settings", "--retain", 4, "--cluster", old.directory)
        wait_for(lambda: has_expired(freed + 10), "her aliases to expire")
        shoal("settings", "--retain", 3600, "--cluster", old.directory)
        old.save([sighting("the stranger's", time.time(), "guest")])
        assert shoal_json("erase", "guest", "--cluster", old.directory)["names"] == 1
    (tmp_path / "sitecustomize.py").write_text(LATE_ERASURES)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with restored(tmp_path / "backup", tmp_path / "new", "--nodes", 1) as new:
        assert [each["id"] for each in new.messages(began, began + 1)] == ["hers"]


def test_a_nick_that_only_the_backup_knows_takes_its_person_unless_several_have_shown_it(tmp_path):
    nicks = {"key1": "Annie", "key2": "Alex", "key3": "Alex", "key4": "Bo"}
    with rig(1, clock=START, retain_s=1800) as old:
        publish(old, START, [sighting(user, START + 50, user) | {"nick": nicks[user]} for user in nicks])
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        much_later(old, START + 7200)
        for nick in ("Annie", "Alex"):
            shoal("erase", nick, "--cluster", old.directory)
        shoal("erase", "Bo", "--at", START + 1500, "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert sorted(each["id"] for each in new.messages(START, END)) == ["key2", "key3", "key4"]
        assert "3 restored messages" in str(new.status()["troubles"])


@known("The entry is the same if it found a later holder of the name in results alone, so status asks.")
def test_an_entry_that_does_not_say_whether_it_found_anybody_takes_the_backups_other_names(tmp_path):
    with rig(1, clock=START, retain_s=1800) as old:
        publish(old, START, [sighting("hers", START + 50, "alice"), *rename(START + 100, "alice", "ann")])
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
        much_later(old, START + 7200)
        shoal("erase", "ann", "--cluster", old.directory)
    keys = keys_in(BackupFolder(tmp_path / "backup").read().snapshot.entries)
    for file in list(tmp_path.glob("backup/objects/withdrawn/*.json")):  # as release 0.5.0 wrote it
        plain = msgspec.json.decode(file.read_bytes(), type=Withdrawals).with_erasures_opened(keys)
        record = json.loads(msgspec.json.encode(plain).replace(b'"found_nobody":true,', b""))
        file.unlink()
        record_files.add(file.parent, record)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        wait_for(lambda: "erasure_incomplete" in str(new.status()["troubles"]), "status to ask")
        assert new.messages(START, END) == []
