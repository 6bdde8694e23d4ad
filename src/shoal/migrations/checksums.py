"""Gives checksums to the ledger's plain values that may never be written again. The others expire, or soon change."""

from shoal.ledger.interface import Ledger

_LASTING = "access/", "roster/", "restores"


async def write_lasting_values_again(ledger: Ledger) -> None:
    """A lost race means that somebody else has written the value."""
    for prefix in _LASTING:
        for key, entry in (await ledger.scan(prefix, prefix + "~")).items():
            await ledger.swap(key, entry.revision, entry.value)
