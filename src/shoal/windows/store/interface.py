"""What the protocol needs of a disk. A node supplies a real one, and the simulator its own."""

from collections.abc import Awaitable
from typing import NamedTuple, Protocol

from shoal.windows.settings import Window


class Copy(NamedTuple):
    """An immutable object on one disk. `serial` is a window's slot, or a result's version."""

    kind: str
    lane: int
    serial: int
    digest: str


class Disk(Protocol):
    """Every method raises Unavailable when the disk fails or is full."""

    def append(self, window: Window, batch: bytes) -> Awaitable[None]:
        """Queues the batch at once, so that every later `read` sees it. The awaitable ends when it is synced."""

    async def read(self, window: Window) -> tuple[list[bytes], bool]:
        """The window's batches, and False if any that was appended since the node started may be absent."""

    async def discard(self, window: Window) -> None: ...

    def windows(self) -> list[Window]:
        """The windows that have batches."""

    async def put(self, copy: Copy, blob: bytes) -> None:
        """Ends when the object is synced."""

    async def get(self, digest: str) -> bytes | None: ...

    async def remove(self, digest: str) -> None: ...

    def copies(self) -> dict[str, Copy]:
        """By digest."""

    def is_full(self) -> bool:
        """Whether batches are being refused for want of room."""
