"""Tells a disk that has been emptied from one that has only been restarted.

The ledger and the disk both count a node's lives. A disk that is behind the ledger is not the one that the last life
wrote to, so it says nothing about what that life confirmed. A node with no entry has never confirmed anything.
The count also advances within a life, as progress.py explains.

The machine with the last life's disk may still be running, with links that its peers opened before the address moved.
So the new one first counts its rebuild in the calendar, and the old one sees that before any later epoch or slot.
A copy of a disk is not behind the ledger, so the same goes for any start that cannot show that the last life has ended.
"""

import asyncio
import contextlib
from collections.abc import Iterable
from functools import partial

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.ledger.rewriting import remove_entry
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.seals import as_runs
from shoal.windows.store.interface import Disk

LIVES = "life/"
DISK_PATIENCE_S = 10.0  # a disk that cannot be read for so long may be any
STRIDE = 1000  # of a new life, so that it is ahead of an earlier one that still runs and advances


class Life(msgspec.Struct, frozen=True):
    """`blank` has the slots whose batches went with an earlier disk: each alone, or the first and last of a run."""

    number: int = 0
    blank: tuple[int | tuple[int, int], ...] = ()


async def forget_lives(ledger: Ledger, name: str) -> None:
    """For a node that has left, so that a newcomer of its name is not taken to have lost a disk."""
    await remove_entry(ledger, LIVES + name)


async def may_run_elsewhere(name: str, ledger: Ledger, disk: Disk, has_moved: bool) -> bool:
    """Whether the last life may still go on. A disk `has_moved` unless its last process held the same lock as this."""
    if (entry := await ledger.get(LIVES + name)) is None:
        return False
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(DISK_PATIENCE_S):
            last = msgspec.json.decode(entry.value, type=Life)
            return has_moved or await keep_trying(disk.life, "read this node's batches") < last.number
    return True


async def supersede(name: str, calendar: Calendar) -> None:
    """Stops every earlier process of this name. The new epoch keeps one from answering a query meanwhile."""
    count = calendar.page.rebuilds.get(name, 0) + 1

    def counted(page: Page) -> Page:
        listed = {other: each for other, each in page.rebuilds.items() if other in calendar.urls}
        if listed.get(name, 0) >= count:
            return page
        return replace(page, rebuilds=listed | {name: count}, epoch=page.epoch + 1)

    await keep_trying(partial(calendar.update, counted), "note this rebuild")


class Lineage:
    def __init__(self, name: str, ledger: Ledger, disk: Disk) -> None:
        self._key, self._ledger, self._disk = LIVES + name, ledger, disk
        self._life, self._is_emptied, self.is_first = Life(), False, False
        self._writing = asyncio.Lock()

    @property
    def has_blanks(self) -> bool:
        return bool(self._life.blank)

    def is_blank(self, slot: int) -> bool:
        return any(run == slot if isinstance(run, int) else run[0] <= slot <= run[1] for run in self._life.blank)

    async def read(self, start: Page) -> None:
        """`start` is a page from this life, so it has every slot that an earlier one may have confirmed batches for."""
        entry, on_disk = await self._ledger.get(self._key), await self._disk.life()
        last = msgspec.json.decode(entry.value, type=Life) if entry else Life()
        self._is_emptied, self.is_first = on_disk < last.number, entry is None
        blank = as_runs(list(start.opened_in(start.alias_floor, 1 << 62))) if self._is_emptied else last.blank
        self._life = Life(max(last.number, on_disk) + STRIDE, blank)

    async def begin(self) -> None:
        """In such an order that a stop between the two writes changes nothing that the next life will find."""
        if self._is_emptied:
            await self._write(self._life)
        await self._disk.set_life(self._life.number)
        await self._write(self._life)

    async def keep_blank(self, slots: Iterable[int]) -> None:
        """The others have been copied from mates that had them whole, or sealed."""
        blank = as_runs(sorted(filter(self.is_blank, set(slots))))
        if blank != self._life.blank:
            async with self._writing:
                await self._write(life := replace(self._life, blank=blank))
                self._life = life

    async def advance(self) -> None:
        """Afterwards every earlier image of this disk is behind the ledger."""
        async with self._writing:
            await self._disk.set_life(number := self._life.number + 1)
            self._life = replace(self._life, number=number)
            await self._write(self._life)

    async def _write(self, life: Life) -> None:
        """Never over a later life's entry."""
        while True:
            entry, value = await self._ledger.get(self._key), msgspec.json.encode(life)
            if entry and (entry.value == value or msgspec.json.decode(entry.value, type=Life).number > life.number):
                return
            if await self._ledger.swap(self._key, entry.revision if entry else 0, value):
                return
