"""What a whole long range calls the people of its hours. No I/O.

Each hour was counted by itself, or for an earlier range. A name may have been freed since, the range reads older
aliases than its last hours do, and lines of other hours may show who held a contested name. So every spell in which a
name spoke is resolved anew. An hour whose spells then fall into other people than before has to be counted again.
"""

from collections.abc import Callable, Sequence
from itertools import chain

import numpy as np

from shoal.collectives.team import Team
from shoal.identity.aliases import Aliases
from shoal.identity.chains import Holder, by_seat
from shoal.identity.clocks import Clocks, KnownClocks
from shoal.identity.copies import among
from shoal.identity.name_table import NameHistory, NameTable
from shoal.identity.names import founding_name
from shoal.identity.nearby import WholeRange
from shoal.identity.timeline import NONE, Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.record import stable_hashes
from shoal.refresh.long.hour import CountedHour


class RangeNaming:
    """Making it is a collective operation. The `whole` that it is given has what contested names said before the hours.

    Its own `whole` has all that they said. Each hour's `renamings` have those whom the range calls otherwise.
    """

    def __init__(
        self,
        hours: Sequence[CountedHour],
        names: NameTable,
        whole: WholeRange,
        clocks: Clocks,
        life: Lifetime,
        team: Team,
    ) -> None:
        self._team, self._life, self._hours, self.whole = team, life, hours, whole
        self._history = NameHistory(names, KnownClocks(clocks), whole.bounds(life), team)
        self.contested_names, self.held_since = self._history.contested_names, dict[str, float]()
        spoke_as = [name for hour in hours for _, name, _ in hour.spells]
        shown = iter(self._ask(spoke_as, [ts for hour in hours for _, _, ts in hour.spells], self._speakers))
        self.renamings, self._are_parted = list[dict[str, str]](), np.zeros(len(hours), np.int64)
        for number, hour in enumerate(hours):
            now = dict[str, str]()
            for (then, _, _), person in zip(hour.spells, shown, strict=False):
                if now.setdefault(then, person) != person:
                    self._are_parted[number] = True
            self.renamings.append({then: person for then, person in now.items() if then != person})

    def miscounted(self) -> list[int]:
        """The places of the hours that took two people for one, or one for two. A collective operation."""
        team, are_wrong = self._team, self._are_parted.copy()
        renamed = [(number, person) for number, now in enumerate(self.renamings) for person in now.values()]
        seats = by_seat(team.seats_of(stable_hashes(founding_name(person) for _, person in renamed)))
        arrived = [list[str]() for _ in self._hours]
        for number, person in team.exchange({seat: [renamed[n] for n in own.tolist()] for seat, own in seats.items()}):
            arrived[number].append(person)
        for number, people in enumerate(arrived):
            if once := set(people):
                namesakes = once.intersection(person for person, _, _ in self._hours[number].spells)
                are_wrong[number] |= len(once) < len(people) or bool(namesakes.difference(self.renamings[number]))
        return list(np.flatnonzero(team.sum(are_wrong)).tolist())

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
        history, whole, hashes = self._history, self.whole, stable_hashes(names)
        contested = ((names[n], times[n]) for n in among(hashes, history.contested.name).tolist())
        earlier = whole.spoken.speeches if whole.spoken else ()
        spoken = Spoken.of(whole.since, (e for e in chain(earlier, contested) if whole.since <= e[1] < whole.end))
        self.whole, aliases = whole._replace(spoken=spoken), Aliases(history, self._life, whole.end, spoken)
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
