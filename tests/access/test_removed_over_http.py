"""A node that is removed with no command to see it through."""

import asyncio
import json
import shutil
import signal

import msgspec
import pytest

from shoal.deploy.local.layout import Staying
from shoal.node.rpc.dialler import PATH
from tests.access.test_leavers import site as site
from tests.cluster.test_backup import restored
from tests.support.cluster import call, rig, up, wait_for
from tests.support.scripted import START, sighting
from tests.support.site import Folder, eventually, shoal


@pytest.mark.parametrize("is_kept", [False, True])
async def test_its_host_loses_the_etcd_member_as_soon_as_the_ledger_can_spare_that(site, is_kept):
    async def is_waiting():
        return b"would stop without the member on 127.0.0.1" in await site.request("admin", "GET", "/v1/status")

    async def is_refused():
        return not {2, 3} & await member.members()

    member, (at, other) = Folder(site, 1, "etcd-"), (site.root / "machine3" / each for each in ("etcd.json", "off"))
    await site.stop(3)
    at.rename(other)
    site.start(3, copy=False)
    await site.request("admin", "DELETE", "/v1/nodes/n0")
    await eventually(is_waiting, True)
    assert 2 in await member.members() or 1 in await member.members()
    if is_kept:
        assert (await site.nodes("drain", "n0", "--keep-etcd"))[0] == 0
        await eventually(is_waiting, False)
        assert len(json.loads(await site.request("admin", "GET", "/v1/revocations"))["serials"]) == 1
        return

    await site.stop(3)
    site.start(3)
    await eventually(is_waiting, False)
    await eventually(is_refused, True)
    assert len(json.loads(await site.request("admin", "GET", "/v1/revocations"))["serials"]) == 2


async def test_a_host_beside_the_operators_folder_records_a_revocation_in_the_backups(site, tmp_path):
    async def is_recorded():
        records = (folder.glob("withdrawn/*.json") for folder in (backup / "objects", site.operator))
        return all(any(json.loads(each.read_text()).get("revoked") for each in some) for some in records)

    def status_after_restore():
        with restored(backup, tmp_path / "new", "--nodes", 1, "--keep-tokens") as new:
            return call(new.url("n0"), "GET", "/v1/me", token=token).status

    backup, token = tmp_path / "backup", json.loads((site.operator / "cluster.json").read_text())["tokens"]["analyst"]
    assert (await shoal("backup", "--out", backup, "--cluster", site.operator))[0] == 0
    await site.request("admin", "DELETE", "/v1/tokens/analyst")
    await eventually(is_recorded, True)
    site.operator.rename(tmp_path / "lost")  # in one step, since the host may write to it again at any moment
    assert await asyncio.to_thread(status_after_restore) == 401


def test_the_secret_changes_although_a_node_is_silent_and_that_node_follows():
    def secret_of(name):
        return json.loads(cluster.local.layout.config_file(name).read_text())["peer_token"]

    def links(secret):
        return call(cluster.url("n1"), "GET", f"{PATH}?from=n0&to=n1", token=secret).status != 401

    with rig(3, clock=START) as cluster:
        old, process = secret_of("n1"), cluster.local.processes["n1"]
        shutil.copy(cluster.local.layout.config_file("n2"), cluster.local.layout.config_file("n3"))
        process.send_signal(signal.SIGSTOP)
        try:
            staying = msgspec.json.decode(cluster.request("GET", "/v1/status"), type=Staying).nodes
            cluster.local.layout.retire(["n3"], staying)
        finally:
            process.send_signal(signal.SIGCONT)
        assert not links(old) and links(secret_of("n0"))


def test_the_secret_that_a_node_of_shoal_up_had_opens_no_link_once_it_has_left(tmp_path):
    def ask(method, path, body=None):
        return call(url, method, path, token=manifest["token"], body=body)

    def links(secret):
        return call(url, "GET", f"{PATH}?from=n1&to=n0", token=secret).status != 401

    def has_left():
        ask("POST", "/v1/clock", {"now": next(times)})
        return not (site / "config" / "n3.json").exists()

    site, times = tmp_path / "site", iter(range(START, START + 10**6, 10))
    with up(site, "--nodes", 4, "--clock", START) as (_, manifest):
        url, old = manifest["nodes"][0]["url"], json.loads((site / "config" / "n3.json").read_text())["peer_token"]
        assert links(old) and ask("DELETE", "/v1/nodes/n3").status == 200
        wait_for(has_left, "n3 to leave")
        assert not links(old) and links(json.loads((site / "config" / "n1.json").read_text())["peer_token"])
        assert asyncio.run(shoal("nodes", "drain", "n3", "--cluster", site))[0] == 0
        assert asyncio.run(shoal("nodes", "drain", "n9", "--cluster", site))[0] == 1
    with up(site):
        wait_for(lambda: ask("POST", "/v1/records", sighting("after", next(times) - 100)).status == 200, "a record")
