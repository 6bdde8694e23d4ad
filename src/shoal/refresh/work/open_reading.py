"""Reads a range's late records from the windows that were still open when it was asked for."""

from msgspec.structs import replace

from shoal.native import blobs
from shoal.refresh.work.patience import MISSING_AFTER_S, Patience
from shoal.refresh.work.scope import Scope, look_ahead
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import Contents
from shoal.windows.seal.open_windows import OpenWindows, Peek
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.second_opinion import CanPeek
from shoal.windows.settings import Window


class OpenReader:
    def __init__(self, calendar: Calendar, sealer: Sealer, open_windows: OpenWindows, patience: Patience) -> None:
        self._calendar, self._sealer, self._open_windows, self._patience = calendar, sealer, open_windows, patience

    async def unless_lost(self, window: Window, scope: Scope) -> Contents | None:
        question = CanPeek(self._peek(window, scope))
        return await self._patience.unless_lost(question, MISSING_AFTER_S, lambda: self.late(window, scope))

    async def late(self, window: Window, scope: Scope) -> Contents:
        """The scope's records in a window that was open when it was asked for, and may have closed since."""
        peeks = [self._peek(window, scope)]
        for since, end in scope.elsewhere:
            if end % self._calendar.settings.window_s and since == peeks[0].end:
                peeks[0] = replace(peeks[0], end=end, is_cut=True)
            else:
                peeks.append(replace(peeks[0], since=since, end=end, is_cut=False))
        if not peeks[1:]:
            return await self._peeked(peeks[0])
        found = [await self._peeked(each) for each in peeks]
        stamps = [stamp for each in found for stamp in each.stamps]
        aliases = list({alias for each in found for alias in each.aliases})
        presences = blobs.ordered(b"".join(each.presences for each in found))
        return Contents(
            blobs.ordered(b"".join(each.blob for each in found)), aliases, found[0].heard, stamps, presences
        )

    async def _peeked(self, peek: Peek) -> Contents:
        if (late := await self._open_windows.read(peek)) is not None:
            return late
        return await self._open_windows.read_sealed(peek, await self._sealer.settled(peek.window))

    def _peek(self, window: Window, scope: Scope) -> Peek:
        until = look_ahead(scope.end, scope.read_through, self._calendar.settings)
        return Peek(window, scope.open.roster, scope.since, until, epoch=scope.open.epoch)
