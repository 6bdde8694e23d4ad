"""Puts the hours' summaries under the names that the whole range has for their people, on those people's seats.

Each hour was counted by itself. A name may have been freed since, and the range reads older aliases than its last hours
do. So one message of each person and hour is resolved anew, by the rules that every range goes by. No I/O.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from itertools import chain, count
from typing import Any, NamedTuple

import numpy as np

from shoal.collectives.team import Team
from shoal.detector.long.summary import HourSummary
from shoal.identity.aliases import Aliases
from shoal.identity.chains import Holder, by_seat
from shoal.identity.clocks import KnownClocks
from shoal.identity.copies import among
from shoal.identity.name_table import NameHistory, NameTable
from shoal.identity.names import MOST_NICKS, founding_name
from shoal.identity.nearby import Nearby, WholeRange
from shoal.identity.timeline import NONE, Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.question import Question
from shoal.records.record import stable_hashes
from shoal.refresh.long.hour import CountedHour, HourPeople


class PersonTotals(NamedTuple):
    """Of one person in some hours. `counts` are as in `loud.counts_in`, and `nicks` has when each was last shown."""

    counts: list[int]
    spoke_as: list[str]
    nicks: dict[str, float]

    def plus(self, other: "PersonTotals") -> "PersonTotals":
        nicks = {nick: max(ts, other.nicks.get(nick, ts)) for nick, ts in (other.nicks | self.nicks).items()}
        return PersonTotals(np.add(self.counts, other.counts).tolist(), [*{*self.spoke_as, *other.spoke_as}], nicks)

    @property
    def latest_nicks(self) -> list[str]:
        return sorted(nick for _, nick in sorted(zip(self.nicks.values(), self.nicks, strict=True))[-MOST_NICKS:])


class RangePeople:
    """One seat's people, with their `summaries` and `totals`. Making it is a collective operation."""

    def __init__(
        self,
        hours: Sequence[CountedHour],
        names: NameTable,
        asked: Question,
        around: Nearby,
        life: Lifetime,
        team: Team,
    ) -> None:
        self._team, self._life, self._whole = team, life, WholeRange.of(asked, around)
        self._history = NameHistory(names, KnownClocks(around.clocks), self._whole.bounds(life), team)
        self.contested_names, self.held_since = self._history.contested_names, dict[str, float]()
        shares = [share for hour in hours for share in hour.people]
        spoke_as = [name for share in shares for name in share.spoke_as]
        shown = iter(self._ask(spoke_as, [ts for share in shares for ts in share.spoke_at], self._speakers))
        renamings = [dict(zip(share.names, shown, strict=False)) for share in shares]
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

    def _ask(
        self, names: list[str], times: list[float], answer: Callable[[list[str], list[float]], list[str]]
    ) -> list[str]:
        """What the seat of each name answers about that name at its time."""
        team = self._team
        places = {seat: own.tolist() for seat, own in by_seat(team.seats_of(stable_hashes(names))).items()}
        asked = team.exchange(
            {seat: [(team.seat, [names[n] for n in own], [times[n] for n in own])] for seat, own in places.items()}
        )
        answers = iter(answer([*chain(*(each[1] for each in asked))], [*chain(*(each[2] for each in asked))]))
        replies = {asker: [(team.seat, [next(answers) for _ in some])] for asker, some, _ in asked}
        found = list(names)
        for seat, some in team.exchange(replies):
            for place, each in zip(places[seat], some, strict=True):
                found[place] = each
        return found

    def _speakers(self, names: list[str], times: list[float]) -> list[str]:
        """Who spoke under each of these names at its time."""
        history, whole, hashes = self._history, self._whole, stable_hashes(names)
        contested = ((names[n], times[n]) for n in among(hashes, history.contested.name).tolist())
        aliases = Aliases(history, self._life, whole.end, Spoken.of(whole.since, contested))
        aliased = among(hashes, history.events(hashes).name)
        _, first, user = np.unique(hashes[aliased], return_index=True, return_inverse=True)
        speakers = [names[n] for n in aliased[first].tolist()]
        links, which = aliases.applying(speakers, user.astype(np.int32), np.array(times, np.float64)[aliased])
        holders = aliases.people(links, self._team)
        founders = [each.name for each in holders], [each.ts for each in holders]
        shown = self._ask(*founders, lambda *columns: aliases.shown(list(map(Holder, *columns))))
        self.held_since, people = aliases.held_since, list(names)
        for place, link in zip(aliased[which != NONE].tolist(), which[which != NONE].tolist(), strict=True):
            people[place] = shown[link]
        return people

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
    for hour, now in zip(hours, renamings, strict=True):
        for (then, person), name, ts in zip(now.items(), hour.spoke_as, hour.spoke_at, strict=True):
            if name != person or then in hour.other_names:
                spoke_as[person].update((name, *hour.other_names.get(then, ())))
            if then in hour.nicks:
                nicks[person][hour.nicks[then]] = ts
    return {
        person: PersonTotals(own, list(spoke_as.get(person, ())), nicks.get(person, {}))
        for person, own in zip(numbers, counts.tolist(), strict=True)
    }
