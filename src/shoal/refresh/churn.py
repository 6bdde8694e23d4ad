"""Keeps a node's own stop and start from holding results up. See journal/churn.md.

A mate would have to do a seat's work again. So a node that is told to stop first finishes its part in a range, and
begins no other.
"""

import contextlib
import logging
from collections.abc import Callable, Iterator, Set

from shoal.runtime.network import RetryLater
from shoal.runtime.signals import FINISH_WITHIN_S
from shoal.runtime.tasks import Signal, first_done
from shoal.windows.calendar import Calendar

JUST_STARTED_S = 30.0  # `shoal host` starts a node that keeps crashing at least this often
MOST_STILL_STARTING = 0.1  # of the nodes

log = logging.getLogger(__name__)


class Churn:
    def __init__(self, name: str, calendar: Calendar, uptime_s: Callable[[], float]) -> None:
        self._name, self._calendar, self._uptime_s = name, calendar, uptime_s
        self.is_stopping = False
        self._unfinished, self._finished = 0, Signal()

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
        """Returns once this node can stop without leaving work to a mate, or has waited as long as it may."""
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
