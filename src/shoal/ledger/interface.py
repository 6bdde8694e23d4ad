"""The one interface that every ledger offers. Every call is linearizable."""

from collections.abc import Mapping
from typing import NamedTuple, Protocol

from shoal.runtime.errors import Unsafe


class Entry(NamedTuple):
    """A value, and the revision of the write that made it. Revisions start above 0 and only grow."""

    value: bytes
    revision: int


class LedgerWentBack(Unsafe):
    """The ledger has forgotten a write that it acknowledged. Nothing that it says can be trusted."""


class Ledger(Protocol):
    async def get(self, key: str) -> Entry | None: ...

    async def scan(self, start: str, stop: str) -> dict[str, Entry]:
        """Every entry with `start <= key < stop`, in key order, as of one moment."""

    async def swap(
        self,
        key: str,
        expected: int,
        value: bytes | None,
        also: Mapping[str, bytes | None] | None = None,
        given: Mapping[str, int] | None = None,
    ) -> int | None:
        """Writes `key`, and `also` with it, if its revision is `expected` (0 when absent).

        The keys in `given` must have their revisions too. A value of None removes its key.
        Returns the new revision, or None when the race was certainly lost and nothing was written.
        """

    async def delete(self, start: str, stop: str) -> None:
        """Removes every entry with `start <= key < stop`.

        It may land long after its caller has given up, so a key that can be used again is removed with a swap.
        """

    async def watch(self, key: str, seen: int) -> Entry:
        """Waits until the key's revision is above `seen`. It may skip values in between."""

    async def members(self) -> dict[str, bool]:
        """Whether each of the ledger's servers can answer now, by address. A ledger on one machine lists none."""

    async def drop_history(self) -> None:
        """Afterwards, no value that has been replaced or deleted can be read from its files."""

    async def close(self) -> None: ...
