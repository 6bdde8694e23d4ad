"""What a seat adds to the screen's counts: for each word, its users by room, bin and role.

A user counts once in a room's bin. They are FIRST in each room's first, or DEVOTED there if the word is their habit
and in much of what they say in that room. Any other habit gives its very first token the role of HABIT.
"""

from collections.abc import Iterator
from enum import IntFlag

import numpy as np

from shoal.arrays import Array
from shoal.arrays.keyed_counts import Counts
from shoal.arrays.runs import blocks
from shoal.detector.chance import largest_means
from shoal.detector.index.bins import FINEST_S
from shoal.detector.index.packed import MESSAGE_BITS, MESSAGE_MASK
from shoal.detector.index.tokens import Index
from shoal.detector.screen.marks import (
    FEWEST_USERS,
    HABIT_CHANCE,
    IN_ANY_ROOM,
    LAYOUT,
    ROLE_BITS,
    Mark,
    first_place_below,
    places,
)
from shoal.native import cells

FREQUENT, ROOM_FOR_ROOT = 10_000, 30
"""Above this many uses, a word is counted by room only for a habit, or in rooms large enough to move its count: those
with about this many messages for each square root of its uses."""
ALWAYS_TIMES, ALWAYS_SHARE = 3, 0.75
"""A word that is said this often, and in this share of its user's messages, is a habit however common it is."""
REPEAT_CHANCE, REPEAT_RATIO = 0.25, 4.0
"""Short of a habit, a repeat is at most this likely, and this many times what is expected of the user."""
REPEAT_SHARE, LARGE_RANGE = 1 / 16, 4_000_000
"""In a range of so many messages, a repeat must be in this share of its user's. The most talkative repeat so many words
that pairing them all would cost more than everyone else's. A smaller range asks for less, as does one of wider bins."""
DEVOTED_SHARE = 0.3
ALWAYS_DEVOTED = 255
"""A habit is devotion if it is in this share of its user's messages in a room, or is said this many times."""
MARK_BITS = 8

_CACHES_A_BLOCK = 8
_USER = np.dtype([("volume", "f8"), ("always_from", "u4"), ("repeats_from", "u4")])


class Own(IntFlag):
    """What a seat knows of a token by itself."""

    HABIT = 1
    REPEAT = 2
    COPY = 4


def repeat_limits() -> tuple[Array, Array]:
    """By how often a user says a word: the most that may be expected of them for it to be a habit, and a repeat."""
    return largest_means(HABIT_CHANCE), largest_means(REPEAT_CHANCE)


class Cells:
    """Each token's cell: its room, bin and role."""

    def __init__(self, index: Index) -> None:
        self._index, self._cells, self._repeats = index, np.empty(len(index.tokens), np.uint32), list[Array]()

    def counts(self) -> list[Counts]:
        """This seat's, in blocks whose keys follow each other."""
        index, (words, messages, users, limits) = self._index, self._tables()
        longest_run, counts = int(index.activity.max(initial=0)), [Counts.empty()]
        for at, some, starts in self._blocks():
            keys, repeats = np.empty((2, starts[-1]), np.uint64)
            given = index.tokens[at], starts, self._cells[at], words[some], messages, users, limits
            counted, repeated = cells.recount(*given, REPEAT_RATIO, longest_run, keys, repeats)
            self._repeats.append(repeats[:repeated].copy())
            counts.append(Counts.of(keys[:counted]))
        return counts[1:] or counts

    def take_repeats(self) -> Array:
        """After `counts`: the tokens that are repeats, with the message above the word."""
        parts, self._repeats = self._repeats, []
        return np.concatenate([self._index.tokens[:0], *parts])

    def marked(self, notices: Array, also: Array) -> tuple[Array, Array, Array]:
        """Some tokens and their marks, and for all tokens, whether they are their room's own talk.

        A mark is a `Mark`, below an `Own`. A token is listed if it is in a copy or a burst, if it is a repeat or a
        shared habit and is not talk, or if its place is in `also`.
        """
        tokens, board = self._index.tokens, np.zeros(1 << LAYOUT.field, np.uint8)
        talk, listed, marks = np.zeros(len(tokens), bool), [tokens[:0]], [np.zeros(0, np.uint16)]
        talk[also] = True
        for at, _, starts in self._blocks():
            some, mark = np.empty(starts[-1], np.uint64), np.empty(starts[-1], np.uint16)
            here, notices = _through_word(notices, tokens[at.stop - 1])
            given = tokens[at], starts, self._cells[at], here, board
            found = cells.mark(*given, Mark.TALK, IN_ANY_ROOM, talk[at], some, mark)
            listed.append(some[:found].copy())
            marks.append(mark[:found].copy())
        return np.concatenate(listed), np.concatenate(marks), talk

    def _blocks(self) -> Iterator[tuple[slice, slice, Array]]:
        """A few words at a time: their tokens, their places among the words, and where each starts among those."""
        index = self._index
        for at in blocks(index.tokens, MESSAGE_BITS, _CACHES_A_BLOCK):
            if at.stop > at.start:
                first, end = np.searchsorted(index.starts, [at.start, at.stop])
                yield at, slice(first, end), index.starts[first : end + 1] - at.start

    def _tables(self) -> tuple[Array, ...]:
        """What `cells.recount` needs to know of each word, message and user, and of each number of times.

        A word has its rate (0 to pass it over) and the first place that is pooled. A message is its user, the times
        that make them devoted in its room, its place, and whether it is copied.
        """
        index, first, uses, total = self._index, self._index.visits, self._index.uses, self._index.totals.messages
        pooled = np.zeros(len(uses))
        pooled[uses > FREQUENT] = first_place_below(ROOM_FOR_ROOT * np.sqrt(uses[uses > FREQUENT]), total)
        devoted_from = np.minimum(np.ceil(DEVOTED_SHARE * index.in_room[first]), ALWAYS_DEVOTED).astype(np.int64)
        visits = (index.user[first].astype(np.int64) << ALWAYS_DEVOTED.bit_length() | devoted_from) << MESSAGE_BITS
        messages = np.repeat(visits | places(index.room[first], index.room_size[first], total), index.in_room[first])
        messages.view(np.uint8)[::8] = (index.bins.labels << ROLE_BITS).take(index.bin) | index.copied
        users = np.empty(len(index.volume), _USER)
        users["volume"], users["always_from"] = index.volume, np.ceil(ALWAYS_SHARE * index.activity).clip(ALWAYS_TIMES)
        share = REPEAT_SHARE * min(total / LARGE_RANGE, 1) / max(index.bins.length_s / FINEST_S, 1)
        users["repeats_from"] = np.ceil(share * index.activity)
        return (
            np.column_stack([(uses >= FEWEST_USERS) * uses / max(total, 1), pooled]),
            messages,
            users,
            np.column_stack(repeat_limits()),
        )


def _through_word(keys: Array, token: np.uint64) -> list[Array]:
    """Sorted keys, parted after those of the token's word."""
    return np.split(keys, [np.searchsorted(keys, token | MESSAGE_MASK, "right")])
