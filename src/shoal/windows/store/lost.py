"""An object that no node can give may yet come back. One that a backup lacked never can, in the restored cluster."""

from msgspec.structs import replace

from shoal.windows.seal.seals import Seal

LOST = "0" * 32  # the digest that its entry then has


def without_lost(seal: Seal) -> Seal:
    """For a reader that wants whatever is still there. A result must list the window as missing instead."""
    parts = tuple(part for part in seal.parts if part.digest != LOST)
    records = sum(part.records for part in parts) + (0 if seal.digest == LOST else seal.own_records)
    return replace(seal, records=records, parts=parts, aliases=None if seal.aliases == LOST else seal.aliases)
