"""Reads one lane for a range: its windows, the late records after them, the aliases and copies around them."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

import msgspec

from shoal.records.record import Alias
from shoal.refresh.result import AliasGap, Coverage, CoveredWindow
from shoal.runtime.network import Unavailable
from shoal.runtime.tasks import or_none, together
from shoal.windows.calendar import Page
from shoal.windows.keeper import Keeper
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.second_opinion import CanRead
from shoal.windows.settings import Settings, Window

T = TypeVar("T")
E = TypeVar("E")

MISSING_AFTER_S = 5.0
GAP_AFTER_S = 1.0
RETRY_PAUSE_S = 0.25
WARM_UP_S = 6.0
MOST_AT_ONCE = 16


class Scope(msgspec.Struct, frozen=True):
    """The range of `ts` to count, the end of the last slot to read, and how far back earlier copies are sought."""

    start: int
    end: int
    read_through: int
    since: int


def look_back(start: int, settings: Settings) -> int:
    """How far back a range with this start looks for earlier copies of its messages."""
    return max(start - settings.horizon_s, 0)


def look_ahead(end: int, read_through: int, settings: Settings) -> int:
    """How far ahead it looks for later copies, which prevail over those with a slow clock's time."""
    return max(end, min(end + settings.horizon_s, read_through))


def look_back_retained(start: int, page: Page) -> int:
    """The same, short of the floor. Only a floor left by release 0.1.0, which kept no look-back, is in the way."""
    return min(max(look_back(start, page.settings), page.floor * page.settings.window_s), start)


@dataclass
class Reading(Generic[T, E]):
    """`parts` has what `load` made of each window that may hold messages of the range.

    `nearby` has what `load_nearby` made of each other window that may hold copies from before or after it.
    """

    parts: list[T] = field(default_factory=list)
    nearby: list[E] = field(default_factory=list)
    aliases: list[Alias] = field(default_factory=list)
    windows: list[CoveredWindow] = field(default_factory=list)
    alias_gaps: list[AliasGap] = field(default_factory=list)


def doubt_gaps(keeper: Keeper, coverage: Coverage, started: float) -> None:
    """To a node that has just started or been cut off, every window looks missing, so its word is not taken.

    `started` is the loop's time when the reading began.
    """
    if coverage.unread and keeper.liveness.company_s < asyncio.get_running_loop().time() - started + WARM_UP_S:
        raise Unavailable("windows are missing, but this node has only just started or been cut off")


class Reader:
    """A window is missing only after attempts to seal or fetch it have kept failing. Slowness is never enough."""

    def __init__(self, keeper: Keeper) -> None:
        self._keeper = keeper
        self._aliases: dict[Window, list[Alias]] = {}

    async def lane(
        self,
        lane: int,
        scope: Scope,
        load: Callable[[Seal], Awaitable[T]],
        load_nearby: Callable[[Seal], Awaitable[E]],
    ) -> Reading[T, E]:
        calendar, known = self._keeper.calendar, self._keeper.seals.known
        settings = calendar.settings
        own, listed = settings.slots(scope.start, scope.end), settings.slots(scope.start, scope.read_through)
        before = range(settings.slot(scope.since), own.start)
        around = settings.slots(scope.since, look_ahead(scope.end, scope.read_through, settings))
        await calendar.require(lambda page: page.closed >= listed[-1], "the range is not closed")
        earlier = list(calendar.page.opened_in(settings.slot(scope.since - settings.alias_life_s), own.start))
        await self._keeper.seals.catch_up(lane, [*earlier, *calendar.page.opened_in(listed.start, listed.stop - 1)])
        reading, room = Reading[T, E](), asyncio.Semaphore(MOST_AT_ONCE)

        async def read(slot: int) -> Seal:
            async with room:
                seal = await self._keeper.sealer.settled(Window(lane, slot))
                aliases = await self.aliases(seal) if slot < own.stop or seal.late_alias is not None else []
                if seal.records and (slot in own or (slot in listed and seal.has_late_for(own))):
                    reading.parts.append(await load(seal))
                elif seal.records and (slot in around or any(late in around for late in seal.late)):
                    reading.nearby.append(await load_nearby(seal))
                reading.aliases += aliases
                return seal

        async def read_listed(slot: int) -> None:
            seal = await self._within(MISSING_AFTER_S, lambda: read(slot))
            if seal is None:
                await self._doubt_loss(Window(lane, slot), with_messages=True)
            reading.windows.append(self._covered(Window(lane, slot), seal))

        async def read_earlier(slot: int) -> None:
            if await self._within(GAP_AFTER_S, lambda: read(slot)) is None:
                await self._doubt_loss(Window(lane, slot), with_messages=slot in before)
                reading.alias_gaps.append(AliasGap(lane, slot * settings.window_s))

        def matters(slot: int) -> bool:
            return slot in before or (seal := known.get(Window(lane, slot))) is None or seal.aliases is not None

        await together([*map(read_listed, listed), *map(read_earlier, filter(matters, earlier))])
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
        what = f"lane {window.lane} of slot {window.slot}"
        await self._keeper.second_opinion.confirm_loss(CanRead(window, with_messages), what)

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
                window.lane, start, "missing", calendar.placement(window.slot).owners(window)[0], [], 0, None
            )
        return CoveredWindow(window.lane, start, "sealed", seal.owner, sorted(seal.holders), seal.records, seal.digest)
