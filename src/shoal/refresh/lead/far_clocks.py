"""Finds relays whose clocks are wrong by a horizon or more, as when one writes local time with no zone.

No one range holds both such a relay's stamps and those of the others, so no analysis can outvote it unaided. The lead
therefore has a few lanes compare their new windows' stamps with all that they retain. What they find only says where
else a range should look for copies. The analysis then takes its own vote, and a central run can repeat that.
"""

import asyncio
import contextlib
import sys
from bisect import bisect_left
from collections.abc import Hashable, Iterable, Sequence
from functools import partial
from itertools import accumulate, groupby
from operator import attrgetter
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.arrays import Array
from shoal.identity.clocks import AGREE_S, Clocks, WrongClock
from shoal.identity.vote import mistimed
from shoal.records.record import Stamp
from shoal.records.stamps import TEXT_BITS
from shoal.refresh.archive.entries import FarClock
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import first_answer, or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.placement import Placement
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

WATCHED_LANES = 12  # at Lanternet's load, each has a stamp from most relays in each slot
STAMPS_KEPT = 256  # of each object: those with the lowest hashes, so that different objects keep the same messages
MOST_ERRORS = 40  # more than the world has zones. Each may have a range read as many messages again
ROOM_BYTES = 32 << 10  # in the head, for some 400 relays with those errors
READING_S = 2.0  # a node that has just started reads this long in each review, the newest windows first
PATIENCE_S = 2 * READING_S
_TEXT_BITS = np.uint64(TEXT_BITS)


class CompareClocks(Call[list[FarClock]]):
    """Asks for the far clocks that the lane's windows in these slots show."""

    lane: int
    slots: list[int]


class _Sample(NamedTuple):
    message: Array
    relay: Array
    ts: Array

    @classmethod
    def of(cls, stored: bytes) -> "_Sample":
        stamps = sorted(unpack(stored).stamps)[:STAMPS_KEPT]
        return cls(
            np.array([each.message for each in stamps], np.uint64),
            np.array([sys.intern(each.relay) for each in stamps], object),
            np.array([each.ts for each in stamps], np.float64),
        )


def combined(clocks: Iterable[FarClock]) -> tuple[FarClock, ...]:
    """One for each relay and error: those seen twice first, and then the most recent, but each error before repeats."""
    kept = list[FarClock]()
    for each in sorted(clocks):
        if kept and kept[-1].relay == each.relay and each.error - kept[-1].error <= 2 * AGREE_S:
            first, last = min(kept[-1].first, each.first), max(kept[-1].last, each.last)
            altered = kept[-1].altered and each.altered and kept[-1].altered + each.altered
            kept[-1] = replace(kept[-1], first=first, last=last, altered=altered)
        else:
            kept.append(each)
    kept.sort(key=lambda each: (not each.is_repeated, -each.seen_at))
    # Where to look follows from the error alone, so many relays in one wrong zone must not crowd out another zone.
    first_with = {each.error: each for each in reversed(kept)}
    errors = list(dict.fromkeys(each.error for each in kept))[:MOST_ERRORS]
    kept = [each for each in kept if each.error in errors]
    kept.sort(key=lambda each: each != first_with[each.error])
    return tuple(kept[: bisect_left(list(accumulate(map(_size, kept))), ROOM_BYTES) + 1])


def _size(clock: FarClock) -> int:
    return len(msgspec.json.encode(clock))


def are_capped(clocks: Sequence[FarClock]) -> bool:
    """Whether others may have found no room."""
    return sum(map(_size, clocks)) >= ROOM_BYTES or len({each.error for each in clocks}) == MOST_ERRORS


def suspects(clocks: Sequence[FarClock]) -> Clocks:
    """Those that two messages have shown, which may lie too far apart for any range to hold both."""
    return tuple(WrongClock(each.relay, each.error, each.error) for each in clocks if each.is_repeated)


def _voted(new: Sequence[_Sample], retained: Sequence[_Sample], least_error_s: int) -> list[FarClock]:
    message, relay, ts = map(np.concatenate, zip(*retained, strict=True))
    rows = np.isin(message >> _TEXT_BITS, np.concatenate([each.message for each in new]) >> _TEXT_BITS)
    stamps = sorted(map(Stamp, message[rows].tolist(), relay[rows].tolist(), ts[rows].tolist()))
    same = (each for _, some in groupby(stamps, attrgetter("message")) for each in mistimed(some))
    far = [FarClock(relay, error, int(at), int(at)) for relay, error, at in same if abs(error) >= least_error_s]
    # Another text under the same id may be an edit, so it tells only on a relay that has been in time with nobody.
    altered = (each for _, some in groupby(stamps, lambda each: each.message >> TEXT_BITS) for each in mistimed(some))
    if doubtful := [each for each in altered if abs(each[1]) >= least_error_s]:
        right = _ever_in_time(_Sample(message, relay, ts))
        far += (FarClock(relay, error, int(at), int(at), 1) for relay, error, at in doubtful if relay not in right)
    return list(combined(far))


def _ever_in_time(sample: _Sample) -> set[str]:
    """The relays that gave some text the time that another did. A day's stamps are too many for a loop in Python."""
    order = np.lexsort((sample.ts, sample.message))
    message, relay, ts = (column[order] for column in sample)
    agree = (message[1:] == message[:-1]) & (relay[1:] != relay[:-1]) & (np.diff(ts) <= AGREE_S)
    return {*relay[1:][agree], *relay[:-1][agree]}


async def shown_by(seals: Sequence[Seal], page: Page, layout: Placement, network: Messenger) -> tuple[FarClock, ...]:
    """A lane whose crew does not answer is passed over, since the others show the same."""
    settings = page.settings
    horizon = page.timing.horizon_s // settings.window_s
    far_late = {seal.lane for seal in seals if seal.late and seal.late_runs[0].start <= seal.slot - horizon}
    # A small relay's users may be in only a few lanes.
    lanes = sorted({seal.lane for seal in seals if seal.records}, key=lambda lane: (lane not in far_late, lane))

    async def ask(lane: int) -> list[FarClock] | None:
        slots = [seal.slot for seal in seals if seal.lane == lane and seal.records]
        crew = sorted(layout.crews[lane], key=network.is_down)
        calls = (partial(network.call, name, CompareClocks(lane, slots)) for name in crew)
        with contextlib.suppress(TimeoutError):
            return await or_none(asyncio.wait_for(first_answer(calls, PATIENCE_S), 2 * PATIENCE_S))
        return None

    shown = combined(each for found in await together(map(ask, lanes[:WATCHED_LANES])) for each in found or ())
    return tuple(each for each in shown if each.altered != 1)  # edits each have a delay of their own


class ClockWatch:
    """Answers for this node's lanes, and remembers a sample of each object's stamps."""

    def __init__(self, calendar: Calendar, objects: Objects, seals: Seals) -> None:
        self._calendar, self._objects, self._seals = calendar, objects, seals
        self.handlers: Handlers = {CompareClocks: self._compare}
        self._samples = dict[int, dict[Hashable, _Sample]]()
        self._unfinished = dict[int, set[int]]()  # each lane's slots that were compared with only part of its past

    async def _compare(self, call: CompareClocks) -> list[FarClock]:
        lane, page = call.lane, self._calendar.page
        retained = range(page.floor, max(page.closed, *call.slots) + 1)
        slots = page.settings.slots_with(lane, page.opened_in(retained.start, retained.stop))
        await self._seals.catch_up(lane, slots)
        seals = [seal for slot in reversed(slots) if (seal := self._seals.known.get(Window(lane, slot)))]
        sources = [source for seal in seals for source in sources_in(seal, retained, page.settings)]
        asked = self._unfinished.get(lane, set()).intersection(slots).union(call.slots)
        new = [source for source in sources if source.slot in asked]
        known = self._samples.get(lane, {})
        samples = self._samples[lane] = {source.key: known[source.key] for source in sources if source.key in known}
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._read([*new, *sources], samples), READING_S)
        self._unfinished[lane] = set() if all(source.key in samples for source in sources) else asked
        if not (fresh := [samples[source.key] for source in new if source.key in samples]):
            return []
        return await asyncio.to_thread(_voted, fresh, list(samples.values()), page.timing.horizon_s)

    async def _read(self, sources: list[Source], samples: dict[Hashable, _Sample]) -> None:
        for source in sources:
            if source.key not in samples and (stored := await or_none(source.fetch(self._objects))):
                samples[source.key] = await asyncio.to_thread(_Sample.of, stored)
