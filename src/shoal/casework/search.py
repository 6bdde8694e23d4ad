"""Searches stored results where they are held, so that each node indexes only its share of them."""

import asyncio
import sys
from collections import OrderedDict
from collections.abc import Container, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import starmap

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.casework.term import Term
from shoal.records.record import stable_hash, stable_hashes
from shoal.refresh.archive.entries import Pointer
from shoal.refresh.archive.versions import Archive
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import Once, in_thread_if_large, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.store.interface import Copy, Disk

INDEX_EVERY_S = 7.0
MOST_READY = 128
LOADS_AT_ONCE = 8
MOST_CACHED_BYTES = 96 << 20
_GROUP_BYTES, _NAME_BYTES = 400, 200


class Row(msgspec.Struct, array_like=True, gc=False):
    id: str
    score: float
    size: int
    status: str
    keywords: tuple[str, ...]


Hits = list[tuple[Row, str | None]]
"""Each matching group, and for a user, the member that they are."""


class SearchResults(Call[list[tuple[str, Hits]]]):
    """The hits in each result that the route's nodes look after among these versions, by the result's digest."""

    traffic = "casework"
    route: Route
    term: Term
    first: int
    last: int


class SearchVersions(Call[list[tuple[str, Hits]]]):
    """The same for just these versions."""

    traffic = "casework"
    route: Route
    term: Term
    versions: frozenset[int]


class _Group(msgspec.Struct, gc=False):
    id: str
    score: float
    members: list[str]
    keywords: list[str]


class _Track(msgspec.Struct, gc=False):
    status: str


class _StoredResult(msgspec.Struct):
    groups: list[_Group]
    other_names: dict[str, list[str]] = {}
    tracking: dict[str, _Track] = {}


@dataclass(frozen=True)
class _Index:
    """One result, in little memory. `members` has the hashes of each row's members in turn, up to its `ends`."""

    version: int
    rows: list[Row]
    members: NDArray[np.uint64]
    ends: NDArray[np.int64]
    people: dict[str, list[str]]

    @classmethod
    def of(cls, version: int, encoded: msgspec.Raw) -> "_Index":
        stored, people = msgspec.json.decode(encoded, type=_StoredResult), dict[str, list[str]]()
        for person, names in stored.other_names.items():
            for name in names:
                people.setdefault(name, []).append(person)
        statuses = {group: track.status for group, track in stored.tracking.items()}
        rows = [
            Row(g.id, g.score, len(g.members), statuses.get(g.id, ""), tuple(map(sys.intern, g.keywords)))
            for g in stored.groups
        ]
        members = stable_hashes([name for group in stored.groups for name in group.members])
        return cls(version, rows, members, np.cumsum([row.size for row in rows], dtype=np.int64), people)

    @property
    def nbytes(self) -> int:
        return self.members.nbytes + _GROUP_BYTES * (len(self.rows) + 2) + _NAME_BYTES * len(self.people)

    def hits(self, term: Term) -> Hits:
        if term.kind == "group":
            return [(row, None) for row in self.rows if row.id in term.also]
        if term.kind == "keyword":
            return [(row, None) for row in self.rows if term.is_among(row.keywords)]
        people = dict.fromkeys((term.name, *self.people.get(term.name, ()), *term.also))
        return [(row, who) for who in people for row in self._rows_of(who)]

    def _rows_of(self, person: str) -> list[Row]:
        places = np.flatnonzero(self.members == np.uint64(stable_hash(person)))
        return [self.rows[row] for row in np.searchsorted(self.ends, places, side="right").tolist()]


class Search:
    """The first of a lane's crew looks after its results. Whatever nobody has searched, the asker fetches itself."""

    def __init__(self, name: str, calendar: Calendar, network: Messenger, disk: Disk, archive: Archive) -> None:
        self.handlers: Handlers = {SearchResults: self._search_share, SearchVersions: self._search_share}
        self._name, self._calendar, self._network, self._disk, self._archive = name, calendar, network, disk, archive
        self._cache, self._cached_bytes = OrderedDict[str, _Index](), 0
        self._loading, self._room = Once[str, _Index](), asyncio.Semaphore(LOADS_AT_ONCE)

    async def hits(self, term: Term, pointers: Sequence[Pointer]) -> list[Hits | None]:
        """For each pointer; None where the result cannot be read."""
        if not (versions := frozenset(pointer.version for pointer in pointers)):
            return []
        route, has_index = Route.from_node(self._name, self._calendar), await self._archive.groups.is_in_use()
        call = (
            SearchVersions(route, term, versions)
            if has_index
            else SearchResults(route, term, min(versions), max(versions))
        )
        are_few = has_index and len(versions) <= LOADS_AT_ONCE
        may_be_misread = self._calendar.page.is_upgrading and term.has_link  # by a node of the previous release
        found = {} if are_few or may_be_misread else dict(await self._search_share(call))
        found |= await self._search(term, [(p.copies[0], p.holders) for p in pointers if p.digest not in found])
        return [found.get(pointer.digest) for pointer in pointers]

    async def keep_ready(self) -> None:
        """Indexes this node's share of the newest results, one at a time, so that a first look-up is quick too."""
        tried, newest = list[Copy](), 0
        while True:
            await asyncio.sleep(INDEX_EVERY_S)
            if newest == self._archive.head.version:
                continue
            newest = self._archive.head.version
            share = self._share(range(newest - MOST_READY, newest + 1))
            for copy in set(share).difference(tried):
                await self._index(copy, ())
            tried, series_of = share, self._archive.series_of
            self.forget_all_but(
                {at for at, each in self._cache.items() if each.version >= series_of(each.version).head.oldest}
            )

    def forget_all_but(self, digests: Container[str]) -> None:
        for digest in [each for each in self._cache if each not in digests]:
            self._cached_bytes -= self._cache.pop(digest).nbytes

    def _share(self, versions: Container[int]) -> list[Copy]:
        lanes = {lane for lane, crew in enumerate(self._calendar.placement().crews) if crew[0] == self._name}
        results = (copy for copy in self._disk.copies().values() if copy.kind in ("result", "long"))
        return [copy for copy in results if copy.lane in lanes and copy.serial in versions]

    async def _search_share(self, call: SearchResults | SearchVersions) -> list[tuple[str, Hits]]:
        versions = call.versions if isinstance(call, SearchVersions) else range(call.first, call.last + 1)
        own = self._search(call.term, [(copy, ()) for copy in self._share(versions)])
        rest = ask_the_rest(
            self._network, call.route, lambda route: replace(call, route=route), self._calendar.page.away
        )
        mine, theirs = await asyncio.gather(own, rest)
        return [*mine.items(), *theirs]

    async def _search(self, term: Term, results: Sequence[tuple[Copy, Sequence[str]]]) -> dict[str, Hits]:
        indexes = zip(results, await together(starmap(self._index, results)), strict=True)
        return {copy.digest: index.hits(term) for (copy, _), index in indexes if index}

    async def _index(self, copy: Copy, holders: Sequence[str]) -> _Index | None:
        load = partial(self._load, copy, holders)
        return self._cache.get(copy.digest) or await or_none(self._loading.run(copy.digest, load))

    async def _load(self, copy: Copy, holders: Sequence[str]) -> _Index:
        async with self._room:
            result = (await self._archive.load(copy, holders)).result
            index = self._cache[copy.digest] = await in_thread_if_large(
                len(result), partial(_Index.of, copy.serial, result)
            )
        self._cached_bytes += index.nbytes
        while self._cached_bytes > MOST_CACHED_BYTES:
            self._cached_bytes -= self._cache.popitem(last=False)[1].nbytes
        return index
