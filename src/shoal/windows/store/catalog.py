"""What repair needs to know of the ledger's entries for stored objects, and those of sealed windows."""

from collections.abc import Sequence
from typing import Protocol

from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar
from shoal.windows.seal.seals import Seal, Seals, Stored
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy


class Catalog(Protocol):
    """The ledger's entries for some kinds of object."""

    kinds: Sequence[str]

    async def entries(self, lanes: Sequence[int], afresh: bool) -> Sequence[Stored]:
        """The retained entries of these lanes, newest first. Unless read afresh, their holders may be out of date."""

    async def scan(self, lane: int) -> Sequence[Stored]:
        """Any lane's entries, as the ledger has them now. They are not remembered."""

    def has_expired(self, copy: Copy) -> bool: ...

    def learn(self, item: Stored) -> object:
        """Takes note of an entry's new holders."""


class SealCatalog:
    kinds: Sequence[str] = ("messages", "late", "aliases")

    def __init__(self, calendar: Calendar, seals: Seals) -> None:
        self._calendar, self._seals = calendar, seals
        self._deleted_below: dict[int, int] = {}

    async def entries(self, lanes: Sequence[int], afresh: bool) -> Sequence[Stored]:
        page, known = self._calendar.page, self._seals.known
        for window in [window for window in known if window.slot < page.alias_floor]:
            del known[window]
        slots = list(page.opened_in(page.alias_floor, page.closed + 1))
        await together(self._seals.catch_up(lane, page.settings.slots_with(lane, slots), afresh) for lane in lanes)
        expired = [lane for lane in lanes if self._deleted_below.get(lane, page.first) < page.alias_floor]
        await together(self._seals.delete(lane, range(page.alias_floor)) for lane in expired)
        self._deleted_below |= dict.fromkeys(expired, page.alias_floor)
        return [seal for slot in reversed(slots) for lane in lanes if (seal := known.get(Window(lane, slot)))]

    async def scan(self, lane: int) -> Sequence[Stored]:
        page = await self._calendar.refresh()
        return await self._seals.scan(lane, range(page.alias_floor, page.closed + 1))

    def has_expired(self, copy: Copy) -> bool:
        page = self._calendar.page
        return copy.serial < (page.alias_floor if copy.kind == "aliases" else page.floor)

    def learn(self, item: Stored) -> None:
        assert isinstance(item, Seal)
        self._seals.learn(item)
