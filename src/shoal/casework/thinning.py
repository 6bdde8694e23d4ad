"""Drops interim versions after an hour, unless a verdict or an alert rests on them. See journal/quick-results.md."""

from itertools import takewhile

from shoal.casework.decisions import Decisions
from shoal.casework.events.webhooks import Webhooks
from shoal.casework.keeping import Keeping
from shoal.refresh.archive.entries import Pointer
from shoal.refresh.groups.files import GroupFiles
from shoal.refresh.service import Results
from shoal.runtime.tasks import few_at_a_time, keep_trying
from shoal.windows.calendar import Calendar

KEPT_S = 3_600
BATCH_S = 120  # of ranges' ends; each batch rewrites some of the group records
VERSIONS_A_STEP = 256
DROPS_AT_ONCE = 8


class Thinning:
    """It runs on the node that files versions. Each step may be repeated, so another node can take over at any time."""

    def __init__(
        self, calendar: Calendar, results: Results, decisions: Decisions, webhooks: Webhooks, keeping: Keeping
    ) -> None:
        self._calendar, self._archive, self._filing = calendar, results.archive, results.filing
        self._decisions, self._webhooks, self._keeping = decisions, webhooks, keeping

    async def keep_up(self) -> None:
        seen = looked_at = 0
        while True:
            await self._filing.caught_up.after(seen)
            seen, done = self._filing.caught_up.count, self._archive.head.done
            if done >= looked_at + BATCH_S and await keep_trying(self._drop_old, "drop the interim versions"):
                looked_at = done

    async def _drop_old(self) -> bool:
        """Whether none is left but those that have a verdict."""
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
        going = interim.keys() - owed - await self._ruled_on() if interim else set()
        await few_at_a_time(self._archive.drop, [interim[version] for version in sorted(going)], DROPS_AT_ONCE)
        dropped = going | set(old) - {each.version for each in pointers}
        summaries = (await self._archive.groups.summaries())[1] if dropped else {}
        left = {id: await self._keeping.newest(id) for id, each in summaries.items() if each.version in dropped}
        through = min(owed, default=old[-1] + 1) - 1 if is_done else 0
        if dropped or through >= files.thinned + VERSIONS_A_STEP:
            await self._filing.thin(through, dropped, left, files)
        return is_done and not owed

    async def _ruled_on(self) -> set[int | None]:
        """The versions in which verdicts were given, since their groups' last withdrawals."""
        every = await self._decisions.verdicts()
        rulings = (ruling for each in every for ruling in takewhile(lambda it: it.verdict, reversed(each.rulings)))
        return {ruling.basis.version for ruling in rulings if ruling.basis}
