"""The scan: reads one lane's saved records as a snapshot has them, and says which windows it could not read.

It goes in two steps. Some records are found by what they say, and then all the records under their keys, which are
their possible copies. Those are what the counting rules need. Late records in open windows are read like sealed ones.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from shoal.identity.name_table import NameTable
from shoal.identity.twins import TwinLinks, far_spans
from shoal.native import blobs
from shoal.reading.kept import KeptInMemory
from shoal.reading.lanes import Lanes
from shoal.reading.objects import Hits, SavedMessages, Sought, WantedKeys
from shoal.reading.steps import MOST_IN_THREAD, StepRunner, Steps
from shoal.reading.windows import LaneWindows, RunSum, within
from shoal.records.record import Alias, encode, stable_hash
from shoal.refresh.service import Refresher
from shoal.refresh.work.checkpoints import lanes_with_names_of
from shoal.refresh.work.cores import own_cores
from shoal.refresh.work.reading import Reading
from shoal.refresh.work.scope import Scope
from shoal.runtime.memory import memory_limit
from shoal.runtime.tasks import MOST_INLINE_BYTES, few_at_a_time
from shoal.windows.keeper import Keeper
from shoal.windows.rows import by_slot
from shoal.windows.seal.contents import Contents, digest_of, stored, unpacked_size
from shoal.windows.seal.sources import Source, StoredObject
from shoal.windows.segments.planning import RUN_SLOTS, run_of
from shoal.windows.segments.terms import Numbers, Terms
from shoal.windows.settings import Window

T = TypeVar("T")

STEP_RECORDS = 400_000  # in the objects that are read at once, which is an hour of a full lane
USUAL_RECORD_BYTES = 256
STEP_BYTES = min(memory_limit() // 32, 256 << 20)  # of records that are read or counted at once
MOST_UNPACKED_BYTES = min(memory_limit() // 48, 256 << 20)  # of the objects that a node keeps unpacked
MOST_UNPACKED = 1024  # objects. A window has one for each time that it has late records of
UNPACKED_WORK = 8  # times less to scan, once it has been unpacked
MOST_LOOKED_UP = 2048  # keys in one run's segments. With more, too many of its objects would match by chance
TAKEN_IN_S = 3600  # the newest windows of so long are kept at hand, as far as there is room
SMALL_BYTES = 64 << 10  # that an object may have beyond its messages' usual size, and still be taken in
IN_USE_FOR_S = 3600.0  # after a read, in which the findings and the row index are kept up for the next


class Snapshot(msgspec.Struct, frozen=True, array_like=True):
    """What every lane of a read goes by.

    The `scope` fixes the windows and with them the aliases, and has the clock findings. The `links` say where far
    copies are, and the `erasure_step` who has been erased.
    """

    scope: Scope
    links: TwinLinks = ()
    erasure_step: int = 0

    @property
    def name(self) -> str:
        """It changes when a window closes, when the clock findings do, and when somebody is erased."""
        return f"{self.scope.read_through}-{self.erasure_step}-{stable_hash(repr(self.scope.clocks)) >> 32:08x}"


class KeysAt(NamedTuple):
    """The keys of some records, whose times are in the slots from `first` to `last`."""

    first: int
    last: int
    keys: bytes

    @classmethod
    def merged(cls, parts: Iterable["KeysAt"]) -> list["KeysAt"]:
        alike = groupby(sorted(each for each in parts if each.keys), lambda each: each[:2])
        return [cls(first, last, b"".join(each.keys for each in some)) for (first, last), some in alike]

    @property
    def numbers(self) -> Numbers:
        return np.frombuffer(self.keys, np.uint64)

    def only(self, is_wanted: Callable[[Numbers], np.typing.NDArray[np.bool_]]) -> "KeysAt":
        return self._replace(keys=self.numbers[is_wanted(self.numbers)].tobytes())

    def share(self, number: int, shares: int) -> "KeysAt":
        return self.only(lambda keys: keys % np.uint64(shares) == number)


def all_keys(parts: Iterable[KeysAt]) -> Numbers:
    return np.frombuffer(b"".join(each.keys for each in parts), np.uint64)


def keys_at(hits: dict[Source, Hits]) -> list[KeysAt]:
    return [KeysAt(source.first, source.last, found.keys.tobytes()) for source, found in hits.items()]


class Scanner:
    """What a node's scans share. It keeps the last objects unpacked, since most reads want the newest."""

    def __init__(self, keeper: Keeper, refresher: Refresher) -> None:
        self.keeper, self.reader, self.segments = keeper, refresher.reader, refresher.segments
        self.lanes = Lanes(keeper.name, keeper.calendar, keeper.network)
        self._runner = StepRunner(keeper.load, refresher.pool, own_cores(keeper.name, keeper.calendar.urls))
        self._sums = dict[int, dict[str, RunSum]]()
        self.unpacked = KeptInMemory[SavedMessages](MOST_UNPACKED_BYTES, MOST_UNPACKED)
        self.searched_at = -math.inf  # by the loop's clock, for anybody's call

    @property
    def is_in_use(self) -> bool:
        return asyncio.get_running_loop().time() < self.searched_at + IN_USE_FOR_S

    def steps(self) -> Steps:
        return Steps(self._runner)

    def forget(self) -> None:
        """For an erasure."""
        self.unpacked.clear()
        self.keeper.open_windows.forget()

    async def scan(self, snapshot: Snapshot, lane: int, *, awaits_seals: bool = True) -> "LaneScan":
        """Of the sealed windows. Unless it `awaits_seals`, one that has yet to be sealed is missing."""
        scope = snapshot.scope
        await self.keeper.calendar.require(
            lambda page: (
                page.closed_through >= scope.read_through
                and page.roster >= scope.open.roster
                and page.erasure_step >= snapshot.erasure_step
            ),
            "the range is not closed",
        )
        await (windows := LaneWindows(self.keeper, lane, scope, self._sums.setdefault(lane, {}))).find(awaits_seals)
        return LaneScan(self, snapshot, lane, windows)


class LaneScan:
    """Whatever it cannot read is added to `windows.missing`."""

    def __init__(self, scanner: Scanner, snapshot: Snapshot, lane: int, windows: LaneWindows) -> None:
        self.snapshot, self.lane, self.windows, self.steps = snapshot, lane, windows, scanner.steps()
        self._scanner, self.settings = scanner, scanner.keeper.calendar.settings
        self.open, self.late = list[Source](), Reading[None, None]()
        self._in_open, self._may_unpack = dict[str, SavedMessages](), MOST_IN_THREAD

    async def read_open(self) -> None:
        """Adds the late records that wait in open windows, as if each slot's were an object."""
        self._scanner.searched_at = asyncio.get_running_loop().time()
        await self._scanner.reader.add_open(late := self.late, self.lane, self.snapshot.scope)
        self.windows.missing.update(self.settings.slot(e.start) for e in late.windows if e.state == "missing")
        work = partial(_as_objects, late.late, self.lane, self.settings.window_s)
        is_small = sum(len(each.blob) for each in late.late) <= MOST_INLINE_BYTES
        for source, blob in work() if is_small else await self.steps.run(work, 0):
            self.open.append(source)
            self._in_open[source.objects[0].digest] = SavedMessages(blob)

    async def sources(self, spans: Sequence[range]) -> list[Source]:
        """Each object that may have a record of these slots, and that the snapshot reads."""
        return within([*await self.windows.sources(spans), *within(self.open, spans)], self.windows.stretches)

    async def aliases(self) -> NameTable:
        """Of the names that the lane has had in the snapshot's time. Where the lanes have grown, some are elsewhere."""
        settings, windows, tables = self.settings, self.windows, [NameTable(list[Alias](self.late.aliases))]
        slots = range(settings.first_alias_slot(self.snapshot.scope.since), windows.slots.stop)
        grown = (settings.slot(each.before) - 1 for each in settings.earlier_lanes)
        cuts = *(slot for slot in grown if slot in windows.slots), slots[-1]
        for lane in {lane for slot in cuts for lane in lanes_with_names_of(self.lane, slot, slots, settings)}:
            unread = windows.missing if lane == self.lane else ()
            table, gaps = await self._scanner.reader.aliases.unless_lost(lane, slots, unread)
            windows.lack(Window(lane, settings.slot(gap.start)) for gap in gaps)
            tables.append(table)
        return NameTable.joined(tables)

    async def hits(
        self, sought: Sought, sources: list[Source], take_room: Callable[[int], None] = lambda _: None
    ) -> dict[Source, Hits]:
        """The records that match in these objects. `take_room` is told of each few, and may raise."""
        found = dict[Source, Hits]()

        def keep(some: list[Source], hits: list[Hits]) -> None:
            take_room(sum(len(each.keys) for each in hits))
            found.update((source, each) for source, each in zip(some, hits, strict=True) if len(each.keys))

        await self.read(await self._with_terms(sources, sought.terms()), partial(_matching, sought), keep)
        return found

    async def hits_under(self, keys: list[KeysAt], sources: list[Source]) -> dict[Source, Hits]:
        """The records with these keys in these objects, whatever their texts."""
        found = dict[Source, Hits]()

        def keep(some: list[Source], hits: list[Hits]) -> None:
            found.update((source, each) for source, each in zip(some, hits, strict=True) if len(each.keys))

        await self.read(await self._holding(keys, sources), partial(_under, all_keys(keys)), keep)
        return found

    async def records_under(self, keys: list[KeysAt], spans: Sequence[range]) -> AsyncIterator[bytes]:
        """Every record of these slots that may be a copy of one with these keys. All of a key's are in one blob."""
        if not (keys := KeysAt.merged(keys)):
            return
        sources = await self._holding(keys, within(await self.sources(self.around(keys)), spans))
        waiting = [np.unique(all_keys(keys))]
        while waiting:
            parts, wanted = list[bytes](), waiting.pop()

            def keep(
                _: list[Source], blob: bytes, parts: list[bytes] = parts, may_halve: bool = len(wanted) > 1
            ) -> None:
                parts.append(blob)
                if may_halve and sum(map(len, parts)) > STEP_BYTES:
                    raise _TooMuch

            try:
                await self.read(sources, partial(_records, wanted), keep)
            except _TooMuch:
                waiting += np.array_split(wanted, min(4, len(wanted)))
            else:
                yield b"".join(parts)

    def around(self, keys: list[KeysAt]) -> list[range]:
        """The slots in which the counting rules look for copies of these."""
        return [slots for each in keys for slots in self._around(each)]

    def _around(self, keys: KeysAt) -> list[range]:
        horizon_s, window_s = self.settings.longest_horizon_s, self.settings.window_s
        start, end = keys.first * window_s, (keys.last + 1) * window_s
        far = far_spans(start, end, self.snapshot.links, self.snapshot.scope.clocks, horizon_s)
        return [self.settings.slots(*span) for span in ((start - horizon_s, end + horizon_s), *far)]

    async def stored(self, sources: list[Source], most_bytes: int) -> dict[Source, bytes]:
        """These sealed objects as they are stored, less any that cannot be had, or that take it past so many bytes."""
        found = dict[Source, bytes]()
        for some in _in_steps(sources):
            wanted = {each.objects[0].digest: each for each in some}
            async for more in self._scanner.keeper.objects.fetch_many(
                list(wanted), some[0].objects[0].holders, self.lane
            ):
                if (most_bytes := most_bytes - sum(map(len, more.values()))) < 0:
                    return found
                found.update((wanted[digest], blob) for digest, blob in more.items())
        return found

    def _is_at_hand(self, source: Source) -> bool:
        return (digest := source.objects[0].digest) in self._in_open or digest in self._scanner.unpacked

    def _at_hand(self, source: Source) -> tuple[SavedMessages, int] | None:
        digest = source.objects[0].digest
        return (self._in_open[digest], 0) if digest in self._in_open else self._scanner.unpacked.get(digest)

    def _keep(self, source: Source, messages: SavedMessages, nbytes: int) -> None:
        if self.snapshot.erasure_step == self._scanner.keeper.calendar.page.erasure_step:
            self._scanner.unpacked.keep(source.objects[0].digest, messages, nbytes)

    async def take_in(self, sources: Iterable[Source]) -> None:
        """Has some more of the newest at hand from now on, if they are on this node's disk and there is room.

        Nearly every read goes through the last horizon, and an object at hand is ruled out sooner than by its segment.
        """
        scanner, wanted, records = self._scanner, dict[str, Source](), 0
        newest = self.windows.slots.stop - TAKEN_IN_S // self.settings.window_s
        others = (each for each in sources if each.slot >= newest and each.records and not self._is_at_hand(each))
        for each in sorted(others, key=lambda each: -each.slot):
            more, digest = records + each.records, each.objects[0].digest
            if more > self._may_unpack or not scanner.unpacked.has_room(more * USUAL_RECORD_BYTES, len(wanted) + 1):
                break
            if scanner.keeper.objects.has(digest):
                wanted[digest], records = each, more
        self._may_unpack -= records
        async for found in scanner.keeper.objects.fetch_many(list(wanted), (), None):
            sizes = await self.steps.run(partial(_sizes, list(found.values())), 0)
            for (digest, blob), size in zip(found.items(), sizes, strict=True):
                if size <= 2 * USUAL_RECORD_BYTES * wanted[digest].records + SMALL_BYTES:
                    self._keep(wanted[digest], SavedMessages(blob), size)

    async def _worth_probing(self, sources: list[Source]) -> set[Source]:
        """Those that are not at hand, unless they are so few that they had better be."""

        def too_many() -> set[Source]:
            others = {each for each in sources if not self._is_at_hand(each)}
            return others if _records_in(others) > MOST_IN_THREAD // 2 or len(others) > RUN_SLOTS else set()

        if others := too_many():
            await self.take_in(others)
        return others and too_many()

    async def _with_terms(self, sources: list[Source], terms: list[Terms]) -> list[Source]:
        """Less those that the segments rule out."""
        if not (terms and (unsure := await self._worth_probing(sources))):
            return sources
        return [*(each for each in sources if each not in unsure), *await self._probed(unsure, terms)]

    async def _holding(self, keys: list[KeysAt], sources: list[Source]) -> list[Source]:
        """The same for keys, each of which is looked up only near its own time."""
        by_run, unsure = defaultdict[range, list[KeysAt]](list), defaultdict[range, set[Source]](set)
        for source in (probed := await self._worth_probing(sources)):
            unsure[run_of(source.slot)].add(source)
        for each in keys if probed else ():
            for run in {run for slots in self._around(each) for run in _runs_in(slots)}:
                by_run[run].append(each)
        found = [each for each in sources if each not in probed]
        for some in unsure.values():
            times = {run for each in some for run in _runs_in(range(each.first, each.last + 1))}
            near = all_keys({each for time in times for each in by_run[time]})
            found += some if len(near) > MOST_LOOKED_UP else await self._probed(some, [Terms(keys=near)])
        return found

    async def _probed(self, sources: set[Source], terms: list[Terms]) -> list[Source]:
        saved = {each.slot for each in sources}
        slots = range(min(saved), max(saved) + 1)
        having = self._scanner.segments.objects_with(self.lane, terms[0], slots, set(slots) - saved, also=terms[1:])
        digests = {each.digest async for some in having for each in some}
        return [each for each in sources if each.objects[0].digest in digests]

    async def read(
        self,
        sources: list[Source],
        scan: Callable[[Iterable[SavedMessages]], T],
        keep: Callable[[list[Source], T], None],
    ) -> None:
        """Has each object scanned once, a step's worth at a time, and gives `keep` what each step has found."""
        scanner, once = self._scanner, list({each.objects[0].digest: each for each in sources}.values())
        at_hand = {each: found[0] for each in once if (found := self._at_hand(each))}
        others = [each for each in once if each not in at_hand]
        is_short = _records_in(others) <= MOST_IN_THREAD

        async def read(some: list[Source]) -> None:
            unread, found = {each.objects[0].digest: each for each in some}, dict[Source, tuple[SavedMessages, int]]()
            async with self.steps.turn(_records_in(some)):
                async for more in scanner.keeper.objects.fetch_many(
                    list(unread), some[0].objects[0].holders, self.lane
                ):
                    found.update((unread.pop(key), (SavedMessages(it), unpacked_size(it))) for key, it in more.items())
                    if sum(nbytes for _, nbytes in found.values()) >= STEP_BYTES:
                        await scan_all(found)
                await scan_all(found)
            self.windows.missing.update(each.slot for each in unread.values())

        async def scan_all(found: dict[Source, tuple[SavedMessages, int]]) -> None:
            """Takes them out as it goes. A few records may be very long, so their bytes count too."""
            while found:
                step, nbytes = dict[Source, tuple[SavedMessages, int]](), 0
                while found and nbytes < STEP_BYTES:
                    source, (messages, size) = found.popitem()
                    step[source], nbytes = (messages, size), nbytes + size
                work = max(_records_in(step), nbytes // USUAL_RECORD_BYTES)
                keep(list(step), await self.steps.run(partial(scan, _UsedOnce(e for e, _ in step.values())), work))
                for source, (messages, size) in step.items() if is_short and work <= MOST_IN_THREAD else ():
                    self._keep(source, messages, size)

        for some in _few_at_once(list(at_hand)):
            work = _records_in(some) // UNPACKED_WORK
            keep(some, await self.steps.run_in_turn(partial(scan, _UsedOnce(map(at_hand.pop, some))), work))
        if others:
            await few_at_a_time(read, _in_steps(others), self.steps.cores)


class _TooMuch(Exception):
    pass


class _UsedOnce(list[SavedMessages]):
    """It lets go of each as it is taken, so that a large step has only one unpacked at a time."""

    def __iter__(self) -> Iterator[SavedMessages]:
        self.reverse()
        while self:
            yield self.pop()

    def __reduce__(self) -> tuple[type["_UsedOnce"], tuple[list[SavedMessages]]]:
        return _UsedOnce, (self[:],)


def _as_objects(late: list[Contents], lane: int, window_s: int) -> list[tuple[Source, bytes]]:
    parts = (part for each in late for part in (*map(encode, each.stamps), each.presences, each.blob))
    records, found = b"".join(parts), []
    for slot, blob in by_slot(records, window_s).items() if records else ():
        sealed = stored(Window(lane, -slot), blobs.ordered(blob), is_kept=False)
        found.append(
            (Source(lane, slot, slot, slot, blobs.count([blob]), (StoredObject(digest_of(sealed), ()),)), sealed)
        )
    return found


def _runs_in(slots: range) -> Iterator[range]:
    return map(run_of, range(run_of(slots.start).start, slots.stop, RUN_SLOTS))


def _in_steps(sources: list[Source]) -> Iterator[list[Source]]:
    """The objects of a step have the same holders."""

    def holders(source: Source) -> list[str]:
        return sorted(source.objects[0].holders)

    for _, alike in groupby(sorted(sources, key=lambda each: (holders(each), each.first)), holders):
        yield from _few_at_once(alike)


def _few_at_once(sources: Iterable[Source]) -> Iterator[list[Source]]:
    step, records = list[Source](), 0
    for source in sources:
        if records >= STEP_RECORDS:
            yield step
            step, records = [], 0
        step.append(source)
        records += source.records or STEP_RECORDS
    if step:
        yield step


def _records_in(sources: Iterable[Source]) -> int:
    """An object that does not say how many it has may be large."""
    return sum(each.records or STEP_RECORDS for each in sources)


def _sizes(objects: list[bytes]) -> list[int]:
    return list(map(unpacked_size, objects))


def _matching(sought: Sought, objects: Iterable[SavedMessages]) -> list[Hits]:
    return [each.hits(each.matching(sought)) for each in objects]


def _under(keys: Numbers, objects: Iterable[SavedMessages]) -> list[Hits]:
    wanted = WantedKeys(keys)
    return [each.hits(each.under(wanted)) for each in objects]


def _records(keys: Numbers, objects: Iterable[SavedMessages]) -> bytes:
    wanted = WantedKeys(keys)
    return b"".join(each.records(rows) for each in objects if (rows := each.under(wanted)) is not None)
