"""A folder of files that are named as objects are, but do not count as copies."""

import os
from pathlib import Path

from shoal.runtime.syncing import sync
from shoal.windows.store.files import copy_named, file_name, on_disk
from shoal.windows.store.interface import Copy


class FolderShelf:
    """Implements `Shelf`."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    async def files(self) -> list[Copy]:
        def names() -> list[str]:
            try:
                return os.listdir(self._folder)
            except FileNotFoundError:
                return []

        return sorted(filter(None, map(copy_named, await on_disk(names))))

    async def get(self, file: Copy) -> bytes:
        return await on_disk((self._folder / file_name(file)).read_bytes)

    async def put(self, file: Copy, blob: bytes) -> None:
        def write() -> None:
            self._folder.mkdir(exist_ok=True)
            (self._folder / file_name(file)).write_bytes(blob)

        await on_disk(write)

    async def remove(self, file: Copy) -> None:
        def unlink() -> None:
            (self._folder / file_name(file)).unlink(missing_ok=True)
            sync(self._folder)

        await on_disk(unlink)
