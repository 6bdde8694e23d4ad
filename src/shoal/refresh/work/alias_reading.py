"""Reads a lane's aliases as a name table: checkpoints wherever there can be one, and windows' own objects elsewhere."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Container, Set
from functools import partial

from shoal.identity.checkpoint import Checkpoint
from shoal.identity.events import Hashes
from shoal.identity.name_table import NameTable
from shoal.records.record import Alias
from shoal.refresh.result import AliasGap
from shoal.refresh.work.checkpoints import LONG_RUN, SHORT_RUN, Checkpoints, runs_over
from shoal.refresh.work.patience import GAP_AFTER_S, MISSING_AFTER_S, Patience
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar
from shoal.windows.derived import DerivedName
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.second_opinion import CanRead
from shoal.windows.settings import Window
from shoal.windows.store.lost import without_lost
from shoal.windows.store.objects import Objects

MOST_AT_ONCE = 16

_Read = Callable[[], Awaitable[list[Alias]]]


class AliasReader:
    def __init__(
        self,
        calendar: Calendar,
        objects: Objects,
        seals: Seals,
        sealer: Sealer,
        checkpoints: Checkpoints,
        patience: Patience,
    ) -> None:
        self._calendar, self._objects, self._seals, self._sealer = calendar, objects, seals, sealer
        self._checkpoints, self._patience = checkpoints, patience
        self._aliases: dict[tuple[int, str], list[Alias]] = {}  # by slot and digest
        self._pruned_at = 0

    async def unless_lost(
        self, lane: int, slots: range, unread: Collection[int], covered: Container[int] = ()
    ) -> tuple[NameTable, list[AliasGap]]:
        """The aliases of all these closed slots but the `unread`, and the windows that turn out to be lost.

        The answer would list those of the `covered` slots as missing, so they are tried for longer.
        """
        gaps = list[AliasGap]()

        async def patiently(window: Window, read: _Read) -> list[Alias]:
            patience_s = MISSING_AFTER_S if window.slot in covered else GAP_AFTER_S
            found = await self._patience.unless_lost(CanRead(window, with_messages=False), patience_s, read)
            if found is None:
                gaps.append(AliasGap(lane, window.slot * self._calendar.settings.window_s))
            return found or []

        return await self._table(lane, slots, unread, patiently, lambda seal: seal), gaps

    async def table(self, lane: int, slots: range, unread: Collection[int] = ()) -> NameTable:
        """The same, but it raises RetryLater unless it has all that can ever be read."""
        return await self._table(lane, slots, unread, lambda _, read: read(), without_lost)

    async def slots_naming(self, lane: int, slots: range, names: Hashes) -> set[int]:
        """Those that may have an alias of one of these names, or to one."""
        checkpoints, others = await self._checkpointed(lane, slots, ())
        return await asyncio.to_thread(lambda: set(others).union(*(each.slots_naming(names) for each in checkpoints)))

    async def _table(
        self,
        lane: int,
        slots: range,
        unread: Collection[int],
        trying: Callable[[Window, _Read], Awaitable[list[Alias]]],
        wanted_of: Callable[[Seal], Seal],
    ) -> NameTable:
        (checkpoints, others), room = await self._checkpointed(lane, slots, unread), asyncio.Semaphore(MOST_AT_ONCE)

        async def read(window: Window) -> list[Alias]:
            async with room:
                return await self.of(wanted_of(await self._sealer.settled(window)))

        at_hand = {window: self._at_hand(window) for window in map(partial(Window, lane), others)}
        rest = await together(trying(window, partial(read, window)) for window in at_hand if at_hand[window] is None)
        return NameTable([alias for some in (*at_hand.values(), *rest) for alias in some or ()], checkpoints)

    def _at_hand(self, window: Window) -> list[Alias] | None:
        if (seal := self._seals.known.get(window)) is None:
            return None
        return self._aliases.get((seal.slot, seal.aliases)) if seal.aliases else []

    async def _checkpointed(
        self, lane: int, slots: range, unread: Collection[int]
    ) -> tuple[list[Checkpoint], list[int]]:
        """With the opened slots that none of them covers."""
        found, wanted, unread = list[Checkpoint](), [slots], set(unread)
        for size in LONG_RUN, SHORT_RUN:
            names, uncovered, spoilt = list[DerivedName](), list[range](), {slot // size for slot in unread}
            for run in (run for each in wanted for run in runs_over(each, size, self._calendar.page)):
                name = None if run.start // size in spoilt else await self._checkpoints.name_of(lane, run)
                if name and self._checkpoints.is_due(name):
                    names.append(name)
                else:
                    uncovered.append(run)
            opened, failed = await self._checkpoints.opened(names, slots.stop)
            found += opened
            wanted = [range(max(run.start, slots.start), min(run.stop, slots.stop)) for run in (*uncovered, *failed)]
        page = self._calendar.page
        others = (slot for each in wanted for slot in page.opened_in(each.start, each.stop) if slot not in unread)
        return found, page.settings.slots_with(lane, others)

    async def of(self, seal: Seal) -> list[Alias]:
        if seal.aliases is None:
            return []
        if (found := self._aliases.get(key := (seal.slot, seal.aliases))) is None:
            found = unpack(await self._objects.fetch(seal.aliases, seal.holders, seal.lane)).aliases
            if (closed := self._calendar.page.closed) != self._pruned_at:
                self._aliases = {other: some for other, some in self._aliases.items() if self._is_read_often(other[0])}
                self._pruned_at = closed
            if self._is_read_often(seal.slot):
                self._aliases[key] = found
        return found

    def _is_read_often(self, slot: int) -> bool:
        """The newest and the oldest are in no checkpoint."""
        page = self._calendar.page
        newest = page.closed - 2 * (SHORT_RUN + page.timing.horizon_s // page.settings.window_s)
        is_checkpointed = page.alias_floor + SHORT_RUN <= slot < newest
        return slot >= page.alias_floor and not is_checkpointed

    def forget_all_but(self, digests: Set[str]) -> None:
        self._aliases = {key: some for key, some in self._aliases.items() if key[1] in digests}
