"""Searches one lane.

The row index answers for the messages that nothing has touched since it was made. The rest are counted from their
records: those in the objects that it lacks, those whose keys such an object has too, and the page's.
"""

from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.identity.name_table import NameTable
from shoal.native import blobs
from shoal.reading.clocks import OpenSample
from shoal.reading.objects import Hits, Sought, WantedKeys
from shoal.reading.scan import USUAL_RECORD_BYTES, KeysAt, LaneScan, Snapshot, all_keys, keys_at
from shoal.reading.steps import COUNTED_RECORD
from shoal.reading.windows import SlotRun, within
from shoal.records.caps import QUARTER_S
from shoal.records.record import stable_hash
from shoal.records.reported import ReportedAlias
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.stretches import STRETCH_RECORDS, RangeSurvey, stretches_of
from shoal.search import indexed
from shoal.search.counting import AlreadySummed, LaneNames, RangeNames, TallyAsked, tally_of
from shoal.search.index import ODD, Lookup
from shoal.search.indexed import BlockMatches, IndexRows
from shoal.search.indexing import Block, BlockGone, RowIndex, own_slots
from shoal.search.kept_blocks import KeptBlocks
from shoal.search.shared_keys import Suspects, named_keys
from shoal.search.tally import MatchTally
from shoal.windows.seal.sources import Source
from shoal.windows.segments.planning import run_of
from shoal.windows.segments.terms import Numbers

T = TypeVar("T")

BLOCK_WORK = 100  # as much as scanning so many records


class SearchPlan(msgspec.Struct, frozen=True, array_like=True):
    """What every lane is asked. A search for some people has all their `aliases`, and contested names' `speeches`.

    Each lane gives only so many messages of each side as `lane_pages` says.
    """

    id: int
    snapshot: Snapshot
    runs: list[SlotRun]
    sought: Sought
    asked: TallyAsked
    lane_pages: tuple[int, int]
    aliases: list[ReportedAlias] | None = None
    speeches: list[tuple[str, float]] = []

    @property
    def scope(self) -> Scope:
        return self.snapshot.scope


class _Matches(NamedTuple):
    """The `rows` of the index, the `hits` in the objects that it lacks, and the blocks that are only `summed`."""

    rows: IndexRows
    hits: dict[Source, Hits]
    summed: list[BlockMatches]


class LaneSearch:
    """`take_room` is told how many matches it is about to hold, and may raise."""

    def __init__(self, plan: SearchPlan, scan: LaneScan, index: RowIndex, kept: KeptBlocks) -> None:
        self._plan, self.scan, self._index, self._settings = plan, scan, index, scan.settings
        self._kept, self._asked = kept, replace(plan.asked, pages=plan.lane_pages)
        self._names = RangeNames(NameTable(plan.aliases or ()), plan.scope, self._settings, plan.speeches)
        self._blocks, self._unseen, self._fresh = list[BlockMatches](), list[Source](), list[Source]()
        names, first = plan.sought.names, scan.windows.slots.start
        own = self._settings.names_by_lane(names, first).get(scan.lane) if names else None
        self._may_match = not names or bool(own)
        self._lookup = Lookup.of(replace(plan.sought, names=frozenset(own)) if own else plan.sought)
        self._has_open_copies = False
        self.open_sample: OpenSample | None = None  # once it has tallied, if a match has a copy in an open window
        self.take_room: Callable[[int], None] = lambda _: None

    async def begin(self, names: LaneNames) -> None:
        """A search for some people reads nothing in the lanes that have none of their names."""
        if self._may_match:
            await self.scan.read_open()
            if self._plan.aliases is None:
                self._names = names.of(await self.scan.aliases(), self._plan.scope, self._settings)
            await self._choose_blocks()

    @property
    def late_digest(self) -> int:
        """Of what it has from open windows, which alone may differ between two searches of the lane by one plan."""
        digests = sorted(each.objects[0].digest for each in self.scan.open)
        return stable_hash(repr((digests, sorted(map(repr, self.scan.late.aliases)))))

    @property
    def may_share(self) -> bool:
        """Whether any of its names may be of a person who also has one in another lane."""
        return self._has_grown() or self._names.has_any

    def _has_grown(self) -> bool:
        return len(self._settings.lanes_between(self.scan.windows.slots.start)) > 1

    async def _choose_blocks(self) -> None:
        """An object is `fresh` if no block stands for its time, or if it is `unseen` by one that it may bear on."""
        scan, scope, window_s = self.scan, self._plan.scope, self._settings.window_s
        blocks = [] if self._plan.sought.rooms_alike else self._index.usable(scan)
        saved_from = min((each.through for each in blocks), default=scan.windows.slots.stop)
        newer, unseen = await scan.windows.sources(scan.windows.stretches, saved_from), dict[Source, None]()
        late = within(scan.open, scan.windows.stretches)
        self._blocks = []
        for block, reader in zip(blocks, self._kept.readers(blocks), strict=True):
            own = [
                e
                for e in (*late, *(e for e in newer if e.slot >= block.through))
                if any(map(e.overlaps, block.header.slots))
            ]
            unseen |= dict.fromkeys(own)
            self._blocks.append(BlockMatches(reader, block.run.start * window_s, block.run.stop * window_s, not own))
        bare = [gap for slots in scan.windows.stretches for gap in _gaps(slots, blocks)]
        inside = ((max(gap.start * window_s, scope.start), min(gap.stop * window_s, scope.end)) for gap in bare)
        parts = (replace(scope, start=start, end=end) for start, end in inside if start < end)
        stamped = [slots for part in parts for slots in own_slots(part, self._settings)]
        self._unseen = list(unseen)
        self._fresh = list(unseen | dict.fromkeys([*late, *await scan.sources([*bare, *stamped])]))

    async def _with_sound_blocks(self, read: Callable[[], Awaitable[T]]) -> T:
        """It begins again if a block has gone, or if a window that one may have read turns out to be missing."""
        while True:
            missing = set(self.scan.windows.missing)
            try:
                found = await read()
            except BlockGone as error:
                await self._index.drop(str(error))
            else:
                if missing == self.scan.windows.missing or not self._blocks:
                    return found
            await self._choose_blocks()

    async def tally(self, most_suspects: int) -> tuple[MatchTally, Suspects | None, int]:
        """With the suspects, unless there are too many matches or some are only summed, and a bound on the matches."""

        async def read() -> tuple[MatchTally, Suspects | None, int]:
            found = await self._matches(self._blocks, self._fresh, may_sum=not self._plan.aliases)
            number = len(found.rows.ts) + sum(len(each.keys) for each in found.hits.values())
            suspects = None if found.summed or number > most_suspects else await self._suspects(found)
            tally = await self._tally(found)
            self.open_sample = await OpenSample.of(self.scan) if self._has_open_copies else None
            return tally, suspects, number + sum(each.most for each in found.summed)

        return await self._with_sound_blocks(read) if self._may_match else (MatchTally(), Suspects(), 0)

    async def suspects(self, slots: range) -> Suspects:
        """Those of these slots."""

        async def read() -> Suspects:
            spans = (
                [slots]
                if self._plan.sought.may_miss_copies
                else self.scan.around([KeysAt(slots.start, slots[-1], b"")])
            )
            found = await self._suspects(await self._matches(self._blocks_in(spans), within(self._fresh, spans), False))
            return replace(found, keys=[each for each in found.keys if each.first in slots])

        return await self._with_sound_blocks(read)

    async def names_under(self, keys: list[KeysAt]) -> Numbers:
        """The `named_keys` of all its records under the keys of any lanes' matches."""

        async def read() -> Numbers:
            near = defaultdict[range, list[KeysAt]](list)
            for each in keys if self._blocks else ():
                for run in {run_of(slot) for slots in self.scan.around([each]) for slot in (*slots[::8], slots[-1])}:
                    near[run].append(each)
            work = partial(_named_under, self._blocks_in(list(near)), near, self._settings.window_s)
            scanned = await self.scan.hits_under(keys, within(self._fresh, self.scan.around(keys)))
            work = partial(work, list(scanned.values()), None if self._has_grown() else self._names)
            return await self.scan.steps.run_in_turn(work, len(all_keys(keys)) + BLOCK_WORK * len(near))

        return await self._with_sound_blocks(read) if self._may_match else Hits().keys

    async def recount(self, keys: list[KeysAt]) -> tuple[bytes, MatchTally]:
        """The records under these keys, and their part of this lane's tally."""
        blob = b"".join([each async for each in self.scan.records_under(keys, self.scan.windows.stretches)])
        step = partial(tally_of, blob, self._asked, self._plan.scope, self._names)
        return blob, await self.scan.steps.run_in_turn(step, COUNTED_RECORD * len(blob) // USUAL_RECORD_BYTES)

    def _blocks_in(self, spans: list[range]) -> list[BlockMatches]:
        window_s = self._settings.window_s
        times = [(each.start * window_s, each.stop * window_s) for each in set(spans)]
        return [each for each in self._blocks if any(since < each.end and each.start < until for since, until in times)]

    async def _matches(self, blocks: list[BlockMatches], fresh: list[Source], may_sum: bool) -> _Matches:
        steps, summed = self.scan.steps, list[BlockMatches]()
        if blocks:
            blocks = await steps.run_in_turn(
                partial(indexed.with_postings, blocks, self._lookup), BLOCK_WORK * len(blocks)
            )
            blocks, summed = indexed.parted(blocks, self._lookup, self._asked) if may_sum else (blocks, summed)
        self.take_room(most := sum(each.most for each in blocks))
        read = partial(indexed.matching_rows, blocks, bool(self._asked.people))
        rows = await steps.run_in_turn(read, 2 * most + BLOCK_WORK * len(blocks)) if blocks else read()
        return _Matches(rows, await self.scan.hits(self._plan.sought, fresh, self.take_room), summed)

    async def _suspects(self, found: _Matches) -> Suspects:
        if not (len(found.rows.ts) or found.hits):
            return Suspects()
        if self._plan.sought.may_miss_copies:
            work = partial(_all_suspects, found.rows, found.hits)
        else:
            work = partial(_aliased_suspects, self.scan.lane, None if self._has_grown() else self._names, *found[:2])
        return await self.scan.steps.run_in_turn(partial(work, self._settings.window_s), len(found.rows.ts))

    async def _tally(self, found: _Matches) -> MatchTally:
        (rows, hits, summed), steps, window_s = found, self.scan.steps, self._settings.window_s
        recounted, parts = keys_at(hits), list[MatchTally]()
        if len(rows.ts) or summed:
            unsettled = rows.keys_at(~rows.is_settled, window_s)
            recounted += keys_at(await self.scan.hits_under(unsettled, self._unseen)) if unsettled else []
            work = partial(_indexed, rows, summed, all_keys(recounted), self._lookup.is_exact, self._asked, self._names)
            parts, more = await steps.run_in_turn(partial(work, window_s), len(rows.ts) + BLOCK_WORK * len(summed))
            recounted += more
        if self.scan.open and recounted and not self._has_open_copies:
            self._has_open_copies = bool(await self.scan.hits_under(recounted, self.scan.open))
        whole, is_odd = MatchTally(), (rows.flagged & ODD > 0) & rows.is_inside
        skipped = AlreadySummed(tuple((e.start, e.end) for e in summed)).but_for(rows.keys[is_odd], rows.ts[is_odd])
        for stretch in self._stretches(recounted):
            spans = stretch.stretches(self._settings)
            own = [each for each in recounted if any(it.start <= each.last and each.first < it.stop for it in spans)]
            async for blob in self.scan.records_under(own, spans):
                step = partial(_added, [whole, *parts], blob, self._asked, stretch, self._names, skipped)
                records = max(blobs.count([blob]), len(blob) // USUAL_RECORD_BYTES)
                whole, parts = await steps.run_in_turn(step, len(whole.speakers) + COUNTED_RECORD * records), []
        return MatchTally.merged([whole, *parts], self._asked.pages) if parts else whole

    def _stretches(self, keys: list[KeysAt]) -> list[Scope]:
        weights, scope = Counter[int](), self._plan.scope
        for each in keys:
            weights[each.last * self._settings.window_s // QUARTER_S] += len(each.numbers)
        if weights.total() <= STRETCH_RECORDS:
            return [scope]
        return stretches_of(scope, RangeSurvey(weights), self._plan.snapshot.links, self._settings)


def _gaps(slots: range, blocks: list[Block]) -> Iterator[range]:
    first = slots.start
    for run in (*(each.run for each in blocks), range(slots.stop, slots.stop)):
        if gap := range(first, min(run.start, slots.stop)):
            yield gap
        first = max(first, run.stop)


def _indexed(
    rows: IndexRows,
    summed: list[BlockMatches],
    recounted: Numbers,
    is_exact: bool,
    asked: TallyAsked,
    names: RangeNames,
    window_s: int,
) -> tuple[list[MatchTally], list[KeysAt]]:
    tally, is_doubtful = indexed.rows_tally(rows, recounted, is_exact, asked, names, summed)
    return [tally, *([indexed.summed_tally(summed, asked, names)] if summed else [])], rows.keys_at(
        is_doubtful, window_s
    )


def _all_suspects(rows: IndexRows, hits: dict[Source, Hits], window_s: int) -> Suspects:
    return Suspects(KeysAt.merged([*rows.keys_at(np.ones(len(rows.ts), np.bool_), window_s), *keys_at(hits)]))


def _aliased_suspects(
    lane: int, names: RangeNames | None, rows: IndexRows, hits: dict[Source, Hits], window_s: int
) -> Suspects:
    """Without `names`, any may be aliased."""
    every = Hits.joined([own := rows.hits(), *hits.values()])
    aliased = WantedKeys(names.aliased_among(every.names) if names else every.names)
    scanned = {source: each.take(aliased.has(each.names)) for source, each in hits.items()}
    keys = KeysAt.merged([*rows.keys_at(aliased.has(own.names), window_s), *keys_at(scanned)])
    return Suspects(keys, {lane: named_keys(every, names).tobytes()})


def _named_under(
    blocks: list[BlockMatches],
    near: dict[range, list[KeysAt]],
    window_s: int,
    scanned: list[Hits],
    names: RangeNames | None,
) -> Numbers:
    wanted = dict[tuple[range, ...], WantedKeys]()

    def keys_for(block: BlockMatches) -> WantedKeys:
        runs = tuple(dict.fromkeys(map(run_of, range(block.start // window_s, block.end // window_s))))
        if runs not in wanted:
            wanted[runs] = WantedKeys(all_keys({each for run in runs for each in near.get(run, ())}))
        return wanted[runs]

    return named_keys(Hits.joined([indexed.hits_under([(each, keys_for(each)) for each in blocks]), *scanned]), names)


def _added(
    so_far: list[MatchTally], blob: bytes, asked: TallyAsked, stretch: Scope, names: RangeNames, skipped: AlreadySummed
) -> MatchTally:
    return MatchTally.merged([*so_far, tally_of(blob, asked, stretch, names, skipped)], asked.pages)
