"""Searches one lane, on a node of its crew.

Segments say which objects to scan, and the scan gives the keys of the records that match. All the records under those
keys are then read, also from the objects around whose segments have them, and are counted a stretch of time at once.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
import zstandard

from shoal.identity.name_table import NameTable
from shoal.identity.twins import TwinLinks, far_spans
from shoal.native import blobs
from shoal.records.caps import QUARTER_S
from shoal.records.record import encode, stable_hash
from shoal.records.reported import ReportedAlias
from shoal.refresh.work.checkpoints import lanes_with_names_of
from shoal.refresh.work.reading import Reader, Reading
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretches import STRETCH_RECORDS, RangeSurvey, quarters_of, stretches_of
from shoal.runtime.mapped import Mapped, MemoryFile
from shoal.runtime.memory import memory_limit
from shoal.runtime.tasks import few_at_a_time
from shoal.search.clocks import Unmeasured
from shoal.search.counting import RangeNames, TallyAsked, tally_of
from shoal.search.coverage import LaneWindows, SlotRun
from shoal.search.disputes import RECORD_TIMES, RecordTimes, aliased_unless_disputed, are_disputed, times_in
from shoal.search.scanning import Extract, ObjectHits, Sought, WantedKeys, hits_in, hits_under, records_under
from shoal.search.shared_keys import named_keys
from shoal.search.steps import SearchSteps
from shoal.search.tally import MatchTally
from shoal.windows.rows import by_slot
from shoal.windows.seal.contents import Opened, digest_of, stored
from shoal.windows.seal.sources import Source, StoredObject
from shoal.windows.segments.planning import RUN_SLOTS, run_of
from shoal.windows.segments.searching import SegmentSearch
from shoal.windows.segments.terms import Numbers, Terms
from shoal.windows.settings import Window

T = TypeVar("T")
_UnderKeys = Callable[[WantedKeys, Iterable[Opened]], T]

STEP_RECORDS = 400_000  # in the objects that are read at once, which is an hour of a full lane
USUAL_RECORD_BYTES = 256
STEP_BYTES = min(memory_limit() // 32, 256 << 20)  # of records that are read or counted at once
USUAL_COMPRESSION = 4
KEYS_FOR_A_RECORD = 100  # of an extract, which are checked in the time that one record takes
MOST_LOOKED_UP = 2048  # keys in one run's segments. With more, too many of its objects would match by chance


class SearchPlan(msgspec.Struct, frozen=True, array_like=True):
    """What every lane is asked. A search for some people has all their `aliases`, and contested names' `speeches`.

    No refresh has measured the clocks in the windows from `scope.measured_to` on.
    """

    id: int
    scope: Scope
    links: TwinLinks
    runs: list[SlotRun]
    erasure_step: int
    sought: Sought
    asked: TallyAsked
    aliases: list[ReportedAlias] | None = None
    speeches: list[tuple[str, float]] = []


class KeysAt(NamedTuple):
    """The keys of some matches, whose times are in the slots from `first` to `last`."""

    first: int
    last: int
    keys: bytes

    @classmethod
    def merged(cls, parts: Iterable["KeysAt"]) -> list["KeysAt"]:
        alike = groupby(sorted(parts), lambda each: each[:2])
        return [cls(first, last, b"".join(each.keys for each in some)) for (first, last), some in alike]

    def share(self, number: int, shares: int) -> "KeysAt":
        keys = np.frombuffer(self.keys, np.uint64)
        return self._replace(keys=keys[keys % np.uint64(shares) == number].tobytes())


class SourceHits(NamedTuple):
    source: Source
    found: ObjectHits

    @property
    def keys(self) -> KeysAt:
        return KeysAt(self.source.first, self.source.last, self.found.keys.tobytes())

    def under(self, wanted: WantedKeys) -> "SourceHits":
        own, names, nbytes, _ = self.found
        rows = np.flatnonzero(wanted.has(own))
        return self._replace(found=ObjectHits(own[rows], names[rows], nbytes * len(rows) // len(own)))


class LaneSearch:
    """The lane `may_share` a person with another if it has any alias, or the lanes have grown."""

    def __init__(
        self,
        plan: SearchPlan,
        lane: int,
        windows: LaneWindows,
        reader: Reader,
        segments: SegmentSearch,
        steps: SearchSteps,
    ) -> None:
        self._plan, self.lane, self._windows, self._reader = plan, lane, windows, reader
        self._segments, self._steps, self._settings = segments, steps, reader.calendar.settings
        self._hits, self._open, self._in_open = list[SourceHits](), list[Source](), dict[str, bytes]()
        self._names = RangeNames(NameTable(plan.aliases or ()), plan.scope, self._settings, plan.speeches)
        self._late_aliases = NameTable()
        self._aliases: NameTable | None = None
        self._copies, self.may_share, self.unmeasured = list[SourceHits](), False, Unmeasured()
        self._extracts, self._times = dict[Source, Mapped[Extract]](), list[RecordTimes]()

    @property
    def keys(self) -> list[KeysAt]:
        return [each.keys for each in self._hits]

    async def find(self, take_room: Callable[[int], None]) -> Numbers:
        """Scans for the matches, and returns their `named_keys`. `take_room` is told of each few, and may raise."""
        sought, windows = self._plan.sought, self._windows
        await windows.find()
        await self._reader.add_open(late := Reading[None, None](), self.lane, self._plan.scope)
        self._open += self._open_sources(late)
        self.unmeasured, self._late_aliases = await self._unmeasured(late), NameTable(late.aliases)
        if self._lacks_the_names():
            return np.empty(0, np.uint64)
        if terms := sought.terms():
            among_them = windows.slots, [windows.slots], windows.missing, terms[1:]
            sources = await self._segments.sources_with(self.lane, terms[0], *among_them)
        else:
            sources = await windows.sources(windows.stretches)

        def keep(some: list[Source], found: list[ObjectHits]) -> None:
            take_room(sum(len(each.keys) for each in found))
            self._hits += (hits := [each for each in map(SourceHits, some, found) if len(each.found.keys)])
            self._extracts.update((source, own.extract) for source, own in hits if own.extract)

        def scan(some: list[Source]) -> Callable[[Iterable[bytes]], list[ObjectHits]]:
            return partial(hits_in, sought, file=self._steps.file_for_extracts(_records(some)))

        await self._read(_within([*sources, *self._open], windows.stretches), scan, keep)
        if self._plan.aliases is None and (self._hits or sought.phrases):
            self._names = await self._own_names()
        self.may_share = self._has_grown() or self._names.has_any
        return await self._named(self._hits)

    async def find_copies(self, matches: list[KeysAt]) -> tuple[bytes, list[Window]]:
        """The `named_keys` of all its records under the keys of any lanes' matches, and the windows that it misses."""

        def keep(some: list[Source], found: list[ObjectHits]) -> None:
            copies.extend(each for each in map(SourceHits, some, found) if len(each.found.keys))

        copies = list[SourceHits]()
        if not self._lacks_the_names():
            await self._read_under(_all_of(matches), await self._holding(matches, self._hits), hits_under, keep)
        self._copies += await asyncio.to_thread(_but_for, self._hits, copies)
        return (await self._named(copies)).tobytes(), self._windows.lacked

    async def aliased_times(self, slots: list[range], kept: dict[str, RecordTimes], most_bytes: int) -> bytes | None:
        """As `aliased_unless_disputed`, or None if these slots have too many records.

        The times of their objects replace those that were `kept`, so that the next search reads only new ones.
        """
        sources = [*await self._windows.sources(slots), *_within(self._open, slots)]
        if _records(sources) * RECORD_TIMES.itemsize > most_bytes:
            return None
        times = {digest: kept[digest] for each in sources if (digest := each.objects[0].digest) in kept}

        def keep(some: list[Source], found: list[RecordTimes]) -> None:
            times.update(zip((each.objects[0].digest for each in some), found, strict=True))

        await self._read([each for each in sources if each.objects[0].digest not in times], lambda _: times_in, keep)
        kept.clear()
        kept.update(times)
        self._times, names = list(times.values()), await self._own_names()
        work = partial(aliased_unless_disputed, self._times, None if self._has_grown() else names)
        return None if self._windows.lacked else await self._steps.run_in_turn(work, self._times_as_records())

    async def disputes(self, aliased: bytes) -> bool:
        records = self._times_as_records() + len(aliased) // RECORD_TIMES.itemsize // KEYS_FOR_A_RECORD
        return await self._steps.run_in_turn(partial(are_disputed, self._times, aliased), records)

    def _times_as_records(self) -> int:
        return sum(map(len, self._times)) // KEYS_FOR_A_RECORD

    async def _own_names(self) -> RangeNames:
        if self._aliases is None:
            self._aliases = NameTable.joined([await self._own_aliases(), self._late_aliases])
        return RangeNames(self._aliases, self._plan.scope, self._settings, self._plan.speeches)

    async def _unmeasured(self, late: Reading[None, None]) -> Unmeasured:
        window_s, windows = self._settings.window_s, self._windows
        sources = [*await windows.sources(windows.stretches, self._plan.scope.measured_to // window_s), *self._open]
        quarters = {at for each in sources for at in quarters_of(each.first * window_s, (each.last + 1) * window_s)}
        quarters.update(int(each.ts // QUARTER_S) for each in late.aliases)
        inputs = *(each.objects[0].digest for each in sources), *map(repr, late.aliases)
        return Unmeasured(quarters, sum(map(stable_hash, inputs)) % 2**64)

    def _lacks_the_names(self) -> bool:
        names = self._plan.sought.names
        return bool(names and self.lane not in self._settings.names_by_lane(names, self._windows.slots.start))

    def _has_grown(self) -> bool:
        return len(self._settings.lanes_between(self._windows.slots.start)) > 1

    async def _named(self, hits: list[SourceHits]) -> Numbers:
        if not (found := [each.found for each in hits]):
            return np.empty(0, np.uint64)
        work = partial(named_keys, found, None if self._has_grown() else self._names)
        return await self._steps.run_in_turn(work, sum(len(each.keys) for each in found))

    def _open_sources(self, late: Reading[None, None]) -> Iterator[Source]:
        """The late records that wait in open windows, as if each slot's were an object."""
        settings = self._settings
        self._windows.missing.update(settings.slot(each.start) for each in late.windows if each.state == "missing")
        records = b"".join(part for each in late.late for part in (*map(encode, each.stamps), each.blob))
        for slot, blob in by_slot(records, settings.window_s).items() if records else ():
            sealed = stored(Window(self.lane, -slot), blobs.ordered(blob), is_kept=False)
            self._in_open[digest := digest_of(sealed)] = sealed
            yield Source(self.lane, slot, slot, slot, blobs.count([blob]), (StoredObject(digest, ()),))

    async def _own_aliases(self) -> NameTable:
        """Where the lanes have grown, some of its names' are in other lanes."""
        settings, windows, tables = self._settings, self._windows, list[NameTable]()
        slots = range(settings.first_alias_slot(self._plan.scope.since), windows.slots.stop)
        cuts = {settings.lanes_in(each.source.slot): each.source.slot for each in self._hits}.values()
        for lane in {
            lane for slot in (*cuts, slots[-1]) for lane in lanes_with_names_of(self.lane, slot, slots, settings)
        }:
            table, gaps = await self._reader.aliases.unless_lost(
                lane, slots, windows.missing if lane == self.lane else ()
            )
            windows.lack(Window(lane, settings.slot(gap.start)) for gap in gaps)
            tables.append(table)
        return NameTable.joined(tables)

    async def tally(self) -> MatchTally:
        return await self._count(self._hits, lambda _: None)

    async def recount(self, keys: Numbers) -> tuple[bytes, MatchTally]:
        """The records under these keys, and their part of the tally. For that, it reads the same objects again."""
        hits, copies = await asyncio.to_thread(lambda: (_under(keys, self._hits), _under(keys, self._copies)))
        records = set[bytes]()  # stretches overlap
        tally = await self._count(hits, lambda parts: records.update(blobs.split(_joined(parts))))
        sources = [each.source for each in copies]
        await self._read_under(keys, sources, records_under, lambda _, blob: records.update(blobs.split(blob)))
        return b"".join(records), tally

    async def _count(self, hits: list[SourceHits], on_read: Callable[[list[Mapped[bytes]]], None]) -> MatchTally:
        asked, whole = self._plan.asked, MatchTally()
        for stretch in self._stretches():
            sought = stretch.stretches(self._settings)
            for own in _in_parts([each for each in hits if any(map(each.source.overlaps, sought))]):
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
            sources = _within(await self._holding([each.keys for each in hits], hits), sought)
        nbytes = sum(each.found.nbytes for each in hits)
        await self._read_under(keys, sources, partial(_written, file), lambda _, part: parts.append(part), nbytes)
        return parts

    async def _holding(self, matches: list[KeysAt], known: list[SourceHits]) -> list[Source]:
        """The objects that may have copies of these matches. Those of the `known` hits need no look-up."""
        by_run, spans = await asyncio.to_thread(self._around, matches)
        found, unknown = {each.source for each in known}, defaultdict[range, set[Source]](set)
        for source in set(_within(await self._windows.sources(spans), self._windows.stretches)) - found:
            unknown[run_of(source.slot)].add(source)
        for run, sources in unknown.items():
            times = {run for each in sources for run in _runs_in(range(each.first, each.last + 1))}
            if len(keys := _all_of(each for time in times for each in by_run[time])) <= MOST_LOOKED_UP:
                others = set(run).difference(each.slot for each in sources)
                having = self._segments.objects_with(self.lane, Terms(keys=keys), run, others)
                digests = {each.digest async for some in having for each in some}
                sources = {each for each in sources if each.objects[0].digest in digests}
            found |= sources
        return [*found, *_within(_within(self._open, spans), self._windows.stretches)]

    def _around(self, matches: list[KeysAt]) -> tuple[dict[range, list[KeysAt]], list[range]]:
        """Where the counting rules look for copies: the matches for each run of slots, and all of the slots."""
        plan, horizon_s, window_s = self._plan, self._settings.longest_horizon_s, self._settings.window_s
        by_run, spans = defaultdict[range, list[KeysAt]](list), list[range]()
        for each in matches:
            start, end = each.first * window_s, (each.last + 1) * window_s
            far = far_spans(start, end, plan.links, plan.scope.clocks, horizon_s)
            spans += (own := [self._settings.slots(*span) for span in ((start - horizon_s, end + horizon_s), *far)])
            for run in {run for slots in own for run in _runs_in(slots)}:
                by_run[run].append(each)
        return by_run, spans

    async def _read_under(
        self,
        keys: Numbers,
        sources: list[Source],
        scan: _UnderKeys[T],
        keep: Callable[[list[Source], T], None],
        nbytes: int = 0,
    ) -> None:
        """From the objects' extracts, as far as those have all the records under the keys, which take `nbytes`."""
        unread = set(sources)
        if extracts := {each: self._extracts[each] for each in unread & self._extracts.keys()}:
            work, records = partial(_in_extracts, keys, extracts, scan), _records(list(extracts)) // KEYS_FOR_A_RECORD
            done, found = await self._steps.run_in_turn(work, max(len(keys), nbytes // USUAL_RECORD_BYTES) + records)
            keep(done, found)
            unread.difference_update(done)
        await self._read(list(unread), lambda _: partial(_in_objects, keys, scan), keep)

    async def _read(
        self,
        sources: list[Source],
        scan_for: Callable[[list[Source]], Callable[[Iterable[bytes]], T]],
        keep: Callable[[list[Source], T], None],
    ) -> None:
        """Each object once, a step's worth at a time. The window of one that no node can give is missing."""

        async def read(some: list[Source]) -> None:
            unread, (first,) = {each.objects[0].digest: each for each in some}, some[0].objects
            found = {unread.pop(digest): self._in_open[digest] for digest in unread.keys() & self._in_open.keys()}
            async with self._steps.turn(_records(some)):
                async for more in self._reader.objects.fetch_many(list(unread), first.holders, self.lane):
                    found.update((unread.pop(digest), blob) for digest, blob in more.items())
                    if sum(map(_unpacked_bytes, found.values())) >= STEP_BYTES:
                        await scan(found)
                await scan(found)
            self._windows.missing.update(each.slot for each in unread.values())

        async def scan(found: dict[Source, bytes]) -> None:
            """Takes them out as it goes. A few records may be very long, so their bytes count too."""
            while found:
                step, nbytes = dict[Source, bytes](), 0
                while found and nbytes < STEP_BYTES:
                    source, blob = found.popitem()
                    step[source], nbytes = blob, nbytes + _unpacked_bytes(blob)
                records = max(_records(some := list(step)), nbytes // USUAL_RECORD_BYTES)
                keep(some, await self._steps.run(partial(scan_for(some), list(step.values())), records))

        await few_at_a_time(read, _in_steps(sources), self._steps.cores)


def _within(sources: list[Source], spans: Sequence[range]) -> list[Source]:
    return [each for each in sources if any(map(each.overlaps, spans))]


def _runs_in(slots: range) -> Iterator[range]:
    return map(run_of, range(run_of(slots.start).start, slots.stop, RUN_SLOTS))


def _all_of(matches: Iterable[KeysAt]) -> Numbers:
    return np.frombuffer(b"".join(each.keys for each in matches), np.uint64)


def _under(keys: Numbers, hits: list[SourceHits]) -> list[SourceHits]:
    wanted = WantedKeys(keys)
    return [some for each in hits if len((some := each.under(wanted)).found.keys)]


def _but_for(hits: list[SourceHits], copies: list[SourceHits]) -> list[SourceHits]:
    """The copies whose keys do not match in their own objects."""
    known = {source: found.keys for source, found in hits}
    unknown = ((each, np.setdiff1d(each.found.keys, known.get(each.source, each.found.keys[:0]))) for each in copies)
    return [each.under(WantedKeys(keys)) for each, keys in unknown if len(keys)]


def _in_parts(hits: list[SourceHits]) -> Iterator[list[SourceHits]]:
    """All the hits under a key are in one part."""
    parts = sum(each.found.nbytes for each in hits) // STEP_BYTES + 1
    if parts == 1:
        yield from filter(None, [hits])
        return
    keys = np.concatenate([each.found.keys for each in hits])
    for part in range(parts):
        if len(some := keys[keys % np.uint64(parts) == part]):
            yield _under(some, hits)


def _unpacked_bytes(stored: bytes) -> int:
    return max(zstandard.frame_content_size(stored), USUAL_COMPRESSION * len(stored))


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


def _in_extracts(keys: Numbers, extracts: dict[Source, Mapped[Extract]], scan: _UnderKeys[T]) -> tuple[list[Source], T]:
    """With the sources whose extracts would do."""
    wanted, done = WantedKeys(keys), list[Source]()

    def whole() -> Iterator[Opened]:
        for source, mapped in extracts.items():
            if not wanted.has((extract := mapped.read()).other_keys).any():
                done.append(source)
                yield extract.opened()

    return done, scan(wanted, whole())


def _in_objects(keys: Numbers, scan: _UnderKeys[T], objects: Iterable[bytes]) -> T:
    return scan(WantedKeys(keys), map(Opened.of, objects))


def _written(file: MemoryFile, wanted: WantedKeys, objects: Iterable[Opened]) -> Mapped[bytes]:
    return file.add(records_under(wanted, objects))


def _joined(parts: list[Mapped[bytes]]) -> bytes:
    return b"".join(part.read()[:] for part in parts)


def _added(
    so_far: MatchTally, parts: list[Mapped[bytes]], asked: TallyAsked, stretch: Scope, names: RangeNames
) -> MatchTally:
    return MatchTally.merged([so_far, tally_of(_joined(parts), asked, stretch, names)], asked.pages)
