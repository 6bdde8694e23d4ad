"""Clients' folders: each has a `cluster.json` with the nodes' addresses and one token."""

import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from shoal.access.table import Role
from shoal.client.manifest import FILE_NAME, ClientManifest, ListedNode, read_manifest, write_private
from shoal.deploy.certificates import FILES
from shoal.deploy.local.layout import LocalFolder
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import make_folder, sync

CLIENTS = "clients"


def write_clients(directory: Path, secrets: Mapping[Role, str], nodes: Sequence[ListedNode]) -> None:
    """The operator's own cluster.json, with every first token, and a folder for each lesser role."""
    tokens = {str(role): secret for role, secret in secrets.items()}
    write_private(
        directory / FILE_NAME, ClientManifest(token=tokens["admin"], tokens=tokens, ca=FILES.ca, nodes=[*nodes])
    )
    for role in tokens.keys() - {"admin"}:
        _write_folder(directory, directory / CLIENTS / role, tokens[role])


def list_nodes(directory: Path, nodes: Sequence[ListedNode]) -> None:
    _change_all(directory, nodes=[*nodes])


def list_revoked(directory: Path, serials: Sequence[str]) -> None:
    _change_all(directory, revoked=[*serials])


def _change_all(directory: Path, **fields: object) -> None:
    """In the operator's folder and those under `clients`. Their tokens stay."""
    for path in (directory / FILE_NAME, *directory.glob(f"{CLIENTS}/*/{FILE_NAME}")):
        write_private(path, replace(read_manifest(path.parent), **fields))


def require_replaceable(cluster: Path, folder: Path) -> None:
    """Another operator's folder may hold the only copy of an admin's token."""
    if (folder / FILE_NAME).exists() and not folder.samefile(cluster) and read_manifest(folder).tokens:
        raise CommandError(f"{folder} is another cluster's own folder; choose a new one")


def save_token(cluster: Path, folder: Path, role: Role, secret: str) -> None:
    """Makes `folder` a client of `cluster`. If it is that very folder, the token takes its role's place there."""
    if not (folder.exists() and folder.samefile(cluster)):
        _write_folder(cluster, folder, secret)
        return
    manifest = read_manifest(cluster)
    tokens = manifest.tokens | {role: secret}
    token = secret if role == "admin" else manifest.token
    write_private(cluster / FILE_NAME, replace(manifest, token=token, tokens=tokens))
    if (local := LocalFolder(cluster)).tokens_file.exists():
        write_private(local.tokens_file, local.tokens() | {role: secret})


def _write_folder(cluster: Path, folder: Path, secret: str) -> None:
    manifest = read_manifest(cluster)
    make_folder(folder)
    if manifest.ca:
        shutil.copyfile(cluster / manifest.ca, folder / FILES.ca)
        sync(folder / FILES.ca)
    nodes = [ListedNode(node.name, node.url) for node in manifest.nodes]
    ca = manifest.ca and FILES.ca
    write_private(folder / FILE_NAME, ClientManifest(token=secret, ca=ca, nodes=nodes, revoked=manifest.revoked))
