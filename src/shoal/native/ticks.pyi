from shoal.arrays import Array

def mark(
    times: Array,
    row: Array,
    bin: Array,
    user: Array,
    start: float,
    bin_s: float,
    per_bin: int,
    tick: Array,
    volume: Array,
    masks: Array,
    /,
) -> None:
    """Fills in each message's `tick`, counts it in the `volume`, and sets its bit in its user's mask of 512."""

def between(masks: Array, per_bin: int, width: int, triangle: Array, /) -> None:
    """Adds up the two weights of `detector.timing.moments.between_ticks`, side by side for each pair of ticks."""

def narrow(masks: Array, ordinary: Array, wave: Array, gain: Array, fewest: float, least: float, may: Array, /) -> None:
    """Leaves `may` set for the users who have `fewest` of the ticks with a `gain`, and for whom the product over the
    waves of `1 + their gains / ordinary` is above `least`.
    """
