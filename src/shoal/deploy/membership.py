"""Adds, replaces and drains the nodes of a running cluster, and keeps the operator's folder in step."""

import asyncio
import ssl
from collections.abc import Sequence
from http import HTTPStatus
from pathlib import Path
from urllib.parse import quote

import msgspec
from yarl import URL

from shoal.access.calls import Revocation
from shoal.client.cluster import Cluster, Refused
from shoal.deploy.certificates import FILES
from shoal.deploy.deployment import DEPLOYMENT_FILE, HOSTS, NODE_FILE, Deployment, editing
from shoal.deploy.hosts import Host, require_distinct
from shoal.deploy.local.layout import LocalFolder, Staying
from shoal.deploy.revoking import (
    address_of,
    folder_of,
    ledger_members,
    members_leaving,
    remove_node,
    require_spare,
    retire_folders,
)
from shoal.node.tls import Shown, serial_of
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import note, some
from shoal.windows.settings import Member

POLL_S = 0.5
ANSWER_S = 5.0
MOST_PROBES = 100
MOST_NAMED = 5
KEEPING = "?keep_etcd=true"


class _Nodes(msgspec.Struct):
    nodes: list[Member]


class _NodeState(msgspec.Struct):
    name: str
    state: str = "up"


class _NodeStates(msgspec.Struct):
    nodes: list[_NodeState]


async def add(directory: Path, hosts: Sequence[Host], replaced: str | None, wait: bool, keep_etcd: bool) -> None:
    """A node joins only once it answers: until then it would leave its crews a member short."""
    require_distinct(hosts)
    Deployment.read(directory)
    async with Cluster.open(directory) as cluster:
        roster = await _roster(cluster)
        if replaced is not None:
            _require_listed(replaced, roster)
        given = {host.folder for host in hosts}  # an earlier node at one of these addresses may have left its folder
        staying = [*_at_their_addresses(directory, roster), *roster.values()]
        await retire_folders(directory, cluster, staying, lambda name, at: at.name in given and name != replaced, True)
        revoked = set((await cluster.get("/v1/revocations", Revocation)).serials)
        folders = _prepare(directory, hosts, replaced, roster, revoked)
        waiting = await _join_those_up(directory, cluster, folders, keep_etcd)
        for node, folder in waiting.items():
            note(f"Copy {folder} to {address_of(node.url)}, and there run: shoal host FOLDER")
        names = some([node.name for node in waiting], MOST_NAMED)
        if waiting and not wait:
            note(f"Then run this command again, to add {names} to the cluster.")
        elif waiting:
            note(f"Waiting for {names}. It is safe to stop this command and run it again later.")
        while waiting and wait:
            await asyncio.sleep(POLL_S)
            waiting = await _join_those_up(directory, cluster, waiting, keep_etcd)
        if replaced is not None and not waiting:
            roster |= {node.name: node for node in folders}
            staying = [*_at_their_addresses(directory, roster), *roster.values()]
            await retire_folders(directory, cluster, staying, lambda name, _: name == replaced, keep_etcd)


def _at_their_addresses(directory: Path, roster: dict[str, Member]) -> list[Member]:
    """The deployment's nodes, brought up to date. Only the cluster says whether a replacement has happened."""
    with editing(directory) as (deployment, _):
        pairs = ((node, roster.get(node.name, node)) for node in deployment.nodes)
        deployment.nodes = [Member(old.name, now.url, now.zone or old.zone) for old, now in pairs]
    return deployment.nodes


def _prepare(
    directory: Path, hosts: Sequence[Host], replaced: str | None, roster: dict[str, Member], revoked: set[str]
) -> dict[Member, Path]:
    """Names the nodes and writes their folders. For the same hosts, it gives the same answer again."""
    with editing(directory) as (deployment, authority):
        known, folders = {node.name: node for node in deployment.nodes}, {}
        name_at = {node.url: node.name for node in (*known.values(), *roster.values())}
        for host in hosts:
            if any(host.url() in (member.client_url, member.peer_url) for member in deployment.etcd):
                raise CommandError(f"{host.url()} belongs to an etcd member; choose another port")
            if replaced and name_at.get(host.url(), replaced) != replaced:
                raise CommandError(f"{host.url()} is already {name_at[host.url()]}")
        for host in hosts:
            name = replaced or name_at.get(host.url()) or _new_name(deployment, roster)
            node = Member(name, host.url(), host.zone or (known[name].zone if name in known else ""))
            if not replaced:
                known[name] = node
            folders[node] = folder = directory / HOSTS / host.folder
            is_whole = (folder / NODE_FILE).exists() and (folder / FILES.cert).exists()
            if not is_whole or serial_of(folder / FILES.cert) in revoked:
                remove_node(folder)
            deployment.write_node(directory, name, host, authority)
        deployment.nodes = list(known.values())
    return folders


def _new_name(deployment: Deployment, roster: dict[str, Member]) -> str:
    while True:
        name = f"n{deployment.names_used}"
        deployment.names_used += 1
        if name not in roster:
            return name


async def _join_those_up(
    directory: Path, cluster: Cluster, folders: dict[Member, Path], keep_etcd: bool
) -> dict[Member, Path]:
    """They join in one change of the roster. Returns the rest."""
    context, room = ssl.create_default_context(cafile=directory / FILES.ca), asyncio.Semaphore(MOST_PROBES)

    async def is_up(node: Member) -> bool:
        """With its own certificate, and not that of an earlier host at the address."""
        url = URL(node.url)
        try:
            async with room, asyncio.timeout(ANSWER_S):
                _, writer = await asyncio.open_connection(url.raw_host, url.port, ssl=context)
        except OSError:
            return False
        shown = Shown.of(writer.get_extra_info("peercert"))
        writer.transport.abort()
        return shown.serial == serial_of(folders[node] / FILES.cert)

    up = [node for node, answer in zip(folders, await asyncio.gather(*map(is_up, folders)), strict=True) if answer]
    if up:
        await cluster.request("POST", "/v1/nodes" + KEEPING * keep_etcd, json=up)
    for node in up:
        note(f"{node.name} is in the cluster, at {node.url}.")
    return {node: folder for node, folder in folders.items() if node not in up}


async def drain(directory: Path, names: Sequence[str], wait: bool, keep_etcd: bool) -> None:
    is_deployed = (directory / DEPLOYMENT_FILE).exists()
    async with Cluster.open(directory) as cluster:
        roster = await _roster(cluster)
        for name in names:
            if not _was_made(directory, name):
                _require_listed(name, roster)
        if not keep_etcd:
            await _require_spare_members(directory, cluster, names, roster)
        for name in [name for name in names if name in roster or keep_etcd]:
            await _start_draining(cluster, name, keep_etcd)
        while roster.keys() & names:
            if not wait:
                return
            await asyncio.sleep(POLL_S)
            roster = await _roster(cluster)
        if is_deployed:
            with editing(directory) as (deployment, _):
                deployment.nodes = [node for node in deployment.nodes if node.name not in names]
            staying = [*deployment.nodes, *roster.values()]
            await retire_folders(directory, cluster, staying, lambda name, _: name in names, keep_etcd)
        else:
            LocalFolder(directory).retire(names, (await cluster.get("/v1/status", Staying)).nodes)
    for name in names:
        note(f"{name} has left the cluster.")


async def _start_draining(cluster: Cluster, name: str, keep_etcd: bool) -> None:
    """The node may have left already. The call then only takes back a revocation of its member that still waits."""
    try:
        await cluster.request("DELETE", f"/v1/nodes/{quote(name, safe='')}" + KEEPING * keep_etcd)
    except Refused as refusal:
        if refusal.status != HTTPStatus.NOT_FOUND:
            raise
    else:
        note(f"Draining {name}. Do not stop it before it has left; stopping this command changes nothing.")


def _was_made(directory: Path, name: str) -> bool:
    """Such a node may have left already, in a drain that is now run again."""
    if not (directory / DEPLOYMENT_FILE).exists():
        return LocalFolder(directory).has_had(name)
    return name in {f"n{number}" for number in range(Deployment.read(directory).names_used)}


async def _require_spare_members(
    directory: Path, cluster: Cluster, names: Sequence[str], roster: dict[str, Member]
) -> None:
    leaving = [roster[name] for name in names if name in roster]
    staying = [node for node in roster.values() if node.name not in names]
    if (directory / DEPLOYMENT_FILE).exists():
        states = (await cluster.get("/v1/status", _NodeStates)).nodes
        draining = [node for node in staying if _NodeState(node.name, "draining") in states]
        folders = [folder_of(directory, node) for node in leaving + draining]
        members = members_leaving(folders, (node for node in staying if node not in draining))
        if members.keys() & folders[: len(leaving)]:
            await require_spare(cluster, members, ", or give --keep-etcd to drain only the node")
        return
    machines = {address_of(node.url) for node in leaving} - {address_of(node.url) for node in staying}
    if with_member := sorted(machines & set(map(address_of, await ledger_members(cluster)))):
        raise CommandError(
            f"{', '.join(with_member)} also runs an etcd member, and revoking it needs the folder that `shoal init` "
            "wrote; give that as --cluster, or give --keep-etcd to drain only the node"
        )


async def tidy(directory: Path, keep_etcd: bool) -> None:
    known = Deployment.read(directory).nodes
    async with Cluster.open(directory) as cluster:
        staying = [*known, *(await _roster(cluster)).values()]
        folders = {node.name: folder_of(directory, node) for node in staying}

        def has_left(name: str, folder: Path) -> bool:
            """A folder that is newer than its node's own was made for a replacement, which may yet come."""
            own = folders.get(name)
            return not (own and (own / NODE_FILE).exists() and _written_at(folder) > _written_at(own))

        await retire_folders(directory, cluster, staying, has_left, keep_etcd)


def _written_at(folder: Path) -> int:
    return (folder / NODE_FILE).stat().st_mtime_ns


async def _roster(cluster: Cluster) -> dict[str, Member]:
    return {node.name: node for node in (await cluster.get("/v1/status", _Nodes)).nodes}


def _require_listed(name: str, roster: dict[str, Member]) -> None:
    if name not in roster:
        raise CommandError(f"the cluster has no node named {name!r}; `shoal status` lists them")
