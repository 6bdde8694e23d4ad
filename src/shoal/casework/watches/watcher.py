"""One node has every lane search each slot once it has closed, and logs an event for each watch that matched.

The events are written by the same swap as the progress. So if the node dies, the next goes on with no slot left out.
"""

import asyncio
import contextlib
import logging
from collections import Counter

import msgspec
from msgspec.structs import replace

from shoal.casework.events.log import Logged, entries_for
from shoal.casework.order_book import OrderBook, keeps_orders
from shoal.casework.watches.accounts import WatchedAccounts
from shoal.casework.watches.renamed import RenamedCopies
from shoal.casework.watches.scanning import WindowScanner
from shoal.casework.watches.watch import MatchPlace, TextWatch, Watching
from shoal.ledger.interface import Ledger
from shoal.refresh.alias_search import unless_unreadable
from shoal.refresh.archive.versions import Archive
from shoal.refresh.work.precedence import LONGEST_WAIT_S
from shoal.runtime.tasks import keep_trying
from shoal.windows.calendar import Calendar, Page

KEY = "watching"
MOST_RECENT, MOST_LANES = 10, 20  # of one watch and one match, which keeps the entry under 300 kB
MOST_MISSING = 20_000
FIRST_RETRY_S, LONGEST_RETRY_S = 1.0, 60.0

log = logging.getLogger(__name__)


class Watcher:
    def __init__(
        self,
        calendar: Calendar,
        ledger: Ledger,
        archive: Archive,
        book: OrderBook[TextWatch],
        scanner: WindowScanner,
        renamed: RenamedCopies,
        accounts: WatchedAccounts,
    ) -> None:
        self._calendar, self._ledger, self._archive = calendar, ledger, archive
        self._book, self._scanner, self._renamed, self._accounts = book, scanner, renamed, accounts
        self._retried, self._retry_s, self._retry_at = 0, FIRST_RETRY_S, 0.0
        self._has_just_retried = False

    async def state(self) -> tuple[Watching, int]:
        entry = await self._ledger.get(KEY)
        return (msgspec.json.decode(entry.value, type=Watching), entry.revision) if entry else (Watching(), 0)

    async def keep_up(self, name: str) -> None:
        while True:
            count, is_ours = self._calendar.changed.count, keeps_orders(name, self._calendar)
            wait_s = await keep_trying(self._step, "search for what is watched") if is_ours else None
            await self._calendar.changed.after(count, wait_s)

    async def _step(self) -> float | None:
        """Searches the next slot or one with missing lanes, in turn. Returns the seconds until there is more to do."""
        page = self._calendar.page  # it is read first, so any watch that began before these slots closed is listed
        if not (watches := await self._book.read()):
            return None
        (state, revision), settings = await self.state(), page.settings
        first = max(state.through + 1, settings.slot(min(each.since for each in watches)))
        stop = min(page.closed, settings.slot(max(each.until for each in watches))) + 1
        if first < min(stop, page.floor):
            lost = _windows_in(range(first, through := min(stop, page.floor)), watches, page)
            after = _giving_up(replace(state, through=through - 1), lost)
            await self._ledger.swap(KEY, revision, msgspec.json.encode(after))
            return 0.0
        slot = next(page.opened_in(first, stop), None) if first < stop else None
        now = asyncio.get_running_loop().time
        is_retry_due = state.missing and now() >= self._retry_at and not self._has_just_retried
        self._has_just_retried = slot is None or bool(is_retry_due)
        if slot is not None and not is_retry_due:
            await self._until_refreshed(slot)
            watches = await self._following_renames(watches, slot)
            await self._search(slot, None, watches, replace(state, through=slot), revision)
            return 0.0
        if not state.missing:
            return None
        retried = self._retried = min(state.missing, key=lambda each: (each <= self._retried, each))
        if await self._search(retried, state.missing[retried], watches, state, revision):
            self._retry_s, self._retry_at = FIRST_RETRY_S, 0.0
            return 0.0
        self._retry_s = min(2 * self._retry_s, LONGEST_RETRY_S)
        self._retry_at = now() + self._retry_s
        return self._retry_s if slot is None else 0.0

    async def _following_renames(self, watches: list[TextWatch], slot: int) -> list[TextWatch]:
        """While some aliases cannot be read, the names that are known must do, or no watch would be searched for."""
        active = [each for each in watches if slot * self._calendar.settings.window_s < each.until]
        if not (news := await unless_unreadable(self._accounts.follow(active))):
            return watches
        return await self._book.change(
            lambda old: [replace(it, names=news[it.id]) if it.id in news and it in watches else it for it in old]
        )

    async def _until_refreshed(self, slot: int) -> None:
        """A slot that ends a period waits for that period's result."""
        end = (slot + 1) * self._calendar.settings.window_s
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_WAIT_S):
                while self._calendar.settings.end_after(end - 1) == end > self._archive.head.done:
                    await self._archive.changed.after(self._archive.changed.count)

    async def _search(
        self, slot: int, lanes: list[int] | None, watches: list[TextWatch], state: Watching, revision: int
    ) -> bool:
        """Says whether it got any further."""
        settings = self._calendar.settings
        active = [each for each in watches if each.query and each.since <= slot * settings.window_s < each.until]
        wanted = (lanes or list(settings.lanes_in(slot).all)) if active else []
        is_retained = slot >= self._calendar.page.floor
        counts = await self._scanner.count(slot, lanes, [it.query for it in active]) if active and is_retained else {}
        missing = state.missing | {slot: [lane for lane in wanted if lane not in counts]}
        places = await self._places(slot, missing[slot], active, counts)
        after = _with_matches(self._with_missing(state, missing), places, watches)
        if lanes and after == state:
            return False
        events = [_event(id, place) for id, place in places.items()]
        await self._ledger.swap(KEY, revision, msgspec.json.encode(after), entries_for(events))
        return True

    async def _places(
        self, slot: int, missing: list[int], watches: list[TextWatch], counts: dict[int, dict[int, int]]
    ) -> dict[str, MatchPlace]:
        numbers, places = sorted({number for some in counts.values() for number in some}), dict[str, MatchPlace]()
        texts = [watches[number].query for number in numbers]
        renamed = await self._renamed.among(slot, list(counts), texts, missing) if texts else []
        for text, number in enumerate(numbers):
            copies = Counter(each.lane for each in renamed if each.text == text)
            if found := Counter({lane: some.get(number, 0) for lane, some in counts.items()}) - copies:
                places[watches[number].id] = _place(slot, found, copies.total())
        return places

    def _with_missing(self, state: Watching, missing: dict[int, list[int]]) -> Watching:
        """Windows are given up once they expire, and the oldest if there is no room to list them."""
        kept, room, lost = dict[int, list[int]](), MOST_MISSING, 0
        for slot, lanes in sorted(missing.items(), reverse=True):
            if slot < self._calendar.page.floor or (room := room - len(lanes)) < 0:
                lost += len(lanes)
            elif lanes:
                kept[slot] = lanes
        return _giving_up(replace(state, missing=kept), lost)


def _giving_up(state: Watching, windows: int) -> Watching:
    if windows:
        log.warning("%d windows could not be searched for what is watched, and have been given up.", windows)
    return replace(state, given_up=state.given_up + windows)


def _windows_in(expired: range, watches: list[TextWatch], page: Page) -> int:
    """Those that some watch was for. A slot counts if it was opened, or the calendar no longer knows."""
    settings, spans = page.settings, {(each.since, each.until) for each in watches if each.query}
    opened = (slot for slot in expired if slot < page.alias_floor or page.was_opened(slot))
    watched = (slot for slot in opened if any(since <= slot * settings.window_s < until for since, until in spans))
    return sum(settings.lanes_in(slot).number for slot in watched)


def _place(slot: int, counts: dict[int, int], copies: int) -> MatchPlace:
    lanes, total = sorted(counts)[:MOST_LANES], sum(counts.values())
    return MatchPlace(slot, lanes, total - sum(counts[lane] for lane in lanes), total, copies)


def _event(watch: str, place: MatchPlace) -> Logged:
    """Lanes that were missing give the slot a second event, so the id has a lane too."""
    id, content = f"{watch}/matched/{place.slot}/{place.lanes[0]}", msgspec.Raw(msgspec.json.encode(place))
    return Logged(id, "watch.matched", watch, content, place.slot)


def _with_matches(state: Watching, places: dict[str, MatchPlace], watches: list[TextWatch]) -> Watching:
    """It also forgets the watches that are gone."""
    recent, totals = dict[str, list[MatchPlace]](), dict[str, int]()
    for id in (each.id for each in watches if each.id in places or each.id in state.totals):
        new = [places[id]] if id in places else []
        recent[id] = [*state.recent.get(id, ()), *new][-MOST_RECENT:]
        totals[id] = state.totals.get(id, 0) + sum(each.total for each in new)
    return replace(state, recent=recent, totals=totals)
