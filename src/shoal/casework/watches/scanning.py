"""Each lane looks for the watched texts in its own sealed windows. Only counts travel, and a few messages if asked."""

import asyncio
import contextlib
from functools import partial

import msgspec
from msgspec.structs import replace

from shoal.casework.watches.lane_matches import LANE_PATIENCE_S, LaneMatcher
from shoal.casework.watches.watch import WatchedMessage
from shoal.native import blobs
from shoal.records.record import decode_message
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.work.precedence import LONGEST_WAIT_S
from shoal.runtime.network import Call, Handlers
from shoal.runtime.tasks import PASSING, first_answer
from shoal.windows.keeper import Keeper
from shoal.windows.settings import CREW_SIZE, Window

GIVE_WAY_S, CREW_PATIENCE_S = 0.25, 5.0


class LaneMatches(msgspec.Struct, array_like=True):
    """How many messages of a window match, with the first few as `messages` and as their saved `records`."""

    count: int
    messages: list[WatchedMessage]
    records: list[bytes]


class CountAsRead(Call[list[tuple[int, dict[int, int]]]]):
    """Each of these lanes that could be searched, with its counts by the text's place. Null stands for every lane.

    The crew member whose `turn` it is answers for each lane, and after all of them the asker does.
    """

    traffic = "casework"
    is_patient = True
    route: Route
    slot: int
    lanes: list[int] | None
    texts: list[str]
    turn: int = 0


class ReadAsRead(Call[LaneMatches]):
    traffic = "casework"
    lane: int
    slot: int
    text: str
    most: int


class CountEveryReading(CountAsRead):
    """The previous release reads a link in only one way. It does not know this name, so its lanes go to other nodes."""


class ReadEveryReading(ReadAsRead):
    """As `CountEveryReading`."""


class WindowScanner:
    def __init__(self, keeper: Keeper, matcher: LaneMatcher) -> None:
        self.handlers: Handlers = {
            **dict.fromkeys((CountAsRead, CountEveryReading), self._count),
            **dict.fromkeys((ReadAsRead, ReadEveryReading), self._read),
        }
        self._keeper, self._calendar, self._matcher = keeper, keeper.calendar, matcher

    async def count(self, slot: int, lanes: list[int] | None, texts: list[str]) -> dict[int, dict[int, int]]:
        call = CountEveryReading(Route.from_node(self._keeper.name, self._calendar), slot, lanes, texts)
        counts, every = dict(await self._count(call)), lanes or self._calendar.settings.lanes_in(slot).all
        for turn in range(1, CREW_SIZE + 1) if self._calendar.page.is_upgrading else ():
            if left := [lane for lane in every if lane not in counts]:
                counts.update(await self._count(replace(call, lanes=left, turn=turn)))
        return counts

    async def read(self, lane: int, slot: int, text: str, most: int) -> LaneMatches:
        network, call = self._keeper.network, ReadEveryReading(lane, slot, text, most)
        crew = sorted(self._calendar.placement().crews[lane], key=network.is_down)
        asked = dict.fromkeys(crew + [self._keeper.name] * self._calendar.page.is_upgrading)
        return await first_answer((partial(network.call, name, call) for name in asked), CREW_PATIENCE_S)

    async def _count(self, call: CountAsRead) -> list[tuple[int, dict[int, int]]]:
        def onward(route: Route) -> CountAsRead:
            return replace(call, route=route)

        rest = ask_the_rest(self._keeper.network, call.route, onward, self._calendar.page.away)
        mine, theirs = await asyncio.gather(self._count_own(call), rest)
        return mine + theirs

    async def _count_own(self, call: CountAsRead) -> list[tuple[int, dict[int, int]]]:
        """In the lanes in which it is this node's turn."""
        counted = list[tuple[int, dict[int, int]]]()
        await self._calendar.require(lambda page: page.closed >= call.slot, "the slot is not closed")
        crews, turn = self._calendar.placement().crews, call.turn
        for lane in call.lanes or self._calendar.settings.lanes_in(call.slot).all:
            if self._keeper.name in [*crews[lane], call.route.names[call.route.root]][turn : turn + 1]:
                with contextlib.suppress(*PASSING, TimeoutError):
                    await self._give_way()
                    found = await asyncio.wait_for(
                        self._matcher.new(Window(lane, call.slot), call.texts), LANE_PATIENCE_S
                    )
                    counted.append((lane, {place: blobs.count([it]) for place, it in enumerate(found) if it}))
        return counted

    async def _give_way(self) -> None:
        for _ in range(int(LONGEST_WAIT_S / GIVE_WAY_S)):
            if not self._keeper.load.is_refreshing:
                return
            await asyncio.sleep(GIVE_WAY_S)

    async def _read(self, call: ReadAsRead) -> LaneMatches:
        (found,) = await self._matcher.new(Window(call.lane, call.slot), [call.text])
        records = await asyncio.to_thread(blobs.split, found)
        return LaneMatches(len(records), list(map(watched, records[: call.most])), records[: call.most])


def watched(record: bytes, person: str = "") -> WatchedMessage:
    it = decode_message(record)
    name = it.user if person and person != it.user else ""
    return WatchedMessage(person or it.user, it.nick or None, it.id, it.ts, it.room, it.text, name)
