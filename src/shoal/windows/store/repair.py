"""Keeps this node's disk in step with the ledger: fetches what its crews should hold, and drops what they need not."""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence, Set
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from shoal.ledger.interface import Ledger
from shoal.runtime.network import Messenger, RetryLater
from shoal.runtime.tasks import PASSING, first_done, or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.placement import quorum
from shoal.windows.seal.seals import Seals, Stored, change_holders
from shoal.windows.settings import Window
from shoal.windows.store.catalog import Catalog, SealCatalog
from shoal.windows.store.interface import Copy, Disk
from shoal.windows.store.inventory import lanes_kept, wanted_copies
from shoal.windows.store.objects import Holds, Objects

EVERY_S = 2.0
AUDIT_EVERY_S, BUSY_AUDIT_EVERY_S = 30.0, 300.0
REFRESH_S = 6.0
MOST_LEFT_TO_REFRESH = 0.05  # of a period
HOLDS_AT_ONCE, SMALL_AT_ONCE = 8, 32
SMALL_WINDOW_BYTES = 64 << 10  # appends wait while windows are dropped
SCRUB_BYTES_A_PASS = 4 << 20
LEAST_SCRUB_BYTES = 64 << 10

log = logging.getLogger(__name__)

T = TypeVar("T")
R = TypeVar("R")
_Wanted = tuple[Catalog, Stored, list[Copy]]


async def _few_at_a_time(work: Callable[[T], Awaitable[R]], items: Iterable[T], at_once: int) -> list[R]:
    """The answers are in no order."""
    rest = iter(items)

    async def work_on() -> list[R]:
        return [await work(item) for item in rest]

    return [answer for some in await together(work_on() for _ in range(at_once)) for answer in some]


class Repair:
    """One pass at a time, so that this node never adds itself as a holder while it is also letting go."""

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        ledger: Ledger,
        network: Messenger,
        disk: Disk,
        objects: Objects,
        seals: Seals,
        is_busy: Callable[[], bool],
        is_shedding: Callable[[], bool],
    ) -> None:
        self._is_shedding = is_shedding
        self.catalogs: list[Catalog] = [SealCatalog(calendar, seals)]
        self.copies_short = 0
        self.has_read_all = asyncio.Event()
        self._name, self._calendar, self._ledger, self._network = name, calendar, ledger, network
        self._disk, self._objects, self._seals, self._is_busy = disk, objects, seals, is_busy
        self._unchecked: list[str] = []
        self._audited_at = -math.inf
        self._is_out_of_room = False
        self._reading, self._erasure_step = asyncio.Lock(), calendar.page.erasure_step

    async def read_all(self) -> None:
        """Anything may have happened to the disk while the node was stopped, so the first reading is not paced.

        Nor is one after a damaged object has been found, since it is seldom the only one.
        """
        while True:
            self.has_read_all.clear()
            began = asyncio.get_running_loop().time()
            for digest in list(self._disk.copies()):
                await or_none(self._objects.read(digest))
            self._objects.note_all_read(began)
            self.has_read_all.set()
            await self._objects.found_damage.after(self._objects.found_damage.count)

    async def run(self) -> None:
        """Passes repeat while there is work, and otherwise follow the calendar. The pauses let sealing go first."""
        while True:
            page, settled = self._calendar.page, False
            try:
                settled = await self._pass()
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

    async def _pass(self) -> bool:
        """An audit trusts no memory: it reads the entries again, then each object over the passes that follow."""
        now = asyncio.get_running_loop().time()
        rest_s = BUSY_AUDIT_EVERY_S if self._is_busy() else AUDIT_EVERY_S
        audit, surplus = not self._unchecked and now >= self._audited_at + rest_s, 0
        if audit:
            await or_none(self._disk.look_again())
            self._unchecked = list(self._disk.copies()) if self.has_read_all.is_set() else []
            self._audited_at = now
        self._is_out_of_room = False
        await self._scrub()
        step = self._calendar.page.erasure_step
        wanted = list[_Wanted]()
        for catalog in self.catalogs:
            entries = await self._read_and_drop(catalog, audit or step != self._erasure_step, step)
            for item in entries:
                copies = wanted_copies(item, catalog, self._calendar.page)
                if copies and self._name in self._calendar.placement().crews[item.lane]:
                    wanted.append((catalog, item, copies))
                elif any(copy.digest in self._disk.copies() for copy in copies):
                    surplus += not await self._hand_over(catalog, item, copies)
        fetched = await self._fetch_all(wanted)  # first, since the copies matter more than the ledger's list of them
        short = (await _few_at_a_time(partial(self._list_as_holder, fetched), wanted, HOLDS_AT_ONCE)).count(False)
        self.copies_short, self._erasure_step = short, step
        unsealed = await self._drop_appends()
        return not (short or surplus or unsealed)

    async def _scrub(self) -> None:
        """Reading a damaged object removes it."""
        for digest in sorted(self._disk.unreadable()):
            await or_none(self._objects.read(digest))
        budget = SCRUB_BYTES_A_PASS
        while self._unchecked and budget > 0:
            budget -= max(len(await or_none(self._objects.read(self._unchecked.pop())) or b""), LEAST_SCRUB_BYTES)
            if not self._unchecked:
                self._objects.note_all_read(self._audited_at)

    async def drop_replaced(self) -> None:
        """After an erasure, drops what the next pass would, and the parts that were stored ahead for open windows."""
        await self._disk.look_again()
        for copy in list(self._disk.copies().values()):
            if copy.kind == "late" and copy.serial > self._calendar.page.closed:
                await self._disk.remove(copy.digest)
        for catalog in self.catalogs:
            await self._read_and_drop(catalog, True, self._calendar.page.erasure_step)

    async def _read_and_drop(self, catalog: Catalog, afresh: bool, step: int) -> Sequence[Stored]:
        """Expired objects go, and so does a rival's, but only once the winner has been read.

        An erasure stores new objects before their entries name them. So nothing counts as a rival's while one is under
        way, or by entries that may be from before the last: the caller has read them afresh since `step` began.
        """
        async with self._reading:
            held = [copy for copy in self._disk.copies().values() if copy.kind in catalog.kinds]
            entries = await catalog.entries(lanes_kept(self._name, self._calendar, self._disk, catalog), afresh)
            page = self._calendar.page
            winners = {(item.lane, item.serial): {copy.digest for copy in item.retained(page)} for item in entries}
            for copy in held:
                is_current = self._calendar.page.erasure_step == step and not page.is_erasing
                has_lost = copy.digest not in winners.get((copy.lane, copy.serial), [copy.digest])
                if catalog.has_expired(copy) or (has_lost and is_current):
                    await self._disk.remove(copy.digest)
            return entries

    async def _fetch_all(self, wanted: Sequence[_Wanted]) -> set[str]:
        """Gives the keys of the entries that lacked any. One at a time, a busy node would never catch up."""
        small, large = deque[tuple[Stored, Copy]](), deque[tuple[Stored, Copy]]()
        for _, item, copies in wanted:
            (small if item.is_small else large).extend(
                (item, copy) for copy in copies if not self._objects.has(copy.digest)
            )

        async def fetch(lacking: tuple[Stored, Copy]) -> None:
            item, copy = lacking
            if not self._is_out_of_room:
                with contextlib.suppress(RetryLater):
                    await self._put(copy, await self._objects.fetch(copy.digest, item.holders, item.lane))

        keys = {item.key for item, _ in (*small, *large)}
        while (some := small or large) and self._disk.is_full() and not self._is_out_of_room:
            await fetch(some.popleft())  # it may be in vain, so only one at a time until room has been made
        await together([_few_at_a_time(fetch, small, SMALL_AT_ONCE), _few_at_a_time(fetch, large, HOLDS_AT_ONCE)])
        return keys

    async def _list_as_holder(self, fetched: Set[str], wanted: _Wanted) -> bool:
        """False if this node still lacks any of the copies.

        Readers ask the whole crew anyway. So a node that sheds work does not rewrite an entry only to add itself to two
        mates: it would do so for most windows, and its next fetches would wait for that.
        """
        catalog, item, copies = wanted
        if not all(self._objects.has(copy.digest) for copy in copies):
            if not self._is_out_of_room:
                await self._change_holders(catalog, item)  # others may have taken copies since this entry was read
            return False
        crew = self._calendar.placement().crews[item.lane]
        if self._is_shedding() and set(item.holders) <= set(crew) and len(item.holders) >= quorum(crew):
            return True
        awaited = () if set(crew) <= set(item.holders) else self._calendar.roster.draining  # see leaving.py
        others = (name for name in item.holders if name not in crew and name not in awaited)
        gone = [name for name in others if await self._has_nothing(name, copies)]
        expected = {self._name} if self._is_busy() else set(crew)
        if item.key in fetched or gone or not expected <= set(item.holders):
            # A copy that came after the quorum's is not listed yet, so striking a holder off could leave only one.
            unlisted = [
                name for name in crew if gone and name not in item.holders and await self._has_all(name, copies)
            ]
            await self._change_holders(catalog, item, add=[self._name, *unlisted], remove=gone)
        return True

    async def _put(self, copy: Copy, blob: bytes) -> None:
        try:
            await self._disk.put(copy, blob)
        except RetryLater:
            self._is_out_of_room = self._disk.is_full()  # or each pass would fetch all that it lacks, only to drop it
            raise

    async def _has_nothing(self, name: str, copies: list[Copy]) -> bool:
        """A holder that has left or lost its disk cannot strike itself off. One that is silent may still hold."""
        if name not in self._calendar.urls:
            await self._calendar.refresh()  # it may have only just joined
            return name not in self._calendar.urls
        return await or_none(self._network.call(name, Holds([copy.digest for copy in copies]))) == []

    async def _has_all(self, name: str, copies: list[Copy]) -> bool:
        digests = [copy.digest for copy in copies]
        return await or_none(self._network.call(name, Holds(digests))) == digests

    async def _hand_over(self, catalog: Catalog, item: Stored, copies: list[Copy]) -> bool:
        """Lets go once the whole crew has copies. The ledger orders this, so two nodes never rely on each other."""
        crew = self._calendar.placement().crews[item.lane]
        for name in crew:
            if not await self._has_all(name, copies):
                return False
        changed = await change_holders(
            self._ledger, item, lambda now: [n for n in now if n != self._name] if set(crew) <= set(now) else now
        )
        if changed and not set(crew) <= set(changed.holders):
            return False
        catalog.learn(changed or item)
        for copy in copies:
            await self._disk.remove(copy.digest)
        return True

    async def _change_holders(
        self, catalog: Catalog, item: Stored, add: Sequence[str] = (), remove: Sequence[str] = ()
    ) -> None:
        def change(holders: Sequence[str]) -> list[str]:
            return [name for name in dict.fromkeys((*holders, *add)) if name not in remove]

        catalog.learn(await change_holders(self._ledger, item, change) or item)

    async def _drop_appends(self) -> int:
        """A window's appends go once it is sealed, or even its aliases have expired. Returns how many are overdue."""
        page, unsealed = self._calendar.page, 0
        done = list[Window]()
        for window in self._disk.windows():
            if window.slot < page.alias_floor or window in self._seals.known:
                done.append(window)
            else:
                unsealed += window.slot <= page.closed
        with contextlib.suppress(RetryLater):  # a disk with no room to drop the smallest has none for the others
            rest = deque(sorted(done, key=self._disk.size))
            while rest and self._disk.is_full():
                await self._disk.discard(rest.popleft())
            small = [window for window in rest if self._disk.size(window) <= SMALL_WINDOW_BYTES]
            await _few_at_a_time(self._disk.discard, small, SMALL_AT_ONCE)  # they share a sync
            await _few_at_a_time(self._disk.discard, list(rest)[len(small) :], 1)
        return unsealed
