from shoal.arrays import Array

def word_sums(words: Array, word_starts: Array, sums: Array, /) -> None:
    """Adds each row's words to its item of `sums`, modulo 2**64."""

def order(
    keep: Array,
    user: Array,
    room: Array,
    bin_: Array,
    row_checks: Array,
    word_starts: Array,
    user_starts: Array,
    rows: Array,
    keys: Array,
    checks: Array,
    lengths: Array,
    /,
) -> None:
    """From a table's columns, fills the last five with those of `OrderedMessages`, for the rows to `keep`."""

def match(
    spans: Array,
    old_keys: Array,
    old_checks: Array,
    new_keys: Array,
    new_checks: Array,
    numbers: Array,
    is_known: Array,
    /,
) -> None:
    """Pairs old and new messages that have equal keys and checks, and sets their `numbers` and `is_known`.

    Each span is the start and end of some old messages and of some new ones, both in order of key.
    """

def mend(tokens: Array, start: int, end: int, numbers: Array, added: Array, /) -> int:
    """Gives `tokens[start:end]` their messages' new `numbers`, and merges in the `added` ones. Returns the new end.

    The result starts `len(added)` earlier. A token whose number is -1 is dropped.
    """

def once(tokens: Array, /) -> int:
    """Moves the distinct ones of some sorted uint64 to the front, and returns how many they are."""

def word_starts(tokens: Array, /) -> bytes:
    """Where each word's sorted tokens start, and where the last one's end, as int64."""
