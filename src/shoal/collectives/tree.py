"""The tree that sums climb. Each of its edges joins two seats of one row or one column of the grid."""

from dataclasses import dataclass

from shoal.runtime.grid import Grid

FAN_IN = 4


@dataclass(frozen=True)
class Branch:
    """A seat's place in the tree. Its children are in the order in which they are merged."""

    parent: int | None
    children: tuple[int, ...]

    @classmethod
    def of(cls, grid: Grid, root: int, seat: int) -> "Branch":
        """Along each column to the root's row, then along that row.

        A short row misses some columns, so for a root in it the rows come first and then its column.
        """
        in_full_row = len(grid.row(root)) == grid.width
        line, trunk = (grid.column(seat), grid.row(root)) if in_full_row else (grid.row(seat), grid.column(root))
        head = next(member for member in line if member in trunk)
        on_line = _within(line, head, seat)
        if seat != head:
            return on_line
        on_trunk = _within(trunk, root, seat)
        return cls(on_trunk.parent, on_line.children + on_trunk.children)


def _within(line: range, head: int, seat: int) -> Branch:
    """The seat's place in a heap laid over the line, starting at `head` and wrapping round."""
    start = line.index(head)
    order = [*line[start:], *line[:start]]
    place = order.index(seat)
    parent = order[(place - 1) // FAN_IN] if place else None
    return Branch(parent, tuple(order[place * FAN_IN + 1 : (place + 1) * FAN_IN + 1]))
