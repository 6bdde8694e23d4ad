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

def by_topic(
    keys: Array, counts: Array, wide_bits: int, narrow_bits: int, tag: int, topics: Array, totals: Array, /
) -> int:
    """Adds counts up by their keys less the lowest `wide_bits`, and less the `narrow_bits`, which then hold the `tag`.

    Returns how many totals are not 0.
    """

def deal(
    notices: Array, held: Array, wide_bits: int, narrow_bits: int, least_narrow: int, askers: int, /
) -> list[bytes]:
    """For each tag, the sorted notices whose topics are `held` with it.

    A notice is of a wide topic if its lowest `wide_bits` are below `least_narrow`.
    """
