"""Which segments a lane should have. That follows from its seals and the kept slots, so nothing need record it."""

import asyncio
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

from shoal.runtime.tasks import or_none
from shoal.windows.calendar import Calendar, Page
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.derived import DerivedName, key_of
from shoal.windows.seal.folding import FOLDED_SLOTS
from shoal.windows.seal.manifests import Manifest
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.segments.postings import MOST_OBJECTS
from shoal.windows.store.lost import without_lost

SEGMENT = "segment2"  # its version also stands for the rules of keywords, hosts and folding
RUN_SLOTS = FOLDED_SLOTS[-1]  # so that a run's retained windows are all in one manifest, or all in none
MOST_RECORDS = 1_000_000  # in a segment of several objects, which takes about 150 MB to merge
BUCKET_RECORDS = 2048


class Indexed(NamedTuple):
    """An object of messages. It expires with the slot `last`."""

    seal: Seal
    digest: str
    last: int
    records: int


class Segment(NamedTuple):
    """Its name has the `first` slot with which any of its objects expires, and the `last` of their windows."""

    name: DerivedName
    buckets: int


def run_of(slot: int) -> range:
    return range(first := slot - slot % RUN_SLOTS, first + RUN_SLOTS)


def segments_of(seals: Iterable[Seal], kept: KeptSlots, unfinished: Iterable[int] = ()) -> dict[Segment, list[Indexed]]:
    """Of whole runs' seals, in order. Windows are merged, but not in the runs that have an `unfinished` slot."""
    apart = set(map(run_of, unfinished))
    groups = groupby(seals, lambda seal: seal.slot if (run := run_of(seal.slot)) in apart else run)
    retained = ([each for seal in some for each in _objects(seal, kept)] for _, some in groups)
    return {_segment(batch): batch for objects in retained for batch in _batches(objects)}


def _objects(seal: Seal, kept: KeptSlots) -> Iterator[Indexed]:
    if (seal := without_lost(seal)).own_records and kept.has_any(seal.main_from, seal.slot):
        yield Indexed(seal, seal.digest, seal.slot, seal.own_records)
    for part in dict.fromkeys(each for each in seal.parts if kept.has_any(each.first, each.last)):
        yield Indexed(seal, part.digest, part.last, part.records)


def _batches(objects: list[Indexed]) -> Iterator[list[Indexed]]:
    """Those that expire soonest come last, so that expiry changes only the last batch."""
    batch, records = list[Indexed](), 0
    for each in sorted(objects, key=lambda each: -each.last):
        if batch and (len(batch) == MOST_OBJECTS or records + each.records > MOST_RECORDS):
            yield batch
            batch, records = [], 0
        batch.append(each)
        records += each.records
    if batch:
        yield batch


def _segment(batch: Sequence[Indexed]) -> Segment:
    slots = batch[-1].last, max(each.seal.slot for each in batch)
    name = DerivedName(SEGMENT, batch[0].seal.lane, *slots, key_of(f"{each.digest}:{each.records}" for each in batch))
    return Segment(name, 1 + sum(each.records for each in batch) // BUCKET_RECORDS)


class SegmentPlans:
    """It remembers each manifest's segments, so that a manifest is opened only for the objects of one of them."""

    def __init__(self, calendar: Calendar, seals: Seals) -> None:
        self._calendar, self._seals = calendar, seals
        self._folded: dict[tuple[int, int], tuple[object, list[Segment]]] = {}  # by lane and first slot

    async def of_manifest(self, manifest: Manifest, kept: KeptSlots) -> list[Segment]:
        floor = min(max(kept.floor, manifest.oldest), manifest.stop)
        place, version = (manifest.lane, manifest.first), (manifest.digest, floor, kept.held)
        if place not in self._folded or self._folded[place][0] != version:
            await asyncio.sleep(0)  # it may be at hand, and a month of them would hold the loop up
            self._folded[place] = version, list(segments_of(await self._seals.unfold(manifest), kept))
        return self._folded[place][1]

    async def of_lane(self, lane: int) -> set[DerivedName]:
        """Less those of any manifest that cannot be read."""
        page = self._calendar.page
        history = await self._seals.history(lane, range(run_of(page.kept.oldest).start, page.closed + 1))
        segments = list(segments_of(history.seals, page.kept, unfinished(history.unsealed, page)))
        for manifest in history.manifests:
            segments += await or_none(self.of_manifest(manifest, page.kept)) or ()
        listed = {each.first for each in history.manifests}
        self._folded = {at: kept for at, kept in self._folded.items() if at[0] != lane or at[1] in listed}
        return {each.name for each in segments}

    async def of_run(self, lane: int, run: range) -> dict[Segment, list[Indexed]]:
        page = self._calendar.page
        history = await self._seals.history(lane, range(run.start, min(run.stop, page.closed + 1)))
        folded = [seal for each in history.manifests for seal in await self._seals.unfold(each) if seal.slot in run]
        return segments_of([*folded, *history.seals], page.kept, unfinished(history.unsealed, page))

    def forget_all_but(self, lanes: Sequence[int]) -> None:
        self._folded = {at: kept for at, kept in self._folded.items() if at[0] in lanes}


def unfinished(unsealed: list[int], page: Page) -> list[int]:
    return [*unsealed, page.closed + 1]
