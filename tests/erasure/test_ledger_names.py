"""The ledger's files never have a name, and the key that hides them is as safe as the ledger."""

import asyncio
import errno
import shutil
from pathlib import Path

import pytest

from shoal.erasure.keyring import Keyring, SearchForKey
from shoal.ledger.cipher import LedgerKey
from shoal.ledger.key_file import KeyFile
from shoal.ledger.sqlite.database import entries_at_rest
from shoal.refresh.everyone import Route
from shoal.runtime.network import RetryLater
from tests.erasure.test_erasing import NAME, NICK, RENAMED, SECRETS, publish
from tests.support.cluster import rig, shoal, shoal_json, up, wait_for
from tests.support.etcd import require_etcd
from tests.support.release import RELEASE_0_4, release_environment
from tests.support.scripted import START
from tests.support.traces import files_with

ALLOW = {"add": [RENAMED, "user7"], "reason": f"asked by {NAME}"}


def name_them_everywhere(cluster):
    """Returns the verdicts on another group than theirs."""
    cluster.save([{"ts": START + 450, "user": RENAMED, "same_as": NAME}])
    ring, other = sorted(publish(cluster, START)[0]["groups"], key=lambda group: NAME not in group["members"])
    cluster.request("PUT", f"/v1/verdicts/{ring['id']}", json={"verdict": "coordinated", "reason": f"{NICK} leads"})
    cluster.request("PUT", f"/v1/verdicts/{other['id']}", json={"verdict": "benign", "reason": "a game"})
    cluster.request("PATCH", "/v1/allowlist", json=ALLOW)
    cluster.request("GET", "/v1/lookup", params={"user": NICK})
    return cluster.call("GET", f"/v1/verdicts/{other['id']}").json()


def allowed(cluster, node):
    return [each["users"] for each in cluster.when_sealed("GET", "/v1/allowlist", node=node).json()["entries"]]


def in_the_ledger(site):
    return [path for path in files_with(site, *SECRETS) if path.startswith(("etcd", "ledger.db"))]


def keys_of(folder):
    return list(KeyFile(folder).keys.values())


def test_etcd_never_has_a_name_and_an_erasure_leaves_its_files_alone():
    require_etcd()
    with rig(3, etcd=True, clock=START) as cluster:
        verdicts = name_them_everywhere(cluster)
        assert in_the_ledger(cluster.directory) == []
        files = [path for each in ("*.wal", "db") for path in (cluster.directory / "etcd").rglob(each)]
        before = [path.stat().st_ino for path in files]
        assert len(files) == 6

        shoal("erase", NICK, "--cluster", cluster.directory)
        assert [path.stat().st_ino for path in files] == before
        assert [allowed(cluster, node) for node in cluster.names] == [[["user7"]]] * 3
        path = f"/v1/verdicts/{verdicts['group']}"
        assert cluster.call("GET", path).json() == verdicts
        again = {"verdict": "coordinated", "reason": "no game"}
        assert len(cluster.call("PUT", f"{path}?seen={verdicts['revision']}", again).json()["rulings"]) == 2


def test_after_an_erasure_no_node_can_decrypt_an_old_value_even_if_it_was_down():
    with rig(4, clock=START) as cluster:
        name_them_everywhere(cluster)
        old = entries_at_rest(cluster.directory / "ledger.db", ["allowlist"])["allowlist"]
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")

        def able():
            return [
                name for name in cluster.names if any(key.decrypt(old) for key in keys_of(cluster.directory / name))
            ]

        assert able() == cluster.names
        cluster.kill("n2")
        shoal("erase", NICK, "--cluster", cluster.directory)
        assert able() == ["n2"]
        cluster.local.start("n2")
        assert allowed(cluster, "n2") == [["user7"]]
        assert able() == []


def test_the_key_outlives_every_disk_and_a_damaged_file():
    with rig(3, clock=START) as cluster:
        cluster.request("PATCH", "/v1/allowlist", json=ALLOW)
        for name in cluster.names:
            wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
            cluster.kill(name)
            if name == "n1":
                file = KeyFile(cluster.directory / name).path
                file.write_bytes(file.read_bytes()[:-9] + b"damaged!!")
            else:
                shutil.rmtree(cluster.directory / name)
            cluster.local.start(name)
        assert [allowed(cluster, node) for node in cluster.names] == [[[RENAMED, "user7"]]] * 3


def test_a_cluster_goes_on_without_any_of_its_disks_and_has_its_entries_again_if_one_returns():
    with rig(3, clock=START) as cluster:
        cluster.request("PATCH", "/v1/allowlist", json=ALLOW)
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
        (key,) = keys_of(cluster.directory / "n1")
        for name in cluster.names:
            cluster.kill(name)
            shutil.rmtree(cluster.directory / name)
        cluster.local.start("n0", "n2")
        assert cluster.call("GET", "/v1/allowlist").status == 503
        cluster.local.start("n1")
        wait_for(lambda: "without the key" in cluster.status()["summary"], "the loss to be told")
        assert cluster.call("GET", "/v1/allowlist", node="n2").status == 503
        assert cluster.call("PATCH", "/v1/allowlist", ALLOW).status == 503
        assert publish(cluster, START)[0]["groups"]

        cluster.kill("n1")
        asyncio.run(KeyFile(cluster.directory / "n1").add(key))
        cluster.local.start("n1")
        wait_for(lambda: allowed(cluster, "n2") == [[RENAMED, "user7"]], "the allowlist to return")


@pytest.mark.parametrize("flags", [(), ("--etcd",)], ids=["sqlite", "etcd"])
def test_an_upgrade_takes_the_names_out_and_a_restore_writes_none(tmp_path, flags):
    site, copy = tmp_path / "site", tmp_path / "copy"
    with up(site, "--nodes", 3, "--clock", START, *flags, env=release_environment(RELEASE_0_4)):
        shoal("allow", NAME, RENAMED, "--reason", "bots", "--cluster", site)
        shoal("lookup", "--user", NICK, "--cluster", site)
    assert in_the_ledger(site)
    with up(site):
        listed = shoal_json("allow", "--cluster", site)
        shoal("upgrade", "--finish", "--cluster", site)
        assert in_the_ledger(site) == []
        assert shoal_json("allow", "--cluster", site) == listed
        shoal("backup", "--out", tmp_path / "backup", "--cluster", site)
    shoal("restore", tmp_path / "backup", "--dir", copy)
    with up(copy):
        assert shoal_json("allow", "--cluster", copy) == listed
        shoal("allow", NICK, "--reason", "a bot", "--cluster", copy)
        assert in_the_ledger(copy) == []


def test_a_key_opens_later_generations_and_no_earlier_one():
    first = LedgerKey.random()
    early, late = first.encrypt(b"ann", 0), first.at(3).encrypt(b"bob", 7)
    assert (first.decrypt(early), first.decrypt(late)) == ((b"ann", 0), (b"bob", 7))
    assert (first.at(1).decrypt(early), LedgerKey.random().decrypt(early)) == (None, None)


async def test_a_key_file_that_cannot_be_read_is_not_written_and_its_key_is_not_given_up(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    await KeyFile(tmp_path).add(old := LedgerKey.random())
    search = SearchForKey(Route.from_root(["n0"], 0), old.id)
    with monkeypatch.context() as failing:
        failing.setattr(Path, "read_bytes", fail)
        (keyring := Keyring(None, KeyFile(tmp_path))).join("n0", None, None)
        assert await keyring.handlers[SearchForKey](search) == []
        with pytest.raises(RetryLater):
            await keyring.file.add(new := LedgerKey.random())
    assert await keyring.handlers[SearchForKey](search) == [old]
    await keyring.file.save()
    assert set(keys_of(tmp_path)) == {old, new}


def test_only_an_admin_gives_up_the_entries_whose_key_is_lost():
    with rig(1, clock=START) as cluster:
        cluster.request("PATCH", "/v1/allowlist", json=ALLOW)
        verdict = f"/v1/verdicts/{publish(cluster, START)[0]['groups'][0]['id']}"
        cluster.request("PUT", verdict, json={"verdict": "benign", "reason": "a game"})
        wait_for(lambda: cluster.call("GET", "/v1/cases").json(), "the case")
        assert cluster.call("DELETE", "/v1/lost-entries").json() == {"entries": 0}
        cluster.kill("n0")
        KeyFile(cluster.directory / "n0").path.unlink()
        cluster.local.start("n0")
        wait_for(lambda: "without the key" in cluster.status()["summary"], "the loss to be told")
        assert cluster.call("GET", verdict).status == 503 and publish(cluster, START + 900)[0]["groups"]
        assert cluster.call("DELETE", "/v1/lost-entries", role="analyst").status == 403
        assert cluster.call("DELETE", "/v1/lost-entries").json() == {"entries": 5}  # with the case and two writes
        assert allowed(cluster, "n0") == []
        wait_for(lambda: cluster.status()["healthy"], "a healthy cluster")
