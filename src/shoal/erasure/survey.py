"""Reads the aliases and messages of more and more names, from the nodes that hold them."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

from shoal.casework.excerpts import Excerpts, ReadEveryAlias, ReadNames
from shoal.casework.names import all_retained
from shoal.erasure.holders import Identity, NameHolders, Utterance
from shoal.erasure.timing import TrueTiming
from shoal.identity.aliases import contested
from shoal.records.record import Alias, Stamp, stable_hash
from shoal.records.reported import plain
from shoal.refresh.archive.entries import Head
from shoal.refresh.archive.freed import Freeings
from shoal.refresh.queries import lead_measured_to
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar

CREW_PATIENCE_S = 30.0  # each node that is asked reads the whole lane
MOST_ROUNDS = 12  # each asks every lane for one more link of a chain; after these, it takes every alias at once


class Survey:
    """Every message from `since` on is retained, and every alias from `aliases_since` on.

    Older `freeings` are known from results, or were `noted` in the ledger. `aliases` and `said` are what has been read
    of the names that were asked about.
    """

    def __init__(
        self, calendar: Calendar, excerpts: Excerpts, head: Head, freeings: Iterable[Alias], noted: Freeings
    ) -> None:
        self._calendar, self._excerpts, self._scope = calendar, excerpts, all_retained(page := calendar.page)
        self.since, self.aliases_since = retained_since(calendar)
        self.aliases, self._touching = set[Alias](), defaultdict[str, set[Alias]](set)
        self.said, self._asked, self._heard, self._rounds = list[Utterance](), set[str](), set[str](), 0
        self._alias_floor, self._records, self._stamps = page.alias_floor, set[bytes](), set[Stamp]()
        measured_to = max(lead_measured_to(head, 0, self._scope.end, page.settings), self.since)
        self._timing = TrueTiming(head.clocks, measured_to, self._scope.end, page.settings)
        self._noted = noted
        self.learn(freeings)

    def learn(self, aliases: Iterable[Alias]) -> None:
        for alias in aliases:
            self._touching[alias.user].add(alias)
            self._touching[alias.same_as].add(alias)

    async def including(self, names: set[str], with_messages: bool = True) -> NameHolders:
        """And the aliases of every name that theirs lead to."""
        further = names - self._asked
        while further:
            await self._read_aliases(further)
            noted = (Alias(name, ts, name) for name in further for ts in self._noted.get(stable_hash(name), ()))
            self.learn(each for each in noted if each.ts < self.aliases_since)
            self._asked |= further
            found = {alias for name in further for alias in self._touching.get(name, ())}
            is_read = self._rounds > MOST_ROUNDS  # then it costs nothing to follow the chains backwards too
            further = {name for each in found if is_read or each.user in self._asked for name in _ends(each)}
            further -= self._asked
        self.aliases = {alias for name in self._asked for alias in self._touching.get(name, ())}
        await self._read_messages(contested(self.aliases).union(names if with_messages else ()) - self._heard)
        return await asyncio.to_thread(self._holders)

    def _holders(self) -> NameHolders:
        records, stamps, life = list(self._records), list(self._stamps), self._calendar.settings.alias_life
        timing = self._timing.measured(records, stamps, self.aliases)
        aliases = timing.aliases(self.aliases)
        self.said = timing.utterances(records, stamps, self.aliases)
        return NameHolders(aliases, self.said, life, self._scope.since, set(plain(self.aliases)).difference(aliases))

    async def all_of(self, who: Identity) -> NameHolders:
        holders = await self.including({who.name})
        while not (names := holders.names_of(who)) <= self._heard:
            holders = await self.including(names)
        return holders

    async def _read_aliases(self, names: set[str]) -> None:
        """An alias to one of the names may be in any lane."""
        self._rounds += 1
        if self._rounds <= MOST_ROUNDS + 1:
            kind, lanes = ReadNames if self._rounds <= MOST_ROUNDS else ReadEveryAlias, self._calendar.settings.lanes
            calls = (kind(lane, self._scope, [], [*names], False, None, True) for lane in range(lanes))
            for excerpt in await together(self._excerpts.ask_crew(call, CREW_PATIENCE_S) for call in calls):
                self.learn(excerpt.reported_aliases)

    async def _read_messages(self, names: set[str]) -> None:
        by_lane = self._calendar.settings.names_by_lane(names, self._alias_floor)
        calls = (ReadNames(lane, self._scope, [], some, True) for lane, some in by_lane.items())
        for excerpt in await together(self._excerpts.ask_crew(call, CREW_PATIENCE_S) for call in calls):
            self._records.update(excerpt.messages)
            self._stamps.update(excerpt.stamps)
        self._heard |= names


def retained_since(calendar: Calendar) -> tuple[int, int]:
    """The times from which every message, and every alias, is still there."""
    page, window_s = calendar.page, calendar.settings.window_s
    return max(page.floor, page.lost_before) * window_s, max(page.alias_floor, page.lost_before) * window_s


def _ends(alias: Alias) -> tuple[str, str]:
    return alias.user, alias.same_as
