"""The ledger's list of the restores that a cluster has come through."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.records.watermark import Watermark

RESTORES = "restores"
MORE_SOURCES = "restored-sources/"
SOURCES_AN_ENTRY = 512  # with the longest names, each letter escaped, they fit in one write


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


def entries_for(restores: Sequence[Restore]) -> dict[str, bytes]:
    """The last one's sources may be more than an entry holds, so the rest get entries of their own."""
    *earlier, last = restores
    first, *more = (
        last.sources[at : at + SOURCES_AN_ENTRY] for at in range(0, len(last.sources) + 1, SOURCES_AN_ENTRY)
    )
    listed = [*(replace(each, sources=()) for each in earlier), replace(last, sources=first)]
    rest = {f"{MORE_SOURCES}{number:04d}": msgspec.json.encode(some) for number, some in enumerate(more) if some}
    return rest | {RESTORES: msgspec.json.encode(listed)}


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
            last = restores[-1] if restores else Restore(0.0, 0.0)
            if len(last.sources) == SOURCES_AN_ENTRY:
                for _, each in sorted((await self._ledger.scan(MORE_SOURCES, MORE_SOURCES + "~")).items()):
                    more = msgspec.json.decode(each.value, type=tuple[Watermark, ...])
                    last = replace(last, sources=last.sources + more)
            self._last = last
        return self._last
