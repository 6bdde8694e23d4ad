"""A cluster from `shoal init`, run with `shoal host` and changed with `shoal nodes`, over mutual TLS."""

import asyncio
import contextlib
import json
import shutil
import sys
from subprocess import PIPE

import pytest

from shoal.client.cluster import Cluster, Refused
from shoal.deploy.local.ports import Ports
from shoal.runtime.children import Children
from tests.support.etcd import require_etcd, until

SHOAL = [sys.executable, "-m", "shoal"]
START = 1_767_225_600
PATIENCE_S = 90


async def shoal(*arguments):
    command = await asyncio.create_subprocess_exec(*SHOAL, *map(str, arguments), stdout=PIPE, stderr=PIPE)
    try:
        _, said = await asyncio.wait_for(command.communicate(), PATIENCE_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            command.kill()
    return command.returncode, said.decode()


class Site:
    def __init__(self, root, children, ports):
        self.root, self.operator, self.children = root, root / "operator", children
        self.port = next(
            port for port in iter(lambda: ports.take_free(1)[0], None) if ports.take(port + 1) and ports.take(port + 2)
        )
        self.hosts = {}

    def address(self, number):
        return f"127.0.0.{number}:{self.port}"

    def start(self, number):
        """From a copy of its folder somewhere else, as on a real host."""
        folder = self.root / f"machine{number}"
        shutil.copytree(self.operator / "hosts" / self.address(number).replace(":", "_"), folder, dirs_exist_ok=True)
        self.hosts[number] = self.children.start([*SHOAL, "host", str(folder)], self.root / f"{number}.log")

    async def stop(self, number):
        self.hosts[number].terminate()
        await until(lambda: self.hosts[number].poll() is not None)
        assert self.hosts[number].returncode == 0

    async def nodes(self, *arguments):
        return await shoal("nodes", *arguments, "--cluster", self.operator)

    async def request(self, role, method, path, **options):
        async with Cluster.open(self.operator if role == "admin" else self.operator / "clients" / role) as cluster:
            return await cluster.request(method, path, patience_s=PATIENCE_S, **options)

    async def tick(self):
        """Crews change from one slot to the next, so a drain needs time to pass."""
        for slot in range(1, 1000):
            await self.request("admin", "POST", "/v1/clock", json={"now": START + 10 * slot + 3})
            await asyncio.sleep(0.5)

    async def saved_ids(self):
        async with asyncio.timeout(PATIENCE_S):
            while True:
                try:
                    lines = await self.request("admin", "GET", "/v1/messages", params={"from": START, "to": START + 10})
                    return sorted(int(json.loads(line)["id"]) for line in lines.splitlines())
                except Refused as refusal:
                    assert refusal.status == 409
                    await asyncio.sleep(0.2)


@pytest.fixture
def site(tmp_path):
    require_etcd()
    children = Children()
    with Ports() as ports:
        yield Site(tmp_path, children, ports)
        children.close(15)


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
