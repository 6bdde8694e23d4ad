"""What a node keeps in memory between reads, within a bound."""

import asyncio
from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, NamedTuple, TypeVar

V = TypeVar("V")

STALE_AFTER_S = 300.0


class _Entry(NamedTuple):
    nbytes: int
    used_at: float


class KeptInMemory(Generic[V]):
    """Those that were used longest ago go first. Only the event loop may use it."""

    def __init__(self, most_bytes: int, most: int) -> None:
        self._most_bytes, self._most, self._nbytes = most_bytes, most, 0
        self._values, self._entries = dict[Hashable, V](), OrderedDict[Hashable, _Entry]()

    def __contains__(self, key: Hashable) -> bool:
        return key in self._values

    def get(self, key: Hashable) -> tuple[V, int] | None:
        """With its bytes. This counts as a use."""
        if (entry := self._entries.pop(key, None)) is None:
            return None
        self._entries[key] = _Entry(entry.nbytes, asyncio.get_running_loop().time())
        return self._values[key], entry.nbytes

    def keep(self, key: Hashable, value: V, nbytes: int) -> None:
        if key in self._values:
            self._drop(key)
        self._values[key], self._entries[key] = value, _Entry(nbytes, asyncio.get_running_loop().time())
        self._nbytes += nbytes
        while self._nbytes > self._most_bytes or len(self._values) > self._most:
            self._drop(next(iter(self._entries)))

    def has_room(self, nbytes: int, count: int = 1) -> bool:
        """Without the loss of any that is in use. A read that goes through more than fits then still finds some."""
        stale = asyncio.get_running_loop().time() - STALE_AFTER_S
        while self._entries and self._entries[oldest := next(iter(self._entries))].used_at < stale:
            self._drop(oldest)
        return self._nbytes + nbytes <= self._most_bytes and len(self._values) + count <= self._most

    def clear(self) -> None:
        self._values, self._entries, self._nbytes = {}, OrderedDict(), 0

    def _drop(self, key: Hashable) -> None:
        del self._values[key]
        self._nbytes -= self._entries.pop(key).nbytes
