"""Keeps a checkpoint of a lane's aliases for each finished run of slots, as a derived file.

A file's key is the fingerprint of its windows' alias objects. So one that an erasure or a restore has outdated is never
found, and is made again.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from functools import partial, reduce
from itertools import groupby, pairwise
from operator import xor

from shoal import __version__
from shoal.identity.checkpoint import Checkpoint, Sections, sections_of
from shoal.identity.clock_table import changes
from shoal.identity.clocks import Clocks
from shoal.runtime.memory import memory_limit
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.tasks import Once, in_thread_if_large, keep_trying, or_none
from shoal.windows.calendar import Calendar, Page
from shoal.windows.derived import DerivedFiles, DerivedKind, DerivedName, key_of
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Settings
from shoal.windows.store.lost import LOST
from shoal.windows.store.objects import Objects

KIND = "names1"
LONG_RUN, SHORT_RUN = 576, 24  # slots: a day and an hour by default, as in manifests
LEAST_FOR_A_CHILD = 64 << 10  # bytes of alias objects
MOST_OF_A_LONG_RUN = memory_limit() // 8  # alias bytes, as the quota counts them. With more, its short runs stay
PIECE_BYTES = 8 << 20  # of those, which take five times as much while they are worked out
MADE_AT_ONCE = max(memory_limit() >> 30, 1)
LONGEST_PAUSE_S = 60.0

log = logging.getLogger(__name__)


def runs_over(slots: range, size: int, page: Page) -> Iterator[range]:
    """Those in which any of these slots was opened."""
    start = slots.start
    while (slot := next(iter(page.opened_in(start, slots.stop)), None)) is not None:
        yield range(first := slot // size * size, start := first + size)


def lanes_with_names_of(lane: int, slot: int, slots: range, settings: Settings) -> dict[int, range]:
    """The lanes that have had the names which this one has in that slot, each with its part of the slots."""
    cut, found = settings.lanes_in(slot), {lane: slots}
    grown = (settings.slot(each.before) for each in settings.earlier_lanes)
    edges = [slots.start, *(each for each in grown if each in slots[1:]), slots.stop]
    for first, stop in pairwise(edges) if lane in cut.all else ():
        for other in cut.overlapping(lane, settings.lanes_in(first)):
            known = found.get(other, range(first, stop))
            found[other] = range(known.start, max(known.stop, stop))
    return found


class Checkpoints:
    """`clocks` gives the lead's table. `in_child` makes a large checkpoint in another process, if this node has any."""

    def __init__(self, calendar: Calendar, objects: Objects, seals: Seals, derived: DerivedFiles) -> None:
        self._calendar, self._objects, self._seals, self._derived = calendar, objects, seals, derived
        self.clocks: Callable[[], Clocks] = tuple
        self.in_child: Callable[[Callable[[], list[bytes]]], Awaitable[list[bytes]]] = asyncio.to_thread
        self.between_refreshes: Callable[[], Awaitable[None]] = partial(asyncio.sleep, 0)
        self._making, self._room = Once[DerivedName, list[bytes] | None](), asyncio.Semaphore(MADE_AT_ONCE)
        derived.kinds[KIND] = DerivedKind(lambda name, page: name.first < page.alias_floor, self._is_current)

    async def name_of(self, lane: int, run: range) -> DerivedName | None:
        """None unless all the run's windows are sealed and retained, and for a long run that has too many aliases."""
        page = self._calendar.page
        if run.start < page.alias_floor or run[-1] > page.closed:
            return None
        manifests, seals, unsealed = await self._seals.history(lane, run)
        if len(seals) > SHORT_RUN:  # weeks may be waiting to be folded, as after an upgrade
            await asyncio.sleep(0)
        fingerprints, nbytes = [each.alias_fingerprint for each in seals], sum(each.alias_bytes for each in seals)
        if len(run) == LONG_RUN and nbytes + sum(each.alias_bytes for each in manifests) > MOST_OF_A_LONG_RUN:
            return None
        for manifest in (each for each in manifests if each.alias_fingerprint):
            if run.start <= manifest.first and manifest.stop <= run.stop:
                fingerprints.append(manifest.alias_fingerprint)
            elif (unfolded := await or_none(self._seals.unfold(manifest))) is None:
                return None
            else:
                fingerprints += [each.alias_fingerprint for each in unfolded if each.slot in run]
        return None if unsealed else DerivedName(KIND, lane, run.start, run[-1], _key(fingerprints))

    async def _is_current(self, name: DerivedName) -> bool:
        return await self.name_of(name.lane, _run_of(name)) == name

    def is_due(self, name: DerivedName) -> bool:
        """Whether a reader should use it. One that has only just become possible is left to `keep_up`."""
        is_old = name.last + len(_run_of(name)) // SHORT_RUN < self._calendar.page.closed
        return is_old or self._derived.holds(name) or _is_empty(name)

    async def opened(self, names: Sequence[DerivedName], stop: int) -> tuple[list[Checkpoint], list[range]]:
        """They leave out the slots from `stop` on. Then the runs that have none, since it cannot be made now."""
        files = await self._derived.opened(names := [each for each in names if not _is_empty(each)])
        found, failed = list[Checkpoint](), list[range]()
        for name in names:
            if name not in files and (sections := await self._made_for_a_reader(name)):
                files |= await self._derived.opened([name])
                found += [] if name in files else [self._reading(name, Sections(sections).read, stop)]
            elif name not in files:
                failed.append(_run_of(name))
        return [*found, *(self._reading(name, file.read, stop) for name, file in files.items())], failed

    def _reading(self, name: DerivedName, read: Callable[[Sequence[int]], Sequence[bytes]], stop: int) -> Checkpoint:
        return Checkpoint(str(name), read, stop, len(self._calendar.settings.lanes_between(name.first, name.last)) > 1)

    async def _made_for_a_reader(self, name: DerivedName) -> list[bytes] | None:
        try:
            return await self._making.run(name, partial(self._make, name))
        except TaskFailed as error:
            log.warning("The checkpoint %s could not be made, so its aliases are read without it: %s", name, error)
            return None

    async def _make(self, name: DerivedName) -> list[bytes] | None:
        run, window_s, stored = _run_of(name), self._calendar.settings.window_s, dict[str, bytes]()
        manifests, seals, _ = await self._seals.history(name.lane, run)
        for manifest in manifests:
            if (unfolded := await or_none(self._seals.unfold(manifest))) is None:
                return None
            seals += [each for each in unfolded if each.slot in run]
        if LOST in (slots := {each.aliases: each.slot for each in seals if each.aliases}):
            return None
        for holders, some in groupby(seals, lambda each: each.holders):
            async for blobs in self._objects.fetch_many([s.aliases for s in some if s.aliases], holders, name.lane):
                stored |= blobs
        if len(stored) < len(slots):
            return None
        by_slot, nbytes = {slots[digest]: blob for digest, blob in stored.items()}, sum(map(len, stored.values()))
        pieces = sum(each.alias_bytes for each in seals) // PIECE_BYTES + 1
        work = partial(_sections, by_slot, run.start * window_s, run.stop * window_s, self.clocks(), pieces)
        if nbytes < LEAST_FOR_A_CHILD and pieces == 1:
            sections = await in_thread_if_large(8 * nbytes, work)
        else:
            async with self._room:
                sections = await self.in_child(work)
        key = _key(each.alias_fingerprint for each in seals)  # an erasure may have come between
        await self._derived.write(name._replace(key=key), sections)
        return sections

    async def keep_up(self, node: str) -> None:
        """Makes the checkpoints of every lane that the node crews, so that it can take any of their seats at once."""
        done, clocks = None, None
        while True:
            seen, page = self._calendar.changed.count, self._calendar.page
            if (state := (page.closed // SHORT_RUN, page.roster, page.erasure_step)) != done:
                await keep_trying(partial(self._make_all, node), "checkpoint aliases", LONGEST_PAUSE_S)
            if clocks is None or changes(clocks, self.clocks()):
                clocks = self.clocks()
                await keep_trying(self._remake_mistimed, "checkpoint aliases by new clocks", LONGEST_PAUSE_S)
            done = state
            await self._calendar.changed.after(seen)
            await self.between_refreshes()

    async def _make_all(self, node: str) -> None:
        page, crews = self._calendar.page, self._calendar.placement().crews
        retained = range(max(page.alias_floor, page.first), page.closed)
        for own in (lane for lane, crew in enumerate(crews) if node in crew):
            for lane, slots in lanes_with_names_of(own, page.closed + LONG_RUN, retained, page.settings).items():
                for run in reversed(list(runs_over(slots, LONG_RUN, page))):
                    if await self._ensure(lane, run):
                        held = self._derived.held(KIND, lane)
                        await self._derived.remove(*(e for e in held if e.first in run and _run_of(e) != run))
                    else:
                        for short in runs_over(run, SHORT_RUN, page):
                            await self._ensure(lane, short)

    async def _ensure(self, lane: int, run: range) -> bool:
        if (name := await self.name_of(lane, run)) and not (_is_empty(name) or self._derived.holds(name)):
            await self._making.run(name, partial(self._make, name))
        return name is not None and (_is_empty(name) or self._derived.holds(name))

    async def _remake_mistimed(self) -> None:
        """A reader would get the same answers from them, but only by working the mistimed episodes out each time."""
        for name in self._derived.held(KIND):
            for file in (await self._derived.opened([name])).values():
                if len(await asyncio.to_thread(Checkpoint(str(name), file.read).remeasured, self.clocks())):
                    await self._making.run(name, partial(self._make, name))


def _run_of(name: DerivedName) -> range:
    return range(name.first, name.last + 1)


def _key(fingerprints: Iterable[int]) -> str:
    """Another release may have other rules."""
    return key_of([str(fingerprint), __version__]) if (fingerprint := reduce(xor, fingerprints, 0)) else "0"


def _is_empty(name: DerivedName) -> bool:
    return name.key == "0"


def _sections(stored: dict[int, bytes], start: int, end: int, clocks: Clocks, pieces: int) -> list[bytes]:
    saved = ((slot, alias) for slot, blob in sorted(stored.items()) for alias in unpack(blob).aliases)
    return sections_of(saved, start, end, clocks, pieces)
