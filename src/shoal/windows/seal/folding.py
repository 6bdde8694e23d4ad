"""Folds a lane's finished seals into manifests, and small manifests into larger ones.

The first of a lane's crew does it, but any node safely may. A manifest is listed only once two nodes have it and all
the objects that it names, and only if the list is of the generation that its seals were read under. An erasure begins
a new generation before it rewrites a lane, and nothing is folded until it has ended.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import replace

from shoal.runtime.network import RetryLater
from shoal.windows.calendar import Calendar
from shoal.windows.save.rerouting import writable_layout
from shoal.windows.seal.manifests import foldable
from shoal.windows.seal.seals import LaneHistory, Seals, fold
from shoal.windows.store.folded import retained_objects
from shoal.windows.store.objects import Objects

FOLDED_SLOTS = 576, 24  # a day and an hour by default. Each divides the one before
MOST_OBJECTS = 8_192  # that a merged manifest names, so that opening one never takes long
MOST_MANIFESTS = 4_096  # of one lane, so that its list fits in a write to the ledger

log = logging.getLogger(__name__)


def runs_to_fold(history: LaneHistory, size: int, stop: int) -> Iterator[range]:
    """The aligned runs of this many slots that end by `stop`, are wholly sealed, and are not one manifest yet."""
    objects = defaultdict[int, list[int]](list)  # of each entry, by the run's number
    for manifest in history.manifests:
        objects[manifest.first // size].append(manifest.objects)
    for seal in history.seals:
        objects[seal.slot // size].append(2 + len(seal.parts))
    with_seals = {seal.slot // size for seal in history.seals}
    for number in sorted(objects.keys() - {slot // size for slot in history.unsealed}):
        fits = size == FOLDED_SLOTS[-1] or sum(objects[number]) <= MOST_OBJECTS
        if (number + 1) * size <= stop and fits and (number in with_seals or len(objects[number]) > 1):
            yield range(number * size, (number + 1) * size)


class SealFolding:
    def __init__(self, name: str, calendar: Calendar, seals: Seals, objects: Objects) -> None:
        self._name, self._calendar, self._seals, self._objects = name, calendar, seals, objects
        self._swept = dict[int, tuple[int, int]]()  # by lane: the alias floor and the generation, at the last sweep

    async def one_pass(self) -> bool:
        """Always true: a run that cannot be folded yet waits for repair, and so there is no hurry to try again."""
        page, layout = self._calendar.page, self._calendar.placement()
        for lane in layout.lanes_of(self._name):
            if min(layout.crews[lane], key=page.unusable.__contains__) == self._name:
                for size in () if page.is_erasing else FOLDED_SLOTS:
                    await self._fold_lane(lane, size)
                await self._sweep(lane)
        return True

    async def _fold_lane(self, lane: int, size: int) -> None:
        slots, most = foldable(self._calendar.page), FOLDED_SLOTS[0]
        first_used = max(slots.start, self._calendar.page.first)
        for first in range(first_used // most * most, slots.stop, most):
            some = range(max(first, slots.start), min(first + most, slots.stop))
            if (covering := self._seals.listed(lane).covering(some.start)) and covering.stop >= some.stop:
                continue
            for run in runs_to_fold(await self._seals.history(lane, some), size, slots.stop):
                try:
                    await self.fold(lane, run)
                except RetryLater as error:
                    log.warning("Lane %d cannot be folded from slot %d yet: %s", lane, run.start, error)
            await asyncio.sleep(0)

    async def fold(self, lane: int, run: range) -> None:
        """Does nothing unless all the run's windows are sealed, and this node has their objects."""
        listed = await self._seals.follow(lane)
        page = await self._calendar.refresh()
        manifests, seals, unsealed = await self._seals.history(lane, run, afresh=True)
        has_room = manifests or len(listed.manifests) < MOST_MANIFESTS
        is_within = all(each.first >= run.start and each.stop <= run.stop for each in manifests)
        if page.is_erasing or unsealed or not (has_room and is_within and (seals or manifests[1:])):
            return
        for each in manifests:
            seals += await self._seals.unfold(each)
        seals.sort(key=lambda seal: seal.slot)
        having = [copy.digest for copy in retained_objects(seals, self._calendar.page)]
        if not all(map(self._objects.has, having)):
            return
        first = min([max(run.start, page.alias_floor), *(each.first for each in manifests)])
        manifest, blob = fold(seals, range(first, run.stop), listed.generation + 1)
        crews = self._calendar.placement().crews[lane], writable_layout(self._calendar).crews[lane]
        nodes = list(dict.fromkeys(name for crew in crews for name in crew))
        manifest = replace(manifest, holders=await self._objects.store([(manifest.copy, blob)], nodes, having=having))
        await self._seals.change_list(lane, lambda now: now.with_manifests([manifest], manifest.generation))
        await self._sweep(lane)

    async def _sweep(self, lane: int) -> None:
        """Takes expired manifests off the list, and deletes the entries of expired and folded windows."""
        page, listed = self._calendar.page, self._seals.listed(lane)
        floor = max(page.alias_floor, page.first)
        if self._swept.get(lane, (page.first, 0)) == (floor, listed.generation):
            return
        if listed.without_expired(page.alias_floor) != listed:
            await self._seals.change_list(lane, lambda now: now.without_expired(page.alias_floor))
        start, stop = 0, max(listed.stop, page.alias_floor)
        for gap in listed.gaps(range(page.alias_floor, stop)):
            if next(iter(page.opened_in(gap.start, gap.stop)), None) is not None or gap.stop > page.closed:
                await self._seals.delete(lane, range(start, gap.start))
                start = gap.stop
        await self._seals.delete(lane, range(start, stop))
        self._swept[lane] = floor, listed.generation
