"""Sends some relays' traffic into a cluster: in step with the wall clock, or as fast as a replay clock allows."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from math import ceil

from shoal.records.watermark import Watermark
from shoal.runtime.tasks import together
from shoal.traffic.clocks import LONGEST_TRAVEL_MS
from shoal.traffic.couriers import Couriers, Save
from shoal.traffic.network import LAST_SECOND, Network, check_range, relay_name
from shoal.traffic.outbox import Outbox
from shoal.traffic.report import FeedReport
from shoal.traffic.styles import PERIOD_S
from shoal.windows.save.backlog import LIVE_FOR_S
from shoal.windows.settings import Settings

BATCH_EVERY_MS = 400
LEAD_S = 1.0  # each second is made this long before it begins
LONGEST_NAP_S = 0.2
CATCH_UP_MESSAGES = 10_000  # in each step, while behind the clock


@dataclass
class _Stream:
    """The seconds from `start` to `end`, which are sent in order. Those before `made` have been made."""

    start: int
    made: int
    end: int
    couriers: Couriers
    outbox: Outbox = field(default_factory=Outbox)

    def dispatch(self, now: float) -> None:
        """What it holds back may fall due after its end."""
        for parcel in self.outbox.take((min(now, self.made) if self.made < self.end else now) * 1000):
            self.couriers.put(parcel)

    def behind_s(self, now: float) -> float:
        return max(0.0, now - self.made if self.made < self.end else 0.0) + self.couriers.longest_wait_s()

    def answered_before(self, relay: int) -> float:
        return min(self.made, self.outbox.oldest_ms(relay) / 1000, self.couriers.oldest_ms(relay) / 1000)


class Feed:
    """With no `end`, it runs until `stop`. At its end it sends at once whatever the relays still hold back.

    On the wall clock, the seconds that had passed when it began go by `save_backlog`, and hold up no live line.
    """

    def __init__(
        self,
        network: Network,
        relays: range,
        save: Save,
        start: int,
        end: int | None = None,
        save_backlog: Save | None = None,
        until_ready: Callable[[bool], Awaitable[None]] = lambda _: asyncio.sleep(0),
    ) -> None:
        """`until_ready` waits until a batch could be sent at once, given whether it is of the backlog."""
        self._until_ready = until_ready
        self._network, self._relays, self._save, self._save_backlog = network, relays, save, save_backlog or save
        self._end = LAST_SECOND if end is None else end
        check_range(start, self._end)
        network.check_relays(relays)
        self._streams, self._making = list[_Stream](), asyncio.Lock()
        seen = network.people.sees[relays.start : relays.stop].any(axis=0).mean()
        self._longest_step_s = network.seconds_for(int(CATCH_UP_MESSAGES / max(seen, 0.01)))
        self.report = FeedReport(relays=len(relays), start=start, end=start)

    def stop(self) -> None:
        """Ends the range with the newest second that is already made."""
        self._end = self._streams[-1].made if self._streams else self.report.end
        for stream in self._streams:
            stream.end = min(stream.end, self._end)

    def watermarks(self, relays: Iterable[int]) -> list[Watermark]:
        """What these relays can vouch for, of each stream's last two periods."""
        return [
            Watermark(relay_name(relay), end, since)
            for relay in relays
            for first, before in self._answered(relay)
            for since, end in self._network.weather.heard(
                relay, max(first, (before // PERIOD_S - 1) * PERIOD_S), before
            )
            if since < end
        ]

    def _answered(self, relay: int) -> list[tuple[float, float]]:
        """By the relay's own clock, by which the lines on both sides of the streams' seam may be mixed."""
        clocks = None if self.report.complete else self._network.clocks
        error_s = clocks.error_s.item(relay) if clocks else 0
        slow_s, fast_s = min(error_s, 0), max(error_s, 0) + LONGEST_TRAVEL_MS / 1000
        spans = [(float(each.start), each.answered_before(relay) + slow_s) for each in self._streams]
        if len(spans) == 2:
            (start, before), (seam, live_before) = spans
            if self._streams[0].answered_before(relay) >= seam:
                before = min(live_before, seam + fast_s)
            spans = [(start, before), (seam + fast_s, live_before)]
        return spans

    async def live(self) -> None:
        """Seconds that have already passed go as fast as the cluster takes them."""
        async with asyncio.TaskGroup() as tasks:
            start, now = self.report.start, min(int(time.time()), self._end)
            if start < now - LIVE_FOR_S:
                self._streams.append(_Stream(start, start, now, self._couriers(tasks, is_backlog=True)))
                start = now
            if start < self._end:
                self._streams.append(_Stream(start, start, self._end, self._couriers(tasks)))
            dispatcher = tasks.create_task(self._dispatch_on_time())
            await together(map(self._keep_making, self._streams))
            if self.report.end > self.report.start:
                await asyncio.sleep(self.report.end - time.time())
            await self._finish()
            dispatcher.cancel()

    async def replay(self, settings: Settings, move_clock: Callable[[float], Awaitable[object]] | None) -> None:
        """Closes each window once everything due by then is saved, so that backlogs come late, as they do live."""
        grace_s, start = ceil(settings.grace_s), self.report.start
        async with asyncio.TaskGroup() as tasks:
            self._streams.append(stream := _Stream(start, start, self._end, self._couriers(tasks)))
            while stream.made < stream.end:
                closing = (settings.slot(stream.made - grace_s) + 1) * settings.window_s + grace_s
                await self._make(stream, closing)
                stream.dispatch(stream.made)
                self.report.note_backlog(time.time(), stream.couriers.longest_wait_s())
                if move_clock and stream.made == closing:
                    await stream.couriers.drain()
                    await move_clock(closing)
            await self._finish()
        if move_clock:
            await move_clock(self.report.end + settings.grace_s)

    def _couriers(self, tasks: asyncio.TaskGroup, is_backlog: bool = False) -> Couriers:
        save = self._save_backlog if is_backlog else self._save
        return Couriers(save, self.report, tasks, lambda: self._until_ready(is_backlog))

    async def _keep_making(self, stream: _Stream) -> None:
        while stream.made < stream.end:
            if (early_s := stream.made - LEAD_S - time.time()) > 0:
                await asyncio.sleep(min(early_s, LEAD_S))
                continue
            await self._make(stream, max(stream.made + 1, int(time.time())))
            stream.dispatch(time.time())

    async def _make(self, stream: _Stream, until: int) -> None:
        """One step towards `until`, in a thread, so that sends and their timings go on meanwhile."""
        start, network = stream.made, self._network
        end, opening = min(until, stream.end, start + self._longest_step_s), start == stream.start
        await stream.couriers.room()
        async with self._making:
            parcels = await asyncio.to_thread(network.parcels, start, end, self._relays, BATCH_EVERY_MS, opening)
            stream.outbox.add(parcels)
            stream.couriers.note_rate(sum(len(each.body) for each in parcels), end - start)
            stream.made = end
            self.report.end = next((it for it in self._streams if it.made < it.end), self._streams[-1]).made
            # The next period's script is written well before the refresh, and by each relay at a time of its own.
            if start % PERIOD_S == 200 + self._relays.start % 600:
                await asyncio.to_thread(network.script, start // PERIOD_S + 1)

    async def _dispatch_on_time(self) -> None:
        while self._streams:
            now = time.time()
            for stream in self._streams:
                stream.dispatch(now)
            self.report.note_backlog(now, max(stream.behind_s(now) for stream in self._streams))
            dues_s = (stream.outbox.next_due_ms() / 1000 - now for stream in self._streams)
            await asyncio.sleep(min([LONGEST_NAP_S, *(due_s + 0.002 for due_s in dues_s if due_s >= 0)]))

    async def _finish(self) -> None:
        for stream in self._streams:
            for parcel in stream.outbox.take():
                stream.couriers.put(parcel)
        await together(stream.couriers.drain() for stream in self._streams)
        self.report.complete = True
