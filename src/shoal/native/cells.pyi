from shoal.arrays import Array

def locate(
    tokens: Array,
    starts: Array,
    messages: Array,
    least_rooms: Array,
    message_mask: int,
    below_room: int,
    cells: Array,
    in_own_rooms: Array,
    counted: Array,
    tags: Array,
    runs: Array,
    /,
) -> int:
    """Looks up each token's message, a row of user, cell, room size and tag, and fills the last five arrays.

    `in_own_rooms` has the message's cell, plus 1 for a user's first token of the word in that room. `cells` is the
    same, but with no room if that is smaller than the word's `least_rooms`. A token is `counted` if it is its user's
    first of the word in that cell. Returns how many `runs` there are in which one user has several tokens of a word.
    Each is a row of first token, length, user and word.
    """

def count(
    words: Array,
    starts: Array,
    wanted: Array,
    cells: Array,
    counted: Array,
    found: int,
    keys: Array,
    counts: Array,
    places: Array,
    /,
) -> int:
    """Appends each wanted `word | cell` in order to the `found` keys, with its counted tokens. Returns the new length.

    `places` gets each token's key, or -1 if its word is not wanted.
    """
