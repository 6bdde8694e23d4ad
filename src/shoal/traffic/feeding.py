"""`shoal generate --cluster`: joins a feed to a cluster, on whichever clock that keeps."""

import asyncio
import time
from collections.abc import Awaitable
from dataclasses import dataclass
from functools import partial
from math import ceil
from pathlib import Path

import msgspec
import uvloop

from shoal.client.cluster import Cluster
from shoal.client.watermarks import Voucher
from shoal.node.status import Timetable
from shoal.runtime.errors import CommandError
from shoal.runtime.signals import STOP_SIGNALS
from shoal.runtime.tasks import first_done, together
from shoal.runtime.terminal import moment, progress
from shoal.traffic.feed import Feed
from shoal.traffic.network import Network
from shoal.traffic.report import FeedReport
from shoal.windows.settings import Settings

REPORT_EVERY_S = 2.0
STOP_WITHIN_S = 8.0


@dataclass(frozen=True)
class FeedOptions:
    """`wall_clock` takes the cluster to be on one without asking. A `start` of None is the cluster's present."""

    cluster: Path
    start: float | None
    seconds: int | None
    backfill: int
    wall_clock: bool
    report: Path | None


def feed_cluster(network: Network, relays: range, replay_s: int, options: FeedOptions) -> FeedReport:
    """A replay lasts `replay_s` unless the options say otherwise."""
    try:
        return uvloop.run(_feed(network, relays, replay_s, options))
    except* (CommandError, OSError) as errors:
        error: Exception = errors
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        raise error from None


async def _feed(network: Network, relays: range, replay_s: int, options: FeedOptions) -> FeedReport:
    async with Cluster.open(options.cluster) as cluster:

        async def save(body: bytes, relay: int, is_backlog: bool = False) -> tuple[int, int]:
            receipt = await cluster.save(body, prefer=relay, is_backlog=is_backlog)
            return receipt.late, len(receipt.rejected)

        async def vouch() -> None:
            await together(voucher.say(feed.watermarks(some)) for voucher, some in vouchers.items())

        async def run() -> None:
            playing = asyncio.ensure_future(feed.live() if is_live else feed.replay(status.settings, mover))
            saying = (voucher.keep_saying(partial(feed.watermarks, some)) for voucher, some in vouchers.items())
            await first_done(playing, together(saying))
            await vouch()

        async def move_clock(now: float) -> None:
            await vouch()
            if now > status.now:
                await cluster.request("POST", "/v1/clock", json={"now": now}, patience_s=float("inf"))

        status = Timetable(time.time(), Settings(lanes=1))
        if not options.wall_clock:
            status = await cluster.get("/v1/status", Timetable)
        is_live = status.settings.clock is None
        start, end = _span(status, None if is_live else replay_s, options)
        feed = Feed(network, relays, save, start, end, partial(save, is_backlog=True), cluster.until_ready_to_save)
        # A feed of only some relays cannot know when the others are done, so it leaves a replay clock alone.
        mover = move_clock if len(relays) == network.scenario.relays else None
        nodes = len(cluster.urls)  # each relay speaks to the node that takes its records
        vouchers = {Voucher(cluster, relay): relays[place::nodes] for place, relay in enumerate(relays[:nodes])}
        await _supervise(run(), feed, options.report)
        return feed.report


def _span(status: Timetable, usual_s: int | None, options: FeedOptions) -> tuple[int, int | None]:
    settings = status.settings
    # A finished replay leaves the clock one grace past its end, and the next carries on from that end.
    now = ceil(status.now) if settings.clock is None else settings.slot(status.now) * settings.window_s
    start = now if options.start is None else int(options.start)
    if start - options.backfill < status.now - settings.oldest_s:
        raise CommandError(f"the cluster takes nothing older than {moment(status.now - settings.oldest_s)}")
    seconds = options.seconds or usual_s
    return start - options.backfill, None if seconds is None else start + seconds


async def _supervise(feeding: Awaitable[None], feed: Feed, path: Path | None) -> None:
    """Keeps the report fresh. A signal ends the range, and leaves a short time to save what was made."""
    loop = asyncio.get_running_loop()
    deadline = asyncio.timeout(None)

    def stop() -> None:
        feed.stop()
        if deadline.when() is None:
            deadline.reschedule(loop.time() + STOP_WITHIN_S)

    try:
        async with deadline, asyncio.TaskGroup() as tasks:
            for number in STOP_SIGNALS:
                loop.add_signal_handler(number, stop)
            reporter = tasks.create_task(_keep_reporting(feed.report, path))
            await feeding
            reporter.cancel()
    except TimeoutError:
        pass  # the report says that it is not complete
    finally:
        for number in STOP_SIGNALS:
            loop.remove_signal_handler(number)
        _write(feed.report, path)


async def _keep_reporting(report: FeedReport, path: Path | None) -> None:
    with progress("sending", None, " sightings") as bar:
        while True:
            _write(report, path)
            bar.update(report.sent - bar.n)
            await asyncio.sleep(REPORT_EVERY_S)


def _write(report: FeedReport, path: Path | None) -> None:
    """A reader never sees half a report."""
    report.cpu_s = round(time.process_time(), 3)
    if path:
        draft = path.with_name(f"{path.name}.new")
        draft.write_bytes(msgspec.json.encode(report))
        draft.replace(path)
