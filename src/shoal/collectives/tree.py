"""The tree that sums climb. It is two hops deep at any size: one along a column of the grid, and one along a row."""

from dataclasses import dataclass

from shoal.runtime.grid import Grid


@dataclass(frozen=True)
class Branch:
    """A seat's place in the tree. Its children are in the order in which they are merged."""

    parent: int | None
    children: tuple[int, ...]

    @classmethod
    def of_process(cls, grid: Grid, cores: int, root: int, member: int) -> "Branch":
        """Where a seat is `cores` processes, its first gathers the others, and has the seat's place in the tree."""
        seat, process = divmod(member, cores)
        if process:
            return cls(member - process, ())
        whole = cls.of(grid, root // cores, seat)
        children = *range(member + 1, member + cores), *(child * cores for child in whole.children)
        return cls(None if whole.parent is None else whole.parent * cores, children)

    @classmethod
    def of(cls, grid: Grid, root: int, seat: int) -> "Branch":
        """Along each column to the root's row, then along that row.

        A short row misses some columns, so for a root in it the rows come first and then its column.
        """
        trunk = _trunk_of(grid, root)
        line = grid.column(seat) if trunk == grid.row(root) and len(trunk) == grid.width else grid.row(seat)
        head = next(member for member in line if member in trunk)
        if seat != head:
            return cls(head, ())
        on_line = tuple(member for member in line if member != seat)
        if seat != root:
            return cls(root, on_line)
        return cls(None, on_line + tuple(member for member in trunk if member != seat))


def _trunk_of(grid: Grid, root: int) -> range:
    """The root, and the seats that gather a line for it."""
    return grid.row(root) if len(grid.row(root)) == grid.width else grid.column(root)
