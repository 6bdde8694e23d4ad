"""Probes this node's mates for their clocks and their silence, and opens and closes slots on time."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable
from functools import partial
from itertools import islice

from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import PASSING, Once, keep_trying, or_none, spawn
from shoal.windows.calendar import Calendar, Page
from shoal.windows.clock import MachineClock
from shoal.windows.outages import OutageWatch
from shoal.windows.settings import CREW_SIZE

PROBE_EVERY_S = 1.0
CLOSING_TURN_S = 0.15
MOST_CLOSING_TURNS = 10
SHEDDING_TURN_S, MOST_SHEDDING_TURNS = 0.5, 4  # more, since a close then takes that long to be made and heard of
WARM_UP_S = 0.25  # etcd is sent a write at once only if it has answered this lately
OPEN_AHEAD_S = 6.0
FLOWING_WITHIN_S, SHEDDING_FLOWING_WITHIN_S = 1.0, 4.0  # a sender then waits up to 3 s longer for each answer

log = logging.getLogger(__name__)


class Probe(Call[float]):
    """The node's wall clock."""

    is_direct = True


class Liveness:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        wall: Callable[[], float],
        is_shedding: Callable[[], bool] = lambda: False,
    ) -> None:
        self.handlers: Handlers = {Probe: self._tell_time}
        self._name, self._calendar, self._network, self._wall = name, calendar, network, wall
        self._is_shedding = is_shedding
        self._loop = asyncio.get_running_loop()
        self._started = self._alone_at = self._loop.time()
        self._offsets: dict[str, float] = {}  # each answering mate's wall clock, less this node's steady one
        self.heard_at: dict[str, float | None] = {}  # the loop's time of each mate's last answer, if it has given any
        self.round_trips_s: dict[str, float] = {}  # the quickest yet to each mate, which load cannot have lengthened
        self._probes = Once[str, None]()
        self.clock = MachineClock(name, calendar, wall, lambda: self._offsets)

    async def _tell_time(self, _: Probe) -> float:
        return self._wall()

    def now(self) -> float:
        """The best guess, for what can be undone."""
        return self.clock.read().now

    def checked_now(self) -> float | None:
        """None while the time rests on one clock."""
        time = self.clock.read()
        return time.now if time.may_close else None

    @property
    def uptime_s(self) -> float:
        return self._loop.time() - self._started

    @property
    def company(self) -> list[str]:
        """The mates that answered their last probe."""
        return list(self._offsets)

    @property
    def has_company(self) -> bool:
        """A node that reaches none of its mates is probably the one that is cut off, and judges nobody."""
        return bool(self._offsets) or len(self._calendar.urls) == 1

    @property
    def company_s(self) -> float:
        """How long this node has had company without a break."""
        return self._loop.time() - self._alone_at if self.has_company else 0.0

    def travel_s(self) -> float:
        """How long a call takes to reach the farthest mate. Ring neighbours are in different zones."""
        return max((self.round_trips_s[name] for name in self._offsets), default=0.0) / 2

    def _mates(self) -> list[str]:
        """The two present nodes on either side in the ring, and one more peer in case all of those are silent.

        With those come the nearest nodes of other machines, until three machines' clocks are heard.
        """
        layout, away = self._calendar.placement(), self._calendar.page.away
        if (seat := layout.seats.get(self._name)) is None:
            return []
        ring = layout.names[seat + 1 :] + layout.names[:seat]
        after, before = (list(islice((name for name in way if name not in away), 2)) for way in (ring, ring[::-1]))
        linked = set(layout.peers_of(self._name)).difference(away)
        answering = (name for name in ring if name in linked and not self._network.is_down(name))
        mates = list(dict.fromkeys([*after, *before[::-1], *islice(answering, 1), *ring[:1]]))
        machines = {layout.machine_of[name] for name in (self._name, *mates) if name not in away}
        for name in ring if len(machines) < min(layout.machine_count, CREW_SIZE) else ():
            if len(machines) < CREW_SIZE and name not in away and layout.machine_of[name] not in machines:
                machines.add(layout.machine_of[name])
                mates.append(name)
        return mates

    async def watch_mates(self) -> None:
        while True:
            mates = self._mates()
            self._offsets = {name: offset for name, offset in self._offsets.items() if name in mates}
            self.heard_at = {name: self.heard_at.get(name) for name in mates}
            for name in mates:
                self._probes.start(name, partial(self._probe, name))
            await asyncio.sleep(PROBE_EVERY_S if self._offsets else PROBE_EVERY_S / 5)

    async def _probe(self, name: str) -> None:
        sent_at = self._loop.time()
        if (wall := await or_none(self._network.call(name, Probe()))) is None:
            self._offsets.pop(name, None)
        else:
            self._alone_at = self._alone_at if self.has_company else self._loop.time()
            self._offsets[name] = self._offset(name, wall, sent_at)
            self.round_trips_s[name] = min(self._loop.time() - sent_at, self.round_trips_s.get(name, math.inf))
            self.heard_at[name] = self._loop.time()

    def _offset(self, name: str, wall: float, sent_at: float) -> float:
        """The mate read its clock at some time since `sent_at`, so the last belief moves only as far as it must.

        Or an answer that waited out a pause would set this node back, and it would reject good records as too early.
        """
        steady = self._loop.time()
        believed = self._offsets.get(name, self._wall() - steady)
        return min(max(believed, wall - steady), wall - sent_at)

    async def close_slots(self, outage_watch: OutageWatch) -> None:
        """Nodes take turns to close a slot, each a little later than the last, so that they seldom race."""
        settings = self._calendar.settings
        if settings.clock is not None:
            return  # moving a replay clock closes its slots
        while True:
            page, time = self._calendar.page, self.clock.read()
            if time.may_refuse and page.founded_by(time.latest) != page:
                found_again = partial(self._calendar.update, partial(Page.founded_by, now=time.latest))
                await keep_trying(found_again, "correct the cluster's start")
            slot = self._calendar.page.closed + 1
            delay_s = self._delay_s(slot)
            wait_s = (slot + 1) * settings.window_s + settings.grace_s + delay_s - self.now()
            if wait_s > 0 and time.leap_s:  # the time may be standing still
                await asyncio.sleep(PROBE_EVERY_S / 5)
            elif wait_s > WARM_UP_S:
                await asyncio.sleep(min(wait_s - WARM_UP_S, PROBE_EVERY_S) + 0.001)
            elif wait_s > 0:
                if not delay_s:
                    spawn(self._calendar.refresh())
                    spawn(outage_watch.account_for(self.now() + wait_s + WARM_UP_S))
                await asyncio.sleep(wait_s + 0.001)
            elif not time.may_close:
                await asyncio.sleep(PROBE_EVERY_S / 5)
            else:
                await keep_trying(partial(self._close, outage_watch, is_first=not delay_s), f"close slot {slot}")

    async def _close(self, outage_watch: OutageWatch, *, is_first: bool) -> None:
        """An outage is noted before its slots close, so that their results show it.

        So the time is read first: the write may wait out an outage that begins only now. A node that sheds work
        opens the next slots in the same write. Or, with short windows, every node would race to while senders wait.
        """
        if (now := self.checked_now()) is not None and await outage_watch.account_for(now):
            settings = self._calendar.settings
            ahead_s = OPEN_AHEAD_S if self._is_flowing and self._is_shedding() else 0
            coming = range(settings.slot(now) + 1, settings.slot(now + ahead_s) + 1)

            def closed(page: Page) -> Page:
                page = page.closing_at(now)
                with contextlib.suppress(RetryLater):  # a calendar that can open no more slots must still close them
                    return page.opening(coming) if coming else page
                return page

            await self._calendar.update(closed, is_first=is_first)

    @property
    def _is_flowing(self) -> bool:
        within_s = SHEDDING_FLOWING_WITHIN_S if self._is_shedding() else FLOWING_WITHIN_S
        return self._loop.time() - self._calendar.used_at < within_s

    async def open_ahead(self) -> None:
        """While records flow, a slot is opened before it starts. Or every node would ask for it while senders wait."""
        calendar, settings = self._calendar, self._calendar.settings
        while settings.clock is None and settings.window_s > 2 * OPEN_AHEAD_S:
            slot = settings.slot(self.now() + OPEN_AHEAD_S) + 1
            await asyncio.sleep(slot * settings.window_s - OPEN_AHEAD_S + self._delay_s(slot) - self.now() + 0.001)
            if self._is_flowing and settings.slot(self.now()) + 1 == slot:
                with contextlib.suppress(*PASSING):
                    await calendar.open([slot])

    def _delay_s(self, slot: int) -> float:
        """How long this node leaves a slot's opening or closing to others."""
        page, names = self._calendar.page, self._calendar.placement().names
        first = slot % len(names)
        order = names[first:] + names[:first]
        order = page.best_first(order) if page.avoided else order
        turn = order.index(self._name) if self._name in order else len(order)
        delay_s = CLOSING_TURN_S * min(turn, MOST_CLOSING_TURNS + turn / 20)
        return delay_s + SHEDDING_TURN_S * min(turn, MOST_SHEDDING_TURNS) * self._is_shedding()
