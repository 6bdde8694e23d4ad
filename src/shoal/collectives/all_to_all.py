"""The ways between any two members: along the sender's row to a reducer, and then along that one's column.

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
from shoal.collectives.packing import squeezed, unsqueezed
from shoal.collectives.star import Star
from shoal.collectives.wire import Wire

T = TypeVar("T")
R = TypeVar("R")

Split = Callable[[T, Sequence[int], int], list[T]]
"""`split(part, edges, shares)`: of a whole in that many shares, the part's piece between each edge and the next."""

_Parcel = tuple[int, int, bytes]
"""The source, the target and the encoded items."""

_encode, _decode = msgspec.msgpack.Encoder().encode, msgspec.msgpack.Decoder(list[_Parcel]).decode


class Hop(NamedTuple):
    """Each target stands for the owners whose ranks lie between its edge and the next."""

    targets: Sequence[int]
    sources: Sequence[int]
    edges: Sequence[int] = ()


class AllToAll:
    """One member's hops. The owners are the reducers' processes, ranked by process, then column, then row."""

    def __init__(self, wire: Wire, star: Star) -> None:
        self._wire, self._places, reducers = wire, star.places(), star.reducers
        seat, height, base = wire.seat // wire.cores, len(star.rows), wire.process * len(reducers)
        (row, column), home, end = self._places[seat], star.homes[seat], base + len(reducers)
        self.owners = len(reducers) * wire.cores
        seats, first = range(len(star.homes) if home == seat else 0), base + column * height
        in_row = wire.likes(each for each in seats if self._places[each][0] == row)
        in_column = wire.likes(each[column] for each in star.rows if home == seat)
        guests = wire.likes(each for each in seats if star.homes[each] == seat)
        self._machine = Hop(wire.siblings, wire.siblings, range(0, self.owners + 1, len(reducers)))
        self._direct = Hop(wire.likes(reducers), wire.likes(seats), range(base, end + 1))
        self._row = Hop(wire.likes(star.rows[row]), in_row, range(base, end + 1, height))
        self._column = Hop(in_column, in_column, range(first, first + height + 1))
        self._home = Hop(guests, wire.likes([home]))

    def agree(self, part: T, merge: Callable[[list[T]], T]) -> T:
        """A column's reducers hold every part between them. A seat's first process speaks for it."""
        wire, first = self._wire, self._wire.siblings[:1]
        if wire.cores > 1:
            parts = wire.swap(first, [part], () if wire.process else wire.siblings)
            part = merge(parts) if parts else part
        for targets, sources, _ in self._row, self._column, self._home:
            if wire.process:
                wire.next_step()
            elif parts := wire.swap(targets, [part] * len(targets), sources):
                part = merge(parts)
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
        seat, cores, size = self._wire.seat, self._wire.cores, len(self._places) * self._wire.cores
        parcels, notes = list[_Parcel](), [note]
        for target, batch in items.items():
            if not 0 <= target < size:
                raise ValueError(f"There is no seat {target} in a team of {size}.")
            if batch and target != seat:
                parcels.append((seat, int(target), codec.encode(batch)))

        def pass_on(hop: Hop, way_to: Callable[[int], int], noted: int) -> tuple[list[_Parcel], list[T]]:
            """The first `noted` of the targets get the notes, which are encoded once for all."""
            ways: list[list[_Parcel]] = [[] for _ in hop.targets]
            for parcel in parcels:
                ways[way_to(parcel[1])].append(parcel)
            told = [codec.encode(each) for each in notes if any(target != seat for target in hop.targets[:noted])]
            sent = (
                [_encode(some), *(() if way >= noted else notes if target == seat else told)]
                for way, (target, some) in enumerate(zip(hop.targets, ways, strict=True))
            )
            arrived = self._wire.swap(hop.targets, sent, hop.sources)
            heard = [
                each if source == seat else codec.decode(each)
                for source, (_, *theirs) in zip(hop.sources, arrived, strict=True)
                for each in theirs
            ]
            return [parcel for some, *_ in arrived for parcel in _decode(some)], [merge(heard)] if heard else []

        if cores > 1:
            parcels, notes = pass_on(self._machine, lambda target: target % cores, 1)
        parcels, notes = pass_on(self._row, lambda target: self._places[target // cores][1], size)
        parcels, notes = pass_on(self._column, lambda target: self._places[target // cores][0], size)
        parcels, notes = pass_on(self._home, self._home.targets.index, size)
        note = self._from_first(notes[0] if notes else note, merge)
        batches = {source: codec.decode(batch) for source, _, batch in parcels}
        batches[seat] = items.get(seat, [])
        return [item for source in sorted(batches) for item in batches[source]], note

    def keyed(self, requests: Sequence[KeyedRequest], is_direct: bool) -> list[Array]:
        """Owners have ranges of the keys in the order of their ranks, so sorted keys are cut and never regrouped."""
        way = [self._direct] if is_direct else [self._row, self._column]
        return self._there_and_back(requests, [self._machine, *way])

    def _there_and_back(self, requests: Sequence[KeyedRequest], hops: Sequence[Hop]) -> list[Array]:
        """Hands each target of the first hop its range of our keys, and replies to those who ask us."""
        if not hops:
            return [request.answered() for request in requests]
        (targets, askers, edges), replies = hops[0], []
        if len(targets) == len(askers) == 1:  # other members may take this hop's two steps
            self._wire.next_step()
            results = self._there_and_back(requests, hops[1:])
            self._wire.next_step()
            return results
        starts = np.array([(rank << 64) // self.owners for rank in edges[1:-1]], np.uint64)
        if asked := self._swap(targets, [request.pieces(starts) for request in requests], askers):
            merged, to_each = zip(*(request.merged(asked.pop(0)) for request in requests), strict=True)
            results = self._there_and_back(merged, hops[1:])
            del merged
            replies = [reply(each) for reply, each in zip(to_each, results, strict=True)]
        else:
            self._sit_out(hops[1:])
        answers = self._swap(askers, replies, targets)
        return [request.result(parts) for request, parts in zip(requests, answers, strict=True)]

    def _swap(self, targets: Sequence[int], parts: Sequence[Sequence[Any]], sources: Sequence[int]) -> list[Any]:
        """`parts[ask][target]` out, in one payload for each target, and `parts[ask][source]` back."""
        return list(zip(*self._wire.swap(targets, map(list, zip(*parts, strict=True)), sources), strict=True))

    def shared(self, part: T, merge: Callable[[list[T]], T], split: Split[T], finish: Callable[[T], R]) -> list[R]:
        """Each owner finishes the share of its rank, and all the answers come back by the way that the parts went."""

        def answers(part: T, hops: Sequence[Hop]) -> list[bytes]:
            if not hops:
                return [codec.encode(finish(part), packed=False)]
            (targets, askers, edges), own = hops[0], list[bytes]()
            pieces = split(part, edges, self.owners) if len(targets) > 1 else [part]
            if parts := self._wire.swap(targets, pieces, askers):
                own = answers(merge(parts), hops[1:])
            else:
                self._sit_out(hops[1:])
            reply = squeezed(own) if len(askers) > 1 else b""
            theirs = self._wire.swap(askers, [reply] * len(askers), targets)
            return [one for some in theirs for one in (unsqueezed(some) if some else own)]

        way = [self._machine] * (self._wire.cores > 1) + [self._row, self._column]
        return list(map(codec.decode, answers(part, way)))

    def _sit_out(self, hops: Sequence[Hop]) -> None:
        """A seat that does not reduce only counts the steps that the reducers take among themselves."""
        for _ in range(2 * len(hops)):
            self._wire.next_step()
