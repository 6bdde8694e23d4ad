"""A node's configuration file. It lives outside the node's folder, so a node can start on an empty disk."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import astuple, replace

from shoal.access.table import Role, Token
from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.windows.settings import Member, Settings

SEED_SUFFIX = ".seed"


class Tls(msgspec.Struct, frozen=True):
    """Paths to PEM files. A relative path starts at the configuration file's folder."""

    ca: str
    cert: str
    key: str


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`ledger` is the path of a SQLite file, or the client URLs of etcd's members, reached with `ledger_tls` or
    else `tls`. Relative paths start at this file's folder.

    `settings`, `founders` and `first_tokens` make the cluster when the first node starts; then the ledger rules.
    A node that is not a founder needs its own `url`, and joins through `POST /v1/nodes`.

    With a `seed`, the folder that `shoal restore` wrote for this node, the cluster is made from that instead. Some
    restored folders have its path in a file beside this one, with the suffix `.seed`.

    `peer_token` serves only without `tls`. An old file has `tokens`, in the clear, in place of `first_tokens`.
    """

    format: Literal[1] = 1
    name: str
    dir: str
    host: str = "127.0.0.1"
    port: int
    url: str | None = None
    ledger: str | list[str]
    tls: Tls | None = None
    ledger_tls: Tls | None = None
    first_tokens: list[Token] = []
    tokens: dict[Role, str] | msgspec.UnsetType = msgspec.UNSET
    peer_token: str = ""
    settings: Settings
    founders: list[Member]
    seed: str | msgspec.UnsetType = msgspec.UNSET

    @property
    def me(self) -> Member | None:
        url = self.url or next((member.url for member in self.founders if member.name == self.name), None)
        return Member(self.name, url) if url else None


def peer_token_in(path: Path, token: str) -> Callable[[], str]:
    """Gives what the file has now, or else what it had last. It changes when a node leaves."""

    def current() -> str:
        nonlocal token
        with contextlib.suppress(OSError, CommandError):
            token = read_node_config(path).peer_token
        return token

    return current


def read_node_config(path: Path) -> NodeConfig:
    """With its relative paths taken from the file's folder."""
    config = read_config(path, NodeConfig, "a node's configuration")
    if (beside := path.with_suffix(SEED_SUFFIX)).is_file():
        config = replace(config, seed=beside.read_text())

    def located(relative: str) -> str:
        return str(path.absolute().parent / relative)

    return replace(
        config,
        dir=located(config.dir),
        seed=config.seed and located(config.seed),
        ledger=located(config.ledger) if isinstance(config.ledger, str) else config.ledger,
        tls=config.tls and Tls(*map(located, astuple(config.tls))),
        ledger_tls=config.ledger_tls and Tls(*map(located, astuple(config.ledger_tls))),
    )
