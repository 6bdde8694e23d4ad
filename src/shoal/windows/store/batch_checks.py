"""Reads the batches of unsealed windows again, so that a loss shows before the window has to be sealed."""

import asyncio
import logging

from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, first_done
from shoal.windows.settings import Window
from shoal.windows.store.appends import Appends
from shoal.windows.store.interface import START, Bookmark

CHECK_S = 0.25  # at a time. On a disk that takes longer, the next check goes on from there
CHECKS_SHARE = 0.02  # of the time, however often status is asked for
MOST_CREDIT_S = 1.0
PATIENCE_S = 0.5

log = logging.getLogger(__name__)


class BatchChecker:
    """The appends note each window that is found damaged. `can_read` is False from a failed read until one works."""

    def __init__(self, appends: Appends) -> None:
        self.can_read, self._appends, self._once = True, appends, Once[None, None]()
        self._left = dict[Window, Bookmark]()  # of this round
        self._credit_s, self._credited_at = MOST_CREDIT_S, asyncio.get_running_loop().time()

    async def check(self) -> None:
        """On a slow disk it goes on after this has returned."""
        await first_done(self._once.run(None, self._check), timeout_s=PATIENCE_S)

    async def _check(self) -> None:
        try:
            for window in await self._appends.touched():
                after: Bookmark | None = START
                while after:
                    after = (await self._appends.read(window, after)).more
            await self._read_on()
        except RetryLater as error:
            if self.can_read:
                log.warning("The unsealed windows cannot be read just now: %s", error)
            self.can_read = False
        else:
            self.can_read = True

    async def _read_on(self) -> None:
        now = asyncio.get_running_loop().time
        self._credit_s = min(self._credit_s + (now() - self._credited_at) * CHECKS_SHARE, MOST_CREDIT_S)
        began = self._credited_at = now()
        if self._credit_s <= 0 and self.can_read:
            return
        if not self._left:
            await self._appends.reopen()
            self._left = dict.fromkeys(sorted(self._appends.sizes), START)
        until = now() + CHECK_S
        while self._left and now() < until:
            window, after = next(iter(self._left.items()))
            if more := (await self._appends.read(window, after)).more:
                self._left[window] = more
            else:
                del self._left[window]
        self._credit_s -= min(now() - began, CHECK_S)  # any more was spent waiting
