"""The audit log as it is kept: loose events are packed into objects, which repair keeps on one crew."""

import asyncio
import itertools
import math
from collections.abc import Iterable, Sequence

import msgspec
import zstandard

from shoal.access.audit import LOOSE, Batch, lost_events
from shoal.access.audit_event import Event
from shoal.ledger.interface import Entry, Ledger
from shoal.runtime.tasks import keep_trying
from shoal.runtime.terminal import moment
from shoal.windows.calendar import Calendar
from shoal.windows.save.rerouting import writable_layout
from shoal.windows.seal.contents import digest_of
from shoal.windows.seal.seals import Stored
from shoal.windows.store.catalog import FoundEntries
from shoal.windows.store.interface import LOST, Copy
from shoal.windows.store.objects import Objects

PARTS = "audit/part/"
LANE = 0
LOOK_EVERY_S = 30.0
PART_EVENTS = 1_000  # about 250 kB of the ledger
PART_BYTES = 4 << 20  # fewer events make a part if their calls are very long
MOST_EVENTS = 1_000_000  # the ledger then holds at most 1,000 pointers


class Part(Stored, frozen=True, kw_only=True):
    """It holds `events` events, from time `first` to `last`."""

    number: int
    digest: str
    events: int
    first: float
    last: float

    @property
    def key(self) -> str:
        return f"{PARTS}{self.number:012}"

    @property
    def serial(self) -> int:
        return self.number

    @property
    def copies(self) -> list[Copy]:
        return [Copy("audit", self.lane, self.number, self.digest)]

    @property
    def as_lost(self) -> Event:
        """What readers get in place of its events, if a restored backup lacked them."""
        since = f"a restored backup lacked these events, the first from {moment(self.first)}"
        return lost_events(self.last, since, self.events)


class AuditLog:
    """Also implements `Catalog`."""

    kinds: Sequence[str] = ("audit",)
    at_once = 256

    def __init__(self, name: str, calendar: Calendar, ledger: Ledger, objects: Objects) -> None:
        self._name, self._calendar, self._ledger, self._objects = name, calendar, ledger, objects
        self._oldest = 0

    async def read(self, start: float, end: float, name: str | None, limit: int) -> list[Event]:
        """The newest that match, oldest first. The loose ones are read first, so that packing hides none."""

        def matching(events: Iterable[Event]) -> set[Event]:
            return {each for each in events if start <= each.at < end and name in (None, each.name)}

        found = _in_order(matching(_events_in((await self._loose()).values())))[-limit:]
        for part in sorted(await self._parts(), key=lambda part: -part.last):
            needed_from = found[0].at if len(found) == limit else -math.inf
            if part.last >= max(start, needed_from) and part.first < end:
                events = {part.as_lost} if part.digest == LOST else matching(await self._events_of(part))
                found = _in_order(events.union(found))[-limit:]
                await asyncio.sleep(0)
        return found

    async def _events_of(self, part: Part) -> list[Event]:
        blob = await self._objects.fetch(part.digest, part.holders, part.lane)
        return msgspec.json.decode(zstandard.decompress(blob), type=Batch).events

    async def keep_packing(self) -> None:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            if self._name == self._calendar.placement().crews[LANE][0]:
                await keep_trying(self.pack, "pack the audit log", LOOK_EVERY_S)

    async def pack(self) -> None:
        """A packer that dies midway leaves some events in two places, and readers count them once."""
        loose = await self._loose()
        events = _in_order(_events_in(loose.values()))
        if len(events) < PART_EVENTS and sum(len(each.value) for each in loose.values()) < PART_BYTES:
            return
        parts, erased, step = await self._parts(), self._calendar.erased, self._calendar.page.erasure_step
        events = await asyncio.to_thread(lambda: [event.without(erased) for event in events])
        blob = zstandard.compress(msgspec.json.encode(Batch(events)))
        number, digest = parts[0].number + 1 if parts else 0, digest_of(blob)
        crew = writable_layout(self._calendar).crews[LANE]
        holders = await self._objects.store([(Copy("audit", LANE, number, digest), blob)], crew, made_at=step)
        span = {"first": events[0].at, "last": events[-1].at}
        part = Part(lane=LANE, holders=holders, number=number, digest=digest, events=len(events), **span)
        if await self._ledger.swap(part.key, 0, msgspec.json.encode(part)):
            for run, newest in {key.rpartition("/")[0]: key for key in loose}.items():
                await self._ledger.delete(f"{run}/", f"{newest} ")
            await self._expire([part, *parts])

    async def _expire(self, parts: Sequence[Part]) -> None:
        totals = itertools.accumulate(part.events for part in parts)
        if oldest := next((part for part, total in zip(parts, totals, strict=True) if total >= MOST_EVENTS), None):
            await self._ledger.delete(PARTS, oldest.key)

    async def _loose(self) -> dict[str, Entry]:
        return await self._ledger.scan(LOOSE, LOOSE + "~")

    async def _parts(self) -> list[Part]:
        """Newest first."""
        entries = await self._ledger.scan(PARTS, PARTS + "~")
        parts = [msgspec.json.decode(entry.value, type=Part) for entry in reversed(entries.values())]
        self._oldest = max(self._oldest, parts[-1].number if parts else 0)
        return parts

    async def serials(self, lanes: Sequence[int]) -> Sequence[range]:
        return (
            [range(parts[-1].number, parts[0].number + 1)] if LANE in lanes and (parts := await self._parts()) else []
        )

    async def entries(self, lanes: Sequence[int], serials: range, afresh: bool) -> FoundEntries:
        return FoundEntries([part for part in await self._parts() if part.number in serials])

    async def scan(self, lane: int) -> Sequence[Stored]:
        return await self._parts() if lane == LANE else []

    def has_expired(self, copy: Copy) -> bool:
        return copy.serial < self._oldest

    def learn(self, item: Stored) -> None:
        """Nothing is remembered: only one crew reads the parts."""


def _events_in(entries: Iterable[Entry]) -> set[Event]:
    return {event for entry in entries for event in msgspec.json.decode(entry.value, type=Batch).events}


def _in_order(events: Iterable[Event]) -> list[Event]:
    return sorted(events, key=lambda event: (event.at, event.node))
