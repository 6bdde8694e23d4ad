"""Changes or removes entries, while others may be writing to them."""

import asyncio
from collections.abc import Callable, Mapping

from shoal.ledger.interface import Entry, Ledger


async def rewrite_entries(
    ledger: Ledger, prefix: str, change: Callable[[str, bytes], bytes], also: Mapping[str, bytes] | None = None
) -> bool:
    """Whether any changed. `change` runs in a thread, and `also` is written with each change."""
    has_changed = False
    for key, first in (await ledger.scan(prefix, prefix + "~")).items():
        entry: Entry | None = first
        while entry and (value := await asyncio.to_thread(change, key, entry.value)) != entry.value:
            has_changed = True
            entry = None if await ledger.swap(key, entry.revision, value, also) else await ledger.get(key)
    return has_changed


async def remove_entry(ledger: Ledger, key: str) -> None:
    """Unlike a plain delete, this does nothing if it lands after the key has been written again."""
    while (entry := await ledger.get(key)) and not await ledger.swap(key, entry.revision, None):
        pass
