from shoal.arrays import Array

def merge(keys: Array, ends: Array, distinct: Array, places: Array, /) -> int:
    """For sorted runs of uint64 that stop at `ends` (int64): how many keys are distinct.

    Fills the front of `distinct` with those, in order, and `places` (int32) with each key's place among them.
    """

def add(values: Array, width: int, size: int, places: Array, totals: Array, /) -> None:
    """Adds each row of `width` values to the int64 totals in its place. They are uint8, uint16 or int64, by `size`."""
