"""One node's sealed windows and other objects: where they are read and stored, and the duties that look after them."""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.runtime.duties import Duties
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import PASSING, few_at_a_time, first_done, or_none
from shoal.windows.calendar import Calendar, Page
from shoal.windows.load import NodeLoad
from shoal.windows.seal.folding import SealFolding
from shoal.windows.seal.seals import Seals
from shoal.windows.settings import Window
from shoal.windows.store.catalog import Catalog, SealCatalog
from shoal.windows.store.folded import FoldedRepair
from shoal.windows.store.holders import OtherHolders
from shoal.windows.store.interface import Disk
from shoal.windows.store.inventory import Inventory
from shoal.windows.store.last_resort import LastResort
from shoal.windows.store.objects import Objects
from shoal.windows.store.repair import Repair
from shoal.windows.store.scrubbing import Scrubber
from shoal.windows.store.strays import reclaim_strays

EVERY_S = 2.0
AUDIT_EVERY_S, BUSY_AUDIT_EVERY_S = 30.0, 300.0
AUDITS_A_SECOND = 3  # of all a cluster's nodes together
REFRESH_S = 6.0
MOST_LEFT_TO_REFRESH = 0.05  # of a period
SMALL_WINDOW_BYTES = 64 << 10  # appends wait while windows are dropped
SMALL_WINDOWS_AT_ONCE = 32

log = logging.getLogger(__name__)


class Storage:
    """Whoever stores another kind of object adds its catalog to `catalogs`, before the duties start."""

    def __init__(
        self, name: str, calendar: Calendar, ledger: Ledger, network: Messenger, disk: Disk, load: NodeLoad
    ) -> None:
        self._calendar, self._disk, self._load, self._audited_at = calendar, disk, load, -math.inf
        self._only_aliases = set[Window]()  # unsealed windows whose messages have expired, and been dropped
        self.objects = Objects(name, calendar, network, disk)
        self.objects.slowness = lambda: load.slowness
        self.seals = Seals(ledger, calendar, self.objects)
        self.catalogs: list[Catalog] = [SealCatalog(name, calendar, self.seals)]
        self.scrubber = Scrubber(disk, self.objects)
        self.folding = SealFolding(name, calendar, self.seals, self.objects)
        holders = OtherHolders(name, calendar, network, self.objects)
        self.repair = Repair(name, calendar, ledger, disk, self.objects, holders, self.catalogs, load)
        self._folded = FoldedRepair(name, calendar, disk, self.objects, self.seals, holders)
        self._last_resort = LastResort(name, calendar, disk, self.objects.packer, self.seals, self.catalogs)
        self._inventory = Inventory(name, calendar, disk, self.catalogs, self._folded)

    def duties(self) -> Duties:
        """Each has its own passes, so that fetching a month of old windows never holds up a new one's third copy."""
        return {
            "check its copies": self.scrubber.run,
            "repair copies": partial(self._repeat, self._repair_once),
            "drop sealed windows' batches": partial(self._repeat, self._drop_appends),
            "repair folded windows": partial(self._repeat, self._folded.one_pass),
            "keep damaged files and spares": partial(self._repeat, self._last_resort.one_pass),
            "fold windows": partial(self._repeat, self.folding.one_pass),
        }

    async def lacking(self) -> int:
        """How many of the objects that this node's crews keep it has not got. It takes one caller at a time."""
        if not self._load.is_busy:
            await self.scrubber.read_for_status()
        return await self._inventory.lacking()

    async def reclaim_strays(self) -> None:
        """Packing would take the files that this makes for copies of what a pack has, just before that pack goes."""
        async with self._folded.tidying if self._calendar.page.unproven else contextlib.nullcontext():
            await reclaim_strays(self._calendar, self._disk, self.objects, self.seals)

    async def drop_replaced(self) -> None:
        """Ends once the objects that an erasure has replaced have left this disk."""
        await self._disk.look_again()
        async with self._last_resort.erasing():
            await self.repair.drop_replaced()
            await self._folded.drop_replaced()

    async def _repeat(self, one_pass: Callable[[], Awaitable[bool]]) -> None:
        """Passes repeat while there is work, and otherwise follow the calendar. The pauses let sealing go first."""
        while True:
            page, settled = self._calendar.page, False
            try:
                settled = await one_pass()
            except PASSING as error:
                log.warning("Repair will try again: %s", error)
            if settled:
                await first_done(self._change_from(page), timeout_s=5 * EVERY_S)
            closed = self._calendar.page.closed
            await asyncio.sleep(EVERY_S)
            if self._calendar.page.closed != closed:
                await asyncio.sleep(EVERY_S)
            if self._calendar.page.closed != page.closed:
                await asyncio.sleep(self._refresh_s())

    def _refresh_s(self) -> float:
        """How much longer to leave the core and the ledger to a refresh, if a period has just ended."""
        page, settings = self._calendar.page, self._calendar.settings
        has_ended = settings.clock is None and settings.ends_period(page.closed)
        return min(REFRESH_S, page.timing.every_s * MOST_LEFT_TO_REFRESH) if has_ended else 0

    async def _change_from(self, page: Page) -> None:
        """A slot's opening does not count. It comes just before a close, when the ledger is at its busiest."""
        while replace(self._calendar.page, openings=page.openings) == page:
            await self._calendar.changed.after(self._calendar.changed.count)

    async def _repair_once(self) -> bool:
        now, rest_s = asyncio.get_running_loop().time(), BUSY_AUDIT_EVERY_S if self._load.is_busy else AUDIT_EVERY_S
        if audit := now >= self._audited_at + max(rest_s, len(self._calendar.urls) / AUDITS_A_SECOND):
            await or_none(self._disk.look_again(at_times=False))
            await self.scrubber.begin_round()
            await self.seals.forget_the_old()
            self._audited_at = now
        await self.scrubber.read_some()
        return await self.repair.one_pass(audit)

    async def _drop_appends(self) -> bool:
        """A window's appends go once it is sealed, or even its aliases have expired. False if a seal is due soon."""
        page = self._calendar.page
        closed = [window for window in self._disk.windows() if window.slot <= page.closed]
        await self.seals.catch_up_on(window for window in closed if page.alias_floor <= window.slot < page.closed)
        done = [window for window in closed if window.slot < page.alias_floor or self.seals.is_sealed(window)]
        with contextlib.suppress(RetryLater):  # a disk with no room to drop the smallest has none for the others
            rest = deque(sorted(done, key=self._disk.size))
            while rest and self._disk.is_full():
                await self._disk.discard(rest.popleft())
            small = [window for window in rest if self._disk.size(window) <= SMALL_WINDOW_BYTES]
            await few_at_a_time(self._disk.discard, small, SMALL_WINDOWS_AT_ONCE)  # they share a sync
            await few_at_a_time(self._disk.discard, list(rest)[len(small) :], 1)
            self._only_aliases &= (
                expired := {window for window in closed if window.slot < page.kept.oldest}.difference(done)
            )
            for window in sorted(expired - self._only_aliases):
                await self._disk.drop_messages(window)
                self._only_aliases.add(window)
        return all(window.slot < page.closed - 1 for window in set(closed).difference(done))
