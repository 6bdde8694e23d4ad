"""A seal as clients see it, with times in place of slots."""

import msgspec

from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Settings


class SealedWindow(msgspec.Struct):
    """`aliases` is the digest of its aliases' object, and `late` has the slots that its late records belong to."""

    lane: int
    start: int
    digest: str
    aliases: str | None
    holders: list[str]
    late: list[int]

    @classmethod
    def of(cls, seal: Seal, settings: Settings) -> "SealedWindow":
        late = [slot * settings.window_s for run in seal.late_runs for slot in run]
        return cls(seal.lane, seal.slot * settings.window_s, seal.digest, seal.aliases, list(seal.holders), late)
