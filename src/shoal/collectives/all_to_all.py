"""All-to-all traffic in two hops: along the sender's row to a corner, then along the target's column.

Where a seat has several processes, a hop within the machine comes first. Each process then deals only with its likes
on the other machines, so a key leaves a machine once.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple, TypeVar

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


class Hop(NamedTuple):
    """A target's range of keys ends where that of the member with the next of `ranks` starts."""

    ranks: Sequence[int]
    targets: Sequence[int]
    sources: Sequence[int]


class AllToAll:
    """One member's hops: to its siblings if it has any, to a corner in each column, and down its own column."""

    def __init__(self, wire: Wire, grid: Grid) -> None:
        self._wire, self._grid, self._size = wire, grid, grid.size * wire.cores
        seat, base = wire.seat // wire.cores, wire.process * grid.size
        before = np.cumsum([base, *(len(grid.column(column)) for column in range(grid.width))]).tolist()
        (first, last), column = before[seat % grid.width :][:2], wire.likes(grid.column(seat))
        self._row = Hop(before[1:-1], wire.likes(grid.corners(seat)), wire.likes(grid.feeders(seat)))
        self._column = Hop(range(first + 1, last), column, column)
        self._machine = Hop(range(grid.size, self._size, grid.size), wire.siblings, wire.siblings)
        self._hops = [self._machine, self._row, self._column]

    def agree(self, part: T, merge: Callable[[list[T]], T]) -> T:
        """Each seat has one corner in a column, so a column's seats hold every part between them.

        A seat's first process speaks for it.
        """
        wire, first = self._wire, self._wire.siblings[:1]
        if wire.cores > 1:
            parts = wire.swap(first, [part], () if wire.process else wire.siblings)
            part = merge(parts) if parts else part
        for _, targets, sources in self._row, self._column:
            if wire.process:
                wire.next_step()
            else:
                part = merge(wire.swap(targets, [part] * len(targets), sources))
        return self._from_first(part, merge)

    def _from_first(self, value: T, merge: Callable[[list[T]], T]) -> T:
        """That of the seat's first process. Merging it gives it back the type that it lost on the way."""
        wire = self._wire
        if wire.cores > 1:
            targets = range(0) if wire.process else wire.siblings
            [value] = wire.swap(targets, [value] * len(targets), wire.siblings[:1])
        return merge([value]) if wire.process else value

    def exchange(self, items: Mapping[int, list[Any]], note: T, merge: Callable[[list[T]], T]) -> tuple[list[Any], T]:
        """Parcels are passed on unopened, and the notes are merged on the way as in `agree`."""
        seat, cores, width = self._wire.seat, self._wire.cores, self._grid.width
        parcels, notes = list[_Parcel](), [note]
        for target, batch in items.items():
            if not 0 <= target < self._size:
                raise ValueError(f"There is no seat {target} in a team of {self._size}.")
            if batch and target != seat:
                parcels.append((seat, int(target), codec.encode(batch)))

        def pass_on(hop: Hop, way_to: Callable[[int], int], noted: int) -> tuple[list[_Parcel], list[T]]:
            """The first `noted` of the targets get the notes."""
            ways: list[list[_Parcel]] = [[] for _ in hop.targets]
            for parcel in parcels:
                ways[way_to(parcel[1])].append(parcel)
            sent = ([_encode(some), *(notes if way < noted else ())] for way, some in enumerate(ways))
            arrived = self._wire.swap(hop.targets, sent, hop.sources, with_seat=True)
            heard = [each for _, *theirs in arrived for each in theirs]
            return [parcel for some, *_ in arrived for parcel in _decode(some)], [merge(heard)] if heard else []

        if cores > 1:
            parcels, notes = pass_on(self._machine, lambda target: target % cores, 1)
        parcels, notes = pass_on(self._row, lambda target: target // cores % width, self._size)
        parcels, notes = pass_on(self._column, lambda target: target // cores // width, self._size)
        note = self._from_first(notes[0] if notes else note, merge)
        batches = {source: codec.decode(batch) for source, _, batch in parcels}
        batches[seat] = items.get(seat, [])
        return [item for source in sorted(batches) for item in batches[source]], note

    def keyed(self, asks: Sequence[Ask]) -> list[Array]:
        """Members own ranges of the keys in the order of the hops, so sorted keys are cut and never regrouped."""

        def resolve(hops: Sequence[Hop], merged: Sequence[Ask]) -> list[Array]:
            if not hops:
                return [ask.answered() for ask in merged]
            return self._hop(merged, *hops[0], partial(resolve, hops[1:]))

        return resolve(self._hops, asks)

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
        (part, parts), seats = ask.part, self._size
        starts = np.array([(part * seats + rank << 64) // (parts * seats) for rank in ranks], np.uint64)
        cuts = np.searchsorted(ask.keys, starts >> np.uint64(ask.route_shift) << np.uint64(ask.route_shift))
        return [ask.piece(slice(*ends)) for ends in pairwise([0, *cuts.tolist(), len(ask.keys)])]

    def _swap(self, targets: Sequence[int], parts: Sequence[Sequence[Any]], sources: Sequence[int]) -> list[Any]:
        """`parts[ask][target]` out, in one payload for each target, and `parts[ask][source]` back."""
        arrived = self._wire.swap(targets, map(list, zip(*parts, strict=True)), sources, with_seat=True)
        return list(zip(*arrived, strict=True))


def _split(array: Array, cuts: Array) -> list[Array]:
    return [array[start:end] for start, end in pairwise([0, *cuts.tolist(), len(array)])]
