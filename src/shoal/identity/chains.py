"""Follows chains of aliases to their ends, when each seat holds only the aliases of its own names.

Most chains are short, so a walk just goes from seat to seat, a link a round, and reads only the names that it meets.
Once that has cost as much as following every alias would, all of them find their ends together by pointer jumping,
which takes log(length) rounds. When few pointers are left, the root finishes them.

A walk may carry a name's records, which are then where they belong as soon as it ends.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import count
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.collectives.team import Team, add
from shoal.identity.events import Hashes, Places, Times
from shoal.identity.timeline import NONE, NameTimeline
from shoal.records.record import stable_hashes

LEAST_ROUNDS = 4
# What a round costs a team of one, and what each walk adds, in aliases that could be followed together in that time.
ROUND_COST, WALK_COST = 2_000, 20
MANY_WALKS = 200  # of so many, some surely go on: a word given meanwhile would have to be worked out again
MOST_AT_ROOT = 50_000  # pointers, which take the root about as long as a round takes a large team

Exchange = Callable[[Mapping[int, list[Any]], Any, Callable[[list[Any]], Any]], tuple[list[Any], Any]]
"""As `Team.exchange_and_agree`. A caller that has an exchange of its own to make can spare a round with it."""

_Pointers = NDArray[np.int64]
"""Each is a node's address: its row times the team's size, plus its seat. That of a chain's last node is inverted."""


class Holder(NamedTuple):
    """Whoever has `name` at `ts`. At a chain's end, that is the person who began under it and had not yet freed it."""

    name: str
    ts: float


class Chains(NamedTuple):
    """One seat's part of them, of about `size` aliases. That depends on its node's checkpoints, so it never travels.

    `timeline` has at least the names that it is given, or all. `further` gives more starts for those who turn out to
    have begun under these names, or under any. If any seat's part `is_void`, every seat's walk raises VoidChains.
    """

    size: int
    timeline: Callable[[Hashes | None], NameTimeline]
    further: Callable[[NameTimeline, Hashes | None], list[Holder]]
    is_void: bool = False


class VoidChains(Exception):
    pass


class _Walk(msgspec.Struct, array_like=True, gc=False, order=True):
    """A seat's walk from its start of this number has reached `name` at `ts`."""

    name: str
    ts: float
    seat: int
    number: int
    is_further: bool = False
    is_over: bool = False
    load: bytes | None = None
    """With one, it stays where it ends, and otherwise it goes back. A load is empty until it leaves its first seat."""


class LastWord(NamedTuple):
    """What the seats must tell each other once all walks are over. It travels in the round that shows that they are."""

    say: Callable[[], Any]
    merge: Callable[[list[Any]], Any]
    exchange: Exchange


class Walks:
    """One seat's part in everybody's. `pack` makes the loads with these numbers."""

    def __init__(self, chains: Chains, team: Team, pack: Callable[[list[int]], list[bytes]] | None = None) -> None:
        self._chains, self._team, self._pack = chains, team, pack
        self._walks, self._begun = list[_Walk](), dict[Holder, int]()
        self._awaited, self._delivered = dict[int, Holder](), list[_Walk]()
        self.ends = dict[Holder, Holder]()
        """Of the chain from each start that was begun, and from each further one."""

    def begin(self, starts: Iterable[Holder], is_further: bool = False) -> None:
        for start in sorted(set(starts) - self._begun.keys()):
            self._awaited[number := self._begun.setdefault(start, len(self._begun))] = start
            self._walks.append(_Walk(*start, self._team.seat, number, is_further))

    def carry(self, number: int, start: Holder, is_over: bool) -> None:
        """Takes the load with this number to the end of the chain."""
        self._walks.append(_Walk(*start, self._team.seat, number, is_over=is_over, load=b""))

    def delivered(self) -> tuple[dict[int, Holder], list[tuple[Holder, bytes]]]:
        """The loads whose chains have ended here since the last call: our own that never left, and the others."""
        walks, self._delivered = self._delivered, []
        own = {walk.number: Holder(walk.name, walk.ts) for walk in walks if not walk.load}
        return own, [(Holder(walk.name, walk.ts), walk.load) for walk in walks if walk.load]

    def run(self, last: LastWord | None = None) -> Any:
        """A collective operation, which returns the team's `last` word.

        A seat with no walk left gives its word in each round. So when all have given theirs, nothing is under way.
        None does while many walks are expected, by the share of them that went on in the round before.
        """
        chains, team, spent, expected, left = self._chains, self._team, 0.0, 0, 0
        exchange = last.exchange if last else team.exchange_and_agree

        def merge(parts: list[Any]) -> tuple[Array, list[Any]]:
            counts, words = zip(*parts, strict=True)
            return add(list(counts)), [last.merge([word for [word] in words])] if last and all(words) else []

        for rounds in count(1):
            spent += ROUND_COST * team.size**1.5
            may_be_last, before = not (self._walks or self._awaited) and expected < MANY_WALKS, left
            would_walk_on = rounds < LEAST_ROUNDS or spent <= chains.size * team.size
            counts = np.array([sum(not walk.is_over for walk in self._walks), would_walk_on, chains.is_void])
            own = counts, [last.say()] if last and may_be_last else []
            arrived, ((left, walkers, voids), word) = exchange(self._by_next_seat(), own, merge)
            if voids:
                raise VoidChains
            self._take(msgspec.convert(arrived, list[_Walk]))
            spent, expected = spent + WALK_COST * left, left * left // max(before, left, 1)
            is_jumping = left and not walkers
            self._jump() if is_jumping else self._step()
            if word or (not last and (not left or (is_jumping and not self._pack))):
                break
        return word[0] if word else None

    def _by_next_seat(self) -> dict[int, list[_Walk]]:
        """In an order that does not depend on how this seat has numbered its loads."""
        walks, own, going = self._walks, self._team.seat, defaultdict[int, list[_Walk]](list)
        seats = self._team.seats_of(stable_hashes([walk.name for walk in walks])).tolist()
        leaving = [walk for walk, seat in zip(walks, seats, strict=True) if walk.load == b"" and seat != own]
        if self._pack and leaving:
            for walk, load in zip(leaving, self._pack([walk.number for walk in leaving]), strict=True):
                walk.load, walk.number = load, -1
        for seat, walk in zip(seats, walks, strict=True):
            going[walk.seat if walk.is_over and walk.load is None else seat].append(walk)
        return {seat: some if seat == own else sorted(some) for seat, some in sorted(going.items())}

    def _take(self, arrived: list[_Walk]) -> None:
        self._walks = [walk for walk in arrived if not walk.is_over]
        for walk in (each for each in arrived if each.is_over):
            if walk.load is None:
                self.ends[self._awaited.pop(walk.number)] = Holder(walk.name, walk.ts)
            else:
                self._delivered.append(walk)

    def _step(self) -> None:
        """Takes each walk over one link, or ends it."""
        if not (walks := self._walks):
            return
        timeline = self._chains.timeline(names := stable_hashes([walk.name for walk in walks]))
        rows = timeline.in_force(names, np.array([walk.ts for walk in walks], np.float64))
        onward, over = np.flatnonzero(rows != NONE), np.flatnonzero(rows == NONE).tolist()
        for place, (name, ts) in zip(onward.tolist(), onward_from(timeline, rows[onward]), strict=True):
            walks[place].name, walks[place].ts = name, ts
        for place in over:
            walks[place].is_over = True
        self._delivered += [walk for walk in walks if walk.is_over and walk.load is not None]
        self._walks = [walk for walk in walks if not walk.is_over or walk.load is None]
        self.begin(self._chains.further(timeline, names[[n for n in over if not walks[n].is_further]]), True)

    def _jump(self) -> None:
        """Ends every walk. Those with a load have yet to take it there."""
        timeline, loaded = self._chains.timeline(None), [walk for walk in self._walks if walk.load is not None]
        wanted = {*self._awaited.values(), *self._chains.further(timeline, None)} - self.ends.keys()
        starts = sorted(wanted.union(Holder(walk.name, walk.ts) for walk in loaded))
        self.ends.update(zip(starts, _Forest(timeline, starts, self._team).ends(), strict=True))
        for walk in loaded:
            (walk.name, walk.ts), walk.is_over = self.ends[Holder(walk.name, walk.ts)], True
        self._walks, self._awaited = loaded, {}


def onward_from(timeline: NameTimeline, givings: Places) -> list[Holder]:
    return list(map(Holder, timeline.events.same_as(givings), timeline.events.at[givings].tolist()))


def by_seat(seats: Array) -> dict[int, Places]:
    """The places that have each seat."""
    order = np.argsort(seats.astype(np.uint16), kind="stable")
    firsts, _ = runs(seats[order])
    return dict(zip(seats[order[firsts]].tolist(), np.split(order, firsts[1:]), strict=False))


class _Unfinished(NamedTuple):
    """Nodes, with the name that each leads to, by address, if it may be on a loop."""

    address: _Pointers
    parent: _Pointers
    pointer: _Pointers
    is_start: NDArray[np.bool_]
    same_as: dict[int, str]

    @classmethod
    def joined(cls, parts: Sequence["_Unfinished"]) -> "_Unfinished":
        *columns, names = zip(*parts, strict=True)
        return cls._make([*map(np.concatenate, columns), dict(each for some in names for each in some.items())])

    def finished(self) -> tuple[_Pointers, _Pointers]:
        """The starts, and the last node of each. A loop ends at the node that leads to its smallest name.

        Every unfinished node of the team must be here, and every node that one points at.
        """
        order, pointer = np.argsort(self.address), self.pointer.copy()

        def place_of(addresses: _Pointers) -> Places:
            return np.asarray(order[np.searchsorted(self.address, addresses, sorter=order)])

        for _ in range(len(order).bit_length() + 1):
            going = np.flatnonzero(pointer >= 0)
            pointer[going] = pointer[place_of(pointer[going])]
        looping, last_of = np.flatnonzero((pointer >= 0) & self.is_start), dict[int, int]()
        for place, first in zip(looping.tolist(), place_of(pointer[looping]).tolist(), strict=True):
            if first not in last_of:
                loop = [first]
                while (following := int(place_of(self.parent[loop[-1]]))) != first:
                    loop.append(following)
                _, last = min((self.same_as[int(self.address[each])], each) for each in loop)
                last_of |= dict.fromkeys(loop, last)
            pointer[place] = ~self.address[last_of[first]]
        return self.address[self.is_start], ~pointer[self.is_start]


class _Forest:
    """A node for each row of the timeline, and then for each start. Its parent is the giving that it leads to."""

    def __init__(self, timeline: NameTimeline, starts: list[Holder], team: Team) -> None:
        self._timeline, self._starts, self._team = timeline, starts, team
        self._first_start = len(timeline.frees)
        self._address = np.arange(self._first_start + len(starts)) * team.size + team.seat
        self._may_loop = np.zeros(len(self._address), np.bool_)

    def ends(self) -> list[Holder]:
        """Of the starts."""
        team, (parent, is_pointed_at, left) = self._team, self._parents()
        pointer, before = parent.copy(), math.inf
        while MOST_AT_ROOT < left < before:  # once a round finishes none, the rest all lead into loops
            going, before = np.flatnonzero(pointer >= 0), left
            rows, seats = np.divmod(pointer[going], team.size)
            pointer[going], left = self._ask(seats, [rows], pointer.__getitem__)
        if before < math.inf:
            is_pointed_at[:] = False
            for (rows,) in self._send(pointer[pointer >= 0]) if left else ():
                is_pointed_at[rows] = True
        starts, last = self._address[self._first_start :], ~pointer[self._first_start :]
        starts, last = starts[last >= 0], last[last >= 0]
        if left and (rest := team.collect(self._unfinished(parent, pointer, is_pointed_at), _Unfinished.joined)):
            starts, last = map(np.append, (starts, last), rest.finished())
        return self._named(starts, last)

    def _parents(self) -> tuple[_Pointers, NDArray[np.bool_], int]:
        """With the nodes here that are parents, and how many of the team's have one."""
        timeline, events, starts = self._timeline, self._timeline.events, self._starts
        parent, is_parent = ~self._address, np.zeros(len(self._address), np.bool_)

        def in_force(names: Hashes, ts: Times) -> _Pointers:
            rows = timeline.in_force(names, ts)
            is_parent[rows[rows != NONE]] = True
            self._may_loop[rows[events.ts[rows] == ts]] = True  # time never rises along a chain
            return np.where(rows == NONE, NONE, self._address[rows])

        nodes = np.flatnonzero(np.append(~timeline.frees, np.ones(len(starts), np.bool_)))
        names = np.append(events.to, stable_hashes([each.name for each in starts]))[nodes]
        ts = np.append(events.at, [each.ts for each in starts])[nodes]
        found, left = self._ask(self._team.seats_of(names), [names, ts], in_force)
        parent[nodes[found != NONE]] = found[found != NONE]
        return parent, is_parent, left

    def _ask(self, seats: Array, columns: list[Array], answer: Callable[..., _Pointers]) -> tuple[_Pointers, int]:
        """What each row's seat answers, and how many of the team's answers point onward."""
        team, places = self._team, by_seat(seats)
        asks = team.exchange({seat: [(team.seat, *(each[some] for each in columns))] for seat, some in places.items()})
        answers, left = dict[int, list[tuple[int, _Pointers]]](), 0
        if asks:
            askers, *asked = zip(*asks, strict=True)
            given = answer(*map(np.concatenate, asked))
            parts = np.split(given, np.cumsum(list(map(len, asked[0])))[:-1])
            answers = {asker: [(team.seat, part)] for asker, part in zip(askers, parts, strict=True)}
            left = int(np.count_nonzero(given >= 0))
        found, (arrived, left) = np.empty(len(seats), np.int64), team.exchange_and_agree(answers, left, sum)
        for seat, part in arrived:
            found[places[seat]] = part
        return found, left

    def _send(self, addresses: _Pointers, *columns: Array) -> list[tuple[Array, ...]]:
        """Hands each row of the columns to its address's seat, after that node's row."""
        rows, seats = np.divmod(addresses, self._team.size)
        places = by_seat(seats).items()
        return self._team.exchange({seat: [tuple(each[some] for each in (rows, *columns))] for seat, some in places})

    def _onward(self, nodes: Places) -> list[Holder]:
        given = iter(onward_from(self._timeline, nodes[nodes < self._first_start]))
        return [next(given) if place < 0 else self._starts[place] for place in (nodes - self._first_start).tolist()]

    def _unfinished(self, parent: _Pointers, pointer: _Pointers, is_pointed_at: NDArray[np.bool_]) -> _Unfinished:
        nodes = np.flatnonzero(is_pointed_at | (pointer >= 0))
        some = nodes[self._may_loop[nodes]]
        names = dict(zip(self._address[some].tolist(), self._timeline.events.same_as(some), strict=True))
        return _Unfinished(self._address[nodes], parent[nodes], pointer[nodes], nodes >= self._first_start, names)

    def _named(self, starts: _Pointers, last: _Pointers) -> list[Holder]:
        """Each last node's seat tells its start's seat where it leads."""
        told = defaultdict[int, list[tuple[int, str, float]]](list)
        for nodes, theirs in self._send(last, starts):
            for start, end in zip(theirs.tolist(), self._onward(nodes), strict=True):
                told[start % self._team.size].append((start, *end))
        return [Holder(name, ts) for _, name, ts in sorted(self._team.exchange(told))]
