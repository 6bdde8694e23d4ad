"""A local cluster's folder: `config/NAME.json`, `logs/NAME.log` and `NAME/` for each node, and the ledger."""

import secrets
import shutil
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import get_args

import msgspec

from shoal.client.manifest import write_private
from shoal.deploy.certificates import FILES, located
from shoal.deploy.local.ports import HOST
from shoal.node.config import NodeConfig, Role
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.windows.settings import Member, Settings


class LocalFolder:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.ledger_file = self.directory / "ledger.db"
        self.etcd = self.directory / "etcd"
        self._configs = self.directory / "config"

    def log(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def config_file(self, name: str) -> Path:
        return self._configs / f"{name}.json"

    def argv(self, name: str) -> list[str]:
        return [sys.executable, "-P", "-m", "shoal", "node", "--config", str(self.config_file(name))]

    def read(self) -> list[NodeConfig]:
        """The cluster's nodes, in order and with absolute `dir`s; none if no cluster was made here."""
        paths = sorted(self._configs.glob("n*.json"), key=lambda path: (len(path.name), path.name))
        return [_read_node(path) for path in paths]

    def create(self, ports: Sequence[int], settings: Settings, etcd_urls: Sequence[str] = ()) -> list[NodeConfig]:
        """Writes a new cluster's configuration, all of it or none. Its paths are relative, so the folder can move."""
        founders = [Member(f"n{index}", f"http://{HOST}:{port}") for index, port in enumerate(ports)]
        for path in (self._configs, self.ledger_file, *(self.directory / member.name for member in founders)):
            if path.exists():
                raise CommandError(f"{path} is in the way of a new cluster; choose another folder")
        tokens = {role: secrets.token_hex(24) for role in get_args(Role)}
        peer_token = secrets.token_hex(24)
        configs = [
            NodeConfig(
                name=member.name,
                dir=f"../{member.name}",
                port=port,
                ledger=list(etcd_urls) or f"../{self.ledger_file.name}",
                ledger_tls=located(FILES, Path("..", self.etcd.name)) if etcd_urls else None,
                tokens=tokens,
                peer_token=peer_token,
                settings=settings,
                founders=founders,
            )
            for member, port in zip(founders, ports, strict=True)
        ]
        draft = self.directory / ".config.draft"
        shutil.rmtree(draft, ignore_errors=True)
        draft.mkdir(mode=0o700)
        for config in configs:
            write_private(draft / f"{config.name}.json", config)
        draft.rename(self._configs)
        return self.read()


def url_of(config: NodeConfig) -> str:
    return f"http://{HOST}:{config.port}"


def _read_node(path: Path) -> NodeConfig:
    config = read_config(path, NodeConfig, "a node's configuration")
    return msgspec.structs.replace(config, dir=str((path.parent / config.dir).resolve()))
