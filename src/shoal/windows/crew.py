"""A crew member's side of a window: it appends until the slot closes, then says what it has."""

import msgspec

from shoal.windows.calendar import Calendar
from shoal.windows.ports import Call, Disk, Handlers
from shoal.windows.settings import Window

decode_batch = msgspec.msgpack.Decoder(list[bytes]).decode


class Append(Call[bool]):
    """True once the batch is synced. False if the slot is closed, even for records that the member holds."""

    traffic = "ingest"
    window: Window
    batch: bytes


class Testimony(msgspec.Struct, array_like=True):
    """A member that vouches has every batch that it ever confirmed for the window."""

    batches: list[bytes]
    vouches: bool


class Fence(Call[Testimony]):
    """After this the member confirms nothing more for the window."""

    traffic = "sealing"
    window: Window


class CrewMember:
    """The fence is this node's knowledge that the ledger has closed the slot.

    That needs no disk write, because a node reads the ledger before it serves anything. It must be made after that
    read: its disk may be old or empty, so it never vouches for a slot that had been opened by then.
    """

    def __init__(self, calendar: Calendar, disk: Disk) -> None:
        self._calendar, self._disk = calendar, disk
        self._page_at_start = calendar.page
        self.handlers: Handlers = {Append: self.append, Fence: self.fence}

    async def append(self, call: Append) -> bool:
        slot = call.window.slot
        await self._calendar.require(lambda page: slot <= page.closed or page.span(slot), "the slot is not open")
        if slot <= self._calendar.page.closed:
            return False
        await self._disk.append(call.window, call.batch)  # queued with no wait since the check, so before any fence
        return True

    async def fence(self, call: Fence) -> Testimony:
        await self._calendar.require(lambda page: call.window.slot <= page.closed, "the slot is not closed")
        batches, whole = await self._disk.read(call.window)
        return Testimony(batches, whole and self.was_present_for(call.window.slot))

    def was_present_for(self, slot: int) -> bool:
        return self._page_at_start.span(slot) is None
