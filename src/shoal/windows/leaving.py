"""Taking a draining node off the roster. It does that itself; if it is dead, the next node in the ring does."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from functools import partial
from itertools import compress

from shoal.ledger.interface import Ledger
from shoal.runtime.tasks import PASSING, keep_trying, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.save.lineage import forget_lives
from shoal.windows.seal.seals import Seals
from shoal.windows.store.catalog import Catalog, wanted_copies
from shoal.windows.store.interface import Disk

LOOK_EVERY_S = 2.0
LANES_READ_TOGETHER = 64  # all that is retained of each is in memory meanwhile

log = logging.getLogger(__name__)


def _in_steps(page: Page) -> list[Sequence[int]]:
    lanes = range(page.settings.lanes)
    return [lanes[first : first + LANES_READ_TOGETHER] for first in lanes[::LANES_READ_TOGETHER]]


class Leaving:
    """While `has_begun`, this node must confirm no copy, since the copy would leave with it."""

    def __init__(
        self, name: str, calendar: Calendar, ledger: Ledger, disk: Disk, seals: Seals, catalogs: Sequence[Catalog]
    ) -> None:
        self.has_begun, self._ledger = False, ledger
        self._name, self._calendar, self._disk, self._seals, self._catalogs = name, calendar, disk, seals, catalogs

    async def go_if_drained(self) -> None:
        """An empty disk may have been lost, and not handed over. So each whole crew must be listed in its place."""
        name, page = self._name, self._calendar.page

        def is_empty() -> bool:
            return name in self._calendar.roster.draining and not self._disk.copies() and self._all_sealed(name)

        for lanes in _in_steps(page) if is_empty() else ():
            if await keep_trying(partial(self._relying_on, name, lanes), "see what relies on this node"):
                return
        if is_empty():
            self.has_begun = True
            await self._strike_off(name, page)
            self.has_begun = False

    async def see_off_the_dead(self) -> None:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            page = self._calendar.page
            for name in self._calendar.roster.draining:
                if await keep_trying(partial(self._wait_until_needless, name, page), f"see {name} off"):
                    log.info("%s is away, and the cluster no longer needs it, so it is taken off the roster.", name)
                    await self._strike_off(name, page)

    async def _wait_until_needless(self, name: str, page: Page) -> bool:
        """Whether all that the node had is elsewhere. Any lane may list it, so each is read, until it is safe."""
        if not self._sees_off(name, page):
            return False
        await self._seals.catch_up_on(self._calendar.crewed_by(name, page.alias_floor))
        if not self._all_sealed(name):
            return False
        for lanes in _in_steps(page):
            while lanes := await self._relying_on(name, lanes):
                await asyncio.sleep(LOOK_EVERY_S)
                if not self._sees_off(name, page):
                    return False
        return True

    def _sees_off(self, name: str, since: Page) -> bool:
        page, layout = self._calendar.page, self._calendar.placement()
        if page.roster != since.roster or name not in page.away:
            return False
        passed_over = {*page.away, *layout.roster.draining}
        return next((other for other in layout.ring_from(name) if other not in passed_over), None) == self._name

    def _all_sealed(self, name: str) -> bool:
        crewed = self._calendar.crewed_by(name, self._calendar.page.alias_floor)
        return all(self._seals.is_sealed(each) or self._calendar.page.is_written_off(each.slot) for each in crewed)

    async def _relying_on(self, name: str, lanes: Sequence[int]) -> Sequence[int]:
        return list(compress(lanes, await together(self._relies_on(name, lane) for lane in lanes)))

    async def _relies_on(self, name: str, lane: int) -> bool:
        crew = set(self._calendar.placement().crews[lane])
        for catalog in self._catalogs:
            for item in await catalog.scan(lane):
                retained = wanted_copies(item, catalog, self._calendar.page)
                if retained and name in item.holders and not crew <= set(item.holders):
                    return True
        page = self._calendar.page
        manifests, _ = await self._seals.entries(lane, range(page.alias_floor, page.closed + 1))
        return any(name in each.holders and not crew <= set(each.holders) for each in manifests)

    async def _strike_off(self, name: str, since: Page) -> None:
        """Only under the roster that was judged: under a later one, the node may have been given new work."""
        calendar = self._calendar
        leave = partial(
            calendar.update_roster, lambda now: now.left_by(name) if calendar.page.roster == since.roster else now
        )
        await keep_trying(leave, f"take {name} off the roster")
        if name not in calendar.urls:
            with contextlib.suppress(*PASSING):
                await forget_lives(self._ledger, name)
