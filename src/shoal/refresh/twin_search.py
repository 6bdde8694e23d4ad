"""Has each lane search the keys of its retained messages for twins of its new ones (identity/twins.py).

A node keeps its lanes' keys in memory, and reads them from the sealed objects when it lacks them. Nothing waits long
for that: a lane that has not finished says so, goes on reading, and is asked again at the next review.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Hashable, Sequence, Set
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from shoal.identity.twins import Keys, Stray, TwinLink, borne_out, few_of, homes_of, keys_of, links_for, twins_between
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

T = TypeVar("T")

PATIENCE_S = 2.0
SEARCHED_SLOTS = 1024  # the newest that took any record, which is 42 hours by default
_KEY_BYTES = 20
MOST_KEYS = memory_limit() // 64 // _KEY_BYTES  # on one node
NEWEST_OBJECTS, NEWEST_SHARES = 32, 16  # these keep so many times the keys of an older one
MOST_FAR_RECORDS = 2_000_000  # of one lane, that a range may read beyond its horizon
LANES_STRAYS = 64
_OBJECT_KEYS = 50  # as long to search as one more object is

_Indexed = tuple[Keys, list[Stray]]


class _Found(msgspec.Struct, array_like=True):
    """A lane's twins, as the later slot, the earlier one and their number. Its largest object has so many `records`."""

    lane: int
    twins: list[tuple[int, int, int]]
    records: int
    strays: list[Stray]
    homes: list[tuple[Stray, int]]


class FindTwins(Call[list[_Found]]):
    """For each lane that has finished, the twins of what its windows in these slots hold, and the strays' homes."""

    route: Route
    slots: list[int]
    must_seal: bool
    strays: list[Stray]


class FoundLinks(NamedTuple):
    """It `is_whole` if every lane answered in time."""

    links: list[TwinLink]
    is_whole: bool


class _LaneKeys:
    def __init__(self) -> None:
        self.keys = dict[tuple[object, ...], Keys]()
        self.strays = dict[tuple[object, ...], list[Stray]]()
        self.twins = dict[tuple[Hashable, ...], Counter[tuple[int, int]]]()  # by the objects that were asked about
        self.turn = asyncio.Lock()

    def keep(self, sources: Set[tuple[object, ...]]) -> None:
        self.keys = {source: keys for source, keys in self.keys.items() if source in sources}
        self.strays = {source: strays for source, strays in self.strays.items() if source in sources}

    async def searched(self, search: Callable[[list[Keys], int], T], least_slots: int) -> T:
        retained = list(self.keys.values())
        nbytes = _KEY_BYTES * sum(len(each.key) + _OBJECT_KEYS for each in retained)
        return await in_thread_if_large(nbytes, partial(search, retained, least_slots))


def keys_in(stored: bytes, window_s: int) -> _Indexed:
    return keys_of(Table.of_blob(unpack(stored).blob), window_s)


class TwinSearch:
    """`in_child` makes a large object's keys in another process, if this node has any."""

    def __init__(
        self, name: str, calendar: Calendar, network: Messenger, objects: Objects, seals: Seals, sealer: Sealer
    ) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self._objects, self._seals, self._sealer = objects, seals, sealer
        self.handlers: Handlers = {FindTwins: self._find}
        self.in_child: Callable[[Callable[[], _Indexed]], Awaitable[_Indexed]] = asyncio.to_thread
        self._lanes, self._searches = dict[int, _LaneKeys](), Once[Hashable, _Found]()

    async def links(self, slots: Sequence[int], must_seal: bool = False) -> FoundLinks:
        """Those that the windows of these slots add.

        A reader `must_seal` them, and is in a hurry. The lead passes over unsealed ones, and also asks after strays.
        """
        if not slots or self._calendar.settings.single_use:
            return FoundLinks([], is_whole=True)
        settings = self._calendar.settings
        route = Route.from_node(self._name, self._calendar)
        found = await self._find(call := FindTwins(route, sorted(set(slots))[-SEARCHED_SLOTS:], must_seal, []))
        strays = [] if must_seal else few_of(stray for each in found for stray in each.strays)
        homes = await self._find(replace(call, strays=strays)) if strays else []
        twins = borne_out(home for each in homes for home in each.homes)
        for each in found:
            twins.update({(later, earlier): count for later, earlier, count in each.twins})
        most_slots = MOST_FAR_RECORDS // max([1, *(each.records for each in found)])
        return FoundLinks(
            links_for(twins, settings.window_s, most_slots), len({each.lane for each in found}) >= settings.lanes
        )

    async def _find(self, call: FindTwins) -> list[_Found]:
        def onward(route: Route) -> FindTwins:
            return replace(call, route=route)

        rest = ask_the_rest(self._network, call.route, onward, self._calendar.page.away)
        own, others = await together([self._own(call), rest])
        return own + others

    async def _own(self, call: FindTwins) -> list[_Found]:
        """Each lane is searched by the first of its crew that is not away."""
        away, crews = self._calendar.page.away, self._calendar.placement().crews
        lanes = [lane for lane, crew in enumerate(crews) if min(crew, key=away.__contains__) == self._name]
        self._lanes = {lane: self._lanes.get(lane) or _LaneKeys() for lane in lanes}
        searches = [
            self._searches.start(
                (lane, call.must_seal, *call.slots, *call.strays), partial(self._search, lane, own, call)
            )
            for lane, own in self._lanes.items()
        ]
        done = (await asyncio.wait(searches, timeout=PATIENCE_S))[0] if searches else ()
        return [each.result() for each in done if not each.cancelled() and not each.exception()]

    async def _search(self, lane: int, own: _LaneKeys, call: FindTwins) -> _Found:
        page, asked = self._calendar.page, set(call.slots)
        sources, least_slots = await self._sources(lane, page, call), page.timing.horizon_s // page.settings.window_s
        new = [each for each in sources if each.slot in asked]
        async with own.turn:
            if (question := tuple(each.key for each in new)) not in own.twins:
                await self._update(own, sources, asked)
                fresh = [own.keys[key] for key in question if key in own.keys]
                own.twins = {question: await own.searched(partial(_twins, fresh), least_slots)}
            twins = [(*slots, count) for slots, count in own.twins[question].items()]
            homes = await own.searched(partial(homes_of, call.strays), least_slots) if call.strays else set()
        strays = few_of(stray for each in (*new, *sources[:NEWEST_OBJECTS]) for stray in own.strays.get(each.key, ()))
        return _Found(lane, twins, max((each.records for each in new), default=0), strays[:LANES_STRAYS], list(homes))

    async def _update(self, own: _LaneKeys, sources: list[Source], asked: set[int]) -> None:
        own.keep({each.key for each in sources})
        share = MOST_KEYS // max(len(self._lanes), 1) // (len(sources) + NEWEST_OBJECTS * NEWEST_SHARES)
        for age, source in enumerate(sources):
            if source.key not in own.keys and (indexed := await self._read(source)):
                own.keys[source.key], own.strays[source.key] = indexed
            if source.key in own.keys:
                is_new = age < NEWEST_OBJECTS or source.slot in asked
                own.keys[source.key] = own.keys[source.key].thinned(share * (NEWEST_SHARES if is_new else 1))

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
        unsealed = (each for each in windows if not self._seals.is_sealed(each) and each.slot in call.slots)
        await together(or_none(self._sealer.settled(each)) for each in unsealed if call.must_seal)
        seals = await self._seals.all_at_hand(windows)
        return [source for seal in seals for source in sources_in(seal, range(page.floor, last + 1), settings)]

    async def _read(self, source: Source) -> _Indexed | None:
        if (stored := await or_none(source.fetch(self._objects))) is None:
            return None
        work = partial(keys_in, stored, self._calendar.settings.window_s)
        return await (in_thread_if_large(len(stored), work) if source.is_small else self.in_child(work))

    def forget_all_but(self, digests: Set[str]) -> None:
        """An erasure has rewritten the other objects."""
        for own in self._lanes.values():
            own.keep({source for source in own.keys if set(source[1:]) <= digests})


def _twins(fresh: list[Keys], retained: list[Keys], least_slots: int) -> Counter[tuple[int, int]]:
    return twins_between(Keys.joined(fresh), retained, least_slots) if fresh else Counter()
