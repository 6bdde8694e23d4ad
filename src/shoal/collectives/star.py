"""Who adds up a team's sums. See journal/star.md.

The reducers stand in equal rows, and each owns a range of the keys. Every other seat belongs to one reducer's row. A
heavy sum goes straight to the owners. A light one is merged in the sender's row and then along each column, which
takes twice the hops but far fewer payloads. What is small keeps to one column, so that it waits for few machines.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from shoal.runtime.grid import DIRECT_UP_TO, Grid

SEATS_A_REDUCER, FEWEST_REDUCERS = 2, 36


def reducers_for(seats: int) -> int:
    """How many a job should have, if they are chosen for being quick. In a small team every seat reduces."""
    return min(seats, max(FEWEST_REDUCERS, seats // SEATS_A_REDUCER))


class Branch(NamedTuple):
    """A place in the tree. Its children are in the order in which they are merged."""

    parent: int | None
    children: tuple[int, ...]


class Star(msgspec.Struct, frozen=True, array_like=True):
    rows: tuple[tuple[int, ...], ...]
    """The seats that reduce."""
    homes: tuple[int, ...]
    """For each seat, the reducer whose row it is in, and which passes on what is addressed to it."""

    @classmethod
    def of(cls, seats: int, width: int = 0) -> "Star":
        """The full rows of the nodes' grid reduce, so their links are the grid's. A single row becomes a column."""
        width = Grid.of(seats, width).width
        width = 1 if width >= seats else width
        full = seats // width
        rows = tuple(tuple(range(row * width, (row + 1) * width)) for row in range(full))
        return cls(rows, tuple(s if s < full * width else rows[s % full][s % width] for s in range(seats)))

    @classmethod
    def around(cls, zones: Sequence[str], reducers: Sequence[int]) -> "Star":
        """With as many of the `reducers`, best first, as fill equal rows. A row keeps to one of the seats' `zones`.

        The best are in the first column, which alone carries what is small.
        """
        by_zone = defaultdict[str, list[int]](list)
        for seat in reducers:
            by_zone[zones[seat]].append(seat)
        width = 1 if len(reducers) <= DIRECT_UP_TO else min(math.isqrt(len(reducers)), *map(len, by_zone.values()))
        heights = [(some, len(some) // width) for some in by_zone.values()]
        rows = tuple(tuple(some[row : height * width : height]) for some, height in heights for row in range(height))
        used = [seat for column in zip(*rows, strict=True) for seat in column]
        turns = {zone: itertools.cycle([s for s in used if zones[s] == zone] or used) for zone in zones}
        own = set(used)
        return cls(rows, tuple(seat if seat in own else next(turns[zone]) for seat, zone in enumerate(zones)))

    @property
    def reducers(self) -> list[int]:
        """In the order of their keys, which is column by column."""
        return [seat for column in zip(*self.rows, strict=True) for seat in column]

    def places(self) -> list[tuple[int, int]]:
        """The row and column of each seat's home."""
        places = {seat: (row, column) for row, seats in enumerate(self.rows) for column, seat in enumerate(seats)}
        return [places[home] for home in self.homes]

    def narrowed(self, width: int) -> "Star":
        """With only so many columns reducing."""
        homes = tuple(self.rows[row][column % width] for row, column in self.places())
        return Star(tuple(row[:width] for row in self.rows), homes)

    def relieving(self, slow: Sequence[int], spare: Sequence[int]) -> "Star":
        """With `spare` seats reducing in place of the `slow`, worst first, while they last.

        The two change places and no other seat moves. Each looks first at the same spare, so few links change.
        """
        free, places = set(spare).difference(slow), list(range(len(self.homes)))
        for seat in (each for each in slow if self.homes[each] == each and free):
            first = seat % len(spare)
            free.remove(other := next(each for each in (*spare[first:], *spare[:first]) if each in free))
            places[seat], places[other] = other, seat
        rows = tuple(tuple(places[seat] for seat in row) for row in self.rows)
        return Star(rows, tuple(places[self.homes[place]] for place in places))

    def peers(self, seat: int) -> list[int]:
        """The seats that this one has payloads with in a light sum."""
        places = self.places()
        row, column = places[seat]
        peers = set(self.rows[row])
        if self.homes[seat] == seat:
            peers.update(each[column] for each in self.rows)
            peers.update(other for other, (its_row, _) in enumerate(places) if its_row == row)
        return sorted(peers - {seat})

    def branch(self, root: int, member: int, cores: int = 1) -> Branch:
        """The heads of the rows are the reducers in the root's column. A seat's first process gathers its others."""
        (seat, process), root, places = divmod(member, cores), root // cores, self.places()
        if process:
            return Branch(member - process, ())
        heads = [row[places[root][1]] for row in self.rows]
        parents = [root if heads[row] == each else heads[row] for each, (row, _) in enumerate(places)]
        children = [each for each, parent in enumerate(parents) if parent == seat and each != root]
        children.sort(key=heads.__contains__)  # heads are ready last
        parent = None if seat == root else parents[seat] * cores
        return Branch(parent, (*range(member + 1, member + cores), *(child * cores for child in children)))
