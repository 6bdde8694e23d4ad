from shoal.arrays import Array

def by_room(
    keys: Array,
    counts: Array,
    word_shift: int,
    room_shift: int,
    least: int,
    cells: Array,
    by_bin: Array,
    by_role: Array,
    rooms: Array,
    /,
) -> int:
    """Sorted keys are a word, a room, a bin and one of four roles. Adds their int64 counts to two tables of words.

    `cells` gets each key's place in `by_bin`. Returns how many `rooms` it lists: those in which a word has at least
    `least` in roles other than 0. Each is an int32 row of the word's number, the first key, the end and the four sums.
    """
