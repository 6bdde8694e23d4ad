"""Which person a name belongs to at a given time, and what a range calls them.

An alias's person depends on that alias alone, since its `same_as` is resolved at the alias's own time.
An alias of a name to itself frees it. Whoever holds the name after that is a new person.
"""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import distinct, matches
from shoal.collectives.team import Team
from shoal.identity.chains import Chains, Holder, Walks, onward_from
from shoal.identity.events import Hashes, NameLink, Places, Times
from shoal.identity.name_table import NameHistory
from shoal.identity.names import former_holder, held_until
from shoal.identity.timeline import NONE, NOTHING_KNOWN, NameTimeline, Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.record import stable_hashes

WHOLE_FROM = 1 / 8  # once a look-up needs this share of the events, they are all put in order, and kept

Tenure = tuple[float, float]


class Aliases:
    """One seat's, for a range that ends at `end`.

    `held_since` says when the names of those who have been `shown` were last freed before them. It is 0 for one who had
    the name first and has taken it back.
    """

    def __init__(self, history: NameHistory, life: Lifetime | int, end: float, spoken: Spoken = NOTHING_KNOWN) -> None:
        self._history, self._life, self._end, self._spoken = history, Lifetime.of(life), end, spoken
        self._whole: NameTimeline | None = None
        self._ends, self.held_since = dict[Holder, Holder](), dict[str, float]()

    def _timeline(self, names: Hashes | None) -> NameTimeline:
        if self._whole is None:
            if names is not None and len((some := self._history.events(names)).name) < WHOLE_FROM * self._history.size:
                return NameTimeline(some, self._life, self._spoken)
            self._whole = NameTimeline(self._history.events(None), self._life, self._spoken)
        return self._whole

    def applying(self, names: Sequence[str], user: NDArray[np.int32], ts: Times) -> tuple[list[NameLink], Places]:
        """Some links, and for each message of the name with that number a place among them, or NONE.

        It is that of the link which gives the message to another name, or else of the name's next freeing. If the
        name has been freed before, there is one at infinity.
        """
        numbers, places = _ranked(user)
        timeline = self._timeline(hashes := stable_hashes([names[number] for number in numbers.tolist()]))
        rows, beyond = timeline.applying(hashes, places, ts), len(timeline.frees)
        rows = np.where((rows == NONE) & timeline.were_freed(hashes)[places], beyond + places, rows)
        used, which = _ranked(np.append(NONE, rows) + 1)
        owner, used = np.empty(len(used), np.int32), used[1:] - 1
        owner[which[1:]] = user
        owners, real = [names[number] for number in owner[1:].tolist()], used[used < beyond]
        last = [NameLink(name, math.inf, name, math.inf) for name in owners[len(real) :]]
        return [*_links(timeline, owners, real), *last], which[1:] - 1

    def apply_to(self, names: Hashes, ts: Times) -> NDArray[np.bool_]:
        """Whether `applying` would have a link for a record of each name's hash and time."""
        if not (len(names) and self._history.size):
            return np.zeros(len(names), np.bool_)
        hashes, places = np.unique(names, return_inverse=True)
        timeline = self._timeline(hashes)
        return np.asarray((timeline.applying(hashes, places, ts) != NONE) | timeline.were_freed(hashes)[places])

    def behind(self, names: Sequence[str], ts: Times) -> list[str]:
        """Who spoke under each name at its time. This seat must have all the aliases that they lead to."""
        links, places = self.applying(names, np.arange(len(names), dtype=np.int32), ts)
        shown = self.shown(self.people(links, Team.solo()))
        return [name if at == NONE else shown[at] for name, at in zip(names, places.tolist(), strict=True)]

    def links_of(self, names: Sequence[str]) -> list[NameLink]:
        """Each name's are in the order in which they take effect."""
        timeline = self._timeline(hashes := stable_hashes(names))
        rows, places = matches(timeline.events.name[:-1], hashes)
        return _links(timeline, [names[place] for place in places.tolist()], rows)

    def in_force(self, name: str, ts: float) -> NameLink | None:
        """The giving that another alias of this time finds."""
        timeline = self._timeline(hashes := stable_hashes([name]))
        rows = timeline.in_force(hashes, np.array([ts]))
        return None if rows[0] == NONE else _links(timeline, [name], rows)[0]

    def people(self, links: Sequence[NameLink], team: Team) -> list[Holder]:
        """The person at the end of each link's chain. A collective operation.

        Afterwards, the seat of the name that each began under can say how they are `shown`.
        """
        walks = self._walks(links, team)
        walks.begin(_start_of(each) for each in links if not each.frees)
        walks.run()
        return [_start_of(each) if each.frees else self._ends[_start_of(each)] for each in links]

    def carriers(self, links: Sequence[NameLink], team: Team, pack: Callable[[list[int]], list[bytes]]) -> Walks:
        """They take a load for each link to its person's seat, which can say how they are `shown` once it is idle."""
        walks = self._walks(links, team, pack)
        for number, link in enumerate(links):
            walks.carry(number, _start_of(link), link.frees)
        return walks

    def _walks(
        self, links: Sequence[NameLink], team: Team, pack: Callable[[list[int]], list[bytes]] | None = None
    ) -> Walks:
        walks = Walks(Chains(self._history.size, self._timeline, self._retakings, self._history.is_void), team, pack)
        walks.ends = self._ends
        if len(freed := stable_hashes([each.user for each in links if each.frees])):
            walks.begin(self._retakings(self._timeline(freed), freed))
        return walks

    def _retakings(self, timeline: NameTimeline, names: Hashes | None) -> list[Holder]:
        """Where the links lead by which any of these names may be back with a former holder at the end."""
        rows = self._lent_again(timeline, distinct(timeline.events.name if names is None else names))
        return onward_from(timeline, rows[rows != NONE])

    def _lent_again(self, timeline: NameTimeline, names: Hashes) -> Places:
        return np.where(timeline.were_freed(names), timeline.lending(names, np.full(len(names), self._end)), NONE)

    def tenures(self, holders: Sequence[Holder]) -> list[Tenure]:
        """The freeings between which each one's name was their own."""
        return _tenures(self._timeline(stable_hashes([each.name for each in holders])), holders)

    def shown(self, holders: Sequence[Holder]) -> list[str]:
        """What the range calls each of these people, who began under names of this seat.

        A name that has been freed stands alone only for its last holder, or for an earlier one who has taken it back.
        """
        if not holders:
            return []
        timeline = self._timeline(names := stable_hashes([each.name for each in holders]))
        lent = np.flatnonzero((rows := self._lent_again(timeline, names)) != NONE)
        lent_at = dict(zip(lent.tolist(), timeline.events.ts[rows[lent]].tolist(), strict=True))
        present = zip(lent_at, map(self._ends.__getitem__, onward_from(timeline, rows[lent])), strict=True)
        back = {place: who for place, who in present if who.name == holders[place].name}
        retaken = {place: until for place, (_, until) in zip(back, _tenures(timeline, [*back.values()]), strict=True)}
        people = list[str]()
        for place, ((name, _), (_, until)) in enumerate(zip(holders, _tenures(timeline, holders), strict=True)):
            is_theirs = until == retaken.get(place, math.inf)
            people.append(name if is_theirs else former_holder(name, lent_at[place] if until == math.inf else until))
        labelled = [Holder(name, held_until(person) or ts) for (name, ts), person in zip(holders, people, strict=True)]
        for place, (since, _) in enumerate(_tenures(timeline, labelled)):
            if since > -math.inf or (place in retaken and people[place] == holders[place].name):
                self.held_since[people[place]] = max(since, 0.0)
        return people


def _start_of(link: NameLink) -> Holder:
    """A freeing's chain ends there too."""
    return Holder(link.user, link.ts) if link.frees else Holder(link.same_as, link.at)


def _ranked(numbers: Array) -> tuple[Places, Places]:
    """The distinct ones in order, and each one's place among those. They are small, so nothing need be sorted."""
    is_there = np.bincount(numbers) > 0
    return np.flatnonzero(is_there), (np.cumsum(is_there) - 1)[numbers]


def _tenures(timeline: NameTimeline, holders: Sequence[Holder]) -> list[Tenure]:
    ts = np.array([each.ts for each in holders], np.float64)
    since, until = timeline.tenures(stable_hashes([each.name for each in holders]), ts)
    return list(zip(since.tolist(), until.tolist(), strict=True))


def _links(timeline: NameTimeline, names: Iterable[str], rows: Places) -> list[NameLink]:
    onward, frees = iter(onward_from(timeline, rows[~timeline.frees[rows]])), timeline.frees[rows].tolist()
    times, renewed = timeline.events.ts[rows].tolist(), timeline.events.until[rows].tolist()
    return [
        NameLink(name, ts, name, ts) if is_freeing else NameLink(name, ts, *next(onward), until)
        for name, ts, until, is_freeing in zip(names, times, renewed, frees, strict=False)
    ]
