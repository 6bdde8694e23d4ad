"""Hosts from `shoal init`, each on a loopback address of its own."""

import asyncio
import contextlib
import json
import shutil
import sys
from subprocess import PIPE

from shoal.client.cluster import Cluster, Refused
from shoal.deploy.local.ports import Ports
from shoal.runtime.children import Children
from tests.support.etcd import require_etcd, until

SHOAL = [sys.executable, "-m", "shoal"]
START = 1_767_225_600
PATIENCE_S = 90


async def shoal(*arguments, **options):
    command = await asyncio.create_subprocess_exec(*SHOAL, *map(str, arguments), stdout=PIPE, stderr=PIPE, **options)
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

    @classmethod
    @contextlib.contextmanager
    def at(cls, root):
        require_etcd()
        children = Children()
        with Ports() as ports:
            try:
                yield cls(root, children, ports)
            finally:
                children.close(15)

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
