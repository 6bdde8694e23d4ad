"""All-to-all traffic in two hops: along the sender's row to a corner, then along the target's column."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.analysis import codec
from shoal.analysis.grid import Grid
from shoal.analysis.ordering import in_order
from shoal.analysis.runs import firsts
from shoal.analysis.wire import Wire

Keys = NDArray[np.uint64]
Array = NDArray[Any]
Answer = Callable[[Keys, Array], Array]

_GOLDEN = 0x9E3779B97F4A7C15
_UNDO_GOLDEN = pow(_GOLDEN, -1, 2**64)


class Hops:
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

    def keyed(self, keys: Keys, values: Array, answer: Answer, route_shift: int) -> Array:
        """Seats own ranges of the scrambled keys, column after column, so sorted keys are cut and never regrouped."""
        column = self._wire.seat % self._grid.width
        column_starts = self._range_starts(self._seats_before[1:-1], route_shift)
        first, last = self._seats_before[column : column + 2]
        seat_starts = self._range_starts(range(first + 1, last), route_shift)

        def at_owner(scrambled: Keys, totals: Array) -> Array:
            return _answer_in_order(_multiply(scrambled, _UNDO_GOLDEN, route_shift), totals, answer, route_shift)

        def at_corner(scrambled: Keys, totals: Array) -> Array:
            return self._ask(scrambled, totals, seat_starts, self._column, self._column, at_owner, route_shift)

        distinct, totals, place = add_up(_multiply(keys, _GOLDEN, route_shift), values, route_shift)
        rows = self._ask(distinct, totals, column_starts, self._corners, self._feeders, at_corner, route_shift)
        return rows.take(place, axis=0)

    def _range_starts(self, ranks: Sequence[int], route_shift: int) -> Keys:
        starts = [(rank << 64) // self._grid.size >> route_shift << route_shift for rank in ranks]
        return np.array(starts, np.uint64)

    def _ask(
        self,
        keys: Keys,
        values: Array,
        starts: Keys,
        targets: Sequence[int],
        askers: Sequence[int],
        answer: Answer,
        route_shift: int,
    ) -> Array:
        """One hop there and back: hand each target its range of our sorted keys, and answer those who ask us."""
        if len(targets) == len(askers) == 1:
            return answer(keys, values)
        cuts = np.searchsorted(keys, starts)
        asked = self._wire.swap(targets, zip(np.split(keys, cuts), np.split(values, cuts), strict=True), askers)
        their_keys, their_values = zip(*asked, strict=True)
        distinct, totals, place = add_up(np.concatenate(their_keys), np.concatenate(their_values), route_shift)
        ends = np.cumsum([len(part) for part in their_keys[:-1]], dtype=int)
        del asked, their_keys, their_values
        rows = np.split(answer(distinct, totals).take(place, axis=0), ends)
        return np.concatenate(self._wire.swap(askers, rows, targets))


def add_up(keys: Keys, values: Array, route_shift: int) -> tuple[Keys, Array, NDArray[np.intp]]:
    """The distinct keys in order, their totals (int64, unless floats), and each given key's place among them."""
    order, ordered = in_order(keys, route_shift)
    is_first = firsts(ordered)
    distinct = np.compress(is_first, ordered)
    place = np.empty(len(keys), np.intp)
    is_first[:1] = False
    counted = ordered.view(np.int64)
    counted[:] = is_first
    place[order] = np.cumsum(counted, out=counted)
    del order, ordered, counted
    totals = np.zeros((len(distinct), *values.shape[1:]), values.dtype if values.dtype.kind == "f" else np.int64)
    width = math.prod(values.shape[1:])
    cells = place if width == 1 else (place[:, None] * width + np.arange(width)).ravel()
    np.add.at(totals.ravel(), cells, values.astype(totals.dtype, copy=False).ravel())
    return distinct, totals, place


def _multiply(keys: Keys, odd: int, route_shift: int) -> Keys:
    """A one-to-one map that mixes the bits above `route_shift` and leaves those below."""
    mixed = keys >> np.uint64(route_shift)
    mixed *= np.uint64(((odd - 1) << route_shift) % 2**64)
    mixed += keys
    return mixed


def _answer_in_order(keys: Keys, totals: Array, answer: Answer, route_shift: int) -> Array:
    order, ordered = in_order(keys, route_shift)
    answered = answer(ordered, totals.take(order, axis=0))
    rows = np.empty_like(answered)
    rows[order] = answered
    return rows
