"""Follows the cluster's roster, so that a client outlasts every node in its `cluster.json`.

The listed nodes stay the usual ones while any is in the cluster: an operator may have chosen them for being near, or
reach them by other addresses than their own.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec

from shoal.client.manifest import ClientManifest, write_private
from shoal.node.addresses import Addresses
from shoal.runtime.errors import CommandError

FILE_NAME = "roster.json"
ASK_EVERY_S = 2.0  # a drain takes longer; an unchanged roster's answer is 50 bytes
AFTER_FAILURE_S = 10.0

_unsaved: dict[Path, "_Learnt"] = {}  # for folders that this process cannot write


class Routes(NamedTuple):
    """`spare` nodes are asked only when the `usual` ones fail."""

    usual: list[str]
    spare: list[str]


class _Learnt(msgspec.Struct):
    """It counts only beside the list from which it was learnt, since a new `cluster.json` may be another cluster's."""

    listed: dict[str, str]
    nodes: dict[str, str]


class KnownNodes:
    def __init__(self, directory: Path, manifest: ClientManifest) -> None:
        self._path, self._listed = directory / FILE_NAME, {node.name: node.url for node in manifest.nodes}
        self._urls = [node.url for node in manifest.nodes]
        learnt = _unsaved.get(self._path) or _read(self._path)
        self._nodes = learnt.nodes if learnt and learnt.listed == self._listed else self._listed

    @property
    def routes(self) -> Routes:
        """A token is never sent without TLS to a cluster that was listed with it."""
        schemes = {urlsplit(url).scheme for url in self._urls}
        current = [url for url in self._nodes.values() if urlsplit(url).scheme in schemes]
        gone = {url for name, url in self._listed.items() if name not in self._nodes}
        usual = [url for url in self._urls if url not in gone] or current or self._urls
        return Routes(usual, [url for url in current if url not in usual])

    async def follow(self, ask: Callable[[str], Awaitable[Addresses]], use: Callable[[Routes], None]) -> None:
        """`ask` is given the digest of the last answer."""
        digest = ""
        while True:
            try:
                answer = await ask(digest)
            except (CommandError, msgspec.DecodeError):
                await asyncio.sleep(AFTER_FAILURE_S)
                continue
            digest = answer.digest
            if answer.nodes and answer.nodes != self._nodes:
                self._nodes = answer.nodes
                use(self.routes)
                self._save(_Learnt(self._listed, answer.nodes))
            await asyncio.sleep(ASK_EVERY_S)

    def _save(self, learnt: _Learnt) -> None:
        _unsaved[self._path] = learnt
        with contextlib.suppress(OSError):
            write_private(self._path, learnt)
            del _unsaved[self._path]


def _read(path: Path) -> _Learnt | None:
    with contextlib.suppress(OSError, msgspec.DecodeError, UnicodeError):
        return msgspec.json.decode(path.read_bytes(), type=_Learnt)
    return None
