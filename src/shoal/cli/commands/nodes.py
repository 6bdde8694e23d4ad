"""`shoal nodes`: adds, replaces and drains the nodes of a running cluster."""

import argparse
import asyncio
import contextlib
import fcntl
import ssl
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote

import aiohttp
import msgspec

from shoal.cli import options
from shoal.client.cluster import Cluster
from shoal.deploy.certificates import FILES, Authority
from shoal.deploy.deployment import DEPLOYMENT_FILE, Deployment, host_folder
from shoal.deploy.hosts import Host, parse_host
from shoal.deploy.local.layout import LocalFolder
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import note
from shoal.windows.settings import Member

POLL_S = 0.5


class Roster(msgspec.Struct):
    nodes: list[Member]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(dest="action", required=True, metavar="ACTION")
    add = actions.add_parser("add", help="write a new host's folder, and add its node once that is running")
    add.add_argument("host", metavar="HOST", help="host[:port][,zone]")
    add.add_argument("--replace", metavar="NAME", help="take over the name and lanes of a node that is gone for good")
    drain = actions.add_parser("drain", help="move a node's data to others, and remove it")
    drain.add_argument("name", metavar="NAME", help="as `shoal status` lists it")
    for action in (add, drain):
        options.add_cluster(action)
        action.add_argument("--no-wait", action="store_true", help="start the change; run it again to finish")


def run(arguments: argparse.Namespace) -> int:
    if arguments.action == "add":
        asyncio.run(_add(arguments.cluster, parse_host(arguments.host), arguments.replace, not arguments.no_wait))
    else:
        asyncio.run(_drain(arguments.cluster, arguments.name, not arguments.no_wait))
    return 0


async def _add(directory: Path, host: Host, replaced: str | None, wait: bool) -> None:
    """A node joins only once it answers: until then it would leave its crews a member short."""
    Deployment.read(directory)
    async with Cluster.open(directory) as cluster:
        node, folder = _prepare(directory, host, replaced, await _roster(cluster))
        if not await _answers(node.url, directory):
            note(f"Copy {folder} to {host.address}, and there run: shoal host FOLDER")
            if not wait:
                return note(f"Then run this command again, to add {node.name} to the cluster.")
            note(f"Waiting for {node.url}. It is safe to stop this command and run it again later.")
            while not await _answers(node.url, directory):
                await asyncio.sleep(POLL_S)
        await cluster.request("POST", "/v1/nodes", json=node)
    return note(f"{node.name} is in the cluster, at {node.url}.")


def _prepare(directory: Path, host: Host, replaced: str | None, roster: dict[str, Member]) -> tuple[Member, Path]:
    """Names the node and writes its folder. For the same host, it gives the same answer again."""
    if replaced is not None:
        _require_listed(replaced, roster)
    with _editing(directory) as (deployment, authority):
        if any(host.url() in (member.client_url, member.peer_url) for member in deployment.etcd):
            raise CommandError(f"{host.url()} belongs to an etcd member; choose another port")
        known = {node.name: node for node in deployment.nodes}
        there = next((node.name for node in (*roster.values(), *known.values()) if node.url == host.url()), None)
        if there and replaced and there != replaced:
            raise CommandError(f"{host.url()} is already {there}")
        name = replaced or there or _new_name(deployment, roster)
        node = Member(name, host.url(), host.zone or (known[name].zone if name in known else ""))
        deployment.nodes = list((known | {name: node}).values())
        folder = host_folder(directory, host, authority)
        deployment.write_node(folder, name, host)
    return node, folder


def _new_name(deployment: Deployment, roster: dict[str, Member]) -> str:
    while True:
        name = f"n{deployment.names_used}"
        deployment.names_used += 1
        if name not in roster:
            return name


async def _drain(directory: Path, name: str, wait: bool) -> None:
    deployed = (directory / DEPLOYMENT_FILE).exists()
    async with Cluster.open(directory) as cluster:
        roster = await _roster(cluster)
        if not deployed or name not in {node.name for node in Deployment.read(directory).nodes}:
            _require_listed(name, roster)
        if name in roster:
            await cluster.request("DELETE", f"/v1/nodes/{quote(name, safe='')}")
            note(f"Draining {name}. Do not stop it before it has left; stopping this command changes nothing.")
            if not wait:
                return
            while name in await _roster(cluster):
                await asyncio.sleep(POLL_S)
    if deployed:
        with _editing(directory) as (deployment, _):
            deployment.nodes = [node for node in deployment.nodes if node.name != name]
    else:  # `shoal up` would start it again when it resumes, and wait for it in vain
        LocalFolder(directory).config_file(name).unlink(missing_ok=True)
    note(f"{name} has left the cluster. Its host can be stopped, unless it also runs an etcd member.")


async def _roster(cluster: Cluster) -> dict[str, Member]:
    return {node.name: node for node in (await cluster.get("/v1/status", Roster)).nodes}


def _require_listed(name: str, roster: dict[str, Member]) -> None:
    if name not in roster:
        raise CommandError(f"the cluster has no node named {name!r}; `shoal status` lists them")


async def _answers(url: str, directory: Path) -> bool:
    """With any status, but with a certificate from this cluster's authority."""
    context = ssl.create_default_context(cafile=directory / FILES.ca)
    try:
        async with aiohttp.ClientSession() as session, asyncio.timeout(5), session.get(f"{url}/healthz", ssl=context):
            return True
    except (aiohttp.ClientError, OSError):
        return False


@contextlib.contextmanager
def _editing(directory: Path) -> Iterator[tuple[Deployment, Authority]]:
    """One command at a time, so that several hosts can be added at once."""
    with (directory / FILES.ca).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        deployment, authority = Deployment.read(directory), Authority.load(directory)
        yield deployment, authority
        deployment.write(directory, authority)
