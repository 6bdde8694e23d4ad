"""Reads one lane for a range: its windows, the late records after them, the aliases and copies around them."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Iterable, Set
from dataclasses import dataclass, field
from itertools import filterfalse, groupby
from typing import Generic, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.identity.clocks import FOREVER, Clocks, Spans
from shoal.identity.twins import TwinLinks, far_spans
from shoal.native import blobs
from shoal.records.record import Alias
from shoal.refresh.result import AliasGap, Coverage, CoveredWindow
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.liveness import Liveness
from shoal.windows.seal.contents import Contents, unpack
from shoal.windows.seal.open_windows import OpenSlots, OpenWindows, Peek
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.second_opinion import CanPeek, CanRead, SecondOpinion
from shoal.windows.seal.sources import Source, merged, sources_in
from shoal.windows.settings import MOST_SKIPPED, Settings, Window
from shoal.windows.store.objects import Objects

T = TypeVar("T")
E = TypeVar("E")

MISSING_AFTER_S = 5.0
GAP_AFTER_S = 1.0
RETRY_PAUSE_S = 0.25
WARM_UP_S = 6.0
MOST_AT_ONCE = 16
LISTED_FOR_S = 3_600


class Scope(msgspec.Struct, frozen=True):
    """The range of `ts` to count, the end of the last slot to read, and how far back earlier copies are sought.

    A query also takes the late records of the `open` slots. Copies are also sought `elsewhere`: see `look_elsewhere`.
    `clocks` are the stored table of wrong ones, which may lack what the windows from `measured_to` on show.
    """

    start: int
    end: int
    read_through: int
    since: int
    open: OpenSlots = OpenSlots()
    elsewhere: Spans = ()
    clocks: Clocks = ()
    measured_to: int = FOREVER

    def stretches(self, settings: Settings) -> list[range]:
        """The slots that may hold the range's messages or their copies."""
        around = self.since, look_ahead(self.end, self.read_through, settings)
        return [settings.slots(*span) for span in (around, *self.elsewhere)]


def listed_in_full(start: int, end: int, read_through: int, settings: Settings) -> range:
    """The slots of which a result lists every window. Of later ones, it lists those that it needed."""
    beyond_s = max(LISTED_FOR_S + MOST_SKIPPED * settings.window_s, settings.at(end).horizon_s)
    return settings.slots(start, min(read_through, end + beyond_s))


def look_back(start: int, end: int, settings: Settings) -> int:
    """How far back a range looks for earlier copies of its messages.

    A query that starts before the ranges of a longer horizon do gets at least the look-back that its start had.
    """
    kept_from = min(start - settings.at(start + 1).horizon_s, settings.reach_of_changes(start, end))
    return max(start - settings.at(end).horizon_s, int(kept_from), 0)


def look_ahead(end: int, read_through: int, settings: Settings) -> int:
    """How far ahead it looks for later copies, which prevail over those with a slow clock's time."""
    return max(end, min(end + settings.at(end).horizon_s, read_through))


def look_elsewhere(
    start: int,
    end: int,
    read_through: int,
    links: TwinLinks,
    clocks: Clocks,
    page: Page,
    open_slots: Collection[int] = (),
) -> Spans:
    """Where a range's far copies are: whole slots, which it would not otherwise read in full."""
    settings = page.settings
    since, until = look_back(start, end, settings), look_ahead(end, read_through, settings)
    readable = range(max(page.floor, settings.first_alias_slot(since)), settings.slot(read_through))
    usual = range(-(-since // settings.window_s), settings.slot(until))  # a query may take only part of a slot
    spans = (settings.slots(*span) for span in far_spans(start, end, links, clocks, settings.at(end).horizon_s))
    found = {slot for span in spans for slot in span if slot in readable or slot in open_slots}
    slots = sorted(found.difference(usual))
    runs = ([slot for _, slot in run] for _, run in groupby(enumerate(slots), lambda each: each[1] - each[0]))
    return tuple((run[0] * settings.window_s, (run[-1] + 1) * settings.window_s) for run in runs)


def look_back_retained(start: int, end: int, page: Page) -> int:
    """The same, short of the floor. Only a floor left by release 0.1.0, which kept no look-back, is in the way."""
    return min(max(look_back(start, end, page.settings), page.floor * page.settings.window_s), start)


@dataclass
class Reading(Generic[T, E]):
    """`parts` has what `load` made of each source that may hold messages of the range.

    `nearby` has what `load_nearby` made of each other source that may hold copies from before or after it. `late` has
    the records of either kind that wait in open windows. `drafts` are the seals that are still to be confirmed.
    It `is_unmeasured` if any of those records may show a wrong clock that the stored table lacks.
    """

    parts: list[T] = field(default_factory=list)
    nearby: list[E] = field(default_factory=list)
    late: list[Contents] = field(default_factory=list)
    aliases: list[Alias] = field(default_factory=list)
    windows: list[CoveredWindow] = field(default_factory=list)
    alias_gaps: list[AliasGap] = field(default_factory=list)
    drafts: list[Seal] = field(default_factory=list)
    is_unmeasured: bool = False


def doubt_gaps(liveness: Liveness, coverage: Coverage, started: float) -> None:
    """To a node that has just started or been cut off, every window looks missing, so its word is not taken.

    `started` is the loop's time when the reading began.
    """
    if coverage.unread and liveness.company_s < asyncio.get_running_loop().time() - started + WARM_UP_S:
        raise RetryLater("windows are missing, but this node has only just started or been cut off")


def _name_of(window: Window) -> str:
    return f"lane {window.lane} of slot {window.slot}"


class Reader:
    """A window is missing only after attempts to seal or fetch it have kept failing. Slowness is never enough."""

    def __init__(
        self,
        calendar: Calendar,
        objects: Objects,
        seals: Seals,
        sealer: Sealer,
        open_windows: OpenWindows,
        second_opinion: SecondOpinion,
    ) -> None:
        self._calendar, self._objects, self._seals = calendar, objects, seals
        self._sealer, self._open_windows, self._second_opinion = sealer, open_windows, second_opinion
        self._aliases: dict[tuple[int, str], list[Alias]] = {}  # by slot and digest
        self._alias_floor = 0

    async def until_readable(self, scope: Scope, from_drafts: bool) -> None:
        """Once its last slot is open, a range's lanes are fixed, and the rest of it can be read before that closes."""
        calendar = self._calendar
        is_early = from_drafts and calendar.page.span(calendar.settings.slot(scope.read_through - 1))
        await calendar.until_closed(scope.read_through - (calendar.settings.window_s if is_early else 0))

    async def lane(
        self,
        lane: int,
        scope: Scope,
        load: Callable[[Source], Awaitable[T]],
        load_nearby: Callable[[Source], Awaitable[E]],
        from_drafts: bool = False,
    ) -> Reading[T, E]:
        """With `from_drafts` the last window is read while its seal is being written, and the caller must `confirm`."""
        calendar, known = self._calendar, self._seals.known
        settings = calendar.settings
        own, closed = settings.slots(scope.start, scope.end), settings.slots(scope.start, scope.read_through)
        listed = listed_in_full(scope.start, scope.end, scope.read_through, settings)
        stretches = scope.stretches(settings)
        if from_drafts:
            await self.until_readable(scope, from_drafts)
        else:
            await calendar.require(lambda page: page.closed >= closed[-1], "the range is not closed")
        await calendar.require(lambda page: page.roster >= scope.open.roster, "the roster is not known")

        def with_lane(slots: Iterable[int]) -> list[int]:
            return calendar.settings.slots_with(lane, slots)

        opened_in = calendar.page.opened_in
        earlier = with_lane(opened_in(settings.first_alias_slot(scope.since), own.start))
        later = with_lane(opened_in(listed.stop, closed.stop))
        await self._seals.catch_up(lane, [*earlier, *with_lane(opened_in(closed.start, closed.stop - 1))])
        reading, room = Reading[T, E](), asyncio.Semaphore(MOST_AT_ONCE)
        late_sources = list[Source]()

        def is_sought(slot: int) -> bool:
            return any(slot in each for each in stretches)

        def is_needed_later(seal: Seal) -> bool:
            has_aliases = seal.aliases is not None and any(seal.slot < each.stop for each in stretches)
            return has_aliases or is_sought(seal.slot) or any(map(seal.has_late_for, stretches))

        async def take(source: Source) -> None:
            if source.overlaps(own):
                reading.parts.append(await load(source))
            else:
                reading.nearby.append(await load_nearby(source))

        async def read(slot: int) -> Seal:
            sealer, is_draft = self._sealer, from_drafts and slot == closed[-1]
            if is_draft:
                await calendar.until_closed(scope.read_through)
            async with room:
                seal = await (sealer.drafted if is_draft else sealer.settled)(Window(lane, slot))
                is_needed = slot < own.stop or is_needed_later(seal)
                aliases = await self.aliases(seal) if is_needed else []
                sources = dict.fromkeys(source for each in stretches for source in sources_in(seal, each, settings))
                its_late = [source for source in sources if source.is_late]
                for source in its_late:
                    await source.locate(self._objects)
                for source in sources:
                    if not source.is_late:
                        await take(source)
                late_sources.extend(its_late)
                reading.is_unmeasured |= bool(sources) and slot * settings.window_s >= scope.measured_to
                reading.aliases += aliases
                reading.drafts += [seal] * is_draft
                return seal

        async def read_listed(slot: int) -> None:
            seal = await self._within(MISSING_AFTER_S, lambda: read(slot))
            if seal is None:
                await self._doubt_loss(Window(lane, slot), with_messages=True)
            if slot in listed or seal is None or is_needed_later(seal):
                reading.windows.append(self._covered(Window(lane, slot), seal))

        async def read_open(slot: int) -> None:
            window = Window(lane, slot)
            if (late := await self._within(MISSING_AFTER_S, lambda: self.late(window, scope))) is None:
                await self._second_opinion.confirm_loss(CanPeek(self._peek(window, scope)), _name_of(window))
                reading.windows.append(self._covered(window, None))
            elif any(late):
                reading.late.append(late)
                reading.is_unmeasured = True
                reading.aliases += late.aliases
                records = blobs.count([late.blob]) + len(late.aliases)
                reading.windows.append(replace(self._covered(window, None), state="open", records=records))

        async def read_earlier(slot: int) -> None:
            if await self._within(GAP_AFTER_S, lambda: read(slot)) is None:
                await self._doubt_loss(Window(lane, slot), with_messages=is_sought(slot))
                reading.alias_gaps.append(AliasGap(lane, slot * settings.window_s))

        def take_if_at_hand(slot: int) -> bool:
            """Most earlier windows give at most aliases that have been read before, and need no task of their own."""
            seal = known.get(Window(lane, slot))
            if seal is None or is_sought(slot) or any(map(seal.holds_late, stretches)):
                return False
            aliases = [] if seal.aliases is None else self._aliases.get((slot, seal.aliases))
            reading.aliases += aliases or ()
            return aliases is not None

        def may_hold_late(slot: int) -> bool:
            return (seal := known.get(Window(lane, slot))) is None or is_needed_later(seal)

        await together(
            [
                *map(read_listed, (*with_lane(listed), *filter(may_hold_late, later))),
                *map(read_earlier, filterfalse(take_if_at_hand, earlier)),
                *map(read_open, with_lane(scope.open.slots)),
            ]
        )
        await together(map(take, merged(late_sources, calendar.settings)))
        return reading

    async def confirm(self, readings: Iterable[Reading[T, E]]) -> None:
        """Raises RetryLater unless what was read is what was sealed."""
        await together(self._sealer.confirm(draft) for reading in readings for draft in reading.drafts)

    async def late(self, window: Window, scope: Scope) -> Contents:
        """The scope's records in a window that was open when it was asked for, and may have closed since."""
        peek = self._peek(window, scope)
        if not scope.elsewhere:
            return await self._peeked(peek)
        peeks = [peek, *(replace(peek, since=since, end=end) for since, end in scope.elsewhere)]
        found = [await self._peeked(each) for each in peeks]
        stamps = [stamp for each in found for stamp in each.stamps]
        aliases = list({alias for each in found for alias in each.aliases})
        return Contents(blobs.ordered(b"".join(each.blob for each in found)), aliases, found[0].heard, stamps)

    async def _peeked(self, peek: Peek) -> Contents:
        if (late := await self._open_windows.read(peek)) is not None:
            return late
        return await self._open_windows.read_sealed(peek, await self._sealer.settled(peek.window))

    def _peek(self, window: Window, scope: Scope) -> Peek:
        until = look_ahead(scope.end, scope.read_through, self._calendar.settings)
        return Peek(window, scope.open.roster, scope.since, until, epoch=scope.open.epoch)

    async def _within(self, patience_s: float, attempt: Callable[[], Awaitable[T]]) -> T | None:
        """A ledger that is out fails the whole reading: it says nothing about a window's crew."""
        loop, give_up_at = asyncio.get_running_loop(), None
        while give_up_at is None or loop.time() < give_up_at:
            with contextlib.suppress(RetryLater):
                return await attempt()
            give_up_at = give_up_at or loop.time() + patience_s
            await asyncio.sleep(RETRY_PAUSE_S)
        await self._calendar.refresh()
        return await or_none(attempt())

    async def _doubt_loss(self, window: Window, with_messages: bool) -> None:
        await self._second_opinion.confirm_loss(CanRead(window, with_messages), _name_of(window))

    async def aliases(self, seal: Seal) -> list[Alias]:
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

    def _covered(self, window: Window, seal: Seal | None) -> CoveredWindow:
        calendar = self._calendar
        start = window.slot * calendar.settings.window_s
        if seal is None:
            return CoveredWindow(
                window.lane, start, "missing", calendar.placement(window.slot).owners(window)[0], [], 0, None
            )
        was_down = not seal.records and calendar.page.was_down_in(window.slot)
        return CoveredWindow(
            window.lane,
            start,
            "down" if was_down else "sealed",
            seal.owner,
            sorted(seal.holders),
            seal.records,
            seal.digest,
        )
