"""Who said what under a few names, which others may have held before or since. No I/O."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Sequence, Set
from typing import NamedTuple

from shoal.identity.holders import Identity, NameHolders
from shoal.identity.timeline import Spoken
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias, stable_hash
from shoal.windows.erasures import Sighting, is_stand_in


class Utterance(NamedTuple):
    """What is needed of a saved sighting. `ts` is its message's time, and a copy may have been `stamped` another.

    It also stands for so many messages that are `left_out` of an outline.
    """

    name: str
    ts: float
    nick: str
    id: str
    stamped: float | None = None
    left_out: int = 0

    @property
    def saved_at(self) -> float:
        return self.ts if self.stamped is None else self.stamped

    @property
    def hashed(self) -> Sighting:
        return stable_hash(self.name), int(self.saved_at), stable_hash(self.id)


def message_count(said: Sequence[Utterance]) -> int:
    return len({each.id for each in said}) + sum(each.left_out for each in said)


class WhoSpoke(NameHolders):
    """Every message of those names from `since` on has been `said`, or if they are very many, their outline has.

    The `mistimed` aliases are wrong clocks' copies of the others, and have no effect.
    """

    def __init__(
        self,
        aliases: list[Alias],
        said: Sequence[Utterance],
        life: Lifetime,
        since: float,
        mistimed: Set[Alias] = frozenset(),
        now: float = 0.0,
    ) -> None:
        spoken = Spoken.of(since, ((each.name, each.ts) for each in said))
        super().__init__(aliases, life, max([now, *(each.ts + 1 for each in aliases)]), spoken)
        self.aliases, self.said, self.mistimed, self._times = aliases, said, mistimed, spoken.times
        self._said_by = defaultdict[Identity, list[Utterance]](list)
        for each in said:
            self._said_by[self.at(each.name, each.ts)].append(each)
        self._renamed_from = defaultdict[str, dict[Identity, float]](dict)
        for link, who in sorted(each for name in {alias.user for alias in aliases} for each in self.links(name)):
            if not (link.frees or is_stand_in(link.same_as)):
                self._renamed_from[link.same_as].setdefault(who, math.nextafter(link.ts, 0))  # it may be freed then

    def said_by(self, who: Identity) -> list[Utterance]:
        return self._said_by.get(who, [])

    def speakers(self, name: str, start: float, end: float) -> set[Identity]:
        """Those who have a message under the name, from `start` to before `end`."""
        times = self._times.get(name, [])
        spans = ((max(first, start), min(last, end), who) for first, last, who in self.during(name, start, end))
        return {who for first, last, who in spans if bisect_left(times, first) < bisect_left(times, last)}

    def of(self, name: str) -> dict[Identity, float]:
        """Everyone whom a message or an alias shows to have held the name, each with one such time.

        Somebody who has been erased counts only once they have spoken again.
        """
        found, times = dict(self._renamed_from.get(name, ())), self._times.get(name, [])
        found |= {who: link.ts for link, who in self.links(name) if not (link.frees or is_stand_in(link.same_as))}
        for start, end, who in self.spells(name):
            if (place := bisect_left(times, start)) < len(times) and times[place] < end:
                found[who] = times[place]
        return found

    def showing(self, nick: str) -> list[tuple[Identity, float]]:
        """Who showed a folded nick, and when."""
        return [(self.at(each.name, each.ts), each.ts) for each in self.said if each.nick == nick]
