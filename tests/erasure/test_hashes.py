"""Neither the ledger nor the records of withdrawals confirm a guess at an erased name."""

import base64
import contextlib
import re
import shutil

from msgspec.structs import replace

from shoal.backup import record_files
from shoal.backup.records import WITHDRAWN
from shoal.backup.withdrawals import Withdrawals
from shoal.erasure.withdrawn import KEYS_FILE, WITHDRAWN_FILE
from shoal.records.record import stable_hash
from tests.cluster.test_backup import restored
from tests.erasure.test_finding import BOT, acting, publish, rename, until_noted
from tests.support.cluster import call, json_lines, rig, shoal, up, wait_for
from tests.support.release import RELEASE_0_6, release_environment
from tests.support.scripted import END, START, sighting
from tests.support.traces import unpacked


def confirming(folder, *names):
    """The files that have a name's plain hash, also within an entry that is in Base64."""
    found = []
    for path in folder.rglob("*"):
        with contextlib.suppress(OSError):
            content = unpacked(path.read_bytes())
            content += b"".join(map(base64.b64decode, re.findall(rb'"((?:[A-Za-z0-9+/]{4})+(?:..==|...=)?)"', content)))
            found += [str(path.relative_to(folder))] * any(b"%d" % stable_hash(name) in content for name in names)
    return found


def is_refused(cluster, name, node="n0"):
    line = json_lines([sighting("again", START + 1, name)]).encode()
    return b"has been erased" in cluster.when_sealed("POST", "/v1/records", line, node=node).body


def test_no_file_has_the_plain_hashes_and_their_records_are_still_refused(tmp_path):
    with rig(3, clock=START) as cluster:
        where = "--cluster", cluster.directory
        publish(cluster, START, [*acting(START), *rename(END - 5, BOT, "later")])
        until_noted(cluster, BOT)
        shoal("backup", "--messages", "--out", tmp_path / "backup", *where)
        shoal("erase", "later", *where)
        cluster.save(rename(END - 2, "later", "latest"))
        wait_for(lambda: "erasure/" in (cluster.directory / "n0" / WITHDRAWN_FILE).read_text(), "the node to note it")
        assert confirming(cluster.directory, BOT, "later", "latest") == []
        assert confirming(tmp_path / "backup" / "objects", BOT, "later") == []
        assert not list(cluster.directory.rglob(KEYS_FILE))

        cluster.kill("n1")
        shutil.rmtree(cluster.directory / "n1")
        cluster.local.start("n1")
        assert is_refused(cluster, BOT, "n1")
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert BOT not in str(new.messages(START, END)) and is_refused(new, BOT)
        assert confirming(tmp_path / "new", BOT, "later") == []


def test_nodes_start_if_every_disk_has_lost_the_key_to_an_erasure():
    with rig(3, clock=START) as cluster:
        cluster.save([sighting("m", START + 1, "ann")])
        shoal("erase", "ann", "--cluster", cluster.directory)
        for name in cluster.names:
            cluster.kill(name)
            (cluster.directory / name / "ledger-key").unlink()
        cluster.local.start(*cluster.names)
        assert cluster.save([sighting("m", START + 1, "bob")])["saved"] == 1
        cluster.request("DELETE", "/v1/lost-entries")
        shoal("erase", "bob", "--cluster", cluster.directory)
        assert is_refused(cluster, "bob")


def test_an_upgrade_seals_the_earlier_hashes_and_an_older_backup_gets_the_key(tmp_path):
    site, backup, old = tmp_path / "site", tmp_path / "backup", release_environment(RELEASE_0_6)
    chat = json_lines(sighting(name, START + 1, name) for name in ("annabel", "roberto", "cyrille"))
    with up(site, "--nodes", 1, "--clock", START, env=old) as (_, manifest):
        shoal("send", "-", "--cluster", site, stdin=chat, env=old)
        call(manifest["nodes"][0]["url"], "POST", "/v1/clock", token=manifest["tokens"]["admin"], body={"now": END + 3})
        shoal("backup", "--messages", "--out", backup, "--cluster", site, env=old)
        shoal("erase", "annabel", "--cluster", site, env=old)
    assert confirming(site, "annabel") and confirming(backup, "annabel")
    with up(site):
        shoal("upgrade", "--finish", "--cluster", site)
        wait_for(lambda: not confirming(tmp_path, "annabel"), "the earlier hashes to be sealed")
        shoal("erase", "roberto", "--cluster", site)
        assert confirming(tmp_path, "roberto") == []
    shutil.rmtree(site)
    shoal("restore", backup, "--dir", tmp_path / "refused", env=old, status=1)  # it would bring them back
    key = (backup / "objects" / KEYS_FILE).rename(tmp_path / "aside")
    assert "lacks the key" in shoal("restore", backup, "--dir", tmp_path / "refused", status=1).stderr
    key.rename(backup / "objects" / KEYS_FILE)
    records = record_files.sound_by_path(folder := backup / "objects" / WITHDRAWN, Withdrawals, "a record")
    for path, whole in records.items():  # a program of the last release copies them without what is sealed
        path.unlink()
        record_files.add(folder, replace(whole, erasures=tuple(replace(it, sealed=b"") for it in whole.erasures)))
    assert "without its names" in shoal("restore", backup, "--dir", tmp_path / "refused", status=1).stderr
    for whole in records.values():
        record_files.add(folder, whole)
    with restored(backup, tmp_path / "new", "--nodes", 1) as new:
        assert [each["id"] for each in new.messages(START, END)] == ["cyrille"]
