"""A sum whose finishing is too much work for one seat. The seats of a few rows each finish a share of it."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from shoal.collectives import codec
from shoal.collectives.packing import squeezed, unsqueezed
from shoal.collectives.wire import Wire
from shoal.runtime.grid import Grid

T = TypeVar("T")
R = TypeVar("R")

Split = Callable[[T, Sequence[int], int], list[T]]
"""`split(part, edges, shares)`: of a whole in that many shares, the part's piece between each edge and the next."""

MOST_ROWS, MOST_SHARES = 5, 160
"""Each further row thins the work, but gives every seat more payloads to send and more answers to open."""


def shared(
    wire: Wire, grid: Grid, part: T, merge: Callable[[list[T]], T], split: Split[T], finish: Callable[[T], R]
) -> list[R]:
    """Four hops: along the columns to those rows, along them with the shares and with the answers, and back.

    A seat's processes first divide the shares among them, and at the end they tell each other their answers.
    """
    if grid.size * wire.cores == 1:
        return [finish(merge([part]))]
    swap, siblings = partial(wire.swap, with_seat=True), wire.siblings
    rows = min(MOST_ROWS, grid.size // grid.width, max(MOST_SHARES // (grid.width * wire.cores), 1))
    seat, each, shares = wire.seat // wire.cores, rows * grid.width, rows * grid.width * wire.cores
    if wire.cores > 1:
        part = merge(swap(siblings, split(part, range(0, shares + 1, each), shares), siblings))
    first, column = wire.process * each, wire.likes(grid.column(seat))
    line, row = (column, grid.row(seat)) if wire.seat in (heads := column[:rows]) else ([], range(0))
    below = swap(heads, split(part, range(first, first + each + 1, grid.width), shares), line)
    pieces = split(merge(below), range(first + row.start, first + row.stop + 1), shares) if row else []
    ours = swap(peers := wire.likes(row), pieces, peers)
    answer = [squeezed([codec.encode(finish(merge(ours)), packed=False)])] if peers else []
    of_row = squeezed([one for theirs in swap(peers, answer * len(peers), peers) for one in unsqueezed(theirs)])
    of_rows = swap(line, [of_row] * len(line), heads)
    if wire.cores > 1:
        of_rows = [one for theirs in swap(siblings, [of_rows] * wire.cores, siblings) for one in theirs]
    return [codec.decode(one) for some in of_rows for one in unsqueezed(some)]
