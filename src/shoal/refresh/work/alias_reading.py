"""Reads the aliases of sealed windows, and keeps them for the next range."""

import asyncio
from collections.abc import Iterable, Set
from functools import partial

from shoal.records.record import Alias
from shoal.refresh.result import AliasGap
from shoal.refresh.work.patience import GAP_AFTER_S, Patience
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.second_opinion import CanRead
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

MOST_AT_ONCE = 16


class AliasReader:
    def __init__(self, calendar: Calendar, objects: Objects, patience: Patience) -> None:
        self._calendar, self._objects, self._patience = calendar, objects, patience
        self._aliases: dict[tuple[int, str], list[Alias]] = {}  # by slot and digest
        self._alias_floor = 0

    async def history(self, seals: Iterable[Seal]) -> tuple[list[Alias], list[AliasGap]]:
        """The aliases of the windows before a range that give it nothing else, and the windows that are lost."""
        aliases, gaps, unread = list[Alias](), list[AliasGap](), list[Seal]()
        room = asyncio.Semaphore(MOST_AT_ONCE)

        async def in_turn(seal: Seal) -> list[Alias]:
            async with room:
                return await self.of(seal)

        async def read(seal: Seal) -> None:
            question = CanRead(Window(seal.lane, seal.slot), with_messages=False)
            found = await self._patience.unless_lost(question, GAP_AFTER_S, partial(in_turn, seal))
            aliases.extend(found or ())
            if found is None:
                gaps.append(AliasGap(seal.lane, seal.slot * self._calendar.settings.window_s))

        for seal in seals:
            if seal.aliases is not None:
                if (at_hand := self._aliases.get((seal.slot, seal.aliases))) is None:
                    unread.append(seal)
                aliases += at_hand or ()
        await together(map(read, unread))
        return aliases, gaps

    async def of(self, seal: Seal) -> list[Alias]:
        if seal.aliases is None:
            return []
        if (key := (seal.slot, seal.aliases)) not in self._aliases:
            blob = await self._objects.fetch(seal.aliases, seal.holders, seal.lane)
            if (floor := self._calendar.page.alias_floor) != self._alias_floor:
                self._aliases = {other: some for other, some in self._aliases.items() if other[0] >= floor}
                self._alias_floor = floor
            self._aliases[key] = unpack(blob).aliases
        return self._aliases[key]

    def forget_all_but(self, digests: Set[str]) -> None:
        self._aliases = {key: some for key, some in self._aliases.items() if key[1] in digests}
