"""The questions of a search, as the node that was asked puts them to the lanes, and as a lane's node answers them."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator
from functools import partial
from itertools import pairwise
from typing import TypeVar

import msgspec
import numpy as np

from shoal.arrays.runs import blocks, distinct
from shoal.reading.clocks import OpenSample
from shoal.reading.lanes import Gathered, LaneWork, OwnTrouble
from shoal.reading.objects import WantedKeys
from shoal.reading.scan import KeysAt, Scanner, all_keys
from shoal.reading.windows import Covered
from shoal.refresh.work.tables import TooLarge
from shoal.runtime.children import open_file_limit
from shoal.runtime.memory import memory_limit
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import in_thread_if_large
from shoal.search.counting import LaneNames
from shoal.search.indexing import RowIndex
from shoal.search.kept_blocks import KeptBlocks
from shoal.search.lane_search import LaneSearch, SearchPlan
from shoal.search.shared_keys import Suspects, keys_among, shared_among
from shoal.search.tally import MatchTally
from shoal.windows.settings import Window

A = TypeVar("A")
Q = TypeVar("Q")

MOST_HITS = memory_limit() // 160  # of all a node's searches. Each takes 30 bytes, and more for a moment
LANES_AT_ONCE = max(min(memory_limit() >> 28, open_file_limit() // 64), 2)  # each holds objects and records
MOST_BUSIEST = 2_000  # people and rooms in one answer
MOST_SOUGHT = 1 << 18  # keys that every lane is sent at once, which take 2 MB
MOST_KEPT, KEPT_FOR_S = 64, 20.0  # of the lanes that a node has searched, since more questions may follow
TOO_MANY = "too many messages match for a node's memory; add a term, or ask for a shorter range"
LATE_CHANGED = "late records came while a node was replaced in the search"


class LanesChanged(RetryLater):
    """A lane's late records are no longer those that it had counted."""


class LanesSearched(msgspec.Struct, array_like=True):
    """`late` has each lane's digest of its late records. Some lane `may_share` a person with another.

    There are up to so many `matches`. Their suspects are `listed` if they are few, and all lanes had them at hand.
    Lanes that have copies of them in open windows give an `open_sample`.
    """

    tally: MatchTally
    covered: Covered
    late: dict[int, int] = {}
    matches: int = 0
    listed: Suspects | None = None
    may_share: bool = False
    has_too_many: bool = False
    open_sample: OpenSample | None = None


class GiveSuspects(msgspec.Struct, array_like=True):
    """Those of some slots. It gives only one `share` of them, if even a single slot has too many."""

    plan: SearchPlan
    slots: tuple[int, int]
    share: tuple[int, int]


class GiveNames(msgspec.Struct, array_like=True):
    """Each lane gives the named keys of all its records under these keys, and its missing windows."""

    plan: SearchPlan
    keys: list[KeysAt]


class GiveRecords(GiveNames):
    """Each lane gives its records under these keys, and what it had counted them as.

    `late` has the digest of the late records that each went by. A node that has others gives nothing, so a mate that
    is asked beside a slow node cannot take its place.
    """

    late: dict[int, int]

    def narrowed(self, lanes: list[int]) -> "GiveRecords":
        return GiveRecords(self.plan, self.keys, {lane: self.late[lane] for lane in lanes})


_Names = dict[int, tuple[bytes, list[Window]]]
_Records = dict[int, tuple[bytes, MatchTally]]


class Searchers:
    def __init__(self, scanner: Scanner, index: RowIndex) -> None:
        self._scanner, self._index, self._lanes = scanner, index, scanner.lanes
        self._kept, self._held = dict[tuple[int, int], LaneSearch](), dict[int, int]()
        self._names, self._blocks = dict[int, LaneNames](), KeptBlocks()
        self._used = dict[tuple[int, int], object]()  # a mark of each one's last use
        self._at_work = asyncio.Semaphore(LANES_AT_ONCE)
        self._searching = self._lanes.serve(LaneWork(SearchPlan, LanesSearched, self._search_lane, _merged))
        self._suspecting = self._lanes.serve(
            LaneWork(GiveSuspects, Suspects, self._give_suspects, lambda _, parts: Suspects.merged(parts))
        )
        self._naming = self._lanes.serve(LaneWork(GiveNames, _Names, self._give_names, _united))
        self._recounting = self._lanes.serve(
            LaneWork(GiveRecords, _Records, self._give_records, _united, GiveRecords.narrowed)
        )

    def forget(self) -> None:
        """For an erasure, since a search holds names and texts."""
        self._kept.clear()
        self._names.clear()
        self._blocks = KeptBlocks()  # a search that is under way keeps the old one

    async def search(self, plan: SearchPlan) -> Gathered[LanesSearched]:
        """If no node can read a lane, its windows are missing."""
        found, settings = await self._lanes.ask(self._searching, plan), self._scanner.keeper.calendar.settings
        if found.value.has_too_many:
            raise TooLarge(TOO_MANY)
        if found.unanswered and found.trouble:
            raise RetryLater(found.trouble)
        slots = settings.slots(plan.scope.start, plan.scope.read_through)
        found.value.covered.missing += (Window(e, at) for e in found.unanswered for at in settings.slots_with(e, slots))
        return found

    async def shared(
        self, plan: SearchPlan, found: Gathered[LanesSearched]
    ) -> AsyncIterator[tuple[list[KeysAt], list[int]]]:
        """The keys whose records must be counted together, a few at a time, with the lanes that have any.

        Windows that only now turn out to be missing are added to what was `found`.
        """
        whole, settings = found.value, self._scanner.keeper.calendar.settings
        first = min(each.start for each in plan.scope.stretches(settings))
        lanes = found.by.keys() & (settings.names_by_lane(plan.sought.names, first) if plan.sought.names else found.by)
        unsure, done = np.array(whole.tally.unsure, np.uint64), np.empty(0, np.uint64)
        async for suspects in self._suspects(plan, found, lanes):
            if not suspects.keys:
                continue
            if plan.sought.may_miss_copies:
                named = await self._of_all(self._naming, GiveNames(plan, suspects.keys), found, lanes)
                whole.covered.missing = list(set(whole.covered.missing).union(*(gaps for _, gaps in named.values())))
                suspects.named = {lane: keys for lane, (keys, _) in named.items()}
            lists = suspects.named
            shared = await in_thread_if_large(
                sum(map(len, lists.values())), partial(shared_among, lists.values(), unsure)
            )
            is_due = WantedKeys(all_keys(suspects.keys)).has(shared)
            shared = shared[is_due & ~np.isin(shared, done)]  # a key's records may be in the slots of two turns
            done = np.append(done, shared)
            for keys in filter(len, (distinct(shared[block]) for block in blocks(shared, 0))):
                is_wanted = WantedKeys(keys).has
                having = [lane for lane, own in lists.items() if is_wanted(keys_among(own)).any()]
                yield KeysAt.merged(each.only(is_wanted) for each in suspects.keys), having

    async def records_under(
        self, plan: SearchPlan, found: Gathered[LanesSearched], keys: list[KeysAt], lanes: list[int]
    ) -> list[tuple[bytes, MatchTally]]:
        """Each lane's, with what it had counted them as."""
        asked = GiveRecords(plan, keys, {lane: found.value.late[lane] for lane in lanes})
        return list((await self._of_all(self._recounting, asked, found, set(lanes))).values())

    async def _suspects(
        self, plan: SearchPlan, found: Gathered[LanesSearched], lanes: set[int]
    ) -> AsyncIterator[Suspects]:
        """Many are fetched some time at a time, by where the matches are."""
        whole = found.value
        if not (whole.may_share and whole.matches):
            return
        if whole.listed is not None:
            yield whole.listed
            return
        for slots, shares in _turns(whole, self._scanner.keeper.calendar.settings.window_s):
            for share in range(shares):
                yield await self._of_all(self._suspecting, GiveSuspects(plan, slots, (share, shares)), found, lanes)

    async def _of_all(self, work: LaneWork[Q, A], question: Q, found: Gathered[LanesSearched], lanes: set[int]) -> A:
        given = await self._lanes.ask(work, question, lanes, first=found.by)
        if given.trouble == TOO_MANY:
            raise TooLarge(TOO_MANY)
        if given.unanswered and given.trouble == LATE_CHANGED:
            raise LanesChanged(LATE_CHANGED)
        if given.unanswered:
            raise RetryLater(given.trouble or "a node failed during the search")
        return given.value

    @contextlib.asynccontextmanager
    async def _search_of(self, plan: SearchPlan, lane: int) -> AsyncIterator[LaneSearch]:
        """The same one as for the plan's last question, if this node still has that."""
        taken = 0

        def take_room(hits: int) -> None:
            nonlocal taken
            taken, self._held[plan.id] = taken + hits, self._held.get(plan.id, 0) + hits
            if self._held[plan.id] > MOST_HITS:
                raise OwnTrouble(TOO_MANY)
            if sum(self._held.values()) > MOST_HITS and plan.id != next(iter(self._held)):  # the oldest always ends
                raise OwnTrouble("other searches fill this node's memory")

        async with self._at_work:
            if (search := self._kept.get(key := (plan.id, lane))) is None:
                is_current = plan.snapshot.erasure_step >= self._scanner.keeper.calendar.page.erasure_step
                blocks = self._blocks if is_current else KeptBlocks()
                search = LaneSearch(plan, await self._scanner.scan(plan.snapshot, lane), self._index, blocks)
                await search.begin(self._names.setdefault(lane, LaneNames()))
            self._keep(key, search)
            search.take_room = take_room
            try:
                yield search
            finally:
                if key in self._kept:
                    self._keep(key, search)
                if not (left := self._held.pop(plan.id, 0) - taken) <= 0:
                    self._held = {plan.id: left} | self._held

    def _keep(self, key: tuple[int, int], search: LaneSearch) -> None:
        """For a while after its last use. Begun again, it might have more late records, and the search with it."""

        def let_go() -> None:
            if self._used.get(key) is use:
                self._kept.pop(key, None)
                del self._used[key]

        use = self._used[key] = object()
        self._kept.pop(key, None)
        self._kept = dict([*self._kept.items(), (key, search)][-MOST_KEPT:])
        asyncio.get_running_loop().call_later(KEPT_FOR_S, let_go)

    async def _search_lane(self, plan: SearchPlan, lane: int) -> LanesSearched:
        try:
            async with self._search_of(plan, lane) as search:
                tally, listed, matches = await search.tally(_most_listed(plan))
                covered = await search.scan.windows.covered(plan.runs)
        except OwnTrouble as error:
            if str(error) != TOO_MANY:
                raise
            return LanesSearched(MatchTally(), Covered.merged([], len(plan.runs)), has_too_many=True)
        tally, late = tally.capped(MOST_BUSIEST), {lane: search.late_digest}
        return LanesSearched(tally, covered, late, matches, listed, search.may_share, open_sample=search.open_sample)

    async def _give_suspects(self, asked: GiveSuspects, lane: int) -> Suspects:
        async with self._search_of(asked.plan, lane) as search:
            return (await search.suspects(range(*asked.slots))).share(*asked.share)

    async def _give_names(self, asked: GiveNames, lane: int) -> _Names:
        async with self._search_of(asked.plan, lane) as search:
            return {lane: ((await search.names_under(asked.keys)).tobytes(), search.scan.windows.lacked)}

    async def _give_records(self, asked: GiveRecords, lane: int) -> _Records:
        async with self._search_of(asked.plan, lane) as search:
            if search.late_digest != asked.late[lane]:
                raise OwnTrouble(LATE_CHANGED)
            return {lane: await search.recount(asked.keys)}


def _merged(plan: SearchPlan, parts: list[LanesSearched]) -> LanesSearched:
    matches, lists = sum(part.matches for part in parts), [part.listed for part in parts if part.listed]
    are_few = matches <= _most_listed(plan) and len(lists) == len(parts)
    return LanesSearched(
        MatchTally.merged([part.tally for part in parts], plan.asked.pages).capped(MOST_BUSIEST),
        Covered.merged([part.covered for part in parts], len(plan.runs)),
        {lane: digest for part in parts for lane, digest in part.late.items()},
        matches,
        Suspects.merged(lists) if are_few else None,
        any(part.may_share for part in parts),
        any(part.has_too_many for part in parts),
        OpenSample.joined([part.open_sample for part in parts if part.open_sample]),
    )


def _most_listed(plan: SearchPlan) -> int:
    """In a search for a room or a person, the keys are only gathered, and no lane is sent them."""
    return MOST_SOUGHT if plan.sought.may_miss_copies else 4 * MOST_SOUGHT


def _united(_: GiveNames, parts: list[dict[int, A]]) -> dict[int, A]:
    return {lane: answer for part in parts for lane, answer in part.items()}


def _turns(found: LanesSearched, window_s: int) -> Iterator[tuple[tuple[int, int], int]]:
    """Runs of slots that cover all time, each with the number of shares in which its suspects are few enough."""
    total, most = max(sum(found.tally.bins.values()), 1), 4 * MOST_SOUGHT
    edges, matches = [0], [0]
    for start, number in sorted(found.tally.bins.items()):
        if (matches[-1] + number) * found.matches > most * total and matches[-1] and start // window_s > edges[-1]:
            edges.append(start // window_s)
            matches.append(0)
        matches[-1] += number
    for slots, number in zip(pairwise([*edges, 1 << 32]), matches, strict=True):
        yield slots, max(number, 1) * found.matches // (most * total) + 1
