"""Keeps the keys by which a lane's messages are searched for twins: a large object's in a derived file."""

import asyncio
from collections.abc import Awaitable, Callable, Set
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard

from shoal.identity.twins import Keys, Stray, keys_of
from shoal.records.table import Table
from shoal.refresh.work.prepared import Prepared, unmade
from shoal.runtime.memory import memory_limit
from shoal.runtime.tasks import Once, in_thread_if_large, or_none
from shoal.windows.calendar import Calendar
from shoal.windows.derived import DerivedFiles, DerivedKind, DerivedName
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import Source
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

KIND = "twins2"  # a change to the rules for keywords needs a new one
KEY_BYTES = 20
CHILDREN_AT_ONCE = max(memory_limit() >> 30, 1)
MOST_IN_MEMORY = memory_limit() // 128 // KEY_BYTES  # keys of small objects, for which a file would cost more
MOST_READ_AGAIN = 2 / 3  # of those may be of files, since every query's search goes through them all


class ObjectKeys(NamedTuple):
    keys: Keys
    strays: list[Stray]

    @classmethod
    def of_object(cls, stored: bytes, window_s: int) -> "ObjectKeys":
        return cls.of_tables(unmade(stored, 1, with_words=True), window_s)

    @classmethod
    def of_tables(cls, prepared: Prepared, window_s: int) -> "ObjectKeys":
        return cls(*keys_of(Table.concat([each.table for each in prepared.tables()]), window_s))

    @classmethod
    def of_sections(cls, key: bytes, rest: bytes, strays: bytes) -> "ObjectKeys":
        rest = zstandard.decompress(rest)
        marks, slot = np.frombuffer(rest[: len(key)], np.uint64), np.frombuffer(rest[len(key) :], np.uint32)
        return cls(Keys(np.frombuffer(key, np.uint64), slot, marks), msgspec.msgpack.decode(strays, type=list[Stray]))

    def sections(self) -> list[bytes]:
        key, slot, marks = (column.tobytes() for column in self.keys)
        return [key, zstandard.compress(marks + slot, 1), msgspec.msgpack.encode(self.strays)]


class TwinKeys:
    """`in_child` makes a large object's keys in another process, if this node has any.

    `ready_tables` gives an object's tables if a refresh has left them, which spares most of that work.
    """

    def __init__(self, calendar: Calendar, objects: Objects, seals: Seals, derived: DerivedFiles) -> None:
        self._calendar, self._objects, self._seals, self._derived = calendar, objects, seals, derived
        self.in_child: Callable[[Callable[[], ObjectKeys]], Awaitable[ObjectKeys]] = asyncio.to_thread
        self.ready_tables: Callable[[Source], Prepared | None] = lambda _: None
        self._in_memory, self._keys_in_memory, self._floor = dict[DerivedName, ObjectKeys](), 0, 0
        self._making = Once[DerivedName, ObjectKeys | None]()
        self._room = asyncio.Semaphore(CHILDREN_AT_ONCE)
        derived.kinds[KIND] = DerivedKind(lambda name, page: name.first < page.floor, self._is_current)

    async def of(self, source: Source) -> ObjectKeys | None:
        """Of one window's object, or None if that cannot be read."""
        name = DerivedName(KIND, source.lane, source.first, source.slot, source.objects[0].digest)
        if name in self._in_memory:
            return self._in_memory[name]
        return await self._making.run(name, partial(self._read_or_make, name, source))

    async def _read_or_make(self, name: DerivedName, source: Source) -> ObjectKeys | None:
        if sections := await self._derived.read(name):
            read = ObjectKeys.of_sections(*sections)
            if self._keys_in_memory + len(read.keys.key) < MOST_READ_AGAIN * MOST_IN_MEMORY and not source.is_small:
                self._hold(name, read)
            return read
        if (indexed := await self._make(source)) is None:
            return None
        if source.is_small and self._keys_in_memory < MOST_IN_MEMORY:
            self._hold(name, indexed)
        else:
            await self._derived.write(name, await asyncio.to_thread(indexed.sections), replaces=False)
        return indexed

    def _hold(self, name: DerivedName, indexed: ObjectKeys) -> None:
        self._in_memory[name] = indexed
        self._keys_in_memory += len(indexed.keys.key)

    async def _make(self, source: Source) -> ObjectKeys | None:
        """Large objects take turns, since each needs a child, and many searches may be under way."""
        if not source.is_small and (prepared := self.ready_tables(source)):
            async with self._room:
                return await self.in_child(partial(ObjectKeys.of_tables, prepared, self._calendar.settings.window_s))
        if (stored := await or_none(source.fetch(self._objects))) is None:
            return None
        work = partial(ObjectKeys.of_object, stored, self._calendar.settings.window_s)
        if source.is_small:
            return await in_thread_if_large(len(stored), work)
        async with self._room:
            return await self.in_child(work)

    async def forget_before(self, slot: int) -> None:
        if slot > self._floor:
            self._floor = slot
            self._keep(lambda name: name.last >= slot)
        if old := [name for name in self._derived.held(KIND) if name.last < slot]:
            await or_none(self._derived.remove(*old))

    def forget_all_but(self, digests: Set[str]) -> None:
        self._keep(lambda name: name.key in digests)

    def _keep(self, is_wanted: Callable[[DerivedName], bool]) -> None:
        self._in_memory = {name: indexed for name, indexed in self._in_memory.items() if is_wanted(name)}
        self._keys_in_memory = sum(len(each.keys.key) for each in self._in_memory.values())

    async def _is_current(self, name: DerivedName) -> bool:
        seal = await self._seals.get(Window(name.lane, name.last))
        return seal is not None and any(copy.digest == name.key for copy in seal.copies)
