"""The ledger's list of the restores that a cluster has come through."""

import msgspec

from shoal.ledger.interface import Ledger
from shoal.records.watermark import Watermark

RESTORES = "restores"


class Restore(msgspec.Struct, frozen=True):
    """By the wall clock: when it was made, and when its backup had been taken.

    `lacked_slots` are the first and the last of which that backup lacked a window. `decisions` is the digest of
    its verdicts and rules, for an old backup may not say when it was taken.
    Its windows were `closed_through` a time of the chat's clock, if that was noted.
    Only the last restore has the backup's `sources`.
    """

    at: float
    taken_at: float
    lacked_slots: tuple[int, int] | None = None
    decisions: str = ""
    closed_through: int = 0
    sources: tuple[Watermark, ...] = ()


def restores_in(value: bytes | None) -> list[Restore]:
    return msgspec.json.decode(value or b"[]", type=list[Restore])


class LastRestore:
    """A restore makes a new cluster, so the list is read only once."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._last: Restore | None = None

    async def read(self) -> Restore:
        """It is `at` 0 if there has been none."""
        if self._last is None:
            entry = await self._ledger.get(RESTORES)
            restores = restores_in(entry.value if entry else None)
            self._last = restores[-1] if restores else Restore(0.0, 0.0)
        return self._last
