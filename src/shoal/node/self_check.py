"""A node that finds itself slow lists itself in the calendar, and is then given nothing that others would wait for.

It judges only itself, so however bad its view is, it condemns no peer. One too slow even for that is marked down.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import random
import statistics
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from shoal.node.measures import (
    FEWEST_PEERS,
    LEAST_CORE,
    MOST_DISTANCE_S,
    SLOW_SYNC_S,
    Measures,
    Readings,
    Slowness,
    Trip,
    core_share,
    has_slow_disk,
    has_slow_processor,
    is_starved,
    pace_s,
)
from shoal.node.rpc.links import Links
from shoal.runtime.duties import Duties
from shoal.runtime.network import Call, Handlers, RetryLater
from shoal.runtime.tasks import PASSING, Once, or_none, together
from shoal.windows.calendar import Calendar
from shoal.windows.liveness import Liveness
from shoal.windows.standing import Standing

TRIP_EVERY_S = 1.0
BUSY_SHARE = 0.5  # of a core, for saving and sealing alone
COUNT_EVERY_TRIPS = 5
MOST_PEERS = 8
DISK_EVERY_S = 2.0
CORE_EVERY_S = 60.0
CORE_AGAIN_S = 10.0  # for a node that is set aside, or whose timers run late
CORE_BEFORE_END_S = 10.0, 15.0  # of a period: in time for the plan, and not all nodes at once
CORE_TESTS_IN_A_ROW = 5  # a relay on the same core is often busy for a few seconds
CORE_WITNESSES = 3
PACES_IN_A_ROW = 2
MOST_OVERSLEEP_S = 0.01
WELL_FOR_S = 30.0  # before it is taken back; twice as long after each relapse
MOST_WELL_FOR_S = 960.0
STRICTNESS_WHEN_SLOW = 1.5  # so that a node at the limit stays on one side of it

REASONS: dict[Slowness, str] = {
    "link": "a slow link",
    "loss": "lost packets or stalls",
    "cpu": "want of CPU",
    "processor": "a slow processor",
    "disk": "a slow disk",
}

log = logging.getLogger(__name__)


class AskMeasures(Call[Measures | None]):
    pass


class AskCoreShare(Call[float]):
    pass


class AskPace(Call[float]):
    """0 until the node has measured it."""


class AskSyncTime(Call[float]):
    pass


class SelfCheck:
    """`reason` says why this node was last found slow.

    A node that `is_loaded` is busy whatever CPU it uses, since its senders and its children may share its core.
    """

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Links,
        liveness: Liveness,
        is_loaded: Callable[[], bool],
        sync_s: Callable[[], float],
    ) -> None:
        self._is_loaded, self._sync_s = is_loaded, sync_s
        self.reason = "slowness before a restart"
        self.handlers: Handlers = {
            AskMeasures: self._tell_measures,
            AskCoreShare: lambda _: self._core_share(),
            AskPace: self._tell_pace_s,
            AskSyncTime: self._tell_sync_s,
        }
        self._name, self._calendar, self._network, self._liveness = name, calendar, network, liveness
        self._loop = asyncio.get_running_loop()
        self._readings, self._core_test = Readings(), Once[None, float]()
        self._overslept_s = deque([0.0], maxlen=5)
        self._paces_s = deque([0.0] * PACES_IN_A_ROW, maxlen=PACES_IN_A_ROW)
        self._is_starved = self._has_slow_processor = self._has_slow_disk = False
        self._slow_at = self._loop.time() if self.is_set_aside else -math.inf
        self._well_for_s, self._back_at = WELL_FOR_S, -math.inf

    @property
    def is_set_aside(self) -> bool:
        return self._calendar.page.standings.of(self._name) is Standing.SLOW

    @property
    def _strictness(self) -> float:
        return STRICTNESS_WHEN_SLOW if self.is_set_aside else 1.0

    def duties(self) -> Duties:
        return {
            "check its link": self._watch_link,
            "check its processor": self._watch_core,
            "check its disk": self._watch_disk,
        }

    async def _tell_measures(self, _: AskMeasures) -> Measures | None:
        return self._readings.measures

    async def _tell_pace_s(self, _: AskPace) -> float:
        return min(self._paces_s)

    async def _tell_sync_s(self, _: AskSyncTime) -> float:
        return self._sync_s()

    @property
    def _own_slowness(self) -> Slowness | None:
        if self._is_starved:
            return "cpu"
        return "processor" if self._has_slow_processor else "disk" if self._has_slow_disk else None

    async def _core_share(self) -> float:
        return await self._core_test.run(None, partial(asyncio.to_thread, self._spin))

    def _spin(self) -> float:
        """The pace is taken last, since an idle processor may have lowered its clock."""
        share = core_share()
        self._paces_s.append(pace_s())
        return share

    def _peers(self) -> list[str]:
        """Sound peers from the same row, to which there are links anyway, and the next few in the ring."""
        layout, avoided = self._calendar.placement(), self._calendar.page.avoided
        seat = layout.seats.get(self._name, 0)
        row = sorted(layout.grid.row(seat), key=lambda other: abs(other - seat))
        names = dict.fromkeys((*itertools.islice(layout.ring_from(self._name), 4), *(layout.names[n] for n in row)))
        sound = (name for name in names if name not in avoided and not self._network.is_down(name))
        return [name for name in sound if name != self._name][:MOST_PEERS]

    def _has_neighbours(self, peers: list[str]) -> bool:
        """With no zones, all nodes are in one."""
        layout = self._calendar.placement()
        zones = [
            layout.roster.members[layout.seats[name]].zone for name in (self._name, *peers) if name in layout.seats
        ]
        return bool(zones) and zones[0] in zones[1:]

    async def _watch_link(self) -> None:
        for turn in itertools.count():
            due, cpu_s = self._loop.time() + TRIP_EVERY_S, time.process_time()
            await asyncio.sleep(TRIP_EVERY_S)
            is_busy = time.process_time() - cpu_s > BUSY_SHARE * TRIP_EVERY_S or self._is_loaded()
            is_unsure = is_busy and not self._is_far_from_all()
            if is_unsure and self._readings.measures:  # it needs some first, for a slow peer to compare itself with
                self._network.new_segments()  # its own work makes a busy node late, so nothing is read into that
                await self._report(self._own_slowness)
                continue
            self._overslept_s.append(self._loop.time() - due)
            if peers := self._peers():
                await self._time_trip(peers[turn % len(peers)])
            if not turn % COUNT_EVERY_TRIPS:
                self._readings.count(self._network.new_segments())
            slowness = self._readings.slowness(self._has_neighbours(peers), self._strictness)
            await self._report(self._own_slowness or (None if is_unsure else slowness))

    def _is_far_from_all(self) -> bool:
        """A slow link makes results and records late, and so makes the node busy. The kernel can tell it from load."""
        return min(map(self._network.round_trip_s, self._liveness.company), default=0) > MOST_DISTANCE_S

    async def _time_trip(self, peer: str) -> None:
        sent_at = self._loop.time()
        try:
            measures = await self._network.call(peer, AskMeasures())
        except RetryLater:
            return
        self._readings.add(Trip(peer, self._loop.time() - sent_at, measures, self._overslept_s[-1]))

    async def _watch_disk(self) -> None:
        """A backlog keeps a disk busy, so none is found slow during one."""
        while True:
            await asyncio.sleep(DISK_EVERY_S)
            if self._sync_s() * self._strictness <= SLOW_SYNC_S:
                self._has_slow_disk = False
            elif not self._is_loaded():
                answers = await together(or_none(self._network.call(name, AskSyncTime())) for name in self._peers())
                theirs = [sync_s for sync_s in answers if sync_s is not None]
                self._has_slow_disk = has_slow_disk(self._sync_s(), theirs, self._strictness)

    async def _watch_core(self) -> None:
        before_end_s = random.uniform(*CORE_BEFORE_END_S)
        while True:
            wait_s = CORE_EVERY_S * random.uniform(0.8, 1.2)
            every_s = self._calendar.page.timing.every_s
            if self._calendar.page.clock is None and every_s >= CORE_EVERY_S:  # or the tests would load the core
                until_s = -(self._liveness.now() + before_end_s + CORE_AGAIN_S) % every_s + CORE_AGAIN_S
                wait_s = until_s if until_s < wait_s + CORE_AGAIN_S else wait_s
            due = self._loop.time() + wait_s
            await asyncio.sleep(CORE_AGAIN_S)
            while (left_s := due - self._loop.time()) > 0.01 and not self._doubts_core():
                await asyncio.sleep(min(left_s, 2 * TRIP_EVERY_S))
            if len(self._calendar.urls) > 2:
                self._is_starved = await self._test_core()
                self._has_slow_processor = await self._test_processor()

    async def _test_processor(self) -> bool:
        answers = await together(or_none(self._network.call(name, AskPace())) for name in self._peers())
        return has_slow_processor(min(self._paces_s), list(filter(None, answers)), self._strictness)

    def _doubts_core(self) -> bool:
        """Late timers are a sign, unless the last test has explained them."""
        is_late = self._readings.core >= LEAST_CORE and statistics.median(self._overslept_s) > MOST_OVERSLEEP_S
        return self.is_set_aside or is_late

    async def _test_core(self) -> bool:
        """Peers take the same test at the same moment, since a refresh or a shared machine makes all of them busy."""
        self._readings.core, usual = await self._core_share(), self._readings.usual
        if not is_starved(self._readings.core, [usual.core if usual else 1.0] * FEWEST_PEERS, self._strictness):
            return False
        for _ in range(CORE_TESTS_IN_A_ROW):
            await asyncio.sleep(TRIP_EVERY_S)
            names = self._name, *random.sample(peers := self._peers(), min(len(peers), CORE_WITNESSES))
            own, *theirs = await together(or_none(self._network.call(name, AskCoreShare())) for name in names)
            if own is None or not is_starved(own, [share for share in theirs if share is not None], self._strictness):
                return False
            if self._is_starved:
                break
        return True

    async def _report(self, slowness: Slowness | None) -> None:
        now, page = self._loop.time(), self._calendar.page
        if slowness:
            self._slow_at, self.reason = now, REASONS[slowness]
        is_slow = bool(slowness) or (self.is_set_aside and now - self._slow_at < self._well_for_s)
        size = len(self._calendar.urls)
        if is_slow == self.is_set_aside or page.listing_slow(self._name, is_slow, size) == page:
            return
        with contextlib.suppress(*PASSING):
            await self._calendar.update(lambda page: page.listing_slow(self._name, is_slow, size))
            if is_slow and self.is_set_aside:
                is_relapse = now - self._back_at < MOST_WELL_FOR_S
                self._well_for_s = min(2 * self._well_for_s, MOST_WELL_FOR_S) if is_relapse else WELL_FOR_S
                log.warning("This node sets itself aside for %s.", self.reason)
            elif not is_slow:
                self._back_at, self._readings = now, Readings()  # or what set it aside would do so again
                log.info("This node is no longer slow, and takes its turns again.")
