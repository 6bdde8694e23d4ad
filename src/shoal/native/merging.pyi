from shoal.arrays import Array

def merge(keys: Array, ends: Array, distinct: Array, places: Array, /) -> int:
    """For sorted runs of uint64 that stop at `ends` (int64): how many keys are distinct.

    Fills the front of `distinct` with those, in order, and `places` (int32) with each key's place among them.
    """
