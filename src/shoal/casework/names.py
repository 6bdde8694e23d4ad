"""Who is behind a name, by the saved aliases and nicks. A result knows only the names used in its own range."""

import asyncio
import contextlib
import logging
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Set
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shoal.casework.excerpts import Excerpts
from shoal.casework.member_list import Lineup
from shoal.casework.nicks import Nicks
from shoal.casework.survey import Survey, all_retained, retained_since
from shoal.identity.events import Hashes
from shoal.identity.holders import Identity, NameHolders
from shoal.identity.names import SHOWN_S, former_holder, founding_name, held_until
from shoal.records.record import stable_hash, stable_hashes
from shoal.refresh.archive.continuity import MOST_NAMES_NOTED, NameNote
from shoal.refresh.archive.versions import Archive
from shoal.refresh.work.scope import Scope
from shoal.refresh.work.tables import TooLarge
from shoal.windows.calendar import Calendar, Page
from shoal.windows.erasures import Stretch
from shoal.windows.seal.open_windows import OpenSlots

log = logging.getLogger(__name__)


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

    def label_at(self, end: int) -> str | None:
        """What a range that ends then calls them, if they had come by then."""
        if self.is_member(self.name, end):
            return self.name
        if self.since >= end:
            return None
        return former_holder(self.name, self.until) if self.shown == self.name else self.shown


class Holders(NamedTuple):
    """The `people` who are known to have had a name, each with one such time. If it `has_passed`, several have."""

    people: dict[Person, float]
    has_passed: bool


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


def _closed_since(page: Page, since: int) -> Scope:
    closed = replace(all_retained(page), open=OpenSlots.as_of(page, ()))
    first = int(page.settings.alias_life.end_of(since))  # a call looks a life further back
    return replace(closed, since=max(first, closed.since))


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

    async def labels_at(self, people: Set[tuple[str, int]], end: int) -> dict[tuple[str, int], str]:
        """What a range with this end calls those who had come by then. Each is a label, and the end of its range."""
        moved = [each for each in people if each[1] != end]
        labels = {each: each[0] for each in people if each[1] == end}
        if moved:
            holders = await self._holders({founding_name(label) for label, _ in moved})
            found = await asyncio.to_thread(lambda: [_person(holders.called(*each), holders) for each in moved])
            labels |= {each: label for each, it in zip(moved, found, strict=True) if (label := it.label_at(end))}
        return labels

    async def people_behind(self, names: Set[str]) -> dict[str, set[Person]]:
        """For each folded name that is or was an alias, the other people who have held it."""
        holders, people = await self._holders(names), defaultdict[str, set[Person]](set)
        for link, who in (each for name in names for each in holders.links(name)):
            if holders.shown(who) != link.user:
                people[link.user].add(_person(who, holders))
        return people

    async def holders_of(self, names: Set[str]) -> dict[str, Holders]:
        """For each of these folded names that an alias has given or freed."""
        survey = await self._survey()
        known = await survey.including(names, with_messages=False)
        known = await survey.including(set(filter(known.links, names)))
        freed = await self._archive.freeings(names)

        def holders(name: str) -> Holders:
            held, expired = known.of(name), any(ts < survey.aliases_since for ts in freed.get(stable_hash(name), ()))
            earlier = {who for link, who in known.links(name) if link.frees and link.ts < max(held.values(), default=0)}
            people = {_person(who, known): ts for who, ts in held.items()}
            return Holders(people, expired or len({*held, *earlier}) > 1)

        return {name: holders(name) for name in sorted(names) if known.links(name) or stable_hash(name) in freed}

    async def with_every_name(self, names: Set[str], whom: Callable[[NameHolders], Iterable[Identity]]) -> NameHolders:
        """With the aliases of these names, and of all the others that some of their holders have had."""
        survey, asked = await self._survey(both_ways=True), set[str]()
        while True:
            holders = await survey.including(asked := asked | names, with_messages=False)
            if (names := {name for who in whom(holders) for name in holders.names_of(who)}) <= asked:
                return holders

    async def tenures(self, names: Set[str], now: float) -> dict[str, Stretch]:
        """By the retained aliases, for each folded name's present holder, or for the former one that it names."""
        holders = await self._holders_of_just(set(map(founding_name, names)))
        return await asyncio.to_thread(lambda: {name: _tenure(name, now, holders) for name in names})

    async def retaken(self, times: Mapping[str, float]) -> dict[str, Stretch]:
        """The first tenure of each name's holder at its time, if they had left the name and taken it back by then."""
        holders = await self._holders_of_just(times.keys())
        tenures = await asyncio.to_thread(lambda: {name: _tenure(name, ts, holders) for name, ts in times.items()})
        return {name: (since, until) for name, (since, until) in tenures.items() if until < times[name]}

    async def aliased_since(self, since: int, are_wanted: Callable[[Hashes], Awaitable[NDArray[np.bool_]]]) -> set[str]:
        """At least the wanted names that have an alias in a closed window from that time on."""
        return await self._excerpts.chains.aliased(_closed_since(await self._calendar.refresh(), since), are_wanted)

    async def renames(self, hashes: Hashes, since: int) -> Lineup:
        """The people who have been given a name since that time, where it or their own has one of these hashes.

        Each has the other names that are still theirs, as a range that ends now would note them.
        """
        page = await self._calendar.refresh()
        names, holders = await self._given_to(hashes, _closed_since(page, since))
        notes, retaken = dict[str, NameNote](), set[str]()
        lasts = (links[-1] for name in names if holders and (links := holders.links(name)))
        for link, who in sorted(lasts, key=lambda each: each[0].ts):
            if holders and not link.frees:
                note = notes.get(shown := holders.shown(who), NameNote(max(who.since, 0.0)))
                if link.user != who.name:
                    notes[shown] = note._replace(names=(*note.names, link.user)[-MOST_NAMES_NOTED:])
                elif link.user == shown:
                    notes[shown] = note
                    retaken.add(shown)
        lineup, others = await self.lineup_of(notes, page.closed_through, retaken), [it.names for it in notes.values()]
        expired = await self._archive.freeings(name for some in others for name in some)

        def last_freed(name: str) -> float:
            retained = (link.ts for link, _ in (holders.links(name) if holders else ()) if link.frees)
            return max([0.0, *expired.get(stable_hash(name), ()), *retained])

        for shown, label in lineup.labels.items():
            taken = tuple((name, freed) for name in label.other_names if (freed := last_freed(name)))
            lineup.labels[shown] = replace(label, taken=taken)
        return lineup

    async def _given_to(self, hashes: Hashes, scope: Scope) -> tuple[set[str], NameHolders | None]:
        """The names beside those with these hashes, and all that the same people went on to from there."""
        names, followed, holders = set[str](), set[str](), None
        people = set[Identity]()
        while len(hashes) and (more := await self._excerpts.chains.beside(scope, hashes) - names):
            holders = await self._holders(names := names | more)
            given = [(link, who) for name in names for link, who in holders.links(name) if not link.frees]
            are_known = np.isin(stable_hashes(link.same_as for link, _ in given), hashes)
            people = people or {who for _, who in compress(given, are_known)}
            left = (link.user for link, who in given if who in people and holders.links(link.user)[-1][0] != link)
            hashes = stable_hashes(onward := set(left) - followed)
            followed |= onward
        return names, holders

    async def lineup_of(self, notes: Mapping[str, NameNote], end: int, retaken: Set[str] = frozenset()) -> Lineup:
        """Of people as the retained aliases show them. As a result does, it adds the freeings that have expired."""
        freed, (_, retained) = await self._archive.freeings(notes), retained_since(self._calendar)

        def noted(name: str) -> NameNote:
            before = min(held_until(name) or retained, retained)
            earlier = (ts for ts in freed.get(stable_hash(founding_name(name)), ()) if ts < before)
            return notes[name]._replace(since=notes[name].since or max(earlier, default=0.0))

        return await asyncio.to_thread(lambda: Lineup.noted({name: noted(name) for name in notes}, end, retaken))

    async def changes_of_hands(self, names: set[str]) -> dict[str, list[float]]:
        """The retained ones, for each of the names. One with more aliases than memory holds up no other."""
        try:
            holders = await self._holders_of_just(names)
        except TooLarge as error:
            if len(each := sorted(names)) > 1:
                return await self.changes_of_hands({*each[::2]}) | await self.changes_of_hands({*each[1::2]})
            log.warning("It cannot be noted when a name was freed: %s.", error)
            return {}
        return await asyncio.to_thread(lambda: {name: _changes_of_hands(name, holders) for name in names})

    async def _holders_of_just(self, names: Set[str]) -> NameHolders:
        """Recycled names lead to everybody's aliases, and then only those in force at the time are followed."""
        with contextlib.suppress(TooLarge):
            return await self._holders(names)
        return await (await self._survey()).tracing(names)

    async def _survey(self, both_ways: bool = False) -> Survey:
        await self._calendar.refresh()
        return Survey(self._calendar, self._excerpts, self._archive.head, both_ways)

    async def _holders(self, names: Set[str]) -> NameHolders:
        return await (await self._survey()).including(names, with_messages=False)
