"""The operator's folder for a cluster on real machines: its secrets, and a folder to copy to each host."""

import os
from pathlib import Path
from typing import Literal

import msgspec

from shoal.client.manifest import FILE_NAME, ListedNode, Manifest, write_private
from shoal.deploy.certificates import FILES, Authority
from shoal.deploy.etcd_config import EtcdConfig, EtcdMember
from shoal.deploy.hosts import NODE_PORT, Host
from shoal.node.config import NodeConfig, Role
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.windows.settings import Member, Settings

DEPLOYMENT_FILE = "deployment.json"
NODE_FILE = "node.json"
ETCD_FILE = "etcd.json"
CLIENT_ROLES: tuple[Role, ...] = ("relay", "analyst")


class Deployment(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """All that a new host's folder is made from. `nodes` are today's, and `names_used` counts every one ever made."""

    format: Literal[1] = 1
    data: str
    tokens: dict[Role, str]
    peer_token: str
    settings: Settings
    etcd: list[EtcdMember]
    founders: list[Member]
    nodes: list[Member]
    names_used: int

    @classmethod
    def read(cls, directory: Path) -> "Deployment":
        path = directory / DEPLOYMENT_FILE
        try:
            return read_config(path, cls, "a deployment")
        except FileNotFoundError:
            raise CommandError(f"{path} does not exist; this needs the folder that `shoal init` wrote") from None

    def write(self, directory: Path, authority: Authority) -> None:
        """Writes this, the operator's cluster.json, and one for each lesser role that holds only its own token."""
        write_private(directory / DEPLOYMENT_FILE, self)
        nodes = [ListedNode(node.name, node.url) for node in self.nodes]
        tokens = {str(role): token for role, token in self.tokens.items()}
        write_private(directory / FILE_NAME, Manifest(token=tokens["admin"], tokens=tokens, ca=FILES.ca, nodes=nodes))
        for role in CLIENT_ROLES:
            folder = directory / "clients" / role
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            authority.publish(folder)
            write_private(folder / FILE_NAME, Manifest(token=tokens[role], ca=FILES.ca, nodes=nodes))

    def write_node(self, folder: Path, name: str, host: Host) -> None:
        config = NodeConfig(
            name=name,
            url=host.url(),
            dir=f"{self.data}/{name}",
            host=host.listen,
            port=host.port or NODE_PORT,
            ledger=[member.client_url for member in self.etcd],
            tls=FILES,
            tokens=self.tokens,
            peer_token=self.peer_token,
            settings=self.settings,
            founders=self.founders,
        )
        _write_unsynced(folder / NODE_FILE, config)

    def write_member(self, folder: Path, name: str, host: Host) -> None:
        config = EtcdConfig(name=name, dir=f"{self.data}/{name}", listen=host.listen, tls=FILES, members=self.etcd)
        _write_unsynced(folder / ETCD_FILE, config)


def host_folder(directory: Path, host: Host, authority: Authority) -> Path:
    """Made, with its certificate, if it is not there yet."""
    folder = directory / "hosts" / host.folder
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not (folder / FILES.key).exists():
        authority.issue(folder, host.address)
    return folder


def _write_unsynced(path: Path, config: NodeConfig | EtcdConfig) -> None:
    """A sync for each of a thousand hosts would take most of the time."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(msgspec.json.format(msgspec.json.encode(config), indent=1) + b"\n")
