"""Keeps this node's disk in step with the ledger: fetches what its crews should hold, and drops what they need not.

A pass looks only at what has changed, and an audit at one more slice of each catalog. folded.py does the same for
folded windows.
"""

import contextlib
import sys
from collections import Counter, deque
from collections.abc import Sequence
from functools import partial
from itertools import product
from typing import NamedTuple

from shoal.ledger.interface import Ledger
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import few_at_a_time, paced, together
from shoal.windows.calendar import Calendar
from shoal.windows.load import NodeLoad
from shoal.windows.placement import quorum
from shoal.windows.seal.seals import Stored, change_holders
from shoal.windows.store.catalog import Catalog, wanted_copies
from shoal.windows.store.changes import Changes, Slice
from shoal.windows.store.holders import Change, OtherHolders, changing
from shoal.windows.store.interface import Copy, Disk
from shoal.windows.store.objects import Objects
from shoal.windows.store.reserve import NoRoom

HOLDS_AT_ONCE, SMALL_AT_ONCE = 8, 32

_Wanted = tuple[Stored, list[Copy]]


class _Unlisted(NamedTuple):
    catalog: Catalog
    item: Stored
    copies: list[Copy]
    was_fetched: bool


class Repair:
    """One pass at a time, so that this node never adds itself as a holder while it is also letting go.

    `copies_short` counts the entries that still lacked an object after the last pass.
    """

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        ledger: Ledger,
        disk: Disk,
        objects: Objects,
        holders: OtherHolders,
        catalogs: Sequence[Catalog],
        load: NodeLoad,
    ) -> None:
        self.copies_short = 0
        self._name, self._calendar, self._ledger, self._disk = name, calendar, ledger, disk
        self._objects, self._holders, self._catalogs, self._load = objects, holders, catalogs, load
        self._changes, self._kept = dict[Catalog, Changes](), calendar.page.kept
        self._left, self._is_out_of_room = Counter[str](), False  # in this pass

    async def one_pass(self, audit: bool) -> bool:
        """Returns whether nothing is left to do."""
        self._left, self._is_out_of_room = Counter(), False
        for catalog in self._catalogs:
            await self._drop_expired(catalog)  # first, since it makes room and needs no other node
        kept, unlisted = self._calendar.page.kept, dict[str, _Unlisted]()

        async def list_one(each: _Unlisted) -> None:
            if await self._list_as_holder(*each):
                del unlisted[each.item.key]

        try:
            for catalog in self._catalogs:  # all of them first, since copies matter more than the ledger's list of them
                await self._go_through(catalog, audit, unlisted)
            await few_at_a_time(list_one, list(unlisted.values()), HOLDS_AT_ONCE)
        finally:
            for each in unlisted.values():
                self._changes[each.catalog].add(each.item.serial)
        self.copies_short, self._kept = self._left["short"], kept
        return not self._left

    async def _go_through(self, catalog: Catalog, audit: bool, unlisted: dict[str, _Unlisted]) -> None:
        if catalog not in self._changes:
            self._changes[catalog] = Changes(catalog, self._disk.copies()).following_files()
        page, layout, changes = self._calendar.page, self._calendar.placement(), self._changes[catalog]
        if page.kept != self._kept:
            changes.add_files_of("late")  # only their seals say when those expire
            for run in self._kept.runs if page.held else ():
                if run != page.kept.run_from(run.start):
                    changes.add_files_of("messages", range(run.start, min(run.stop, page.floor)))
        crews = {lane: set(layout.crews[lane]) for lane in layout.lanes_of(self._name)}
        look = partial(self._mend, catalog, page.erasure_step, unlisted)
        await changes.go_through(self._lanes_kept(catalog), (crews, page.roster, page.erasure_step), look, audit)
        await self._drop_expired(catalog)  # by what the catalog has just read

    async def drop_replaced(self) -> None:
        """After an erasure, drops what the next pass would, and the parts that were stored ahead for open windows."""
        files, step = self._disk.copies(), self._calendar.page.erasure_step
        for lane in files.lanes(["late"]):
            for copy in files.between("late", lane, range(self._calendar.page.closed + 1, sys.maxsize)):
                if copy.serial > self._calendar.page.closed:
                    await self._disk.remove(copy.digest)
        for catalog in self._catalogs:
            await Changes(catalog, files).go_through_files(
                self._lanes_kept(catalog), partial(self._drop, catalog, step)
            )
            await self._drop_expired(catalog)

    def _lanes_kept(self, catalog: Catalog) -> list[int]:
        """Those that the node crews, and those of which it still has such objects."""
        return sorted(self._disk.copies().lanes(catalog.kinds).union(self._calendar.placement().lanes_of(self._name)))

    async def _drop_expired(self, catalog: Catalog) -> None:
        """It looks only at each lane's oldest files. An audit finds any that expire out of turn."""
        files = self._disk.copies()
        for kind, lane in product(catalog.kinds, sorted(files.lanes(catalog.kinds))):
            oldest = partial(files.between, kind, lane, range(sys.maxsize), catalog.at_once)
            while expired := list(filter(catalog.has_expired, oldest())):
                await self._remove(expired)

    async def _drop(self, catalog: Catalog, step: int, some: Slice) -> list[int]:
        """Expired objects go, and those whose entry is gone. So does a rival's, but only once the winner has been read.

        An erasure stores new objects before their entries name them. So nothing counts as a rival's while one is under
        way, or by entries that may be from before the last: they have been read since `step` began.
        """
        places, page = {(copy.lane, copy.serial) for copy in some.files}, self._calendar.page
        winners, expired = dict[tuple[int, int], set[str]](), set[Copy]()
        async for item in paced(some.entries):
            if (item.lane, item.serial) in places:
                winners[item.lane, item.serial] = retained = {copy.digest for copy in item.retained(page)}
                expired.update(copy for copy in item.copies if copy.digest not in retained)
        async for copy in paced(some.files):
            is_current = self._calendar.page.erasure_step == step and not page.is_erasing
            has_lost = copy.digest not in winners.get((copy.lane, copy.serial), [copy.digest])
            is_unlisted = copy.serial < some.settled_before and (copy.lane, copy.serial) not in winners
            if catalog.has_expired(copy) or copy in expired or is_unlisted or (has_lost and is_current):
                await self._disk.remove(copy.digest)
        return []

    async def _mend(self, catalog: Catalog, step: int, unlisted: dict[str, _Unlisted], some: Slice) -> list[int]:
        """Returns the serials still to be handed over. `unlisted` gains the entries whose holders may be wrong."""
        await self._drop(catalog, step, some)
        wanted, left = list[_Wanted](), list[int]()
        async for item in paced(some.entries):
            copies = wanted_copies(item, catalog, self._calendar.page)
            if copies and self._name in self._calendar.placement().crews[item.lane]:
                if not self._is_settled(item, copies):
                    wanted.append((item, copies))
            elif any(copy.digest in self._disk.copies() for copy in copies):
                change, remove = partial(self._change_holders, catalog, item), partial(self._remove, copies)
                if not await self._holders.hand_over(item.lane, copies, change, remove):
                    left.append(item.serial)
                    self._left["surplus"] += 1
        fetched = await self._fetch_all(wanted, step) if wanted else set()
        unlisted |= {item.key: _Unlisted(catalog, item, copies, item.key in fetched) for item, copies in wanted}
        return left

    def _is_settled(self, item: Stored, copies: list[Copy]) -> bool:
        is_listed = set(item.holders) == set(self._calendar.placement().crews[item.lane])
        return is_listed and all(self._objects.has(copy.digest) for copy in copies)

    async def _remove(self, copies: list[Copy]) -> None:
        for copy in copies:
            await self._disk.remove(copy.digest)

    async def _fetch_all(self, wanted: Sequence[_Wanted], step: int) -> set[str]:
        """Gives the keys of the entries that lacked any. One at a time, a busy node would never catch up."""
        small, large = deque[tuple[Stored, Copy]](), deque[tuple[Stored, Copy]]()
        for item, copies in wanted:
            (small if item.is_small else large).extend(
                (item, copy) for copy in copies if not self._objects.has(copy.digest)
            )

        async def fetch(lacking: tuple[Stored, Copy]) -> None:
            item, copy = lacking
            if not self._is_out_of_room:
                with contextlib.suppress(RetryLater):
                    await self._put(copy, await self._objects.fetch(copy.digest, item.holders, item.lane), step)

        keys = {item.key for item, _ in (*small, *large)}
        while (some := small or large) and self._disk.is_full() and not self._is_out_of_room:
            await fetch(some.popleft())  # it may be in vain, so only one at a time until room has been made
        await together([few_at_a_time(fetch, small, SMALL_AT_ONCE), few_at_a_time(fetch, large, HOLDS_AT_ONCE)])
        return keys

    async def _put(self, copy: Copy, blob: bytes, step: int) -> None:
        try:
            with self._objects.writing(step), self._objects.reserve.sparing(len(blob)):
                await self._disk.put(copy, blob)
        except RetryLater as error:  # without room, each pass would fetch all that it lacks, only to drop it
            self._is_out_of_room = isinstance(error, NoRoom) or self._disk.is_full()
            raise

    async def _list_as_holder(self, catalog: Catalog, item: Stored, copies: list[Copy], was_fetched: bool) -> bool:
        """False if the entry must be looked at again.

        Readers ask the whole crew anyway. So a node that sheds work does not rewrite an entry only to add itself to two
        mates: it would do so for most windows, and its next fetches would wait for that.
        """
        if not all(self._objects.has(copy.digest) for copy in copies):
            if not self._is_out_of_room:  # others may have taken copies since this entry was read
                await self._change_holders(catalog, item, changing())
            self._left["short"] += 1
            return False
        crew = self._calendar.placement().crews[item.lane]
        if self._load.is_shedding and set(item.holders) <= set(crew) and len(item.holders) >= quorum(crew):
            return self._name in item.holders
        awaited = () if set(crew) <= set(item.holders) else self._calendar.roster.draining  # see leaving.py
        others = (name for name in item.holders if name not in crew and name not in awaited)
        gone = [name for name in others if await self._holders.has_nothing(name, copies)]
        expected = {self._name} if self._load.is_busy else set(crew)
        if was_fetched or gone or not expected <= set(item.holders):
            # A copy that came after the quorum's is not listed yet, so striking a holder off could leave only one.
            unlisted = [name for name in crew if gone and name not in item.holders]
            found = [name for name in unlisted if await self._holders.has_all(name, copies)]
            await self._change_holders(catalog, item, changing(add=[self._name, *found], remove=gone))
        return True

    async def _change_holders(self, catalog: Catalog, item: Stored, change: Change) -> Sequence[str]:
        """Returns who is listed afterwards, which is nobody if the entry is gone."""
        if (changed := await change_holders(self._ledger, item, change)) is None:
            return ()
        catalog.learn(changed)
        return changed.holders
