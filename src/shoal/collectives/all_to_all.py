"""All-to-all traffic in two hops: along the sender's row to a corner, then along the target's column."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import pairwise
from typing import Any, TypeVar

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.collectives import codec
from shoal.collectives.keyed_sum import Ask
from shoal.collectives.wire import Wire
from shoal.runtime.grid import Grid

T = TypeVar("T")

_Resolve = Callable[[Sequence[Ask]], list[Array]]
_Parcel = tuple[int, int, bytes]
"""The source, the target and the encoded items."""

_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(list[_Parcel]).decode


class AllToAll:
    """One seat's neighbours: a corner for each column, the seats whose corner it is, and its own column."""

    def __init__(self, wire: Wire, grid: Grid) -> None:
        self._wire, self._grid = wire, grid
        seat = wire.seat
        self._corners, self._feeders = grid.corners(seat), grid.feeders(seat)
        self._column = grid.column(seat)
        self._seats_before = np.cumsum([0, *(len(grid.column(column)) for column in range(grid.width))]).tolist()

    def agree(self, part: T, merge: Callable[[list[T]], T]) -> T:
        """Each seat has one corner in a column, so a column's seats hold every part between them."""
        part = merge(self._wire.swap(self._corners, [part] * len(self._corners), self._feeders))
        return merge(self._wire.swap(self._column, [part] * len(self._column), self._column))

    def exchange(self, items: Mapping[int, list[Any]], note: T, merge: Callable[[list[T]], T]) -> tuple[list[Any], T]:
        """Corners pass parcels on unopened, and the notes are merged on the way as in `agree`."""
        seat, width = self._wire.seat, self._grid.width
        by_column: list[list[_Parcel]] = [[] for _ in range(width)]
        for target, batch in items.items():
            if not 0 <= target < self._grid.size:
                raise ValueError(f"There is no seat {target} in a team of {self._grid.size}.")
            if batch and target != seat:
                by_column[target % width].append((seat, int(target), codec.encode(batch)))
        parcels, note = self._pass_on(self._corners, by_column, self._feeders, note, merge)
        by_target: dict[int, list[_Parcel]] = {target: [] for target in self._column}
        for parcel in parcels:
            by_target[parcel[1]].append(parcel)
        parcels, note = self._pass_on(self._column, by_target.values(), self._column, note, merge)
        batches = {source: codec.decode(batch) for source, _, batch in parcels}
        batches[seat] = items.get(seat, [])
        return [item for source in sorted(batches) for item in batches[source]], note

    def _pass_on(
        self,
        targets: Sequence[int],
        parcels: Iterable[list[_Parcel]],
        sources: Sequence[int],
        note: T,
        merge: Callable[[list[T]], T],
    ) -> tuple[list[_Parcel], T]:
        arrived = self._wire.swap(targets, ([_encode(some), note] for some in parcels), sources)
        return [parcel for some, _ in arrived for parcel in _decode(some)], merge([note for _, note in arrived])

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
        lengths = [[len(keys) for keys, *_ in parts] for parts in asked]
        merged = [ask.merged(asked.pop(0)) for ask in asks]
        rows = [_split(result, np.cumsum(each[:-1])) for result, each in zip(then(merged), lengths, strict=True)]
        del merged
        answers = self._swap(askers, rows, targets)
        return [ask.finish(np.concatenate(parts)) for ask, parts in zip(asks, answers, strict=True)]

    def _cut(self, ask: Ask, ranks: Sequence[int]) -> list[list[Array]]:
        (part, parts), seats = ask.part, self._grid.size
        starts = np.array([(part * seats + rank << 64) // (parts * seats) for rank in ranks], np.uint64)
        cuts = np.searchsorted(ask.keys, starts >> np.uint64(ask.route_shift) << np.uint64(ask.route_shift))
        return [ask.piece(slice(*ends)) for ends in pairwise([0, *cuts.tolist(), len(ask.keys)])]

    def _swap(self, targets: Sequence[int], parts: Sequence[Sequence[Any]], sources: Sequence[int]) -> list[Any]:
        """`parts[ask][target]` out, in one payload for each target, and `parts[ask][source]` back."""
        return list(zip(*self._wire.swap(targets, map(list, zip(*parts, strict=True)), sources), strict=True))


def _split(array: Array, cuts: Array) -> list[Array]:
    return [array[start:end] for start, end in pairwise([0, *cuts.tolist(), len(array)])]
