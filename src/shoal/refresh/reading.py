"""Reads one lane for a range: its windows, the late records after them and the aliases before them."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

import msgspec

from shoal.records.record import Alias
from shoal.refresh.result import AliasGap, Coverage, CoveredWindow
from shoal.windows.keeper import Keeper
from shoal.windows.ports import Unavailable
from shoal.windows.sealed import unpack
from shoal.windows.seals import Seal
from shoal.windows.settings import Window
from shoal.windows.tasks import or_none, together

T = TypeVar("T")

MISSING_AFTER_S = 5.0
GAP_AFTER_S = 1.0
RETRY_PAUSE_S = 0.25
WARM_UP_S = 6.0
MOST_AT_ONCE = 16


class Scope(msgspec.Struct, frozen=True):
    """The range of `ts` to count, and the end of the last slot to read."""

    start: int
    end: int
    read_through: int


@dataclass
class Reading(Generic[T]):
    """`parts` has what `load` made of each window that may hold messages of the range."""

    parts: list[T] = field(default_factory=list)
    aliases: list[Alias] = field(default_factory=list)
    windows: list[CoveredWindow] = field(default_factory=list)
    alias_gaps: list[AliasGap] = field(default_factory=list)


def doubt_gaps(keeper: Keeper, coverage: Coverage, started: float) -> None:
    """To a node that has just started or been cut off, every window looks missing, so its word is not taken.

    `started` is the loop's time when the reading began.
    """
    if coverage.unread and keeper.steward.company_s < asyncio.get_running_loop().time() - started + WARM_UP_S:
        raise Unavailable("windows are missing, but this node has only just started or been cut off")


class Reader:
    """A window is missing only after attempts to seal or fetch it have kept failing. Slowness is never enough."""

    def __init__(self, keeper: Keeper) -> None:
        self._keeper = keeper
        self._aliases: dict[Window, list[Alias]] = {}

    async def lane(self, lane: int, scope: Scope, load: Callable[[Seal], Awaitable[T]]) -> Reading[T]:
        calendar, known = self._keeper.calendar, self._keeper.seals.known
        settings = calendar.settings
        own, listed = settings.slots(scope.start, scope.end), settings.slots(scope.start, scope.read_through)
        await calendar.require(lambda page: page.closed >= listed[-1], "the range is not closed")
        earlier = list(calendar.page.opened_in(settings.slot(scope.start - settings.alias_life_s), own.start))
        await self._keeper.seals.catch_up(lane, [*earlier, *calendar.page.opened_in(listed.start, listed.stop - 1)])
        reading, room = Reading[T](), asyncio.Semaphore(MOST_AT_ONCE)

        async def read(slot: int) -> Seal:
            async with room:
                seal = await self._keeper.sealer.settled(Window(lane, slot))
                aliases = await self.aliases(seal) if slot < own.stop or seal.late_alias is not None else []
                if seal.records and (slot in own or (slot in listed and seal.has_late_for(own))):
                    reading.parts.append(await load(seal))
                reading.aliases += aliases
                return seal

        async def read_listed(slot: int) -> None:
            seal = await self._within(MISSING_AFTER_S, lambda: read(slot))
            if seal is None:
                await self._doubt_loss(Window(lane, slot), with_messages=True)
            reading.windows.append(self._covered(Window(lane, slot), seal))

        async def read_earlier(slot: int) -> None:
            if await self._within(GAP_AFTER_S, lambda: read(slot)) is None:
                await self._doubt_loss(Window(lane, slot), with_messages=False)
                reading.alias_gaps.append(AliasGap(lane, slot * settings.window_s))

        with_aliases = [slot for slot in earlier if (seal := known.get(Window(lane, slot))) is None or seal.aliases]
        await together([*map(read_listed, listed), *map(read_earlier, with_aliases)])
        return reading

    async def _within(self, patience_s: float, attempt: Callable[[], Awaitable[T]]) -> T | None:
        """A ledger that is out fails the whole reading: it says nothing about a window's crew."""
        loop, give_up_at = asyncio.get_running_loop(), None
        while give_up_at is None or loop.time() < give_up_at:
            with contextlib.suppress(Unavailable):
                return await attempt()
            give_up_at = give_up_at or loop.time() + patience_s
            await asyncio.sleep(RETRY_PAUSE_S)
        await self._keeper.calendar.refresh()
        return await or_none(attempt())

    async def _doubt_loss(self, window: Window, with_messages: bool) -> None:
        """If nodes answer that they hold what could not be fetched, the fault may be this node's own."""
        if (seal := self._keeper.seals.known.get(window)) is None:
            return
        digests = filter(None, (seal.aliases, seal.digest if with_messages and seal.records else None))
        locate = self._keeper.objects.locate
        holders = await together(or_none(locate(digest, seal.holders, seal.lane)) for digest in digests)
        if holders and all(holders):
            raise Unavailable(f"{holders[0]} holds lane {window.lane} of slot {window.slot}, but it cannot be fetched")

    async def aliases(self, seal: Seal) -> list[Alias]:
        if seal.aliases is None:
            return []
        if seal.window not in self._aliases:
            blob = await self._keeper.objects.fetch(seal.aliases, seal.holders, seal.lane)
            floor = self._keeper.calendar.page.alias_floor
            self._aliases = {window: some for window, some in self._aliases.items() if window.slot >= floor}
            self._aliases[seal.window] = unpack(blob).aliases
        return self._aliases[seal.window]

    def _covered(self, window: Window, seal: Seal | None) -> CoveredWindow:
        calendar = self._keeper.calendar
        start = window.slot * calendar.settings.window_s
        if seal is None:
            return CoveredWindow(
                window.lane, start, "missing", calendar.layout(window.slot).owners(window)[0], [], 0, None
            )
        return CoveredWindow(window.lane, start, "sealed", seal.owner, sorted(seal.holders), seal.records, seal.digest)
