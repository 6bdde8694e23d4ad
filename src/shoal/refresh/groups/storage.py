"""Reads and replaces the objects of the group records, which one crew keeps."""

import asyncio
import math
from collections.abc import Mapping, Sequence, Set
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.refresh.groups.files import GROUPS, INDEX, VOLUME, GroupFiles
from shoal.refresh.groups.index import IndexBlock
from shoal.refresh.groups.volume import Volume
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import Once, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.save.rerouting import writable_layout
from shoal.windows.seal.seals import Stored
from shoal.windows.store.catalog import FoundEntries
from shoal.windows.store.interface import Copy
from shoal.windows.store.objects import Holds, Objects

LANE = 5  # other duties have the lanes before it
LINGER_S = 120.0


class _ForBackup(NamedTuple):
    """The objects of a generation, and all later ones, stay until this time of the loop."""

    generation: int = 0
    digests: Set[str] = frozenset()
    until: float = -math.inf


class GroupStorage:
    """Also implements `Catalog`. `files` is the newest entry that this node has read, or None before there is one."""

    kinds: Sequence[str] = (VOLUME, INDEX)
    at_once = 4_096  # more than it has objects, since any of them may be the next to expire

    def __init__(self, name: str, calendar: Calendar, ledger: Ledger, network: Messenger, objects: Objects) -> None:
        self._name, self._calendar, self._ledger = name, calendar, ledger
        self._network, self._objects = network, objects
        self.files: GroupFiles | None = None
        self._volumes, self._reading = dict[str, Volume](), Once[str, Volume]()  # by digest
        self._listed, self._kept = set[str](), _ForBackup()

    @property
    def lane(self) -> int:
        return LANE % self._calendar.settings.founding_lanes

    @property
    def crew(self) -> Sequence[str]:
        return self._calendar.placement().crews[self.lane]

    @property
    def keepers(self) -> list[str]:
        """The nodes that may have the objects, with those in the best standing first."""
        names = dict.fromkeys((*self.crew, *(self.files.holders if self.files else ())))
        return self._calendar.page.best_first(name for name in names if name in self._calendar.urls)

    async def fresh(self) -> GroupFiles | None:
        if entry := await self._ledger.get(GROUPS):
            self.learn(msgspec.json.decode(entry.value, type=GroupFiles))
        return self.files

    async def keep_replaced(self) -> None:
        """For a while, so that a backup can copy the objects that it is about to list."""
        if files := await self.fresh():
            self._kept = _ForBackup(files.generation, self._listed, asyncio.get_running_loop().time() + LINGER_S)

    async def volumes(self, files: GroupFiles) -> list[Volume]:
        async def read(digest: str) -> Volume:
            blob = await self._objects.fetch(digest, files.holders, files.lane)
            volume = await asyncio.to_thread(msgspec.msgpack.decode, blob, type=Volume)
            if self._name in self.keepers and self.files and files.generation == self.files.generation:
                self._volumes[digest] = volume
            return volume

        digests = (each.digest for each in files.volumes)
        return [self._volumes.get(each) or await self._reading.run(each, partial(read, each)) for each in digests]

    async def block(self, files: GroupFiles, number: int) -> IndexBlock:
        if number not in files.blocks:
            return IndexBlock(number=number)
        blob = await self._objects.fetch(files.blocks[number].digest, files.holders, files.lane)
        return msgspec.msgpack.decode(blob, type=IndexBlock)

    async def lost(self, files: GroupFiles) -> set[str]:
        """The objects that every node which could have them says it has not."""
        if not (lacked := [copy.digest for copy in files.copies if not self._objects.has(copy.digest)]):
            return set()
        answers = await together(or_none(self._network.call(name, Holds(lacked))) for name in self.keepers)
        return set() if None in answers else set(lacked).difference(*filter(None, answers))

    @property
    def erasure_step(self) -> int:
        return self._calendar.page.erasure_step

    async def commit(self, new: GroupFiles, made: Mapping[str, bytes], made_at: int) -> bool:
        """Stores the objects that were `made`, and then the entry. False if another node has made this generation."""
        holders = await self._store(new, made, made_at) if made else None
        while True:
            entry = await self._ledger.get(GROUPS)
            old = msgspec.json.decode(entry.value, type=GroupFiles) if entry else replace(new, generation=0)
            if old.generation != new.generation - 1:
                return False
            new = replace(new, holders=holders or old.holders)
            if await self._ledger.swap(GROUPS, entry.revision if entry else 0, msgspec.json.encode(new)):
                self.learn(new)
                return True

    async def _store(self, new: GroupFiles, made: Mapping[str, bytes], made_at: int) -> tuple[str, ...]:
        """A holder has every object. If too few of the usual ones are up, those that stand in are sent them all."""
        nodes = writable_layout(self._calendar).crews[new.lane]

        async def send(copies: Sequence[Copy]) -> tuple[str, ...]:
            for copy in copies:
                blob = made.get(copy.digest) or await self._objects.fetch(copy.digest, new.holders, new.lane)
                having = [each.digest for each in new.copies] if copy == copies[-1] else []
                holders = await self._objects.store([(copy, blob)], nodes, having=having, made_at=made_at)
            return holders

        try:
            return await send([copy for copy in new.copies if copy.digest in made])
        except RetryLater:
            if set(nodes) <= set(new.holders):
                raise
        return await send(new.copies)

    async def serials(self, lanes: Sequence[int]) -> Sequence[range]:
        files = await self.fresh() if self.lane in lanes else None
        return [range(files.generation, files.generation + 1)] if files else []

    async def entries(self, lanes: Sequence[int], serials: range, afresh: bool) -> FoundEntries:
        """Most of its objects have earlier serials, so a change to their files would not have it looked at again."""
        return FoundEntries([self.files] if self.files else [], awaited=serials)

    async def scan(self, lane: int) -> Sequence[Stored]:
        return [files] if lane == self.lane and (files := await self.fresh()) else []

    def has_expired(self, copy: Copy) -> bool:
        """No generation lists an object again that an earlier one has left out."""
        if not self.files or copy.serial > self.files.generation or copy.digest in self._listed:
            return False
        is_kept = copy.serial > self._kept.generation or copy.digest in self._kept.digests
        return not (is_kept and asyncio.get_running_loop().time() < self._kept.until)

    def learn(self, item: Stored) -> None:
        assert isinstance(item, GroupFiles)
        if (old := self.files) and item.generation < old.generation:
            return
        if old and old.erased_in != item.erased_in:
            self._kept = _ForBackup()
        listed = {copy.digest for copy in item.copies}
        self._volumes = {digest: volume for digest, volume in self._volumes.items() if digest in listed}
        self.files, self._listed = item, listed
