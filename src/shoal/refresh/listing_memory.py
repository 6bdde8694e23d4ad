"""What a listing of messages may hold of a node's memory, whose range is the asker's choice."""

from collections.abc import Callable
from typing import NamedTuple

from shoal.refresh.work.tables import TooLarge
from shoal.runtime.memory import memory_limit

MOST_LISTING_BYTES = memory_limit() // 2  # of all listings together
BYTES_A_MESSAGE, COPIES_OF_TEXT = 600, 5  # as objects; and unpacked, cut out, decoded and written
COPIES_OF_WAITING_TEXT = 3  # kept; and cut out and decoded, for its facts. It is written a piece at a time
USUAL_TEXT_BYTES = 85


class Load(NamedTuple):
    messages: int = 0
    nbytes: int = 0

    @classmethod
    def usual(cls, messages: int) -> "Load":
        return cls(messages, messages * USUAL_TEXT_BYTES)

    @property
    def memory(self) -> int:
        return self.messages * BYTES_A_MESSAGE + self.nbytes * COPIES_OF_TEXT

    @property
    def waiting_memory(self) -> int:
        """Of messages that are kept until every lane has been read, and are then counted by their aliases."""
        return 2 * self.messages * BYTES_A_MESSAGE + self.nbytes * COPIES_OF_WAITING_TEXT


class ListingMemory:
    """`take` gets more of the room that listings share, or raises RetryLater."""

    def __init__(self, take: Callable[[int], None]) -> None:
        self._take, self._held = take, 0

    def need(self, nbytes: int) -> None:
        """At one time."""
        if nbytes > MOST_LISTING_BYTES:
            most = MOST_LISTING_BYTES // Load.usual(1).memory
            raise TooLarge(f"this node has memory to list about {most:,} messages of a lane; ask for a shorter range")
        if nbytes > self._held:
            self._take(nbytes - self._held)
            self._held = nbytes
