"""Counts what each version has counted of a person, while their messages are there, so that `verify` stays exact."""

import asyncio
import contextlib
from bisect import bisect_left
from collections.abc import Iterable

from shoal import __version__
from shoal.casework.excerpts import Excerpts
from shoal.casework.speakers import Utterance
from shoal.refresh.archive.entries import Pointer
from shoal.refresh.archive.versions import Archive
from shoal.refresh.queries import NotRetained
from shoal.runtime.network import RetryLater
from shoal.windows.erasures import Counts, Erased, Erasure

PATIENCE_S = 30.0


class VersionCounter:
    """`names` are all the person's, and `said` their sightings."""

    def __init__(
        self, archive: Archive, excerpts: Excerpts, erasure: Erasure, names: set[str], said: Iterable[Utterance]
    ) -> None:
        self._archive, self._excerpts, self._erased, self._names = archive, excerpts, Erased([erasure]), names
        self._times = sorted(ts for each in said for ts in (each.ts, each.saved_at))

    async def by_version(self, since: int) -> dict[int, Counts]:
        """For the ranges from that time on, newest first. One that cannot be counted in time is left out."""
        counts, head = dict[int, Counts](), self._archive.head
        pointers = await self._archive.pointers(range(head.oldest, head.version + 1))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                for pointer in (each for each in reversed(pointers) if each.start >= since and not each.failure):
                    with contextlib.suppress(RetryLater, NotRetained):
                        if found := await self._in(pointer):
                            counts[pointer.version] = found
        return counts

    async def _in(self, pointer: Pointer) -> Counts | None:
        """None for a version of another release, which may have counted by other rules."""
        margin = pointer.end - pointer.start
        if bisect_left(self._times, pointer.start - margin) == bisect_left(self._times, pointer.end + margin):
            return 0, 0
        if (result := await self._archive.result(pointer.version)) is None or result.release != __version__:
            return None
        await self._excerpts.require_retained(result)
        table, count = await self._excerpts.to_count(self._names, result, None)

        def lost() -> Counts:
            before, after = count(table), count(self._erased.from_table(table))
            return len(before) - len(after), len({*before.user.tolist()}) - len({*after.user.tolist()})

        return await asyncio.to_thread(lost)
