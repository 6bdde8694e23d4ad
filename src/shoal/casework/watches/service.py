"""Adds, lists and removes watches, and reads their matches."""

import asyncio
from collections.abc import Callable
from functools import partial

import msgspec
from msgspec.structs import asdict, astuple, replace

from shoal.casework.decisions import BadDecision, Conflict
from shoal.casework.events.bodies import MatchEvent
from shoal.casework.events.log import Logged
from shoal.casework.excerpts import Excerpts
from shoal.casework.names import Names
from shoal.casework.order_book import OrderBook, new_id
from shoal.casework.orders import DAY_S
from shoal.casework.survey import Survey
from shoal.casework.verdicts.deciding import Deciding
from shoal.casework.verdicts.store import VerdictStore
from shoal.casework.watches.accounts import WatchedAccounts
from shoal.casework.watches.lane_matches import LaneMatcher
from shoal.casework.watches.matching import true_times
from shoal.casework.watches.renamed import RenamedCopies
from shoal.casework.watches.scanning import WindowScanner, watched
from shoal.casework.watches.watch import (
    ListedWatch,
    MatchPlace,
    NewWatch,
    TextWatch,
    Watching,
    WatchList,
    WatchMatch,
    WatchRecord,
)
from shoal.casework.watches.watcher import Watcher
from shoal.identity.clocks import Clocks
from shoal.identity.nearby import Nearby, WholeRange
from shoal.identity.people import speakers
from shoal.identity.timeline import Spoken
from shoal.reading.snapshots import Snapshots
from shoal.records.facts import HIDDEN
from shoal.records.record import decode_stub
from shoal.records.typed_terms import typed_keywords
from shoal.refresh.alias_search import unless_unreadable
from shoal.refresh.service import Refresher
from shoal.runtime.duties import Duties
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import or_none, together
from shoal.windows.erasures import STEPS
from shoal.windows.keeper import Keeper

MOST_WATCHES, MOST_SHOWN = 200, 20


class Watches:
    def __init__(
        self,
        keeper: Keeper,
        refresher: Refresher,
        excerpts: Excerpts,
        snapshots: Snapshots,
        names: Names,
        verdicts: VerdictStore,
        deciding: Deciding,
        wall: Callable[[], float],
    ) -> None:
        self.book = OrderBook(keeper.ledger, "watches", msgspec.json.Decoder(list[TextWatch]).decode, MOST_WATCHES)

        def clocks() -> Clocks:
            return refresher.archive.head.clocks

        def survey() -> Survey:
            return Survey(keeper.calendar, excerpts, refresher.archive.head)

        self._survey, self._snapshots = survey, snapshots
        matcher = LaneMatcher(keeper, refresher.pool, refresher.segments, clocks)
        self.scanner, self._renamed = WindowScanner(keeper, matcher), RenamedCopies(keeper, matcher, survey, clocks)
        self.handlers = self.scanner.handlers | self._renamed.handlers
        self._accounts = WatchedAccounts(keeper.calendar, names, survey, verdicts, deciding)
        self.watcher = Watcher(
            keeper.calendar, keeper.ledger, refresher.archive, self.book, self.scanner, self._renamed, self._accounts
        )
        self._name, self._calendar, self._wall, self._now = keeper.name, keeper.calendar, wall, keeper.liveness.now

    def duties(self) -> Duties:
        expiry = partial(self.book.keep_up, self._name, self._calendar, lambda settings: settings.message_life)
        return {"search for what is watched": partial(self.watcher.keep_up, self._name), "expire the watches": expiry}

    async def add(self, asked: NewWatch, by: str, call: str | None = None) -> TextWatch:
        """It begins with the windows that are still open."""
        page = await self._calendar.refresh()
        if asked.tag and page.is_upgrading:
            raise BadDecision("no message has a tag until the upgrade is finished, with `shoal upgrade --finish`")
        if asked.user and page.is_upgrading:
            raise Conflict("no account can be watched until the upgrade is finished; see `shoal upgrade`")
        watch = TextWatch(
            id=new_id("w"),
            reason=asked.reason,
            by=by,
            at=int(self._wall()),
            until=int(self._now() + asked.days * DAY_S),
            text=asked.text or "",
            keywords=tuple(dict.fromkeys(typed_keywords(asked.text or ""))),
            since=(page.closed + 1) * page.settings.window_s,
            tag=asked.tag or msgspec.UNSET,
        )
        if not asked.user:
            return await self.book.add(watch, call)
        watch = await self.book.add(await self._accounts.with_person(watch, asked.user, asked.at), call)
        await self._calendar.refresh()
        if erased := self._calendar.erased.since(page.erasure_step // STEPS):  # it may have passed the watches already
            await self.book.erase(erased)
        return watch.without(erased) if erased else watch

    async def remove(self, id: str, call: str | None = None) -> None:
        await self.book.change(lambda old: [each for each in old if each.id != id], call)

    async def listed(self) -> WatchList:
        state, _ = await self.watcher.state()
        watches = [self._listed(each, state) for each in await self.book.read()]
        through = self._end_of(state.through) if state.through else None
        return WatchList(watches, through, sum(map(len, state.missing.values())), state.given_up)

    def _listed(self, watch: TextWatch, state: Watching) -> ListedWatch:
        last = max((self._end_of(each.slot) for each in state.recent.get(watch.id, ())), default=None)
        return ListedWatch(**asdict(watch), total=state.totals.get(watch.id, 0), last_matched=last)

    def _end_of(self, slot: int) -> int:
        return (slot + 1) * self._calendar.settings.window_s

    async def record_of(self, watch: TextWatch) -> WatchRecord:
        state, _ = await self.watcher.state()
        read = await together(or_none(self._read(watch, each)) for each in state.recent.get(watch.id, [])[::-1])
        matches = [each for each in read if each and each.total]
        return WatchRecord(**asdict(self._listed(watch, state)), matches=matches, unreadable=read.count(None))

    async def event_of(self, logged: Logged) -> MatchEvent | None:
        """None if the watch has been removed, or its messages have been erased or have expired."""
        if (watch := await self.book.get(logged.subject)) is None:
            return None
        try:
            match = await self._read(watch, msgspec.json.decode(logged.content, type=MatchPlace))
        except RetryLater as error:
            raise RetryLater(f"the messages that watch {watch.id} matched cannot be read") from error
        url = f"/#/watches?watch={watch.id}"
        watch = msgspec.structs.replace(watch, tag=watch.tag and HIDDEN)
        return MatchEvent(id=logged.id, url=url, watch=watch, **asdict(match)) if match.total else None

    async def _read(self, watch: TextWatch, place: MatchPlace) -> WatchMatch:
        """From the windows as they are now."""
        start, end = self._end_of(place.slot - 1), self._end_of(place.slot)
        if place.slot < self._calendar.page.readable_from or not watch.query:
            return WatchMatch(start=start, end=end, total=0, messages=[])
        most = MOST_SHOWN + 1 - len(place.lanes)
        renamed = await self._renamed.among(place.slot, None, [watch.query]) if place.copies else []

        async def read(lane: int) -> tuple[int, list[bytes]]:
            copies = {astuple(watched(each.record)) for each in renamed if each.lane == lane}
            own = await self.scanner.read(lane, place.slot, watch.query, most + len(copies))
            return own.count - len(copies), [each for each in own.records if astuple(watched(each)) not in copies]

        found = await together(map(read, place.lanes))
        shown = [records[turn] for turn in range(most) for _, records in found if turn < len(records)][:MOST_SHOWN]
        clocks = await self._snapshots.current_clocks() if shown else ()
        stamped, times = map(watched, shown, await self._people(shown, clocks)), true_times(shown, clocks)
        timed = (replace(each, ts=ts) for each, ts in zip(stamped, times, strict=True))
        messages = sorted(timed, key=lambda each: (each.ts, each.user))
        total = place.elsewhere + sum(count for count, _ in found)
        return WatchMatch(start=start, end=end, total=total, messages=messages)

    async def _people(self, records: list[bytes], clocks: Clocks) -> list[str]:
        """By the names that open their accounts. An alias that cannot be read holds up no alert."""
        survey, page, names = self._survey(), self._calendar.page, {decode_stub(each).user for each in records}
        holders = await unless_unreadable(survey.including(names, with_messages=False)) if names else None
        if not (holders and survey.aliases):
            return [""] * len(records)
        span = survey.since, page.closed_through
        whole = WholeRange(*span, *span, Spoken.of(survey.since, ((each.name, each.ts) for each in holders.said)))
        nearby = Nearby.always(clocks)._replace(whole=whole)
        return await asyncio.to_thread(speakers, records, list(survey.aliases), page.settings.alias_life, nearby)
