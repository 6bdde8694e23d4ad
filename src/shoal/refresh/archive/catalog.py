"""Lets repair keep results as it keeps sealed windows."""

from collections.abc import Sequence

from shoal.refresh.archive.versions import Archive
from shoal.runtime.tasks import together
from shoal.windows.seal.seals import Stored
from shoal.windows.store.interface import Copy


class ResultCatalog:
    """Implements `Catalog`. Version v belongs to lane v modulo the number of founding lanes."""

    kinds: Sequence[str] = ("result",)

    def __init__(self, archive: Archive, lanes: int) -> None:
        self._archive, self._lanes = archive, lanes
        self._known: dict[int, Stored] = {}

    async def entries(self, lanes: Sequence[int], afresh: bool) -> Sequence[Stored]:
        head, wanted = self._archive.head, set(lanes)
        versions = [version for version in reversed(head.versions) if version % self._lanes in wanted]
        self._known = {version: self._known[version] for version in versions if version in self._known}
        unknown = (version for version in versions if afresh or version not in self._known)
        for pointer in filter(None, await together(map(self._archive.pointer, unknown))):
            self.learn(pointer)
        return [self._known[version] for version in versions if version in self._known]

    async def scan(self, lane: int) -> Sequence[Stored]:
        head = await self._archive.fresh_head()
        versions = [version for version in head.versions if version % self._lanes == lane]
        return list(filter(None, await together(map(self._archive.pointer, versions))))

    def has_expired(self, copy: Copy) -> bool:
        return copy.serial < self._archive.head.oldest

    def learn(self, item: Stored) -> None:
        self._known[item.serial] = item
