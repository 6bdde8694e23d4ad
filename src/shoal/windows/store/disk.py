"""A node's real disk: the appends, and the files of its objects."""

from collections.abc import Awaitable, Callable, Collection
from pathlib import Path

from shoal.runtime.syncing import sync
from shoal.windows.rows import only_aliases_of
from shoal.windows.settings import Window
from shoal.windows.store.appends import Appends
from shoal.windows.store.batch_checks import BatchChecker
from shoal.windows.store.files import SET_ASIDE, ObjectFiles
from shoal.windows.store.interface import START, Batches, Bookmark, Shelf
from shoal.windows.store.shelf import FolderShelf


class Store(ObjectFiles):
    """Implements `Disk`."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.set_aside: Shelf = FolderShelf(folder / SET_ASIDE)
        self.spares: Shelf = FolderShelf(folder / "spares")
        self._appends = Appends(folder)
        self._checker = BatchChecker(self._appends)
        for each in (folder, folder.parent):  # the last life may have ended before one of these syncs
            sync(each)

    def append(self, window: Window, batch: bytes) -> Awaitable[None]:
        return self._appends.append(window, batch)

    async def read(self, window: Window, after: Bookmark = START) -> Batches:
        return await self._appends.read(window, after)

    def size(self, window: Window) -> int:
        return self._appends.sizes[window]

    async def discard(self, window: Window) -> None:
        await self._appends.discard(window)

    async def rewrite_batches(self, change: Callable[[bytes], bytes]) -> None:
        await self._appends.rewrite(change)

    async def drop_messages(self, window: Window) -> None:
        await self._appends.rewrite(only_aliases_of, window)

    def windows(self) -> list[Window]:
        return sorted(self._appends.sizes)

    def damaged(self) -> set[Window]:
        return set(self._appends.damaged)

    async def mend(self, window: Window, copy: Callable[[], Awaitable[bool]]) -> bool:
        return await self._appends.mend(window, copy)

    async def check_batches(self) -> bool:
        await self._checker.check()
        return self._checker.can_read

    async def adopt_batches(self, windows: Collection[Window]) -> None:
        await self._appends.adopt(windows)

    def give_up_unread_batches(self) -> None:
        self._appends.needs_its_past = False

    async def life(self) -> int:
        return await self._appends.life()

    async def set_life(self, number: int) -> None:
        await self._appends.set_life(number)

    def is_full(self) -> bool:
        return self._appends.is_full()

    def spare_bytes(self) -> int:
        return self._appends.spare_bytes()

    def can_write(self) -> bool:
        return self._appends.can_write()

    def stalled_s(self) -> float:
        return self._appends.stalled_s()

    def share_among(self, nodes: int) -> None:
        self._appends.sharers = max(nodes, 1)

    def close(self) -> None:
        super().close()
        self._appends.close()
