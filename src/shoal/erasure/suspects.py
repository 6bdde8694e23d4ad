"""Asks the indexes which windows and versions may have something of a person's, so that no others are read."""

from bisect import bisect_left
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from shoal.refresh.archive.entries import Pointer
from shoal.refresh.archive.erasing import ResealedWindows
from shoal.refresh.result import is_long
from shoal.refresh.service import Refresher
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import Erasure
from shoal.windows.segments.terms import Terms
from shoal.windows.store.interface import Copy


class SuspectObjects(NamedTuple):
    """Of one lane: the slots whose aliases may be theirs, and the slot of each other such object, by digest."""

    with_aliases: set[int]
    others: dict[str, int]

    def include(self, copy: Copy) -> bool:
        return copy.serial in self.with_aliases if copy.kind == "aliases" else copy.digest in self.others

    @property
    def slots(self) -> set[int]:
        return self.with_aliases.union(self.others.values())


class Suspects:
    def __init__(self, calendar: Calendar, refresher: Refresher) -> None:
        self._calendar, self._refresher = calendar, refresher

    async def objects(self, lane: int, slots: range, erasure: Erasure) -> SuspectObjects:
        settings, names = self._calendar.settings, np.array(erasure.names, np.uint64)
        in_aliases = np.array([*erasure.own, *(user for user, _, _ in erasure.aliases)], np.uint64)
        found = SuspectObjects(await self._refresher.reader.aliases.slots_naming(lane, slots, in_aliases), {})
        if any(lane in cut.of(names) for cut in settings.lanes_between(slots.start)):
            terms = Terms(name_hashes=frozenset(erasure.names))
            async for some in self._refresher.segments.objects_with(lane, terms, slots):
                found.others.update((each.digest, each.seal.slot) for each in some)
        return found

    async def versions(self, erasure: Erasure, resealed: ResealedWindows) -> Callable[[Pointer], bool]:
        """Those that may name them, or list a window that has changed."""
        archive, starts = self._refresher.archive, sorted(start for _, start in resealed)
        labels = {erasure.founder, *erasure.own, *erasure.shown, *erasure.members}
        newest = (head := await archive.fresh_head()).version, (await archive.long.fresh_head()).version
        naming = set(await archive.groups.versions_naming(head, labels))

        def is_suspect(pointer: Pointer) -> bool:
            lists_one = bisect_left(starts, pointer.start) < bisect_left(starts, pointer.read_through)
            return lists_one or pointer.version in naming or pointer.version > newest[is_long(pointer.version)]

        return is_suspect
