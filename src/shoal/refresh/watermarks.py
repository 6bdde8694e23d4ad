"""Brings senders' watermarks from the nodes that are told them to the node that makes a result.

Every node passes on what it knows to one crew, and whoever runs a job asks that crew meanwhile. So a watermark still
counts if it comes after the close, and no result waits for one. A query asks before it fixes what it reads.

A watermark that is lost only makes a relay seem behind until its sender speaks again. But nobody repeats a note of late
records, or the name of a source that has stopped, so the crew has those on disk before it answers.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from pathlib import Path

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.records.parse import Parsed
from shoal.records.watermark import LONGEST_RELAY, MOST_RELAYS, DeliveryGap
from shoal.refresh.delivery import Vouched, VouchingSource, deliveries, with_unknown
from shoal.refresh.lead.ranges import RunJob
from shoal.refresh.result import Result
from shoal.refresh.work.plan import Job
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.syncing import write_whole
from shoal.runtime.tasks import Once, first_done, or_none, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.restores import Restore

LANE = 5  # its crew knows every relay's; other duties have the lanes before it
PASS_ON_EVERY_S = 10.0  # news that changes an answer goes at once
PASS_ON_WAIT_S = 1.0
FIRST_ANSWER_S, STRAGGLER_S = 5.0, 0.1
ASK_EVERY_S, CATCH_UP_EVERY_S = 0.5, 1.0

Known = dict[str, Vouched]
WithDelivery = Callable[[RunJob], RunJob]
AskDelivery = Callable[[], Awaitable[WithDelivery]]


async def without_delivery() -> WithDelivery:
    return lambda run_job: run_job


class ShareWatermarks(Call[Known]):
    """Gives the `target` what is `known`, or if that is None, asks what it knows. Any other node forwards this."""

    target: str
    known: Known | None = None


class WatermarkBoard:
    def __init__(self, name: str, calendar: Calendar, network: Messenger) -> None:
        self.handlers: Handlers = {ShareWatermarks: self._answer}
        self._name, self._calendar, self._network = name, calendar, network
        self._known: Known = {}
        self._untold: Known = {}
        self._telling, self._catching_up, self._caught_up_at = set[asyncio.Task[None]](), Once[None, None](), -math.inf
        self._file: Path | None = None
        self._retelling, self._has_recalled = Once[None, None](), False
        self._writing, self._caveats, self._caveats_written = asyncio.Lock(), 0, 0  # the last two count changes

    async def vouch(self, watermarks: Iterable[tuple[str, Vouched]]) -> None:
        """Unless the crew is slow, it has heard by the time that this returns."""
        said: Known = {}
        for relay, vouched in watermarks:
            said[relay] = said.get(relay, Vouched()).joined(vouched)
        if news := self._learn(said):
            await self._tell(news)

    async def recall(self, restore: Restore) -> None:
        """Before this node takes a watermark. The sources that ran when the backup was taken count as stopped ones."""
        if not self._has_recalled:
            self._has_recalled, at = True, restore.taken_at
            oldest = self._calendar.page.kept.oldest * self._calendar.settings.window_s
            await self.vouch(
                (it.relay, Vouched(sources={it.source: VouchingSource((), float(it.since), float(it.before), at, at)}))
                for it in restore.sources
                if float(it.before) > oldest
            )

    async def note_late(self, parsed: Parsed, saved_in: Mapping[int, int]) -> None:
        """For lines that were saved in later slots than their own. One that has been vouched for is a repeat.

        They are acknowledged only after this, so the crew knows of them before their sender can vouch for them.
        """
        window_s, late = self._calendar.settings.window_s, Known()
        for place, ts in _times_by_relay(parsed, window_s, saved_in):
            if (relay := parsed.relay_names[place]) and len(relay) <= LONGEST_RELAY:
                known = self._known.get(relay, Vouched())
                for since, before in () if known.sources else known.spans:  # a line does not say which source it is of
                    ts = ts[(ts < since) | (ts >= before)]
                if len(ts):
                    stretch = float(ts.min() // window_s * window_s), float((ts.max() // window_s + 1) * window_s)
                    late[relay] = Vouched(late={max(saved_in.values()): stretch})
        if news := self._learn(late):
            if not self._untold:
                self._telling.add(telling := spawn(self._tell_untold()))
                telling.add_done_callback(self._telling.discard)
            self._untold |= news
        if late and self._telling:  # another request may have brought the same news just before
            await asyncio.wait(self._telling)

    async def _tell_untold(self) -> None:
        """The requests of one batch end together, and share these calls."""
        news, self._untold = self._untold, {}
        if not await self._tell(news):
            self._retelling.start(None, self._retell)

    async def _retell(self) -> None:
        """A crew that was away must hear of late records as soon as it hears their watermark through another node."""
        while not await self._tell({relay: each for relay, each in self._known.items() if each.late}):
            await asyncio.sleep(ASK_EVERY_S)

    def around(self, run_job: RunJob) -> RunJob:
        """The same, but each result says how far its relays had been delivered."""

        async def run(job: Job) -> Result | None:
            heard = Known()
            askers = [spawn(self._keep_asking(name, heard)) for name in self._crew()]
            try:
                result = await run_job(job)
            finally:
                for asker in askers:
                    asker.cancel()
            if result and not result.coverage.delivery:
                self._describe(result, heard, self._calendar.settings.slot(result.read_through))
            return result

        return run

    async def as_of_now(self) -> WithDelivery:
        """For a query that has yet to fix what it reads. It will have every record that these watermarks rest on."""
        heard = await self._ask_crew()

        def around(run_job: RunJob) -> RunJob:
            async def run(job: Job) -> Result | None:
                if (result := await run_job(job)) and (heard or not result.coverage.delivery):
                    self._describe(result, heard, math.inf)  # or else an earlier answer keeps what it had
                return result

            return run

        return around

    async def gaps(self) -> list[DeliveryGap]:
        heard = await self._ask_crew()
        return [DeliveryGap(relay, source, *gap) for relay, each in heard.items() for source, gap in each.gaps()]

    def _describe(self, result: Result, heard: Known, first_unread: float) -> None:
        coverage = result.coverage
        missed_to = max((start + self._calendar.settings.window_s for _, start in coverage.missing), default=0)
        listed = deliveries(heard, result.start, result.end, first_unread, missed_to)
        coverage.delivery = with_unknown(listed, coverage.relay_names)

    async def keep(self, file: Path, done: Callable[[], int]) -> None:
        """Keeps the file and the crew up to date. No result will read fewer windows than end by the time `done`."""
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            self._learn(msgspec.json.decode(file.read_bytes(), type=Known))
        self._file, written = file, Known()
        try:
            while True:
                if self._known:
                    spawn(self._pass_on(dict(self._known)))
                await asyncio.sleep(PASS_ON_EVERY_S)
                self._forget(done())
                if self._known != written:
                    written = dict(self._known)
                    await self._store(math.inf)
        finally:
            if self._known != written and not self._writing.locked():
                _write(file, self._known)

    async def _store(self, caveats: float) -> None:
        """Unless the file has so many changes of the caveats by its turn. Those who wait together share a write."""
        async with self._writing:
            if self._file and self._caveats_written < caveats:
                reached = self._caveats
                await asyncio.to_thread(_write, self._file, dict(self._known))
                self._caveats_written = reached

    def _forget(self, done: int) -> None:
        page, settings = self._calendar.page, self._calendar.settings
        first_slot = settings.slot(done - page.timing.every_s)  # a reissue may have been overtaken by a refresh
        left = (
            (relay, each.since(page.kept.oldest * settings.window_s, first_slot)) for relay, each in self._known.items()
        )
        self._known = {relay: each for relay, each in left if each != Vouched()}

    def _learn(self, more: Known) -> Known:
        """Returns what is now known of the relays for which it may change an answer."""
        window_s, news = self._calendar.settings.window_s, Known()
        new = (each for relay, each in more.items() if relay not in self._known)
        if len(self._known) >= MOST_RELAYS and any(each.spans or each.sources for each in new):
            # A sender may name a new relay on every late line, and those must not keep out relays with watermarks.
            self._known = {relay: each for relay, each in self._known.items() if each.spans or each.sources}
        for relay, vouched in more.items():
            before = self._known.get(relay)
            if before == vouched or (before is None and len(self._known) >= MOST_RELAYS):
                continue
            after = self._known[relay] = vouched.joined(before or Vouched())
            if before is None or after.in_slots(window_s) != before.in_slots(window_s):
                news[relay] = after
                self._caveats += after.caveats != (before or Vouched()).caveats
        return news

    def _crew(self) -> Iterable[str]:
        crews = self._calendar.placement().crews
        return crews[LANE % len(crews)]

    async def _tell(self, news: Known) -> bool:
        """Whether any of the crew has heard."""
        calls = [spawn(self._send(ShareWatermarks(name, news))) for name in self._crew()]
        done, _ = await asyncio.wait(calls, timeout=PASS_ON_WAIT_S)
        return any(not (each.cancelled() or each.exception()) and each.result() is not None for each in done)

    async def _catch_up(self) -> None:
        """A member may have just started, woken or joined. It must not know a watermark without the late records."""

        async def ask(name: str) -> None:
            self._learn(await self._send(ShareWatermarks(name)) or {})

        if time.monotonic() > self._caught_up_at + CATCH_UP_EVERY_S:
            mates = (name for name in self._crew() if name != self._name)
            await first_done(together(map(ask, mates)), timeout_s=PASS_ON_WAIT_S / 4)
            self._caught_up_at = time.monotonic()

    async def _pass_on(self, known: Known) -> None:
        await together(self._send(ShareWatermarks(name, known)) for name in self._crew())

    async def _send(self, call: ShareWatermarks) -> Known | None:
        """Over the grid, one way round and then the other, so that the crew needs no link to every node."""
        layout = self._calendar.placement()
        here, there = layout.seats.get(self._name, 0), layout.seats.get(call.target, 0)
        corners = (layout.names[seat] for seat in (layout.grid.corner(here, there), layout.grid.corner(there, here)))
        for name in dict.fromkeys(call.target if name == self._name else name for name in corners):
            if (answer := await or_none(self._network.call(name, call))) is not None:
                return answer
        return None

    async def _ask(self, name: str, heard: Known) -> bool:
        """What this node knows counts only beside an answer, since it may have heard just one of a relay's sources."""
        own = dict(self._known)
        if (answer := await self._send(ShareWatermarks(name))) is None:
            return False
        for relay, vouched in (*answer.items(), *own.items()):
            if heard.get(relay) != vouched:
                heard[relay] = vouched.joined(heard[relay]) if relay in heard else vouched
        return True

    async def _keep_asking(self, name: str, heard: Known) -> None:
        while True:
            await self._ask(name, heard)
            await asyncio.sleep(ASK_EVERY_S)

    async def _ask_crew(self) -> Known:
        """Once one member has answered, the others are given little longer."""
        heard, wait_s = Known(), FIRST_ANSWER_S
        asking = {spawn(self._ask(name, heard)) for name in self._crew()}
        try:
            while asking:
                done, asking = await asyncio.wait(asking, timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                if not done:
                    break
                wait_s = STRAGGLER_S if any(each.result() for each in done) else wait_s
        finally:
            for each in asking:
                each.cancel()
        return heard

    async def _answer(self, call: ShareWatermarks) -> Known:
        if call.target != self._name:
            return await self._network.call(call.target, call)
        if call.known is None:
            return dict(self._known)
        if any(each.spans or each.sources for each in call.known.values()):
            await self._catching_up.run(None, self._catch_up)
        self._learn(call.known)
        if self._file and self._caveats_written < self._caveats:
            await asyncio.shield(spawn(self._store(self._caveats)))
        return {}


def _times_by_relay(parsed: Parsed, window_s: int, slots: Collection[int]) -> Iterable[tuple[int, Array]]:
    """Each relay's place, with the times of its rows in these slots. Most requests have one relay, and a few slots."""
    spans = parsed.spans(window_s)
    is_wanted = (spans == np.array([*slots])[:, None]).any(0) if len(slots) <= 8 else np.isin(spans, [*slots])
    relays, ts = parsed.rows["relay"][is_wanted], parsed.ts[is_wanted]
    if (relays == relays[:1]).all():
        return zip(relays[:1].tolist(), [ts], strict=False)
    places, firsts = np.unique(relays[order := np.argsort(relays)], return_index=True)
    return zip(places[:MOST_RELAYS].tolist(), np.split(ts[order], firsts[1:]), strict=False)


def _write(file: Path, known: Known) -> None:
    with contextlib.suppress(OSError):
        write_whole(file, msgspec.json.encode(known))
