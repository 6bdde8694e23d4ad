"""Lists the retained versions, and searches them for a user, a keyword or a group, a page of versions at a time."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.analysis.findings import Group
from shoal.records.keywords import keywords
from shoal.records.record import fold, stable_hash, stable_hashes
from shoal.refresh.archive import Archive, Pointer
from shoal.refresh.result import Track
from shoal.windows.tasks import Once, or_none, together

PAGE_VERSIONS = 200
LOADS_AT_ONCE = 32
MOST_CACHED_BYTES = 64 << 20
_GROUP_BYTES, _NAME_BYTES = 1500, 150


class Version(msgspec.Struct):
    """`superseded_by` is the newest version of the same range, if this is not it. `missing` counts windows."""

    version: int
    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    missing: int
    superseded_by: int | None


class Versions(msgspec.Struct):
    """Newest first. Pass `next` as `before` for older ones; it is null on the last page."""

    versions: list[Version]
    next: int | None


class Match(msgspec.Struct):
    """A group as one stored version has it. `member` is the person behind the name that was looked up."""

    result: Version
    group: str
    score: float
    size: int
    status: str
    keywords: list[str]
    member: str | None


class Matches(msgspec.Struct):
    """Newest first. `unreadable` lists the versions of this page that could not be searched just now."""

    matches: list[Match]
    searched: int
    unreadable: list[int]
    next: int | None


class _Stored(msgspec.Struct):
    groups: list[Group]
    other_names: dict[str, list[str]] = {}
    tracking: dict[str, Track] = {}


class _Row(msgspec.Struct, gc=False):
    id: str
    score: float
    size: int
    status: str
    keywords: list[str]


@dataclass(frozen=True)
class _Index:
    """One version, in little memory: `members` has the hashes of each row's members in turn."""

    rows: list[_Row]
    members: NDArray[np.uint64]
    people: dict[str, list[str]]

    @classmethod
    def of(cls, encoded: msgspec.Raw) -> "_Index":
        stored, people = msgspec.json.decode(encoded, type=_Stored), dict[str, list[str]]()
        for person, names in stored.other_names.items():
            for name in names:
                people.setdefault(name, []).append(person)
        statuses = {group: track.status for group, track in stored.tracking.items()}
        rows = [_Row(g.id, g.score, len(g.members), statuses.get(g.id, ""), g.keywords) for g in stored.groups]
        return cls(rows, stable_hashes(name for group in stored.groups for name in group.members), people)

    @property
    def nbytes(self) -> int:
        return self.members.nbytes + _GROUP_BYTES * (len(self.rows) + 1) + _NAME_BYTES * len(self.people)

    def rows_of(self, person: str) -> list[_Row]:
        places = np.flatnonzero(self.members == np.uint64(stable_hash(person)))
        ends = np.cumsum([row.size for row in self.rows]) if len(places) else places
        return [self.rows[row] for row in np.searchsorted(ends, places, side="right").tolist()]


Search = Callable[[_Index], list[tuple[_Row, str | None]]]


def for_user(name: str) -> Search:
    """Under their own name, or one that they spoke under."""
    name = fold(name)
    return lambda index: [(row, who) for who in (name, *index.people.get(name, ())) for row in index.rows_of(who)]


def for_keyword(text: str) -> Search:
    """The text is read as a message's would be, and a group must have all of its keywords."""
    wanted = set(keywords(text)) or {text}
    return lambda index: [(row, None) for row in index.rows if text in row.keywords or wanted <= set(row.keywords)]


def for_group(group: str) -> Search:
    return lambda index: [(row, None) for row in index.rows if row.id == group]


class History:
    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._cache, self._cached_bytes = OrderedDict[int, _Index](), 0
        self._loading, self._room = Once[int, _Index](), asyncio.Semaphore(LOADS_AT_ONCE)

    async def versions(self, before: int | None) -> Versions:
        page, following = await self._page(before)
        return Versions([version for _, version in page], following)

    async def search(self, search: Search, before: int | None) -> Matches:
        page, following = await self._page(before)
        indexes = await together(or_none(self._index(pointer)) for pointer, _ in page)
        matches, unreadable = list[Match](), list[int]()
        for (_, version), index in zip(page, indexes, strict=True):
            if index is None:
                unreadable.append(version.version)
            else:
                matches += [
                    Match(version, r.id, r.score, r.size, r.status, r.keywords, who) for r, who in search(index)
                ]
        return Matches(matches, len(page) - len(unreadable), unreadable, following)

    async def may_have(self, group: str) -> bool:
        """False only if every retained version was searched in vain."""
        found = await self.search(for_group(group), None)
        while not (found.matches or found.unreadable) and found.next:
            found = await self.search(for_group(group), found.next)
        return bool(found.matches or found.unreadable)

    async def _page(self, before: int | None) -> tuple[list[tuple[Pointer, Version]], int | None]:
        head = await self._archive.fresh_head()
        stop = min(before or head.version + 1, head.version + 1)
        first = max(head.oldest, stop - PAGE_VERSIONS)
        pointers = (await self._archive.pointers(range(first, stop)))[::-1] if first < stop else []
        ends = [pointer.end for pointer in pointers]
        newest = await self._archive.newest_versions(min(ends), max(ends)) if ends else {}

        def described(pointer: Pointer) -> Version:
            later = newest.get(pointer.end, 0)
            superseded_by = later if later > pointer.version else None
            return Version(pointer.version, pointer.start, pointer.end, len(pointer.missing), superseded_by)

        return [(pointer, described(pointer)) for pointer in pointers], first if first > head.oldest else None

    async def _index(self, pointer: Pointer) -> _Index:
        if pointer.version in self._cache:
            self._cache.move_to_end(pointer.version)
            return self._cache[pointer.version]
        return await self._loading.run(pointer.version, partial(self._load, pointer))

    async def _load(self, pointer: Pointer) -> _Index:
        async with self._room:
            index = self._cache[pointer.version] = _Index.of((await self._archive.load(pointer)).result)
        self._cached_bytes += index.nbytes
        while self._cached_bytes > MOST_CACHED_BYTES:
            self._cached_bytes -= self._cache.popitem(last=False)[1].nbytes
        return index
