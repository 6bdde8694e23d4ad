"""Notes the freeings that must outlast their aliases, after each period's result."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import compress

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.casework.decisions import Decisions
from shoal.casework.names import Names
from shoal.casework.remembered import RememberedNames
from shoal.casework.survey import retained_since
from shoal.identity.events import Hashes
from shoal.identity.names import founding_name
from shoal.ledger.interface import Ledger
from shoal.records.record import stable_hash, stable_hashes
from shoal.refresh.archive.freed import (
    FREED,
    MOST_TIMES_IN_A_SHARD,
    Freed,
    Freeings,
    read_freed,
    shard_key,
)
from shoal.refresh.archive.versions import Archive
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import first_done, keep_trying
from shoal.windows.calendar import Calendar

LANE = 4  # its crew's first member does this; other duties have the lanes before it
LONGEST_PAUSE_S = 60.0
NOTED_EVERY_S = 7_200  # even if nothing has changed, so that a node that takes over need not look far back
SHARDS_A_TURN = 16

_Update = Callable[[Freeings, Freeings], Awaitable[Freeings]]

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
        old, revision = await read_freed(self._ledger)
        since, listed = max(old.through, self._through), (await self._decisions.allowlist()).users
        stored, allowlisted = await self._remembered.read(head, since), stable_hashes(map(founding_name, listed))
        self._belated |= stored.belated

        async def are_wanted(hashes: Hashes) -> NDArray[np.bool_]:
            return np.asarray(await self._remembered.among(hashes, stored) | np.isin(hashes, allowlisted))

        async def updated(noted: Freeings, news: Freeings) -> Freeings:
            is_kept = await are_wanted(np.array(list(noted), np.uint64)) | (not stored.is_whole)
            expired = {name: [ts for ts in noted.get(name, ()) if ts < retained] for name in news}
            freed = dict(compress(noted.items(), is_kept)) | {n: sorted({*expired[n], *news[n]}) for n in news}
            return {name: times for name, times in freed.items() if times}

        changed = await self._names.aliased_since(since, are_wanted)
        found = await self._names.changes_of_hands(changed | self._belated)
        news, (_, retained) = {stable_hash(name): found[name] for name in found}, retained_since(self._calendar)
        freed, needed = await updated(old.names, news), (set(map(stable_hash, listed)), set(stored.ruled_on.tolist()))
        new = await asyncio.to_thread(old.replaced_by, freed, head.done, needed)
        new = await self._with_shards(replace(new, dropped_through=old.dropped_through), freed, news, updated, listed)
        if replace(new, through=old.through) != old or new.through > old.through + NOTED_EVERY_S:
            await self._write(FREED, revision, new)
        self._through, self._belated = head.done, set()

    async def _with_shards(
        self, first: Freed, freed: Freeings, news: Freeings, updated: _Update, listed: set[str]
    ) -> Freed:
        """Moves the names that the first entry has no room for to their shards, where they then stay.

        It also clears out the shards of anybody who has been erased, and a few others in turn.
        """
        moving = {name: times for name, times in freed.items() if first.names.get(name) != times}
        if not (moving or first.has_shards):
            return first
        erased = [each for each in self._calendar.erased.each if first.through < each.until + NOTED_EVERY_S]
        turn = first.through // self._calendar.settings.every_s * SHARDS_A_TURN
        due, kept, needed = defaultdict[str, set[int]](set), dict(first.names), [set(map(stable_hash, listed))]
        for name in (*moving, *news, *range(turn, turn + SHARDS_A_TURN), *(n for each in erased for n in each.names)):
            due[shard_key(name)].add(name)
        for key, names in due.items():
            old, revision = await read_freed(self._ledger, key)
            own = {name: moving[name] for name in names & moving.keys()}
            own |= await updated(old.names, {name: news[name] for name in names & news.keys() & old.names.keys()})
            new = old.replaced_by(own, 0, needed, MOST_TIMES_IN_A_SHARD)
            await self._report_dropped(own, new, listed)
            if new != old:
                await self._write(key, revision, new)
            for name in own:
                kept.pop(name, None)
        return replace(first, names=kept, has_shards=True)

    async def _write(self, key: str, revision: int, freed: Freed) -> None:
        if not await self._ledger.swap(key, revision, msgspec.json.encode(freed)):
            raise RetryLater("another node has noted some")

    async def _report_dropped(self, freed: Freeings, kept: Freed, listed: set[str]) -> None:
        """Without its freeing, a listed name would go on to hide its next holder."""
        if dropped := freed.keys() - kept.names.keys():
            log.warning("There is no room to note when %d names were freed, so the oldest are forgotten.", len(dropped))
            lapsed = {name: freed[hashed][-1] for name in listed if (hashed := stable_hash(name)) in dropped}
            await self._decisions.lapse(lapsed)
