"""Notes the freeings that must outlast their aliases, after each period's result."""

import asyncio
import logging
from functools import partial
from itertools import compress

import msgspec
import numpy as np
from msgspec.structs import replace

from shoal.casework.decisions import Decisions
from shoal.casework.names import Names
from shoal.casework.remembered import RememberedNames
from shoal.identity.names import founding_name
from shoal.ledger.interface import Ledger
from shoal.records.record import stable_hash, stable_hashes
from shoal.refresh.archive.freed import FREED, Freed, Freeings, read_freed
from shoal.refresh.archive.versions import Archive
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import first_done, keep_trying
from shoal.windows.calendar import Calendar

LANE = 4  # its crew's first member does this; other duties have the lanes before it
LONGEST_PAUSE_S = 60.0

log = logging.getLogger(__name__)


class FreeingsKeeper:
    def __init__(
        self,
        calendar: Calendar,
        ledger: Ledger,
        archive: Archive,
        names: Names,
        decisions: Decisions,
        remembered: RememberedNames,
    ) -> None:
        self._calendar, self._ledger, self._archive = calendar, ledger, archive
        self._names, self._decisions, self._through = names, decisions, 0
        self._remembered, self._belated = remembered, set[str]()

    async def keep_up(self, name: str) -> None:
        while True:
            counts = self._archive.changed.count, self._calendar.changed.count
            await keep_trying(partial(self._note, name), "note which names were freed", LONGEST_PAUSE_S)
            await first_done(self._archive.changed.after(counts[0]), self._calendar.changed.after(counts[1]))

    async def _note(self, me: str) -> None:
        """A name that nothing remembers any more is dropped, so an erased person's hash goes too."""
        head, crews = self._archive.head, self._calendar.placement().crews
        if crews[LANE % len(crews)][0] != me or head.done <= self._through:
            return
        (old, revision), page = await read_freed(self._ledger), self._calendar.page
        since, listed = max(old.through, self._through), (await self._decisions.allowlist()).users
        stored, allowlisted = await self._remembered.read(head, since), stable_hashes(map(founding_name, listed))
        self._belated |= stored.belated
        aliased = list(await self._names.aliased_since(since, set))
        hashes = np.concatenate([await asyncio.to_thread(stable_hashes, aliased), np.array(list(old.names), np.uint64)])
        is_wanted = await self._remembered.among(hashes, stored) | np.isin(hashes, allowlisted)
        changed = set(compress(aliased, is_wanted))
        freed = dict(compress(old.names.items(), is_wanted[len(aliased) :] | (not stored.is_whole)))
        retained = max(self._calendar.page.alias_floor, page.lost_before) * page.settings.window_s
        for name, times in (await self._names.changes_of_hands(changed | self._belated)).items():
            expired = [ts for ts in freed.get(stable_hash(name), ()) if ts < retained]
            freed[stable_hash(name)] = sorted({*expired, *times})
        needed = {stable_hash(name) for name in listed}, set(stored.ruled_on.tolist())
        new = await asyncio.to_thread(old.replaced_by, freed, head.done, needed)
        await self._report_dropped({name: times for name, times in freed.items() if times}, new, listed)
        if replace(new, through=old.through) != old and not await self._ledger.swap(
            FREED, revision, msgspec.json.encode(new)
        ):
            raise RetryLater("another node has noted some")
        self._through, self._belated = head.done, set()

    async def _report_dropped(self, freed: Freeings, kept: Freed, listed: set[str]) -> None:
        """Without its freeing, a listed name would go on to hide its next holder."""
        if dropped := freed.keys() - kept.names.keys():
            log.warning("There is no room to note when %d names were freed, so the oldest are forgotten.", len(dropped))
            lapsed = {name: freed[hashed][-1] for name in listed if (hashed := stable_hash(name)) in dropped}
            await self._decisions.lapse(lapsed)
