"""What this node's disk lacks, by the ledger as it is now. It is asked afresh for every status."""

from collections.abc import Sequence

from shoal.runtime.tasks import paced, together
from shoal.windows.calendar import Calendar
from shoal.windows.store.catalog import Catalog, wanted_copies
from shoal.windows.store.changes import Changes, Slice
from shoal.windows.store.folded import FoldedRepair
from shoal.windows.store.interface import Disk


class Inventory:
    """Only an erasure changes an entry's objects, so each is gone through once while nothing lacks."""

    def __init__(
        self, name: str, calendar: Calendar, disk: Disk, catalogs: Sequence[Catalog], folded: FoldedRepair
    ) -> None:
        self._name, self._calendar, self._disk, self._catalogs, self._folded = name, calendar, disk, catalogs, folded
        self._changes = dict[Catalog, Changes]()

    async def lacking(self) -> int:
        """How many of the objects that this node's crews keep are not on its disk, or cannot be read.

        It takes one caller at a time. Folded windows come last, so that one which is folded meanwhile is counted.
        """
        await self._disk.look_again()
        return sum(await together(map(self._lacking_of, self._catalogs))) + await self._folded.lacking()

    async def _lacking_of(self, catalog: Catalog) -> int:
        async def look(some: Slice) -> set[int]:
            short = set[int]()
            async for item in paced(some.entries):
                for copy in wanted_copies(item, catalog, self._calendar.page) if item.lane in lanes else ():
                    if not self._disk.has(copy.digest):
                        lacked.add(copy.digest)
                        short.add(item.serial)
            return short

        lacked, lanes = set[str](), self._calendar.placement().lanes_of(self._name)
        if catalog not in self._changes:
            self._changes[catalog] = Changes(catalog, self._disk.copies()).following_files()
        await self._changes[catalog].go_through(lanes, (lanes, self._calendar.page.erasure_step), look)
        return len(lacked)
