from shoal.arrays import Array

def rank(keys: Array, low: int, bits: int, values: Array, ranked: Array, /) -> int:
    """How many values the `bits` above the `low` ones take. It fills so many uint32 `values`, and `ranked`."""

def restore(ranked: Array, low: int, bits: int, values: Array, keys: Array, /) -> None:
    """Undoes `rank`, into `keys`."""
