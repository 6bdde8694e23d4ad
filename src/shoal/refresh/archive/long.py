"""This node's view of the head that orders the long results. Their pointers and objects are stored as any version's."""

import contextlib

from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.refresh.archive.entries import LONG_HEAD, LongHead, pointer_key
from shoal.refresh.archive.series import Replaced, Series
from shoal.refresh.result import FIRST_LONG
from shoal.windows.calendar import Calendar


class LongSeries(Series[LongHead]):
    def __init__(self, calendar: Calendar, ledger: Ledger) -> None:
        super().__init__(ledger, LONG_HEAD, LongHead())
        self._calendar = calendar

    async def expire(self, head: LongHead, oldest: int) -> None:
        """Forgets the versions before this one."""
        if oldest > head.oldest:
            await self.advance(head, replace(head, oldest=oldest, latest=head.latest * (head.latest >= oldest)))
            await self._ledger.delete(pointer_key(FIRST_LONG), pointer_key(oldest))

    async def fence(self) -> None:
        """No long result that was begun before this can be published after it."""
        while True:
            with contextlib.suppress(Replaced):
                await self.advance(head := await self.fresh_head(), replace(head, term=head.term + 1))
                return
