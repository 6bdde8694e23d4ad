"""Finds the matches that are copies under another name of one person, or in the lane that the name had before.

A lane cannot tell, so each gives its new matches, and then its earlier ones under the keys of any lane's.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable, Container, Sequence
from functools import partial
from itertools import accumulate, takewhile
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from shoal.casework.survey import Survey
from shoal.casework.watches.lane_matches import LANE_PATIENCE_S, LaneMatcher, keys_and_start
from shoal.identity.arrivals import repeats_among
from shoal.identity.clocks import Clocks
from shoal.identity.nearby import Nearby
from shoal.identity.people import speakers
from shoal.native import blobs
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias, decode_message
from shoal.records.reported import PackedAliases
from shoal.refresh.alias_search import unless_unreadable
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.network import Call, Handlers
from shoal.runtime.tasks import PASSING, together
from shoal.windows.keeper import Keeper
from shoal.windows.settings import CREW_SIZE, Window

MOST_BYTES = 32 << 20  # that all lanes give for one slot. The texts with the fewest matches come first

_ByLane = list[tuple[int, list[bytes]]]


class GiveMatches(Call[_ByLane]):
    """Each lane's new matches of each text in the slot. With `keys`, it gives its earlier ones under those instead.

    The crew member whose `turn` it is answers for each of the `lanes`, or for every lane.
    """

    traffic = "casework"
    is_patient = True
    route: Route
    slot: int
    texts: list[str]
    keys: bytes = b""
    since: float = 0.0
    lanes: list[int] | None = None
    turn: int = 0


class MatchedRecord(NamedTuple):
    """Of the text with this place. One that is not `new` has been told already."""

    is_new: bool
    lane: int
    text: int
    record: bytes


class RenamedCopies:
    def __init__(
        self, keeper: Keeper, matcher: LaneMatcher, survey: Callable[[], Survey], clocks: Callable[[], Clocks]
    ) -> None:
        self.handlers: Handlers = {GiveMatches: self._give}
        self._keeper, self._calendar, self._matcher = keeper, keeper.calendar, matcher
        self._survey, self._clocks = survey, clocks

    async def among(
        self, slot: int, lanes: list[int] | None, texts: list[str], untold: Container[int] = ()
    ) -> list[MatchedRecord]:
        """Of these lanes' new matches, or of all. The other lanes' have been told, but for those of the `untold`.

        A lane or an alias that cannot be read leaves a second alert.
        """
        call = GiveMatches(Route.from_node(self._keeper.name, self._calendar), slot, texts)
        new = [each for each in await self._from_every_lane(call) if each[0] not in untold]
        if not any(own := [blob for _, each in new for blob in each]):
            return []
        keys, since = await self._matcher.run(partial(keys_and_start, own), nbytes := sum(map(len, own)))
        earlier = await self._from_every_lane(replace(call, keys=keys.tobytes(), since=since))
        nbytes += sum(len(blob) for _, each in earlier for blob in each)
        doubtful, names = await self._matcher.run(partial(_sharing_keys, new, earlier, lanes), nbytes)
        if not doubtful:
            return []
        await unless_unreadable((survey := self._survey()).including(names, with_messages=False))
        rules = self._calendar.settings.alias_life, self._clocks(), self._matcher.horizon_at(slot)
        work = partial(_copies, doubtful, PackedAliases(survey.aliases), *rules)
        return await self._matcher.run(work, sum(len(each.record) for each in doubtful))

    async def _from_every_lane(self, call: GiveMatches) -> _ByLane:
        given, every = dict(await self._give(call)), self._calendar.settings.lanes_in(call.slot).all
        for turn in range(1, CREW_SIZE):
            if lanes := [lane for lane in every if lane not in given]:
                given.update(await self._give(replace(call, lanes=lanes, turn=turn)))
        return list(given.items())

    async def _give(self, call: GiveMatches) -> _ByLane:
        away = self._calendar.page.away
        rest = ask_the_rest(self._keeper.network, call.route, lambda route: replace(call, route=route), away)
        mine, theirs = await together([self._give_own(call), rest])
        return mine + theirs

    async def _give_own(self, call: GiveMatches) -> _ByLane:
        await self._calendar.require(lambda page: page.closed >= call.slot, "the slot is not closed")
        crews, lanes = self._calendar.placement().crews, self._calendar.settings.lanes_in(call.slot).all
        given, keys = _ByLane(), np.frombuffer(call.keys, np.uint64)
        own = (lane for lane in call.lanes or lanes if self._keeper.name in crews[lane][call.turn : call.turn + 1])
        for window in (Window(lane, call.slot) for lane in own):
            with contextlib.suppress(*PASSING, TimeoutError):
                async with asyncio.timeout(LANE_PATIENCE_S):
                    if call.keys:
                        found = await self._matcher.earlier(window, call.texts, keys, call.since)
                    else:
                        found = await self._matcher.new(window, call.texts)
                given.append((window.lane, await asyncio.to_thread(_within, found, MOST_BYTES // len(lanes))))
        return given


def _within(found: list[bytes], room: int) -> list[bytes]:
    kept = list(found)
    for place in sorted(range(len(found)), key=lambda place: len(found[place])):
        if len(found[place]) > room:
            ends = takewhile(room.__ge__, accumulate(map(len, blobs.split(found[place]))))
            kept[place] = found[place][: max(ends, default=0)]
        room -= len(kept[place])
    return kept


def _sharing_keys(new: _ByLane, earlier: _ByLane, lanes: list[int] | None) -> tuple[list[MatchedRecord], set[str]]:
    """The matches that share their id and room with another, those that are not new first, and their names."""
    matches = sorted(
        MatchedRecord(given is new and (lanes is None or lane in lanes), lane, text, record)
        for given in (earlier, new)
        for lane, found in given
        for text, blob in enumerate(found)
        for record in blobs.split(blob)
    )
    messages = [decode_message(each.record) for each in matches]
    counts = Counter(keys := [(match.text, e.id, e.room) for match, e in zip(matches, messages, strict=True)])
    places = [place for place, key in enumerate(keys) if counts[key] > 1]
    return [matches[place] for place in places], {messages[place].user for place in places}


def _copies(
    matches: list[MatchedRecord], aliases: Sequence[Alias], life: Lifetime, clocks: Clocks, horizon_s: int
) -> list[MatchedRecord]:
    records, copies = sorted({each.record for each in matches}), list[MatchedRecord]()
    people = dict(zip(records, speakers(records, aliases, life, Nearby.always(clocks)), strict=True))
    for text in sorted({each.text for each in matches}):
        own = [each for each in matches if each.text == text]
        records, told = [each.record for each in own], sum(not each.is_new for each in own)
        copies += (own[at] for at in repeats_among(records, [people[e] for e in records], told, clocks, horizon_s))
    return copies
