"""All-to-all traffic in two hops: along the sender's row to a corner, then along the target's column."""

from collections.abc import Callable, Mapping, Sequence
from itertools import pairwise
from typing import Any

import numpy as np

from shoal.arrays import Array
from shoal.collectives import codec
from shoal.collectives.keyed_sum import Ask
from shoal.collectives.wire import Wire
from shoal.runtime.grid import Grid

_Resolve = Callable[[Sequence[Ask]], list[Array]]


class AllToAll:
    """One seat's neighbours: a corner for each column, the seats whose corner it is, and its own column."""

    def __init__(self, wire: Wire, grid: Grid) -> None:
        self._wire, self._grid = wire, grid
        seat = wire.seat
        self._corners, self._feeders = grid.corners(seat), grid.feeders(seat)
        self._column = grid.column(seat)
        self._seats_before = np.cumsum([0, *(len(grid.column(column)) for column in range(grid.width))]).tolist()

    def exchange(self, items: Mapping[int, list[Any]]) -> list[Any]:
        """Corners pass parcels on unopened."""
        seat, width = self._wire.seat, self._grid.width
        by_column: list[list[list[Any]]] = [[] for _ in range(width)]
        for target, batch in items.items():
            if not 0 <= target < self._grid.size:
                raise ValueError(f"There is no seat {target} in a team of {self._grid.size}.")
            if batch and target != seat:
                by_column[target % width].append([seat, int(target), codec.encode(batch)])
        by_target: dict[int, list[list[Any]]] = {target: [] for target in self._column}
        for parcels in self._wire.swap(self._corners, by_column, self._feeders):
            for source, target, parcel in parcels:
                by_target[target].append([source, parcel])
        arrived = self._wire.swap(self._column, by_target.values(), self._column)
        batches = {source: codec.decode(parcel) for parcels in arrived for source, parcel in parcels}
        batches[seat] = items.get(seat, [])
        return [item for source in sorted(batches) for item in batches[source]]

    def keyed(self, asks: Sequence[Ask]) -> list[Array]:
        """Seats own ranges of the keys, column after column, so sorted keys are cut and never regrouped."""
        column = self._wire.seat % self._grid.width
        first, last = self._seats_before[column : column + 2]

        def at_owner(merged: Sequence[Ask]) -> list[Array]:
            return [ask.answered() for ask in merged]

        def at_corner(merged: Sequence[Ask]) -> list[Array]:
            return self._hop(merged, range(first + 1, last), self._column, self._column, at_owner)

        return self._hop(asks, self._seats_before[1:-1], self._corners, self._feeders, at_corner)

    def _hop(
        self, asks: Sequence[Ask], ranks: Sequence[int], targets: Sequence[int], askers: Sequence[int], then: _Resolve
    ) -> list[Array]:
        """There and back: hand each target its range of our keys, and answer those who ask us.

        A range ends where that of the seat with the next of `ranks` starts.
        """
        if len(targets) == len(askers) == 1:
            return then(asks)
        asked = self._swap(targets, [self._cut(ask, ranks) for ask in asks], askers)
        lengths = [[len(keys) for keys, _ in parts] for parts in asked]
        merged = [ask.merged(asked.pop(0)) for ask in asks]
        rows = [_split(result, np.cumsum(each[:-1])) for result, each in zip(then(merged), lengths, strict=True)]
        del merged
        answers = self._swap(askers, rows, targets)
        return [ask.finish(np.concatenate(parts)) for ask, parts in zip(asks, answers, strict=True)]

    def _cut(self, ask: Ask, ranks: Sequence[int]) -> list[list[Array]]:
        (part, parts), seats = ask.part, self._grid.size
        starts = np.array([(part * seats + rank << 64) // (parts * seats) for rank in ranks], np.uint64)
        cuts = np.searchsorted(ask.keys, starts >> np.uint64(ask.route_shift) << np.uint64(ask.route_shift))
        return list(map(list, zip(_split(ask.keys, cuts), _split(ask.totals, cuts), strict=True)))

    def _swap(self, targets: Sequence[int], parts: Sequence[Sequence[Any]], sources: Sequence[int]) -> list[Any]:
        """`parts[ask][target]` out, in one payload for each target, and `parts[ask][source]` back."""
        return list(zip(*self._wire.swap(targets, map(list, zip(*parts, strict=True)), sources), strict=True))


def _split(array: Array, cuts: Array) -> list[Array]:
    return [array[start:end] for start, end in pairwise([0, *cuts.tolist(), len(array)])]
