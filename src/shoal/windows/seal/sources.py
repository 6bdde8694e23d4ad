"""Finds the sealed records of some stretch of time, whichever windows took them, and merges their copies."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple
from weakref import WeakKeyDictionary

import msgspec

from shoal.runtime.memory import memory_limit
from shoal.runtime.tasks import in_thread_to_its_end, together
from shoal.windows.rows import joined, rows_of
from shoal.windows.seal.contents import ALL, Only, records_in, stored
from shoal.windows.seal.seals import MOST_SMALL_RECORDS, Seal
from shoal.windows.seal.union import Distinct
from shoal.windows.settings import Settings, Window
from shoal.windows.store.objects import Objects

MERGED_SHARE = 1 / 8  # of a node's memory: more than a lane may save for one slot
MERGES_AT_ONCE = max(memory_limit() >> 30, 1)  # in each queue

_queues = WeakKeyDictionary[Objects, dict[int | None, asyncio.Semaphore]]()


class StoredObject(NamedTuple):
    digest: str
    holders: tuple[str, ...]


class Source(msgspec.Struct, frozen=True):
    """Records of one lane that are loaded together. Their own times are in the slots from `first` to `last`.

    It is a window's own records, or the late ones of the same time from any number of windows. `slot` is that of one
    such window, and all have the same lanes. There are at least `records`. Only those `within` these times are wanted.
    """

    lane: int
    slot: int
    first: int
    last: int
    records: int
    objects: tuple[StoredObject, ...]
    within: tuple[int, int] | None = None
    window_s: int = 1

    @property
    def is_late(self) -> bool:
        return self.last < self.slot

    @property
    def key(self) -> tuple[object, ...]:
        """Equal for sources of the same records, whoever holds them."""
        return self.within, *(each.digest for each in self.objects)

    @property
    def is_small(self) -> bool:
        return self.within is None and self.records * len(self.objects) <= MOST_SMALL_RECORDS

    def overlaps(self, slots: range) -> bool:
        return self.first < slots.stop and slots.start <= self.last

    async def locate(self, objects: Objects) -> None:
        """Raises RetryLater unless each object is held by a node that answers."""
        for each in self.objects:
            await objects.locate(*each, self.lane)

    async def fetch(self, objects: Objects, niceness: int | None = None, only: Only = ALL) -> bytes:
        """As one object. A large one is read a part at a time, so memory follows the distinct records.

        Those are merged in the node's own process, so they take turns. Each `niceness` has a queue of its own.
        It may leave out the messages that are not `only` those, which spares merging them.
        """
        if len(self.objects) == 1 and self.within is None:
            return await objects.fetch(*self.objects[0], self.lane)
        records, most_bytes = Distinct(self.window_s), memory_limit() * MERGED_SHARE
        if self.is_small:
            for sealed in await together(objects.fetch(*each, self.lane) for each in self.objects):
                self._add(records, only, sealed)
            return self._stored(records)
        async with _queues.setdefault(objects, {}).setdefault(niceness, asyncio.Semaphore(MERGES_AT_ONCE)):
            try:
                for each in self.objects:
                    await in_thread_to_its_end(partial(self._add, records, only, await objects.fetch(*each, self.lane)))
                    if records.least_bytes > most_bytes:
                        most = f"{most_bytes / 2**20:,.0f} MiB"
                        raise MemoryError(f"one lane has over {most} of late records of the same time")
                return await in_thread_to_its_end(partial(self._stored, records))
            finally:
                del records  # a cancelled task stays in a cycle with its error

    def _stored(self, records: Distinct) -> bytes:
        return stored(Window(self.lane, self.slot), records.ordered(), is_kept=False)

    def _add(self, records: Distinct, only: Only, sealed: bytes) -> None:
        blob = records_in(sealed, only)
        if self.within:
            ts = (rows := rows_of(blob))["ts"]
            blob = joined(blob, rows[(ts >= self.within[0]) & (ts < self.within[1])])
        records.add(blob)


def sources_in(seal: Seal, slots: range, settings: Settings) -> list[Source]:
    """One for each of the window's objects that may have records of these slots."""

    def source(first: int, last: int, records: int, digest: str, within: tuple[int, int] | None = None) -> Source:
        objects = (StoredObject(digest, seal.holders),)
        return Source(seal.lane, seal.slot, first, last, records, objects, within, settings.window_s)

    if seal.late and not seal.parts:  # the format of 0.2.0, which keeps all times in one object
        held = [slot for run in (*seal.late_runs, [seal.slot]) for slot in run if slot in slots]
        if not (held and seal.records):
            return []
        if seal.slot in slots and (seal.slot - seal.late_runs[0].start) * settings.window_s <= settings.horizon_s:
            return [source(seal.late_runs[0].start, seal.slot, seal.records, seal.digest)]
        within = slots.start * settings.window_s, slots.stop * settings.window_s
        return [source(held[0], held[-1], 0, seal.digest, within)]
    parts = seal.parts if seal.holds_late(slots) else ()
    late = [source(part.first, part.last, part.records, part.digest) for part in parts]
    main = [source(seal.slot, seal.slot, seal.own_records, seal.digest)] if seal.own_records else []
    return [each for each in (*main, *late) if each.overlaps(slots)]


def merged(sources: Iterable[Source], settings: Settings) -> list[Source]:
    """The late sources that begin at the same time become one."""
    groups = defaultdict[object, list[Source]](list)
    for each in sorted(sources, key=lambda each: (each.slot, each.first)):
        alike = each.lane, settings.lanes_in(each.slot), each.first, each.within
        groups[alike if each.is_late else each].append(each)
    return [
        msgspec.structs.replace(
            group[-1],
            last=max(each.last for each in group),
            records=max(each.records for each in group),
            objects=tuple(stored for each in group for stored in each.objects),
        )
        for group in groups.values()
    ]


def sources_of(seals: Iterable[Seal], slots: range, settings: Settings) -> list[Source]:
    return merged((source for seal in seals for source in sources_in(seal, slots, settings)), settings)
