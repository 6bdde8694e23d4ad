"""What a seat adds to the screen's counts: for each word, its users by room, bin and role.

A user counts once in a room's bin. They are FIRST in each room's first, or DEVOTED there if the word is their habit
and in much of what they say in that room. Any other habit gives its very first token the role of HABIT.
"""

from enum import IntFlag
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import blocks, ranges
from shoal.detector.chance import largest_means
from shoal.detector.index.tokens import MESSAGE_BITS, Index, key_of, word_of
from shoal.detector.screen.marks import FEWEST_USERS, HABIT_CHANCE, ROOM_FIELD, Role, places, room_codes
from shoal.native import cells

FREQUENT, ROOM_FOR_ROOT = 10_000, 30
"""Above this many uses, a word is counted by room only for a habit, or in rooms large enough to move its count: those
with this many messages for each square root of its uses."""
ALWAYS_TIMES, ALWAYS_SHARE = 3, 0.75
"""A word that is said this often, and in this share of its user's messages, is a habit however common it is."""
REPEAT_CHANCE, REPEAT_RATIO = 0.25, 4.0
"""Short of a habit, a repeat is at most this likely, and this many times what is expected of the user."""
DEVOTED_SHARE = 0.3

_MASKS = (1 << MESSAGE_BITS) - 1, (1 << ROOM_FIELD[0]) - 1
"""A token's message, and the bits of a cell below its room."""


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


def repeat_limits() -> tuple[Array, Array]:
    """By how often a user says a word: the most that may be expected of them for it to be a habit, and a repeat."""
    return largest_means(HABIT_CHANCE), largest_means(REPEAT_CHANCE)


class CellCounter:
    def __init__(self, index: Index) -> None:
        self._index = index
        place = places(room_codes(index.room, index.room_size, index.totals.messages), index.bin)
        columns = index.user, place, index.room_size, index.in_room << 1 | index.copied
        self._messages = np.stack(columns, 1, dtype=np.uint32, casting="unsafe")  # together, to be fetched at once
        self._always_from = np.maximum(ALWAYS_TIMES, ALWAYS_SHARE * index.activity)

    def count(self, tokens: Array) -> Cells:
        """For a slice of the index's tokens that cuts no word."""
        index, size = self._index, len(tokens)
        keys, own = np.empty(size, np.uint64), np.empty(size, np.uint8)
        counts, place = np.empty(size, np.int32), np.empty(size, np.int32)
        found = 0
        for at in blocks(tokens, MESSAGE_BITS):
            if at.start == at.stop:
                continue
            first, last = np.searchsorted(index.words, word_of(tokens[[at.start, at.stop - 1]]))
            starts, uses = index.starts[first : last + 2] - index.starts[first], index.uses[first : last + 1]
            cell, counted, own[at] = self._cells(tokens[at], starts, uses)
            words, wanted = key_of(tokens[at].take(starts[:-1])), uses >= FEWEST_USERS
            found = cells.count(words, starts, wanted, cell, counted, found, keys, counts, place[at])
        own *= place >= 0
        return Cells(keys[:found], counts[:found], place, own)

    def _cells(self, tokens: Array, starts: Array, uses: Array) -> tuple[Array, Array, Array]:
        """For the tokens of some words: each one's room, bin and role; whether it counts there; and its `Own`."""
        least_rooms = (uses > FREQUENT) * np.ceil(ROOM_FOR_ROOT * np.sqrt(uses, dtype=np.float32)).astype(np.uint32)
        (cell, in_own_room, tag), counted = np.empty((3, len(tokens)), np.uint32), np.empty(len(tokens), bool)
        runs = np.empty((len(tokens) // 2 + 1, 4), np.int32)
        found = cells.locate(
            tokens, starts, self._messages, least_rooms, *_MASKS, cell, in_own_room, counted, tag, runs
        )
        first, times, user, word = runs[:found].T.astype(np.intp, order="C")
        habit, repeat = self._repeats(user, times, uses.take(word))

        own = (tag.astype(np.uint8) & 1) * np.uint8(Own.COPY)
        own[ranges(first.compress(habit | repeat), times.compress(habit | repeat))] |= Own.REPEAT.value
        first, times = first.compress(habit), times.compress(habit)
        at = ranges(first, times)
        own[at] |= Own.HABIT.value
        cell[at] = of_habits = in_own_room.take(at)
        cell[first] += Role.HABIT - Role.FIRST
        is_devoted = np.repeat(times, times) >= DEVOTED_SHARE * (tag.take(at) >> 1)
        cell[at.compress(is_devoted & (of_habits & Role.FIRST.value > 0))] |= Role.DEVOTED.value
        return cell, counted, own

    def _repeats(self, user: Array, times: Array, uses: Array) -> tuple[Array, Array]:
        """Whether it is a habit, and whether a repeat, for a user to say a word with these uses so many times."""
        habit_means, repeat_means = repeat_limits()
        expected = self._index.volume.take(user) * (uses / self._index.totals.messages)
        listed = np.minimum(times, len(habit_means) - 1)
        scaled = expected * listed
        habit = (times >= self._always_from.take(user)) | (scaled < habit_means.take(listed) * times)
        return habit, (scaled < repeat_means.take(listed) * times) & (times >= REPEAT_RATIO * expected)
