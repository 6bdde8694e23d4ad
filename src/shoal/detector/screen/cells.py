"""What a seat adds to the screen's counts: for each word, its users by room, bin and role.

A user counts once in a room's bin. They are FIRST in each room's first, or DEVOTED there if the word is their habit
and in much of what they say in that room. Any other habit gives its very first token the role of HABIT.
"""

from enum import IntFlag
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.detector.chance import largest_means
from shoal.detector.index.tokens import Index, word_of
from shoal.detector.screen.marks import FEWEST_USERS, HABIT_CHANCE, places, room_codes
from shoal.native import cells

FREQUENT, ROOM_FOR_ROOT = 10_000, 30
"""Above this many uses, a word is counted by room only for a habit, or in rooms large enough to move its count: those
with this many messages for each square root of its uses."""
ALWAYS_TIMES, ALWAYS_SHARE = 3, 0.75
"""A word that is said this often, and in this share of its user's messages, is a habit however common it is."""
REPEAT_CHANCE, REPEAT_RATIO = 0.25, 4.0
"""Short of a habit, a repeat is at most this likely, and this many times what is expected of the user."""
DEVOTED_SHARE = 0.3


class Own(IntFlag):
    """What a seat knows of a token by itself."""

    HABIT = 1
    REPEAT = 2
    COPY = 4


class Cells(NamedTuple):
    """Sorted `keys` and their `counts`. Each token has its key's place (-1 for too rare a word) and its `Own`."""

    keys: Array
    counts: Array
    place: Array
    own: Array


def repeat_limits() -> Array:
    """Times x 2: the most that may be expected of a user for so many uses to be a habit, and a repeat."""
    return np.stack([largest_means(HABIT_CHANCE), largest_means(REPEAT_CHANCE)], 1)


class CellCounter:
    def __init__(self, index: Index) -> None:
        self._index = index
        place = places(room_codes(index.room, index.room_size, index.totals.messages), index.bin)
        columns = index.user, place | index.copied, index.room_size, index.in_room
        self._messages = np.stack(columns, 1, dtype=np.uint32, casting="unsafe")  # together, to be fetched at once
        self._users = np.stack([index.volume, np.maximum(ALWAYS_TIMES, ALWAYS_SHARE * index.activity)], 1)

    def count(self, tokens: Array) -> Cells:
        """For a slice of the index's tokens that cuts no word."""
        index, size = self._index, len(tokens)
        uses = index.uses[np.searchsorted(index.words, word_of(tokens[0])) if size else 0 :]
        least_rooms = (uses > FREQUENT) * np.ceil(ROOM_FOR_ROOT * np.sqrt(uses, dtype=np.float32)).astype(np.int32)
        limits = FEWEST_USERS, index.totals.messages, REPEAT_RATIO, DEVOTED_SHARE
        keys, counts, place, own = (np.empty(size, kind) for kind in (np.uint64, np.int32, np.int32, np.uint8))
        facts = uses, least_rooms, self._messages, self._users, repeat_limits()
        found = cells.count(tokens, *facts, limits, keys, counts, place, own)
        return Cells(keys[:found], counts[:found], place, own)
