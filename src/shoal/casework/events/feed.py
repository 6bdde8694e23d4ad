"""What a webhook's sender needs of each source of events."""

from collections.abc import Awaitable, Callable, Hashable
from typing import NamedTuple, Protocol

from shoal.casework.events.bodies import Event


class Owed(NamedTuple):
    """A call that is due, and has failed `tries` times.

    `make` gives its event as things are now, or None if there is nothing to tell any more, or raises RetryLater.
    `settle` is then told whether it is done with. Its `key` is the same in every round. A verdict's `is_urgent`.
    """

    tries: int
    make: Callable[[], Awaitable[Event | None]]
    settle: Callable[[bool], None]
    key: Hashable
    is_urgent: bool = False


class EventFeed(Protocol):
    """One webhook's progress through a source, during one round of calls."""

    expired: int
    """How many events it has dropped, because what they told of has expired."""

    async def queue_more(self) -> bool:
        """Takes in a little more of the source, and says whether there is yet more to take."""

    def owed(self) -> list[Owed]: ...
