"""Keeps the ledger's entries on tokens, certificates and erasures in a file too, however they were changed.

A restore has lost the ledger. It reads this file if it is left, and `shoal up` copies what it says to the backups.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec

from shoal.access import leavers
from shoal.access.table import STAMP, TABLE
from shoal.erasure.steps import LANE
from shoal.ledger.interface import Ledger
from shoal.runtime.syncing import write_whole
from shoal.runtime.tasks import first_done, keep_trying, together
from shoal.windows.calendar import Calendar
from shoal.windows.erasure_keys import ErasureKey, read_keys
from shoal.windows.erasures import ERASURES

WITHDRAWN_KEYS = TABLE, leavers.PREFIX, ERASURES
WITHDRAWN_FILE = "withdrawn.json"
KEYS_FILE = "erasure-keys.json"
RETRY_S = 5.0


class WithdrawnEntries(msgspec.Struct, frozen=True):
    """As they were `read_at` a time of the wall clock. They have people only as hashes, which are sealed."""

    entries: dict[str, bytes]
    read_at: float
    format: Literal[1] = 1

    @classmethod
    async def read(cls, ledger: Ledger) -> "WithdrawnEntries":
        read_at, scans = time.time(), await together(ledger.scan(each, each + "~") for each in WITHDRAWN_KEYS)
        return cls({key: entry.value for scan in scans for key, entry in scan.items()}, read_at)


def keys_kept_in(folder: Path) -> frozenset[ErasureKey]:
    with contextlib.suppress(OSError, msgspec.DecodeError):  # a restore says so if it lacks one
        return msgspec.json.decode((folder / KEYS_FILE).read_bytes(), type=frozenset[ErasureKey])
    return frozenset()


def keep_late_keys(folder: Path, keys: Iterable[ErasureKey]) -> None:
    """For the backups that are older than they are. Any other key is in every backup, and is written nowhere else."""
    if not (late := {each for each in keys if each.is_late}) <= (kept := keys_kept_in(folder)):
        write_whole(folder / KEYS_FILE, msgspec.json.encode(kept | late))


async def keep_withdrawn_file(name: str, calendar: Calendar, ledger: Ledger, folder: Path) -> None:
    """Only one crew has it, so that a change does not make every node read the ledger."""

    def state() -> tuple[bool, object]:
        crews = calendar.placement().crews
        return name in crews[LANE % len(crews)], (
            [it.number for it in calendar.erased.each],
            calendar.page.erasure_edits,
        )

    async def change_from(before: object) -> None:
        while state() == before:
            await calendar.changed.after(calendar.changed.count)

    async def read() -> tuple[int, WithdrawnEntries]:
        stamp = await ledger.get(STAMP)
        return stamp.revision if stamp else 0, await WithdrawnEntries.read(ledger)

    while True:
        is_ours, _ = before = state()
        try:
            if is_ours:
                seen, now = await keep_trying(read, "read what has been withdrawn")
                if any(key.startswith(ERASURES) for key in now.entries):
                    keys = await keep_trying(partial(read_keys, ledger), "read the keys to the erasures")
                    await asyncio.to_thread(keep_late_keys, folder, keys)
                await asyncio.to_thread(write_whole, folder / WITHDRAWN_FILE, msgspec.json.encode(now))
                await first_done(
                    keep_trying(partial(ledger.watch, STAMP, seen), "follow the tokens"), change_from(before)
                )
            else:
                await asyncio.to_thread((folder / WITHDRAWN_FILE).unlink, missing_ok=True)
                await change_from(before)
        except OSError:  # status tells of the disk already
            await asyncio.sleep(RETRY_S)
