"""Who is behind a name, by the saved aliases and nicks. A result knows only the names used in its own range."""

import asyncio
import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Set
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from shoal.casework.excerpts import Excerpt, Excerpts, ReadEveryAlias, ReadNames
from shoal.casework.nicks import Nicks
from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases, Holder, Spoken, contested
from shoal.identity.clocks import KnownClocks
from shoal.identity.names import SHOWN_S, former_holder, founding_name, held_until
from shoal.identity.repeats import standing
from shoal.records.record import Alias, Message, decode_message, fold
from shoal.refresh.archive.versions import Archive
from shoal.refresh.work.scope import Scope
from shoal.runtime.tasks import together
from shoal.windows.calendar import Calendar, Page
from shoal.windows.erasures import Stretch
from shoal.windows.seal.open_windows import OpenSlots

LANES_AT_ONCE = 8


class Person(NamedTuple):
    """What results call them now. To a range that ends after `since`, and by `until`, they were just `name`.

    So they were in each of the stretches for which they had it `again`.
    """

    shown: str
    name: str
    since: float = -math.inf
    until: float = math.inf
    again: tuple[Stretch, ...] = ()

    @property
    def labels(self) -> set[str]:
        """All that any result may call them. One who has taken their name back was a former holder in between."""
        return {self.shown, self.name, *([former_holder(self.name, self.until)] if self.until < math.inf else [])}

    def is_member(self, member: str | None, end: int) -> bool:
        if member == self.name:
            return any(since < end <= until for since, until in ((self.since, self.until), *self.again))
        return member in self.labels


def all_retained(page: Page) -> Scope:
    """It looks back at every record that is kept, in closed windows and open ones."""
    window_s, open_slots = page.settings.window_s, tuple(page.opened_in(page.closed + 1, sys.maxsize))
    closed_through, end = ((slot + 1) * window_s for slot in (page.closed, max((page.closed, *open_slots))))
    since = min(closed_through, page.floor * window_s)
    return Scope(end, end, closed_through, since, OpenSlots.as_of(page, open_slots))


class _Saved(NamedTuple):
    """The retained aliases of some names, and of all that they lead to."""

    aliases: list[Alias]
    known: Aliases
    scope: Scope
    retaken: dict[str, dict[Stretch, list[Stretch]]]  # what `_retaken` has worked out so far

    def behind(self, names: Set[str]) -> dict[str, set[Person]]:
        asked_about, people = [each for each in self.aliases if each.user in names], defaultdict[str, set[Person]](set)
        holders = self._holders(asked_about)
        for alias in asked_about:
            if (person := self._person(holders[alias], holders)).shown != alias.user:
                people[alias.user].add(person)
        return people

    def of_aliases(self, aliases: Iterable[Alias]) -> set[Person]:
        holders = self._holders(wanted := list(aliases))
        return {self._person(holders[alias], holders) for alias in wanted}

    def at(self, speeches: Iterable[tuple[str, float]]) -> set[Person]:
        """Who spoke under these names at these times."""
        behind, holders = self._behind(speeches)
        return {self._person(each, holders) for each in behind.values()}

    def tenures(self, times: Mapping[str, float]) -> dict[str, Stretch]:
        """The freeings of each name between which it was the own name of whoever had it at its time.

        For a name that is lent to somebody who began under another, they are those around that time.
        """
        behind, _ = self._behind(times.items())
        return {at.name: self.known.tenure(who if who.name == at.name else at) for at, who in behind.items()}

    def _behind(self, speeches: Iterable[tuple[str, float]]) -> tuple[dict[Holder, Holder], dict[Alias, Holder]]:
        moments = {Holder(name, math.nextafter(ts, math.inf)) for name, ts in speeches}  # after a freeing just then
        lent = {each: alias for each in moments if (alias := self.known.in_force(*each))}
        holders = self._holders(lent.values())
        return {each: holders[lent[each]] if each in lent else each for each in moments}, holders

    def changes_of_hands(self, name: str) -> list[float]:
        """The name's freeings, but for those after which its holder took it back."""
        history = [each for each in self.known.of_names({name: 0}) if each.ts < math.inf]
        holders = self.known.people([each for each in history if each.same_as != name], Team.solo())
        away = [(self.known.tenure(who)[1], alias.ts) for alias, who in holders.items() if who.name == name]
        freeings = (each.ts for each in history if each.same_as == name)
        return [ts for ts in freeings if not any(left <= ts <= back for left, back in away)]

    def _holders(self, wanted: Iterable[Alias]) -> dict[Alias, Holder]:
        return self.known.people([*wanted, *self.known.retakings(self.scope.end)], Team.solo())

    def _person(self, holder: Holder, holders: dict[Alias, Holder]) -> Person:
        since, until = tenure = self.known.tenure(holder)
        again = self._retaken(holder.name).get(tenure, ()) if until < math.inf else ()
        return Person(self.known.shown(holder, holders, self.scope.end), holder.name, since, until, tuple(again))

    def _retaken(self, name: str) -> dict[Stretch, list[Stretch]]:
        """When the name was back with each of its former holders, by their tenure."""
        if name not in self.retaken:
            history, found = self.known.of_names({name: 0}), dict[Stretch, list[Stretch]]()
            holders = self.known.people([each for each in history if each.same_as != name], Team.solo())
            for alias, following in pairwise(history):
                if (who := holders.get(alias)) and who.name == name:
                    found.setdefault(self.known.tenure(who), []).append((alias.ts, following.ts))
            self.retaken[name] = found
        return self.retaken[name]


class Names:
    def __init__(self, calendar: Calendar, excerpts: Excerpts, nicks: Nicks, archive: Archive) -> None:
        self._calendar, self._excerpts, self._nicks, self._archive = calendar, excerpts, nicks, archive

    async def people_known_as(self, name: str) -> set[Person]:
        """The other people who have had this folded name as an alias, or shown it as a nick.

        For a former holder's name, it is that person, whom earlier ranges showed under the bare name.
        """
        if (until := held_until(name)) is not None:
            saved = await self._saved({founding := founding_name(name)})
            (person,) = saved.at([(founding, until)])
            return {person if name in person.labels else Person(name, founding, person.since, until + SHOWN_S)}
        showing = await self._nicks.names_showing(name)
        saved = await self._saved({name, *showing})
        passed_on = showing.intersection(alias.user for alias in saved.aliases)
        shown_at = [
            (each.user, each.ts) for each in await self._messages(passed_on, saved.scope) if fold(each.nick) == name
        ]
        people = {Person(each, each) for each in showing - passed_on} | saved.at(shown_at)
        people |= saved.of_aliases(each for each in saved.aliases if each.user == name)
        return {person for person in people if person.labels != {name}}

    async def people_behind(self, names: Set[str]) -> dict[str, set[Person]]:
        """For each folded name that is or was an alias, the other people who have held it."""
        return (await self._saved(names)).behind(names)

    async def tenures(self, names: Set[str], now: float) -> dict[str, Stretch]:
        """By the retained aliases, for each folded name's present holder, or for the former one that it names."""
        saved = await self._saved(set(map(founding_name, names)))

        def work_out() -> dict[str, Stretch]:
            found = saved.tenures(dict.fromkeys(names, now))
            for name in names:
                if (until := held_until(name)) is not None:
                    (found[name],) = saved.tenures({founding_name(name): until}).values()
            return found

        return await asyncio.to_thread(work_out)

    async def aliased_since(self, since: int, wanted: Callable[[Iterable[str]], set[str]]) -> set[str]:
        """Those that are `wanted` of the names that have an alias in a closed window from `since` on."""
        page, room = await self._calendar.refresh(), asyncio.Semaphore(LANES_AT_ONCE)
        earlier = list(page.opened_in(0, page.settings.slot(since)))
        closed = replace(all_retained(page), open=OpenSlots.as_of(page, ()))

        async def in_lane(lane: int) -> set[str]:
            async with room:
                excerpt = await self._excerpts.ask_crew(ReadEveryAlias(lane, closed, earlier, [], False))
            return wanted(alias.user for alias in excerpt.aliases)

        return set[str]().union(*await together(map(in_lane, range(page.settings.lanes))))

    async def changes_of_hands(self, names: set[str]) -> dict[str, list[float]]:
        """The retained ones, for each of the names."""
        saved = await self._saved(names)
        return await asyncio.to_thread(lambda: {name: saved.changes_of_hands(name) for name in names})

    async def _saved(self, names: Set[str]) -> _Saved:
        scope = all_retained(page := await self._calendar.refresh())
        aliases, asked, further = list[Alias](), set[str](), set(names)
        while further:
            asked |= further
            aliases += [alias for excerpt in await self._read(further, scope) for alias in excerpt.reported_aliases]
            further = {alias.same_as for alias in aliases} - asked
        aliases = standing(aliases, KnownClocks(self._archive.head.clocks))
        spoken = await self._spoken(contested(aliases), scope)
        return _Saved(aliases, Aliases(aliases, page.settings.alias_life, spoken), scope, {})

    async def _messages(self, names: set[str], scope: Scope) -> list[Message]:
        excerpts = await self._read(names, scope, with_messages=True)
        return await asyncio.to_thread(
            lambda: [decode_message(each) for excerpt in excerpts for each in excerpt.messages]
        )

    async def _spoken(self, names: set[str], scope: Scope) -> Spoken:
        """Whether a contested name spoke decides if one person passed through it, here as in a result."""
        messages = await self._messages(names, scope)
        return await asyncio.to_thread(Spoken.of, scope.since, ((each.user, each.ts) for each in messages))

    async def _read(self, names: set[str], scope: Scope, *, with_messages: bool = False) -> list[Excerpt]:
        by_lane = self._calendar.settings.names_by_lane(names, self._calendar.page.alias_floor)
        calls = (ReadNames(lane, scope, [], some, with_messages) for lane, some in by_lane.items())
        return await together(map(self._excerpts.ask_crew, calls))
