"""Puts the hours' summaries under the names that the whole range has for their people, on those people's seats."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import count
from typing import Any, NamedTuple

import numpy as np

from shoal.collectives.team import Team
from shoal.detector.long.summary import HourSummary
from shoal.identity.names import founding_name
from shoal.identity.spellings import MOST_NICKS
from shoal.records.record import stable_hashes
from shoal.refresh.long.hour import CountedHour, HourPeople
from shoal.refresh.long.naming import RangeNaming


class PersonTotals(NamedTuple):
    """Of one person in some hours. `counts` are as in `loud.counts_in`, and `nicks` has when each was last shown."""

    counts: list[int]
    spoke_as: list[str]
    nicks: dict[str, float]
    sent_as: list[str]

    def plus(self, other: "PersonTotals") -> "PersonTotals":
        nicks = {nick: max(ts, other.nicks.get(nick, ts)) for nick, ts in (other.nicks | self.nicks).items()}
        spoke_as, sent_as = [*{*self.spoke_as, *other.spoke_as}], [*{*self.sent_as, *other.sent_as}]
        return PersonTotals(np.add(self.counts, other.counts).tolist(), spoke_as, nicks, sent_as)

    @property
    def latest_nicks(self) -> list[str]:
        return sorted(nick for _, nick in sorted(zip(self.nicks.values(), self.nicks, strict=True))[-MOST_NICKS:])


class RangePeople:
    """One seat's people, with their `summaries` and `totals`. Making it is a collective operation."""

    def __init__(self, hours: Sequence[CountedHour], naming: RangeNaming, team: Team) -> None:
        self._team, self.contested_names, self.held_since = team, naming.contested_names, naming.held_since
        shares = [share for hour in hours for share in hour.people]
        changes = (now for hour, now in zip(hours, naming.renamings, strict=True) for _ in hour.people)
        renamings = [{then: now.get(then, then) for then in e.names} for e, now in zip(shares, changes, strict=True)]
        totals = _totals(shares, renamings)
        seats = team.seats_of(stable_hashes(map(founding_name, totals))).tolist()
        leaving = {person: seat for person, seat in zip(totals, seats, strict=True) if seat != team.seat}
        self.totals = self._with_arrivals(totals, leaving)
        summaries = zip((each for hour in hours for each in hour.summaries), renamings, strict=True)
        self.summaries = self._moved(
            [each.renamed([now[old] for old in each.names]) for each, now in summaries], leaving
        )

    def names_of(self, person: str) -> set[str]:
        """Every name that they may have spoken under."""
        return {founding_name(person), *self.totals[person].spoke_as}

    def _with_arrivals(self, totals: dict[str, PersonTotals], leaving: dict[str, int]) -> dict[str, PersonTotals]:
        parcels = defaultdict[int, list[Any]](list)
        for person, seat in leaving.items():
            parcels[seat].append((person, *totals.pop(person)))
        for person, *fields in self._team.exchange(parcels):
            totals[person] = PersonTotals(*fields).plus(totals[person]) if person in totals else PersonTotals(*fields)
        return totals

    def _moved(self, summaries: list[HourSummary], leaving: dict[str, int]) -> list[HourSummary]:
        team, parcels = self._team, defaultdict[int, list[bytes]](list)
        for number, summary in enumerate(summaries if leaving else ()):
            seats = np.array([leaving.get(person, team.seat) for person in summary.names], np.int64)
            for seat in np.unique(seats[seats != team.seat]).tolist():
                parcels[seat].append(summary.of_people(seats == seat).encode())
            if (seats != team.seat).any():
                summaries[number] = summary.of_people(seats == team.seat)
        return [*summaries, *map(HourSummary.decode, team.exchange(parcels))]


def _totals(hours: Sequence[HourPeople], renamings: Sequence[dict[str, str]]) -> dict[str, PersonTotals]:
    numbers: dict[str, int] = defaultdict(count().__next__)
    rows = np.fromiter((numbers[person] for now in renamings for person in now.values()), np.intp)
    counts = np.zeros((len(numbers), 3), np.int64)
    np.add.at(counts, rows, np.frombuffer(b"".join(hour.counts for hour in hours), np.int64).reshape(-1, 3))
    spoke_as, nicks = defaultdict[str, set[str]](set), defaultdict[str, dict[str, float]](dict)
    sent_as = defaultdict[str, set[str]](set)
    for hour, now in zip(hours, renamings, strict=True):
        for (then, person), name, ts in zip(now.items(), hour.spoke_as, hour.spoke_at, strict=True):
            if name != person or then in hour.other_names:
                spoke_as[person].update((name, *hour.other_names.get(then, ())))
            sent_as[person].update(hour.sent_as.get(then, (then,)))
            if then in hour.nicks:
                nicks[person][hour.nicks[then]] = ts
    return {
        person: PersonTotals(own, list(spoke_as.get(person, ())), nicks.get(person, {}), list(sent_as[person]))
        for person, own in zip(numbers, counts.tolist(), strict=True)
    }
