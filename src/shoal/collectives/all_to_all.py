"""All-to-all traffic in two hops: along the sender's row to a corner, then along the target's column.

Where a seat has several processes, a hop within the machine comes first. Each process then deals only with its likes
on the other machines, so a key leaves a machine once.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np

from shoal.arrays import Array
from shoal.collectives import codec
from shoal.collectives.keyed_sum import KeyedRequest
from shoal.collectives.wire import Wire
from shoal.runtime.grid import Grid

T = TypeVar("T")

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
        owners = wire.likes(place for column in range(grid.width) for place in grid.column(column))
        self._direct = Hop(range(base + 1, base + grid.size), owners, owners)
        self._by_corners = [self._row, self._column]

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

    def keyed(self, requests: Sequence[KeyedRequest], is_direct: bool) -> list[Array]:
        """Members own ranges of the keys in the order of the hops, so sorted keys are cut and never regrouped.

        The direct way skips the corners, and leads to the same owners.
        """
        return self._there_and_back(requests, [self._machine, *([self._direct] if is_direct else self._by_corners)])

    def _there_and_back(self, requests: Sequence[KeyedRequest], hops: Sequence[Hop]) -> list[Array]:
        """Hands each target of the first hop its range of our keys, and replies to those who ask us."""
        if not hops:
            return [request.answered() for request in requests]
        ranks, targets, askers = hops[0]
        if len(targets) == len(askers) == 1:  # other members may take this hop's two steps
            self._wire.next_step()
            results = self._there_and_back(requests, hops[1:])
            self._wire.next_step()
            return results
        starts = np.array([(rank << 64) // self._size for rank in ranks], np.uint64)
        asked = self._swap(targets, [request.pieces(starts) for request in requests], askers)
        merged, replies = zip(*(request.merged(asked.pop(0)) for request in requests), strict=True)
        results = self._there_and_back(merged, hops[1:])
        del merged
        answers = self._swap(askers, [reply(each) for reply, each in zip(replies, results, strict=True)], targets)
        return [request.result(parts) for request, parts in zip(requests, answers, strict=True)]

    def _swap(self, targets: Sequence[int], parts: Sequence[Sequence[Any]], sources: Sequence[int]) -> list[Any]:
        """`parts[ask][target]` out, in one payload for each target, and `parts[ask][source]` back."""
        arrived = self._wire.swap(targets, map(list, zip(*parts, strict=True)), sources, with_seat=True)
        return list(zip(*arrived, strict=True))
