"""Lists the retained versions, and searches them for a user, a keyword or a group, a page of versions at a time."""

from bisect import bisect_left
from collections.abc import Sequence, Set

import msgspec

from shoal.casework.names import Names, Person
from shoal.casework.search import Search
from shoal.casework.term import Term
from shoal.casework.versions import Match, Matches, Version, Versions
from shoal.refresh.archive.entries import Pointer
from shoal.refresh.archive.versions import Archive
from shoal.refresh.groups.recall import GroupRecall
from shoal.refresh.result import is_long
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none

PAGE_VERSIONS = 2000
FIRST_PAGE_VERSIONS = 20
AFTER_EVERY_LONG = 10**12  # as `before`, which says by itself which series is meant


class History:
    def __init__(self, archive: Archive, recall: GroupRecall, search: Search, names: Names) -> None:
        self._archive, self._recall, self._search, self._names = archive, recall, search, names

    async def versions(self, before: int | None, limit: int) -> Versions:
        """It reads on past the numbers of dropped versions, until the page is full."""
        numbers, following = await self._page(before, limit)
        if before is None:
            self._archive.head.require_latest()
        found = await self._described(numbers)
        while following and len(found) < limit:
            numbers, following = await self._page(following, PAGE_VERSIONS)
            found += await self._described(numbers)
        versions = [version for _, version in found[:limit]]
        return Versions(versions, versions[-1].version if found[limit:] else following, list(self._archive.outages))

    async def people_of(self, term: Term) -> Set[Person] | None:
        """Those behind a user's name. None if that cannot be known just now."""
        return await or_none(self._names.people_known_as(term.name)) if term.kind == "user" else set()

    async def look_up(
        self,
        term: Term,
        before: int | None = None,
        limit: int = PAGE_VERSIONS,
        people: Set[Person] | None = frozenset(),
    ) -> Matches:
        numbers, following = await self._page(before, limit)
        same = await self._archive.restored.read()
        names = tuple(sorted({name for person in people or () for name in person.labels}))
        term = msgspec.structs.replace(term, also=same.ids_of(term.text) if term.kind == "group" else names)
        likely = list(numbers)
        if term.is_indexed:
            likely = await self._archive.groups.versions_with(numbers, term.hashes, is_link=term.has_link)
        page = await self._described(likely)
        found = await self._search.hits(term, [pointer for pointer, _ in page])
        matches = [
            Match(version, row.id, row.score, row.size, row.status, row.keywords, who, same.current(row.id))
            for (_, version), hits in zip(page, found, strict=True)
            for row, who in hits or ()
            if who not in names or who == term.name or any(each.is_member(who, version.end) for each in people or ())
        ]
        unreadable = [version.version for (_, version), hits in zip(page, found, strict=True) if hits is None]
        shown = None if people is None else sorted({person.shown for person in people} - {term.name})
        return Matches(matches, len(numbers) - len(unreadable), unreadable, following, shown)

    async def dropped(self, before: int | None, limit: int) -> int:
        """How many numbers of that page are those of interim versions which are gone."""
        files = await or_none(self._archive.groups.storage.fresh())
        if not (files and files.thinned):
            return 0
        numbers = (await self._page(before, limit))[0]
        return len(numbers) - len(await self._archive.pointers_of(numbers))

    async def campaigns(self, term: Term, people: Set[Person] | None = frozenset()) -> Matches:
        """Each matching group of the long results, in the newest that matches."""
        found = await self.look_up(term, AFTER_EVERY_LONG, people=people)
        return msgspec.structs.replace(found, matches=[*{it.current_id: it for it in reversed(found.matches)}.values()])

    async def appearances(self, group: str, by: float | None = None) -> list[Match]:
        """The group's matches in its newest range that had ended `by` then, or its oldest if it has none so early.

        Old ranges are reissued after newer ones, so it searches on unless the record or the newest range has it.
        Raises RetryLater if it was found in none, and some version could not be searched.
        """
        term, matches, is_whole = Term("group", group), list[Match](), True
        last = None if by else await or_none(self._recall.last_appearance(await self._archive.fresh_head(), group))
        if (
            last
            and (found := await self.look_up(term, last.version + 1, 1)).matches
            and found.matches[0].result.end == last.end
        ):
            return found.matches
        found = await self.look_up(term, limit=FIRST_PAGE_VERSIONS)
        while True:
            matches, is_whole = matches + found.matches, is_whole and not found.unreadable
            newest = max((each.result.end for each in matches if by is None or each.result.end <= by), default=None)
            if not found.next or (newest is not None and newest >= self._archive.head.done):
                break
            found = await self.look_up(term, found.next)
        if not matches:
            found = await self.campaigns(term)
            matches, is_whole = found.matches, is_whole and not found.unreadable
        if not matches and not is_whole:
            raise RetryLater("some versions cannot be searched just now")
        end = min((each.result.end for each in matches), default=None) if newest is None else newest
        return [each for each in matches if each.result.end == end]

    async def _page(self, before: int | None, limit: int) -> tuple[list[int], int | None]:
        """The versions' numbers, and what to pass as `before` for the next page."""
        versions = (await self._archive.series_of(before or 0).fresh_head()).versions
        stop = bisect_left(versions, before) if before else len(versions)
        return versions[max(stop - limit, 0) : stop], versions[stop - limit] if stop > limit else None

    async def _described(self, versions: Sequence[int]) -> list[tuple[Pointer, Version]]:
        """Newest first."""
        pointers = (await self._archive.pointers_of(versions))[::-1]
        ends = [pointer.end for pointer in pointers]
        if pointers and is_long(first := pointers[-1].version):
            later = await self._archive.pointers(range(first, self._archive.long.head.version + 1))
            newest = {each.end: each.version for each in later}
        else:
            newest = await self._archive.newest_of(ends)

        def described(pointer: Pointer) -> Version:
            later = newest.get(pointer.end, 0)
            superseded_by = later if later > pointer.version else None
            missing = len(pointer.missing) + pointer.more_missing
            place = pointer.version, pointer.start, pointer.end
            return Version(*place, missing, superseded_by, pointer.failure, pointer.interim)

        return [(pointer, described(pointer)) for pointer in pointers]
