"""A sum whose finishing is too much work for one seat. The seats of a few rows each finish a share of it."""

from collections.abc import Callable, Sequence
from typing import TypeVar

from shoal.collectives import codec
from shoal.collectives.packing import squeezed, unsqueezed
from shoal.collectives.wire import Wire
from shoal.runtime.grid import Grid

T = TypeVar("T")
R = TypeVar("R")

Split = Callable[[T, Sequence[int], int], list[T]]
"""`split(part, edges, shares)`: of a whole in that many shares, the part's piece between each edge and the next."""

MOST_ROWS = 5
"""Each further row thins the work, but gives every seat more payloads to send and more answers to open."""


def shared(
    wire: Wire, grid: Grid, part: T, merge: Callable[[list[T]], T], split: Split[T], finish: Callable[[T], R]
) -> list[R]:
    """Four hops: along the columns to those rows, along them with the shares and with the answers, and back."""
    if grid.size == 1:
        return [finish(merge([part]))]
    column, rows = grid.column(wire.seat), min(MOST_ROWS, grid.size // grid.width)
    heads, shares = column[:rows], rows * grid.width
    line, peers = (column, grid.row(wire.seat)) if wire.seat in heads else (range(0), range(0))
    below = wire.swap(heads, split(part, range(0, shares + 1, grid.width), shares), line)
    pieces = split(merge(below), range(peers.start, peers.stop + 1), shares) if peers else []
    ours = wire.swap(peers, pieces, peers)
    answer = [squeezed([codec.encode(finish(merge(ours)), packed=False)])] if peers else []
    of_row = squeezed([one for theirs in wire.swap(peers, answer * len(peers), peers) for one in unsqueezed(theirs)])
    return [codec.decode(one) for row in wire.swap(line, [of_row] * len(line), heads) for one in unsqueezed(row)]
