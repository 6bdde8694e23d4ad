"""A crew member's side of a window: it appends until the slot closes, then says what it has."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from functools import partial

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import first_done, in_thread_if_large, keep_trying, or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.placement import quorum
from shoal.windows.save.absences import Absences
from shoal.windows.save.lineage import Lineage
from shoal.windows.save.progress import DiskProgress
from shoal.windows.seal.contents import digest_of
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Window
from shoal.windows.store.interface import START, Bookmark, Disk

START_PATIENCE_S = 2.0
SEALS_POLL_S = 1.0
DAMAGE_POLL_S = 2.0


class Append(Call[int | None]):
    """The member's epoch, once the batch is synced. None if the slot is closed, even for records that it holds.

    A member that has lost batches of the window says so too, so that the records can move on to the next.
    """

    traffic = "ingest"
    is_direct = True
    window: Window
    epoch: int
    batch: bytes


class Testimony(msgspec.Struct, array_like=True):
    """A page of what a member has. `more` says where to ask on from, and is None on the last page.

    A member that vouches there has given every record whose acknowledgement counted on it. One that `is_blank`
    there knows that it has lost batches. One that `has_all` there has given every acknowledged record.
    """

    batches: list[bytes]
    vouches: bool
    more: Bookmark | None = None
    at: Bookmark = START  # where the page ends
    is_blank: bool = False
    has_all: bool = False


class Fence(Call[Testimony]):
    """After this the member confirms nothing more for the window. It leaves out the batches with these digests.

    One that `is_brief` asks only for the member's word, with no batches.
    """

    traffic = "sealing"
    window: Window
    known: frozenset[str] = frozenset()
    after: Bookmark = START
    is_brief: bool = False


class HeldWindows(Call[list[Window]]):
    """Those of which the node has batches."""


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

    def __init__(
        self, name: str, calendar: Calendar, ledger: Ledger, network: Messenger, disk: Disk, seals: Seals, life: float
    ) -> None:
        """`life` tells this process from the node's earlier ones."""
        self._life = life
        self.is_listed: Callable[[], bool] = lambda: True
        self._name, self._calendar, self._network, self._disk = name, calendar, network, disk
        self._page_at_start = calendar.page
        self._seals, self._lineage = seals, Lineage(name, ledger, disk)
        self._knows_its_past, self._may_confirm, self._has_begun = asyncio.Event(), asyncio.Event(), False
        self._caught_up, self._lost = set[Window](), set[Window]()
        self._doubted, self._missed = set[Window](), set[Window]()  # from before its start, and while it was away
        self._is_catching_up, self._has_had_time = True, asyncio.Event()  # for the catch-up, which is usually brief
        self._absences = Absences(
            name, calendar, self._copy_from, self._is_unsealed, self._absent_through, disk.can_write
        )
        self._progress = DiskProgress(calendar, self._lineage)
        self.handlers: Handlers = {Append: self.append, Fence: self.fence, Recall: self.recall, HeldWindows: self._held}

    async def append(self, call: Append) -> int | None:
        slot = call.window.slot
        await self._require(self._may_confirm)
        if self._is_blank(call.window):
            await self._has_had_time.wait()
        await self._calendar.require(
            lambda page: slot <= page.closed or (page.was_opened(slot) and page.epoch >= call.epoch),
            "the slot is not open",
        )
        await self._absences.end_own()
        if (batch := self._calendar.erased.from_batch(call.batch)) is not call.batch:
            await self._calendar.refresh()  # the sender may know that the erasure was narrowed, or not know of it yet
            await self._absences.end_own()
            batch = self._calendar.erased.from_batch(call.batch)
        page = self._calendar.page
        if slot <= page.closed or call.window in self._lost or page.is_unproven(slot):
            return None
        is_barred, crew = self._is_barred(call.window, page), self._calendar.crew(call.window)
        await self._disk.append(call.window, batch)  # queued with no wait since the check: before any later read
        if self._has_begun and any(name in page.unusable or self._network.is_down(name) for name in crew):
            await self._progress.note()
        if self._name in page.notes.absences:
            raise RetryLater(f"{self._name} is marked away")
        return None if is_barred else page.epoch

    def _is_barred(self, window: Window, page: Page) -> bool:
        """Two members that have lost batches could acknowledge records into a window that can never be sealed."""
        has_lost_batches = self._is_blank(window) or window in self._disk.damaged()
        return has_lost_batches or bool(page.notes.on(self._name, window.slot))

    def _is_blank(self, window: Window) -> bool:
        return window not in self._caught_up and self._lineage.is_blank(window.slot)

    def has_its_past(self) -> bool:
        """Whether this disk is known to have lost no slot's batches with an earlier one."""
        return self._knows_its_past.is_set() and not self._lineage.has_blanks

    def _absent_through(self, page: Page) -> int | None:
        if not self._lineage.has_blanks:
            return None
        return self._page_at_start.last_used if self._is_catching_up else page.closed

    async def _require(self, event: asyncio.Event) -> None:
        if not event.is_set():
            await first_done(event.wait(), timeout_s=START_PATIENCE_S)
        if not event.is_set():
            raise RetryLater(f"{self._name} has not yet compared its disk with the ledger")

    async def _append_copies(self, window: Window, batches: Collection[bytes]) -> None:
        """Without erased people's records, as the newest page has them."""
        if any(self._calendar.erased.from_batch(batch) is not batch for batch in batches):
            await self._calendar.refresh()
        await together(self._disk.append(window, self._calendar.erased.from_batch(batch)) for batch in batches)

    async def fence(self, call: Fence) -> Testimony:
        await self._calendar.require(lambda page: call.window.slot <= page.closed, "the slot is not closed")
        testimony = await self._testify_to(call)
        if call.window.slot < self._calendar.page.alias_floor:
            raise RetryLater("the window is not retained")  # its batches may have been dropped unsealed
        return testimony

    async def testify(
        self, window: Window, after: Bookmark, wanted: Callable[[list[bytes]], list[bytes]] | None
    ) -> Testimony:
        """Reads on until a page has something `wanted`, which runs in a thread if the page is large."""
        await self._require(self._knows_its_past)
        after = after if after.life == self._life else START
        while True:
            is_unproven = self._calendar.page.is_unproven(window.slot)
            was_there = not is_unproven and (window in self._caught_up or self.was_present_for(window.slot))
            was_emptied = is_unproven or (not was_there and self._lineage.is_blank(window.slot))
            batches, is_whole, more, at = await self._disk.read(window, after)
            if wanted and batches:
                batches = await in_thread_if_large(sum(map(len, batches)), partial(wanted, batches))
            if batches or more is None:
                at = at._replace(life=self._life)
                return Testimony(batches, is_whole and was_there, more and at, at, was_emptied or not is_whole)
            after = more

    async def _held(self, _: HeldWindows) -> list[Window]:
        await self._require(self._knows_its_past)
        return self._disk.windows()

    async def recall(self, call: Recall) -> Testimony:
        await self._calendar.require(lambda page: page.epoch >= call.epoch, "the epoch has not begun")
        return await self._testify_to(call)

    async def _testify_to(self, call: Fence | Recall) -> Testimony:
        """Only these calls have this node see the closing or the epoch, and so know that an absence lasted until it."""
        is_enough = self._absences.is_enough(call.window)
        wanted = partial(_unknown, call.known) if call.known else None
        is_brief = isinstance(call, Fence) and call.is_brief
        testimony = await self.testify(call.window, call.after, (lambda _: []) if is_brief else wanted)
        return replace(testimony, has_all=is_enough and testimony.vouches)

    def was_present_for(self, slot: int) -> bool:
        return not self._page_at_start.was_opened(slot)

    def windows_behind(self) -> int | None:
        """How many unsealed windows this disk may lack batches of. None until the node knows."""
        if not self._has_begun:
            return None
        self._doubted = set(filter(self._is_unsealed, self._doubted - self._caught_up))
        behind = self._doubted.union(filter(self._is_unsealed, self._missed | self._disk.damaged()))
        if not behind and self._lineage.has_blanks:
            return None
        page = self._calendar.page
        return sum(not (page.is_written_off(slot) or page.is_unproven(slot)) for _, slot in behind)

    def _is_unsealed(self, window: Window) -> bool:
        page = self._calendar.page
        return not self._seals.is_sealed(window) and window.slot >= page.alias_floor and not page.is_sealed(window.slot)

    async def catch_up(self) -> None:
        """Copies each open window from both mates, so that one of them may fail next and the window still seal.

        Copying alone would not do: a batch that this node confirmed before it lost its disk may reach a mate just after
        the copy, and be acknowledged. So a new epoch begins first, and confirmations count together only within one.
        """
        start = self._page_at_start
        crewed = self._calendar.crewed_by(self._name, start.alias_floor)
        self._doubted = {
            window for window in crewed if start.was_opened(window.slot) and not start.is_unproven(window.slot)
        }
        windows = sorted(window for window in self._doubted if window.slot > start.closed)
        await keep_trying(self._read_its_past, "compare the disk with the ledger")
        self._knows_its_past.set()
        if not self._lineage.is_first:  # or else the loss of this disk would go unnoticed
            self._may_confirm.set()
        asyncio.get_running_loop().call_later(START_PATIENCE_S, self._has_had_time.set)
        await together([self._begin_life(), self._catch_up_on(windows, start.epoch + 1)])
        self._is_catching_up = False
        self._has_had_time.set()

    async def _read_its_past(self) -> None:
        """Batches that cannot be read may be the last copies, until all the windows that they can be of are sealed."""
        try:
            await self._lineage.read(self._page_at_start)
        except RetryLater:
            await self._seals.catch_up_on(self._doubted)
            if not any(map(self._is_unsealed, self._doubted)):
                self._disk.give_up_unread_batches()
            raise

    async def _require_listed(self) -> None:
        """If the life that it has read is a successor's, a later one would make that node's disk pass for emptied."""
        await self._calendar.refresh()
        if not self.is_listed():
            raise RetryLater(f"{self._name} has been replaced")

    async def _begin_life(self) -> None:
        await keep_trying(self._require_listed, "note this start")
        await keep_trying(self._lineage.begin, "note this start")
        self._may_confirm.set()
        self._has_begun = True

    async def _catch_up_on(self, windows: list[Window], epoch: int) -> None:
        async def copy(window: Window) -> None:
            (self._caught_up if await self._copy_from_mates(window, epoch) else self._lost).add(window)

        if windows:
            await self._begin_epoch(epoch)
            await self._for_each_open(windows, copy)

    async def _begin_epoch(self, epoch: int) -> None:
        begin = partial(self._calendar.update, lambda page: replace(page, epoch=max(page.epoch, epoch)))
        await keep_trying(begin, "begin a new epoch")

    async def mend_damaged_windows(self) -> None:
        """Catches up, as after a start, on each open window that has lost batches. It confirms none meanwhile."""

        async def mend(window: Window) -> None:
            if await self._disk.mend(window, partial(self._copy_from_mates, window, epochs[window])):
                del epochs[window]
            else:
                hopeless.add(window)

        epochs, hopeless = dict[Window, int](), set[Window]()
        while True:
            await asyncio.sleep(DAMAGE_POLL_S)
            damaged, page = self._disk.damaged(), self._calendar.page
            hopeless &= damaged
            epochs = {each: epochs.get(each, page.epoch + 1) for each in damaged - hopeless if each.slot > page.closed}
            if (epoch := max(epochs.values(), default=0)) > page.epoch:
                await self._begin_epoch(epoch)
            for window in sorted(epochs):
                await or_none(mend(window))

    async def note_recovery(self) -> None:
        """After the catch-up, tells the ledger which slots this disk is still no witness for."""
        while True:
            self.windows_behind()
            await keep_trying(partial(self._lineage.keep_blank, {each.slot for each in self._doubted}), "note a copy")
            await keep_trying(self._absences.end_own, "note this node's return")
            if not self._lineage.has_blanks:
                return
            await asyncio.sleep(SEALS_POLL_S)

    async def keep_noting_progress(self) -> None:
        await self._progress.run()

    async def adopt_stray_batches(self) -> None:
        """A disk that has lost its list of batches may still have the batches, and they may be the last copy."""
        crewed = self._calendar.crewed_by(self._name, self._page_at_start.alias_floor)
        adopt = partial(self._disk.adopt_batches, list(filter(self._is_unsealed, crewed)))
        await keep_trying(adopt, "look for stray batches")

    async def cover_for_absent_mates(self) -> None:
        await self._knows_its_past.wait()
        await self._absences.run()

    async def make_up_for_absences(self) -> None:
        """What was acknowledged while this node was paused, cut off or unable to write is on only two disks."""

        async def copy(window: Window) -> None:
            await self._copy_from_mates(window, 0)
            self._missed.discard(window)

        def is_left_out(page: Page) -> bool:
            return self._name in page.unusable

        calendar = self._calendar
        await calendar.until(lambda page: self._name not in page.away)
        while True:
            await calendar.until(is_left_out)
            while is_left_out(calendar.page):
                self._missed = set(calendar.crewed_by(self._name, calendar.page.closed + 1))
                await calendar.changed.after(calendar.changed.count)
            await first_done(self._for_each_open(sorted(self._missed), copy), calendar.until(is_left_out))

    async def _for_each_open(self, windows: list[Window], copy: Callable[[Window], Awaitable[None]]) -> None:
        room = asyncio.Semaphore(4)

        async def step(window: Window) -> None:
            async with room:
                if window.slot > self._calendar.page.closed:
                    await copy(window)

        await together(keep_trying(partial(step, window), f"catch up on lane {window.lane}") for window in windows)

    async def _copy_from_mates(self, window: Window, epoch: int) -> bool:
        """Whether the crew still had every acknowledged record between them.

        A mate may drop its batches once the window is sealed, but then no testimony matters any more.
        """
        crew = self._calendar.crew(window)
        own = await self._take_from(self._name, window, epoch, known := set[str]())
        heard = [
            own,
            *await together(self._take_from(name, window, epoch, known) for name in crew if name != self._name),
        ]
        if any(testimony and testimony.has_all for testimony in heard[1:]):
            return True
        if None in heard:
            raise RetryLater("a member has not answered")
        return sum(testimony.is_blank for testimony in heard if testimony) < quorum(crew)

    async def _copy_from(self, name: str, window: Window, epoch: int) -> bool | None:
        """Whether that mate vouched, if it answered."""
        await self._take_from(self._name, window, epoch, known := set[str]())
        testimony = await self._take_from(name, window, epoch, known)
        return None if testimony is None else testimony.vouches

    async def _take_from(self, name: str, window: Window, epoch: int, known: set[str]) -> Testimony | None:
        """Appends a mate's batches that are not `known`, or only notes this member's own. Gives the last page, if any.

        A failed append is raised, and spoils `known`.
        """
        after = START
        while True:
            call = Recall(window, epoch, frozenset(() if name == self._name else known), after)
            if (testimony := await or_none(self._network.call(name, call))) is None:
                return None
            lacking = {key: batch for batch in testimony.batches if (key := digest_of(batch)) not in known}
            known.update(lacking)
            if name != self._name:
                await self._append_copies(window, lacking.values())
            if testimony.more is None:
                return testimony
            after = testimony.more
