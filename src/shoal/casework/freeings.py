"""Notes the freeings that must outlast their aliases, after each period's result."""

import asyncio
from functools import partial

import msgspec

from shoal.casework.decisions import Decisions
from shoal.casework.names import Names
from shoal.identity.names import founding_name
from shoal.ledger.interface import Ledger
from shoal.records.record import stable_hash
from shoal.refresh.archive.freed import FREED, Freed, read_freed
from shoal.refresh.archive.versions import Archive
from shoal.runtime.network import RetryLater
from shoal.runtime.tasks import first_done, keep_trying
from shoal.windows.calendar import Calendar

LANE = 4  # its crew's first member does this; other duties have the lanes before it
LONGEST_PAUSE_S = 60.0


class FreeingsKeeper:
    def __init__(
        self, calendar: Calendar, ledger: Ledger, archive: Archive, names: Names, decisions: Decisions
    ) -> None:
        self._calendar, self._ledger, self._archive = calendar, ledger, archive
        self._names, self._decisions, self._through = names, decisions, 0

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
        memory, listed = await self._archive.memory(head), (await self._decisions.allowlist()).users
        names = await asyncio.to_thread(lambda: _by_hash(listed.union(*(each.members for each in memory.groups))))
        freed = {name: times for name, times in old.names.items() if name in names or memory.unread}
        changes = await self._names.changes_of_hands({*names.values()}, max(old.through, self._through))
        retained = max(self._calendar.page.alias_floor, page.lost_before) * page.settings.window_s
        for name, times in changes.items():
            expired = [ts for ts in freed.get(stable_hash(name), ()) if ts < retained]
            freed[stable_hash(name)] = sorted({*expired, *times})
        new = Freed.fitting(freed, head.done)
        if new.names != old.names and not await self._ledger.swap(FREED, revision, msgspec.json.encode(new)):
            raise RetryLater("another node has noted some")
        self._through = head.done


def _by_hash(members: set[str]) -> dict[int, str]:
    return {stable_hash(name): name for name in map(founding_name, members)}
