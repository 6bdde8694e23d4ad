"""Makes the segments of this node's lanes, in the background, and removes those that they take the place of."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any

from shoal.runtime.network import RetryLater
from shoal.runtime.processes.child import TaskFailed
from shoal.runtime.tasks import PASSING, first_done, or_none
from shoal.windows.calendar import Calendar
from shoal.windows.derived import DerivedFiles, DerivedKind, DerivedName
from shoal.windows.seal.contents import unpacked_size
from shoal.windows.seal.seals import Seals
from shoal.windows.segments.planning import RUN_SLOTS, SEGMENT, Indexed, Segment, SegmentPlans, run_of
from shoal.windows.segments.postings import digests_in, sections_of, terms_by_object
from shoal.windows.segments.searching import fetched
from shoal.windows.segments.terms import terms_in
from shoal.windows.store.objects import Objects

REST_S = 2.0  # after a change, in which a refresh that follows it has begun
LOOK_EVERY_S = 30.0  # with no change, for files that have gone or been found damaged
PLAN_FOR_S = 10.0
GIVE_WAY_S = 0.25
MOST_THREAD_BYTES = 128 << 10  # for less, a child's task would cost more than the work
MOST_UNREAD_BYTES = 4 << 20  # of objects that wait in the node's own memory

log = logging.getLogger(__name__)


class Indexer:
    """It works only while the node `is_idle`, and has large steps done `in_child`."""

    def __init__(
        self,
        name: str,
        calendar: Calendar,
        seals: Seals,
        objects: Objects,
        derived: DerivedFiles,
        plans: SegmentPlans,
        is_idle: Callable[[], bool],
        in_child: Callable[[Callable[[], Any]], Awaitable[Any]],
    ) -> None:
        self._name, self._calendar, self._seals, self._objects = name, calendar, seals, objects
        self._derived, self._plans, self._is_idle, self._in_child = derived, plans, is_idle, in_child
        self._failed_at: dict[tuple[int, range], float] = {}
        # A segment is thinned as soon as an object of it expires. It is removed whole only if that has not been done.
        derived.kinds[SEGMENT] = DerivedKind(
            lambda name, page: not page.kept.has_any(name.first, min(name.first + RUN_SLOTS, name.last)),
            self._is_current,
        )

    def _lanes(self) -> Sequence[int]:
        return self._calendar.placement().lanes_of(self._name)

    async def _planned(self, lane: int, run: range) -> dict[Segment, list[Indexed]]:
        return await self._plans.of_run(lane, run) if lane in self._lanes() else {}

    async def _is_current(self, name: DerivedName) -> bool:
        return any(each.name == name for each in await or_none(self._planned(name.lane, run_of(name.last))) or ())

    async def run(self) -> None:
        while True:
            sealed, floor = self._seals.changed.count, self._calendar.page.floor
            await asyncio.sleep(REST_S)
            try:
                await self._derived.look_again()
                while await self._work_a_while():
                    pass
            except PASSING as error:
                log.warning("Indexing will try again: %s", error)
            has_risen = self._calendar.until(partial(lambda floor, page: page.floor != floor, floor))
            await first_done(self._seals.changed.after(sealed), has_risen, timeout_s=LOOK_EVERY_S)

    async def _work_a_while(self) -> bool:
        """Returns whether any work is left.

        Runs with files to remove come first. Then come the lanes that look-ups ask this node about, newest run first.
        """
        await self._give_way()
        self._plans.forget_all_but(lanes := self._lanes())
        planned = {name for lane in lanes for name in await self._plans.of_lane(lane)}
        held, now = set(self._derived.held(SEGMENT)), asyncio.get_running_loop().time
        self._failed_at = {run: at for run, at in self._failed_at.items() if now() < at + LOOK_EVERY_S}
        crews, until = self._calendar.placement().crews, now() + PLAN_FOR_S
        lacking = sorted(planned - held, key=lambda each: (crews[each.lane][0] != self._name, -each.last))
        for lane, run in dict.fromkeys((each.lane, run_of(each.last)) for each in (*(held - planned), *lacking)):
            if now() > until:
                return True
            await self._tend(lane, run, [each for each in held if each.last in run and each.lane == lane])
        return False

    async def _tend(self, lane: int, run: range, held: list[DerivedName]) -> None:
        planned = dict[Segment, list[Indexed]]()
        try:
            planned = await self._planned(lane, run)
            if (lane, run) not in self._failed_at:
                await self._make_lacking(planned, held)
        except (RetryLater, TaskFailed) as error:
            log.info("Lane %d is not indexed from slot %d yet: %s", lane, run.start, error)
            self._failed_at[lane, run] = asyncio.get_running_loop().time()
        await self._derived.remove(*set(held).difference(each.name for each in planned))

    async def _make_lacking(self, planned: dict[Segment, list[Indexed]], held: list[DerivedName]) -> None:
        """An object is read only if no segment that is `held` has its terms."""
        indexed_in = dict[str, DerivedName]()
        for name in held:
            for listed in await self._derived.read(name, [0]) or ():
                indexed_in |= dict.fromkeys(digests_in(listed), name)
        for segment, objects in planned.items():
            if not self._derived.holds(segment.name) and self._derived.has_room():
                await self._derived.write(segment.name, await self._make(segment, objects, indexed_in), replaces=False)
                if not self._derived.holds(segment.name) and await self._is_current(segment.name):
                    raise RetryLater("the disk did not take a segment")

    async def _make(self, segment: Segment, objects: list[Indexed], indexed_in: dict[str, DerivedName]) -> list[bytes]:
        digests, parts = [each.digest for each in objects], list[list[bytes]]()
        for name in {indexed_in[digest] for digest in digests if digest in indexed_in}:
            if sections := await self._derived.read(name):
                parts.append(sections)
        known = {digest for sections in parts for digest in digests_in(sections[0])}
        unread = dict[str, bytes]()
        async for stored in fetched(self._objects, [each for each in objects if each.digest not in known]):
            if sum(map(len, unread.values())) > MOST_UNREAD_BYTES:
                parts.append(await self._merged(list(unread), 1, [], unread))
                unread = {}
            unread |= stored
        return await self._merged(digests, segment.buckets, parts, unread)

    async def _merged(
        self, digests: list[str], buckets: int, parts: list[list[bytes]], stored: dict[str, bytes]
    ) -> list[bytes]:
        await self._give_way()
        nbytes = sum(len(each) for part in parts for each in part) + sum(map(unpacked_size, stored.values()))
        work = partial(merged_sections, digests, buckets, parts, stored)
        sections: list[bytes] = await (self._in_child(work) if nbytes > MOST_THREAD_BYTES else asyncio.to_thread(work))
        return sections

    async def _give_way(self) -> None:
        while not self._is_idle():
            await asyncio.sleep(GIVE_WAY_S)


def merged_sections(
    digests: list[str], buckets: int, parts: list[list[bytes]], stored: dict[str, bytes]
) -> list[bytes]:
    """The segment of some objects, each of which is in one of the `parts`, or else among those `stored`."""
    terms = {digest: terms_in(blob) for digest, blob in stored.items()}
    for sections in parts:
        terms |= terms_by_object(sections)
    return sections_of({digest: terms[digest] for digest in digests}, buckets)
