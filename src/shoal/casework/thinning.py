"""Drops interim versions after an hour, unless a verdict, an alert or a row of the queue rests on them.

See journal/quick-results.md.
"""

import asyncio
from collections.abc import Collection
from itertools import takewhile

from shoal.casework.events.webhooks import Webhooks
from shoal.casework.keeping import Keeping
from shoal.casework.verdicts.store import VerdictStore
from shoal.refresh.archive.entries import Pointer
from shoal.refresh.groups.files import GroupFiles
from shoal.refresh.groups.record import GroupRecord
from shoal.refresh.service import Results
from shoal.runtime.tasks import few_at_a_time, keep_trying
from shoal.windows.calendar import Calendar

KEPT_S = 3_600
BATCH_S = 120  # of ranges' ends; each batch rewrites some of the group records
VERSIONS_A_STEP = 256
DROPS_AT_ONCE = 8


def _fullest_first(record: GroupRecord) -> list[int]:
    """Its last versions show only what is left of a group as it slides out of the horizon."""
    known = record.known
    return [each.version for each in sorted(known.appearances, key=lambda each: (-len(known.roster(each)), each))]


class Thinning:
    """It runs on the node that files versions. Each step may be repeated, so another node can take over at any time."""

    def __init__(
        self, calendar: Calendar, results: Results, verdicts: VerdictStore, webhooks: Webhooks, keeping: Keeping
    ) -> None:
        self._calendar, self._archive, self._filing = calendar, results.archive, results.filing
        self._verdicts, self._webhooks, self._keeping = verdicts, webhooks, keeping

    async def keep_up(self) -> None:
        seen = looked_at = 0
        while True:
            await self._filing.caught_up.after(seen)
            seen, done = self._filing.caught_up.count, self._archive.head.done
            if done >= looked_at + BATCH_S and await keep_trying(self._drop_old, "drop the interim versions"):
                looked_at = done

    async def _drop_old(self) -> bool:
        """Whether none is left but those that are kept for good."""
        archive = self._archive
        if not (files := await archive.groups.storage.fresh()) or (await self._calendar.refresh()).is_erasing:
            return False
        head, is_done = await archive.fresh_head(), True
        versions = head.versions_from(files.thinned + 1)
        versions = [each for each in versions if each <= files.filed.through]
        for some in (versions[first : first + VERSIONS_A_STEP] for first in range(0, len(versions), VERSIONS_A_STEP)):
            pointers = await archive.pointers_of(some)
            young = [each.version for each in pointers if each.end > head.done - KEPT_S]
            if old := some[: some.index(young[0])] if young else some:
                is_done = await self._drop_among(old, pointers, files, is_done)
            if young:
                break
        return is_done

    async def _drop_among(self, old: list[int], pointers: list[Pointer], files: GroupFiles, is_done: bool) -> bool:
        """Whether the work `is_done` through these versions too.

        The pointers go first, since a group's record then falls back on the newest version that has one.
        """
        interim = {each.version: each for each in pointers if each.interim and each.version <= old[-1]}
        owed = await self._webhooks.versions_needed(interim.keys()) if interim else set()
        going = (
            interim.keys() - owed - await self._ruled_on() - await self._only_proof(interim.values())
            if interim
            else set()
        )
        await few_at_a_time(self._archive.drop, [interim[version] for version in sorted(going)], DROPS_AT_ONCE)
        dropped = going | set(old) - {each.version for each in pointers}
        summaries = (await self._archive.groups.summaries())[1] if dropped else {}
        left = {id: await self._keeping.newest(id) for id, each in summaries.items() if each.version in dropped}
        through = min(owed, default=old[-1] + 1) - 1 if is_done else 0
        if dropped or through >= files.thinned + VERSIONS_A_STEP:
            await self._filing.thin(through, dropped, left, files)
        return is_done and not owed

    async def _only_proof(self, pointers: Collection[Pointer]) -> set[int]:
        """A version for each group of these ranges that has no verdict, and is in no tile and no long result."""
        archive, ends = self._archive, [each.end for each in pointers]
        summaries = (await archive.groups.summaries())[1].values()
        meant = (each for each in summaries if each.first_seen <= max(ends) and min(ends) <= each.last_seen)
        _, records = await archive.groups.find((), (each.id for each in meant if not each.was_ruled_on))
        kept = set[int]()
        for record in records:
            has_tile = any(each.version >= archive.head.oldest for each in record.sayings)
            if not (has_tile or record.other or record.known.is_long):
                ranked = await asyncio.to_thread(_fullest_first, record)
                left = {each.version for each in await archive.pointers_of(sorted(ranked))}
                kept.update([each for each in ranked if each in left][:1])
        return kept

    async def _ruled_on(self) -> set[int | None]:
        """The versions in which verdicts were given, since their groups' last withdrawals."""
        every = await self._verdicts.verdicts()
        rulings = (ruling for each in every for ruling in takewhile(lambda it: it.verdict, reversed(each.rulings)))
        return {ruling.basis.version for ruling in rulings if ruling.basis}
