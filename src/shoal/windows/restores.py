"""The ledger's list of the restores that a cluster has come through."""

import msgspec

from shoal.ledger.interface import Ledger

RESTORES = "restores"


class Restore(msgspec.Struct, frozen=True):
    """By the wall clock: when it was made, and when its backup had been taken."""

    at: float
    taken_at: float


class LastRestore:
    """A restore makes a new cluster, so the list is read only once."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._at: float | None = None

    async def at(self) -> float:
        """Or 0 if there has been none."""
        if self._at is None:
            entry = await self._ledger.get(RESTORES)
            restores = msgspec.json.decode(entry.value, type=list[Restore]) if entry else []
            self._at = restores[-1].at if restores else 0.0
        return self._at
