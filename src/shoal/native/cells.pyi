from shoal.arrays import Array

def count(
    tokens: Array,
    uses: Array,
    least_rooms: Array,
    messages: Array,
    users: Array,
    means: Array,
    limits: tuple[int, float, float, float],
    keys: Array,
    counts: Array,
    places: Array,
    flags: Array,
    /,
) -> int:
    """How many cells the tokens have. It fills the last four arrays, as `detector.screen.cells.Cells` describes."""
