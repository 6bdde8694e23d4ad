"""Revokes the certificates in the operator's copies of hosts' folders."""

import shutil
from collections.abc import Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace
from yarl import URL

from shoal.access.calls import ListedToken, Revocation
from shoal.client.cluster import Cluster
from shoal.client.manifest import write_private
from shoal.deploy.certificates import FILES, MEMBER_FILES, Authority
from shoal.deploy.clients import list_revoked
from shoal.deploy.deployment import ETCD_FILE, HOSTS, NODE_FILE, editing
from shoal.deploy.etcd_config import EtcdConfig, EtcdMember, read_etcd_config
from shoal.deploy.hosts import Host, parse_host
from shoal.ledger.etcd.restart import quorum
from shoal.node.config import Tls
from shoal.node.tls import serial_of
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import note
from shoal.windows.settings import Member


class _Ledger(msgspec.Struct):
    ledger_members: dict[str, bool] = {}


async def renew(directory: Path, host: Host) -> None:
    """Revokes the host's certificates, and puts new ones in its folder."""
    folder = directory / HOSTS / host.folder
    if not (held := _held_in(folder)):
        raise CommandError(f"{folder} holds no certificate; name a host as you gave it to `shoal init`")
    async with Cluster.open(directory) as cluster:
        with editing(directory) as (_, authority):
            serials = [serial_of(folder / files.cert) for files in held]
            await _revoke(directory, cluster, Revocation(serials, members=True))
            for files in held:
                authority.issue(folder, host.address, files)
    note(f"The old folder no longer works. Copy {folder} to {host.address}, and there start again: shoal host FOLDER")


def _held_in(folder: Path) -> list[Tls]:
    return [files for files in (FILES, MEMBER_FILES) if (folder / files.cert).exists()]


async def _revoke(directory: Path, cluster: Cluster, revocation: Revocation) -> None:
    """Clients' folders get the whole list, with what the cluster has revoked by itself."""
    before = await cluster.get("/v1/revocations", Revocation)
    await cluster.request("POST", "/v1/revocations", json=revocation)
    list_revoked(directory, sorted({*before.serials, *revocation.serials}))


def host_of(node: Member) -> Host:
    return parse_host(node.url.partition("//")[2].rstrip("/"))


def members_leaving(folders: Iterable[Path], staying: Iterable[Member]) -> dict[Path, EtcdMember]:
    """The etcd members in these hosts' folders, unless their machine still runs a node."""
    addresses = {URL(node.url).host for node in staying}
    members = {folder: read_etcd_config(folder / ETCD_FILE).me for folder in folders if (folder / ETCD_FILE).exists()}
    return {folder: member for folder, member in members.items() if URL(member.client_url).host not in addresses}


async def can_spare(cluster: Cluster, members: Iterable[EtcdMember]) -> bool:
    """Whether most of the ledger's members would still run without these."""
    is_up, leaving = (await cluster.get("/v1/status", _Ledger)).ledger_members, {each.client_url for each in members}
    return sum(up for url, up in is_up.items() if url not in leaving) >= quorum(len(is_up))


async def retire_folders(directory: Path, cluster: Cluster, roster: Iterable[Member], keep_etcd: bool) -> None:
    """Those of nodes that have left. The cluster itself knows only the certificates that it has seen in use."""
    with editing(directory) as (deployment, authority):
        staying = [*deployment.nodes, *roster]
        in_use = {host_of(node).folder for node in staying}
        folders = [path.parent for path in directory.glob(f"{HOSTS}/*/{NODE_FILE}") if path.parent.name not in in_use]
        if not folders:
            return
        serials = [serial_of(path) for folder in folders if (path := folder / FILES.cert).exists()]
        await _revoke(directory, cluster, Revocation(serials))
        leaving = {} if keep_etcd else members_leaving(folders, staying)
        if leaving and not await can_spare(cluster, leaving.values()):
            leaving = {}
        for folder in folders:
            if member := leaving.get(folder):
                await _retire_member(directory, cluster, folder, member, authority)
            else:
                _retire(folder)
    warn_of_exposed(await cluster.get("/v1/tokens", list[ListedToken]))


def warn_of_exposed(tokens: Iterable[ListedToken]) -> None:
    if exposed := [token.name for token in tokens if token.exposed]:
        note(f"Every host's folder from release 0.1.0 holds these tokens. Replace and revoke: {', '.join(exposed)}")


async def _retire_member(
    directory: Path, cluster: Cluster, folder: Path, member: EtcdMember, authority: Authority
) -> None:
    """The node's files go last, so that running the command again finishes the work."""
    serials = [serial_of(folder / files.cert) for files in _held_in(folder)]
    await _revoke(directory, cluster, Revocation(serials, members=True))
    remove_node(folder)
    authority.issue(folder, address := URL(member.client_url).host or "", MEMBER_FILES)
    note(f"The certificates of the node and the etcd member in {folder.name} are revoked.")
    note(f"The ledger is a member short. Copy {folder} to a new machine at {address}, and run: shoal host FOLDER")


def _retire(folder: Path) -> None:
    note(f"The certificate of the node in {folder.name} is revoked.")
    if not (folder / ETCD_FILE).exists():
        shutil.rmtree(folder)
        return
    remove_node(folder)
    note("Its etcd member can still change the ledger. Before you give the machine up, run: shoal nodes renew HOST")


def remove_node(folder: Path) -> None:
    """In a folder from 0.1.0, a member shares its node's certificate. The member keeps it."""
    if (folder / ETCD_FILE).exists():
        config = read_config(folder / ETCD_FILE, EtcdConfig, "an etcd member's configuration")
        if config.tls == FILES:
            shutil.copy(folder / FILES.cert, folder / MEMBER_FILES.cert)
            shutil.copy(folder / FILES.key, folder / MEMBER_FILES.key)
            write_private(folder / ETCD_FILE, replace(config, tls=MEMBER_FILES))
    for name in (NODE_FILE, FILES.key, FILES.cert):
        (folder / name).unlink(missing_ok=True)
