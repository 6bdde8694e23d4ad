"""Keeps track of which of a catalog's entries need looking at, so that nothing goes through them all each time."""

import asyncio
import sys
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple

from shoal.windows.seal.seals import Stored
from shoal.windows.store.catalog import Catalog
from shoal.windows.store.interface import Copy, FileListing

MOST_PASSED_OVER = 32  # serials that are read only because they lie between two that are due


class Slice(NamedTuple):
    """The entries that some lanes have for a run of serials, and the files that they had before those were read."""

    entries: Sequence[Stored]
    files: list[Copy]
    settled_before: float


Look = Callable[[Slice], Awaitable[Iterable[int]]]


class Changes:
    """A serial is due if it is new, if one of its files has changed, or if the last look at it left work."""

    def __init__(self, catalog: Catalog, files: FileListing) -> None:
        self._catalog, self._files = catalog, files
        self._due, self._next_new, self._next_audited = set[int](), 0, 0
        self._scope: object = None

    def following_files(self) -> "Changes":
        self._files.observers.append(lambda copy: self._due.add(copy.serial) if self._is_ours(copy) else None)
        return self

    def add(self, serial: int) -> None:
        self._due.add(serial)

    def add_files_of(self, kind: str, serials: range = range(sys.maxsize)) -> None:
        for lane in self._files.lanes([kind]) if kind in self._catalog.kinds else ():
            self._due.update(copy.serial for copy in self._files.between(kind, lane, serials))

    def _is_ours(self, copy: Copy) -> bool:
        return copy.kind in self._catalog.kinds

    async def go_through(self, lanes: Sequence[int], scope: object, look: Look, audit: bool = False) -> None:
        """Has `look` see what is due, newest first and a slice at a time. It returns the serials that stay due.

        All are due once `scope` differs from the last. An `audit` also reads the next slice in rotation, and trusts no
        memory. It takes one caller at a time.
        """
        runs = [run for run in await self._catalog.serials(lanes) if run]
        first_new, self._scope = self._next_new if scope == self._scope else 0, scope
        self._due = {serial for serial in self._due if any(serial in run for run in runs)}
        self._next_new = max([first_new, *(run.stop for run in runs)])
        audited = self._next_audit(runs) if audit and runs else range(0)
        for run in runs:
            self._due.update(range(max(run.start, first_new), run.stop))
            self._due.update(range(max(run.start, audited.start), min(run.stop, audited.stop)))
        await self._look_at_due(lanes, look, afresh=audit)

    async def go_through_files(self, lanes: Sequence[int], look: Look) -> None:
        """Has `look` see the fresh entries of all files, even any that are newer than the catalog's serials."""
        await self._catalog.serials(lanes)
        for kind in self._catalog.kinds:
            self.add_files_of(kind)
        await self._look_at_due(lanes, look, afresh=True)

    async def _look_at_due(self, lanes: Sequence[int], look: Look, afresh: bool) -> None:
        waiting = sorted(self._due)
        while waiting:
            serials = self._last_slice(waiting)
            self._due.difference_update(serials)
            left: Iterable[int] = serials
            try:
                left = await self._look_at(lanes, serials, look, afresh)
            finally:
                self._due.update(left)
            await asyncio.sleep(0)

    async def _look_at(self, lanes: Sequence[int], serials: range, look: Look, afresh: bool) -> list[int]:
        kinds = self._catalog.kinds
        files = [copy for kind in kinds for lane in lanes for copy in self._files.between(kind, lane, serials)]
        found = await self._catalog.entries(lanes, serials, afresh)
        return [*await look(Slice(found.entries, files, found.settled_before)), *found.awaited]

    def _next_audit(self, runs: Sequence[range]) -> range:
        ahead = [max(run.start, self._next_audited) for run in runs if run.stop > self._next_audited]
        first = min(ahead or (run.start for run in runs))
        self._next_audited = first + self._catalog.at_once
        return range(first, self._next_audited)

    def _last_slice(self, waiting: list[int]) -> range:
        """Takes it off the end of the ascending list."""
        first = last = waiting.pop()
        while waiting and waiting[-1] > max(last - self._catalog.at_once, first - MOST_PASSED_OVER):
            first = waiting.pop()
        return range(first, last + 1)
