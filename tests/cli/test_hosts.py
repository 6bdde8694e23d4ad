"""A cluster from `shoal init`, run with `shoal host` and changed with `shoal nodes`, over mutual TLS."""

import asyncio
import json
import shutil

import pytest

from shoal.client.cluster import Refused
from tests.support.cluster import json_lines
from tests.support.scripted import END, bot_names, bots, chatter, member_lists
from tests.support.site import START, Site, all_up, eventually, shoal


@pytest.fixture
def site(tmp_path):
    with Site.at(tmp_path) as site:
        yield site


async def test_messages_outlive_a_restart_and_the_hosts_that_first_held_them(site):
    settings = ["--clock", START, "--window", 10, "--every", 60]
    assert (await shoal("init", *map(site.address, (1, 2, 3)), "--dir", site.operator, *settings))[0] == 0
    for number in (1, 2, 3):
        site.start(number)
    records = [{"id": index, "ts": START + 1, "room": "#a", "user": f"u{index}", "text": "hi"} for index in range(200)]
    body = "\n".join(map(json.dumps, records)).encode()
    assert json.loads(await site.request("relay", "POST", "/v1/records", body=body))["saved"] == 200
    with pytest.raises(Refused, match="403"):
        await site.request("relay", "GET", "/v1/status")

    await asyncio.gather(*map(site.stop, (1, 2, 3)))
    assert not [log for log in site.root.glob("*.log") if "Unclosed" in log.read_text()]
    shutil.rmtree(site.root / "machine3" / "data")
    for number in (1, 2, 3):
        site.start(number)
    ticking = asyncio.create_task(site.tick())
    assert await site.saved_ids() == list(range(200))

    status, said = await site.nodes("add", site.address(4), "--no-wait")
    assert (status, "run this command again" in said) == (0, True)
    site.start(4)
    assert "n3 is in the cluster" in (await site.nodes("add", site.address(4)))[1]

    await site.stop(4)
    await site.nodes("add", site.address(5), "--replace", "n3", "--no-wait")
    site.start(5)
    assert "n3 is in the cluster" in (await site.nodes("add", site.address(5), "--replace", "n3"))[1]

    assert "no node named 'n9'" in (await site.nodes("drain", "n9"))[1]
    assert "n0 has left" in (await site.nodes("drain", "n0"))[1]
    listed = {node["name"]: node["url"] for node in json.loads((site.operator / "cluster.json").read_text())["nodes"]}
    assert listed == {name: f"https://{site.address(number)}" for name, number in [("n1", 2), ("n2", 3), ("n3", 5)]}
    await site.stop(1)
    assert await site.saved_ids() == list(range(200))
    ticking.cancel()


async def test_a_backup_of_stopped_hosts_comes_back_whole(site):
    hosts, backup = (1, 2, 3), site.root / "backup"
    await shoal("init", *map(site.address, hosts), "--dir", site.operator, "--clock", START)

    async def publish(start):
        await site.request("relay", "POST", "/v1/records", body=json_lines(bots(2, start)).encode())
        await site.request("admin", "POST", "/v1/clock", json={"now": start + 902})

        async def newest_end():
            return [each["to"] for each in (await read("/v1/results"))["versions"][:1]]

        await eventually(newest_end, [start + 900])

    async def read(path):
        return json.loads(await site.request("admin", "GET", path))

    async def restart(meanwhile):
        await asyncio.gather(*map(site.stop, hosts))
        for number in hosts:
            meanwhile(site.root / f"machine{number}")
        for number in hosts:
            site.start(number, copy=False)
        await all_up(site)

    def restore(folder):
        shutil.rmtree(folder)
        shutil.copytree(backup / folder.name, folder)

    for number in hosts:
        site.start(number)
    await site.request("relay", "POST", "/v1/records", body=json_lines(chatter(200)).encode())
    await publish(START)
    group = (await read("/v1/report"))["groups"][0]["id"]
    await site.request("analyst", "PUT", f"/v1/verdicts/{group}", json={"verdict": "watch", "reason": "odd"})
    report, audit = await read("/v1/report"), await read("/v1/audit?name=analyst")
    await restart(lambda folder: shutil.copytree(folder, backup / folder.name))
    await publish(END)

    await restart(restore)
    assert (await read("/v1/report"), await read("/v1/audit?name=analyst")) == (report, audit)
    assert member_lists(report) == [bot_names(0), bot_names(1)] and report["verdicts"] and audit
    assert (await shoal("verify", "--cluster", site.operator))[0] == 0
    await publish(END)
