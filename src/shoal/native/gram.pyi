from shoal.arrays import Array

def add(columns: Array, lengths: Array, left: Array, right: Array, width: int, triangle: Array, /) -> None:
    """Adds the upper triangle of `left.T @ right`. Their rows have these `lengths` and rising `columns`."""
