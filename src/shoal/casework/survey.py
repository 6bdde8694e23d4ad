"""Reads all the retained aliases and messages of more and more names, for a look-up or an erasure."""

import asyncio
import sys
from collections.abc import Set

import numpy as np

from shoal.casework.excerpts import HOLDER_PATIENCE_S, Excerpt, Excerpts, ReadNames
from shoal.casework.speakers import WhoSpoke
from shoal.casework.timing import TrueTiming
from shoal.identity.events import contested
from shoal.identity.holders import Identity
from shoal.records.record import Alias, Stamp, stable_hash
from shoal.records.reported import plain
from shoal.refresh.alias_search import AliasSearch, Reach, lanes_to_ask
from shoal.refresh.archive.entries import Head
from shoal.refresh.queries import lead_measured_to
from shoal.refresh.work.scope import Scope
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.open_windows import OpenSlots

CREW_PATIENCE_S = 30.0  # for messages, which may be in every window


class Survey:
    """Every message from `since` on is retained, and every alias from `aliases_since` on.

    It has read the `aliases` of the `names`. A caller that knows of `expired` freeings may set those. Only one that
    goes `both_ways` finds all of a person's names, since an alias to one of them may be in any lane.
    """

    def __init__(self, calendar: Calendar, excerpts: Excerpts, head: Head, both_ways: bool = False) -> None:
        self._calendar, self._excerpts, self._scope = calendar, excerpts, all_retained(page := calendar.page)
        self.since, self.aliases_since = retained_since(calendar)
        self._search = AliasSearch(self._read_aliases, self._ahead, page.settings.alias_life, head.clocks, both_ways)
        self.names, self.learn = self._search.names, self._search.learn
        self.aliases, self.expired = set[Alias](), set[Alias]()
        self._alias_floor, self._records, self._stamps = page.alias_floor, set[bytes](), set[Stamp]()
        measured_to = max(lead_measured_to(head, 0, self._scope.end, page.settings), self.since)
        self._timing, self._heard = TrueTiming(head.clocks, measured_to, self._scope.end, page.settings), set[str]()
        self._speakers: WhoSpoke | None = None

    async def including(self, names: Set[str], with_messages: bool = True) -> WhoSpoke:
        """And the aliases of every name that theirs lead to."""
        aliases = await self._search.including(names)
        aliases.update(each for each in self.expired if each.ts < self.aliases_since)
        unheard, records = contested(aliases).union(names if with_messages else ()) - self._heard, len(self._records)
        for excerpt in await self._ask(unheard, "own", with_messages=True):
            self._records.update(excerpt.messages)
            self._stamps.update(excerpt.stamps)
        self._heard |= unheard
        if self._speakers is None or aliases != self.aliases or len(self._records) > records:
            self.aliases = aliases
            self._speakers = await asyncio.to_thread(self._resolved)
        return self._speakers

    def _resolved(self) -> WhoSpoke:
        records, stamps, life = list(self._records), list(self._stamps), self._calendar.settings.alias_life
        timing = self._timing.measured(records, stamps, self.aliases) if records else self._timing
        aliases, said = (
            timing.aliases(self.aliases),
            timing.utterances(records, stamps, self.aliases) if records else [],
        )
        mistimed = set(plain(self.aliases)).difference(aliases)
        return WhoSpoke(aliases, said, life, self._scope.since, mistimed, self._scope.end)

    async def all_of(self, who: Identity) -> WhoSpoke:
        """Their names are sought first, so that the windows are searched for all of them at once."""
        names = {who.name}
        while True:
            while not (found := (await self.including(names, with_messages=False)).names_of(who)) <= names:
                names |= found
            if (speakers := await self.including(names)).names_of(who) <= names:
                return speakers

    async def spelt(self, hashes: Set[int]) -> set[str]:
        """The names with these hashes that any alias has."""
        near = await self._excerpts.chains.beside(self._scope, np.fromiter(hashes, np.uint64))
        aliases = (await self.including(near, with_messages=False)).aliases
        return {name for each in aliases for name in (each.user, each.same_as) if stable_hash(name) in hashes}

    async def _ahead(self, names: Set[str], both_ways: bool, most: int) -> tuple[set[str], bool]:
        return await self._excerpts.chains.ahead(self._scope, {}, names, both_ways, most)

    async def _read_aliases(self, names: Set[str], reach: Reach) -> list[Alias]:
        return [each for some in await self._ask(names, reach, with_messages=False) for each in some.reported_aliases]

    async def _ask(self, names: Set[str], reach: Reach, with_messages: bool) -> list[Excerpt]:
        by_lane = lanes_to_ask(names, reach, self._alias_floor, self._calendar.settings)
        call = ReadNames(0, self._scope, [], [] if reach == "own" else list(names), with_messages, None, reach != "own")
        patience_s = CREW_PATIENCE_S if with_messages else HOLDER_PATIENCE_S
        return await self._excerpts.ask_crews(call, by_lane, patience_s) if by_lane else []


def all_retained(page: Page) -> Scope:
    """It looks back at every record that is kept, in closed windows and open ones."""
    window_s, open_slots = page.settings.window_s, tuple(page.opened_in(page.closed + 1, sys.maxsize))
    closed_through, end = ((slot + 1) * window_s for slot in (page.closed, max((page.closed, *open_slots))))
    since = min(closed_through, page.kept.oldest * window_s)
    return Scope(end, end, closed_through, since, OpenSlots.as_of(page, open_slots))


def retained_since(calendar: Calendar) -> tuple[int, int]:
    """The times from which every message, and every alias, is still there."""
    page, window_s = calendar.page, calendar.settings.window_s
    return max(page.floor, page.lost_before) * window_s, max(page.alias_floor, page.lost_before) * window_s
