"""A seal as clients see it, with times in place of slots."""

import msgspec

from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Settings


class LateObject(msgspec.Struct):
    """It has a window's late records with `from <= ts < to`, and expires with that time."""

    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")
    digest: str


class SealedWindow(msgspec.Struct):
    """`aliases` is the digest of its aliases' object, and `late` has the slots that its late records belong to.

    Those records are in the objects of `parts`, or under `digest` if release 0.2.0 or earlier sealed the window.
    A window that has `only_late` records keeps no object under `digest`.
    """

    lane: int
    start: int
    digest: str
    aliases: str | None
    holders: list[str]
    late: list[int]
    parts: list[LateObject] = []
    only_late: bool = False

    @classmethod
    def of(cls, seal: Seal, settings: Settings) -> "SealedWindow":
        window_s = settings.window_s
        late = [slot * window_s for run in seal.late_runs for slot in run]
        parts = [LateObject(part.first * window_s, (part.last + 1) * window_s, part.digest) for part in seal.parts]
        start, holders = seal.slot * window_s, list(seal.holders)
        return cls(seal.lane, start, seal.digest, seal.aliases, holders, late, parts, only_late=not seal.own_records)
