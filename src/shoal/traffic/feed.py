"""Sends some relays' traffic into a cluster: in step with the wall clock, or as fast as a replay clock allows."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from math import ceil

from shoal.records.watermark import Watermark
from shoal.traffic.couriers import Couriers, Save
from shoal.traffic.network import LAST_SECOND, Network, check_range, relay_name
from shoal.traffic.outbox import Outbox
from shoal.traffic.report import FeedReport
from shoal.traffic.styles import PERIOD_S
from shoal.windows.settings import Settings

BATCH_EVERY_MS = 400
LEAD_S = 1.0  # each second is made this long before it begins
LONGEST_NAP_S = 0.2
CATCH_UP_MESSAGES = 10_000  # in each step, while behind the clock


class Feed:
    """With no `end`, it runs until `stop`. At its end it sends at once whatever the relays still hold back."""

    def __init__(self, network: Network, relays: range, save: Save, start: int, end: int | None = None) -> None:
        self._network, self._relays, self._save = network, relays, save
        self._end = LAST_SECOND if end is None else end
        check_range(start, self._end)
        network.check_relays(relays)
        self._outbox = Outbox()
        self._couriers: Couriers | None = None
        seen = network.people.sees[relays.start : relays.stop].any(axis=0).mean()
        self._longest_step_s = network.seconds_for(int(CATCH_UP_MESSAGES / max(seen, 0.01)))
        self.report = FeedReport(relays=len(relays), start=start, end=start)

    def stop(self) -> None:
        """Ends the range with the seconds that are already made."""
        self._end = self.report.end

    def watermarks(self, relays: Iterable[int]) -> list[Watermark]:
        """What these relays can vouch for, of their last two periods. It is less by as much as a clock is slow."""
        watermarks, network, report = list[Watermark](), self._network, self.report
        for relay in relays if self._couriers else ():
            assert self._couriers
            before = min(report.end, self._outbox.oldest_ms(relay) / 1000, self._couriers.oldest_ms(relay) / 1000)
            if network.clocks and not report.complete:
                before += min(network.clocks.error_s.item(relay), 0)
            heard = network.weather.heard(relay, max(report.start, (before // PERIOD_S - 1) * PERIOD_S), before)
            watermarks += (Watermark(relay_name(relay), end, since) for since, end in heard if since < end)
        return watermarks

    async def live(self) -> None:
        """Seconds that have already passed go as fast as the cluster takes them."""
        async with asyncio.TaskGroup() as tasks:
            couriers = self._couriers = Couriers(self._save, self.report, tasks)
            dispatcher = tasks.create_task(self._dispatch_on_time(couriers))
            while self.report.end < self._end:
                if (early_s := self.report.end - LEAD_S - time.time()) > 0:
                    await asyncio.sleep(min(early_s, LEAD_S))
                    continue
                await self._make(max(self.report.end + 1, int(time.time())), couriers)
                self._dispatch(couriers, time.time())
            if self.report.end > self.report.start:
                await asyncio.sleep(self.report.end - time.time())
            await self._finish(couriers)
            dispatcher.cancel()

    async def replay(self, settings: Settings, move_clock: Callable[[float], Awaitable[object]] | None) -> None:
        """Closes each window once everything due by then is saved, so that backlogs come late, as they do live."""
        grace_s = ceil(settings.grace_s)
        async with asyncio.TaskGroup() as tasks:
            couriers = self._couriers = Couriers(self._save, self.report, tasks)
            while self.report.end < self._end:
                closing = (settings.slot(self.report.end - grace_s) + 1) * settings.window_s + grace_s
                await self._make(closing, couriers)
                self._dispatch(couriers, self.report.end)
                self.report.note_backlog(time.time(), couriers.longest_wait_s())
                if move_clock and self.report.end == closing:
                    await couriers.drain()
                    await move_clock(closing)
            await self._finish(couriers)
        if move_clock:
            await move_clock(self.report.end + settings.grace_s)

    async def _make(self, until: int, couriers: Couriers) -> None:
        """One step towards `until`, in a thread, so that sends and their timings go on meanwhile."""
        start = self.report.end
        end = min(until, self._end, start + self._longest_step_s)
        await couriers.room()
        opening = start == self.report.start
        parcels = await asyncio.to_thread(self._network.parcels, start, end, self._relays, BATCH_EVERY_MS, opening)
        self._outbox.add(parcels)
        self.report.end = end
        # The next period's script is written well before the refresh, and by each relay at a time of its own.
        if start % PERIOD_S == 200 + self._relays.start % 600:
            await asyncio.to_thread(self._network.script, start // PERIOD_S + 1)

    def _dispatch(self, couriers: Couriers, now: float) -> None:
        for parcel in self._outbox.take(min(now, self.report.end) * 1000):
            couriers.put(parcel)

    async def _dispatch_on_time(self, couriers: Couriers) -> None:
        while True:
            now = time.time()
            self._dispatch(couriers, now)
            unmade_s = now - self.report.end if self.report.end < self._end else 0.0
            self.report.note_backlog(now, max(0.0, unmade_s) + couriers.longest_wait_s())
            due_in_s = self._outbox.next_due_ms() / 1000 - now
            await asyncio.sleep(min(due_in_s + 0.002, LONGEST_NAP_S) if due_in_s >= 0 else LONGEST_NAP_S)

    async def _finish(self, couriers: Couriers) -> None:
        for parcel in self._outbox.take():
            couriers.put(parcel)
        await couriers.drain()
        self.report.complete = True
