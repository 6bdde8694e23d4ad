"""Who is behind a name, by the saved aliases and nicks. A result knows only the names used in its own range."""

import asyncio
import math
import sys
from collections import defaultdict
from collections.abc import Set
from typing import NamedTuple

from shoal.casework.excerpts import Excerpt, Excerpts, ReadNames
from shoal.casework.nicks import Nicks
from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases, Spoken, contested
from shoal.records.record import Alias, decode_message
from shoal.refresh.work.reading import Scope
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.seal.open_windows import OpenSlots


class Person(NamedTuple):
    """What results call them now. To a range that ends after `since`, and by `until`, they were just `name`."""

    shown: str
    name: str
    since: float = -math.inf
    until: float = math.inf

    def is_member(self, member: str | None, end: int) -> bool:
        return member == self.shown or (member == self.name and self.since < end <= self.until)


def all_retained(page: Page) -> Scope:
    """It looks back at every record that is kept, in closed windows and open ones."""
    window_s, open_slots = page.settings.window_s, tuple(page.opened_in(page.closed + 1, sys.maxsize))
    closed_through, end = ((slot + 1) * window_s for slot in (page.closed, max((page.closed, *open_slots))))
    since = min(closed_through, page.floor * window_s)
    return Scope(end, end, closed_through, since, OpenSlots(open_slots, page.roster))


class Names:
    def __init__(self, calendar: Calendar, excerpts: Excerpts, nicks: Nicks) -> None:
        self._calendar, self._excerpts, self._nicks = calendar, excerpts, nicks

    async def people_known_as(self, name: str) -> set[Person]:
        """The other people who have had this folded name as an alias, or shown it as a nick."""
        names = {name, *await self._nicks.names_showing(name)}
        people = {Person(each, each) for each in names}.union(*(await self.people_behind(names)).values())
        return {person for person in people if person.shown != name}

    async def people_behind(self, names: Set[str]) -> dict[str, set[Person]]:
        """For each folded name that is or was an alias, the other people who have held it."""
        scope = all_retained(page := await self._calendar.refresh())
        end, life = scope.end, page.settings.alias_life
        aliases, asked, further = list[Alias](), set[str](), set(names)
        while further:
            asked |= further
            aliases += [alias for excerpt in await self._read(further, scope) for alias in excerpt.aliases]
            further = {alias.same_as for alias in aliases} - asked
        spoken = await self._spoken(contested(aliases), scope)
        known, asked_about = Aliases(aliases, life, spoken), [each for each in aliases if each.user in names]
        holders = known.people([*asked_about, *known.retakings(end)], Team.solo())
        people = defaultdict[str, set[Person]](set)
        for alias in asked_about:
            holder = holders[alias]
            if (shown := known.shown(holder, holders, end)) != alias.user:
                people[alias.user].add(Person(shown, holder.name, *known.tenure(holder)))
        return people

    async def _spoken(self, names: set[str], scope: Scope) -> Spoken:
        """Whether a contested name spoke decides if one person passed through it, here as in a result."""
        excerpts = await self._read(names, scope, with_messages=True)
        messages = (decode_message(record) for excerpt in excerpts for record in excerpt.messages)
        return await asyncio.to_thread(Spoken.of, scope.since, ((each.user, each.ts) for each in messages))

    async def _read(self, names: set[str], scope: Scope, *, with_messages: bool = False) -> list[Excerpt]:
        by_lane = self._calendar.settings.names_by_lane(names, self._calendar.page.alias_floor)
        calls = (ReadNames(lane, scope, [], some, with_messages) for lane, some in by_lane.items())
        return await together(map(self._excerpts.ask_crew, calls))
