"""Follows and changes a head: the ledger's entry that orders one series of versions."""

from typing import Generic, TypeVar

import msgspec

from shoal.ledger.interface import Entry, Ledger
from shoal.refresh.archive.head import VersionNumbers
from shoal.runtime.tasks import Signal, keep_trying

H = TypeVar("H", bound=VersionNumbers)


class Replaced(Exception):
    """Another node has claimed the lead."""


class Series(Generic[H]):
    def __init__(self, ledger: Ledger, key: str, first: H) -> None:
        self._ledger, self._key, self._revision = ledger, key, 0
        self.head, self.changed = first, Signal()

    async def follow(self) -> None:
        while True:
            self._accept(await keep_trying(lambda: self._ledger.watch(self._key, self._revision), "follow the results"))

    async def fresh_head(self) -> H:
        """At least as new as the ledger was when this was called."""
        if entry := await self._ledger.get(self._key):
            self._accept(entry)
        return self.head

    async def advance(self, before: H, after: H, also: dict[str, bytes] | None = None) -> H:
        """Raises Replaced unless the ledger still has `before`."""
        value = msgspec.json.encode(after)
        revision = await self._ledger.swap(self._key, self._revision, value, also) if before == self.head else None
        if revision is None:
            await self.fresh_head()
            raise Replaced
        self._accept(Entry(value, revision))
        return after

    def _accept(self, entry: Entry) -> None:
        if entry.revision > self._revision:
            self.head, self._revision = msgspec.json.decode(entry.value, type=type(self.head)), entry.revision
            self.changed.fire()
