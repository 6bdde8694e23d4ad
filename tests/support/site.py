"""Hosts from `shoal init`, each on a loopback address of its own."""

import asyncio
import contextlib
import json
import shutil
import ssl
import sys
from subprocess import PIPE

import aiohttp

from shoal.client.cluster import Cluster, Refused
from shoal.deploy.local.ports import Ports
from shoal.node.rpc.dialler import PATH
from shoal.runtime.children import Children
from tests.support.etcd import require_etcd, until
from tests.support.links import raw_link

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

    def start(self, number, copy=True, environment=None):
        """From a copy of its folder somewhere else, as on a real host."""
        folder = self.root / f"machine{number}"
        original = self.operator / "hosts" / self.address(number).replace(":", "_")
        if copy:
            shutil.copytree(original, folder, dirs_exist_ok=True)
        prefix = ["env", *(f"{name}={environment[name]}" for name in ("PATH", "PYTHONPATH"))] if environment else []
        self.hosts[number] = self.children.start([*prefix, *SHOAL, "host", str(folder)], self.root / f"{number}.log")

    async def stop(self, number):
        self.hosts[number].terminate()
        await until(lambda: self.hosts[number].poll() is not None)
        assert self.hosts[number].returncode == 0

    async def nodes(self, *arguments):
        return await shoal("nodes", *arguments, "--cluster", self.operator)

    async def request(self, role, method, path, **options):
        async with Cluster.open(self.operator if role == "admin" else self.operator / "clients" / role) as cluster:
            return await cluster.request(method, path, patience_s=PATIENCE_S, **options)

    async def tick(self, since=START):
        """Crews change from one slot to the next, so a drain needs time to pass."""
        for slot in range(1, 1000):
            await self.request("admin", "POST", "/v1/clock", json={"now": since + 10 * slot + 3})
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


class Folder:
    """A copy of a host's folder, used as its node would use it."""

    def __init__(self, site, number, prefix=""):
        self.site, self.context = site, ssl.create_default_context(cafile=site.operator / "ca.pem")
        self.context.load_cert_chain(*(site.root / f"machine{number}" / f"{prefix}{f}.pem" for f in ("cert", "key")))

    def session(self):
        return aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=self.context, keepalive_timeout=600))

    def link(self, session, name, to, number):
        return raw_link(session, f"https://{self.site.address(number)}{PATH}?from={name}&to={to}")

    async def links(self, name, nodes):
        """The nodes that take a link from it, under that name."""
        taken = set()
        for to, number in nodes.items():
            try:
                async with self.session() as session, self.link(session, name, to, number):
                    taken.add(to)
            except aiohttp.ClientResponseError as error:
                assert error.status in (403, 503)
        return taken

    async def members(self):
        """The hosts whose etcd member answers it."""
        taken = set()
        for number in (1, 2, 3):
            try:
                async with self.session() as session, session.get(self.etcd(number, "version")):
                    taken.add(number)
            except aiohttp.ClientError:
                pass
        return taken

    def etcd(self, number, path):
        return f"https://127.0.0.{number}:{self.site.port + 1}/{path}"


async def eventually(look, expected):
    async with asyncio.timeout(PATIENCE_S):
        while await look() != expected:
            await asyncio.sleep(0.2)


async def all_up(site):
    async def healthy():
        return all(
            node["state"] == "up" for node in json.loads(await site.request("admin", "GET", "/v1/status"))["nodes"]
        )

    await eventually(healthy, True)
