"""Knows the repeat of a call by its idempotency key, so that it undoes nothing that a colleague has done since.

Each ledger entry has a list of the newest calls on it, including those that found nothing to change. An older call
moves to one of the entry's shards, in the write that displaces it.
"""

import time
from typing import NamedTuple

import msgspec

from shoal.ledger.interface import Ledger
from shoal.records.folding import stable_hash

CALLS = "calls/"
MOST_LISTED, SHARDS, MOST_IN_A_SHARD = 64, 64, 4096
REMEMBERED_S = 86_400


class PastCalls(NamedTuple):
    """The newest calls on one entry, and whether the one that was asked about is among those or the older ones."""

    key: str
    revision: int
    newest: list[str]
    is_repeat: bool

    @property
    def unchanged(self) -> dict[str, int]:
        """What a swap must be given, to fail if another call has been noted since."""
        return {self.key: self.revision}


async def past_calls(ledger: Ledger, key: str, call: str) -> PastCalls:
    entry = await ledger.get(key := CALLS + key)
    newest = msgspec.json.decode(entry.value, type=list[str]) if entry else []
    is_repeat = call in newest or (len(newest) >= MOST_LISTED and call in await _shard(ledger, _shard_key(key, call)))
    return PastCalls(key, entry.revision if entry else 0, newest, is_repeat)


async def noting_call(ledger: Ledger, key: str, call: str | None) -> dict[str, bytes] | None:
    """What a swap of that entry must also write, or None if the call is a repeat. Read the entry first.

    Unless this is empty, make the swap even if it leaves the entry as it is.
    """
    if not call:
        return {}
    past = await past_calls(ledger, key, call)
    return None if past.is_repeat else await _noting(ledger, past, call)


async def note_call(ledger: Ledger, key: str, call: str) -> None:
    """For a call that has no swap of its own."""
    while not (past := await past_calls(ledger, key, call)).is_repeat:
        writes = await _noting(ledger, past, call)
        if await ledger.swap(past.key, past.revision, writes[past.key], writes):
            return


async def _noting(ledger: Ledger, past: PastCalls, call: str) -> dict[str, bytes]:
    calls, now = [*past.newest, call], int(time.time())
    writes = {past.key: msgspec.json.encode(calls[-MOST_LISTED:])}
    if len(calls) > MOST_LISTED:
        shard = await _shard(ledger, key := _shard_key(past.key, calls[0])) | {calls[0]: now}
        recent = [(each, at) for each, at in shard.items() if at >= now - REMEMBERED_S]
        writes[key] = msgspec.json.encode(dict(recent[-MOST_IN_A_SHARD:]))
    return writes


def _shard_key(key: str, call: str) -> str:
    return f"{key}/{stable_hash(call) % SHARDS}"


async def _shard(ledger: Ledger, key: str) -> dict[str, int]:
    """Its calls, each with the time at which it came here."""
    entry = await ledger.get(key)
    return msgspec.json.decode(entry.value, type=dict[str, int]) if entry else {}
