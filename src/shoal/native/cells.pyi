from shoal.arrays import Array

def recount(
    tokens: Array,
    starts: Array,
    cells: Array,
    words: Array,
    messages: Array,
    users: Array,
    limits: Array,
    repeat_ratio: float,
    longest_run: int,
    keys: Array,
    repeats: Array,
    /,
) -> tuple[int, int]:
    """Fills in the tokens' `cells` (uint32), and lists the `keys` that they count for.

    It also lists the tokens that are repeats, with the message above the word, and returns the lengths of the lists.
    `starts` (int64) cuts the tokens into words. `Cells._tables` makes the other inputs.
    """

def sums(keys: Array, counts: Array, fewest: int, words: Array, rooms: Array, /) -> tuple[int, int]:
    """Adds up int32 counts by word, and by word and room where that has the `fewest` users. Returns how many of each.

    A row of 7 int32 is the first key, the end, the word's row, all counts, and the counts of at least each role.
    """

def by_bin(keys: Array, counts: Array, spans: Array, columns: Array, width: int, table: Array, /) -> None:
    """Adds each span's counts to its row of the int32 table, in each bin's column. A span is (start, end, row)."""

def mark(
    tokens: Array,
    starts: Array,
    cells: Array,
    notices: Array,
    board: Array,
    is_talk: int,
    in_any_room: int,
    talk: Array,
    listed: Array,
    marks: Array,
    /,
) -> int:
    """Lists the tokens that `Cells.marked` does, with their marks. Those to list in any case have their `talk` set.

    It returns how many. `talk` then says which tokens have a room whose mark `is_talk`. Those keep only the marks that
    hold `in_any_room`. `board` is scratch space: a zero byte for each room code.
    """
