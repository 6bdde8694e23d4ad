"""Which person a name belongs to at a given time, when each seat holds only the aliases of its own names.

An alias's person depends on that alias alone, since its `same_as` is resolved at the alias's own time. So each alias
that matters walks its chain once. A walk that reaches another alias takes over all of that one's progress, which
doubles its stride each round. Once few walks are left, the root is told their next strides, and finishes them all.

An alias of a name to itself frees it. Whoever holds the name after that is a new person.

A name that is both freed and given at one instant is contested: one person left it as another took it, or one person
passed through it. It is read as the second only if nothing shows that anybody held the name before or after.
"""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from copy import copy
from itertools import chain, count, groupby
from operator import attrgetter
from types import MappingProxyType
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.collectives.team import Team
from shoal.identity.clocks import AGREE_S
from shoal.identity.names import former_holder, founding_name, held_until
from shoal.records.lifetime import Lifetime
from shoal.records.record import Alias, stable_hashes

# Most aliases are old and most chains short, so at first only the aliases that are asked about walk. A walk then gains
# just one link a round; if any is unfinished after this many, all aliases walk, and the rest takes log(length) rounds.
_LAZY_ROUNDS = 3
MOST_AT_ROOT = 20_000  # walks, which take the root about as long as a round takes a large team

SAME_EVENT_S = 1.0  # as whole-second stamps may differ; a later one may well be a new holder's, and so is kept

_time_of = attrgetter("ts")


class Holder(NamedTuple):
    """The person who began under `name`, and had not freed it before `ts`."""

    name: str
    ts: float


class Spoken(NamedTuple):
    """When each contested name spoke from `since` on, in order."""

    since: float = math.inf
    times: Mapping[str, Sequence[float]] = MappingProxyType({})

    @classmethod
    def of(cls, since: float, speeches: Iterable[tuple[str, float]]) -> "Spoken":
        times = defaultdict[str, list[float]](list)
        for name, ts in sorted(speeches):
            times[name].append(ts)
        return cls(since, times)

    def between(self, name: str, start: float, end: float) -> bool:
        times = self.times.get(name, ())
        return bisect_left(times, start) < bisect_left(times, end)


NOTHING_KNOWN = Spoken()


class _Walk(msgspec.Struct, array_like=True, gc=False):
    """Has reached `name`, to be resolved at `ts`. Of the aliases passed, `least` is the smallest by (ts, user).

    Time never rises along a chain, so that alias's time is `ts` too. If none has that time, `least` is empty.
    """

    name: str
    ts: float
    least: str
    finished: bool

    def take_over(self, name: str, ts: float, least: str, finished: bool) -> None:
        """Adds the progress of the alias that this walk has reached."""
        if not finished and ts == self.ts:
            if least == self.least:  # passed twice, so it is on a loop, and no name on the loop is smaller
                name, finished = least, True
            least = min(least, self.least or least)
        self.name, self.ts, self.least, self.finished = name, ts, least, finished


class _Ask(msgspec.Struct, array_like=True, gc=False):
    """A seat's walk of this number has reached `name` at `ts`. One that is not `wanted` only helps others along."""

    seat: int
    number: int
    wanted: bool
    name: str
    ts: float


class _Stride(msgspec.Struct, array_like=True, gc=False):
    """The progress of the alias that was in force where the ask had reached."""

    ask: _Ask
    walk: _Walk


def _finished(strides: list[_Stride]) -> list[_Stride]:
    """The wanted strides, each taken to its chain's end. Every unfinished walk of the team must have asked."""
    onward = {(stride.ask.name, stride.ask.ts): stride.walk for stride in strides}
    for start in onward:
        path: dict[tuple[str, float], _Walk] = {}
        at, end = start, None
        while end is None:
            if (walk := onward.get(at)) is None:
                end = _Walk(*at, "", finished=True)
            elif at in path:
                loop = list(path.values())[list(path).index(at) :]
                end = _Walk(min(each.least for each in loop), walk.ts, "", finished=True)
            else:
                path[at], at, end = walk, (walk.name, walk.ts), walk if walk.finished else None
        onward.update(dict.fromkeys(path, end))
    return [_Stride(stride.ask, onward[stride.ask.name, stride.ask.ts]) for stride in strides if stride.ask.wanted]


def _frees(alias: Alias) -> bool:
    return alias.same_as == alias.user


def contested(aliases: Iterable[Alias]) -> set[str]:
    """The names that are both freed and given at some instant. Their messages decide who was who."""
    freed, given = set[tuple[str, float]](), list[tuple[str, float]]()
    for alias in aliases:
        (freed.add if _frees(alias) else given.append)((alias.user, alias.ts))
    return {name for name, _ in freed.intersection(given)}


def _with_passings(history: list[Alias], spoken: Spoken, life: Lifetime) -> list[Alias]:
    """Where one person passed through the name, its freeing moves to just after they were given it."""
    instants, passed = [list(together) for _, together in groupby(history, _time_of)], list[Alias]()
    for now, after in zip(instants, [*instants[1:], []], strict=True):
        name, ts, before = now[0].user, now[0].ts, passed[-1] if passed else None
        if len(now) == 2 and _frees(now[0]) and ts >= spoken.since:
            just_after = math.nextafter(ts, math.inf)
            is_held = (
                (before and not _frees(before) and ts < life.end_of(before.ts))
                or (len(after) == 1 and _frees(after[0]))
                or spoken.between(name, before.ts if before else -math.inf, ts)
                or spoken.between(name, just_after, after[0].ts if after else math.inf)
            )
            if not is_held:
                now = [now[1], Alias(name, just_after, name)]
        passed += now
    return passed


class Aliases:
    """One seat's aliases. Each applies from its `ts` for its `life`, or until its name's next one."""

    def __init__(self, aliases: Iterable[Alias], life: Lifetime | int, spoken: Spoken = NOTHING_KNOWN) -> None:
        self._life = Lifetime.of(life)
        self._by_name: dict[str, list[Alias]] = {}
        self._freed_at: dict[str, list[float]] = {}
        self._first_given: dict[Alias, float] = {}
        self._freed_again: dict[Holder, Alias | None] = {}  # each dropped freeing, and the giving that it ends
        for alias in aliases:
            self._by_name.setdefault(alias.user, []).append(alias)
        for name, some in self._by_name.items():
            if len(some) > 1 or _frees(some[0]):
                some[:] = _with_passings(self._history(some), spoken, self._life)
                if times := [alias.ts for alias in some if _frees(alias)]:
                    self._freed_at[name] = [*times, math.inf]
                    some.append(Alias(name, math.inf, name))  # so that each of its holders has a freeing ahead

    def _history(self, aliases: list[Alias]) -> list[Alias]:
        """One name's aliases as they take effect. Of a tie, a freeing is first and the smallest name last.

        An alias that repeats the one before it, as soon as relays' clocks may differ, is dropped. If others came
        between, it is kept, and gives the name to the same person as it did the first time.

        A freeing that is dropped may still be half of a rename of its own. That one takes away whoever was given the
        name within the last second, since another relay's clock has freed it too soon. If nobody was, it is a newcomer.
        """
        aliases.sort(key=attrgetter("same_as"), reverse=True)
        aliases.sort(key=lambda alias: (alias.ts, not _frees(alias)))
        history, latest = list[Alias](), dict[str, Alias]()
        given, given_at = None, -math.inf
        for ts, together in groupby(dict.fromkeys(aliases), _time_of):
            previous_ts = history[-1].ts if history else None
            for alias in together:
                given_at = given_at if (frees := _frees(alias)) else ts
                if (same := latest.get(alias.same_as)) and ts - same.ts <= (SAME_EVENT_S if frees else AGREE_S):
                    if not frees:
                        self._first_given[alias] = self._first_given.get(same, same.ts)
                    elif same.ts == previous_ts:
                        self._freed_again[Holder(alias.user, ts)] = given if ts - given_at <= SAME_EVENT_S else None
                    if same.ts == previous_ts:
                        continue
                history.append(alias)
                latest[alias.same_as], given = alias, given if frees else alias
        return history

    def _walk(self, alias: Alias) -> _Walk:
        if self._first_given and alias in self._first_given:
            return _Walk(alias.same_as, self._first_given[alias], "", finished=False)
        return _Walk(alias.same_as, alias.ts, alias.user, _frees(alias))

    def of_names(self, numbers: Mapping[str, int]) -> list[Alias]:
        """The aliases of these names, by the name's number and then in the order that they take effect."""
        names = sorted(filter(numbers.__contains__, self._by_name), key=numbers.__getitem__)
        return [alias for name in names for alias in self._by_name[name]]

    def applying(
        self, aliases: list[Alias], owners: NDArray[np.int32], user: NDArray[np.int32], ts: NDArray[np.float64]
    ) -> NDArray[np.intp]:
        """For each row, a place in `aliases` (from `of_names`, their names numbered `owners`), or -1.

        It is that of the alias which gives the row to another name, or else that of the name's next freeing.
        """
        begins = np.empty(len(aliases), np.complex128)  # these sort by real part, then imaginary
        begins.real, begins.imag = owners, np.fromiter(map(_time_of, aliases), np.float64, len(aliases))
        ends = np.fromiter(map(self._life.end_of, map(_time_of, aliases)), np.float64, len(aliases))
        frees = np.fromiter(map(_frees, aliases), np.bool_, len(aliases))
        latest = np.searchsorted(begins, user + 1j * ts, side="right") - 1
        is_lent = (owners[latest] == user) & (ts < ends[latest]) & ~frees[latest]
        freeings = np.append(np.flatnonzero(frees), -1)
        ahead = freeings[np.searchsorted(freeings[:-1], latest, side="right")]
        return np.where(is_lent & (latest >= 0), latest, np.where(owners[ahead] == user, ahead, -1))

    def in_force(self, name: str, ts: float) -> Alias | None:
        """The alias that gives the name to another at this time. A freeing just then is taken not to have happened."""
        if self._freed_again and (holder := Holder(name, ts)) in self._freed_again:
            return self._freed_again[holder]
        freed_at = self._freed_at.get(name, [math.inf])
        return self._lending(name, ts, is_before=freed_at[bisect_left(freed_at, ts)] == ts)

    def _lending(self, name: str, ts: float, is_before: bool = True) -> Alias | None:
        """If it `is_before`, the aliases of this very time are still to come, as they are at a range's end."""
        history = self._by_name.get(name, [])
        begun = (bisect_left if is_before else bisect_right)(history, ts, key=_time_of)
        latest = history[begun - 1] if begun else None
        return latest if latest and not _frees(latest) and ts < self._life.end_of(latest.ts) else None

    def retakings(self, end: float) -> list[Alias]:
        """The aliases by which a name that was freed may be back with a former holder at `end`."""
        return [alias for name in self._freed_at if (alias := self._lending(name, end))]

    def shown(self, holder: Holder, people: Mapping[Alias, Holder], end: float) -> str:
        """What a range that ends at `end` calls the holder of one of this seat's names. `people` has the `retakings`.

        A name that has been freed stands alone only for its last holder, or for an earlier one who has taken it back.
        """
        name = holder.name
        if name not in self._freed_at:
            return name
        until, present = self.tenure(holder)[1], math.inf
        if (last := self._lending(name, end)) and people[last].name == name:
            present = self.tenure(people[last])[1]
        if until == present:
            return name
        return former_holder(name, last.ts if last and until == math.inf else until)

    def held_since(self, people: Iterable[str], holders: Mapping[Alias, Holder], end: float) -> dict[str, float]:
        """When these people's names, as `shown`, were last freed before them. It is 0 for one who had it first."""
        since = {}
        for person in people if self._freed_at else ():
            if (freed_at := self._freed_at.get(name := founding_name(person))) is None:
                continue
            if person == name and (last := self._lending(name, end)) and holders[last].name == name:
                since[person] = max(self.tenure(holders[last])[0], 0.0)
            elif place := bisect_left(freed_at, held_until(person) or math.inf):
                since[person] = freed_at[place - 1]
        return since

    def tenure(self, holder: Holder) -> tuple[float, float]:
        """The freeings between which the name was the holder's own."""
        if holder in self._freed_again:
            return holder.ts, holder.ts
        freed_at = self._freed_at.get(holder.name, [math.inf])
        place = bisect_left(freed_at, holder.ts)
        return freed_at[place - 1] if place else -math.inf, freed_at[place]

    def people(self, wanted: Iterable[Alias], team: Team) -> dict[Alias, Holder]:
        """The person at the end of each wanted alias's chain. A collective operation."""
        walks = {alias: self._walk(alias) for alias in wanted}
        answers = dict(walks)
        for rounds in count(1):
            waiting = [walk for walk in walks.values() if not walk.finished]  # the wanted come first
            strides, asked = self._strides(waiting, sum(not walk.finished for walk in answers.values()), walks, team)
            if not asked:
                break
            if rounds > _LAZY_ROUNDS and asked <= MOST_AT_ROOT:
                strides = _finished(msgspec.convert(team.collect(strides, _joined) or [], list[_Stride]))
            if not _advance(waiting, strides, team):
                break
            if rounds == _LAZY_ROUNDS:
                for alias in chain.from_iterable(self._by_name.values()):
                    walks.setdefault(alias, self._walk(alias))
        return {alias: Holder(walk.name, walk.ts) for alias, walk in answers.items()}

    def _strides(
        self, waiting: list[_Walk], wanted: int, walks: dict[Alias, _Walk], team: Team
    ) -> tuple[list[_Stride], int]:
        """Every waiting walk asks the seat of the name that it has reached. Returns our answers and the team's asks."""
        asks: dict[int, list[_Ask]] = defaultdict(list)
        seats = team.seats_of(stable_hashes([walk.name for walk in waiting])).tolist()
        for number, (seat, walk) in enumerate(zip(seats, waiting, strict=True)):
            asks[seat].append(_Ask(team.seat, number, number < wanted, walk.name, walk.ts))
        arrived, asked = team.exchange_and_agree(asks, len(waiting), sum)
        strides = []
        for ask in msgspec.convert(arrived, list[_Ask]):
            if reached := self.in_force(ask.name, ask.ts):
                walk = walks.get(reached) or walks.setdefault(reached, self._walk(reached))
                strides.append(_Stride(ask, copy(walk)))
        return strides, asked


def _advance(waiting: list[_Walk], strides: list[_Stride], team: Team) -> bool:
    """Hands each stride to the walk that asked for it. Whether any wanted walk may still be unfinished."""
    answers: dict[int, list[_Stride]] = defaultdict(list)
    for stride in strides:
        answers[stride.ask.seat].append(stride)
    goes_on = any(stride.ask.wanted and not stride.walk.finished for stride in strides)
    arrived, goes_on = team.exchange_and_agree(answers, goes_on, any)
    for walk in waiting:
        walk.finished = True  # no answer means that the name has no alias
    for stride in msgspec.convert(arrived, list[_Stride]):
        waiting[stride.ask.number].take_over(*msgspec.structs.astuple(stride.walk))
    return goes_on


def _joined(parts: list[list[_Stride]]) -> list[_Stride]:
    return list(chain.from_iterable(parts))
