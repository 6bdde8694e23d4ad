"""Has each lane search the keys of its older messages for twins of its new ones (identity/twins.py).

No call waits long for that. A lane that has not finished says so, goes on, and is asked again.
A search says what it lacked, so that the lead can repeat it (lead/twin_review.py).
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterable, Sequence, Set
from functools import partial
from itertools import takewhile
from typing import Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.arrays import Array
from shoal.identity.twins import Keys, Stray, TwinLink, borne_out, few_of, homes_of, links_for, twins_between
from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.twin_keys import KEY_BYTES, ObjectKeys, TwinKeys
from shoal.runtime.network import Call, Handlers, Messenger, RetryLater
from shoal.runtime.tasks import in_thread_if_large, or_none, paced, spawn, together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.sealer import Sealer
from shoal.windows.seal.seals import Seal, Seals
from shoal.windows.seal.sources import Source, sources_in
from shoal.windows.settings import Window
from shoal.windows.store.lost import without_lost
from shoal.windows.store.objects import Objects

T = TypeVar("T")

PATIENCE_S = 2.0
SEARCHED_SLOTS = 1024  # the newest that took any record, which is 42 hours by default. Only a deep search goes further
LONGEST_APART_S = 900  # twins further apart are linked under any horizon, since that may yet be shortened
MOST_FAR_RECORDS = 2_000_000  # of one lane, that a range reads at once beyond its horizon
LANES_STRAYS, STRAYS_OBJECTS = 64, 32  # the strays of so many of the newest objects are sought again
KEYS_AT_ONCE = 1 << 19
SEARCHES_KEPT = 8  # for each lane
UNWANTED_AFTER_S = 3 * PATIENCE_S  # whoever waits for a search keeps asking for it
_OBJECT_KEYS = 50  # as long to search as one more object is


class _Found(msgspec.Struct, array_like=True):
    """A lane's twins, as the later slot, the earlier one and their number.

    A search that is `gapped` has ended without the `unread` windows. `sizes` has the records in its twins' slots.
    """

    lane: int
    state: Literal["done", "gapped", "at work"]
    twins: list[tuple[int, int, int]] = []
    unused: int = 0  # it keeps the places of those after it
    strays: list[Stray] = []
    homes: list[tuple[Stray, int]] = []
    unread: list[Window] = []
    sizes: dict[int, int] = {}
    is_thorough: bool = True  # only the last release reads it


class FindTwins(Call[list[_Found]]):
    """For each lane, the twins of what its windows in these slots hold, or else the homes of these strays.

    A lane is searched by the first of its crew that is neither away nor `passed_over`, or at last by the node that
    asks. That one has seen the slot `closed`.
    """

    route: Route
    slots: list[int]
    must_seal: bool
    strays: list[Stray]
    passed_over: list[str]
    closed: int | None = None
    is_deep: bool = False


class FoundLinks(NamedTuple):
    """It `has_ended` if every lane has answered, and `is_thorough` if they left out only the `unread` windows."""

    links: list[TwinLink]
    has_ended: bool = True
    unread: frozenset[Window] = frozenset()
    is_thorough: bool = True

    def doubted_from(self, since: int, page: Page) -> int | None:
        """From when messages may have earlier twins that it lacks, if it was for the windows from that time on."""
        starts = (each.slot * page.settings.window_s + least_apart_s(page) for each in self.unread)
        return max(since, min(starts)) if self.unread else None


class _Listed(NamedTuple):
    seal: Seal
    runs: list[range]
    sources: list[Source]


def least_apart_s(page: Page) -> int:
    """Copies that are closer than this are within the horizon of every retained range."""
    settings = page.settings
    earlier = (each.horizon_s for each in settings.earlier_timings if settings.slot(each.until) > page.kept.oldest)
    return min(LONGEST_APART_S, settings.horizon_s, *earlier)


def needs_depth(page: Page) -> bool:
    """Whether only a deep search goes through all that is retained."""
    return len(_newest_slots(page, page.closed)) == SEARCHED_SLOTS


class TwinSearch:
    def __init__(
        self,
        name: str,
        calendar: Calendar,
        network: Messenger,
        keys: TwinKeys,
        seals: Seals,
        sealer: Sealer,
        objects: Objects,
    ) -> None:
        self._name, self._calendar, self._network = name, calendar, network
        self.keys, self._seals, self._sealer, self._objects = keys, seals, sealer, objects
        self.handlers: Handlers = {FindTwins: self._find}
        self._searches = dict[tuple[int, bool], dict[Hashable, asyncio.Task[_Found]]]()
        self._asked_at = dict[asyncio.Task[_Found], float]()  # of those that are under way
        self._listed = dict[int, dict[Window, _Listed]]()  # by lane, for the last call. Askers repeat theirs
        self._turns = defaultdict[int, asyncio.Lock](asyncio.Lock)

    async def links(
        self, slots: Sequence[int], must_seal: bool, may_wait: Callable[[], bool], is_deep: bool = False
    ) -> FoundLinks:
        """Those that the windows of these slots add. A reader `must_seal` them, and the lead passes over the others."""
        page, settings = self._calendar.page, self._calendar.settings
        if not slots or settings.single_use:
            return FoundLinks([])
        route = Route.from_node(self._name, self._calendar)
        call = FindTwins(route, sorted(set(slots)), must_seal, [], [], page.closed, is_deep)
        found, has_ended = await self._from_every_lane(call, may_wait)
        strays = few_of(stray for each in found for stray in each.strays)
        homes, are_all = await self._from_every_lane(replace(call, strays=strays), may_wait) if strays else ([], True)
        twins, sizes = borne_out(home for each in homes for home in each.homes), Counter[int]()
        for each in (answers := [*found, *homes]):
            twins.update({(later, earlier): count for later, earlier, count in each.twins})
            sizes |= Counter(each.sizes)

        def horizon_at(slot: int) -> int:
            return settings.at((slot + 1) * settings.window_s).horizon_s // settings.window_s

        is_shallow = not is_deep and needs_depth(page)
        return FoundLinks(
            links_for(twins, settings.window_s, sizes, MOST_FAR_RECORDS, horizon_at),
            has_ended and are_all,
            frozenset(window for each in answers for window in each.unread),
            not is_shallow,
        )

    async def is_lost(self, window: Window) -> bool:
        """Whether its holders all answer, and yet lack some of its messages. Waiting for it would not help."""
        if (seal := await or_none(self._seals.get(window))) is None:
            holders, sources = self._calendar.placement().crews[window.lane], None
        else:
            holders, sources = seal.holders, self._sources_in(seal, self._calendar.page.kept.runs)
        if any(name in self._calendar.page.away or self._network.is_down(name) for name in holders):
            return False
        try:
            await together(each.locate(self._objects) for each in sources or ())
        except RetryLater:
            return True
        return sources is None

    async def _from_every_lane(self, call: FindTwins, may_wait: Callable[[], bool]) -> tuple[list[_Found], bool]:
        """Also whether all have answered. It adds the nodes that give no answer to those that the call passes over."""
        ended, crews = dict[int, _Found](), self._calendar.placement().crews
        while True:
            answers = {each.lane: each for each in await self._find(call)}
            ended |= {lane: each for lane, each in answers.items() if each.state != "at work"}
            unanswered = (crew for lane, crew in enumerate(crews) if lane not in answers and lane not in ended)
            silent = {self._searcher(crew, call) for crew in unanswered}.difference(call.passed_over)
            if not (silent or answers.keys() - ended.keys()) or not may_wait():
                return list(ended.values()), len(ended) >= len(crews)
            call.passed_over += sorted(silent)

    def _searcher(self, crew: Sequence[str], call: FindTwins) -> str:
        willing = (name for name in crew if name not in call.passed_over)
        return min(willing, key=self._calendar.page.away.__contains__, default=call.route.names[call.route.root])

    async def _find(self, call: FindTwins) -> list[_Found]:
        def onward(route: Route) -> FindTwins:
            return replace(call, route=route)

        crews = self._calendar.placement().crews
        lanes = [lane for lane, crew in enumerate(crews) if self._searcher(crew, call) == self._name]
        rest = ask_the_rest(self._network, call.route, onward, {*self._calendar.page.away, *call.passed_over})
        answers = await together([rest, *(self._of_lane(lane, call) for lane in lanes)])
        return [each for some in answers for each in some]

    async def _of_lane(self, lane: int, call: FindTwins) -> list[_Found]:
        """None if the search has failed. One that has ended is kept, so that the next reader need not wait."""
        if (sought := await or_none(self._sources(lane, call))) is None:
            return []
        asked, searches, (sources, unlisted) = (
            set(call.slots),
            self._searches.setdefault((lane, call.is_deep), {}),
            sought,
        )
        new, page = [each for each in sources if each.slot in asked], self._calendar.page
        if (question := (least_apart_s(page), *unlisted, *(each.key for each in new), *call.strays)) not in searches:
            self._stop_unwanted()
            work = partial(_LaneSearch(self.keys, page, unlisted).run, lane, new, sources, call.strays)
            searches[question] = spawn(self._in_turn(work, lane) if call.must_seal else work())
            for older in [each for each in searches if searches[each].done()][:-SEARCHES_KEPT]:
                del searches[older]
        search = searches[question]
        if call.must_seal or not call.is_deep:  # the lead asks for a deep one again only after each refresh
            self._asked_at[search] = asyncio.get_running_loop().time()
        await asyncio.wait([search], timeout=PATIENCE_S)
        if not search.done():
            return [_Found(lane, "at work")]
        found = [] if search.cancelled() or search.exception() else [search.result()]
        if not found or found[0].state == "gapped":
            searches.pop(question, None)
        return found

    async def _in_turn(self, work: Callable[[], Awaitable[_Found]], lane: int) -> _Found:
        """Each query may ask another question, and a search has many keys in the node's own memory."""
        async with self._turns[lane]:
            return await work()

    def _stop_unwanted(self) -> None:
        """In a quick replay each lead asks for more slots than the last, and their searches would pile up."""
        long_ago = asyncio.get_running_loop().time() - UNWANTED_AFTER_S
        stopped = {search for search, at in self._asked_at.items() if at < long_ago and search.cancel()}
        self._asked_at = {search: at for search, at in self._asked_at.items() if at >= long_ago}
        for searches in self._searches.values() if stopped else ():
            for question in [each for each in searches if searches[each] in stopped]:
                del searches[question]

    async def _sources(self, lane: int, call: FindTwins) -> tuple[list[Source], list[Window]]:
        """Newest first, and the windows whose seals cannot be read. Before the cluster grew, names had other lanes."""
        closed = max(call.slots) if call.closed is None else call.closed
        await self._calendar.require(lambda page: page.closed >= closed, "this node's calendar is behind")
        page = self._calendar.page
        settings, cut = page.settings, page.settings.lanes_in(page.closed)
        if lane >= cut.number:
            return [], []
        await self.keys.forget_before(page.floor)
        older = page.opened_in(page.floor, page.closed + 1) if call.is_deep else _newest_slots(page, page.closed)
        *held, rest = page.kept.runs
        held = [run for run in held if any(_takes_from(run, page, slot) for slot in call.slots)]
        taking = (takewhile(partial(_takes_from, e, page), page.opened_in(e.start, page.closed + 1)) for e in held)
        slots = sorted(set(older).union(*taking, filter(page.may_have_kept, call.slots)), reverse=True)
        windows = [
            Window(old, slot) async for slot in paced(slots) for old in cut.overlapping(lane, settings.lanes_in(slot))
        ]
        await self._seals.catch_up_on(windows)
        asked = set(call.slots if call.must_seal else ())
        unsealed = (each for each in windows if each.slot in asked and not self._seals.is_sealed(each))
        await together(or_none(self._sealer.settled(each)) for each in unsealed)
        sealed = [each async for each in paced(windows) if self._seals.is_sealed(each)]
        seals = await self._seals.all_at_hand(sealed)
        unlisted = sorted(set(sealed).difference(seal.window for seal in seals))
        runs, before, listed = [*held, rest], self._listed.get(lane, {}), dict[Window, _Listed]()
        async for seal in paced(seals):
            known = before.get(seal.window)
            is_same = known and known.runs == runs and known.seal == seal
            listed[seal.window] = known if known and is_same else _Listed(seal, runs, self._sources_in(seal, runs))
        if not call.is_deep:
            self._listed[lane] = listed
        return [source for each in listed.values() for source in each.sources], unlisted

    def _sources_in(self, seal: Seal, runs: Iterable[range]) -> list[Source]:
        left, cuts = without_lost(seal), (range(run.start, min(run.stop, seal.slot + 1)) for run in runs)
        return list(dict.fromkeys(e for cut in cuts if cut for e in sources_in(left, cut, self._calendar.settings)))

    def forget_all_but(self, digests: Set[str]) -> None:
        """An erasure has rewritten the other objects."""
        self.keys.forget_all_but(digests)
        self._searches.clear()
        self._listed.clear()


def _takes_from(run: range, page: Page, slot: int) -> bool:
    """Whether that slot's windows may have messages of this run's."""
    return run.start <= slot and page.settings.oldest_in(slot) < run.stop


def _newest_slots(page: Page, last: int) -> list[int]:
    """Those that are searched. It looks back only as far as it must."""
    reach = SEARCHED_SLOTS
    while len(slots := list(page.opened_in(first := max(last + 1 - reach, page.floor), last + 1))) < SEARCHED_SLOTS:
        if first == page.floor:
            break
        reach *= 2
    return slots[-SEARCHED_SLOTS:]


class _LaneSearch:
    """It has only some of the lane's keys in memory at a time."""

    def __init__(self, keys: TwinKeys, page: Page, unread: Iterable[Window]) -> None:
        self._keys, self._least_slots = keys, max(least_apart_s(page) // page.settings.window_s, 1)
        self._unread = set(unread)

    async def run(self, lane: int, new: list[Source], sources: list[Source], strays: list[Stray]) -> _Found:
        if strays:
            far = self._far_from(np.array([each.slot for each in strays]), sources)
            homes = {home async for some in self._through(far, partial(homes_of, strays)) for home in some}
            return replace(self._found(lane, {min(e.slot, slot) for e, slot in homes}, sources), homes=list(homes))
        twins = Counter[tuple[int, int]]()
        async for fresh in self._batches(new):
            keys = await in_thread_if_large(_size(fresh), partial(Keys.joined, [each.keys for each in fresh]))
            async for found in self._through(self._far_from(keys.slot, sources), partial(twins_between, keys)):
                twins += found
        async for some in self._batches(dict.fromkeys((*new, *sources[:STRAYS_OBJECTS]))):
            strays = few_of([*strays, *(stray for each in some for stray in each.strays)], LANES_STRAYS)
        ended = self._found(lane, {earlier for _, earlier in twins}, sources)
        return replace(ended, twins=[(*slots, count) for slots, count in twins.items()], strays=strays)

    def _found(self, lane: int, linked: Set[int], sources: list[Source]) -> _Found:
        sizes = Counter[int]()
        for source in sources if linked else ():
            slots = range(source.first, source.last + 1)
            sizes.update({slot: source.records // len(slots) for slot in slots if slot in linked})
        unread = sorted(self._unread)
        return _Found(lane, "gapped" if unread else "done", unread=unread, sizes=sizes)

    def _far_from(self, slots: Array, sources: list[Source]) -> list[Source]:
        """Those that may hold twins of messages in these slots."""
        if not len(slots):
            return []
        before, after = int(slots.max()) - self._least_slots, int(slots.min()) + self._least_slots
        return [each for each in sources if each.first <= before or each.last >= after]

    async def _through(self, sources: list[Source], search: Callable[[list[Keys], int], T]) -> AsyncIterator[T]:
        async for some in self._batches(sources):
            yield await in_thread_if_large(_size(some), partial(search, [e.keys for e in some], self._least_slots))

    async def _batches(self, sources: Iterable[Source]) -> AsyncIterator[list[ObjectKeys]]:
        batch, keys = list[ObjectKeys](), 0
        for source in sources:
            if (indexed := await self._keys.of(source)) is None:
                self._unread.add(Window(source.lane, source.slot))
                continue
            batch.append(indexed)
            if (keys := keys + len(indexed.keys.key)) >= KEYS_AT_ONCE:
                yield batch
                batch, keys = [], 0
        if batch:
            yield batch


def _size(batch: list[ObjectKeys]) -> int:
    return KEY_BYTES * sum(len(each.keys.key) + _OBJECT_KEYS for each in batch)
