"""Which person a name belongs to at a given time, when each seat holds only the aliases of its own names.

An alias's person depends on that alias alone, since its `same_as` is resolved at the alias's own time. So each alias
that matters walks its chain once. A walk that reaches another alias takes over all of that one's progress, which
doubles its stride each round.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from itertools import count
from operator import attrgetter
from typing import Any, NamedTuple

from shoal.analysis.team import Team
from shoal.records.record import Alias, stable_hash

# Most aliases are old and most chains short, so at first only the aliases that are asked about walk. A walk then gains
# just one link a round; if any is unfinished after this many, all aliases walk, and the rest takes log(length) rounds.
_LAZY_ROUNDS = 4

_time_of = attrgetter("ts")


class _Walk(NamedTuple):
    """Has reached `name`, to be resolved at `ts`. `least` is the smallest (ts, user) among the aliases passed."""

    name: str
    ts: float
    least: tuple[float, str]
    finished: bool

    @classmethod
    def along(cls, alias: Alias) -> "_Walk":
        return cls(alias.same_as, alias.ts, (alias.ts, alias.user), alias.same_as == alias.user)

    def then(self, rest: "_Walk | None") -> "_Walk":
        """This walk, followed by that of the alias which it has reached, if any."""
        if rest is None:
            return self._replace(finished=True)
        if rest.finished:
            return rest
        if rest.least == self.least:  # passed twice, so it is on a loop; a loop has one time, so it is the least name
            return self._replace(name=self.least[1], finished=True)
        return rest._replace(least=min(self.least, rest.least))


class Aliases:
    """One seat's aliases. Each applies from its `ts` for `retain_s` seconds, or until its name's next one."""

    def __init__(self, aliases: Iterable[Alias], retain_s: int) -> None:
        self._retain_s = retain_s
        self._by_name: dict[str, list[Alias]] = {}
        for alias in aliases:
            self._by_name.setdefault(alias.user, []).append(alias)
        for history in self._by_name.values():
            if len(history) > 1:
                history.sort(key=attrgetter("same_as"), reverse=True)  # of a tie, the smallest name comes last
                history.sort(key=_time_of)

    def __contains__(self, name: str) -> bool:
        return name in self._by_name

    def in_force(self, name: str, ts: float) -> Alias | None:
        history = self._by_name.get(name, [])
        begun = bisect_right(history, ts, key=_time_of)
        return history[begun - 1] if begun and ts < history[begun - 1].ts + self._retain_s else None

    def people(self, wanted: Iterable[Alias], team: Team) -> dict[Alias, str] | None:
        """The person at the end of each wanted alias's chain; None if no seat wants any. A collective operation."""
        walks = {alias: _Walk.along(alias) for alias in wanted}
        if not team.combine(bool(walks), any):
            return None
        unfinished = set(walks)
        for rounds in count(1):
            self._advance(walks, team)
            unfinished = {alias for alias in unfinished if not walks[alias].finished}
            if not team.combine(bool(unfinished), any):
                break
            if rounds == _LAZY_ROUNDS:
                idle = (alias for history in self._by_name.values() for alias in history if alias not in walks)
                walks.update({alias: _Walk.along(alias) for alias in idle})
        return {alias: walk.name for alias, walk in walks.items() if walk.finished}

    def _advance(self, walks: dict[Alias, _Walk], team: Team) -> None:
        """Every unfinished walk asks the seat of the name that it has reached."""
        waiting: dict[tuple[str, float], list[Alias]] = defaultdict(list)
        for alias, walk in walks.items():
            if not walk.finished:
                waiting[walk.name, walk.ts].append(alias)
        asks: dict[int, list[Any]] = defaultdict(list)
        for name, ts in waiting:
            asks[team.seat_of(stable_hash(name))].append((team.seat, name, ts))

        answers: dict[int, list[Any]] = defaultdict(list)
        for seat, name, ts in team.exchange(asks):
            if reached := self.in_force(name, ts):  # no answer means that the name has no alias
                walk = walks.setdefault(reached, _Walk.along(reached))
                answers[seat].append((name, ts, walk.name, walk.ts, *walk.least, walk.finished))

        heard = {
            (name, ts): _Walk(next_name, next_ts, (least_ts, least_user), finished)
            for name, ts, next_name, next_ts, least_ts, least_user, finished in team.exchange(answers)
        }
        for place, aliases in waiting.items():
            for alias in aliases:
                walks[alias] = walks[alias].then(heard.get(place))
