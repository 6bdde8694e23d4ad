"""Has each lane search the keys of its retained messages for twins of its new ones (identity/twins.py).

A node keeps its lanes' keys in memory, and reads them from the sealed objects when it lacks them. Nothing waits long
for that: a lane that has not finished says so, goes on reading, and is asked again at the next review.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable, Sequence, Set
from functools import partial
from typing import NamedTuple

import msgspec

from shoal.identity.twins import Keys, TwinLink, links_for, twins_between
from shoal.records.table import Table
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import Call, Handlers, Messenger
from shoal.runtime.tasks import Once, in_thread_if_large, or_none, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.contents import unpack
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seals
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.settings import Window
from shoal.windows.store.objects import Objects

PATIENCE_S = 2.0
SEARCHED_SLOTS = 1024  # the newest that took any record, which is 42 hours by default
MOST_KEYS = memory_limit() // 64 // 16  # on one node
NEWEST_OBJECTS, NEWEST_SHARES = 32, 16  # these keep so many times the keys of an older one
MOST_FAR_RECORDS = 2_000_000  # of one lane, that a range may read beyond its horizon
_KEY_BYTES = 16


class _Found(msgspec.Struct, array_like=True):
    """A lane's twins, as the later slot, the earlier one and their number. Its largest object has so many `records`."""

    lane: int
    twins: list[tuple[int, int, int]]
    records: int


class FindTwins(Call[list[_Found]]):
    """For each lane that has finished, the twins of what its windows in these slots hold."""

    route: Route
    slots: list[int]
    must_seal: bool


class FoundLinks(NamedTuple):
    """It `is_whole` if every lane answered in time."""

    links: list[TwinLink]
    is_whole: bool


class _LaneKeys:
    def __init__(self) -> None:
        self.keys = dict[tuple[object, ...], Keys]()
        self.twins = dict[tuple[Hashable, ...], Counter[tuple[int, int]]]()  # by the objects that were asked about
        self.turn = asyncio.Lock()


def keys_in(stored: bytes, window_s: int) -> Keys:
    return Keys.of(Table.of_blob(unpack(stored).blob), window_s)


class TwinSearch:
    """`in_child` makes a large object's keys in another process, if this node has any."""

    def __init__(
        self, name: str, calendar: Calendar, network: Messenger, objects: Objects, seals: Seals, sealer: Sealer
    ) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._objects, self._seals, self._sealer = objects, seals, sealer
        self.handlers: Handlers = {FindTwins: self._find}
        self.in_child: Callable[[Callable[[], Keys]], Awaitable[Keys]] = asyncio.to_thread
        self._lanes, self._searches = dict[int, _LaneKeys](), Once[tuple[int, bool, tuple[int, ...]], _Found]()

    async def links(self, slots: Sequence[int], must_seal: bool = False) -> FoundLinks:
        """Those that the windows of these slots add. Unless it `must_seal` them, it passes over unsealed ones."""
        if not slots:
            return FoundLinks([], is_whole=True)
        settings = self._calendar.settings
        route = Route.from_node(self._name, self._calendar)
        found = await self._find(FindTwins(route, sorted(set(slots))[-SEARCHED_SLOTS:], must_seal))
        twins = Counter[tuple[int, int]]()
        for each in found:
            twins.update({(later, earlier): count for later, earlier, count in each.twins})
        most_slots = MOST_FAR_RECORDS // max([1, *(each.records for each in found)])
        return FoundLinks(
            links_for(twins, settings.window_s, most_slots), len({each.lane for each in found}) >= settings.lanes
        )

    async def _find(self, call: FindTwins) -> list[_Found]:
        def onward(route: Route) -> FindTwins:
            return FindTwins(route, call.slots, call.must_seal)

        rest = ask_the_rest(self._network, call.route, onward, self._calendar.page.away)
        own, others = await together([self._own(call), rest])
        return own + others

    async def _own(self, call: FindTwins) -> list[_Found]:
        """Each lane is searched by the first of its crew that is not away."""
        away, crews = self._calendar.page.away, self._calendar.placement().crews
        lanes = [lane for lane, crew in enumerate(crews) if min(crew, key=away.__contains__) == self._name]
        self._lanes = {lane: self._lanes.get(lane) or _LaneKeys() for lane in lanes}
        searches = [
            self._searches.start((lane, call.must_seal, tuple(call.slots)), partial(self._search, lane, own, call))
            for lane, own in self._lanes.items()
        ]
        done = (await asyncio.wait(searches, timeout=PATIENCE_S))[0] if searches else ()
        return [each.result() for each in done if not each.cancelled() and not each.exception()]

    async def _search(self, lane: int, own: _LaneKeys, call: FindTwins) -> _Found:
        page, asked = self._calendar.page, set(call.slots)
        sources = await self._sources(lane, page, call)
        new = [each for each in sources if each.slot in asked]
        share = MOST_KEYS // max(len(self._lanes), 1) // (len(sources) + NEWEST_OBJECTS * NEWEST_SHARES)
        async with own.turn:
            own.keys = {each.key: own.keys[each.key] for each in sources if each.key in own.keys}
            if (question := tuple(each.key for each in new)) not in own.twins and new:
                for age, source in enumerate(sources):
                    if (keys := own.keys.get(source.key) or await self._read(source)) is not None:
                        is_new = age < NEWEST_OBJECTS or source.slot in asked
                        own.keys[source.key] = keys.thinned(share * (NEWEST_SHARES if is_new else 1))
                fresh, retained = [own.keys[key] for key in question if key in own.keys], list(own.keys.values())
                least_slots = page.timing.horizon_s // page.settings.window_s
                work = partial(_twins, fresh, retained, least_slots)
                own.twins = {
                    question: await in_thread_if_large(_KEY_BYTES * sum(len(e.key) + 100 for e in retained), work)
                }
            twins = own.twins.get(question, Counter())
        return _Found(
            lane, [(*slots, count) for slots, count in twins.items()], max((e.records for e in new), default=0)
        )

    async def _sources(self, lane: int, page: Page, call: FindTwins) -> list[Source]:
        """Newest first. Before the cluster grew, the lane's names were in other lanes."""
        settings, last = page.settings, max(page.closed, *call.slots)
        slots, cut = list(page.opened_in(page.floor, last + 1))[-SEARCHED_SLOTS:], settings.lanes_in(last)
        if lane >= cut.number:
            return []
        windows = [
            Window(old, slot) for slot in reversed(slots) for old in cut.overlapping(lane, settings.lanes_in(slot))
        ]
        await self._seals.catch_up_on(windows)
        unsealed = (each for each in windows if each not in self._seals.known and each.slot in call.slots)
        await together(or_none(self._sealer.settled(each)) for each in unsealed if call.must_seal)
        seals = filter(None, map(self._seals.known.get, windows))
        return [source for seal in seals for source in sources_in(seal, range(page.floor, last + 1), settings)]

    async def _read(self, source: Source) -> Keys | None:
        if (stored := await or_none(source.fetch(self._objects))) is None:
            return None
        work = partial(keys_in, stored, self._calendar.settings.window_s)
        return await (in_thread_if_large(len(stored), work) if source.is_small else self.in_child(work))

    def forget_all_but(self, digests: Set[str]) -> None:
        """An erasure has rewritten the other objects."""
        for own in self._lanes.values():
            own.keys = {key: keys for key, keys in own.keys.items() if set(key[1:]) <= digests}


def _twins(fresh: list[Keys], retained: list[Keys], least_slots: int) -> Counter[tuple[int, int]]:
    return twins_between(Keys.joined(fresh), retained, least_slots) if fresh else Counter()
