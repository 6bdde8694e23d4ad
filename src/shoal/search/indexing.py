"""Keeps the row index of this node's lanes, and says which of its blocks a search may use.

A block is a derived file. It is counted from the windows that were sealed by then, by the clocks of then. A later
window may have more of its messages, or copies of them. So a search scans those, until the indexer has found that they
do not bear on the block, or has made it again.
"""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable, Iterator
from dataclasses import dataclass, field
from functools import cached_property, partial
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.identity.clocks import Clocks, Spans
from shoal.identity.twins import TwinLinks
from shoal.reading.lanes import OwnTrouble
from shoal.reading.objects import SavedMessages, WantedKeys
from shoal.reading.scan import LaneScan, Scanner, Snapshot
from shoal.reading.windows import within
from shoal.records.record import stable_hash
from shoal.refresh.service import Refresher
from shoal.refresh.work.budget import NoMemory, Rank
from shoal.refresh.work.precedence import LONGEST_WAIT_S, NICENESS
from shoal.refresh.work.scope import Scope, far_slots, look_back
from shoal.runtime.memory import memory_limit
from shoal.runtime.processes.child import Notes, TaskFailed
from shoal.runtime.processes.pool import Correspondent
from shoal.runtime.processes.usage import private_bytes
from shoal.runtime.tasks import PASSING, Signal, first_done, first_value, or_none, paced
from shoal.search.index import HEADER, IndexBlock, Layout, own_times, sections_of
from shoal.windows.calendar import Page
from shoal.windows.derived import DerivedKind, DerivedName, key_of, read_sections
from shoal.windows.seal.contents import unpacked_size
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Settings

T = TypeVar("T")

KIND = "rows1"
SIZES = 576, 96, 24, 6, 1  # slots in a block. It has the most for which it has room, once their copies are in
LEAST_RECORDS = 2_000  # fewer are scanned as soon as they are looked up
MOST_RECORDS, MOST_BYTES = min(memory_limit() // 6000, 1_000_000), memory_limit() // 12
BYTES_A_RECORD, BYTES_A_BYTE, STORED_COPIES = 750, 10, 3  # that making a block takes. See journal/memory-budget.md
ROOM_FOR_INTAKE = 64 << 20  # which is no tenant of the budget, and may take so much between two of its looks
INDEXING_MEMBERS = 2  # of each crew: the one that searches are asked of, and its first mate
REST_S, LOOK_EVERY_S, GIVE_WAY_S = 0.2, 30.0, 0.25
QUIET_S, MOST_QUIET_SHARE = 120, 0.25  # of a horizon. Slow clocks' copies and a backlog's next part come within it
RETRY_AFTER_S = 600.0  # for a block that was too large, or whose objects could not be had

log = logging.getLogger(__name__)


class _Header(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """It was counted from the windows before the slot `through`, in these `spans` of slots, by these `rules`."""

    through: int
    spans: Spans
    rules: int
    layout: Layout

    @cached_property
    def slots(self) -> list[range]:
        return [range(*each) for each in self.spans]


@dataclass
class Block:
    """No window before the slot `through` bears on it but those that it was made from.

    That was found at this `erasure_step`, while the windows in the slots that are `missing` could not be read.
    """

    name: DerivedName
    path: Path
    header: _Header
    through: int
    erasure_step: int
    missing: frozenset[int]
    rules_by: dict[Hashable, int] = field(default_factory=dict)

    @property
    def run(self) -> range:
        return range(self.name.first, self.name.last + 1)

    def reader(self) -> IndexBlock:
        return IndexBlock(self.header.layout, partial(_read, self.path))

    def lacked(self, missing: set[int]) -> frozenset[int]:
        first = min(start for start, _ in self.header.spans)
        return frozenset(slot for slot in missing if first <= slot < self.through)


class BlockGone(OwnTrouble):
    """Its file has been removed, or is damaged."""


class _Unfit(Exception):
    """No block can be made of these objects, however much memory is free."""


class _GivingWay:
    """Only so long at a stretch, since refreshes may leave no break."""

    def __init__(self) -> None:
        self._until = math.inf  # by the loop's clock

    def lasts(self, is_asked: bool) -> bool:
        now = asyncio.get_running_loop().time()
        self._until = min(self._until, now + LONGEST_WAIT_S) if is_asked else math.inf
        return is_asked and now < self._until


def _unaided(work: Callable[[], T], _: Notes) -> T:
    return work()


def _read(path: Path, sections: list[int]) -> list[bytes]:
    if (found := read_sections(path, sections)) is None:
        raise BlockGone(path.name)
    return found


def block_scope(run: range, clocks: Clocks, links: TwinLinks, settings: Settings) -> Scope:
    """A block is counted as a range of its own would be, long afterwards."""
    start, end = run.start * settings.window_s, run.stop * settings.window_s
    scope = Scope(start, end, end + settings.at(end).horizon_s, look_back(start, end, settings), clocks=clocks)
    return replace(scope, elsewhere=far_slots(scope, links, settings, lambda _: True))


def own_slots(scope: Scope, settings: Settings) -> list[range]:
    return [settings.slots(math.floor(since), math.ceil(until)) for since, until in own_times(scope)]


def _rules(scope: Scope, settings: Settings) -> int:
    """A hash of all that the scope's messages are counted by, beside their records."""
    spans = scope.nearby(settings).spans
    since, until = min(since for since, _ in spans), max(until for _, until in spans)
    holding = (each for each in scope.clocks if each.since < until and since < each.holds_until)
    cut = (replace(e, since=max(e.since, since), until=min(e.holds_until, until), stands=False) for e in holding)
    return stable_hash(repr((spans, sorted(cut))))


class RowIndex:
    def __init__(self, scanner: Scanner, refresher: Refresher) -> None:
        self._scanner, self._keeper, self._refresher = scanner, scanner.keeper, refresher
        self._calendar, self._derived = scanner.keeper.calendar, scanner.keeper.derived
        self._blocks, self._headers = dict[int, dict[range, Block]](), dict[DerivedName, _Header]()
        self._days = dict[tuple[int, int], tuple[Hashable, int]]()  # as each was last gone through, and to which slot
        self._retry_at = dict[DerivedName, float]()
        self._searched_by, self._wanted = Snapshot(Scope(0, 0, 0, 0)), Signal()
        self._to_refreshes, self._to_shedding = _GivingWay(), _GivingWay()
        self._derived.kinds[KIND] = DerivedKind(lambda name, page: name.first < page.floor, self._is_current)

    def usable(self, scan: LaneScan) -> list[Block]:
        """In order, the blocks of the snapshot's time that were counted as it would be. None overlaps another."""
        (scope, links, erasure_step), settings = msgspec.structs.astuple(scan.snapshot), scan.settings
        if (scope.read_through, scope.clocks) != (self._searched_by.scope.read_through, self._searched_by.scope.clocks):
            self._searched_by = scan.snapshot
            self._wanted.fire()
        known, first, stop = hash((scope.clocks, links)), scan.windows.slots.start, scan.windows.slots.stop

        def is_usable(block: Block) -> bool:
            run, window_s = block.run, settings.window_s
            if not (first < run.stop and block.header.through <= stop and block.erasure_step == erasure_step):
                return False
            if not any(each.start < run.stop and run.start < each.stop for each in scan.windows.stretches):
                return False
            if scope.twinned and any(each.overlaps(run.start * window_s, run.stop * window_s) for each in links):
                return False
            if known not in block.rules_by:
                kept = list(block.rules_by.items())[-3:]
                block.rules_by = dict(
                    [*kept, (known, _rules(block_scope(run, scope.clocks, links, settings), settings))]
                )
            is_as_read = not (block.missing or scan.windows.missing) or block.missing == block.lacked(
                scan.windows.missing
            )
            return block.rules_by[known] == block.header.rules and is_as_read and self._derived.holds(block.name)

        return sorted(filter(is_usable, self._blocks.get(scan.lane, {}).values()), key=lambda each: each.name.first)

    async def drop(self, file: str) -> None:
        """One that could not be read is made again."""
        for name in (name for name in self._derived.held(KIND) if str(name) == file):
            self._days.pop((name.lane, name.first // SIZES[0]), None)
            self._blocks.get(name.lane, {}).pop(range(name.first, name.last + 1), None)
            await or_none(self._derived.remove(name))
        self._wanted.fire()

    async def run(self) -> None:
        while True:
            sealed, wanted, page = self._keeper.seals.changed.count, self._wanted.count, self._calendar.page
            await asyncio.sleep(REST_S)
            try:
                await self._tend_all()
            except (*PASSING, TaskFailed) as error:
                log.info("The row index will try again: %s", error)
            has_moved = self._calendar.until(partial(lambda old, new: _marks(old) != _marks(new), page))
            changes = self._keeper.seals.changed.after(sealed), self._wanted.after(wanted), has_moved
            await first_done(*changes, timeout_s=LOOK_EVERY_S)

    async def _tend_all(self) -> None:
        name, crews = self._keeper.name, self._calendar.placement().crews
        lanes = sorted((crew.index(name), lane) for lane, crew in enumerate(crews) if name in crew[:INDEXING_MEMBERS])
        own = {lane for _, lane in lanes}
        await self._derived.remove(*(each for each in self._derived.held(KIND) if each.lane not in own))
        self._blocks = {lane: self._blocks.get(lane, {}) for lane in own}
        self._headers = {name: header for name, header in self._headers.items() if self._derived.holds(name)}
        first_day = self._calendar.page.floor // SIZES[0]
        self._days = {key: state for key, state in self._days.items() if key[0] in own and key[1] >= first_day}
        now, self._to_refreshes, self._to_shedding = asyncio.get_running_loop().time(), _GivingWay(), _GivingWay()
        for due in [each for each, at in self._retry_at.items() if at <= now]:
            del self._retry_at[due]
            self._days.pop((due.lane, due.first // SIZES[0]), None)
        for _, lane in lanes:
            await self._give_way()
            await self._tend(lane)

    def _snapshot(self) -> Snapshot:
        """Of all that is retained. Searches have newer clock findings than the lead, and blocks must suit those."""
        page, head, searched = self._calendar.page, self._refresher.archive.head, self._searched_by.scope
        start, end = page.floor * page.settings.window_s, page.closed_through
        clocks = searched.clocks if searched.read_through > head.reviewed else head.clocks
        return Snapshot(Scope(start, max(end, start + 1), end, start, clocks=clocks), head.links, page.erasure_step)

    async def _tend(self, lane: int) -> None:
        """Goes through each day of which anything has changed, newest first."""
        if (page := self._calendar.page).closed < page.floor:
            return
        scan = await self._scanner.scan(self._snapshot(), lane, awaits_seals=False)
        missing, settings, through = scan.windows.missing, scan.settings, scan.windows.slots.stop
        while through - 1 in missing:
            through -= 1
        blocks, floor = self._blocks[lane], scan.windows.slots.start
        for gone in [run for run, block in blocks.items() if not self._derived.holds(block.name)]:
            self._days.pop((lane, blocks.pop(gone).name.first // SIZES[0]), None)
        numbers = range(floor // SIZES[0], (through - 1) // SIZES[0] + 1)
        looked_to = min((self._days.get((lane, each), (None, through))[1] for each in numbers), default=through)
        new = await scan.windows.sources(scan.windows.stretches, looked_to)
        async for number in paced(reversed(numbers)):
            day = range(number * SIZES[0], (number + 1) * SIZES[0])
            scope = block_scope(day, scan.snapshot.scope.clocks, scan.snapshot.links, settings)
            slots = scope.stretches(settings)
            lacked = frozenset(each for each in missing if each < through)
            kept_from = min(max(floor, min(each.start for each in slots)), max(each.stop for each in slots))
            state = _rules(scope, settings), scan.snapshot.erasure_step, lacked, kept_from, min(through, slots[0].stop)
            before, looked_to = self._days.get((lane, number), (None, 0))
            own = [block for run, block in blocks.items() if run.start in day]
            has_news = any(each.slot >= looked_to for each in within(new, slots))
            if state != before or has_news or any(each.through < looked_to for each in own):
                is_done = await self._tend_day(scan, day, await scan.sources(slots), through)
            else:
                is_done = True
                for block in own:
                    block.through = through
            self._days[lane, number] = state if is_done else None, through

    async def _tend_day(self, scan: LaneScan, day: range, sources: list[Source], through: int) -> bool:
        """A block is used until the one that takes its place has been made. False if any has been put off."""
        sources, blocks = [each for each in sources if each.slot < through], self._blocks[scan.lane]
        held = [name for name in self._derived.held(KIND, scan.lane) if name.first in day]
        for name in held:
            await self._give_way()
            await self._check(scan, name, sources, through)
        records = Counter[int]()
        for source in sources:
            records[source.last] += source.records
        retained, is_done = range(scan.windows.slots.start, through), True
        newest = [each for each in sources if each.slot >= through - _quiet_slots(scan.settings)]
        for run in reversed(list(_planned(day, records, retained, scan.settings))):
            block = blocks.get(run)
            if block is None or block.through + len(run) // 4 < through:
                if within(newest, [run]) and not self._scanner.is_in_use:
                    is_done = False
                else:
                    await self._make(scan, run, sources, through)
        current = {block.name for block in blocks.values()}
        await self._derived.remove(*(name for name in held if name not in current))
        return is_done

    async def _check(self, scan: LaneScan, name: DerivedName, sources: list[Source], through: int) -> None:
        """Takes the block into use if it is sound, and passes over the later windows that do not bear on it."""
        blocks, snapshot, run = self._blocks[scan.lane], scan.snapshot, range(name.first, name.last + 1)
        scope = block_scope(run, snapshot.scope.clocks, snapshot.links, scan.settings)
        header, block = await self._header(name), blocks.get(run)
        if block and block.name != name:
            return
        if not (header and header.rules == _rules(scope, scan.settings) and name.key == _key(header, sources)):
            blocks.pop(run, None)
            return
        if block is None and any(other.start < run.stop and run.start < other.stop for other in blocks):
            return
        if block is None or block.missing != block.lacked(scan.windows.missing):
            block = await self._block(scan, name, header)
        later = [each for each in within(sources, header.slots) if each.slot >= block.through]
        bearing = set(within(later, own_slots(scope, scan.settings)))

        def keep(some: list[Source], shared: list[bool]) -> None:
            bearing.update(source for source, is_shared in zip(some, shared, strict=True) if is_shared)

        stop = min((each.slot for each in bearing), default=through)
        try:
            await scan.read([each for each in later if each.slot < stop], partial(_share_keys, block.reader()), keep)
        except BlockGone:
            blocks.pop(run, None)
            return
        block.through = max(min((each.slot for each in bearing), default=through), block.through)
        block.erasure_step, block.missing = snapshot.erasure_step, block.lacked(scan.windows.missing)
        blocks[run] = block

    async def _make(self, scan: LaneScan, run: range, sources: list[Source], through: int) -> None:
        settings, (whole, links, _) = scan.settings, msgspec.structs.astuple(scan.snapshot)
        scope = block_scope(run, whole.clocks, links, settings)
        spans = tuple((each.start, each.stop) for each in scope.stretches(settings))
        header = _Header(through, spans, _rules(scope, settings), Layout(0, 0, 0))
        name = DerivedName(KIND, scan.lane, run.start, run[-1], _key(header, sources))
        if name in self._retry_at or not self._derived.has_room():
            return
        await self._give_way()
        own, now = set(within(sources, own_slots(scope, settings))), asyncio.get_running_loop().time()
        try:
            layout, sections = await self._sections(scan, within(sources, header.slots), own, scope)
        except NoMemory:
            self._retry_at[name] = now + LOOK_EVERY_S
            return
        except (TaskFailed, _Unfit) as error:
            level = logging.WARNING if isinstance(error, TaskFailed) else logging.DEBUG
            log.log(level, "Slots %d to %d of lane %d are not indexed: %s", run.start, run[-1], scan.lane, error)
            self._retry_at[name] = now + RETRY_AFTER_S
            return
        header = self._headers[name] = replace(header, layout=layout)
        await self._derived.write(name, [msgspec.msgpack.encode(header), *sections], replaces=False)
        if self._derived.holds(name):
            block, blocks = await self._block(scan, name, header), self._blocks[scan.lane]
            for other in [other for other in blocks if other.start < run.stop and run.start < other.stop]:
                del blocks[other]
            blocks[run] = block

    async def _sections(
        self, scan: LaneScan, sources: list[Source], own: set[Source], scope: Scope
    ) -> tuple[Layout, list[bytes]]:
        """Made as a tenant of the node's budget. It reads no more than it has room for."""
        budget, wanted = self._refresher.budget, ROOM_FOR_INTAKE + BYTES_A_RECORD * sum(each.records for each in own)
        room = (budget.room_for(Rank.ROW_INDEX) - wanted) // STORED_COPIES
        if len(stored := await scan.stored(sources, min(room, MOST_BYTES)) if room > 0 else {}) < len(sources):
            raise NoMemory if room < MOST_BYTES else _Unfit("its objects are too large, or cannot be had")
        unpacked = await asyncio.to_thread(sum, (unpacked_size(stored[each]) for each in stored if each in own))
        if unpacked > MOST_BYTES:
            raise _Unfit("its messages are too long")
        wanted += STORED_COPIES * (nbytes := sum(map(len, stored.values()))) + BYTES_A_BYTE * unpacked
        mine, others = ([SavedMessages(stored[e]) for e in stored if (e in own) == is_own] for is_own in (True, False))
        pids, work = list[int | None](), partial(_unaided, partial(sections_of, mine, others, scope, scan.settings))
        switches = asyncio.Queue[Callable[[bool], None]]()
        watcher = Correspondent(lambda _: None, lambda _: None, on_pause=switches.put_nowait, on_begun=pids.append)

        def held() -> int:
            return nbytes + sum(private_bytes(pid) for pid in pids if pid)

        async def make() -> tuple[Layout, list[bytes]]:
            making = self._refresher.pool.converse(work, watcher, NICENESS["reissue"])
            return await first_value(making, self._pause_in_refreshes(switches.get))

        return await budget.run(make, Rank.ROW_INDEX, "", wanted, held)

    async def _block(self, scan: LaneScan, name: DerivedName, header: _Header) -> Block:
        path = (await self._derived.folder() or Path()) / str(name)
        block = Block(name, path, header, header.through, scan.snapshot.erasure_step, frozenset())
        block.missing = block.lacked(scan.windows.missing)
        return block

    async def _header(self, name: DerivedName) -> _Header | None:
        if name not in self._headers and (found := await self._derived.peek(name, [HEADER])):
            self._headers[name] = msgspec.msgpack.decode(found[0], type=_Header)
        return self._headers.get(name)

    async def _is_current(self, name: DerivedName) -> bool:
        """Whether the objects that it was made from are still the lane's."""
        if (header := await self._header(name)) is None:
            return False
        scan = await self._scanner.scan(self._snapshot(), name.lane, awaits_seals=False)
        return name.key == _key(header, await scan.sources(header.slots))

    async def _give_way(self) -> None:
        """A node that sheds work goes on only if it is searched."""
        load = self._keeper.load
        while self._is_in_the_way() or (load.is_shedding and not self._scanner.is_in_use):
            await asyncio.sleep(GIVE_WAY_S)

    def _is_in_the_way(self) -> bool:
        load = self._keeper.load
        return self._to_refreshes.lasts(load.is_refreshing) | self._to_shedding.lasts(load.is_shedding)

    async def _pause_in_refreshes(self, switch: Callable[[], Awaitable[Callable[[bool], None]]]) -> NoReturn:
        """All nodes join their blocks at the same time, and a long block takes seconds."""
        pause = await switch()
        while True:
            await asyncio.sleep(GIVE_WAY_S)
            pause(self._is_in_the_way())


def _quiet_slots(settings: Settings) -> int:
    """Unless the node is searched, a block is put off until so many windows in a row have added nothing to its time.

    Each that does would have it made again. A replay may stop at any window, so it waits for none.
    """
    quiet_s = min(QUIET_S, MOST_QUIET_SHARE * settings.horizon_s)
    return math.ceil(quiet_s / settings.window_s) if settings.clock is None else 0


def _marks(page: Page) -> Hashable:
    return page.floor, page.erasure_step, page.roster


def _key(header: _Header, sources: list[Source]) -> str:
    digests = {each.objects[0].digest for each in within(sources, header.slots) if each.slot < header.through}
    return key_of([str(header.rules), *sorted(digests)])


def _planned(run: range, records: Counter[int], retained: range, settings: Settings) -> Iterator[range]:
    """The blocks that these slots should have."""
    if (total := sum(records[slot] for slot in run if slot in retained)) < LEAST_RECORDS:
        return
    if total <= MOST_RECORDS and run.start in retained and run.stop + _settling(run, settings) <= retained.stop:
        yield run
    elif size := next((each for each in SIZES if each < len(run)), 0):
        for first in run[::size]:
            yield from _planned(range(first, first + size), records, retained, settings)


def _settling(run: range, settings: Settings) -> int:
    """A long block is not made while later windows may have its copies. One of a few slots waits only for most."""
    horizon = settings.longest_horizon_s // settings.window_s
    if len(run) == 1:
        return 0
    return min(2 * quiet, horizon) if len(run) <= SIZES[-2] and (quiet := _quiet_slots(settings)) else horizon


def _share_keys(block: IndexBlock, objects: list[SavedMessages]) -> list[bool]:
    return [bool(len(block.rows_under(WantedKeys(each.keys)))) for each in objects]
