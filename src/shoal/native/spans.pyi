from shoal.arrays import Array

def copy(items: Array, starts: Array, lengths: Array, mask: int, tags: Array | bytes, out: Array, /) -> None:
    """Fills `out` with each span's `items & mask | tag`. All have 64 bits, and there may be no tags."""
