"""Revokes the certificates in the operator's copies of hosts' folders."""

import asyncio
import shutil
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import msgspec
from yarl import URL

from shoal.access.calls import ListedToken, Revocation
from shoal.client.cluster import Cluster
from shoal.client.manifest import FILE_NAME, read_manifest, write_private
from shoal.deploy import migrations
from shoal.deploy.certificates import FILES, MEMBER_FILES, Authority
from shoal.deploy.clients import list_revoked
from shoal.deploy.deployment import ETCD_FILE, HOSTS, NODE_FILE, ORIGIN_FILE, editing
from shoal.deploy.etcd_config import EtcdMember, read_etcd_config
from shoal.deploy.hosts import Host
from shoal.ledger.etcd.gateway import SURVEY_LASTS_S
from shoal.ledger.etcd.restart import quorum
from shoal.node.config import Tls, read_node_config
from shoal.node.tls import serial_of
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import make_folder, sync_tree
from shoal.runtime.terminal import note
from shoal.windows.settings import Member

SURVEYS = 7
"""After any revocation the members restart in turn, so one that is down may be back within half a minute."""
UNREVOKED = "unrevoked"
"""Has a file for each host whose folder has new certificates, until the old ones that it lists are revoked."""


class _Ledger(msgspec.Struct):
    ledger_members: dict[str, bool] = {}


async def renew(directory: Path, host: Host) -> None:
    """Puts new certificates in the host's folder, and revokes the old ones."""
    folder = directory / HOSTS / host.folder
    if not (held := _held_in(folder)):
        raise CommandError(f"{folder} holds no certificate; name a host as you gave it to `shoal init`")
    advice = f"Copy {folder} to {host.address}, and there start again: shoal host FOLDER"
    if _unrevoked_file(folder).exists():
        note(f"An earlier run was cut short. If the cluster does not answer, do this first. {advice}")
    async with Cluster.open(directory) as cluster:
        with editing(directory) as (deployment, authority):
            if len(deployment.etcd) > 1:
                await require_spare(cluster, _members_in([folder]))
            await _replace_certificates(directory, cluster, folder, held, host.address, authority)
    note(f"The old folder no longer works. {advice}")


def issued_in(directory: Path) -> set[str]:
    """The serials of all the certificates that the operator's folder knows of."""
    folders = [each for each in directory.glob(f"{HOSTS}/*") if each.is_dir()]
    held = {serial_of(folder / files.cert) for folder in folders for files in _held_in(folder)}
    revoked = read_manifest(directory).revoked if (directory / FILE_NAME).exists() else []
    return held.union(revoked, *map(_unrevoked, folders))


def _held_in(folder: Path) -> list[Tls]:
    return [files for files in (FILES, MEMBER_FILES) if (folder / files.cert).exists()]


def _unrevoked_file(folder: Path) -> Path:
    return folder.parent.parent / UNREVOKED / folder.name


def _unrevoked(folder: Path) -> list[str]:
    path = _unrevoked_file(folder)
    return read_config(path, Revocation, "a list of certificates").serials if path.exists() else []


async def _replace_certificates(
    directory: Path, cluster: Cluster, folder: Path, wanted: Iterable[Tls], address: str, authority: Authority
) -> None:
    """The new come first, so that the folder can start its host wherever this is stopped."""
    old = Revocation([*_unrevoked(folder), *(serial_of(folder / each.cert) for each in _held_in(folder))], members=True)
    make_folder(_unrevoked_file(folder).parent)
    write_private(_unrevoked_file(folder), old)
    for files in wanted:
        authority.issue(folder, address, files)
    sync_tree(folder, "*")
    await _revoke(directory, cluster, old)
    _unrevoked_file(folder).unlink()


async def _revoke(directory: Path, cluster: Cluster, revocation: Revocation) -> None:
    """Clients' folders get the whole list, with what the cluster has revoked by itself."""
    before = await cluster.get("/v1/revocations", Revocation)
    await cluster.request("POST", "/v1/revocations", json=revocation)
    list_revoked(directory, sorted({*before.serials, *revocation.serials}))


def address_of(url: str) -> str:
    return URL(url).raw_host or ""


def host_of(node: Member) -> Host:
    return Host(address_of(node.url), URL(node.url).port)


def folder_of(directory: Path, node: Member) -> Path:
    return directory / HOSTS / host_of(node).folder


def _members_in(folders: Iterable[Path]) -> dict[Path, EtcdMember]:
    return {folder: read_etcd_config(folder / ETCD_FILE).me for folder in folders if (folder / ETCD_FILE).exists()}


def members_leaving(folders: Iterable[Path], staying: Iterable[Member]) -> dict[Path, EtcdMember]:
    """The etcd members in these hosts' folders, unless their machine still runs a node."""
    addresses = {address_of(node.url) for node in staying}
    return {
        folder: each for folder, each in _members_in(folders).items() if address_of(each.client_url) not in addresses
    }


async def ledger_members(cluster: Cluster) -> dict[str, bool]:
    return (await cluster.get("/v1/status", _Ledger)).ledger_members


async def require_spare(cluster: Cluster, leaving: dict[Path, EtcdMember], otherwise: str = "") -> None:
    """Most of the ledger's members must still run without these."""
    if not leaving:
        return
    urls = {member.client_url for member in leaving.values()}
    for _ in range(SURVEYS):
        await asyncio.sleep(SURVEY_LASTS_S)  # a node then has to ask the members again, or has done so since
        is_up = await ledger_members(cluster)
        if sum(up for url, up in is_up.items() if url not in urls) >= quorum(len(is_up)):
            return
        if len(is_up.keys() - urls) < quorum(len(is_up)):
            break
    raise CommandError(
        f"the ledger would stop without the etcd member in {', '.join(folder.name for folder in leaving)}; "
        f"bring back the members that are down and run this again{otherwise}"
    )


async def retire_folders(
    directory: Path,
    cluster: Cluster,
    staying: Collection[Member],
    is_meant: Callable[[str, Path], bool],
    keep_etcd: bool,
) -> None:
    """Those of nodes that have left, if `is_meant` says so of the node's name and folder.

    The cluster itself knows only the certificates that it has seen in use. A folder's node file goes last, so that
    running the command again finishes the work.
    """
    with editing(directory) as (_, authority):
        if not (folders := _leavers_folders(directory, staying, is_meant)):
            return
        serials = [serial_of(path) for folder in folders if (path := folder / FILES.cert).exists()]
        await _revoke(directory, cluster, Revocation([*serials, *(s for each in folders for s in _unrevoked(each))]))
        leaving = {} if keep_etcd else members_leaving(folders, staying)
        for folder in (each for each in folders if each not in leaving):
            _retire(folder)
        await require_spare(cluster, leaving, ", or give --keep-etcd to leave the member running")
        for folder, member in leaving.items():
            await _retire_member(directory, cluster, folder, member, authority)
    warn_of_exposed(await cluster.get("/v1/tokens", list[ListedToken]))


def _leavers_folders(directory: Path, staying: Iterable[Member], is_meant: Callable[[str, Path], bool]) -> list[Path]:
    """A folder counts only under the name that Shoal gave it, so a copy beside it is left alone."""
    in_use = {folder_of(directory, node) for node in staying}
    others = [path.parent for path in sorted(directory.glob(f"{HOSTS}/*/{NODE_FILE}")) if path.parent not in in_use]
    nodes = {folder: read_node_config(folder / NODE_FILE).me for folder in others}
    return [at for at, node in nodes.items() if node and at == folder_of(directory, node) and is_meant(node.name, at)]


def warn_of_exposed(tokens: Iterable[ListedToken]) -> None:
    if exposed := [token.name for token in tokens if token.exposed]:
        note(f"The first hosts' folders hold these tokens in the clear. Replace and revoke: {', '.join(exposed)}")


async def _retire_member(
    directory: Path, cluster: Cluster, folder: Path, member: EtcdMember, authority: Authority
) -> None:
    migrations.give_member_own_files(folder)
    await _replace_certificates(
        directory, cluster, folder, [MEMBER_FILES], address := address_of(member.client_url), authority
    )
    remove_node(folder)
    note(f"The certificates of the node and the etcd member in {folder.name} are revoked.")
    note(f"The ledger is a member short. Copy {folder} to a new machine at {address}, and run: shoal host FOLDER")


def _retire(folder: Path) -> None:
    note(f"The certificate of the node in {folder.name} is revoked.")
    if not (folder / ETCD_FILE).exists():
        _unrevoked_file(folder).unlink(missing_ok=True)
        shutil.rmtree(folder)
        return
    remove_node(folder)
    note("Its etcd member can still change the ledger. Before you give the machine up, run: shoal nodes renew HOST")


def remove_node(folder: Path) -> None:
    migrations.give_member_own_files(folder)
    for name in (FILES.key, FILES.cert, ORIGIN_FILE, NODE_FILE):
        (folder / name).unlink(missing_ok=True)
