"""Tells a range that kills the nodes that analyse it from nodes that merely fail while they do.

One death says nothing. Nor do two, if the first node was back before the second died, as in a rolling restart. The
range is given up when the node that took over dies while the first is still down, or when deaths go on. The dead are
noted in the ledger, because the lead may be next. None of this is on the path of a refresh in which no node fails.
"""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import islice

import msgspec

from shoal.refresh.archive.entries import casualties_key
from shoal.runtime.tasks import spawn, together
from shoal.windows.keeper import Keeper
from shoal.windows.settings import CREW_SIZE

MOST_DOWN = 3  # a range that kills its lead has stand-ins from all over the ring
MOST_DEATHS = 4  # for nodes that are started again at once
LONGEST_REASON = 200

HasRestarted = Callable[[], Awaitable[bool]]


class CannotAnalyse(Exception):
    """`casualties` are the nodes that died on the range, if any did."""

    def __init__(self, reason: str, casualties: tuple[str, ...] = ()) -> None:
        super().__init__(reason[:LONGEST_REASON])
        self.casualties = casualties


class Casualties:
    """Of the range that ends at `end`, or of a query. A range on probation is given up at its first death."""

    def __init__(self, keeper: Keeper, end: int | None = None, *, on_probation: bool = False) -> None:
        self.names: list[str] = []
        self._keeper, self._end, self._on_probation = keeper, end, on_probation
        self._inquests: list[asyncio.Task[None]] = []

    @property
    def has_suspects(self) -> bool:
        return bool(self.names or self._inquests)

    async def recall(self) -> None:
        """Adds those that earlier leads noted."""
        if self._end is not None and (entry := await self._keeper.ledger.get(casualties_key(self._end))):
            self.names = msgspec.json.decode(entry.value, type=list[str])

    async def forget(self) -> None:
        if self._end is not None and self.has_suspects:
            for inquest in self._inquests:
                inquest.cancel()
            await self._keeper.ledger.delete(casualties_key(self._end), casualties_key(self._end + 1))

    def suspect(self, name: str, has_restarted: HasRestarted | None = None) -> None:
        """The node fell silent during an attempt. The next attempt need not wait to hear whether it is dead."""
        self._inquests.append(spawn(self._inquire(name, has_restarted)))

    async def _inquire(self, name: str, has_restarted: HasRestarted | None) -> None:
        is_dead = await self._keeper.second_opinion.is_gone(name)
        if not is_dead and has_restarted and await has_restarted():
            is_dead = True
        if is_dead is None:  # nobody is left to ask, which is how a second death among three nodes looks
            is_dead = bool(self.names) and self._keeper.name not in self.names
        if is_dead:
            self.names = [*self.names, name][-MOST_DEATHS:]
            if self._end is not None:
                entry = await self._keeper.ledger.get(key := casualties_key(self._end))
                await self._keeper.ledger.swap(key, entry.revision if entry else 0, msgspec.json.encode(self.names))

    async def check(self) -> None:
        """Raises CannotAnalyse rather than let another node try."""
        if len(self.names) + sum(not each.done() for each in self._inquests) < (1 if self._on_probation else 2):
            return
        await together(asyncio.shield(each) for each in self._inquests if not each.done())
        if dead := await self._died_in_turn():
            raise CannotAnalyse(f"{' and '.join(dead)} went down while analysing it, perhaps for want of memory", dead)

    async def _died_in_turn(self) -> tuple[str, ...]:
        layout, names = self._keeper.calendar.placement(), tuple(dict.fromkeys(self.names))
        if len(self.names) >= (1 if self._on_probation else MOST_DEATHS):
            return names
        fates = await together(map(self._keeper.second_opinion.is_gone, names)) if names[1:] else ()
        down = tuple(name for name, is_gone in zip(names, fates, strict=False) if is_gone is not False)
        heirs = {heir for name in down if name in layout.seats for heir in islice(layout.ring_from(name), 1, CREW_SIZE)}
        return down if len(down) >= MOST_DOWN or not heirs.isdisjoint(down) else ()
