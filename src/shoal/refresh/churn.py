"""Keeps results coming while nodes stop and start. See journal/churn.md.

An attempt is lost whole if any seat leaves it. So a node that is told to stop first finishes its part in a range, and
begins no other. And once an attempt has been lost, the next does without the nodes that may be about to leave it too.
While nodes are killed and started again, it does with those whose turn is furthest off: see `setbacks.py`.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from typing import NamedTuple

from shoal.refresh.everyone import Route, ask_for_hints
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.signals import FINISH_WITHIN_S
from shoal.runtime.tasks import Signal, first_done
from shoal.windows.calendar import Calendar

JUST_STARTED_S = 30.0  # `shoal host` starts a node that keeps crashing at least this often
LATELY_STARTED_S = 120.0
MOST_STILL_STARTING = 0.1  # of the nodes

log = logging.getLogger(__name__)


class Uptime(NamedTuple):
    name: str
    seconds: float
    is_unsteady: bool  # it has just started, or is stopping


def furthest_from_their_turn(ring: Sequence[str], fit: Set[str], started_at: Mapping[str, float]) -> list[str]:
    """The fit nodes that a sweep of restarts will reach last, the safest first: up to half of the ring.

    Those are the nodes that have lately started, whatever the sweep's order. While they are under a quarter, the sweep
    is taken to go round the ring, and the nodes behind it make up the number.
    """
    ranked = newest_first = sorted(started_at, key=started_at.__getitem__, reverse=True)
    if 4 * len(fit & started_at.keys()) < len(ring):
        newest, oldest = ring.index(newest_first[0]), ring.index(newest_first[-1])
        back = -1 if (newest - oldest) % len(ring) <= len(ring) // 2 else 1
        ranked = [*newest_first, *(ring[(newest + back * step) % len(ring)] for step in range(len(ring)))]
    return [name for name in dict.fromkeys(ranked) if name in fit][: -(-len(ring) // 2)]


class WhoIsUnsteady(Call[list[Uptime]]):
    """The route's nodes that have lately started, or are stopping. Release 0.4.0 refuses it."""

    route: Route


class Churn:
    def __init__(self, name: str, calendar: Calendar, network: Messenger, uptime_s: Callable[[], float]) -> None:
        self._name, self._calendar, self._network, self._uptime_s = name, calendar, network, uptime_s
        self.is_stopping = False
        self._unfinished, self._finished = 0, Signal()
        self.handlers: Handlers = {WhoIsUnsteady: self._who_is_unsteady}

    @contextlib.contextmanager
    def before_stopping(self) -> Iterator[None]:
        """Work that a stop waits for. Raises RetryLater if this node has been told to stop already."""
        if self.is_stopping:
            raise RetryLater(f"{self._name} is stopping")
        self._unfinished += 1
        try:
            yield
        finally:
            self._unfinished -= 1
            if not self._unfinished:
                self._finished.fire()

    async def finish(self) -> None:
        """Returns once this node can stop without undoing an attempt, or has waited as long as it may."""
        self.is_stopping = True
        if self._unfinished:
            log.info("This node will stop when the result that it is working on is made, or at a second signal.")
            await first_done(self._finished.after(self._finished.count), timeout_s=FINISH_WITHIN_S)

    def require_started(self, fit: Set[str]) -> None:
        """Raises RetryLater if this node has just started, and many that are not `fit` may be starting too.

        Others would fill their seats, and dial all those seats' peers. On a grid of one row those are linked anyway.
        """
        layout, page = self._calendar.placement(), self._calendar.page
        if self._uptime_s() < JUST_STARTED_S and layout.grid.width < layout.grid.size:
            for some in (layout.peers_of(self._name), layout.names):
                if len(set(some) - fit - page.avoided) > max(MOST_STILL_STARTING * len(some), 1):
                    raise RetryLater("many nodes have yet to start")

    async def unsteady_nodes(self) -> list[str]:
        return [each.name for each in await self._survey() if each.is_unsteady]

    async def late_starts(self) -> dict[str, float]:
        """The nodes that have lately started, and when they did by this loop's time."""
        uptimes, now = await self._survey(), asyncio.get_running_loop().time()
        listed = (each for each in uptimes if each.name in self._calendar.urls)
        return {each.name: now - each.seconds for each in listed if each.seconds < LATELY_STARTED_S}

    async def _survey(self) -> list[Uptime]:
        return await self._who_is_unsteady(WhoIsUnsteady(Route.from_node(self._name, self._calendar)))

    async def _who_is_unsteady(self, call: WhoIsUnsteady) -> list[Uptime]:
        others = await ask_for_hints(self._network, call.route, WhoIsUnsteady, self._calendar.page.away)
        own = Uptime(self._name, self._uptime_s(), self.is_stopping or self._uptime_s() < JUST_STARTED_S)
        return [own, *others] if own.is_unsteady or own.seconds < LATELY_STARTED_S else others
