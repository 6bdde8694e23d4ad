"""Counts what each version has counted of a person, while their messages are there, so that `verify` stays exact."""

import asyncio
import contextlib
from bisect import bisect_left
from collections.abc import Iterable

from shoal import __version__
from shoal.casework.excerpts import Excerpts, Portion, TooHeavy
from shoal.casework.members_messages import MOST_MEMORY
from shoal.casework.speakers import Utterance
from shoal.refresh.archive.entries import Pointer
from shoal.refresh.archive.versions import Archive
from shoal.refresh.queries import NotRetained
from shoal.runtime.network import RetryLater
from shoal.windows.erasures import Counts, Erased, Erasure

POINTERS_AT_ONCE = 1_000
PATIENCE_S = 30.0


class VersionCounter:
    """`names` are all the person's, and `said` their sightings."""

    def __init__(
        self, archive: Archive, excerpts: Excerpts, erasure: Erasure, names: set[str], said: Iterable[Utterance]
    ) -> None:
        self._archive, self._excerpts, self._erased, self._names = archive, excerpts, Erased([erasure]), names
        self._times = sorted(ts for each in said for ts in (each.ts, each.saved_at))

    async def by_version(self, since: int) -> dict[int, Counts]:
        """For the ranges from that time on, newest first. One that takes too much time or memory is left out."""
        counts, head, counted = dict[int, Counts](), self._archive.head, list[Pointer]()
        for run in head.runs:
            for first in run[::POINTERS_AT_ONCE]:
                for each in await self._archive.pointers(range(first, min(first + POINTERS_AT_ONCE, run.stop))):
                    if each.start >= since and not each.failure:
                        if self._spoke_near(each):
                            counted.append(each)
                        else:
                            counts[each.version] = 0, 0
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                for pointer in reversed(counted):
                    with contextlib.suppress(RetryLater, NotRetained, TooHeavy):
                        if found := await self._in(pointer):
                            counts[pointer.version] = found
        return counts

    def _spoke_near(self, pointer: Pointer) -> bool:
        margin = pointer.end - pointer.start
        return bisect_left(self._times, pointer.start - margin) < bisect_left(self._times, pointer.end + margin)

    async def _in(self, pointer: Pointer) -> Counts | None:
        """None for a version of another release, which may have counted by other rules."""
        if (result := await self._archive.result(pointer.version)) is None or result.release != __version__:
            return None
        await self._excerpts.require_retained(result)
        table, count = await self._excerpts.to_count(self._names, result, None, Portion(MOST_MEMORY))

        def lost() -> Counts:
            before, after = count(table), count(self._erased.from_table(table))
            return len(before) - len(after), len({*before.user.tolist()}) - len({*after.user.tolist()})

        return await asyncio.to_thread(lost)
