"""Who is behind a name, by the saved aliases and nicks. A result knows only the names used in its own range."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Set
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.casework.excerpts import Excerpts
from shoal.casework.nicks import Nicks
from shoal.casework.survey import Survey, all_retained
from shoal.identity.events import Hashes
from shoal.identity.holders import Identity, NameHolders
from shoal.identity.names import SHOWN_S, former_holder, founding_name, held_until
from shoal.refresh.archive.versions import Archive
from shoal.windows.calendar import Calendar
from shoal.windows.erasures import Stretch
from shoal.windows.seal.open_windows import OpenSlots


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


def _person(who: Identity, holders: NameHolders) -> Person:
    return Person(holders.shown(who), *who, holders.retaken(who) if who.until < math.inf else ())


def _tenure(name: str, now: float, holders: NameHolders) -> Stretch:
    """For a name that is lent to somebody who began under another, the freeings are those around that time."""
    name, ts = founding_name(name), held_until(name) or now
    who = holders.at(name, ts)
    return (who if who.name == name else holders.founder_at(name, math.nextafter(ts, math.inf)))[1:]


def _changes_of_hands(name: str, holders: NameHolders) -> list[float]:
    """The name's freeings, but for those after which its holder took it back."""
    changes, away_since = list[float](), math.inf
    for link, who in reversed(holders.links(name)):
        if link.frees:
            changes += [link.ts] * (link.ts < away_since)
        elif who.name == name:
            away_since = min(away_since, who.until)
    return changes[::-1]


class Names:
    def __init__(self, calendar: Calendar, excerpts: Excerpts, nicks: Nicks, archive: Archive) -> None:
        self._calendar, self._excerpts, self._nicks, self._archive = calendar, excerpts, nicks, archive

    async def people_known_as(self, name: str) -> set[Person]:
        """The other people who have had this folded name as an alias, or shown it as a nick.

        For a former holder's name, it is that person, whom earlier ranges showed under the bare name.
        """
        survey = await self._survey()
        if (until := held_until(name)) is not None:
            holders = await survey.including({founding := founding_name(name)}, with_messages=False)
            person = _person(holders.at(founding, until), holders)
            return {person if name in person.labels else Person(name, founding, person.since, until + SHOWN_S)}
        showing = await self._nicks.names_showing(name)
        holders = await survey.including({name, *showing}, with_messages=False)
        holders = await survey.including(passed_on := set(filter(holders.links, showing)))
        found = {*map(Identity, showing - passed_on), *(who for who, _ in holders.showing(name))}
        people = (_person(who, holders) for who in found.union(who for _, who in holders.links(name)))
        return {person for person in people if person.labels != {name}}

    async def person_called(self, label: str, end: float | None = None) -> Person:
        """Whom results call so now, or whom a range with this end does."""
        holders = await self._holders({founding_name(label)})
        return _person(holders.called(label, end or self._calendar.page.closed_through), holders)

    async def people_behind(self, names: Set[str]) -> dict[str, set[Person]]:
        """For each folded name that is or was an alias, the other people who have held it."""
        holders, people = await self._holders(names), defaultdict[str, set[Person]](set)
        for link, who in (each for name in names for each in holders.links(name)):
            if holders.shown(who) != link.user:
                people[link.user].add(_person(who, holders))
        return people

    async def tenures(self, names: Set[str], now: float) -> dict[str, Stretch]:
        """By the retained aliases, for each folded name's present holder, or for the former one that it names."""
        holders = await self._holders(set(map(founding_name, names)))
        return await asyncio.to_thread(lambda: {name: _tenure(name, now, holders) for name in names})

    async def aliased_since(self, since: int, are_wanted: Callable[[Hashes], Awaitable[NDArray[np.bool_]]]) -> set[str]:
        """At least the wanted names that have an alias in a closed window from that time on."""
        page = await self._calendar.refresh()
        life, closed = page.settings.alias_life, replace(all_retained(page), open=OpenSlots.as_of(page, ()))
        closed = replace(closed, since=max(int(life.end_of(since)), closed.since))  # a call looks a life further back
        return await self._excerpts.chains.aliased(closed, are_wanted)

    async def changes_of_hands(self, names: set[str]) -> dict[str, list[float]]:
        """The retained ones, for each of the names."""
        holders = await self._holders(names)
        return await asyncio.to_thread(lambda: {name: _changes_of_hands(name, holders) for name in names})

    async def _survey(self) -> Survey:
        await self._calendar.refresh()
        return Survey(self._calendar, self._excerpts, self._archive.head)

    async def _holders(self, names: Set[str]) -> NameHolders:
        return await (await self._survey()).including(names, with_messages=False)
