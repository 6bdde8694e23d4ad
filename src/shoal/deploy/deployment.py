"""The operator's folder for a cluster on real machines: its secrets, and a folder to copy to each host."""

import contextlib
import dataclasses
import fcntl
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from shoal.access.table import Role, Token, first_tokens
from shoal.client.manifest import DEPLOYMENT_FILE as DEPLOYMENT_FILE
from shoal.client.manifest import ListedNode, write_private
from shoal.deploy.certificates import FILES, MEMBER_FILES, Authority
from shoal.deploy.clients import list_nodes
from shoal.deploy.etcd_config import REVOKED_FILE, EtcdConfig, EtcdMember
from shoal.deploy.hosts import NODE_PORT, Host
from shoal.node.config import NodeConfig, Tls
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import sync_tree
from shoal.windows.settings import Member, Settings

NODE_FILE = "node.json"
ETCD_FILE = "etcd.json"
HOSTS = "hosts"
ORIGIN_FILE = "origin.json"


class Deployment(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """All that a new host's folder is made from. `nodes` are today's, and `names_used` counts every one ever made.

    `cluster` is its identity. An old file has none, and has `tokens` and `peer_token` in place of `first_tokens`.
    """

    format: Literal[1] = 1
    cluster: str | UnsetType = UNSET
    data: str
    first_tokens: list[Token] = []
    tokens: dict[Role, str] | UnsetType = UNSET
    peer_token: str | UnsetType = UNSET
    settings: Settings
    etcd: list[EtcdMember]
    founders: list[Member]
    nodes: list[Member]
    names_used: int

    def __post_init__(self) -> None:
        if self.tokens:
            self.first_tokens, self.tokens, self.peer_token = first_tokens(self.tokens, exposed=True), UNSET, UNSET

    @property
    def listed(self) -> list[ListedNode]:
        return [ListedNode(node.name, node.url) for node in self.nodes]

    @classmethod
    def read(cls, directory: Path) -> "Deployment":
        path = directory / DEPLOYMENT_FILE
        try:
            return read_config(path, cls, "a deployment")
        except FileNotFoundError:
            raise CommandError(f"{path} does not exist; this needs the folder that `shoal init` wrote") from None

    def write(self, directory: Path) -> None:
        write_private(directory / DEPLOYMENT_FILE, self)

    def write_node(self, directory: Path, name: str, host: Host, authority: Authority) -> None:
        config = NodeConfig(
            name=name,
            url=host.url(),
            dir=f"{self.data}/{name}",
            host=host.listen,
            port=host.port or NODE_PORT,
            ledger=[member.client_url for member in self.etcd],
            tls=FILES,
            first_tokens=self.first_tokens,
            settings=self.settings,
            founders=self.founders,
        )
        _write_unsynced(_host_folder(directory, host, authority, FILES) / NODE_FILE, config)

    def write_member(self, directory: Path, name: str, host: Host, authority: Authority) -> None:
        """A member has a certificate of its own, so that its host's node can lose the other."""
        data = f"{self.data}/{name}"
        config = EtcdConfig(name=name, dir=data, listen=host.listen, tls=MEMBER_FILES, members=self.etcd)
        _write_unsynced(_host_folder(directory, host, authority, MEMBER_FILES) / ETCD_FILE, config)


@contextlib.contextmanager
def editing(directory: Path) -> Iterator[tuple[Deployment, Authority]]:
    """One command at a time, so that several can run at once."""
    with (directory / FILES.ca).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        deployment, authority = Deployment.read(directory), Authority.load(directory)
        yield deployment, dataclasses.replace(authority, cluster=deployment.cluster or "")
        note_origin(directory, directory)
        sync_tree(directory / HOSTS, "*", "*/*")
        deployment.write(directory)
        list_nodes(directory, deployment.listed)


def note_origin(draft: Path, directory: Path) -> None:
    """Tells each host's folder where the operator's is, since a host on that machine can record withdrawals there."""
    for node_file in draft.glob(f"{HOSTS}/*/{NODE_FILE}"):
        if not (file := node_file.with_name(ORIGIN_FILE)).exists():
            _write_unsynced(file, directory.resolve().as_uri())


def bar_from_members(draft: Path, serials: Sequence[str]) -> None:
    """They then refuse these certificates from their first start, when the ledger is still blank."""
    for etcd_file in draft.glob(f"{HOSTS}/*/{ETCD_FILE}"):
        _write_unsynced(etcd_file.with_name(REVOKED_FILE), serials)


def _host_folder(directory: Path, host: Host, authority: Authority, files: Tls) -> Path:
    """Made, with that certificate, if it is not there yet."""
    folder = directory / HOSTS / host.folder
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not ((folder / files.key).exists() and (folder / files.cert).exists()):
        authority.issue(folder, host.address, files)
    return folder


def _write_unsynced(path: Path, config: NodeConfig | EtcdConfig | Sequence[str]) -> None:
    """A thousand hosts' syncs would take most of the time in turn, so they are made together afterwards."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(msgspec.json.format(msgspec.json.encode(config), indent=1) + b"\n")
