"""Searches one lane, on a node of its crew.

Segments say which objects to scan, and the scan gives the keys of the records that match. All the records under those
keys are then read, also from the objects around, and are counted a stretch of time at once.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from shoal.identity.copies import among
from shoal.identity.name_table import NameTable
from shoal.identity.twins import TwinLinks, far_spans
from shoal.native import blobs
from shoal.records.caps import QUARTER_S
from shoal.records.record import encode
from shoal.records.reported import ReportedAlias
from shoal.refresh.work.checkpoints import lanes_with_names_of
from shoal.refresh.work.reading import Reader, Reading
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretches import STRETCH_RECORDS, RangeSurvey, stretches_of
from shoal.runtime.mapped import Mapped, MemoryFile
from shoal.runtime.tasks import few_at_a_time
from shoal.search.counting import RangeNames, TallyAsked, tally_of
from shoal.search.coverage import LaneWindows, SlotRun
from shoal.search.scanning import ObjectHits, Sought, hits_in, records_under
from shoal.search.shared_keys import named_keys
from shoal.search.steps import SearchSteps
from shoal.search.tally import MatchTally
from shoal.windows.rows import by_slot
from shoal.windows.seal.contents import digest_of, stored
from shoal.windows.seal.sources import Source, StoredObject
from shoal.windows.segments.searching import SegmentSearch
from shoal.windows.segments.terms import Numbers
from shoal.windows.settings import Window

T = TypeVar("T")

STEP_RECORDS = 400_000  # in the objects that are read at once, which is an hour of a full lane
USUAL_RECORD_BYTES = 256


class SearchPlan(msgspec.Struct, frozen=True, array_like=True):
    """What every lane is asked. A search for some people has all their `aliases`, and contested names' `speeches`."""

    id: int
    scope: Scope
    links: TwinLinks
    runs: list[SlotRun]
    erasure_step: int
    sought: Sought
    asked: TallyAsked
    aliases: list[ReportedAlias] | None = None
    speeches: list[tuple[str, float]] = []


class SourceHits(NamedTuple):
    source: Source
    found: ObjectHits

    def under(self, keys: Numbers) -> "SourceHits":
        own, names, nbytes = self.found
        rows = among(own, keys)
        return self._replace(found=ObjectHits(own[rows], names[rows], nbytes * len(rows) // len(own)))


class LaneSearch:
    def __init__(
        self,
        plan: SearchPlan,
        lane: int,
        windows: LaneWindows,
        reader: Reader,
        segments: SegmentSearch,
        steps: SearchSteps,
    ) -> None:
        self._plan, self._lane, self._windows, self._reader = plan, lane, windows, reader
        self._segments, self._steps, self._settings = segments, steps, reader.calendar.settings
        self._hits, self._open, self._in_open = list[SourceHits](), list[Source](), dict[str, bytes]()
        self._names = RangeNames(NameTable(plan.aliases or ()), plan.scope, self._settings, plan.speeches)

    async def find(self, take_room: Callable[[int], None]) -> Numbers:
        """Scans for the matches, and returns their `named_keys`. `take_room` is told of each few, and may raise."""
        sought, windows = self._plan.sought, self._windows
        await windows.find()
        if sought.names and self._lane not in self._settings.names_by_lane(sought.names, windows.slots.start):
            return np.empty(0, np.uint64)
        await self._reader.add_open(late := Reading[None, None](), self._lane, self._plan.scope)
        if terms := sought.terms():
            among_them = windows.slots, [windows.slots], windows.missing, terms[1:]
            sources = await self._segments.sources_with(self._lane, terms[0], *among_them)
        else:
            sources = await windows.sources(windows.stretches)

        def keep(some: list[Source], found: list[ObjectHits]) -> None:
            take_room(sum(len(each.keys) for each in found))
            self._hits += (each for each in map(SourceHits, some, found) if len(each.found.keys))

        self._open += self._open_sources(late)
        await self._read(_within([*sources, *self._open], windows.stretches), partial(hits_in, sought), keep)
        if not self._hits:
            return np.empty(0, np.uint64)
        if self._plan.aliases is None:
            self._names.table = NameTable.joined([await self._own_aliases(), NameTable(late.aliases)])
        has_grown, found = len(self._settings.lanes_between(windows.slots.start)) > 1, [e.found for e in self._hits]
        work = partial(named_keys, found, None if has_grown else self._names)
        return await self._steps.run_in_turn(work, sum(len(each.keys) for each in found))

    def _open_sources(self, late: Reading[None, None]) -> Iterator[Source]:
        """The late records that wait in open windows, as if each slot's were an object."""
        settings = self._settings
        self._windows.missing.update(settings.slot(each.start) for each in late.windows if each.state == "missing")
        records = b"".join(part for each in late.late for part in (*map(encode, each.stamps), each.blob))
        for slot, blob in by_slot(records, settings.window_s).items() if records else ():
            sealed = stored(Window(self._lane, -slot), blobs.ordered(blob), is_kept=False)
            self._in_open[digest := digest_of(sealed)] = sealed
            yield Source(self._lane, slot, slot, slot, blobs.count([blob]), (StoredObject(digest, ()),))

    async def _own_aliases(self) -> NameTable:
        """Where the lanes have grown, some of its names' are in other lanes."""
        settings, windows, tables = self._settings, self._windows, list[NameTable]()
        slots = range(settings.first_alias_slot(self._plan.scope.since), windows.slots.stop)
        cuts = {settings.lanes_in(each.source.slot): each.source.slot for each in self._hits}.values()
        for lane in {
            lane for slot in (*cuts, slots[-1]) for lane in lanes_with_names_of(self._lane, slot, slots, settings)
        }:
            table, gaps = await self._reader.aliases.unless_lost(
                lane, slots, windows.missing if lane == self._lane else ()
            )
            windows.missing.update(settings.slot(gap.start) for gap in gaps if lane == self._lane)
            tables.append(table)
        return NameTable.joined(tables)

    async def tally(self) -> MatchTally:
        return await self._count(self._hits, lambda _: None)

    async def recount(self, keys: Numbers) -> tuple[bytes, MatchTally]:
        """The records under these keys, and their part of the tally. For that, it reads the same objects again."""
        hits = await asyncio.to_thread(lambda: [each.under(keys) for each in self._hits])
        records = set[bytes]()  # stretches overlap
        tally = await self._count(hits, lambda parts: records.update(blobs.split(_joined(parts))))
        return b"".join(records), tally

    async def _count(self, hits: list[SourceHits], on_read: Callable[[list[Mapped[bytes]]], None]) -> MatchTally:
        asked, whole = self._plan.asked, MatchTally()
        for stretch in self._stretches():
            sought = stretch.stretches(self._settings)
            own = [each for each in hits if any(map(each.source.overlaps, sought))]
            if any(len(each.found.keys) for each in own):
                on_read(parts := await self._with_copies(own, sought, file := MemoryFile()))
                work = partial(_added, whole, parts, asked, stretch, self._names)
                whole = await self._steps.run_in_turn(work, len(whole.speakers) + file.nbytes // USUAL_RECORD_BYTES)
        return whole

    def _stretches(self) -> list[Scope]:
        weights, scope = Counter[int](), self._plan.scope
        for source, found in self._hits:
            weight = max(len(found.keys), found.nbytes // USUAL_RECORD_BYTES)
            weights[source.last * self._settings.window_s // QUARTER_S] += weight
        if weights.total() <= STRETCH_RECORDS:
            return [scope]
        return stretches_of(scope, RangeSurvey(weights), self._plan.links, self._settings)

    async def _with_copies(self, hits: list[SourceHits], sought: list[range], file: MemoryFile) -> list[Mapped[bytes]]:
        """Every record under the keys of these hits. Without phrases, a copy is itself a hit."""
        keys, parts = np.concatenate([each.found.keys for each in hits]), list[Mapped[bytes]]()
        sources = [each.source for each in hits]
        if self._plan.sought.phrases:
            sources += _within([*await self._windows.sources(self._around(sources)), *self._open], sought)
        await self._read(sources, partial(_written, file, keys), lambda _, part: parts.append(part))
        return parts

    def _around(self, sources: list[Source]) -> list[range]:
        """The slots in which the counting rules look for copies of these objects' messages."""
        settings, plan, spans = self._settings, self._plan, list[tuple[int, int]]()
        slots = sorted({slot for each in sources for slot in range(each.first, each.last + 1)})
        for _, numbered in groupby(enumerate(slots), lambda each: each[1] - each[0]):
            run = [slot * settings.window_s for _, slot in numbered]
            start, end, horizon_s = run[0], run[-1] + settings.window_s, settings.longest_horizon_s
            spans.append((start - horizon_s, end + horizon_s))
            spans += far_spans(start, end, plan.links, plan.scope.clocks, horizon_s)
        return [settings.slots(*span) for span in spans]

    async def _read(
        self, sources: list[Source], scan: Callable[[Iterable[bytes]], T], keep: Callable[[list[Source], T], None]
    ) -> None:
        """Each object once, a step's worth at a time. The window of one that no node can give is missing."""

        async def read(some: list[Source]) -> None:
            found, (first,) = dict(self._in_open), some[0].objects
            sealed = [digest for each in some if (digest := each.objects[0].digest) not in found]
            async with self._steps.turn(_records(some)):
                async for more in self._reader.objects.fetch_many(sealed, first.holders, self._lane):
                    found |= more
                self._windows.missing.update(each.slot for each in some if each.objects[0].digest not in found)
                some = [each for each in some if each.objects[0].digest in found]
                objects = [found[each.objects[0].digest] for each in some]
                keep(some, await self._steps.run(partial(scan, objects), _records(some)))

        await few_at_a_time(read, _in_steps(sources), self._steps.cores)


def _within(sources: list[Source], spans: Sequence[range]) -> list[Source]:
    return [each for each in sources if any(map(each.overlaps, spans))]


def _records(sources: list[Source]) -> int:
    """An object that does not say how many it has may be large."""
    return sum(each.records or STEP_RECORDS for each in sources)


def _in_steps(sources: list[Source]) -> Iterator[list[Source]]:
    """The objects of a step have the same holders."""

    def holders(source: Source) -> list[str]:
        return sorted(source.objects[0].holders)

    once = {each.objects[0].digest: each for each in sources}
    for _, alike in groupby(sorted(once.values(), key=lambda each: (holders(each), each.first)), holders):
        step, records = list[Source](), 0
        for source in alike:
            if records >= STEP_RECORDS:
                yield step
                step, records = [], 0
            step.append(source)
            records += _records([source])
        yield step


def _written(file: MemoryFile, keys: Numbers, objects: Iterable[bytes]) -> Mapped[bytes]:
    return file.add(records_under(keys, objects))


def _joined(parts: list[Mapped[bytes]]) -> bytes:
    return b"".join(part.read()[:] for part in parts)


def _added(
    so_far: MatchTally, parts: list[Mapped[bytes]], asked: TallyAsked, stretch: Scope, names: RangeNames
) -> MatchTally:
    return MatchTally.merged([so_far, tally_of(_joined(parts), asked, stretch, names)], asked.pages)
