"""Who held each of a few names when, by the rules that results follow. Look-ups and erasures ask this. No I/O."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from operator import attrgetter
from typing import NamedTuple

from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases
from shoal.identity.clocks import KnownClocks
from shoal.identity.events import NameLink
from shoal.identity.name_table import Bounds, NameHistory, NameTable
from shoal.identity.names import SAME_EVENT_S, founding_name, held_until
from shoal.identity.timeline import NOTHING_KNOWN, Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias
from shoal.records.renewals import Renewal


class Identity(NamedTuple):
    """The person who began under `name`, between two freeings of it."""

    name: str
    since: float = -math.inf
    until: float = math.inf


class NameSpell(NamedTuple):
    """Whose the messages under a name are, from `start` to before `end`."""

    start: float
    end: float
    who: Identity


class NameHolders:
    """It needs every standing alias of the names that it is asked about, and of the names that those lead to.

    People are `shown` as by a range that ends `now`.
    """

    def __init__(self, aliases: list[Alias], life: Lifetime, now: float, spoken: Spoken = NOTHING_KNOWN) -> None:
        known = Aliases(NameHistory(NameTable(aliases), KnownClocks(()), Bounds(), Team.solo()), life, now, spoken)
        names = list({alias.user for alias in aliases})
        links = [*known.links_of(names), *(NameLink(name, math.inf, name, math.inf) for name in names)]
        holders = known.people(links, Team.solo())
        people = [Identity(each.name, *tenure) for each, tenure in zip(holders, known.tenures(holders), strict=True)]
        self.in_force, self._life, self._shown = (
            known.in_force,
            life,
            dict(zip(people, known.shown(holders), strict=True)),
        )
        self._links, self._spells = (
            defaultdict[str, list[tuple[NameLink, Identity]]](list),
            dict[str, list[NameSpell]](),
        )
        self._founders = defaultdict[str, list[Identity]](list)
        for link, who in zip(links, people, strict=True):
            self._links[link.user] += [(link, who)] * (link.ts < math.inf)
            self._founders[link.user] += [who] * link.frees
        self._givings, latest = defaultdict[Identity, list[Alias]](list), dict[tuple[str, str], Identity]()
        in_effect = {Alias(*link[:3]): who for link, who in zip(links, people, strict=True)}
        given = {link[:2]: who for link, who in zip(links, people, strict=True) if not link.frees}
        for alias in sorted((each for each in aliases if each.user != each.same_as), key=lambda each: each.ts):
            if isinstance(alias, Renewal):
                who = given[alias.user, alias.ts]
            else:
                who = latest[alias.user, alias.same_as] = in_effect.get(alias) or latest[alias.user, alias.same_as]
            self._givings[who].append(alias)

    def givings_to(self, who: Identity) -> list[Alias]:
        """With the other relays' reports that only repeat them."""
        return self._givings.get(who, [])

    def names_of(self, who: Identity) -> set[str]:
        return {who.name, *(alias.user for alias in self.givings_to(who))}

    def links(self, name: str) -> list[tuple[NameLink, Identity]]:
        """In order, each with the person that it gives the name to, or whose own name it no longer is."""
        return self._links.get(name, [])

    def founder_at(self, name: str, ts: float) -> Identity:
        """Whoever began under the name, and had not freed it before that time."""
        founders = self._founders.get(name, [Identity(name)])
        return founders[bisect_left(founders, ts, key=lambda who: who.until)]

    def spells(self, name: str) -> list[NameSpell]:
        """They cover all time, in order."""
        if name not in self._spells:
            self._spells[name] = list(self._find_spells(name))
        return self._spells[name]

    def _find_spells(self, name: str) -> Iterator[NameSpell]:
        first, last = ((NameLink(name, ts, name, ts), Identity(name)) for ts in (-math.inf, math.inf))
        for (link, who), (following, _) in pairwise([first, *self.links(name), last]):
            lent_until = link.ts if link.frees else min(link.lapses_at(self._life), following.ts)
            if link.ts < lent_until:
                yield NameSpell(link.ts, lent_until, who)
            if lent_until < following.ts:
                yield NameSpell(lent_until, following.ts, self.founder_at(name, following.ts))

    def during(self, name: str, start: float, end: float) -> list[NameSpell]:
        """The spells that overlap the time from `start` to before `end`."""
        spells, begins = self.spells(name), attrgetter("start")
        return spells[bisect_right(spells, start, key=begins) - 1 : bisect_left(spells, end, key=begins)]

    def at(self, name: str, ts: float) -> Identity:
        return self.during(name, ts, math.nextafter(ts, math.inf))[0].who

    def lent_throughout(self, name: str, start: float, end: float) -> Identity | None:
        """The person whom aliases gave the name to for all of that time, if there is one."""
        holders = {each.who for each in self.during(name, start, end)}
        return who if len(holders) == 1 and (who := holders.pop()).name != name else None

    def retaken(self, who: Identity) -> tuple[tuple[float, float], ...]:
        """From each time that they took their first name back, to that name's next alias."""
        links, times = self.links(who.name), (each.ts for each in self.givings_to(who) if each.user == who.name)
        following = ((ts, bisect_right(links, ts, key=lambda each: each[0].ts)) for ts in times)
        theirs = ((ts, place) for ts, place in following if links[place - 1][1] == who)
        return tuple((ts, links[place][0].ts if place < len(links) else math.inf) for ts, place in theirs)

    def shown(self, who: Identity) -> str:
        return self._shown.get(who, who.name)

    def called(self, label: str, end: float) -> Identity:
        """Whom a result that ends then calls so, if it knew the same aliases."""
        name = founding_name(label)
        if (ts := held_until(label)) is not None:
            who = self.founder_at(name, ts)
            is_repeat = ts - who.since < min(SAME_EVENT_S, who.until - ts)  # it knew another relay's copy of a freeing
            return self.founder_at(name, who.since) if is_repeat else who
        holder = self.at(name, math.nextafter(end, -math.inf))
        return holder if holder.name == name else self.founder_at(name, end)
