"""A crew member's side of a window: it appends until the slot closes, then says what it has."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
from msgspec.structs import replace

from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import keep_trying, together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.contents import digest_of
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Bookmark, Disk


class Append(Call[int | None]):
    """The member's epoch, once the batch is synced. None if the slot is closed, even for records that it holds."""

    traffic = "ingest"
    window: Window
    epoch: int
    batch: bytes


class Testimony(msgspec.Struct, array_like=True):
    """A page of what a member has. `more` says where to ask on from, and is None on the last page.

    A member that vouches there has given every record whose acknowledgement counted on it.
    """

    batches: list[bytes]
    vouches: bool
    more: Bookmark | None = None
    at: Bookmark = START  # where the page ends


class Fence(Call[Testimony]):
    """After this the member confirms nothing more for the window. It leaves out the batches with these digests."""

    traffic = "sealing"
    window: Window
    known: frozenset[str] = frozenset()
    after: Bookmark = START


class Recall(Call[Testimony]):
    """The window's batches so far, but for the `known`. After this the member confirms nothing in an earlier epoch."""

    traffic = "sealing"
    window: Window
    epoch: int
    known: frozenset[str] = frozenset()
    after: Bookmark = START


def _unknown(known: frozenset[str], batches: list[bytes]) -> list[bytes]:
    return [batch for batch in batches if digest_of(batch) not in known]


class CrewMember:
    """The fence is this node's knowledge that the ledger has closed the slot.

    That needs no disk write, because a node reads the ledger before it serves anything. It must be made after that
    read: its disk may be old or empty, so it vouches for a slot that had been opened by then only after catching up.
    """

    def __init__(self, name: str, calendar: Calendar, network: Messenger, disk: Disk, life: float) -> None:
        """`life` tells this process from the node's earlier ones."""
        self._life = life
        self._name, self._calendar, self._network, self._disk = name, calendar, network, disk
        self._page_at_start = calendar.page
        self._caught_up: set[Window] = set()
        self.handlers: Handlers = {Append: self.append, Fence: self.fence, Recall: self.recall}

    async def append(self, call: Append) -> int | None:
        slot = call.window.slot
        await self._calendar.require(
            lambda page: slot <= page.closed or (page.span(slot) and page.epoch >= call.epoch), "the slot is not open"
        )
        page = self._calendar.page
        if slot <= page.closed:
            return None
        await self._append(call.window, call.batch)  # queued with no wait since the check: before any later read
        return page.epoch

    def _append(self, window: Window, batch: bytes) -> Awaitable[None]:
        """Its sender may not have heard of an erasure yet."""
        return self._disk.append(window, self._calendar.erased.from_batch(batch))

    async def fence(self, call: Fence) -> Testimony:
        await self._calendar.require(lambda page: call.window.slot <= page.closed, "the slot is not closed")
        testimony = await self.testify(call.window, call.after, partial(_unknown, call.known) if call.known else None)
        if call.window.slot < self._calendar.page.alias_floor:
            raise RetryLater("the window is not retained")  # its batches may have been dropped unsealed
        return testimony

    async def testify(
        self, window: Window, after: Bookmark, wanted: Callable[[list[bytes]], list[bytes]] | None
    ) -> Testimony:
        """Reads on until a page has something `wanted`, which runs in a thread."""
        after = after if after.life == self._life else START
        while True:
            was_there = window in self._caught_up or self.was_present_for(window.slot)
            batches, is_whole, more, at = await self._disk.read(window, after)
            if wanted and batches:
                batches = await asyncio.to_thread(wanted, batches)
            if batches or more is None:
                at = at._replace(life=self._life)
                return Testimony(batches, is_whole and was_there, more and at, at)
            after = more

    async def recall(self, call: Recall) -> Testimony:
        await self._calendar.require(lambda page: page.epoch >= call.epoch, "the epoch has not begun")
        return await self.testify(call.window, call.after, partial(_unknown, call.known) if call.known else None)

    def was_present_for(self, slot: int) -> bool:
        return self._page_at_start.span(slot) is None

    async def catch_up(self) -> None:
        """Copies each open window from both mates, so that one of them may fail next and the window still seal.

        Copying alone would not do: a batch that this node confirmed before it lost its disk may reach a mate just after
        the copy, and be acknowledged. So a new epoch begins first, and confirmations count together only within one.
        """
        start = self._page_at_start
        windows = [
            window for window in self._calendar.crewed_by(self._name, start.closed + 1) if start.span(window.slot)
        ]
        if not windows:
            return
        epoch, room = start.epoch + 1, asyncio.Semaphore(4)
        begin = partial(self._calendar.update, lambda page: replace(page, epoch=max(page.epoch, epoch)))
        await keep_trying(begin, "begin a new epoch")

        async def copy(window: Window) -> None:
            async with room:
                if window.slot > self._calendar.page.closed:
                    await self._copy_from_mates(window, epoch)

        await together(keep_trying(partial(copy, window), f"catch up on lane {window.lane}") for window in windows)

    async def _copy_from_mates(self, window: Window, epoch: int) -> None:
        """A mate may drop its batches once the window is sealed, but then no testimony matters any more."""
        crew = self._calendar.placement(window.slot).crews[window.lane]
        known = set[str]()

        async def copy_from(name: str) -> None:
            after: Bookmark | None = START
            while after is not None:
                call = Recall(window, epoch, frozenset(() if name == self._name else known), after)
                testimony = await self._network.call(name, call)
                lacking = {key: batch for batch in testimony.batches if (key := digest_of(batch)) not in known}
                known.update(lacking)
                if name != self._name:
                    await together(self._append(window, batch) for batch in lacking.values())
                after = testimony.more

        await copy_from(self._name)
        await together(copy_from(name) for name in crew if name != self._name)
        self._caught_up.add(window)
