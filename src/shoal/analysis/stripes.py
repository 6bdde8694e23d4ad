"""Sums of large arrays. Each column of the grid carries one stripe, so no link carries the whole more than once.

Up: along the rows, up each column to its head, then to the root. The answer comes down the same way. The hops are as
many as a small tree's, and every seat sends a payload to each column; a tree's parents would each take whole arrays.
"""

import functools
from collections.abc import Sequence
from typing import Any

import numpy as np

from shoal.analysis import codec
from shoal.analysis.grid import Grid
from shoal.analysis.hops import Array
from shoal.analysis.wire import Wire

Stripe = tuple[Array, list[Array]]
"""The lanes that it holds, and a slice of each array."""


class Stripes:
    def __init__(self, wire: Wire, grid: Grid, root: int) -> None:
        seat = wire.seat
        self._wire, self._width = wire, grid.width
        self._corners, self._feeders = grid.corners(seat), grid.feeders(seat)
        self._head = grid.corner(root, seat)
        self._below = grid.column(seat) if seat == self._head else range(0)
        self._root = [root] if seat == self._head else []
        self._heads = self._corners if seat == root else []

    def up(self, lanes: Array, arrays: Sequence[Array]) -> tuple[list[Array], list[Array]]:
        """On the root, the lanes in each stripe and the totals. Elsewhere, two empty lists."""
        slices = zip(*(self._cut(array.ravel()) for array in arrays), strict=True)
        of_row = self._wire.swap(self._corners, ([lanes, list(each)] for each in slices), self._feeders)
        of_column = self._wire.share([self._head], _add(of_row), self._below)
        stripes = self._wire.share(self._root, _add(of_column) if of_column else None, self._heads)
        totals = zip(*(totals for _, totals in stripes), strict=True)
        shaped = [np.concatenate(total).reshape(array.shape) for total, array in zip(totals, arrays, strict=False)]
        return [lanes for lanes, _ in stripes], shaped

    def down(self, value: object) -> Any:
        """The root's value, on every seat."""
        pieces = self._wire.swap(self._heads, self._cut(codec.encode(value)) if self._heads else [], self._root)
        (piece,) = self._wire.share(self._below, b"".join(pieces), [self._head])
        return codec.decode(b"".join(self._wire.share(self._feeders, piece, self._corners)))

    def _cut(self, whole: Any) -> list[Any]:
        length = -(-len(whole) // self._width)
        return [whole[at * length : (at + 1) * length] for at in range(self._width)]


def _add(stripes: list[Stripe]) -> Stripe:
    lanes, slices = zip(*stripes, strict=True)
    return np.concatenate(lanes), [functools.reduce(np.add, each) for each in zip(*slices, strict=True)]
