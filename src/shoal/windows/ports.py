"""What the protocol needs from the world. A node supplies sockets and a disk; the simulator supplies its own."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any, ClassVar, Generic, NamedTuple, Protocol, TypeVar

import msgspec

from shoal.windows.settings import Window

Reply = TypeVar("Reply")


class Unavailable(Exception):
    """No good answer for now. The outcome is unknown, which is never the same as "absent"."""


class Call(msgspec.Struct, Generic[Reply], array_like=True, tag=True):
    """A request to a node. Its bytes, and its reply's, are counted under `traffic`."""

    traffic: ClassVar[str] = "control"


Handlers = dict[type[Call[Any]], Callable[[Any], Awaitable[Any]]]


class Network(Protocol):
    async def call(self, node: str, request: Call[Reply]) -> Reply:
        """Raises Unavailable when the node refuses or falls silent. The request may still take effect later.

        A node may call itself. Cancelling a call may cancel its handler.
        """

    def tell(self, node: str, note: bytes, lost: asyncio.Future[str]) -> None:
        """Sends one way. Unless `lost` is done by then, it gets the node's name if the note may not have arrived."""

    def listen(self, accept: Callable[[bytes], None]) -> None:
        """Names what takes this node's notes."""

    def sound(self, node: str) -> None:
        """Starts finding out whether the node is silent, so that a later call need not."""

    def is_down(self, node: str) -> bool:
        """A hint that saves time. No answer's correctness depends on it."""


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
