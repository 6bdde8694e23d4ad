"""What a node reads for its seat in a query. The seat's processes ask for it a stretch at a time, and unpack it."""

import asyncio
from collections.abc import AsyncIterator, Callable, Hashable
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from shoal.identity.name_table import NameTable
from shoal.identity.people import unnamed_aliases
from shoal.records.caps import QUARTER_S
from shoal.records.record import stable_hash
from shoal.refresh.progress import QueryProgress
from shoal.refresh.work.checkpoints import lanes_with_names_of
from shoal.refresh.work.handover import Seating, SeatReading
from shoal.refresh.work.lane_slots import is_needed_later
from shoal.refresh.work.plan import Plan
from shoal.refresh.work.prepared import Prepared
from shoal.refresh.work.reading import Reader, Reading
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretches import RangeSurvey, quarters_of
from shoal.refresh.work.tables import MOST_QUERY_RECORDS, Tables
from shoal.runtime.children import open_file_limit
from shoal.runtime.tasks import or_none, together
from shoal.windows.seal.open_windows import OpenSlots
from shoal.windows.seal.seals import Seal
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.settings import Window


class AskSurvey(NamedTuple):
    """For the seat's `RangeSurvey`, and a `Reading` of all the aliases and the open windows."""


class AskStretch(NamedTuple):
    """For a `StretchRead`. The process still has the sources whose keys are `held`. `lost` is the survey's."""

    scope: Scope
    held: frozenset[Hashable]
    wants_all: bool
    progress: QueryProgress | None
    lost: frozenset[Window]


class Fetched(NamedTuple):
    """A source as it is stored, or as the table that the node has ready, or None if the process holds it."""

    source: Source
    content: bytes | Prepared | None


class StretchRead(NamedTuple):
    reading: Reading[Fetched, Fetched]
    unnamed_aliases: int


class QueryReading:
    def __init__(
        self, reader: Reader, tables: Tables, plan: Plan, lanes: list[int], tell: Callable[[QueryProgress], None]
    ) -> None:
        self._reader, self._tables, self._plan, self._lanes, self._tell = reader, tables, plan, lanes, tell
        self._seating, self._lost = Seating(plan, reader.calendar.settings), set[Window]()
        self._mapped = list[Prepared]()  # their files must stay open until the processes have mapped them
        self._opened = list[SeatReading]()  # and their checkpoints until the end

    async def answer(self, ask: AskSurvey | AskStretch) -> object:
        if isinstance(ask, AskStretch):
            return await self._stretch(ask)
        surveys = await together(map(self._survey, self._lanes))
        self._opened += await together(map(self._shared, self._lanes))
        survey = RangeSurvey.merged([each for each, _ in surveys])
        files = sum(count for _, count in surveys)  # if all were open at once
        is_large = sum(survey.records.values()) > MOST_QUERY_RECORDS or files > open_file_limit() // 4
        return replace(survey, is_large=is_large, lost=frozenset(self._lost)), self._opened

    async def _survey(self, lane: int) -> tuple[RangeSurvey, int]:
        """With the number of the range's large objects."""
        scope, settings = self._plan.job.scope, self._reader.calendar.settings
        own, sought, window_s = settings.slots(scope.start, scope.end), scope.stretches(settings), settings.window_s
        survey, large = RangeSurvey(), 0
        async for slot, seal in self._seals(lane, sought):
            sources = {source for slots in sought for source in sources_in(seal, slots, settings)} if seal else ()
            is_in_time = slot < max(slots.stop for slots in sought)
            aliases = seal and (seal.aliases if is_in_time or seal.late_alias is not None else None)
            survey.inputs += stable_hash(f"{lane} {slot} {aliases} {sorted(str(each.key) for each in sources)}")
            for source in sources:
                if slot * window_s >= scope.measured_to:
                    survey.unmeasured.update(quarters_of(source.first * window_s, (source.last + 1) * window_s))
                if source.overlaps(own):
                    quarter = max(source.first * window_s, scope.start) // QUARTER_S
                    survey.records[quarter] = survey.records.get(quarter, 0) + source.records
                    large += not source.is_small
        return survey, large

    async def _seals(self, lane: int, sought: list[range]) -> AsyncIterator[tuple[int, Seal | None]]:
        """Of each window that the range may need, or None for one that cannot be had."""
        reader, settings = self._reader, self._reader.calendar.settings
        slots = range(min(each.start for each in sought), settings.slot(self._plan.job.read_through))
        manifests, seals, unsealed = await reader.seals.history(lane, slots)
        settled = await together(or_none(reader.sealer.settled(Window(lane, slot))) for slot in unsealed)
        for slot, seal in chain(zip(unsealed, settled, strict=True), ((each.slot, each) for each in seals)):
            if seal is None or is_needed_later(seal, sought):
                yield slot, seal
        for manifest in manifests:
            if any(manifest.first < each.stop or manifest.has_late_for(each) for each in sought):
                await asyncio.sleep(0)
                if (unfolded := await or_none(reader.seals.unfold(manifest))) is None:
                    yield manifest.first, None
                for seal in unfolded or ():
                    if seal.slot in slots and is_needed_later(seal, sought):
                        yield seal.slot, seal

    async def _shared(self, lane: int) -> SeatReading:
        """A window of the range whose aliases are lost is no gap. It is lost to every stretch, and so missing."""
        scope, settings = self._plan.job.scope, self._reader.calendar.settings
        await self._reader.add_open(reading := SeatReading(), lane, scope)
        slots = range(settings.first_alias_slot(scope.since), settings.slot(scope.read_through))
        covered = settings.slots(scope.start, scope.read_through)
        for its_lane, its_slots in lanes_with_names_of(lane, settings.slot(scope.end - 1), slots, settings).items():
            unread = [each.slot for each in scope.gaps if each.lane == its_lane]
            table, gaps = await self._reader.aliases.unless_lost(its_lane, its_slots, unread, covered)
            reading.history = NameTable.joined([reading.history, table])
            for gap in gaps:
                if (slot := settings.slot(gap.start)) in covered:
                    self._lost.add(Window(gap.lane, slot))
                else:
                    reading.alias_gaps.append(gap)
        return reading

    async def _stored(self, source: Source) -> bytes:
        return await source.fetch(self._reader.objects)

    async def _stretch(self, ask: AskStretch) -> StretchRead:
        async def fetch(source: Source) -> Fetched:
            if source.key in ask.held:
                return Fetched(source, None)
            ready = ask.wants_all and not self._seating.is_dealt(source) and self._tables.if_ready(source)
            if ready and ready.suits(self._plan.cores):
                self._mapped.append(ready)
                return Fetched(source, ready)
            return Fetched(source, await self._stored(source))

        if ask.progress:
            self._tell(ask.progress)
        self._mapped.clear()
        self._lost |= ask.lost
        scope, whole = replace(ask.scope, open=OpenSlots()), Reading[Fetched, Fetched]()
        lanes = (self._reader.lane(n, scope, fetch, fetch, with_history=False, lost=self._lost) for n in self._lanes)
        for each in await together(lanes):
            whole.parts += each.parts
            whole.nearby += each.nearby
            whole.windows += each.windows
            whole.alias_gaps += each.alias_gaps
            whole.aliases += each.aliases
        missing = ((each.lane, each.start) for each in whole.windows if each.state == "missing")
        for lane, start in chain(missing, ((gap.lane, gap.start) for gap in whole.alias_gaps)):
            self._lost.add(Window(lane, self._reader.calendar.settings.slot(start)))
        unnamed, whole.aliases = unnamed_aliases(whole.aliases, scope.start, scope.end), []
        return StretchRead(whole, unnamed)
