"""The names that retained versions, kept cases and the table of people have. All of those outlast the aliases."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays.runs import distinct, is_in
from shoal.casework.case_store import CasePointer, CaseStore
from shoal.casework.verdicts.store import VerdictStore
from shoal.identity.names import founding_name
from shoal.records.record import stable_hashes
from shoal.refresh.archive.entries import Head, Pointer
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.index import place_of_case
from shoal.refresh.groups.recall import GroupRecall
from shoal.refresh.groups.record import names_in
from shoal.refresh.result import Result
from shoal.runtime.tasks import or_none
from shoal.windows.store.lost import LOST

Hashes = NDArray[np.uint64]


class Remembered(NamedTuple):
    """`unindexed` has the hashes of the names that the index may lack, and `ruled_on` of those whom decisions name.

    `belated` are the names that have just become known from an earlier range, as by a reissue. Unless it `is_whole`,
    some object could not be read.
    """

    unindexed: Hashes
    ruled_on: Hashes
    belated: set[str]
    is_whole: bool


class _Source(NamedTuple):
    digest: str
    end: int
    read: Callable[[], Awaitable[set[str]]]


def among(names: Iterable[str], hashes: Hashes) -> set[str]:
    """Those of the names whose hashes are in the sorted array."""
    if not (len(hashes) and (some := list(names))):
        return set()
    wanted = stable_hashes(some)
    is_there = hashes[np.searchsorted(hashes, wanted) % len(hashes)] == wanted
    return {some[place] for place in np.flatnonzero(is_there).tolist()}


def _united(arrays: Iterable[Hashes]) -> Hashes:
    return distinct(np.concatenate([np.empty(0, np.uint64), *arrays]))


def _founders_in(result: Result) -> set[str]:
    return set(map(founding_name, (*result.members, *(each.user for each in result.capped.loudest))))


class RememberedNames:
    """The index knows most. Any other object is read once, and its names are kept as hashes."""

    def __init__(self, archive: Archive, recall: GroupRecall, cases: CaseStore, verdicts: VerdictStore) -> None:
        self._verdicts = verdicts
        self._archive, self._recall, self._cases, self._read_through = archive, recall, cases, 0
        self._hashes: dict[str, Hashes] | None = None
        self._last_case = 0

    async def read(self, head: Head, belated_before: int) -> Remembered:
        """At the first call nothing is belated, since another node or process has looked after what is there."""
        last_case = await self._cases.last_number()
        sources, known, belated = await self._sources(head), self._hashes or {}, set[str]()
        before, hashes = await asyncio.to_thread(_united, known.values()), dict[str, Hashes]()
        for source in sources:
            if source.digest in known:
                hashes[source.digest] = known[source.digest]
            elif (names := await or_none(source.read())) is not None:
                hashes[source.digest] = await asyncio.to_thread(stable_hashes, names)
                if self._hashes is not None and source.end <= belated_before:
                    belated |= names - among(names, before)
        if belated and await self._archive.groups.is_in_use():
            were_held = await self._archive.groups.are_held(stable_hashes(belated).tolist(), self._read_through + 1)
            belated = set(compress(belated, ~were_held))
        unfiled = await self._recall.unfiled_groups(head)
        in_groups = await asyncio.to_thread(lambda: stable_hashes(set[str]().union(*map(names_in, unfiled))))
        self._hashes, self._read_through, self._last_case = hashes, head.version, last_case
        ruled_on = await self._verdicts.read(lambda book, _: book.people.name_hashes())
        every = await asyncio.to_thread(_united, [*hashes.values(), in_groups, ruled_on])
        return Remembered(every, ruled_on, belated, all(each.digest in hashes for each in sources))

    async def among(self, hashes: Hashes, remembered: Remembered) -> NDArray[np.bool_]:
        """Whether anything may have each of these names."""
        are_there = await asyncio.to_thread(is_in, hashes, remembered.unindexed)
        if not are_there.all() and await self._archive.groups.is_in_use():
            are_there |= await self._archive.groups.are_held(hashes.tolist())
        return are_there

    async def _sources(self, head: Head) -> list[_Source]:
        """Those that the index lacks, and those that are new since the last call."""
        files, pointers = await self._archive.groups.storage.fresh(), await self._cases.listed()

        def is_wanted(place: int, is_new: bool) -> bool:
            return (is_new and self._hashes is not None) or not (files and files.is_indexed(place))

        def in_cases() -> list[_Source]:
            return [
                _Source(each.digest, kept.end, partial(self._in_kept, each))
                for each, kept in pointers
                if is_wanted(place_of_case(each.number), each.number > self._last_case)
            ]

        unknown = await asyncio.to_thread(
            lambda: [each for each in head.versions if is_wanted(each, each > self._read_through)]
        )
        versions = await self._archive.pointers_of(unknown)
        sources = [_Source(each.digest, each.end, partial(self._in_version, each)) for each in versions]
        sources += await asyncio.to_thread(in_cases)
        return [each for each in sources if each.digest != LOST]

    async def _in_version(self, pointer: Pointer) -> set[str]:
        published = await self._archive.load(pointer.copies[0], pointer.holders)
        return await asyncio.to_thread(lambda: _founders_in(msgspec.json.decode(published.result, type=Result)))

    async def _in_kept(self, pointer: CasePointer) -> set[str]:
        report = (await self._cases.read(pointer)).report
        return _founders_in(report) | {founding_name(name) for each in report.hidden or () for name in each.members}
