"""Passes a search along the grid to one node of each lane's crew, and adds their answers up on the way back."""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.refresh.everyone import Route, ask_the_rest
from shoal.refresh.service import Refresher
from shoal.refresh.work.cores import own_cores
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.children import open_file_limit
from shoal.runtime.errors import described
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import Call, Handlers, RetryLater
from shoal.runtime.tasks import PASSING, few_at_a_time, together
from shoal.search.clocks import Span, Unmeasured
from shoal.search.coverage import Covered, LaneWindows, RunSum
from shoal.search.disputes import RecordTimes
from shoal.search.lane_search import KeysAt, LaneSearch, SearchPlan
from shoal.search.shared_keys import has_aliased, share_of, shared_among
from shoal.search.steps import SearchSteps, StepFailed
from shoal.search.tally import MatchTally
from shoal.windows.keeper import Keeper
from shoal.windows.segments.terms import Numbers
from shoal.windows.settings import Window

T = TypeVar("T")

MOST_HITS = memory_limit() // 160  # of all a node's searches. Each takes 24 bytes, and more for a moment
LANES_AT_ONCE = max(min(memory_limit() >> 28, open_file_limit() // 64), 2)  # each holds objects, records and files
MOST_BUSIEST = 2_000  # people and rooms in one answer
SHARE_KEYS = 1 << 20
MOST_SOUGHT = 1 << 18  # keys that every lane is sent, which take 2 MB. Four times as many make a share
MOST_TIMES_BYTES, MOST_ALIASED_BYTES = memory_limit() // 64, 8 << 20  # that a node keeps, and that every lane is sent
KEPT_FOR_S = 600.0  # if the node that asked never says that it has finished

log = logging.getLogger(__name__)


class LanesSearched(msgspec.Struct, array_like=True):
    """So many keys match in each of the lanes that were searched, unless one `has_too_many`.

    A search for words lists those keys as `matches`, if they `are_few`. Some lane `may_share` a person with another.
    `trouble` says why a node could not search a lane, if that was its own fault.
    """

    keys: dict[int, int]
    tally: MatchTally
    covered: Covered
    unmeasured: Unmeasured
    has_aliased: bool = False
    has_too_many: bool = False
    may_share: bool = False
    matches: list[KeysAt] = []
    trouble: str = ""

    @property
    def are_few(self) -> bool:
        return sum(self.keys.values()) <= MOST_SOUGHT

    @classmethod
    def merged(cls, parts: Sequence["LanesSearched"], plan: SearchPlan) -> "LanesSearched":
        whole = cls(
            {lane: count for part in parts for lane, count in part.keys.items()},
            MatchTally.merged([part.tally for part in parts], plan.asked.pages).capped(MOST_BUSIEST),
            Covered.merged([part.covered for part in parts], len(plan.runs)),
            Unmeasured.merged([part.unmeasured for part in parts]),
            any(part.has_aliased for part in parts),
            any(part.has_too_many for part in parts),
            any(part.may_share for part in parts),
            trouble=max((part.trouble for part in parts), default=""),
        )
        whole.matches = KeysAt.merged(each for part in parts for each in part.matches) if whole.are_few else []
        return whole


class SearchLanes(Call[list[LanesSearched]]):
    """Each node searches its `lanes`, and keeps what it has found for the calls below."""

    traffic, is_patient = "casework", True
    route: Route
    plan: SearchPlan
    lanes: dict[str, list[int]]


class SearchTexts(SearchLanes):
    """The same for a plan with phrases, which only a node that reads texts as the asker does can look for.

    Release 0.5.0 does not know this call, and gets no lanes for phrases in the other. So either way a lane goes to a
    node of the asker's release, which is the asker itself if the crew has none.
    """


class FindCopies(Call[list[tuple[int, tuple[bytes, list[Window]]]]]):
    """Each lane gives the named keys of all its records under the keys of these matches, and its missing windows."""

    traffic, is_patient = "casework", True
    route: Route
    search: int
    matches: list[KeysAt]


class GiveMatchKeys(Call[list[tuple[int, list[KeysAt]]]]):
    """One share of them, if they were too many to come with the lanes' answers."""

    traffic, is_patient = "casework", True
    route: Route
    search: int
    share: int
    shares: int


class GiveAliasedTimes(Call[list[tuple[int, bytes | None]]]):
    """See disputes.py. A lane gives None if it has a dispute in these spans, or cannot tell within so many bytes."""

    traffic, is_patient = "casework", True
    route: Route
    search: int
    spans: list[Span]
    most_bytes: int


class FindDisputes(Call[list[tuple[int, bool]]]):
    traffic, is_patient = "casework", True
    route: Route
    search: int
    aliased: bytes


class GiveNamedKeys(Call[list[tuple[int, bytes]]]):
    traffic, is_patient = "casework", True
    route: Route
    search: int
    share: int
    shares: int


class FindSharedKeys(Call[bytes]):
    """The node gathers one share of these lanes' keys, and compares them."""

    traffic, is_patient = "casework", True
    gathering: GiveNamedKeys
    lanes: list[int]


class GiveSharedRecords(Call[list[tuple[int, tuple[bytes, MatchTally]]]]):
    traffic, is_patient = "casework", True
    route: Route
    search: int
    keys: bytes


class EndSearch(Call[list[None]]):
    traffic = "casework"
    route: Route
    search: int


@dataclass(eq=False)
class _UnderWay:
    search: LaneSearch
    hits: int = 0
    named: Numbers | None = None  # once it has ended well


class Searchers:
    def __init__(self, keeper: Keeper, refresher: Refresher) -> None:
        self._keeper, self._refresher, self._calendar = keeper, refresher, keeper.calendar
        self._kept = dict[int, dict[int, _UnderWay]]()
        self._sums, self._times = dict[int, dict[str, RunSum]](), dict[int, dict[str, RecordTimes]]()
        self._cores = own_cores(keeper.name, keeper.calendar.urls)
        self._room, self._at_work = asyncio.Semaphore(self._cores), asyncio.Semaphore(LANES_AT_ONCE)
        self._finishing = asyncio.Semaphore(LANES_AT_ONCE // 2)  # so that no search's last steps queue behind new ones
        self.handlers: Handlers = {
            SearchLanes: self._search_lanes,
            SearchTexts: self._search_lanes,
            FindCopies: self._find_copies,
            GiveMatchKeys: self._give_matches,
            GiveAliasedTimes: self._give_times,
            FindDisputes: self._find_disputes,
            GiveNamedKeys: self._give_keys,
            FindSharedKeys: self._find_shared,
            GiveSharedRecords: self._give_records,
            EndSearch: self._end,
        }

    def steps(self) -> SearchSteps:
        return SearchSteps(self._keeper, self._refresher.pool, self._room, self._cores)

    def forget(self) -> None:
        """For an erasure, since a search under way holds names and texts."""
        self._kept.clear()
        self._times.clear()

    async def search(self, plan: SearchPlan) -> LanesSearched:
        """A lane that one of its crew fails at goes to the next. If none can read it, its windows are missing."""
        page, me, parts = self._calendar.page, self._keeper.name, list[LanesSearched]()
        untried = {
            lane: list(dict.fromkeys([*filter(self._is_up, page.best_first(crew)), me]))
            for lane, crew in enumerate(self._calendar.placement().crews)
        }
        call = SearchTexts if plan.sought.phrases else SearchLanes
        while any(untried.values()):
            lanes = dict[str, list[int]]()
            for lane, names in untried.items():
                if names:
                    lanes.setdefault(names.pop(0), []).append(lane)
            parts += await self._search_lanes(call(self._route(me), plan, lanes))
            untried = {lane: names for lane, names in untried.items() if lane not in parts[-1].keys}
        whole = await asyncio.to_thread(LanesSearched.merged, parts, plan) if parts[1:] else parts[0]
        if whole.has_too_many:
            raise TooLarge("too many messages match for a node's memory; add a term, or ask for a shorter range")
        if untried and whole.trouble:
            raise RetryLater(whole.trouble)
        slots = page.settings.slots(plan.scope.start, plan.scope.read_through)
        whole.covered.missing += (Window(lane, at) for lane in untried for at in page.settings.slots_with(lane, slots))
        return whole

    async def shared_keys(self, plan: SearchPlan, found: LanesSearched) -> Numbers:
        """In order, and once for each of their names. Many keys are compared a share at a time, by many nodes.

        Windows that only now turn out to be missing are added to what was `found`.
        """
        route, unsure = self._route(self._keeper.name), np.array(found.tally.unsure, np.uint64)
        nodes, shares = [route.names[seat] for seat in route.seats], -(-sum(found.keys.values()) // SHARE_KEYS)

        async def compare(share: int) -> bytes:
            gathering = GiveNamedKeys(self._route(node := nodes[share % len(nodes)]), plan.id, share, shares)
            return await self._keeper.network.call(node, FindSharedKeys(gathering, _with_matches(found)))

        async def look_up(matches: list[KeysAt]) -> bytes:
            copies = _of_each(found.keys, await self._find_copies(FindCopies(route, plan.id, matches)))
            found.covered.missing = list(set(found.covered.missing).union(*(missing for _, missing in copies)))
            return await asyncio.to_thread(shared_among, [named for named, _ in copies])

        if found.may_share:
            shared = [await look_up(some) async for some in self._matches(plan, found, route) if some]
        else:
            shared = await few_at_a_time(compare, range(shares * found.has_aliased), len(nodes))
        return np.sort(np.append(np.frombuffer(b"".join(shared), np.uint64), unsure))

    async def _matches(self, plan: SearchPlan, found: LanesSearched, route: Route) -> AsyncIterator[list[KeysAt]]:
        if found.are_few:
            yield found.matches
            return
        for share in range(shares := -(-sum(found.keys.values()) // (4 * MOST_SOUGHT))):
            given = _of_each(found.keys, await self._give_matches(GiveMatchKeys(route, plan.id, share, shares)))
            yield KeysAt.merged(each for some in given for each in some if each.keys)

    async def may_be_disputed(self, plan: SearchPlan, found: LanesSearched, spans: list[Span]) -> bool:
        """Whether any message of these spans may have two times. A node of release 0.5.0 cannot tell."""
        route, lanes = self._route(self._keeper.name), found.keys
        given = dict(await self._give_times(GiveAliasedTimes(route, plan.id, spans, MOST_ALIASED_BYTES // len(lanes))))
        if any(given.get(lane) is None for lane in lanes):
            return True
        if not (aliased := b"".join(filter(None, given.values()))):
            return False
        disputes = dict(await self._find_disputes(FindDisputes(route, plan.id, aliased)))
        return any(disputes.get(lane, True) for lane in lanes)

    async def records_under(
        self, plan: SearchPlan, found: LanesSearched, keys: Numbers
    ) -> list[tuple[bytes, MatchTally]]:
        """Each lane's, with what it had counted them as."""
        call = GiveSharedRecords(self._route(self._keeper.name), plan.id, keys.tobytes())
        return _of_each(found.keys, await self._give_records(call))

    async def end(self, plan: SearchPlan) -> None:
        await self._end(EndSearch(self._route(self._keeper.name), plan.id))

    def _is_up(self, name: str) -> bool:
        return name not in self._calendar.page.away and not self._keeper.network.is_down(name)

    def _route(self, root: str) -> Route:
        route = Route.from_node(root, self._calendar)
        if route.asked != root:
            raise RetryLater(f"{root} has no seat in the cluster")
        return replace(
            route, seats=[seat for seat in route.seats if seat == route.root or self._is_up(route.names[seat])]
        )

    async def _with_the_rest(self, own: Awaitable[list[T]], route: Route, call: Call[list[T]]) -> list[T]:
        rest = ask_the_rest(self._keeper.network, route, lambda onward: replace(call, route=onward))
        mine, theirs = await together([own, rest])
        return mine + theirs

    async def _search_lanes(self, call: SearchLanes) -> list[LanesSearched]:
        parts = await self._with_the_rest(self._search_own(call), call.route, call)
        return [await asyncio.to_thread(LanesSearched.merged, parts, call.plan)]

    async def _search_own(self, call: SearchLanes) -> list[LanesSearched]:
        if call.plan.sought.phrases and not isinstance(call, SearchTexts):
            return []
        search = partial(self._search_lane, call.plan, self.steps())
        return [each for each in await together(map(search, call.lanes.get(self._keeper.name, ()))) if each]

    async def _search_lane(self, plan: SearchPlan, steps: SearchSteps, lane: int) -> LanesSearched | None:
        scope, refresher = plan.scope, self._refresher
        try:
            await self._calendar.require(
                lambda page: (
                    page.closed_through >= scope.read_through
                    and page.roster >= scope.open.roster
                    and page.erasure_step >= plan.erasure_step
                ),
                "the range is not closed",
            )
            windows = LaneWindows(self._keeper, lane, scope, self._sums.setdefault(lane, {}))
            own = self._keep(plan, lane, LaneSearch(plan, lane, windows, refresher.reader, refresher.segments, steps))
            async with self._at_work:
                named = await own.search.find(partial(self._take_room, plan, own))
                tally, covered = await own.search.tally(), await windows.covered(plan.runs)
        except TooLarge:
            return replace(LanesSearched.merged([], plan), keys={lane: 0}, has_too_many=True)
        except (*PASSING, OSError, MemoryError) as error:
            log.info("Lane %d could not be searched here: %s", lane, error)
            self._kept.get(plan.id, {}).pop(lane, None)
            is_own = isinstance(error, StepFailed | OSError | MemoryError)
            return replace(LanesSearched.merged([], plan), trouble=str(error) or described(error)) if is_own else None
        own.named = named
        found = LanesSearched({lane: len(named)}, tally, covered, own.search.unmeasured, has_aliased(named))
        if plan.sought.phrases:  # without any, every copy of a match is a match
            found.may_share, found.matches = own.search.may_share, own.search.keys if found.are_few else []
        return found

    def _keep(self, plan: SearchPlan, lane: int, search: LaneSearch) -> _UnderWay:
        if plan.id not in self._kept:
            asyncio.get_running_loop().call_later(KEPT_FOR_S, self._kept.pop, plan.id, None)
        own = self._kept.setdefault(plan.id, {})[lane] = _UnderWay(search)
        return own

    def _take_room(self, plan: SearchPlan, own: _UnderWay, hits: int) -> None:
        own.hits += hits
        held = {search: sum(each.hits for each in lanes.values()) for search, lanes in self._kept.items()}
        if held.get(plan.id, 0) > MOST_HITS:
            raise TooLarge
        if sum(held.values()) > MOST_HITS and plan.id != next(iter(held)):  # so that the oldest always ends
            raise StepFailed("other searches fill this node's memory")

    async def _from_own(self, search: int, give: Callable[[LaneSearch, Numbers], Awaitable[T]]) -> list[tuple[int, T]]:
        ended = [(lane, it.search, it.named) for lane, it in self._kept.get(search, {}).items() if it.named is not None]
        async with self._finishing:
            return [(lane, await give(search, named)) for lane, search, named in ended]

    async def _find_copies(self, call: FindCopies) -> list[tuple[int, tuple[bytes, list[Window]]]]:
        own = self._from_own(call.search, lambda search, _: search.find_copies(call.matches))
        return await self._with_the_rest(own, call.route, call)

    async def _give_matches(self, call: GiveMatchKeys) -> list[tuple[int, list[KeysAt]]]:
        async def give(search: LaneSearch, _: Numbers) -> list[KeysAt]:
            return await asyncio.to_thread(lambda: [each.share(call.share, call.shares) for each in search.keys])

        return await self._with_the_rest(self._from_own(call.search, give), call.route, call)

    async def _give_times(self, call: GiveAliasedTimes) -> list[tuple[int, bytes | None]]:
        slots = [self._calendar.settings.slots(*span) for span in call.spans]
        kept = self._times = {lane: self._times.get(lane, {}) for lane in self._kept.get(call.search, ())}

        async def give(search: LaneSearch, _: Numbers) -> bytes | None:
            aliased = await search.aliased_times(slots, kept.setdefault(search.lane, {}), MOST_TIMES_BYTES // len(kept))
            return aliased if len(aliased or b"") <= call.most_bytes else None

        return await self._with_the_rest(self._from_own(call.search, give), call.route, call)

    async def _find_disputes(self, call: FindDisputes) -> list[tuple[int, bool]]:
        own = self._from_own(call.search, lambda search, _: search.disputes(call.aliased))
        return await self._with_the_rest(own, call.route, call)

    async def _give_keys(self, call: GiveNamedKeys) -> list[tuple[int, bytes]]:
        async def give(_: LaneSearch, named: Numbers) -> bytes:
            return share_of(named, call.share, call.shares)

        return await self._with_the_rest(self._from_own(call.search, give), call.route, call)

    async def _find_shared(self, call: FindSharedKeys) -> bytes:
        return await asyncio.to_thread(shared_among, _of_each(call.lanes, await self._give_keys(call.gathering)))

    async def _give_records(self, call: GiveSharedRecords) -> list[tuple[int, tuple[bytes, MatchTally]]]:
        own = self._from_own(call.search, lambda search, _: search.recount(np.frombuffer(call.keys, np.uint64)))
        return await self._with_the_rest(own, call.route, call)

    async def _end(self, call: EndSearch) -> list[None]:
        self._kept.pop(call.search, None)
        return await ask_the_rest(self._keeper.network, call.route, lambda onward: replace(call, route=onward))


def _with_matches(found: LanesSearched) -> list[int]:
    return [lane for lane, count in found.keys.items() if count]


def _of_each(lanes: Collection[int], answers: list[tuple[int, T]]) -> list[T]:
    """Two nodes may have searched a lane, if the first one's answer was lost."""
    by_lane = dict(answers)
    if not by_lane.keys() >= set(lanes):
        raise RetryLater("a node failed during the search")
    return [by_lane[lane] for lane in lanes]
