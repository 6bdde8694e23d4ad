"""Which slots are open, closed or forgotten, and whose they are: one ledger entry that every node follows.

    never opened --open--> open --close--> closed --floor rises--> forgotten
    never opened --close--> empty for good

A slot takes no write until the ledger shows it opened, and opening fixes its crews. Opening and closing swap the
same entry, so a closed slot that was never opened is empty, and a node that restarts learns exactly which slots it
may have held data for, whatever any clock says.
"""

import asyncio
import bisect
import math
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import compress

import msgspec
from msgspec.structs import asdict, replace

from shoal.ledger.interface import Entry, Ledger
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import Once, Signal, first_done, keep_trying
from shoal.windows.erasures import STEPS, Erased, Erasure, erasure_key, number_at
from shoal.windows.levels import NEWEST_LEVEL, ReleaseTooOld
from shoal.windows.placement import Placement, Roster
from shoal.windows.settings import CREW_SIZE, MOST_SKIPPED, Member, Settings, Timing, Window
from shoal.windows.standing import Standing

KEY = "calendar"

# With these, the calendar of 1,000 nodes and a roster fit in one write to the ledger.
MOST_SPANS = 8192
MOST_SPANS_WITH_AWAY = 2048
MOST_OUTAGES = 256
MOST_ROSTER_BYTES = 400_000
NODES_FOR_ONE_SLOW = 10
RETURNS_LEVEL = 5  # a node of release 0.4.0 would confirm batches regardless

LEAST_LEAP_S, MOST_LEAP_S = 60.0, 600.0  # a quarter of the retention between these; a smaller step only delays results

WATCH_LAG_S = 0.3  # across regions, or to 1,000 nodes; any less, and they would all read the ledger at each close
CLOSE_POLL_S = 3.0


class Span(msgspec.Struct, array_like=True, frozen=True, order=True):
    """Consecutive opened slots that share a layout."""

    first: int
    last: int
    roster: int
    away: tuple[str, ...]


class Outage(msgspec.Struct, frozen=True):
    """A stretch of time in which the whole cluster, or its ledger, was down."""

    start: int = msgspec.field(name="from")
    end: int = msgspec.field(name="to")


class Absence(msgspec.Struct, array_like=True, frozen=True):
    """The node has confirmed no batch in this epoch or a later one, and none for a slot after `last_slot`."""

    epoch: int
    last_slot: int


class Return(msgspec.Struct, array_like=True, frozen=True):
    """The node is back with an emptied disk. Its absence still holds for the slots up to `through`."""

    absence: Absence
    through: int


class Page(msgspec.Struct, frozen=True, kw_only=True):
    """The calendar at one moment. Slots up to `closed` take no writes; slots below `floor` are forgotten.

    `epoch` rises when a restarted node catches up on open windows. `away` and `slow` hold each node's `Standing`.
    Those in `full` are present, but cannot write.
    """

    settings: Settings
    first: int
    closed: int
    floor: int
    clock: float | None
    epoch: int = 0
    roster: int = 0
    away: tuple[str, ...] = ()
    opened: tuple[Span, ...] = ()
    outages: tuple[Outage, ...] = ()
    slow: tuple[str, ...] = ()
    full: tuple[str, ...] = ()
    level: int = NEWEST_LEVEL
    lost_before: int = 0  # a slot; the cluster was restored from a backup without the messages before it
    unkept: Outage | None = None  # published time that such a backup lacked; a new range shows it as an outage
    erasure_step: int = 0  # see erasures.py
    erasure_edits: int = 0  # how often an erasure's entry has been narrowed
    rebuilds: dict[str, int] = {}  # see save/lineage.py
    had_one_clock: bool = False  # at the last outage
    absences: dict[str, Absence] = {}  # see save/absences.py
    returns: dict[str, Return] = {}
    given_up: int = 0  # an admin has let the uncounted ranges that end by then expire

    @property
    def is_erasing(self) -> bool:
        return self.erasure_step % STEPS > 0

    @property
    def closed_through(self) -> int:
        return (self.closed + 1) * self.settings.window_s

    @property
    def is_unused(self) -> bool:
        """Whether no slot has been opened or closed since the cluster was founded."""
        return self.closed < self.first and not self.opened and not self.lost_before

    def founded_by(self, now: float) -> "Page":
        """Takes back a start that the founder's clock put too late, while nothing has come of it."""
        if not self.is_unused or (first := self.settings.slot(now)) >= self.first:
            return self
        return replace(
            self, first=first, closed=first - 1, floor=self.settings.floor_at(first * self.settings.window_s)
        )

    def standing(self, name: str) -> Standing:
        return Standing.DOWN if name in self.away else Standing.SLOW if name in self.slow else Standing.WELL

    @property
    def avoided(self) -> frozenset[str]:
        """The nodes that are not well, and so get no seat and no turn."""
        return frozenset((*self.away, *self.slow))

    @property
    def unusable(self) -> tuple[str, ...]:
        """The nodes that cannot save, which a slot's crews leave out if it is opened now."""
        return tuple(sorted({*self.away, *self.full})) if self.full else self.away

    @property
    def room_for_away(self) -> int:
        """How many more spans may leave nodes out."""
        return MOST_SPANS_WITH_AWAY - sum(bool(span.away) for span in self.opened)

    def best_first(self, names: Iterable[str]) -> list[str]:
        return sorted(names, key=self.standing)

    def listing_slow(self, name: str, is_slow: bool, nodes: int) -> "Page":
        """Unless too many of the cluster's `nodes` are listed already: the rest must do their work."""
        others = set(self.slow) - {name}
        room = max(nodes // NODES_FOR_ONE_SLOW, 1) if nodes >= CREW_SIZE else 0
        is_listed = is_slow and (name in self.slow or len(others) < room)
        return replace(self, slow=tuple(sorted(others | {name} if is_listed else others)))

    def with_absences(self, names: Iterable[str]) -> "Page":
        """Notes an absence, in a new epoch, for each of these nodes that is still away and has none."""
        new = sorted(set(names).intersection(self.away).difference(self.absences))
        begun = Absence(self.epoch + 1, self.last_used)
        return replace(self, epoch=begun.epoch, absences=self.absences | dict.fromkeys(new, begun)) if new else self

    def with_return(self, name: str, through: int | None) -> "Page":
        """Ends a node's absence, except for the slots up to `through`. An absence never regains a slot."""
        absences, returns = dict(self.absences), dict(self.returns)
        absence, note = absences.pop(name, None), returns.pop(name, None)
        if through is not None and self.level >= RETURNS_LEVEL:
            if note and (note.through > self.closed or not absence):
                returns[name] = Return(note.absence, min(note.through, through))
            elif absence:
                returns[name] = Return(absence, through)
        is_same = (absences, returns) == (self.absences, self.returns)
        return self if is_same else replace(self, absences=absences, returns=returns)

    def with_absences_of_only(self, names: Collection[str]) -> "Page":
        absences = {name: each for name, each in self.absences.items() if name in names}
        returns = {name: each for name, each in self.returns.items() if name in names}
        return replace(self, absences=absences, returns=returns)

    def absences_in(self, slot: int, name: str) -> list[Absence]:
        """While a node has any, it confirms nothing for the slot."""
        absence, note = self.absences.get(name), self.returns.get(name)
        return [*([absence] if absence else ()), *([note.absence] if note and slot <= note.through else ())]

    @property
    def last_used(self) -> int:
        """The last slot that has been opened or closed."""
        return max(self.closed, self.opened[-1].last) if self.opened else self.closed

    @property
    def timing(self) -> Timing:
        """That of the first open slot."""
        return self.settings.at((self.closed + 2) * self.settings.window_s)

    @property
    def alias_floor(self) -> int:
        """Aliases outlive messages, since the oldest retained message needs the aliases before it."""
        return self.settings.first_alias_slot(self.floor * self.settings.window_s)

    @property
    def readable_from(self) -> int:
        """The first slot in which a query may start."""
        oldest = self.settings.message_life.oldest_at(self.aged_to(self.closed_through))
        return max(self.floor, self.lost_before, self.settings.slot(oldest))

    @property
    def least_leap_s(self) -> float:
        return min(max(self.timing.retain_s / 4, LEAST_LEAP_S), MOST_LEAP_S)

    def aged_to(self, now: int) -> int:
        """The time by which messages expire. A long outage that only one clock has seen may be that clock's error.

        So it counts only once the messages from before it have had their whole life without it.
        """
        since, least_s = now - self.timing.retain_s, self.least_leap_s
        leaps = (each for each in self.outages if each.end > since and each.end - each.start > least_s)
        return min([now, *(each.start + max(now - each.end, 0) for each in leaps)]) if self.had_one_clock else now

    @property
    def oldest_roster(self) -> int:
        """It never falls, since a slot is opened with the newest."""
        return min((span.roster for span in self.opened), default=self.roster)

    def retains(self, end: int) -> bool:
        """Whether the range that ends then can still be made, with its whole look-back.

        One that had ended before a restore without messages would come out empty.
        """
        is_lost = self.lost_before and end <= self.lost_before * self.settings.window_s
        return not is_lost and self.settings.slot(end - 2 * self.settings.at(end).horizon_s) >= self.floor

    def oldest_taken(self, now: float) -> float:
        """The oldest `ts` that can be saved now, and then counted in a range that has its whole look-back."""
        settings = self.settings
        oldest = settings.message_life.oldest_at(max(now, (self.closed + 1) * settings.window_s))
        oldest = max(oldest, settings.period_of(self.lost_before)) if self.lost_before else oldest
        end, look_back = settings.last_range_with(oldest), oldest - settings.at(settings.end_after(oldest)).horizon_s
        if settings.slot(look_back) < self.floor if end is None else not self.retains(end):
            ends = settings.ends(self.floor * settings.window_s, sys.maxsize)  # after a restore, or release 0.1.0
            return max(oldest, settings.start_of(next(filter(self.retains, ends))))
        return oldest

    def open_to_late_records(self) -> tuple[int, ...]:
        """The open slots that may hold a record of a closed one."""
        stop = sys.maxsize if self.clock is None else self.closed + MOST_SKIPPED + 2
        return tuple(self.opened_in(self.closed + 1, stop))

    def outages_in(self, start: int, end: int) -> list[Outage]:
        overlapping = (each for each in (self.unkept, *self.outages) if each and each.start < end and start < each.end)
        return [Outage(max(each.start, start), min(each.end, end)) for each in overlapping]

    def was_down_in(self, slot: int) -> bool:
        """In some of a slot that never opened; or in all of one that was opened ahead, or by a backlog."""
        whole = Outage(slot * self.settings.window_s, (slot + 1) * self.settings.window_s)
        outages = self.outages_in(whole.start, whole.end)
        return outages == [whole] if self.span(slot) else bool(outages)

    def span(self, slot: int) -> Span | None:
        index = bisect.bisect_left(self.opened, slot, key=lambda span: span.last)
        return self.opened[index] if index < len(self.opened) and self.opened[index].first <= slot else None

    def opened_in(self, start: int, stop: int) -> Iterator[int]:
        for span in self.opened:
            yield from range(max(span.first, start), min(span.last + 1, stop))

    def unopened(self, slots: Iterable[int]) -> list[int]:
        return [slot for slot in slots if slot > self.closed and not self.span(slot)]

    def opening(self, slots: Iterable[int]) -> "Page":
        """Once too many spans list nodes as away, new crews skip nobody. That costs time, and no safety."""
        spans, new = list[Span](), set(self.unopened(slots))
        away = self.unusable if sum(slot - 1 not in new for slot in new) <= self.room_for_away else ()
        for span in sorted([*self.opened, *(Span(slot, slot, self.roster, away) for slot in new)]):
            if spans and (spans[-1].last + 1, spans[-1].roster, spans[-1].away) == (span.first, span.roster, span.away):
                spans[-1] = replace(spans[-1], last=span.last)
            else:
                spans.append(span)
        if len(spans) > MOST_SPANS:
            raise RetryLater(f"records are scattered over more than {MOST_SPANS} stretches of time; move the clock on")
        return replace(self, opened=tuple(spans))

    def closing_at(self, now: float) -> "Page":
        closed = self.settings.slot(now - self.settings.grace_s) - 1
        if self.clock is not None:
            return replace(self, closed=max(self.closed, closed), clock=max(self.clock, now))
        return replace(self, closed=max(self.closed, closed))

    def with_outage(self, outage: Outage) -> "Page":
        """Several nodes may note the same outage, so one that begins within the last is that one."""
        outages = list(self.outages)
        if outages and outage.start < outages[-1].end:
            last = outages.pop()
            outage = Outage(last.start, max(last.end, outage.end))
        if len(outages) == MOST_OUTAGES:
            outages[:2] = [Outage(outages[0].start, outages[1].end)]
        return replace(self, outages=(*outages, outage))

    def with_no_outage_after(self, now: int) -> "Page":
        """Closed slots stay as they were shown."""
        end = max(now, self.closed_through)
        return replace(self, outages=tuple(self.outages_in(-sys.maxsize, end)))

    def with_lanes(self, lanes: int) -> "Page":
        """More lanes begin after every slot that has been opened or closed, so no window's users ever change."""
        return replace(self, settings=self.settings.grown(lanes, self.last_used + 1))

    def forgetting_below(self, floor: int) -> "Page":
        page = replace(self, floor=max(self.floor, floor))
        listed_from = self.settings.result_life.oldest_at(page.floor * self.settings.window_s)
        return replace(
            page,
            opened=tuple(span for span in self.opened if span.last >= page.alias_floor),
            outages=tuple(each for each in self.outages if each.end > listed_from),
        )


def encode_page(page: Page) -> bytes:
    """Hundreds of nodes may be away in each of a thousand spans, so a span has one bit for each of `ever_away`."""
    aways = {span.away for span in page.opened}
    bits = {name: 1 << place for place, name in enumerate(sorted(set[str]().union(*aways)))}
    masks = {away: f"{sum(map(bits.__getitem__, away)):x}" for away in aways}
    opened = [(span.first, span.last, span.roster, masks[span.away]) for span in page.opened]
    fields = asdict(page)
    return msgspec.json.encode({"format": fields.pop("level"), **fields, "opened": opened, "ever_away": list(bits)})


def decode_page(value: bytes) -> Page:
    stored = msgspec.json.decode(value)
    if stored["format"] > NEWEST_LEVEL:
        raise ReleaseTooOld(stored["format"])
    if stored["format"] > 1:  # release 0.1.0 stored the names
        masks = {mask for *_, mask in stored["opened"]}
        aways = {mask: tuple(compress(stored["ever_away"], map(int, f"{int(mask, 16):b}"[::-1]))) for mask in masks}
        stored["opened"] = [(*span, aways[mask]) for *span, mask in stored["opened"]]
    return msgspec.convert(stored | {"level": stored["format"]}, Page)


def _encode_roster(roster: Roster, before: Roster | None = None) -> bytes:
    """Only a node's arrival is ever refused, so that a full roster can still be drained."""
    value = msgspec.json.encode(roster)
    if len(value) > MOST_ROSTER_BYTES and (before is None or not set(roster.members) <= set(before.members)):
        raise ValueError(f"the nodes' names, addresses and zones would take over {MOST_ROSTER_BYTES:,} bytes")
    return value


def roster_key(number: int) -> str:
    return f"roster/{number:08}"


class Calendar:
    """This node's view of the calendar. It only moves forward, and may lag the ledger."""

    page: Page

    def __init__(self, ledger: Ledger) -> None:
        self.changed = Signal()
        self.urls: dict[str, str] = {}
        self.used_at = -math.inf  # the loop's time when this node last wanted a slot for records
        self._ledger, self._revision = ledger, 0
        self._rosters: dict[int, Roster] = {}
        self._layouts: dict[tuple[int, tuple[str, ...]], Placement] = {}
        self.erased, self._last_erasure = Erased(), 0  # whose records could still be sent again
        self._erasure_edits = 0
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

    @property
    def revision(self) -> int:
        return self._revision

    @property
    def roster(self) -> Roster:
        return self._rosters[self.page.roster]

    def placement(self, slot: int | None = None) -> Placement:
        """A slot's layout, or the one that it would get if it were opened now.

        With no slot, it is the one that sealed windows are kept by. A full node stays in that, since it can be read.
        """
        page = self.page
        if slot is not None and (span := page.span(slot)):
            key = span.roster, span.away
        else:
            key = page.roster, page.away if slot is None else page.unusable
        if key not in self._layouts:
            self._layouts[key] = Placement(self._rosters[key[0]], key[1])
        return self._layouts[key]

    def owners(self, window: Window) -> list[str]:
        """Who is asked to act as the window's owner, in order."""
        layout = self.placement(window.slot)
        if window.lane >= len(layout.crews):  # the sender has seen the lanes grow; any node can act as owner
            window = Window(window.lane % len(layout.crews), window.slot)
        return self.page.best_first(layout.owners(window))

    def crewed_by(self, name: str, start: int, stop: int = sys.maxsize) -> list[Window]:
        slots = self.page.opened_in(start, stop)
        windows = (Window(lane, slot) for slot in slots for lane in self.placement(slot).lanes_of(name))
        return [window for window in windows if window.lane in self.settings.lanes_in(window.slot).all]

    async def follow(self) -> None:
        while True:
            await keep_trying(self._follow_once, "follow the calendar")

    async def _follow_once(self) -> None:
        await self._accept(await self._ledger.watch(KEY, self._revision))

    async def refresh(self) -> Page:
        """A page at least as new as the ledger was when this was called."""
        entry = await self._ledger.get(KEY)
        if entry is None:
            raise RetryLater("the ledger has no calendar")
        await self._accept(entry)
        return self.page

    async def require(self, holds: Callable[[Page], object], otherwise: str) -> None:
        """Catches up with a caller who has seen a newer page. The watch is usually only moments behind."""
        if not holds(self.page):
            await first_done(self.until(holds), timeout_s=WATCH_LAG_S)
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

    async def forget_below(self, floor: int) -> None:
        """Also deletes the rosters that no slot uses. A node that needs one for an old page reads a newer page."""
        page = await self.update(lambda page: page.forgetting_below(floor))
        if page.oldest_roster:
            await self._ledger.delete(roster_key(0), roster_key(page.oldest_roster))

    async def update_roster(self, change: Callable[[Roster], Roster]) -> None:
        while True:
            page = await self.refresh()
            if (roster := change(self._rosters[page.roster]).spanning_zones()) == self._rosters[page.roster]:
                return
            names = {member.name for member in roster.members}
            away, slow, full = (tuple(filter(names.__contains__, some)) for some in (page.away, page.slow, page.full))
            changed = replace(page, roster=page.roster + 1, away=away, slow=slow, full=full)
            changed = changed.with_absences_of_only(names)
            value = _encode_roster(roster, self._rosters[page.roster])
            if await self._swap(changed.with_lanes(len(roster.homes)), {roster_key(changed.roster): value}):
                return

    async def begin_erasure(self, erasure: Erasure) -> bool:
        """False if it is not that erasure's turn. Whoever sees a later page knows of it."""
        while (page := await self.refresh()).erasure_step == erasure.last_step - STEPS:
            if await self._swap(replace(page, erasure_step=page.erasure_step + 1), {erasure.key: erasure.encoded}):
                return True
        return False

    async def narrow_erasure(self, number: int, left: dict[int, float]) -> None:
        """Gives up some of an ended erasure's own names from these times on. Whoever sees a later page knows of it."""
        while (page := await self.refresh()).erasure_step >= STEPS * number:
            old = next((each for each in self.erased.each if each.number == number), None)
            if old is None or all(old.left.get(name, math.inf) <= ts for name, ts in left.items()):
                return
            new = replace(old, left=old.left | {name: min(ts, old.left.get(name, ts)) for name, ts in left.items()})
            if await self._swap(replace(page, erasure_edits=page.erasure_edits + 1), {new.key: new.encoded}):
                return

    async def _follow_erasures(self, page: Page) -> None:
        if (last := number_at(page.erasure_step)) > self._last_erasure:
            found = await self._erasures(self._last_erasure + 1, last)
            self.erased = Erased([*self.erased.each, *(each for each in found if each.number > self._last_erasure)])
            self._last_erasure = max(self._last_erasure, last)
        if page.erasure_edits > self._erasure_edits:
            edited = {each.number: each for each in await self._erasures(0, last)}
            if page.erasure_edits > self._erasure_edits:  # or a newer page has been followed meanwhile
                self.erased = Erased(edited.get(each.number, each) for each in self.erased.each)
                self._erasure_edits = page.erasure_edits

    async def _erasures(self, first: int, last: int) -> list[Erasure]:
        found = await self._ledger.scan(erasure_key(first), erasure_key(last + 1))
        return [msgspec.json.decode(each.value, type=Erasure) for each in found.values()]

    async def _swap(self, page: Page, also: dict[str, bytes]) -> bool:
        value = encode_page(page)
        if revision := await self._ledger.swap(KEY, self._revision, value, also):
            await self._accept(Entry(value, revision))
        return revision is not None

    async def _accept(self, entry: Entry) -> None:
        if entry.revision <= self._revision:
            return
        page = decode_page(entry.value)
        in_use = {(page.roster, page.away), (page.roster, page.unusable)}
        in_use.update((span.roster, span.away) for span in page.opened)
        for number in sorted({number for number, _ in in_use} - self._rosters.keys()):
            roster = await self._ledger.get(roster_key(number))
            if roster is None:
                raise RetryLater(f"the ledger has no roster {number}")
            self._rosters[number] = msgspec.json.decode(roster.value, type=Roster)
        await self._follow_erasures(page)
        if entry.revision > self._revision:
            self.page, self._revision = page, entry.revision
            if not page.is_erasing and self._last_erasure == number_at(page.erasure_step):
                self.erased = self.erased.after(page.alias_floor * page.settings.window_s)
            oldest = page.oldest_roster
            self._rosters = {number: roster for number, roster in self._rosters.items() if number >= oldest}
            self._layouts = {key: layout for key, layout in self._layouts.items() if key in in_use}
            self.urls = {member.name: member.url for member in self._rosters[page.roster].members}
            self.changed.fire()
