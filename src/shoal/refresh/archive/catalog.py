"""Lets repair keep results as it keeps sealed windows."""

from collections.abc import Sequence

from shoal.refresh.archive.versions import Archive
from shoal.runtime.tasks import together
from shoal.windows.seal.seals import Stored
from shoal.windows.store.catalog import FoundEntries
from shoal.windows.store.interface import Copy

VERSIONS_OF_A_LANE = 32  # that are read together
MOST_SCANNED = 8  # pointers, for each that is wanted


class ResultCatalog:
    """Implements `Catalog`. Version v belongs to lane v modulo the number of founding lanes."""

    def __init__(self, archive: Archive, lanes: int, *, long: bool = False) -> None:
        self._archive, self._lanes, self._series = archive, lanes, archive.long if long else archive
        self.kinds: Sequence[str] = ("long" if long else "result",)
        self.at_once = VERSIONS_OF_A_LANE * lanes

    async def serials(self, lanes: Sequence[int]) -> Sequence[range]:
        return self._series.head.runs

    async def entries(self, lanes: Sequence[int], serials: range, afresh: bool) -> FoundEntries:
        """In a large cluster few versions are this node's, so it asks for each. Otherwise one scan costs less."""
        published = self._series.head.version  # before the reading, since a pointer is written with the head
        if MOST_SCANNED * len(lanes) >= self._lanes:
            found = [each for each in reversed(await self._archive.pointers(serials)) if each.lane in lanes]
        else:
            versions = [version for version in reversed(serials) if version % self._lanes in lanes]
            found = list(filter(None, await together(map(self._archive.pointer, versions))))
        return FoundEntries(found, settled_before=published)

    async def scan(self, lane: int) -> Sequence[Stored]:
        found = list[Stored]()
        for run in (await self._series.fresh_head()).runs:
            for first in run[:: self.at_once]:
                some = await self.entries([lane], range(first, min(first + self.at_once, run.stop)), afresh=True)
                found += reversed(some.entries)
        return found

    def has_expired(self, copy: Copy) -> bool:
        return copy.serial < self._series.head.oldest

    def learn(self, item: Stored) -> None:
        """Nothing is remembered."""
