from shoal.arrays import Array

def merge(keys: Array, ends: Array, distinct: Array, places: Array, /) -> int:
    """For sorted runs of uint64 that stop at `ends` (int64): how many keys are distinct.

    Fills the front of `distinct` with those, in order, and `places` (int32) with each key's place among them.
    """

def add(values: Array, width: int, size: int, places: Array, totals: Array, /) -> None:
    """Adds each row of `width` values to the int64 totals in its place. They are uint8, uint16 or int64, by `size`."""

def plus(left: Array, left_counts: Array, right: Array, right_counts: Array, keys: Array, counts: Array, /) -> int:
    """Merges two lists of distinct sorted uint64 with int32 counts, less any that cancel. Returns how many are left."""

def count(keys: Array, counts: Array, /) -> int:
    """Moves the distinct ones of some sorted uint64 to the front, and counts each. Returns how many they are."""

def concerning(
    notices: Array, keys: Array, wide_bits: int, narrow_bits: int, least_narrow: int, places: Array, rests: Array, /
) -> int:
    """How many of the sorted notices differ from one of the sorted keys only in their lowest `narrow_bits`.

    For a notice whose lowest `wide_bits` are below `least_narrow`, all of those may differ, and it is wide.
    For each, the 64-bit `places` get that of such a key, and `rests` its bits that may differ. A wide one's rest has
    `1 << narrow_bits` added.
    """
