"""A node's copy of the keys that the ledger's private values are encrypted with."""

import asyncio
import contextlib
import zlib
from collections.abc import Callable, Collection
from pathlib import Path

import msgspec

from shoal.ledger.cipher import LedgerKey
from shoal.runtime.network import RetryLater
from shoal.runtime.syncing import write_whole
from shoal.runtime.tasks import spawn

Keys = dict[bytes, LedgerKey]


class KeyFile:
    """`keys` are by their ids. A change applies to them even if it raises RetryLater, for want of a disk.

    The file may have the only copy of a key, so it is never written before it has been read.
    """

    def __init__(self, folder: Path) -> None:
        self.path, self._turn = folder / "ledger-key", asyncio.Lock()
        self.keys = self._saved = Keys()
        with contextlib.suppress(RetryLater):
            self._take(self._read())

    def has_saved(self, id: bytes) -> bool:
        return id in self._saved

    async def load(self) -> None:
        """Afterwards `keys` has all that the file does, also if an operator has just put an old one back."""
        async with self._turn:
            self._take(await asyncio.to_thread(self._read))

    async def add(self, key: LedgerKey) -> None:
        self.keys = {key.id: key} | self.keys
        await self.save()

    async def keep_only(self, ids: Collection[bytes], generation: int) -> None:
        """Destroys every other key, and the earlier generations of these."""
        await self.load()
        await self._save(lambda keys: {id: key.at(generation) for id, key in keys.items() if id in ids})

    async def save(self) -> None:
        """Writes the file only if it differs, as it does if it has been damaged."""
        await self.load()
        await self._save(lambda keys: keys)

    async def _save(self, change: Callable[[Keys], Keys]) -> None:
        async def in_turn() -> None:
            async with self._turn:
                self.keys = change(self.keys)
                await asyncio.to_thread(self.write, self.keys)

        await asyncio.shield(spawn(in_turn()))

    def _take(self, saved: Keys) -> None:
        self.keys, self._saved = saved | self.keys, saved

    def _read(self) -> Keys:
        """Empty only if the file is known to be absent or damaged."""
        try:
            content = self.path.read_bytes()
        except FileNotFoundError:
            return {}
        except OSError as error:
            raise RetryLater(f"{self.path} cannot be read: {error.strerror}") from error
        if content[4:] and content[:4] == zlib.crc32(content[4:]).to_bytes(4):
            return {key.id: key for key in msgspec.msgpack.decode(content[4:], type=list[LedgerKey])}
        return {}

    def write(self, keys: Keys) -> None:
        self._saved, body = self._read(), msgspec.msgpack.encode(list(keys.values()))
        try:
            if self._saved != keys:
                write_whole(self.path, zlib.crc32(body).to_bytes(4) + body)
        except OSError as error:
            raise RetryLater(f"{self.path} cannot be written: {error.strerror}") from error
        self._saved = keys
