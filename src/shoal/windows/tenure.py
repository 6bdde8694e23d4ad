"""Whether this process is still the node that the roster lists."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Any

from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.leaving import Leaving
from shoal.windows.settings import Member

log = logging.getLogger(__name__)


class Tenure:
    def __init__(self, me: Member, calendar: Calendar, leaving: Leaving) -> None:
        self._me, self._calendar, self._leaving = me, calendar, leaving
        self._arrivals, self._rebuilds = calendar.roster.arrivals.count(me.name), calendar.page.rebuilds.get(me.name, 0)

    @property
    def is_listed(self) -> bool:
        moved = self._calendar.roster.arrivals.count(self._me.name) != self._arrivals
        return not moved and not self.is_superseded and self._calendar.urls.get(self._me.name) == self._me.url

    @property
    def is_superseded(self) -> bool:
        return self._calendar.page.rebuilds.get(self._me.name, 0) > self._rebuilds

    async def while_listed(self, handler: Callable[[Any], Awaitable[object]], call: object) -> object:
        """A replaced node must not answer for its successor. It learns of the move with any later slot's fate."""
        reply = await handler(call)
        if self._leaving.has_begun or not self.is_listed:
            raise RetryLater(f"{self._me.name} has left the cluster")
        return reply

    async def until_retired(self) -> None:
        """Ends when this node has been replaced, or has been drained and holds nothing that the cluster needs."""
        while self.is_listed:
            await self._leaving.go_if_drained()
            await asyncio.sleep(1)
        if not self.is_superseded:
            log.info("The roster no longer lists %s at %s, so it stops.", self._me.name, self._me.url)
