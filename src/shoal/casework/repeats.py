"""Knows the repeat of a call by its idempotency key, so that it undoes nothing that a colleague has done since."""

import msgspec

from shoal.ledger.interface import Ledger

CALLS = "calls/"
MOST_CALLS = 64  # for one entry, the newest


async def noting_call(ledger: Ledger, key: str, call: str | None) -> dict[str, bytes] | None:
    """What a swap of that entry must also write, or None if the call has changed it already. Read the entry first."""
    if not call:
        return {}
    entry = await ledger.get(CALLS + key)
    calls = msgspec.json.decode(entry.value, type=list[str]) if entry else []
    return None if call in calls else {CALLS + key: msgspec.json.encode([*calls, call][-MOST_CALLS:])}
