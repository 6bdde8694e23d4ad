"""What the protocol needs of a network. A node supplies sockets, and the simulator its own."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any, ClassVar, Generic, Protocol, TypeVar

import msgspec

Reply = TypeVar("Reply")


class RetryLater(Exception):
    """No good answer for now. The outcome is unknown, which is never the same as "absent"."""


class Call(msgspec.Struct, Generic[Reply], array_like=True, tag=True):
    """A request to a node. Its bytes, and its reply's, are counted under `traffic`.

    A patient call is costly to make again, so it outwaits a silent link for as long as other nodes hear its node.
    A direct one never goes through a third node, so it must be made to only a few. See node/rpc/budget.py.
    """

    traffic: ClassVar[str] = "control"
    is_patient: ClassVar[bool] = False
    is_direct: ClassVar[bool] = False


Handlers = dict[type[Call[Any]], Callable[[Any], Awaitable[Any]]]


class Teller(Protocol):
    def tell(self, node: str, note: bytes, lost: asyncio.Future[str]) -> None:
        """Sends one way, perhaps twice, until `lost` is done. That gets the node's name if no route reaches it."""

    def listen(self, accept: Callable[[bytes], None]) -> None:
        """Names what takes this node's notes."""

    def sound(self, node: str) -> None:
        """Starts finding out whether the node is silent, so that a later call need not."""


class Messenger(Teller, Protocol):
    async def call(self, node: str, request: Call[Reply]) -> Reply:
        """Raises RetryLater when the node refuses or falls silent. The request may still take effect later.

        A node may call itself. Cancelling a call may cancel its handler.
        """

    def is_down(self, node: str) -> bool:
        """A hint that saves time. No answer's correctness depends on it."""
