"""How the groups of long results and those of periods are told apart, and when they share an id. No I/O.

A long result puts together everybody who posts one link, so one of its groups may be a *pool* of several known ones,
which are its *parts*. An id carries a verdict, a claim and a row, so a pool never takes a part's. See journal/pools.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from shoal.detector.findings import Group
from shoal.refresh.archive.tracking import IdMatch, Known, matches


class _Overlap(NamedTuple):
    """Those of a known group's own people who are in a result's group."""

    known: Known
    shared: set[str]
    is_part: bool
    likeness: float  # 0 unless they are mostly the same people


def period_matches(own: Sequence[Known], long: Sequence[Known], groups: Sequence[Group], end: int) -> list[IdMatch]:
    """Best first. A period's group has a campaign's id only if it has none of its own, or has just its members."""
    across = [
        IdMatch.across(each.known, each.likeness, place)
        for place, some in enumerate(_overlaps(long, groups, end))
        for each in some
        if each.likeness
    ]
    return sorted([*matches(own, groups, end), *sorted(across, reverse=True)], key=lambda each: not each.is_exact)


def query_matches(periods: Sequence[Known], long: Sequence[Known], groups: Sequence[Group], end: int) -> list[IdMatch]:
    """As for a period, but a query can pool known groups as a long result does."""
    pools, found = Pools(long, periods, groups, end), period_matches(periods, long, groups, end)
    return [each for each in found if each.is_exact or not pools.has_strangers(each.place, each.id)]


class Pools:
    """A long result's or a query's groups, beside what is known from earlier long results and from periods."""

    def __init__(self, own: Sequence[Known], periods: Sequence[Known], groups: Sequence[Group], end: int) -> None:
        self._own, self._groups, self._end = own, groups, end
        self._overlaps = _overlaps([*own, *periods], groups, end)
        self._of_periods = {each.id for each in periods}
        self._ruled = {each.id for each in (*own, *periods) if each.ruled_at}

    def matches(self) -> list[IdMatch]:
        """Best first. Only an id that has no verdict and is no period's may pass to a group that is merely like it."""
        guarded = self._of_periods | self._ruled
        found = [
            each
            for each in matches(self._own, self._groups, self._end)
            if each.id not in guarded or not (each.id in self._of_periods or self.has_strangers(each.place, each.id))
        ]
        found += [
            IdMatch.across(each.known, each.likeness, place)
            for place, some in enumerate(self._overlaps)
            for each in some
            if each.likeness and each.known.id in self._of_periods and not self.has_strangers(place, each.known.id)
        ]
        return sorted(found, key=lambda each: (each.is_exact, each.id in self._ruled, each), reverse=True)

    def parts_of(self, place: int) -> tuple[list[str], int]:
        """Once the groups have their ids: those of one's parts, and how many of its members are in none."""
        group = self._groups[place]
        parts = [] if group.id in self._of_periods else self._parts_beside(place, group.id)
        if any(each.known.is_long for each in parts):  # one that is still there has only lost these members
            present = {each.id for each in self._groups}
            parts = [each for each in parts if not (each.known.is_long and each.known.id in present)]
        return sorted({each.known.id for each in parts}), len(group.members) - len(_people_in(parts))

    def _parts_beside(self, place: int, id: str) -> list[_Overlap]:
        return [each for each in self._overlaps[place] if each.is_part and each.known.id != id]

    def has_strangers(self, place: int, id: str) -> bool:
        """Whether a group has a part of other people than those who have this id."""
        side = id, id not in self._of_periods
        own = _people_in(each for each in self._overlaps[place] if (each.known.id, each.known.is_long) == side)
        return any(2 * len(each.shared - own) > len(each.shared) for each in self._parts_beside(place, id))


def _people_in(overlaps: Iterable[_Overlap]) -> set[str]:
    return {name for each in overlaps for name in each.shared}


def _overlaps(known: Sequence[Known], groups: Sequence[Group], end: int) -> list[list[_Overlap]]:
    """For each group. One that was ruled on inside some rooms is left out, since its id must pass to no other."""
    places, found = defaultdict[str, list[int]](list), [list[_Overlap]() for _ in groups]
    for place, group in enumerate(groups if known else ()):
        for name in group.members:
            places[name].append(place)
    for old in known:
        if old.needs_same_members or places.keys().isdisjoint(old.members):
            continue
        people, shared = old.members.keys() - old.guests(end), defaultdict[int, set[str]](set)
        for name in people & places.keys():
            for place in places[name]:
                shared[place].add(name)
        sizes = _in_each_appearance(old, old.members)
        for place, names in shared.items():
            members = groups[place].members
            counts = [*zip(_in_each_appearance(old, names), sizes, strict=True), (len(names), len(people))]
            likeness = max(_likeness(count, size, len(members)) for count, size in counts)
            is_part = 2 * len(names) > min(len(members), len(people), sizes[old.appearances.index(old.nearest(end))])
            found[place].append(_Overlap(old, names, is_part, likeness))
    return found


def _in_each_appearance(known: Known, names: Iterable[str]) -> list[int]:
    alike = Counter(known.members[name] for name in names)
    return [sum(count for bits, count in alike.items() if bits >> at & 1) for at in range(len(known.appearances))]


def _likeness(shared: int, size: int, other_size: int) -> float:
    """They are mostly the same people if two thirds of the larger are in the smaller."""
    return 2 * shared / (size + other_size) if 3 * shared >= 2 * max(size, other_size) else 0
