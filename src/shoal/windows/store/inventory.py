"""What this node's disk lacks, by the ledger as it is now. It is asked afresh for every status."""

from collections.abc import Sequence

from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.seals import Seals, Stored
from shoal.windows.settings import Window
from shoal.windows.store.catalog import Catalog, SealCatalog
from shoal.windows.store.interface import Copy, Disk
from shoal.windows.store.lost import LOST


class Inventory:
    """Seals are many and only an erasure changes their objects, so each is gone through once while nothing lacks."""

    def __init__(self, name: str, calendar: Calendar, disk: Disk, seals: Seals, catalogs: Sequence[Catalog]) -> None:
        self._name, self._calendar, self._disk, self._seals, self._catalogs = name, calendar, disk, seals, catalogs
        self._seal_catalog = SealCatalog(calendar, seals)
        self._erasure_step, self._lanes = calendar.page.erasure_step, list[int]()
        self._scope: object = None
        self._sealed, self._unsealed, self._next_slot = set[str](), list[Window](), 0

    async def lacking(self) -> int:
        """How many of the objects that this node's crews keep are not on its disk, or cannot be read.

        It takes one caller at a time.
        """
        await self._disk.look_again()
        page, lanes = self._calendar.page, self._calendar.placement().lanes_of(self._name)
        if page.erasure_step != self._erasure_step:
            await self._seals.catch_up_on(list(self._seals.known), afresh=True)
        if (scope := (lanes, page.erasure_step, page.first)) != self._scope or self._not_held(self._sealed):
            self._sealed, self._unsealed, self._next_slot = set(), [], 0  # what is not held may have expired
        self._lanes, self._erasure_step, self._scope = lanes, page.erasure_step, scope
        others = [self._wanted_of(each) for each in self._catalogs if not isinstance(each, SealCatalog)]
        return sum(map(self._not_held, await together([self._wanted_of_seals(), *others])))

    async def _wanted_of(self, catalog: Catalog) -> set[str]:
        entries = await catalog.entries(lanes_kept(self._name, self._calendar, self._disk, catalog), False)
        return self._digests(catalog, [item for item in entries if item.lane in self._lanes])

    async def _wanted_of_seals(self) -> set[str]:
        """A window that has just closed here is left to its sealer, since the ledger is at its busiest then."""
        page, known = self._calendar.page, self._seals.known
        slots = list(page.opened_in(max(self._next_slot, page.alias_floor), page.closed + 1))
        windows = [window for window in self._unsealed if window.slot >= page.alias_floor]
        windows += [Window(lane, slot) for lane in self._lanes for slot in page.settings.slots_with(lane, slots)]
        being_sealed = set(self._calendar.crewed_by(self._name, page.closed, page.closed + 1))
        await self._seals.catch_up_on(window for window in windows if window not in being_sealed)
        self._sealed |= self._digests(self._seal_catalog, [known[window] for window in windows if window in known])
        self._unsealed, self._next_slot = [window for window in windows if window not in known], page.closed + 1
        return self._sealed

    def _digests(self, catalog: Catalog, items: Sequence[Stored]) -> set[str]:
        page = self._calendar.page
        return {copy.digest for item in items for copy in wanted_copies(item, catalog, page)}

    def _not_held(self, digests: set[str]) -> int:
        return len(digests.difference(self._disk.copies()) | (digests & self._disk.unreadable()))


def wanted_copies(item: Stored, catalog: Catalog, page: Page) -> list[Copy]:
    """What a restore gave up for lost can never come, so nobody waits for it."""
    return [copy for copy in item.retained(page) if copy.digest != LOST and not catalog.has_expired(copy)]


def lanes_kept(name: str, calendar: Calendar, disk: Disk, catalog: Catalog) -> list[int]:
    """Those that the node crews, and those of which it still has such objects."""
    held = (copy.lane for copy in disk.copies().values() if copy.kind in catalog.kinds)
    return sorted({*calendar.placement().lanes_of(name), *held})
