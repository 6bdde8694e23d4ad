from shoal.arrays import Array

def mark(keys: Array, counts: Array, bin_shares: Array, rules: tuple[float, ...], marks: Array, /) -> None:
    """Fills `marks`, as `detector.screen.marks` describes. The counts are int64."""
