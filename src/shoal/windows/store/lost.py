"""An object that no node can give may yet come back. One that a backup lacked never can, in the restored cluster."""

from collections.abc import Container

from msgspec.structs import replace

from shoal.windows.seal.seals import Seal
from shoal.windows.settings import Window
from shoal.windows.store.interface import LOST as LOST


def lost_seal(window: Window) -> Seal:
    """Stands for a seal that could not be had. A restored cluster would take a window without one for empty."""
    return Seal(lane=window.lane, slot=window.slot, owner="", holders=(), records=1, digest=LOST, aliases=LOST)


def with_lost(seal: Seal, digests: Container[str]) -> Seal:
    """The seal once these objects have been given up."""

    def now(digest: str) -> str:
        return LOST if digest in digests else digest

    parts = tuple(replace(part, digest=now(part.digest)) for part in seal.parts)
    return replace(seal, digest=now(seal.digest), aliases=seal.aliases and now(seal.aliases), parts=parts)


def without_lost(seal: Seal) -> Seal:
    """For a reader that wants whatever is still there. A result must list the window as missing instead."""
    parts = tuple(part for part in seal.parts if part.digest != LOST)
    records = sum(part.records for part in parts) + (0 if seal.digest == LOST else seal.own_records)
    return replace(seal, records=records, parts=parts, aliases=None if seal.aliases == LOST else seal.aliases)
