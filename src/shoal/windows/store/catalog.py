"""What repair needs to know of the ledger's entries for stored objects, and those of windows that are not folded."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple, Protocol

from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.seals import Seal, Seals, Stored
from shoal.windows.settings import Window
from shoal.windows.store.interface import Copy
from shoal.windows.store.lost import LOST
from shoal.windows.store.packs import PACKED_KINDS


class FoundEntries(NamedTuple):
    """Entries, newest first. The `awaited` serials are to be read again, since more is yet to be written for them.

    A serial below `settled_before` that has no entry will never get one.
    """

    entries: Sequence[Stored]
    awaited: Collection[int] = ()
    settled_before: float = -math.inf


class Catalog(Protocol):
    """The ledger's entries for some kinds of object. A new entry has a higher serial than all before it."""

    @property
    def kinds(self) -> Sequence[str]: ...

    @property
    def at_once(self) -> int:
        """How many consecutive serials are read together, and how many of the oldest files may have expired."""

    async def serials(self, lanes: Sequence[int]) -> Sequence[range]:
        """Those that the retained entries of these lanes may have by now."""

    async def entries(self, lanes: Sequence[int], serials: range, afresh: bool) -> FoundEntries:
        """Unless they are read afresh, the entries' holders may be out of date."""

    async def scan(self, lane: int) -> Sequence[Stored]:
        """All of any lane's entries, as the ledger has them now. They are not remembered."""

    def has_expired(self, copy: Copy) -> bool: ...

    def learn(self, item: Stored) -> object:
        """Takes note of an entry's new holders, if it remembers entries."""


def wanted_copies(item: Stored, catalog: Catalog, page: Page) -> list[Copy]:
    """What a restore gave up for lost can never come, so nobody waits for it."""
    return [copy for copy in item.retained(page) if copy.digest != LOST and not catalog.has_expired(copy)]


class SealCatalog:
    kinds: Sequence[str] = PACKED_KINDS
    at_once = 256

    def __init__(self, name: str, calendar: Calendar, seals: Seals) -> None:
        self._name, self._calendar, self._seals = name, calendar, seals
        self._erasure_step = calendar.page.erasure_step

    async def serials(self, lanes: Sequence[int]) -> Sequence[range]:
        if (page := self._calendar.page).erasure_step != self._erasure_step:
            await self._seals.reread()
            self._erasure_step = max(self._erasure_step, page.erasure_step)
        await self._seals.follow_loosely(lanes)
        closed = range(max(page.alias_floor, page.first), page.closed + 1)
        gaps = dict.fromkeys(gap for lane in lanes for gap in self._seals.listed(lane).gaps(closed))
        firsts = {gap: next(iter(page.opened_in(gap.start, gap.stop)), None) for gap in gaps}
        return [range(first, gap.stop) for gap, first in firsts.items() if first is not None]

    async def entries(self, lanes: Sequence[int], serials: range, afresh: bool) -> FoundEntries:
        """A window that has just closed here is left to its sealer, since the ledger is at its busiest then."""
        page, seals = self._calendar.page, self._seals
        slots = list(page.opened_in(serials.start, serials.stop))
        windows = [Window(lane, slot) for lane in lanes for slot in page.settings.slots_with(lane, slots)]
        being_sealed = set(self._calendar.crewed_by(self._name, page.closed, page.closed + 1)).difference(seals.known)
        await seals.catch_up_on((window for window in windows if window not in being_sealed), afresh)
        found = sorted(filter(None, map(seals.known.get, windows)), key=lambda seal: -seal.slot)
        return FoundEntries(found, {window.slot for window in windows if not seals.is_sealed(window)})

    async def scan(self, lane: int) -> Sequence[Stored]:
        page = await self._calendar.refresh()
        return (await self._seals.entries(lane, range(page.alias_floor, page.closed + 1)))[1]

    def has_expired(self, copy: Copy) -> bool:
        """Of a later window, only the seal can tell, since its objects may have messages of a held slot."""
        page = self._calendar.page
        return copy.serial < page.kept.oldest and (copy.kind != "aliases" or copy.serial < page.alias_floor)

    def learn(self, item: Stored) -> None:
        assert isinstance(item, Seal)
        self._seals.learn(item)
