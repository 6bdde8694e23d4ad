"""A node's copy of the calendar: it follows the ledger's, and changes that by compare-and-swap."""

import asyncio
import math
import sys
from collections.abc import Callable, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from shoal.ledger.interface import Entry, Ledger
from shoal.runtime.errors import LedgerFull, LedgerUnavailable
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, Signal, first_done, keep_trying
from shoal.windows.calendar.kept import KeptSlots
from shoal.windows.calendar.page import Page
from shoal.windows.calendar.stored import KEY, StoredPage, block_key, encode_page, filed_lists, new_blocks, roster_key
from shoal.windows.erasure_keys import KEY_MIGRATION, ErasureKey, opened, read_keys, read_or_make_keys, sealed
from shoal.windows.erasures import STEPS, Erased, Erasure, erasure_key, number_at
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import Member, Settings, Window

MOST_ROSTER_BYTES = 400_000  # so that a roster and the largest calendar fit in one write to the ledger

WATCH_LAG_S = 0.3  # across regions, or to 1,000 nodes; any less, and they would all read the ledger at each close
CLOSE_POLL_S = 3.0


def _encode_roster(roster: Roster, before: Roster | None = None) -> bytes:
    """Only a node's arrival is ever refused, so that a full roster can still be drained."""
    value = msgspec.json.encode(roster)
    if len(value) > MOST_ROSTER_BYTES and (before is None or not set(roster.members) <= set(before.members)):
        raise ValueError(f"the nodes' names, addresses and zones would take over {MOST_ROSTER_BYTES:,} bytes")
    return value


class Calendar:
    """This node's view of the calendar. It only moves forward, and may lag the ledger."""

    page: Page

    def __init__(self, ledger: Ledger, defers_erasures: bool = False) -> None:
        """A node that `defers_erasures` cannot decrypt yet. It must call `read_erasures` before it touches a record."""
        self.changed = Signal()
        self.urls: dict[str, str] = {}
        self.used_at = -math.inf  # the loop's time when this node last wanted a slot for records
        self.grew_at = -math.inf  # and when it last saw a node added
        self.lacks_ledger: Callable[[], bool] = lambda: False  # for some seconds now
        self.last_read_failed = False
        self.is_ledger_full = False  # since it refused a change, and until it has taken one
        self._ledger, self._revision = ledger, 0
        self._rosters: dict[int, Roster] = {}
        self._layouts: dict[tuple[int, tuple[str, ...]], Placement] = {}
        self.erased, self._last_erasure = Erased(), 0  # whose records could still be sent again
        self._erasure_edits, self._defers_erasures = 0, defers_erasures
        self._openings = Once[tuple[int, ...], None]()

    async def join(self, settings: Settings, founders: Sequence[Member], wall: float) -> None:
        """Reads the calendar, first making it if the cluster is new."""
        if await self._ledger.get(KEY) is None:
            now = wall if settings.clock is None else settings.clock
            first = settings.slot(now)
            floor = settings.floor_at(first * settings.window_s)
            page = Page(settings=settings, first=first, closed=first - 1, floor=floor, clock=settings.clock)
            roster = _encode_roster(Roster.founded(founders, settings.lanes).spanning_zones())
            await self._ledger.swap(KEY, 0, encode_page(page), {roster_key(0): roster})
        await self.refresh()

    @property
    def settings(self) -> Settings:
        return self.page.settings

    def is_upgrading(self) -> bool:
        """As the page says. It may be so until one has been read."""
        return not self._revision or self.page.is_upgrading

    @property
    def revision(self) -> int:
        return self._revision

    @property
    def roster(self) -> Roster:
        return self._rosters[self.page.roster]

    def placement(self, slot: int | None = None) -> Placement:
        """A slot's layout, or the one that it would get if it were opened now. A sealed slot's own is forgotten.

        With no slot, it is the one that sealed windows are kept by. A full node stays in that, since it can be read.
        """
        page = self.page
        if slot is not None and (span := page.openings.span(slot)):
            key = span.roster, span.away
        else:
            key = page.roster, page.away if slot is None else page.unusable
        if key not in self._layouts:
            self._layouts[key] = Placement(self._rosters[key[0]], key[1])
        return self._layouts[key]

    def crew(self, window: Window) -> tuple[str, ...]:
        """The nodes whose word counts for a window. Unlike `placement`, this never answers with another slot's."""
        if not self.page.openings.span(window.slot):
            raise RetryLater("the window has been sealed, or is not retained")
        return self.placement(window.slot).crews[window.lane]

    def owners(self, window: Window) -> list[str]:
        """Who is asked to act as the window's owner, in order."""
        layout = self.placement(window.slot)
        if window.lane >= len(layout.crews):  # the sender has seen the lanes grow; any node can act as owner
            window = Window(window.lane % len(layout.crews), window.slot)
        return self.page.best_first(layout.owners(window))

    def headed_by(self, name: str) -> list[int]:
        """The lanes in whose crew the node is the first that is not away."""
        layout, away = self.placement(), self.page.away
        return [lane for lane in layout.lanes_of(name) if min(layout.crews[lane], key=away.__contains__) == name]

    def crewed_by(self, name: str, start: int, stop: int = sys.maxsize) -> list[Window]:
        """The node's windows in these slots, but for those of slots that are known to be sealed."""
        slots = self.page.openings.unsealed_in(start, stop)
        windows = (Window(lane, slot) for slot in slots for lane in self.placement(slot).lanes_of(name))
        return [window for window in windows if window.lane in self.settings.lanes_in(window.slot).all]

    async def follow(self) -> None:
        while True:
            await keep_trying(self._follow_once, "follow the calendar")

    async def _follow_once(self) -> None:
        await self._accept(await self._ledger.watch(KEY, self._revision))

    async def refresh(self) -> Page:
        """A page at least as new as the ledger was when this was called."""
        try:
            entry = await self._ledger.get(KEY)
        except LedgerUnavailable:
            self.last_read_failed = True
            raise
        self.last_read_failed = False
        if entry is None:
            raise RetryLater("the ledger has no calendar")
        await self._accept(entry)
        return self.page

    async def require(self, holds: Callable[[Page], object], otherwise: str) -> None:
        """Catches up with a caller who has seen a newer page. The watch is usually only moments behind."""
        if not holds(self.page):
            await first_done(self.until(holds), timeout_s=WATCH_LAG_S)
        if not holds(self.page) and self.lacks_ledger():  # or each step of a mate's seal would wait for a time-out here
            raise LedgerUnavailable("this node cannot reach the ledger")
        if not holds(self.page):
            await first_done(self.until(holds), self.refresh())
        if not holds(self.page):
            raise RetryLater(otherwise)

    async def until_closed(self, end: int) -> None:
        """Waits for the slots before this time to close, but fails if the ledger cannot be reached."""

        def is_closed(page: Page) -> bool:
            return page.closed + 1 >= page.settings.slot(end)

        while not is_closed(self.page):
            await first_done(self.until(is_closed), timeout_s=CLOSE_POLL_S)
            if not is_closed(self.page):
                await first_done(self.until(is_closed), self.refresh())

    async def until(self, holds: Callable[[Page], object]) -> None:
        while not holds(self.page):
            await self.changed.after(self.changed.count)

    async def open(self, slots: Iterable[int]) -> None:
        """Afterwards each slot is opened or closed."""
        self.used_at = asyncio.get_running_loop().time()
        if wanted := tuple(sorted(self.page.unopened(slots))):
            await self._openings.run(wanted, lambda: self._open(wanted))

    async def _open(self, slots: Sequence[int]) -> None:
        """Every node that takes records wants the same slot at once, and the watch soon tells who won."""
        opened = self.until(lambda page: not page.unopened(slots))
        await first_done(opened, self.update(lambda page: page.opening(slots)))

    async def update(self, change: Callable[[Page], Page], *, is_first: bool = False) -> Page:
        """Applies a change to the newest page. It must be harmless to apply twice.

        A node that expects to be first saves a read, by trying the page that it has.
        """
        if is_first and (changed := change(self.page)) != self.page and await self._swap(changed, {}):
            return self.page
        pause_s = 0.02
        while True:
            page = await self.refresh()
            if (changed := change(page)) == page or await self._swap(changed, {}):
                return self.page
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, 1.0)  # hundreds of nodes may be racing

    async def keep_only(self, wanted: KeptSlots) -> None:
        """Also deletes unused rosters and blocks. A node that needs one for an old page reads a newer page."""
        page = await self.update(lambda page: page.keeping_only(wanted))
        if page.oldest_roster:
            await self._ledger.delete(roster_key(0), roster_key(page.oldest_roster))
        for prefix, filed in filed_lists(page).items():
            if filed.first_block:
                await self._ledger.delete(block_key(prefix, 0), block_key(prefix, filed.first_block))

    async def update_roster(self, change: Callable[[Roster], Roster]) -> None:
        while True:
            page = await self.refresh()
            if (roster := change(self._rosters[page.roster]).spanning_zones()) == self._rosters[page.roster]:
                return
            names = {member.name for member in roster.members}
            standings, notes = page.standings.of_only(names), page.notes.of_only(names)
            changed = replace(page, roster=page.roster + 1, standings=standings, notes=notes)
            value = _encode_roster(roster, self._rosters[page.roster])
            if await self._swap(changed.with_lanes(len(roster.homes)), {roster_key(changed.roster): value}):
                return

    async def begin_erasure(self, erasure: Erasure) -> bool:
        """False if it is not that erasure's turn. Whoever sees a later page knows of it."""
        while (page := await self.refresh()).erasure_step == erasure.last_step - STEPS:
            if await self._swap_erasure(replace(page, erasure_step=page.erasure_step + 1), erasure):
                return True
        return False

    async def narrow_erasure(self, number: int, left: dict[int, float]) -> None:
        """Gives up some of an ended erasure's own names from these times on. Whoever sees a later page knows of it."""
        while (page := await self.refresh()).erasure_step >= STEPS * number:
            old = next((each for each in self.erased.each if each.number == number), None)
            if old is None or all(old.left.get(name, math.inf) <= ts for name, ts in left.items()):
                return
            new = replace(old, left=old.left | {name: min(ts, old.left.get(name, ts)) for name, ts in left.items()})
            if await self._swap_erasure(replace(page, erasure_edits=page.erasure_edits + 1), new):
                return

    async def _swap_erasure(self, page: Page, erasure: Erasure) -> bool:
        """False if this node has seen a newer page than the one that was changed."""
        revision, value = self._revision, sealed(erasure, await self.erasure_keys()).encoded
        return revision == self._revision and await self._swap(page, {erasure.key: value})

    async def erasure_keys(self) -> frozenset[ErasureKey]:
        """The first call makes one, unless an upgrade is unfinished."""
        if self.page.is_upgrading:
            return frozenset()
        return await read_or_make_keys(self._ledger, is_late=self.page.awaits(KEY_MIGRATION))

    async def read_erasures(self) -> None:
        self._defers_erasures = False
        await self.refresh()
        await self._follow_erasures(self.page)
        self._forget_old_erasures()

    def _forget_old_erasures(self) -> None:
        if not (page := self.page).is_erasing and self._last_erasure == number_at(page.erasure_step):
            self.erased = self.erased.after(page.alias_floor * page.settings.window_s)

    async def _follow_erasures(self, page: Page) -> None:
        if self._defers_erasures:
            return
        if (last := number_at(page.erasure_step)) > self._last_erasure:
            found = await self.stored_erasures(self._last_erasure + 1, last)
            self.erased = Erased([*self.erased.each, *(each for each in found if each.number > self._last_erasure)])
            self._last_erasure = max(self._last_erasure, last)
        if page.erasure_edits > self._erasure_edits:
            edited = {each.number: each for each in await self.stored_erasures(0, last)}
            if page.erasure_edits > self._erasure_edits:  # or a newer page has been followed meanwhile
                self.erased = Erased(edited.get(each.number, each) for each in self.erased.each)
                self._erasure_edits = page.erasure_edits

    async def stored_erasures(self, first: int, last: int) -> list[Erasure]:
        """Less any whose key went with the ledger's, when every disk lost that."""
        found = await self._ledger.scan(erasure_key(first), erasure_key(last + 1))
        stored = [msgspec.json.decode(each.value, type=Erasure) for each in found.values()]
        keys = await read_keys(self._ledger) if any(each.sealed for each in stored) else ()
        return list(filter(None, (opened(each, keys) for each in stored)))

    async def _swap(self, page: Page, also: dict[str, bytes]) -> bool:
        value = encode_page(page)
        try:
            revision = await self._ledger.swap(KEY, self._revision, value, also | new_blocks(page, self.page))
        except LedgerFull:
            self.is_ledger_full = True
            raise
        if revision:
            await self._accept(Entry(value, revision))
        return revision is not None

    async def _whole(self, stored: StoredPage) -> Page:
        """Reads the blocks that have been filed since this node's page."""
        earlier, entries = self.page if self._revision else None, dict[str, bytes]()
        for start, stop in stored.unread(earlier):
            entries |= {key: each.value for key, each in (await self._ledger.scan(start, stop)).items()}
        return stored.page(entries, earlier)

    async def _accept(self, entry: Entry) -> None:
        if entry.revision <= self._revision:
            return
        page = await self._whole(StoredPage.read(entry.value))
        in_use = {(page.roster, page.away), (page.roster, page.unusable)}
        in_use.update((span.roster, span.away) for span in page.openings.spans)
        for number in sorted({number for number, _ in in_use} - self._rosters.keys()):
            roster = await self._ledger.get(roster_key(number))
            if roster is None:
                raise RetryLater(f"the ledger has no roster {number}")
            self._rosters[number] = msgspec.json.decode(roster.value, type=Roster)
        await self._follow_erasures(page)
        if entry.revision > self._revision:
            self.page, self._revision, self.is_ledger_full = page, entry.revision, False
            self._forget_old_erasures()
            oldest = page.oldest_roster
            self._rosters = {number: roster for number, roster in self._rosters.items() if number >= oldest}
            self._layouts = {key: layout for key, layout in self._layouts.items() if key in in_use}
            before, self.urls = self.urls, {member.name: member.url for member in self._rosters[page.roster].members}
            if 0 < len(before) < len(self.urls):
                self.grew_at = asyncio.get_running_loop().time()
            self.changed.fire()
