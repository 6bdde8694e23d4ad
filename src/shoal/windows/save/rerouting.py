"""Finds records a crew that can save them, when the view says that their window's cannot.

An opened slot's crews never change. So the records move on to the lane's first later slot whose crew is usable. A slot
that is opened for them leaves out every node that is not, so one step is enough, however many went together.
"""

import asyncio
import statistics
from collections import deque
from collections.abc import Awaitable, Callable, Iterable

from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.placement import Placement, quorum
from shoal.windows.save.batching import Parcels, Unsaved
from shoal.windows.settings import MOST_SKIPPED, Window

STUCK_FOR_S = 10.0  # a sender that is refused tries again sooner
SLOW_SAVE_S, TIMES_USUAL = 4.0, 3  # a save is stuck once it has taken both so long, and so many times the usual
RECENT_SAVES = 15

Submit = Callable[[Parcels], Awaitable[Unsaved]]


def writable_layout(calendar: Calendar) -> Placement:
    """The crews for anything that is written now. Repair later brings a lane's full members their copies."""
    return calendar.placement(calendar.page.last_used + 1)


class Rerouting:
    def __init__(self, calendar: Calendar, is_aside: Callable[[], bool]) -> None:
        self._is_aside = is_aside
        self._calendar, self._page, self._lost = calendar, calendar.page, dict[int, set[int]]()
        self._under_way: dict[asyncio.Timeout, float] = {}  # with when each began, oldest first
        self._refused_at: dict[int, float] = {}  # by lane
        self._took_s = deque([0.0] * RECENT_SAVES, maxlen=RECENT_SAVES)  # those that every crew answered

    @property
    def usual_save_s(self) -> float:
        return statistics.median(self._took_s)

    @property
    def _may_go_far(self) -> bool:
        """A cluster that is used for one result would never close a slot after its recording's last."""
        return not self._calendar.settings.single_use

    async def announce(self, moves: dict[Window, Window]) -> None:
        """A replay's queries look for late records only in the first few open slots, and in those that are listed."""
        page = self._calendar.page
        far = {to.slot for own, to in moves.items() if to.slot > max(own.slot, page.closed + 1) + MOST_SKIPPED}
        if page.clock is not None and far.difference(page.far_slots):
            await self._calendar.update(lambda page: page.opening(far).with_far_slots(far))

    def moves(self, parcels: Iterable[Window], sent: dict[Window, Window]) -> dict[Window, Window]:
        """A later slot for each parcel that needs one. `sent` has the windows that differ from the parcels' own."""
        page = self._calendar.page
        slots = ((own, self._onward(own.slot, sent.get(own, own))) for own in parcels)
        return {own: Window(own.lane, slot) for own, slot in slots if slot} if page.unusable or page.unproven else {}

    def _onward(self, own_slot: int, window: Window) -> int | None:
        """The slot for a record that would go to this window. None if that will do, or if no other is better."""
        page, settings = self._calendar.page, self._calendar.settings
        if page.is_unproven(window.slot):
            return next(stop for _, stop in page.unproven if stop > window.slot)
        if window.lane not in self._lost_lanes(window.slot):
            return None
        if settings.clock is not None and not self._may_go_far:
            last = max(own_slot, page.closed + 1) + MOST_SKIPPED
        else:
            last = max(page.last_used, window.slot) + (page.openings.room_for_away > 0)
        lanes, slot = settings.lanes_in(window.slot), window.slot + 1
        while slot <= last:
            if self._lost_lanes(slot).isdisjoint(lanes.overlapping(window.lane, settings.lanes_in(slot))):
                return slot if own_slot >= settings.oldest_in(slot) else None
            if not (span := page.openings.span(slot)):
                break  # no crew is better than a new one
            slot = span.last + 1
        return None

    def live_crews(self, slot: int) -> list[tuple[str, ...]]:
        """The crew that each lane's records of this slot are sent to."""
        calendar, slot = self._calendar, max(slot, self._calendar.page.closed + 1)
        lanes = calendar.settings.lanes_in(slot).all
        return [calendar.placement(self._onward(slot, Window(lane, slot)) or slot).crews[lane] for lane in lanes]

    def _lost_lanes(self, slot: int) -> set[int]:
        if self._page is not self._calendar.page:
            self._page, self._lost = self._calendar.page, {}
        if slot not in self._lost:
            unusable = set(self._page.unusable)
            crews = self._calendar.placement(slot).crews if unusable else ()
            self._lost[slot] = {lane for lane, crew in enumerate(crews) if len({*crew} - unusable) < quorum(crew)}
        return self._lost[slot]

    async def outcome(self, submit: Submit, parcels: Parcels) -> Unsaved | None:
        """None as soon as the view loses any crew, or this node is cut off.

        The save may be waiting for a hung disk, or for one silent node after another. So may any in the same batch.
        """
        if self.is_cut_off():
            raise RetryLater("this node has been cut off")
        limit, now = asyncio.timeout(None), asyncio.get_running_loop().time
        try:
            async with limit:
                self._under_way[limit] = began = now()
                unsaved = await submit(parcels)
        except TimeoutError:
            if not limit.expired():
                raise
            return None
        finally:
            self._under_way.pop(limit, None)
        if "unknown" not in unsaved.values():
            self._took_s.append(now() - began)
        for window in parcels.keys() - unsaved.keys() if self._refused_at else ():
            self._refused_at.pop(window.lane, None)
        return unsaved

    async def run(self) -> None:
        calendar = self._calendar
        while True:
            before = calendar.page.unusable
            while calendar.page.unusable == before:
                await calendar.changed.after(calendar.changed.count)
            self._refused_at.clear()
            slots = calendar.page.opened_in(calendar.page.closed + 1, calendar.page.last_used + 1)
            has_grown = set(calendar.page.unusable).difference(before)
            if has_grown and (self._is_aside() or any(map(self._lost_lanes, slots))):
                self.end_saves()

    def is_cut_off(self) -> bool:
        """From the nodes that carry on, or from the ledger. Its senders had better try another node."""
        return self._is_aside() or self._calendar.lacks_ledger()

    def end_saves(self) -> None:
        while self._under_way:
            self._under_way.popitem()[0].reschedule(0)

    def note_refusal(self, unsaved: Unsaved) -> None:
        now = asyncio.get_running_loop().time()
        self._refused_at |= {window.lane: now for window, fate in unsaved.items() if fate == "unknown"}

    def is_stuck(self) -> bool:
        """A member that has lost only the ledger answers probes, and keeps each save waiting."""
        now, patience_s = asyncio.get_running_loop().time(), max(SLOW_SAVE_S, TIMES_USUAL * self.usual_save_s)
        return bool(self.stuck_lanes()) or now > next(iter(self._under_way.values()), now) + patience_s

    def stuck_lanes(self) -> list[int]:
        """Those for which this node has lately had to refuse records, whatever the cause, and has saved none since."""
        since = asyncio.get_running_loop().time() - STUCK_FOR_S
        self._refused_at = {lane: at for lane, at in self._refused_at.items() if at > since}
        return sorted(self._refused_at)
