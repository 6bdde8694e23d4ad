"""Backups of running clusters, and the clusters that are restored from them."""

import asyncio
import contextlib
import itertools
import json
import re
import shutil
import threading
import time

import pytest

from shoal.backup.folder import BackupFolder
from shoal.deploy.local import cluster as local
from tests.support import site as sites
from tests.support.cluster import Rig, call, json_lines, rig, shoal, shoal_json, wait_for
from tests.support.etcd import require_etcd
from tests.support.scripted import END, START, bot_names, bots, chatter, member_lists, sighting


def publish(cluster, start, *more):
    records = [*chatter(200, start, start + 900), *bots(2, start), *more]
    cluster.save(records)
    cluster.close_through(start + 900)
    return cluster.latest(lambda result: result["to"] == start + 900), records


def read(cluster, paths):
    """A `revision` is the ledger's own count, which starts again in a new one."""
    return {path: re.sub(rb'"revision":\d+', b"", cluster.request("GET", path)) for path in paths}


def versions_of(cluster):
    return sorted(each["version"] for each in cluster.when_sealed("GET", "/v1/results").json()["versions"])


@contextlib.contextmanager
def restored(backup, directory, *flags):
    shoal("restore", backup, "--dir", directory, *flags)
    with local.running(directory, None, {}) as cluster:
        yield Rig(cluster)


@contextlib.contextmanager
def under_load(cluster, since):
    """Records, periods, verdicts and tokens keep coming."""

    def work():
        for start in itertools.takewhile(lambda _: not done.is_set(), itertools.count(since, 900)):
            group = publish(cluster, start)[0]["groups"][1]["id"]
            cluster.call("PUT", f"/v1/verdicts/{group}", {"verdict": "watch", "reason": str(start)})
            cluster.call("PUT", f"/v1/tokens/t{start}", {"role": "relay", "sha256": f"{start:064x}"})

    done = threading.Event()
    (thread := threading.Thread(target=work)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@pytest.mark.parametrize("etcd", [False, True], ids=["sqlite", "etcd"])
def test_a_backup_under_load_has_all_from_before_it_began(tmp_path, etcd):
    if etcd:
        require_etcd()
    with rig(3, etcd=etcd, clock=START) as old:
        where = "--cluster", old.directory
        first, _ = publish(old, START)
        group = first["groups"][0]["id"]
        ana = shoal_json("token", "add", "ana", "--role", "analyst", *where)["token"]
        old.request("DELETE", "/v1/tokens/metrics")
        ruling = {"verdict": "coordinated", "reason": "one script"}
        assert call(old.url("n1"), "PUT", f"/v1/verdicts/{group}", token=ana, body=ruling).status == 200
        old.request("PATCH", "/v1/allowlist", json={"add": ["user7"], "reason": "ours"})
        case = old.call("GET", f"/v1/case?group={group}&version=1").json()
        paths = "/v1/results/1", f"/v1/verdicts/{group}", "/v1/allowlist", "/v1/audit?name=ana"
        before, revoked = read(old, paths), old.local.tokens["metrics"]
        with under_load(old, END):
            shoal("backup", "--out", tmp_path / "backup", *where)

    with restored(tmp_path / "backup", tmp_path / "new", "--keep-tokens") as new:
        assert bool(new.local.etcd) == etcd
        assert read(new, paths) == before
        assert [call(new.url("n2"), "GET", "/v1/status", token=each).status for each in (ana, revoked)] == [200, 401]
        last = new.latest()
        versions, backed_up = versions_of(new), BackupFolder(tmp_path / "backup").read().head.version
        since = versions[backed_up:]
        assert versions[:backed_up] == list(range(1, backed_up + 1))
        assert all(later == earlier + 1 for earlier, later in itertools.pairwise(since))
        for version in versions:
            result = new.call("GET", f"/v1/results/{version}").json()
            assert result["messages"] == first["messages"] or (not result["messages"] and result["coverage"]["outages"])

        assert new.call("GET", f"/v1/case?group={group}&version=1").json()["messages"] == case["messages"] != []

        # The messages are gone, and nothing is made from what is left of them.
        assert new.call("POST", "/v1/queries", {"from": last["from"], "to": last["to"]}).status == 410
        assert new.call("POST", "/v1/records", [sighting("late", END - 1)]).status == 422
        start = int(new.status()["now"]) // 900 * 900 + 900
        result, records = publish(new, start)
        assert result["messages"] == len(records)
        assert {each["id"] for each in result["groups"]} == {each["id"] for each in first["groups"]}
        assert group in new.call("GET", "/v1/report").json()["verdicts"]
        assert new.query(start, start + 900)["messages"] == len(records)
        wait_for(lambda: new.status()["healthy"], "a healthy cluster")


def test_messages_come_back_on_more_nodes_and_what_was_open_shows_as_an_outage(tmp_path):
    backup = tmp_path / "backup"
    with rig(3, clock=START) as old:
        where = "--cluster", old.directory, "--out", backup, "--messages"
        rename = {"ts": START + 1, "user": "guest7", "same_as": "user7"}
        first, _ = publish(old, START, rename, sighting("renamed", START + 9, "guest7"))
        shoal("backup", *where)
        assert "already holds a backup" in shoal("backup", *where, status=1).stderr
        old.save([sighting("late", START + 5), sighting("sealed", END + 5)])
        old.close_through(END + 150)
        old.save([sighting("open", END + 151)])
        old.kill("n1")
        shoal("backup", *where, "--update")
        listed = old.messages(START, END + 150)

    with restored(backup, tmp_path / "new", "--nodes", 5) as new:
        assert sorted(map(json.dumps, new.messages(START, END + 150))) == sorted(map(json.dumps, listed))
        assert shoal_json("verify", "--version", 1, "--cluster", new.directory)["ok"]
        new.close_through(END + 900)
        wait_for(lambda: len(versions_of(new)) == 3, "the reissue")
        second, reissued = (new.call("GET", f"/v1/results/{version}").json() for version in versions_of(new)[1:])
        assert (second["messages"], second["coverage"]["outages"][0]["from"]) == (1, END + 150)
        assert (reissued["messages"], member_lists(reissued)) == (first["messages"] + 1, [bot_names(0), bot_names(1)])
        wait_for(lambda: new.status()["healthy"], "a healthy cluster")

    damaged = next(path for path in (backup / "objects").iterdir())
    damaged.write_bytes(b"x")
    assert damaged.name in shoal("restore", backup, "--dir", tmp_path / "other", status=1).stderr
    assert not (tmp_path / "other").exists()
    assert "is not empty" in shoal("restore", backup, "--dir", tmp_path / "new", status=1).stderr
    assert "no finished backup" in shoal("restore", tmp_path, "--dir", tmp_path / "other", status=1).stderr


def test_on_the_wall_clock_it_has_every_message_that_was_acknowledged_before_it_began(tmp_path):
    with rig(3, window_s=3, every_s=6, horizon_s=6, grace_s=0.5) as old:
        now = time.time()
        old.save(sighting(number, now) for number in range(50))
        shoal("backup", "--messages", "--out", tmp_path / "backup", "--cluster", old.directory)
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        assert len(new.messages(now - 1, now + 0.001)) == 50


async def test_hosts_are_restored_for_the_same_clients_and_the_old_ones_are_shut_out(tmp_path):
    with sites.Site.at(tmp_path) as site:
        hosts, backup, client = (1, 2, 3), tmp_path / "backup", tmp_path / "client"
        await sites.shoal("init", *map(site.address, hosts), "--dir", site.operator, "--clock", START)
        for number in hosts:
            site.start(number)
        await sites.all_up(site)
        await site.request("relay", "POST", "/v1/records", body=json_lines(chatter(200) + bots(2)).encode())
        await site.request("admin", "POST", "/v1/clock", json={"now": END + 2})

        async def newest():
            return json.loads(await site.request("admin", "GET", "/v1/status"))["latest_version"]

        await sites.eventually(newest, 1)
        assert (await sites.shoal("backup", "--messages", "--out", backup, "--cluster", site.operator))[0] == 0
        shutil.copytree(site.operator / "clients" / "analyst", client)
        old_node, old_member = sites.Folder(site, 3), sites.Folder(site, 3, "etcd-")
        await asyncio.gather(*map(site.stop, hosts))
        for folder in (site.operator, *(tmp_path / f"machine{number}" for number in hosts)):
            shutil.rmtree(folder)

        assert (await sites.shoal("restore", backup, "--dir", site.operator, "--keep-tokens"))[0] == 0
        for number in hosts:
            site.start(number)
        await sites.all_up(site)
        assert member_lists(shoal_json("groups", "--cluster", client)) == [bot_names(0), bot_names(1)]
        assert (await sites.shoal("verify", "--cluster", site.operator))[0] == 0
        assert await old_node.links("n2", {"n0": 1}) == set()
        await sites.eventually(old_member.members, set())
