"""Three etcd members on this machine, for `shoal up --etcd`. They take only clients with the folder's certificate."""

import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from yarl import URL

from shoal.client.manifest import write_private
from shoal.deploy.certificates import FILES, Authority, located
from shoal.deploy.etcd_config import EtcdConfig, EtcdMember, etcd_program, read_etcd_config
from shoal.deploy.local.ports import HOST
from shoal.node.config import Tls
from shoal.runtime.syncing import make_folder, sync_tree

PORTS_NEEDED = 6


class LocalMember(NamedTuple):
    """`url` is for clients, `dir` is all that it has on disk, and `argv` starts it."""

    name: str
    url: str
    dir: str
    argv: list[str]


def local_members(directory: Path, ports: Sequence[int]) -> list[LocalMember]:
    """Writes the members' configuration, with two of `ports` for each. Data and certificates already there stay."""
    etcd_program()
    directory = directory.resolve()
    make_folder(directory)
    if not (directory / "etcd0.json").exists():
        Authority.create().issue(directory, HOST)
        sync_tree(directory, "*")
    urls = [f"https://{HOST}:{port}" for port in ports]
    members = [EtcdMember(f"etcd{index}", *pair) for index, pair in enumerate(zip(urls[::2], urls[1::2], strict=True))]
    described = []
    for name, url in ((member.name, member.client_url) for member in members):
        path = directory / f"{name}.json"
        write_private(path, EtcdConfig(name=name, dir=name, listen=HOST, tls=FILES, members=members))
        argv = [sys.executable, "-P", "-m", "shoal", "etcd", "--config", str(path)]
        described.append(LocalMember(name, url, str(directory / name), argv))
    return described


def local_ports(directory: Path) -> list[int]:
    """The ports that `local_members` was given."""
    members = read_etcd_config(directory / "etcd0.json").members
    return [URL(url).port or 0 for member in members for url in (member.client_url, member.peer_url)]


def client_tls(directory: Path) -> Tls:
    return located(FILES, directory.resolve())
