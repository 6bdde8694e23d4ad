"""Which person a name belongs to at a given time, when each seat holds only the aliases of its own names.

An alias's person depends on that alias alone, since its `same_as` is resolved at the alias's own time. So each alias
that matters walks its chain once. A walk that reaches another alias takes over all of that one's progress, which
doubles its stride each round.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import chain, count
from operator import attrgetter
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Team
from shoal.records.record import Alias, stable_hashes

# Most aliases are old and most chains short, so at first only the aliases that are asked about walk. A walk then gains
# just one link a round; if any is unfinished after this many, all aliases walk, and the rest takes log(length) rounds.
_LAZY_ROUNDS = 4

_time_of = attrgetter("ts")


class _Walk(msgspec.Struct, gc=False):
    """Has reached `name`, to be resolved at `ts`. Of the aliases passed, `least` is the smallest by (ts, user).

    Time never rises along a chain, so that alias's time is `ts` too.
    """

    name: str
    ts: float
    least: str
    finished: bool

    @classmethod
    def along(cls, alias: Alias) -> "_Walk":
        return cls(alias.same_as, alias.ts, alias.user, alias.same_as == alias.user)

    def take_over(self, name: str, ts: float, least: str, finished: bool) -> None:
        """Adds the progress of the alias that this walk has reached."""
        if not finished and ts == self.ts:
            if least == self.least:  # passed twice, so it is on a loop, and no name on the loop is smaller
                name, finished = least, True
            least = min(least, self.least)
        self.name, self.ts, self.least, self.finished = name, ts, least, finished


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

    def of_names(self, numbers: Mapping[str, int]) -> list[Alias]:
        """The aliases of these names, by the name's number and then in the order that they take effect."""
        names = sorted(self._by_name.keys() & numbers.keys(), key=numbers.__getitem__)
        return [alias for name in names for alias in self._by_name[name]]

    def applying(
        self, aliases: list[Alias], owners: NDArray[np.int32], user: NDArray[np.int32], ts: NDArray[np.float64]
    ) -> NDArray[np.intp]:
        """`in_force` for many rows, as places in `aliases` (from `of_names`, their names numbered `owners`), or -1."""
        begins = np.fromiter(map(_time_of, aliases), np.float64, len(aliases))
        latest = np.searchsorted(owners + 1j * begins, user + 1j * ts, side="right") - 1  # by real part, then imaginary
        return np.where((owners[latest] == user) & (ts < begins[latest] + self._retain_s), latest, -1)

    def in_force(self, name: str, ts: float) -> Alias | None:
        history = self._by_name.get(name, [])
        begun = bisect_right(history, ts, key=_time_of)
        return history[begun - 1] if begun and ts < history[begun - 1].ts + self._retain_s else None

    def people(self, wanted: Iterable[Alias], team: Team) -> dict[Alias, str] | None:
        """The person at the end of each wanted alias's chain; None if no seat wants any. A collective operation."""
        walks = {alias: _Walk.along(alias) for alias in wanted}
        if not team.combine(bool(walks), any):
            return None
        unfinished = list(walks.values())
        for rounds in count(1):
            self._advance(walks, team)
            unfinished = [walk for walk in unfinished if not walk.finished]
            if not team.combine(bool(unfinished), any):
                break
            if rounds == _LAZY_ROUNDS:
                for alias in chain.from_iterable(self._by_name.values()):
                    walks.setdefault(alias, _Walk.along(alias))
        return {alias: walk.name for alias, walk in walks.items() if walk.finished}

    def _advance(self, walks: dict[Alias, _Walk], team: Team) -> None:
        """Every unfinished walk asks the seat of the name that it has reached."""
        waiting = [walk for walk in walks.values() if not walk.finished]
        asks: dict[int, list[Any]] = defaultdict(list)
        seats = team.seats_of(stable_hashes([walk.name for walk in waiting])).tolist()
        for number, (seat, walk) in enumerate(zip(seats, waiting, strict=True)):
            asks[seat].append((team.seat, number, walk.name, walk.ts))

        answers: dict[int, list[Any]] = defaultdict(list)
        for seat, number, name, ts in team.exchange(asks):
            if reached := self.in_force(name, ts):
                walk = walks.get(reached) or walks.setdefault(reached, _Walk.along(reached))
                answers[seat].append((number, walk.name, walk.ts, walk.least, walk.finished))

        for walk in waiting:
            walk.finished = True  # no answer means that the name has no alias
        for number, name, ts, least, finished in team.exchange(answers):
            waiting[number].take_over(name, ts, least, finished)
