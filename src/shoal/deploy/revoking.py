"""Revokes the certificates in the operator's copies of hosts' folders."""

import shutil
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from shoal.access.calls import ListedToken, Revocation
from shoal.client.cluster import Cluster
from shoal.client.manifest import write_private
from shoal.deploy.certificates import FILES, MEMBER_FILES, Authority
from shoal.deploy.deployment import ETCD_FILE, HOSTS, NODE_FILE, editing
from shoal.deploy.etcd_config import EtcdConfig
from shoal.deploy.hosts import Host, parse_host
from shoal.node.tls import serial_of
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.terminal import note
from shoal.windows.settings import Member


async def renew(directory: Path, host: Host) -> None:
    """Revokes the host's certificates, and puts new ones in its folder."""
    folder = directory / HOSTS / host.folder
    held = [files for files in (FILES, MEMBER_FILES) if (folder / files.cert).exists()]
    if not held:
        raise CommandError(f"{folder} holds no certificate; name a host as you gave it to `shoal init`")
    serials, authority = [serial_of(folder / files.cert) for files in held], Authority.load(directory)
    async with Cluster.open(directory) as cluster:
        await cluster.request("POST", "/v1/revocations", json=Revocation(serials, members=True))
    for files in held:
        authority.issue(folder, host.address, files)
    note(f"The old folder no longer works. Copy {folder} to {host.address}, and there start again: shoal host FOLDER")


async def retire_folders(directory: Path, cluster: Cluster, roster: Iterable[Member]) -> None:
    """Those of nodes that have left. The cluster itself knows only the certificates that it has seen in use."""
    with editing(directory) as (deployment, _):
        in_use = {parse_host(node.url.partition("//")[2].rstrip("/")).folder for node in (*deployment.nodes, *roster)}
        folders = [path.parent for path in directory.glob(f"{HOSTS}/*/{NODE_FILE}") if path.parent.name not in in_use]
        if not folders:
            return
        serials = [serial_of(path) for folder in folders if (path := folder / FILES.cert).exists()]
        await cluster.request("POST", "/v1/revocations", json=Revocation(serials))
        for folder in folders:
            _retire(folder)
    warn_of_exposed(await cluster.get("/v1/tokens", list[ListedToken]))


def warn_of_exposed(tokens: Iterable[ListedToken]) -> None:
    if exposed := [token.name for token in tokens if token.exposed]:
        note(f"Every host's folder from release 0.1.0 holds these tokens. Replace and revoke: {', '.join(exposed)}")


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
