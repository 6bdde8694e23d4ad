"""Reads all the retained aliases and messages of more and more names, for a look-up or an erasure."""

import asyncio
import sys
from collections.abc import Set

import numpy as np

from shoal.casework.excerpts import EVERYTHING, HOLDER_PATIENCE_S, Excerpt, Excerpts, Portion, ReadNames
from shoal.casework.members_messages import MOST_MEMORY
from shoal.casework.outline import outline
from shoal.casework.speakers import Utterance, WhoSpoke
from shoal.casework.timing import TrueTiming
from shoal.identity.events import contested
from shoal.identity.holders import Identity
from shoal.records.record import Alias, Stamp, stable_hash
from shoal.records.renewals import sent_by_relays
from shoal.records.reported import plain
from shoal.refresh.alias_search import AliasSearch, Reach, lanes_to_ask
from shoal.refresh.archive.entries import Head
from shoal.refresh.listing_memory import Load
from shoal.refresh.queries import lead_measured_to
from shoal.refresh.work.scope import Scope
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.open_windows import OpenSlots

CREW_PATIENCE_S = 30.0  # for messages, which may be in every window
MOST_SIGHTED = 50_000  # of the newest records, whose notes an erasure takes out; 530 kB of its entry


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
        self.last_moves = dict[str, float]()  # as in an excerpt, of the names whose messages it has read
        self._alias_floor, self._records, self._stamps = page.alias_floor, set[bytes](), set[Stamp]()
        measured_to = max(lead_measured_to(head, 0, self._scope.end, page.settings), self.since)
        self._timing, self._heard = TrueTiming(head.clocks, measured_to, self._scope.end, page.settings), set[str]()
        self._speakers: WhoSpoke | None = None
        self._weight = 0  # of the messages of the names that it has heard; past MOST_MEMORY it holds no records

    async def including(self, names: Set[str], with_messages: bool = True) -> WhoSpoke:
        """And the aliases of every name that theirs lead to."""
        return await self._with(await self._search.including(names), names if with_messages else set())

    async def tracing(self, names: Set[str]) -> WhoSpoke:
        """For a new survey. The answer is good only for who had these very names."""
        return await self._with(await self._search.tracing(names), set())

    async def _with(self, aliases: set[Alias], speakers: Set[str]) -> WhoSpoke:
        aliases.update(each for each in self.expired if each.ts < self.aliases_since)
        weight = self._weight
        await self._hear(contested(aliases).union(speakers) - self._heard)
        if self._speakers is None or aliases != self.aliases or self._weight > weight:
            self.aliases, self._speakers = aliases, None
            is_heavy = self._weight > MOST_MEMORY
            self._speakers = await (self._outlined() if is_heavy else asyncio.to_thread(self._resolved))
        return self._speakers

    async def _hear(self, names: Set[str]) -> None:
        excerpts = await self._ask(names, "own", with_messages=True, portion=Portion(MOST_MEMORY))
        self.last_moves.update(each for excerpt in excerpts for each in excerpt.last_moves.items())
        weight = self._weight + sum(map(_weight_of, excerpts))
        if weight > MOST_MEMORY:
            self._records, self._stamps, excerpts = set(), set(), []
        elif any(each.weights for each in excerpts):  # a lane had more than its share
            excerpts = await self._ask(names, "own", with_messages=True)
        for excerpt in excerpts:
            self._records.update(excerpt.messages)
            self._stamps.update(excerpt.stamps)
        self._weight = weight
        self._heard |= names

    def _resolved(self) -> WhoSpoke:
        return self._speakers_of(*self._timed(self._timing, list(self._records), list(self._stamps)))

    async def _outlined(self) -> WhoSpoke:
        """Reads the messages in parts, by their ids, which copies share. All go by the same clocks in the end."""
        parts, settings = -(-self._weight // MOST_MEMORY), self._calendar.settings

        def outlined(timing: TrueTiming, excerpts: list[Excerpt]) -> tuple[TrueTiming, list[Utterance]]:
            records = {record for each in excerpts for record in each.messages}
            timing, said = self._timed(timing, list(records), list({it for each in excerpts for it in each.stamps}))
            return timing, outline(
                said, {*self.aliases, *timing.aliases(self.aliases)}, settings, MOST_SIGHTED // parts
            )

        async def read(part: int, timing: TrueTiming) -> tuple[TrueTiming, list[Utterance]]:
            async with self._excerpts.heavy_turn:
                excerpts = await self._ask(self._heard, "own", with_messages=True, portion=Portion(None, part, parts))
                return await asyncio.to_thread(outlined, timing, excerpts)

        timing, found = self._timing, list[tuple[TrueTiming, list[Utterance]]]()
        for part in range(parts):
            found.append(await read(part, timing))
            timing = found[-1][0]
        found = [each if each[0] == timing else await read(part, timing) for part, each in enumerate(found)]
        return await asyncio.to_thread(self._speakers_of, timing, [each for _, said in found for each in said])

    def _timed(
        self, timing: TrueTiming, records: list[bytes], stamps: list[Stamp]
    ) -> tuple[TrueTiming, list[Utterance]]:
        if not records:
            return timing, []
        timing = timing.measured(records, stamps, self.aliases)
        return timing, timing.utterances(records, stamps, self.aliases)

    def _speakers_of(self, timing: TrueTiming, said: list[Utterance]) -> WhoSpoke:
        aliases, life = timing.aliases(self.aliases), self._calendar.settings.alias_life
        mistimed = set(plain(sent_by_relays(self.aliases))).difference(aliases)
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

    async def _ask(
        self, names: Set[str], reach: Reach, with_messages: bool, portion: Portion = EVERYTHING
    ) -> list[Excerpt]:
        by_lane = lanes_to_ask(names, reach, self._alias_floor, self._calendar.settings)
        share, is_wide = portion._replace(most=portion.most and portion.most // max(len(by_lane), 1)), reach != "own"
        call = ReadNames(0, self._scope, [], list(names) if is_wide else [], with_messages, None, is_wide, share)
        patience_s = CREW_PATIENCE_S if with_messages else HOLDER_PATIENCE_S
        return await self._excerpts.ask_crews(call, by_lane, patience_s) if by_lane else []


def _weight_of(excerpt: Excerpt) -> int:
    return sum(excerpt.weights.values()) + Load(len(excerpt.messages), sum(map(len, excerpt.messages))).memory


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
