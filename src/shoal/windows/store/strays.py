"""After a recovery, a disk may have the objects of seals that the ledger has lost. They become batches again.

Such a window is never sealed again. Its records can then be salvaged, are erased and expire like any unsealed one's.
"""

import asyncio
from collections.abc import Iterator
from functools import partial

from shoal.native import blobs
from shoal.runtime.tasks import keep_trying, or_none
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import records_in
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy, Disk
from shoal.windows.store.objects import Objects
from shoal.windows.store.packs import PACK, PACKED_KINDS

RECORDS_A_BATCH = 4096


async def objects_in(disk: Disk, file: Copy) -> list[Copy]:
    """The windows' objects that a file holds. A pack that cannot be read has none."""
    if file.kind == PACK:
        return [member.copy for member in await or_none(disk.members(file)) or ()]
    return [file] if file.kind in PACKED_KINDS else []


def batches_in(stored: bytes) -> Iterator[bytes]:
    records = blobs.split(records_in(stored))
    for first in range(0, len(records), RECORDS_A_BATCH):
        yield blobs.listed(b"".join(records[first : first + RECORDS_A_BATCH]))


async def reclaim_strays(calendar: Calendar, disk: Disk, objects: Objects, seals: Seals) -> None:
    """A file that cannot be read or replaced stays as it is, until the node's next start."""

    async def replace(file: Copy, held: list[Copy]) -> None:
        for copy in held:
            stored, window = await objects.read(copy.digest), Window(copy.lane, copy.serial)
            if window not in unsealed:
                await disk.put(copy, stored)
                continue
            for batch in await asyncio.to_thread(list, batches_in(stored)):
                await disk.append(window, calendar.erased.from_batch(batch))
        await disk.remove(file.digest)

    if not (page := calendar.page).unproven:
        return
    files = {file: await objects_in(disk, file) for file in list(disk.copies().values())}
    doubted = {Window(it.lane, it.serial) for held in files.values() for it in held if page.is_unproven(it.serial)}
    unsealed = await keep_trying(partial(seals.unsealed, doubted), "read the seals")
    for file, held in files.items():
        if any((copy.lane, copy.serial) in unsealed for copy in held):
            await or_none(replace(file, held))
