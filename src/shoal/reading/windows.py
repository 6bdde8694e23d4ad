"""Which windows a read covers. Each lane finds its own, and sums them up in the runs of the short form."""

import asyncio
from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from functools import lru_cache, reduce
from itertools import accumulate, pairwise
from operator import xor
from typing import NamedTuple

import msgspec

from shoal.refresh.result import WindowRun
from shoal.refresh.work.scope import Scope, listed_in_full
from shoal.runtime.tasks import few_at_a_time, or_none
from shoal.windows.calendar import Page
from shoal.windows.keeper import Keeper
from shoal.windows.seal.manifests import Manifest
from shoal.windows.seal.seals import Seal, unopened_digest
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.settings import Settings, Window
from shoal.windows.store.lost import LOST

SEALED_AT_ONCE = 16
MOST_LISTED = 256  # windows whose objects a read remembers, since it asks for them several times
BLOCK_SLOTS = 256  # unopened ones, whose digest is worked out once


class SlotRun(NamedTuple):
    """Slots that have the same lanes, and in which the cluster either `was_down` or was not."""

    first: int
    stop: int
    was_down: bool


def runs_of(scope: Scope, page: Page) -> list[SlotRun]:
    settings = page.settings
    slots = listed_in_full(scope.start, scope.end, scope.read_through, settings)
    outages = page.outages_in(slots.start * settings.window_s, slots.stop * settings.window_s)
    times = *(each.before for each in settings.earlier_lanes), *(ts for it in outages for ts in (it.start, it.end))
    near = {settings.slot(ts) + step for ts in times for step in (0, 1)}

    def kind(slot: int) -> object:
        return settings.lanes_in(slot), page.was_down_in(slot)

    edges = sorted(slot for slot in near if slot in slots[1:] and kind(slot) != kind(slot - 1))
    return [SlotRun(*ends, page.was_down_in(ends[0])) for ends in pairwise([slots.start, *edges, slots.stop])]


class RunSum(NamedTuple):
    """Of some windows: their `records`, how many are `filled` with any, and the halves of their digests' xor."""

    records: int = 0
    filled: int = 0
    high: int = 0
    low: int = 0

    @classmethod
    def of(cls, seals: Sequence[Seal]) -> "RunSum":
        digest = reduce(xor, (int(each.digest, 16) for each in seals), 0)
        return cls(sum(each.records for each in seals), sum(each.records > 0 for each in seals), *divmod(digest, 2**64))

    def plus(self, other: "RunSum") -> "RunSum":
        counts = self.records + other.records, self.filled + other.filled
        return RunSum(*counts, self.high ^ other.high, self.low ^ other.low)


class Covered(msgspec.Struct, array_like=True):
    """Of some lanes: a sum for each run, and the windows that could not be read."""

    sums: list[RunSum]
    holders: set[str]
    missing: list[Window]

    @classmethod
    def merged(cls, parts: Sequence["Covered"], runs: int) -> "Covered":
        sums = [reduce(RunSum.plus, (part.sums[run] for part in parts), RunSum()) for run in range(runs)]
        missing = {each for it in parts for each in it.missing}
        return cls(sums, {name for it in parts for name in it.holders}, list(missing))

    def in_runs(self, runs: Sequence[SlotRun], settings: Settings) -> list[WindowRun]:
        window_s, shown = settings.window_s, list[WindowRun]()
        for (first, stop, was_down), (records, filled, high, low) in zip(runs, self.sums, strict=True):
            lanes = settings.lanes_in(first).number
            read = lanes * (stop - first) - sum(first <= each.slot < stop for each in set(self.missing))
            counts = (filled, read - filled) if was_down else (read, 0)
            shown.append(
                WindowRun(first * window_s, stop * window_s, lanes, *counts, records, f"{high:016x}{low:016x}")
            )
        return shown


def within(sources: Iterable[Source], spans: Sequence[range]) -> list[Source]:
    """Those that may have a record of these slots."""
    is_wanted = _overlapping(spans)
    return [each for each in sources if is_wanted(each.first, each.last + 1)]


def _overlapping(spans: Sequence[range]) -> Callable[[int, int], bool]:
    """Says whether the slots from one to before another meet any of the spans, however many those are."""
    ordered = sorted((each.start, each.stop) for each in spans if each)
    starts, reach = [start for start, _ in ordered], list(accumulate((stop for _, stop in ordered), max))
    return lambda first, stop: bool(before := bisect_left(starts, stop)) and reach[before - 1] > first


class LaneWindows:
    """A lane's closed windows that may hold records of a scope. The slots of those that cannot be read are `missing`.

    `known` has the sums of the lane's sound manifests by their digests, so that a read opens only those with a match.
    """

    def __init__(self, keeper: Keeper, lane: int, scope: Scope, known: dict[str, RunSum]) -> None:
        self._keeper, self._lane, self._known, settings = keeper, lane, known, keeper.calendar.settings
        self.stretches = scope.stretches(settings)
        self.slots = range(min(each.start for each in self.stretches), settings.slot(scope.read_through))
        self.missing, self._manifests, self._seals = set[int](), list[Manifest](), list[Seal]()
        self._of_other_lanes, self._sources = set[Window](), dict[Seal, list[Source]]()

    def lack(self, windows: Iterable[Window]) -> None:
        """Another lane's may have had this one's aliases before a growth. That lane may well have read it."""
        for each in windows:
            if each.lane == self._lane:
                self.missing.add(each.slot)
            else:
                self._of_other_lanes.add(each)

    @property
    def lacked(self) -> list[Window]:
        return [*(Window(self._lane, slot) for slot in self.missing), *self._of_other_lanes]

    async def find(self, awaits_seals: bool = True) -> None:
        history = await self._keeper.seals.history(self._lane, self.slots)
        self._seals = self._sound(history.seals)
        if not awaits_seals:
            self.missing.update(history.unsealed)
        elif history.unsealed:
            await few_at_a_time(self._settle, history.unsealed, SEALED_AT_ONCE)
        for digest in self._known.keys() - {each.digest for each in self._keeper.seals.manifests(self._lane)}:
            del self._known[digest]
        self._manifests = [each for each in history.manifests if any(map(each.may_hold, self.stretches))]
        for manifest in self._manifests:
            if manifest.digest not in self._known:
                await self._unfolded(manifest)

    async def _settle(self, slot: int) -> None:
        if seal := await or_none(self._keeper.sealer.settled(Window(self._lane, slot))):
            self._seals += self._sound([seal])
        else:
            self.missing.add(slot)

    async def _unfolded(self, manifest: Manifest) -> list[Seal]:
        await asyncio.sleep(0)  # it may be at hand, and a month of them would hold the loop up
        if (seals := await or_none(self._keeper.seals.unfold(manifest))) is None:
            opened = self._keeper.calendar.page.opened_in(manifest.first, manifest.stop)
            self.missing.update(slot for slot in opened if slot in self.slots)
            return []
        if manifest.digest not in self._known and not any(map(_has_lost, seals)):
            self._known[manifest.digest] = RunSum.of(seals)
        return seals if manifest.digest in self._known else self._sound(seals)

    def _sound(self, seals: Iterable[Seal]) -> list[Seal]:
        for seal in filter(_has_lost, seals):
            if any(seal.slot in each or seal.has_late_for(each) for each in self.stretches):
                self.missing.add(seal.slot)
        return [seal for seal in seals if seal.slot not in self.missing]

    async def sources(self, spans: Sequence[range], saved_from: int = 0) -> list[Source]:
        """One for each object that may have records of these slots, in the windows from the slot `saved_from` on."""
        seals, is_wanted = list(self._seals), _overlapping(spans)
        for manifest in (each for each in self._manifests if each.stop > saved_from):
            seals += await self._unfolded(manifest) if is_wanted(manifest.oldest, manifest.stop) else ()
        seals = [each for each in seals if saved_from <= each.slot < self.slots.stop and each.slot not in self.missing]
        seals = [each for each in seals if each.late or is_wanted(each.slot, each.slot + 1)]
        return [source for seal in seals for source in self._in(seal) if is_wanted(source.first, source.last + 1)]

    def _in(self, seal: Seal) -> list[Source]:
        if (found := self._sources.get(seal)) is None:
            found = sources_in(seal, self.slots, self._keeper.calendar.settings)
            if len(self._sources) < MOST_LISTED:
                self._sources[seal] = found
        return found

    async def covered(self, runs: Sequence[SlotRun]) -> Covered:
        sums = [await self._sum(range(run.first, run.stop)) for run in runs]
        holders = {name for each in self._seals for name in each.holders}.union(*(e.holders for e in self._manifests))
        return Covered(sums, holders, self.lacked)

    async def _sum(self, slots: range) -> RunSum:
        history = await self._keeper.seals.history(self._lane, slots)
        whole, seals = await self._of_unopened(slots), history.seals
        for each in history.manifests:
            is_whole = each.first in slots and each.stop <= slots.stop and not self.missing
            if is_whole and each.digest in self._known:
                whole = whole.plus(self._known[each.digest])
            else:
                seals += await self._unfolded(each)
        return whole.plus(RunSum.of([e for e in seals if e.slot in slots and e.slot not in self.missing]))

    async def _of_unopened(self, slots: range) -> RunSum:
        """Their windows have no entries, but have digests as in a query. All the slots must have the same lanes."""
        page, digest = self._keeper.calendar.page, 0
        opened = [slots.start - 1, *page.opened_in(slots.start, slots.stop), slots.stop]
        for before, stop in pairwise(opened) if self._lane in page.settings.lanes_in(slots.start).all else ():
            first = before + 1
            while first < stop:
                until = min(stop, first - first % BLOCK_SLOTS + BLOCK_SLOTS)
                digest, first = digest ^ _unopened_xor(self._lane, first, until), until
                await asyncio.sleep(0)
        return RunSum(0, 0, *divmod(digest, 2**64))


@lru_cache(1 << 14)
def _unopened_xor(lane: int, first: int, stop: int) -> int:
    return reduce(xor, (int(unopened_digest(Window(lane, slot)), 16) for slot in range(first, stop)))


def _has_lost(seal: Seal) -> bool:
    return LOST in (seal.digest, seal.aliases) or any(part.digest == LOST for part in seal.parts)
