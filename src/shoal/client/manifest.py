"""`cluster.json`: where a cluster's nodes are, and the token that opens them."""

import os
from pathlib import Path

import msgspec

from shoal.runtime.configs import read_config
from shoal.runtime.errors import CommandError
from shoal.runtime.syncing import write_whole

FILE_NAME = "cluster.json"
DEPLOYMENT_FILE = "deployment.json"  # only the operator's own folder has one


class ListedNode(msgspec.Struct, frozen=True, omit_defaults=True):
    """`pid`, `dir` and `argv` are known only for a cluster on this machine."""

    name: str
    url: str
    pid: int | None = None
    dir: str | None = None
    argv: list[str] | None = None


class ClientManifest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """`token` is the one that commands use. `ca` is a PEM file's path, from the manifest's folder.

    `revoked` has the serial numbers of hosts' certificates that no longer count.
    """

    token: str = ""
    tokens: dict[str, str] = {}
    ca: str | None = None
    nodes: list[ListedNode]
    etcd: list[ListedNode] = []
    revoked: list[str] = []


def read_manifest(directory: Path) -> ClientManifest:
    path = directory / FILE_NAME
    try:
        manifest = read_config(path, ClientManifest, "a cluster file")
    except FileNotFoundError:
        raise CommandError(f"{path} does not exist; is `shoal up --dir {directory}` running?") from None
    except NotADirectoryError:
        raise CommandError(f"{directory} is not a folder; name the folder that holds {FILE_NAME}") from None
    if not manifest.nodes:
        raise CommandError(f"{path} lists no nodes")
    return manifest


def token_in_use(manifest: ClientManifest) -> str:
    return os.environ.get("SHOAL_TOKEN", "").strip() or manifest.token


def write_private(path: Path, value: object) -> None:
    """Writes JSON that only its owner can read. A reader sees all of it or none."""
    write_whole(path, msgspec.json.format(msgspec.json.encode(value), indent=1) + b"\n")
