"""Several trees over the same seats, each carrying a stripe of a large sum.

In one tree, a few seats handle every byte many times over while the rest wait. These trees have their roots spaced
along one column, so a seat that forks in one of them is a leaf in the others.
"""

from collections.abc import Callable, Sequence
from typing import Any

from shoal.analysis import codec
from shoal.analysis.grid import Grid
from shoal.analysis.tree import Branch
from shoal.analysis.wire import Wire

TREES = 4


class Forest:
    def __init__(self, wire: Wire, grid: Grid, root: int, trees: int = TREES) -> None:
        column = grid.column(root)
        count, first = min(trees, len(column)), column.index(root)
        self._wire, self._root = wire, root
        self.roots = [column[(first + at * len(column) // count) % len(column)] for at in range(count)]
        self._branches = [Branch.of(grid, each, wire.seat) for each in self.roots]
        depths = [_depth(grid, each, wire.seat) for each in self.roots]
        self._top_first = sorted(range(count), key=depths.__getitem__)

    def up(self, stripes: Sequence[Any], merge: Callable[[list[Any]], Any]) -> list[Any]:
        """Each stripe's total on the first root, and nothing elsewhere. Deepest first, so that no seats deadlock."""
        wire, first = self._wire, self._wire.step
        totals = []
        for at in reversed(self._top_first):
            wire.step, branch = first + 1 + at, self._branches[at]
            merged = merge([stripes[at], *(codec.decode(wire.receive(child)) for child in branch.children)])
            if branch.parent is None:
                totals.append(merged)
            else:
                wire.send(branch.parent, codec.encode(merged))
        wire.step = first + len(self.roots)
        return wire.swap([self._root] * len(totals), totals, self.roots if wire.seat == self._root else [])

    def down(self, payload: bytes) -> bytes:
        """The first root's payload, on every seat."""
        wire, count = self._wire, len(self.roots)
        targets = self.roots if wire.seat == self._root else []
        cut = [payload[len(payload) * at // count : len(payload) * (at + 1) // count] for at in range(len(targets))]
        own = wire.swap(targets, cut, [self._root] if wire.seat in self.roots else [])
        first, stripes = wire.step, [b""] * count
        for at in self._top_first:
            wire.step, branch = first + 1 + at, self._branches[at]
            stripes[at] = own[0] if branch.parent is None else wire.receive(branch.parent)
            for child in reversed(branch.children):
                wire.send(child, stripes[at])
        wire.step = first + count
        return b"".join(stripes)


def _depth(grid: Grid, root: int, seat: int) -> int:
    parent = Branch.of(grid, root, seat).parent
    return 0 if parent is None else 1 + _depth(grid, root, parent)
