"""Sealing: fence the crew, store the union of what it has, then write the digest to the ledger.

Every acknowledged record is on two members. Any two members that vouch include one of them. If fewer vouch, all three
are read, and with at most one bad disk among them the record is still there. One member is enough if an absence has
left it with every record (save/absences.py). Rival sealers may get different unions, each with every acknowledged
record, and the ledger keeps the first.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import Once, Signal, first_answer, first_done, keep_trying
from shoal.windows.calendar import Calendar
from shoal.windows.seal.previews import AsStored, Preview, PreviewPart, PreviewSeries
from shoal.windows.seal.sealing import LAST_INSTALMENTS_S, Sealing
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.union import Union
from shoal.windows.settings import Window
from shoal.windows.store.interface import Disk
from shoal.windows.store.objects import Objects

OWNER_PATIENCE_S = 8.0
SLOWEST_BYTES_A_SECOND = 8 << 20  # a large window earns its owner more patience, or its mates would seal it too
MOST_AT_ONCE = {256 << 10: 64, 16 << 20: 8, math.inf: 2}  # by a window's bytes. A small one's seal is all waiting
AHEAD_BYTES, AHEAD_EVERY_S = 4 << 20, 1.0
LAST_STRETCH_S = 10.0  # of a window, in which its owner takes in whatever has come
SERIES_KEPT_S = 10.0  # after a window is stored, for a reader that is behind


class Settle(Call[Seal]):
    """Asks a node to seal a closed window, or to say how it was sealed."""

    window: Window


class Draft(Call[Seal]):
    """The same, but answered as soon as the node has stored its union. A rival's seal may yet win."""

    window: Window


class Drafted(NamedTuple):
    """What a closed window's seal will almost surely be. Nothing made from it may be shown before it is confirmed.

    `confirm` gives the ledger's seal, or raises RetryLater if that has other records.
    """

    seal: Seal
    confirm: Callable[[], Awaitable[Seal]]


class Sealer:
    def __init__(
        self, name: str, calendar: Calendar, network: Messenger, disk: Disk, seals: Seals, objects: Objects
    ) -> None:
        self.sealed = Signal()
        self.handlers: Handlers = {
            Settle: lambda call: self._sealing.run(call.window, partial(self._seal, call.window)),
            Draft: self._draft,
            Preview: self._preview,
            AsStored: self._as_stored,
        }
        self._series = dict[str, PreviewSeries]()
        self._drafts, self._drafted = dict[Window, Seal](), Signal()
        self._name, self._calendar, self._network, self._seals, self._objects = name, calendar, network, seals, objects
        self._sealing, self._tending = Once[Window, Seal](), Once[Window, None]()
        self._disk, self._ahead = disk, dict[Window, Sealing]()
        self._rooms = {most_bytes: asyncio.Semaphore(count) for most_bytes, count in MOST_AT_ONCE.items()}
        self._tended_through: int | None = None
        self._tried_slots: dict[int, int] = {}  # by lane

    async def run(self) -> None:
        """Sees to it that every window that this node crews is sealed once its slot closes."""
        while True:
            seen = self._calendar.changed.count
            await keep_trying(self._tend_closed_slots, "read the seals")
            await self._calendar.changed.after(seen)

    async def _tend_closed_slots(self) -> None:
        page = self._calendar.page
        first = page.alias_floor if self._tended_through is None else self._tended_through + 1
        windows = self._calendar.crewed_by(self._name, first, page.closed + 1)
        windows += (each for each in self._disk.windows() if page.is_sealed(each.slot))  # so that its batches can go
        if self._tended_through is None:
            await self._seals.catch_up_on(windows)
            self.sealed.fire()
        for window in windows:
            if not self._seals.is_sealed(window):
                self._tending.start(window, partial(self._tend, window))
        self._tended_through = page.closed

    async def _tend(self, window: Window) -> None:
        async def step() -> None:
            if window.slot >= self._calendar.page.alias_floor:
                await self.settled(window)

        await keep_trying(step, f"seal lane {window.lane} of slot {window.slot}")

    async def settled(self, window: Window) -> Seal:
        """A closed window's seal. The owner makes it, or else the first node after it that can."""
        if seal := await self._at_hand(window):
            return seal
        seal = self._seals.learn(await self._ask_owners(Settle(window)))
        self.sealed.fire()
        return seal

    async def drafted(self, window: Window) -> Drafted:
        draft = await self._at_hand(window) or await self._ask_owners(Draft(window))
        return Drafted(draft, partial(self.confirm, draft))

    async def confirm(self, draft: Seal) -> Seal:
        seal = await self.settled(draft.window)
        if seal.copies != draft.copies:
            raise RetryLater(f"lane {draft.lane} of slot {draft.slot} was sealed by a rival, with other records")
        return seal

    async def _preview(self, call: Preview) -> PreviewPart:
        if call.series:
            return await self._named(call.series).part(call.number)
        window, page = call.window, self._calendar.page
        is_open = window.slot > page.closed and page.was_opened(window.slot) and not page.is_erasing
        if not (is_open and window in self._disk.windows()) or self._calendar.owners(window)[0] != self._name:
            raise RetryLater("this node is not working ahead on the window")
        if window not in self._ahead:
            self._ahead[window] = self._begin(window)
        series = self._ahead[window].series = self._ahead[window].series or PreviewSeries()
        return await self._series.setdefault(series.name, series).part(0)

    async def _as_stored(self, call: AsStored) -> Seal:
        return await self._named(call.series).as_stored()

    def _named(self, series: str) -> PreviewSeries:
        if series not in self._series:
            raise RetryLater("the preview was given up")
        return self._series[series]

    async def _close(self, sealing: Sealing) -> None:
        if sealing.series:
            asyncio.get_running_loop().call_later(SERIES_KEPT_S, self._series.pop, sealing.series.name)
        await sealing.close()

    async def _at_hand(self, window: Window) -> Seal | None:
        if seal := await self._seals.at_hand(window):
            return seal
        return None if self._calendar.page.was_opened(window.slot) else self._seals.of_unopened(window)

    async def _ask_owners(self, call: Settle | Draft) -> Seal:
        nodes = dict.fromkeys((*self._calendar.owners(call.window), self._name))
        patience_s = OWNER_PATIENCE_S + self._disk.size(call.window) // SLOWEST_BYTES_A_SECOND
        return await first_answer((partial(self._network.call, name, call) for name in nodes), patience_s)

    async def _draft(self, call: Draft) -> Seal:
        sealing = self._sealing.start(call.window, partial(self._seal, call.window))
        while not sealing.done() and call.window not in self._drafts:
            await first_done(asyncio.shield(sealing), self._drafted.after(self._drafted.count))
        return sealing.result() if sealing.done() else self._drafts[call.window]

    async def _propose(self, draft: Seal) -> Seal | None:
        self._drafts[draft.window] = draft
        self._drafted.fire()
        try:
            return await self._seals.propose(draft)
        finally:
            del self._drafts[draft.window]

    async def _seal(self, window: Window) -> Seal:
        await self._calendar.require(lambda page: window.slot <= page.closed, "the slot is not closed")
        async with next(room for most, room in self._rooms.items() if self._disk.size(window) <= most):
            if seal := await self._seals.at_hand(window):
                return seal
            if not self._is_first_try(window) and (seal := await self._seals.get(window)):
                return seal
            if window.slot < self._calendar.page.alias_floor or not self._calendar.page.openings.span(window.slot):
                raise RetryLater("the window is not retained")
            if window in self._ahead and self._ahead[window].is_outdated:
                await self._drop_ahead(window)
            sealing = self._ahead.pop(window, None) or self._begin(window)
            try:
                proposal = await sealing.finish()
            finally:
                await self._close(sealing)
            if seal := await self._propose(proposal):
                return seal
            raise RetryLater("the window is not retained")

    def _begin(self, window: Window) -> Sealing:
        page = self._calendar.page
        union = Union(window, page.settings, self._disk.scratch)
        return Sealing(self._name, window, union, self._calendar, self._network, self._objects)

    async def work_ahead(self, now: Callable[[], float]) -> None:
        """Begins on each large open window that this node owns, and keeps up with it.

        A replay's close may come at any moment. Only its previewed windows are worked on.
        """
        calendar, taken = self._calendar, Counter[Window]()
        while not calendar.settings.single_use:
            await asyncio.sleep(AHEAD_EVERY_S)
            for window, sealing in list(self._ahead.items()):
                if self._seals.is_sealed(window) or window.slot < calendar.page.closed or sealing.is_outdated:
                    await self._drop_ahead(window)
            taken = Counter({window: size for window, size in taken.items() if window.slot > calendar.page.closed})
            for window in () if calendar.page.is_erasing else self._disk.windows():
                if window.slot <= calendar.page.closed or calendar.owners(window)[0] != self._name:
                    continue
                until_close_s = partial(self._until_close_s, window, now)
                if self._is_due(window, size := self._disk.size(window), taken[window], until_close_s()):
                    taken[window], page = size, calendar.page
                    crew = calendar.crew(window)
                    mates = [name for name in crew if name != self._name and name not in page.avoided]
                    if window not in self._ahead:
                        self._ahead[window] = self._begin(window)
                    try:
                        await self._ahead[window].advance([self._name, *mates], until_close_s)
                    except RetryLater:
                        await self._drop_ahead(window)  # its scratch file failed, and may have taken records with it

    def _is_due(self, window: Window, size: int, taken: int, until_close_s: float) -> bool:
        is_previewed = window in self._ahead and self._ahead[window].series is not None
        if self._calendar.settings.clock is not None:
            return is_previewed and size > taken
        stretch_s = LAST_STRETCH_S if taken else LAST_INSTALMENTS_S if is_previewed else -math.inf
        return size - taken >= AHEAD_BYTES or until_close_s < stretch_s

    def late_bytes_stored(self, window: Window) -> int:
        return self._ahead[window].late_bytes_stored if window in self._ahead else 0

    async def _drop_ahead(self, window: Window) -> None:
        if sealing := self._ahead.pop(window, None):
            await self._close(sealing)

    def _until_close_s(self, window: Window, now: Callable[[], float]) -> float:
        settings = self._calendar.settings
        return (window.slot + 1) * settings.window_s - now() if settings.clock is None else 0.0

    def _is_first_try(self, window: Window) -> bool:
        """When a slot closes, every owner would ask the ledger at once for a seal that is almost never there."""
        closed, owner = self._calendar.page.closed, self._calendar.owners(window)[0]
        is_first = window.slot == closed and owner == self._name and self._tried_slots.get(window.lane) != closed
        if is_first:
            self._tried_slots[window.lane] = closed
        return is_first
