"""What the protocol needs of a disk. A node supplies a real one, and the simulator its own."""

from collections.abc import Awaitable
from typing import IO, NamedTuple, Protocol

from shoal.windows.settings import Window


class Copy(NamedTuple):
    """An immutable object on one disk. `serial` is a window's slot, or a result's version."""

    kind: str
    lane: int
    serial: int
    digest: str


class Bookmark(NamedTuple):
    """How far the reading of a window's batches has come: its last row, and what it has found.

    It holds only in the `life` of the process that gave it, since the next may have another disk.
    """

    row: int = 0
    batches: int = 0
    is_damaged: bool = False
    life: float = 0.0


START = Bookmark()


class Batches(NamedTuple):
    """A page of a window's batches. `more` is None on the last, which alone says whether the window is whole.

    `at` is the page's end, from which batches that are appended later can be read.

    A window is not whole if any batch that was there at the node's start, or came since, may have been missed.
    """

    batches: list[bytes]
    is_whole: bool
    more: Bookmark | None
    at: Bookmark


class Disk(Protocol):
    """Every method raises RetryLater when the disk fails or is full."""

    def append(self, window: Window, batch: bytes) -> Awaitable[None]:
        """Queues the batch at once, so that every later `read` sees it. The awaitable ends when it is synced."""

    async def read(self, window: Window, after: Bookmark = START) -> Batches:
        """The window's next few megabytes, in the order that they were appended."""

    def size(self, window: Window) -> int:
        """About how many bytes the window's batches take."""

    def scratch(self) -> IO[bytes]:
        """An empty file that is gone once it is closed, or the node stops. It raises OSError."""

    async def discard(self, window: Window) -> None: ...

    def windows(self) -> list[Window]:
        """The windows that have batches."""

    def damaged(self) -> set[Window]:
        """The windows that are known to have lost batches since the node started."""

    async def life(self) -> int:
        """The number that was last set, or 0. It is lost whenever the batches are."""

    async def set_life(self, number: int) -> None: ...

    async def put(self, copy: Copy, blob: bytes) -> None:
        """Ends when the object is synced."""

    async def get(self, digest: str) -> bytes | None: ...

    async def remove(self, digest: str) -> None: ...

    def copies(self) -> dict[str, Copy]:
        """By digest. An object that cannot be read stays listed, since it may well be there."""

    def unreadable(self) -> set[str]:
        """The listed objects that were not found or could not be read, and have not been read or written since."""

    async def look_again(self) -> None:
        """Notices objects that have gone from the disk, or come back to it, while the node ran."""

    def share_among(self, nodes: int) -> None:
        """So many nodes, with this one, may keep their folders on the same disk."""

    def is_full(self) -> bool:
        """Whether batches are being refused for want of room."""

    def can_write(self) -> bool:
        """False while it is full, or its writes fail. It finds out by itself when they work again."""

    def stalled_s(self) -> float:
        """How long the disk has been at its present piece of work on batches."""
