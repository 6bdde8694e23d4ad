"""A local cluster's folder: `config/NAME.json`, `logs/NAME.log` and `NAME/` for each node; tokens; the ledger."""

import fcntl
import os
import shutil
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from shoal.access.table import Role, first_secrets, first_tokens, new_secret
from shoal.client.manifest import write_private
from shoal.deploy.certificates import FILES, located
from shoal.deploy.local.ports import HOST
from shoal.node.config import NodeConfig
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import sync
from shoal.windows.settings import Member, Settings

LEFT = ".left"  # an empty file takes the place of a drained node's configuration


class _StayingNode(Struct):
    name: str


class Staying(Struct):
    """What status says of the cluster's nodes."""

    nodes: list[_StayingNode]


class LocalFolder:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.ledger_file = self.directory / "ledger.db"
        self.tokens_file = self.directory / "tokens.json"
        self.etcd = self.directory / "etcd"
        self._configs = self.directory / "config"

    def log(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def config_file(self, name: str) -> Path:
        return self._configs / f"{name}.json"

    def has_had(self, name: str) -> bool:
        file = self.config_file(name)
        return file.exists() or file.with_suffix(LEFT).exists()

    def argv(self, name: str) -> list[str]:
        return [sys.executable, "-P", "-m", "shoal", "node", "--config", str(self.config_file(name))]

    def read(self) -> list[NodeConfig]:
        """The cluster's nodes, in order and with absolute `dir`s; none if no cluster was made here."""
        paths = sorted(self._configs.glob("n*.json"), key=lambda path: (len(path.name), path.name))
        return [_read_node(path) for path in paths]

    def tokens(self) -> dict[Role, str]:
        """The secrets that `cluster.json` is to list."""
        return read_config(self.tokens_file, dict[Role, str], "a list of tokens")

    def retire(self, names: Iterable[str], staying: Sequence[_StayingNode]) -> None:
        """Removes the configuration of nodes that have left, and gives the others a secret that those never had.

        A node reads the secret from its file for each link, so one that is silent now has it when it returns. While a
        node that is configured elsewhere stays, so does the secret.
        """
        if not (gone := [file for file in map(self.config_file, names) if not _has_left(file)]):
            return
        fcntl.flock(lock := os.open(self._configs, os.O_RDONLY), fcntl.LOCK_EX)
        try:
            files = (each for each in self._configs.glob("*.json") if each not in gone)
            configs = {file: read_config(file, NodeConfig, "a node's configuration") for file in files}
            here, secret = {each.name for each in configs.values()}, new_secret()
            if all(each.name in here for each in staying):
                for file, config in configs.items():
                    write_private(file, replace(config, peer_token=secret))
            for file in gone:
                file.with_suffix(LEFT).touch()
                file.unlink(missing_ok=True)
        finally:
            os.close(lock)

    def create(self, ports: Sequence[int], settings: Settings, etcd_urls: Sequence[str] = ()) -> list[NodeConfig]:
        """Writes a new cluster's configuration, all of it or none. Its paths are relative, so the folder can move."""
        founders = [Member(f"n{index}", f"http://{HOST}:{port}") for index, port in enumerate(ports)]
        for path in (self._configs, self.ledger_file, *(self.directory / member.name for member in founders)):
            if path.exists():
                raise CommandError(f"{path} is in the way of a new cluster; choose another folder")
        secrets, peer_token = first_secrets(), new_secret()
        configs = [
            NodeConfig(
                name=member.name,
                dir=f"../{member.name}",
                port=port,
                ledger=list(etcd_urls) or f"../{self.ledger_file.name}",
                ledger_tls=located(FILES, Path("..", self.etcd.name)) if etcd_urls else None,
                first_tokens=first_tokens(secrets),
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
        write_private(self.tokens_file, secrets)
        draft.rename(self._configs)
        sync(self.directory)
        return self.read()


def url_of(config: NodeConfig) -> str:
    return f"http://{HOST}:{config.port}"


def _has_left(config_file: Path) -> bool:
    return config_file.with_suffix(LEFT).exists() and not config_file.exists()


def _read_node(path: Path) -> NodeConfig:
    config = read_config(path, NodeConfig, "a node's configuration")
    return replace(config, dir=str((path.parent / config.dir).resolve()))
