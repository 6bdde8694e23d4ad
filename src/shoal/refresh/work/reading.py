"""Reads one lane for a range: its windows, the late records after them, the aliases and copies around them."""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable, Container, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Generic, TypeVar

from msgspec.structs import replace

from shoal.identity.name_table import NameTable
from shoal.native import blobs
from shoal.records.record import Alias
from shoal.records.reported import PackedAliases
from shoal.refresh.result import AliasGap, CoveredWindow
from shoal.refresh.work.alias_reading import AliasReader
from shoal.refresh.work.checkpoints import Checkpoints, lanes_with_names_of
from shoal.refresh.work.lane_slots import is_needed_later, lane_slots
from shoal.refresh.work.open_reading import OpenReader
from shoal.refresh.work.patience import GAP_AFTER_S, MISSING_AFTER_S, Patience
from shoal.refresh.work.scope import Scope
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar
from shoal.windows.derived import DerivedFiles
from shoal.windows.seal.contents import Contents
from shoal.windows.seal.open_windows import OpenWindows
from shoal.windows.seal.sealer import Drafted, Sealer
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.second_opinion import CanRead, SecondOpinion
from shoal.windows.seal.sources import Source, merged, sources_in
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

T = TypeVar("T")
E = TypeVar("E")

MOST_AT_ONCE = 16


@dataclass
class Reading(Generic[T, E]):
    """`parts` has what `load` made of each source that may hold messages of the range.

    `nearby` has what `load_nearby` made of each other source that may hold copies from before or after it. `late` has
    the records of either kind that wait in open windows. `drafts` are the seals that are still to be confirmed.
    It `is_unmeasured` if any of those records may show a wrong clock that the stored table lacks.

    `aliases` are those of the range's windows and later ones, and `history` has the earlier ones of the lane's names.
    """

    parts: list[T] = field(default_factory=list)
    nearby: list[E] = field(default_factory=list)
    late: list[Contents] = field(default_factory=list)
    aliases: list[Alias] = field(default_factory=list)
    history: NameTable = field(default_factory=NameTable)
    windows: list[CoveredWindow] = field(default_factory=list)
    alias_gaps: list[AliasGap] = field(default_factory=list)
    drafts: list[Drafted] = field(default_factory=list)
    is_unmeasured: bool = False

    def __getstate__(self) -> dict[str, object]:
        """Only the node can confirm drafts, so its children are not sent them."""
        history = dataclasses.replace(self.history, aliases=PackedAliases(self.history.aliases))
        return vars(self) | {"drafts": [], "aliases": PackedAliases(self.aliases), "history": history}

    @property
    def names(self) -> NameTable:
        history = self.history
        return NameTable([*history.aliases, *self.aliases], history.checkpoints)


class Reader:
    """What a node reads lanes with."""

    def __init__(
        self,
        calendar: Calendar,
        objects: Objects,
        seals: Seals,
        sealer: Sealer,
        open_windows: OpenWindows,
        second_opinion: SecondOpinion,
        derived: DerivedFiles,
    ) -> None:
        self.calendar, self.objects, self.seals, self.sealer = calendar, objects, seals, sealer
        self.drafted: Callable[[Window], Awaitable[Drafted]] = sealer.drafted
        self.patience = Patience(calendar, second_opinion)
        self.checkpoints = Checkpoints(calendar, objects, seals, derived)
        self.aliases = AliasReader(calendar, objects, seals, sealer, self.checkpoints, self.patience)
        self.open = OpenReader(calendar, sealer, open_windows, self.patience)

    async def until_readable(self, scope: Scope, from_drafts: bool) -> None:
        """Once its last slot is open, a range's lanes are fixed, and the rest of it can be read before that closes."""
        calendar = self.calendar
        is_early = from_drafts and calendar.page.was_opened(calendar.settings.slot(scope.read_through - 1))
        await calendar.until_closed(scope.read_through - (calendar.settings.window_s if is_early else 0))

    async def lane(
        self,
        lane: int,
        scope: Scope,
        load: Callable[[Source], Awaitable[T]],
        load_nearby: Callable[[Source], Awaitable[E]],
        from_drafts: bool = False,
        with_history: bool = True,
        lost: Container[Window] = (),
    ) -> Reading[T, E]:
        """With `from_drafts` the last window is read while its seal is being written, and the caller must `confirm`.

        The windows that the caller has found `lost` are not tried again.
        """
        calendar, last = self.calendar, self.calendar.settings.slot(scope.read_through - 1)
        if from_drafts:
            await self.until_readable(scope, from_drafts)
        else:
            await calendar.require(lambda page: page.closed >= last, "the range is not closed")
        await calendar.require(lambda page: page.roster >= scope.open.roster, "the roster is not known")
        reading = _LaneRead(self, lane, scope, load, load_nearby, last if from_drafts else None, lost)
        return await reading.run(with_history)

    async def add_open(self, reading: Reading[T, E], lane: int, scope: Scope) -> None:
        """Adds what the lane's open windows have for the scope."""

        async def add(window: Window) -> None:
            if (late := await self.open.unless_lost(window, scope)) is None:
                reading.windows.append(_covered(self.calendar, window, None))
            elif any(late):
                reading.late.append(late)
                reading.is_unmeasured = True
                reading.aliases += late.aliases
                records = blobs.count([late.blob]) + len(late.aliases)
                reading.windows.append(replace(_covered(self.calendar, window, None), state="open", records=records))

        await together(add(Window(lane, slot)) for slot in self.calendar.settings.slots_with(lane, scope.open.slots))

    async def confirm(self, readings: Iterable[Reading[T, E]]) -> list[CoveredWindow]:
        """The drafted windows as they were sealed. Raises RetryLater unless that is what was read."""
        seals = await together(draft.confirm() for reading in readings for draft in reading.drafts)
        return [_covered(self.calendar, seal.window, seal) for seal in seals]


class _LaneRead(Generic[T, E]):
    """One reading of one lane. The window of the slot `drafted` is read from its draft."""

    def __init__(
        self,
        reader: Reader,
        lane: int,
        scope: Scope,
        load: Callable[[Source], Awaitable[T]],
        load_nearby: Callable[[Source], Awaitable[E]],
        drafted: int | None,
        lost: Container[Window],
    ) -> None:
        self._reader, self._lane, self._scope, self._drafted = reader, lane, scope, drafted
        self._load, self._load_nearby, self._lost = load, load_nearby, lost
        self._own = reader.calendar.settings.slots(scope.start, scope.end)
        self._stretches = scope.stretches(reader.calendar.settings)
        self._reading, self._late_sources = Reading[T, E](), list[Source]()
        self._room = asyncio.Semaphore(MOST_AT_ONCE)

    async def run(self, with_history: bool) -> Reading[T, E]:
        calendar = self._reader.calendar
        slots = await lane_slots(self._lane, self._scope, calendar.page, self._reader.seals)
        await together(
            [
                *(self._read_covered(slot, is_listed=True) for slot in slots.listed),
                *(self._read_covered(slot, is_listed=False) for slot in slots.later),
                self._read_before(slots.earlier, with_history),
                self._reader.add_open(self._reading, self._lane, self._scope),
            ]
        )
        await together(map(self._take, merged(self._late_sources, calendar.settings)))
        return self._reading

    async def _read_covered(self, slot: int, is_listed: bool) -> None:
        seal = await self._unless_lost(slot, MISSING_AFTER_S)
        if is_listed or seal is None or is_needed_later(seal, self._stretches):
            self._reading.windows.append(_covered(self._reader.calendar, Window(self._lane, slot), seal))

    async def _read_earlier(self, slot: int) -> None:
        if await self._unless_lost(slot, GAP_AFTER_S) is None:
            self._reading.alias_gaps.append(AliasGap(self._lane, slot * self._reader.calendar.settings.window_s))

    async def _read_before(self, earlier: list[int], with_history: bool) -> None:
        """A window that is a gap gives no aliases, even if only its messages are lost."""
        reading, settings, given = self._reading, self._reader.calendar.settings, set(self._scope.gaps)
        await together(self._read_earlier(slot) for slot in earlier if (self._lane, slot) not in given)
        reading.alias_gaps += (AliasGap(lane, slot * settings.window_s) for lane, slot in given if lane == self._lane)
        before = range(settings.first_alias_slot(self._scope.since), self._own.start)
        lanes = lanes_with_names_of(self._lane, self._own[-1], before, settings) if with_history else {}
        for lane, slots in lanes.items():
            unread = [settings.slot(gap.start) for gap in reading.alias_gaps if gap.lane == lane]
            unread += (each.slot for each in given if each.lane == lane)
            table, gaps = await self._reader.aliases.unless_lost(lane, slots, unread)
            reading.history = NameTable.joined([reading.history, table])
            reading.alias_gaps += gaps

    async def _unless_lost(self, slot: int, patience_s: float) -> Seal | None:
        """A mate is asked for the messages too, since even a window whose own time is not sought may have late ones."""
        question = CanRead(Window(self._lane, slot), with_messages=True)
        if question.window in self._lost:
            return None
        return await self._reader.patience.unless_lost(question, patience_s, partial(self._read, slot))

    async def _read(self, slot: int) -> Seal:
        reader, reading, is_draft = self._reader, self._reading, slot == self._drafted
        if is_draft:
            await reader.calendar.until_closed(self._scope.read_through)
        async with self._room:
            drafts = [await reader.drafted(Window(self._lane, slot))] if is_draft else []
            seal = drafts[0].seal if drafts else await reader.sealer.settled(Window(self._lane, slot))
            is_needed = slot < self._own.stop or is_needed_later(seal, self._stretches)
            aliases = await reader.aliases.of(seal) if is_needed else []
            await self._take_messages(seal)
            reading.aliases += aliases * (slot >= self._own.start)
            reading.drafts += drafts
            return seal

    async def _take_messages(self, seal: Seal) -> None:
        """Late records are only located, since those of the same time are loaded together at the end."""
        settings = self._reader.calendar.settings
        sources = dict.fromkeys(source for each in self._stretches for source in sources_in(seal, each, settings))
        late = [source for source in sources if source.is_late]
        for source in late:
            await source.locate(self._reader.objects)
        for source in sources:
            if not source.is_late:
                await self._take(source)
        self._late_sources += late
        self._reading.is_unmeasured |= bool(sources) and seal.slot * settings.window_s >= self._scope.measured_to

    async def _take(self, source: Source) -> None:
        if source.overlaps(self._own):
            self._reading.parts.append(await self._load(source))
        else:
            self._reading.nearby.append(await self._load_nearby(source))


def _covered(calendar: Calendar, window: Window, seal: Seal | None) -> CoveredWindow:
    lane, start = window.lane, window.slot * calendar.settings.window_s
    if seal is None:
        return CoveredWindow(lane, start, "missing", calendar.placement(window.slot).owners(window)[0], [], 0, None)
    was_down = not seal.records and calendar.page.was_down_in(window.slot)
    holders = sorted(seal.holders)
    return CoveredWindow(lane, start, "down" if was_down else "sealed", seal.owner, holders, seal.records, seal.digest)
