"""Brings senders' watermarks from the nodes that are told them to the node that makes a result.

Each relay has a crew, by the hash of its name. Every node passes on to it what it knows of that relay, and whoever runs
a job asks all such crews meanwhile. So a watermark still counts if it comes after the close, and no result waits for
one. A query asks before it fixes what it reads.

A watermark that is lost only makes a relay seem behind until its sender speaks again. But nobody repeats a note of late
records or of rejected lines, or the name of a source that has stopped, so the crew has those on disk before it answers.

No member has a watermark without the notes that came before it. Lines are answered only once most of the crew have
their note, and a member hears from a mate before it takes a relay's watermark. Of any other relay it tells only the
notes. When a cluster gets more crews, the earlier ones are still asked, so a relay that moves keeps its notes.

A node has one call at a time under way to each member, and merges what comes meanwhile into the next. So a member
that is slow gets fewer calls, and from its peers on the grid alone. See journal/watermarks.md.
"""

import asyncio
import contextlib
import itertools
import math
import time
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.arrays.counts import counts_of
from shoal.records.parse import Parsed
from shoal.records.watermark import LONGEST_RELAY, MOST_RELAYS, DeliveryGap
from shoal.refresh.delivery import OverQuota, Vouched, VouchingSource, deliveries, with_unknown
from shoal.refresh.lead.ranges import RunJob
from shoal.refresh.result import Result
from shoal.refresh.work.plan import Job
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.syncing import write_whole
from shoal.runtime.tasks import Once, first_done, or_none, spawn, together
from shoal.windows.calendar import Calendar
from shoal.windows.restores import Restore

FIRST_LANE, LANES_APART, MOST_CREWS = 5, 7, 24  # other duties have the lanes before the first
PASS_ON_EVERY_S = 10.0  # news that changes an answer goes at once
PASS_ON_WAIT_S = 1.0
WAITS_FOR_THE_GRID = 2.5  # by then a silent corner has been given up for the other
WRITE_EVERY_S = 0.25
FIRST_ANSWER_S, STRAGGLER_S = 5.0, 0.1
ASK_EVERY_S = 0.5

Known = dict[str, Vouched]
Crew = tuple[str, ...]
WithDelivery = Callable[[RunJob], RunJob]
AskDelivery = Callable[[], Awaitable[WithDelivery]]


async def without_delivery() -> WithDelivery:
    return lambda run_job: run_job


class ShareWatermarks(Call[Known]):
    """Gives the `target` what is `known`, or if that is None, asks what it knows. Any other node forwards this."""

    target: str
    known: Known | None = None
    relays: list[str] | None = None  # that are asked about, if not all


class _SharedRuns:
    """Tries some work until it succeeds. Callers share a try, but only one that begins after they have asked."""

    def __init__(self, work: Callable[[], Coroutine[Any, Any, bool]]) -> None:
        self._work, self._once, self._asked, self._done = work, Once[None, None](), 0, 0

    async def until_done(self, patience_s: float, otherwise: str) -> None:
        wanted = self._asked = self._asked + 1
        try:
            async with asyncio.timeout(2 * patience_s):
                while self._done < wanted:
                    await self._once.run(None, self._try)
        except TimeoutError:
            raise RetryLater(otherwise) from None

    async def _try(self) -> None:
        asked = self._asked
        if await self._work():
            self._done = asked
        else:
            await asyncio.sleep(ASK_EVERY_S)


class _Outbox:
    """The calls to one member. Each takes all that was put in before it began."""

    def __init__(self, send: Callable[[Known], Awaitable[Known]]) -> None:
        self._send, self._turn = send, asyncio.Lock()
        self._next: tuple[Known, asyncio.Task[Known]] | None = None

    async def put(self, more: Known) -> Known:
        if self._next is None or self._next[1].done():
            self._next = (batch := Known()), spawn(self._send_in_turn(batch))
        batch, sending = self._next
        batch |= {relay: each.joined(batch[relay]) if relay in batch else each for relay, each in more.items()}
        return await asyncio.shield(sending)

    async def _send_in_turn(self, batch: Known) -> Known:
        async with self._turn:
            self._next = None
            return await self._send(batch)


class WatermarkBoard:
    def __init__(
        self, name: str, calendar: Calendar, network: Messenger, slowness: Callable[[], float] = lambda: 1
    ) -> None:
        self.handlers: Handlers = {ShareWatermarks: self._answer}
        self._name, self._calendar, self._network, self._slowness = name, calendar, network, slowness
        self._known: Known = {}
        self._run = f"{name} {time.time_ns()}"
        self._untold: Known = {}
        self._telling = [_SharedRuns(partial(self._tell_untold, place)) for place in range(MOST_CREWS)]
        self._outboxes = dict[tuple[str, bool], _Outbox]()
        self._file: Path | None = None
        self._has_recalled, self._written, self._written_at = False, Known(), -math.inf
        self._writing, self._caveats, self._caveats_written = asyncio.Lock(), 0, 0  # the last two count changes

    @property
    def _patience_s(self) -> float:
        """Late records are saved before they are noted, so giving up on a crew that is only slow wastes all of that."""
        return FIRST_ANSWER_S * self._slowness()

    async def vouch(self, watermarks: Iterable[tuple[str, Vouched]]) -> None:
        """Unless the crew is slow, it has heard by the time that this returns."""
        said: Known = {}
        for relay, vouched in watermarks:
            said[relay] = said.get(relay, Vouched()).joined(vouched)
        await self._catch_up_for(self._own_of(said))
        if news := self._learn(said):
            await self._tell(news)

    async def recall(self, restore: Restore) -> None:
        """Before this node takes a watermark. The sources that ran when the backup was taken count as stopped ones."""
        if not self._has_recalled:
            at = restore.taken_at
            await self.vouch(
                (it.relay, Vouched(sources={it.source: VouchingSource((), float(it.since), float(it.before), at, at)}))
                for it in restore.sources
            )
            self._has_recalled = True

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
        await self._note(late)

    async def note_over_quota(self, rejected: Parsed) -> None:
        """For lines that were rejected for want of room. As with late ones, their sender is answered only afterwards.

        Those that name no relay are counted under the empty name.
        """
        window_s, noted = self._calendar.settings.window_s, Known()
        for place, ts in _times_by_relay(rejected, window_s, np.unique(rejected.spans(window_s)).tolist()):
            relay = name if len(name := rejected.relay_names[place] or "") <= LONGEST_RELAY else ""
            known, by_slot = noted.get(relay) or self._known.get(relay, Vouched()), dict[int, OverQuota]()
            for slot, lines in counts_of((ts // window_s).astype(np.int64)).items():
                before = known.over_quota[slot].counters.get(self._run, 0) if slot in known.over_quota else 0
                by_slot[slot] = OverQuota((slot * window_s, (slot + 1) * window_s), {self._run: before + lines})
            noted[relay] = known.joined(Vouched(over_quota=by_slot))
        await self._note(noted)

    async def _note(self, noted: Known) -> None:
        """Raises RetryLater unless most of each crew have it. Another request may have brought the same news."""
        self._untold |= self._learn(noted)
        while untold := [relay for relay in noted if relay in self._untold]:
            crews = len(self._crews())
            telling = (self._telling[place] for place in {_place(relay, crews) for relay in untold})
            await together(
                it.until_done(self._patience_s, "most of the nodes that keep watermarks cannot be reached")
                for it in telling
            )
            if crews == len(self._crews()):
                return

    async def _tell_untold(self, place: int) -> bool:
        crews = self._crews()
        news = {relay: each for relay, each in self._untold.items() if _place(relay, len(crews)) == place}
        if not news:
            return True
        crew, is_told = crews[place], False

        async def tell(name: str) -> Known | None:
            """Directly, if the grid is slow, since a node on the way may have stalled. Not once two members know."""
            by_grid = spawn(self._send(ShareWatermarks(name, news)))
            await asyncio.wait([by_grid], timeout=WAITS_FOR_THE_GRID * PASS_ON_WAIT_S * self._slowness())
            if is_told or (by_grid.done() and by_grid.result() is not None):
                return await by_grid
            return await or_none(self._give(name, news))

        if is_told := await self._have_answered([spawn(tell(name)) for name in crew], len(crew) // 2 + 1):
            self._untold = {relay: each for relay, each in self._untold.items() if each is not news.get(relay)}
        return is_told

    async def _have_answered(self, calls: Sequence[Awaitable[Known | None]], wanted: int) -> bool:
        """Whether so many answer before a crew changes. The other calls go on."""
        answers, each = 0, asyncio.as_completed(calls)

        async def count() -> None:
            nonlocal answers
            while answers < wanted and (call := next(each, None)):
                answers += await call is not None

        await first_done(count(), self._until_another_crew(), timeout_s=self._patience_s)
        return answers >= wanted

    def around(self, run_job: RunJob) -> RunJob:
        """The same, but each result says how far its relays had been delivered."""

        async def run(job: Job) -> Result | None:
            heard = Known()
            crews = self._crews()
            turns = {name: (at, len(crew)) if crews[1:] else (0, 1) for crew in crews for at, name in enumerate(crew)}
            askers = [spawn(self._keep_asking(name, heard, *turn)) for name, turn in turns.items()]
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
        heard = await self._ask_crews()

        def around(run_job: RunJob) -> RunJob:
            async def run(job: Job) -> Result | None:
                if (result := await run_job(job)) and (heard or not result.coverage.delivery):
                    self._describe(result, heard, math.inf)  # or else an earlier answer keeps what it had
                return result

            return run

        return around

    async def gaps(self) -> list[DeliveryGap]:
        heard = await self._ask_crews()
        return [
            DeliveryGap(relay, source, *gap, each.sources[source].last if source else 0.0)
            for relay, each in heard.items()
            if relay
            for source, gap in each.gaps()
        ]

    def _describe(self, result: Result, heard: Known, first_unread: float) -> None:
        coverage = result.coverage
        missed_to = max((start + self._calendar.settings.window_s for _, start in coverage.missing), default=0)
        heard = {relay: each for relay, each in heard.items() if each.over_quota or self._is_in_use(each)}
        listed = deliveries(heard, result.start, result.end, first_unread, missed_to)
        coverage.delivery = with_unknown([each for each in listed if each.relay][:MOST_RELAYS], coverage.relay_names)
        coverage.over_quota = sum(each.over_quota for each in listed)

    def _is_in_use(self, relay: Vouched) -> bool:
        """The stopped sources of one that is not are kept only in case another of its feeds returns."""
        return relay.has_watermark_after(self._calendar.page.kept.oldest * self._calendar.settings.window_s)

    async def keep(self, file: Path, done: Callable[[], int]) -> None:
        """Keeps the file and the crews up to date. No result will read fewer windows than end by the time `done`.

        A crew is sent its relays if they or its members have changed. So is one other in each turn, in case of a loss.
        """
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            self._learn(msgspec.json.decode(file.read_bytes(), type=Known))
        self._file = file
        try:
            passed = dict[Crew, Known]()
            for turn in itertools.count():
                shares = self._by_crew(self._known)
                for at, (crew, known) in enumerate(shares.items()):
                    if known != passed.get(crew) or at == turn % len(shares):
                        spawn(self._pass_on(known))
                passed = shares
                await first_done(self._until_another_crew(), timeout_s=PASS_ON_EVERY_S)
                self._forget(done())
                if self._known != self._written:
                    await self._store(math.inf)
        finally:
            if self._known != self._written and not self._writing.locked():
                _write(file, self._known)

    async def _until_another_crew(self) -> None:
        crews = self._crews()
        await self._calendar.until(lambda _: self._crews() != crews)

    async def _store(self, caveats: float) -> None:
        """Unless the file has so many changes of the caveats by its turn. Those who wait together share a write."""
        await asyncio.sleep(max(self._written_at + WRITE_EVERY_S - time.monotonic(), 0))
        async with self._writing:
            if self._file and self._caveats_written < caveats:
                reached, self._written, self._written_at = self._caveats, dict(self._known), time.monotonic()
                await asyncio.to_thread(_write, self._file, self._written)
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
        news = Known()
        new = (each for relay, each in more.items() if relay not in self._known)
        if len(self._known) >= MOST_RELAYS and any(each.spans or each.sources for each in new):
            # A sender may name a new relay on every late line, and those must not keep out relays with watermarks.
            self._known = {relay: each for relay, each in self._known.items() if self._is_in_use(each)}
        for relay, vouched in more.items():
            before = self._known.get(relay)
            if before == vouched or (before is None and len(self._known) >= MOST_RELAYS):
                continue
            after = self._known[relay] = vouched.joined(before or Vouched())
            if before is None or self._differ(before, after):
                news[relay] = after
                self._caveats += after.caveats != (before or Vouched()).caveats
        return news

    def _differ(self, one: Vouched, other: Vouched) -> bool:
        """Gaps are slow to find, and most calls bring nothing new, or a note of late records."""
        window_s = self._calendar.settings.window_s
        return one != other and (one.late != other.late or one.in_slots(window_s) != other.in_slots(window_s))

    def _crews(self) -> Sequence[Crew]:
        """More lanes only add to these. The last release knows just the first."""
        crews, most = self._calendar.placement().crews, 1 if self._calendar.page.is_upgrading else MOST_CREWS
        return crews[FIRST_LANE % len(crews) :: LANES_APART][:most]

    def _by_crew(self, known: Known) -> dict[Crew, Known]:
        crews, shares = self._crews(), defaultdict[Crew, Known](dict)
        for relay, each in known.items():
            shares[crews[_place(relay, len(crews))]][relay] = each
        return shares

    def _own_of(self, known: Known) -> Known:
        crews = self._crews()
        return {relay: each for relay, each in known.items() if self._name in crews[_place(relay, len(crews))]}

    async def _tell(self, news: Known) -> None:
        await asyncio.wait([spawn(self._pass_on(news))], timeout=PASS_ON_WAIT_S)

    async def _catch_up_for(self, more: Known) -> None:
        """A member may have just started, woken or joined. It must not know a watermark without the late records."""
        vouched = ((relay, self._known.get(relay), each) for relay, each in more.items() if each.spans or each.sources)
        news = (relay for relay, before, each in vouched if before is None or self._differ(before, each.joined(before)))
        if relays := dict.fromkeys(news, Vouched()):
            asking = _SharedRuns(partial(self._catch_up, relays))
            await asking.until_done(self._patience_s, "no other node that keeps watermarks can be reached")

    async def _catch_up(self, relays: Known) -> bool:
        """In a crew of two, both have every note, unless one has lost its file."""

        async def hear(crew: Crew, some: Known) -> bool:
            mates = (self._outbox(name, is_asking=True) for name in crew if name != self._name)
            asking = [spawn(or_none(mate.put(some))) for mate in mates]
            return await self._have_answered(asking, min(len(asking), 1)) or len(asking) == 1

        return all(await together(itertools.starmap(hear, self._by_crew(relays).items())))

    def _outbox(self, member: str, *, is_asking: bool) -> _Outbox:
        async def send(batch: Known) -> Known:
            call = ShareWatermarks(member, None, list(batch)) if is_asking else ShareWatermarks(member, batch)
            with contextlib.suppress(TimeoutError):
                self._learn(answer := await asyncio.wait_for(self._network.call(member, call), self._patience_s))
                return answer
            raise RetryLater("a node that keeps watermarks does not answer")

        if (key := (member, is_asking)) not in self._outboxes:
            self._outboxes[key] = _Outbox(send)
        return self._outboxes[key]

    async def _give(self, member: str, known: Known) -> Known:
        return await self._outbox(member, is_asking=False).put(known)

    async def _pass_on(self, known: Known) -> None:
        shares = self._by_crew(known).items()
        await together(self._send(ShareWatermarks(name, some)) for crew, some in shares for name in crew)

    async def _send(self, call: ShareWatermarks) -> Known | None:
        """Over the grid, one way round and then the other, so that the crew needs no link to every node."""
        layout = self._calendar.placement()
        here, there = layout.seats.get(self._name, 0), layout.seats.get(call.target, 0)
        corners = (layout.names[seat] for seat in (layout.grid.corner(here, there), layout.grid.corner(there, here)))
        for name in dict.fromkeys(call.target if name == self._name else name for name in corners):
            sending = self._answer(call) if name == call.target else self._network.call(name, call)
            if (answer := await or_none(sending)) is not None:
                return answer
        return None

    async def _ask(self, name: str, heard: Known) -> bool:
        if (answer := await self._send(ShareWatermarks(name))) is None:
            return False
        for relay, vouched in answer.items():
            if heard.get(relay) != vouched:
                heard[relay] = vouched.joined(heard[relay]) if relay in heard else vouched
        return True

    async def _keep_asking(self, name: str, heard: Known, turn: int, turns: int) -> None:
        """Where there are many crews, each one's members are asked in turn after the first time."""
        for rest in itertools.chain([turn + 1], itertools.repeat(turns)):
            await self._ask(name, heard)
            await asyncio.sleep(rest * ASK_EVERY_S * self._slowness())

    async def _ask_crews(self) -> Known:
        """Once one member of each has answered, the others are given little longer."""
        heard, crews = Known(), self._crews()
        asking = {name: spawn(self._ask(name, heard)) for name in dict.fromkeys(itertools.chain(*crews))}

        async def until_one_of(crew: Crew) -> None:
            for answer in asyncio.as_completed([asking[name] for name in crew]):
                if await answer:
                    return

        try:
            await first_done(together(map(until_one_of, crews)), timeout_s=self._patience_s)
            await asyncio.wait(asking.values(), timeout=STRAGGLER_S)
        finally:
            for each in asking.values():
                each.cancel()
        return heard

    async def _answer(self, call: ShareWatermarks) -> Known:
        if call.target != self._name:
            return await (self._give(call.target, call.known) if call.known else self._network.call(call.target, call))
        if call.known is None:
            asked = self._known if call.relays is None else filter(self._known.__contains__, call.relays)
            own = self._own_of(known := {relay: self._known[relay] for relay in asked})
            notes = ((relay, each.notes) for relay, each in known.items() if relay not in own)
            return own | {relay: each for relay, each in notes if each != Vouched()}
        await self._catch_up_for(call.known)
        self._learn(call.known)
        if self._file and self._caveats_written < self._caveats:
            await asyncio.shield(spawn(self._store(self._caveats)))
        return {}


def _place(relay: str, crews: int) -> int:
    return zlib.crc32(relay.encode(errors="surrogatepass")) % crews


def _times_by_relay(parsed: Parsed, window_s: int, slots: Collection[int]) -> Iterable[tuple[int, Array]]:
    """Each relay's place, with the times of its rows in these slots. Most requests have one relay, and a few slots.

    It leaves out joins and parts, since a result lacks nothing without them.
    """
    spans = parsed.spans(window_s)
    is_wanted = (spans == np.array([*slots])[:, None]).any(0) if len(slots) <= 8 else np.isin(spans, [*slots])
    is_wanted &= parsed.is_message | parsed.is_alias
    relays, ts = parsed.rows["relay"][is_wanted], parsed.ts[is_wanted]
    if (relays == relays[:1]).all():
        return zip(relays[:1].tolist(), [ts], strict=False)
    places, firsts = np.unique(relays[order := np.argsort(relays)], return_index=True)
    return zip(places[:MOST_RELAYS].tolist(), np.split(ts[order], firsts[1:]), strict=False)


def _write(file: Path, known: Known) -> None:
    with contextlib.suppress(OSError):
        write_whole(file, msgspec.json.encode(known))
