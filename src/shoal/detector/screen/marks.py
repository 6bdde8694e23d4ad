"""The screen's judgement of a word, made at the one seat that adds up its counts by room and bin.

A key is a word, a room code, a bin and a role. Its count is how many users said the word there and then.
"""

from enum import IntEnum, IntFlag

import numpy as np

from shoal.arrays import Array
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import MESSAGE_BITS
from shoal.native.marks import mark

HABIT_CHANCE = 0.03
SUBJECT_REPEATS = 0.2
FEWEST_USERS = 4
BURST_SIGMAS = 3.0
CLEAR_SIGMAS = 4.5
ROOM_SIGMAS = 2.5

_ROLE_BITS = 2
_SIZE_BITS = 5
_ROOM_SHIFT = BIN_BITS + _ROLE_BITS
_HASH_BITS = MESSAGE_BITS - _ROOM_SHIFT - _SIZE_BITS
ROOM_FIELD = _ROOM_SHIFT, _SIZE_BITS + _HASH_BITS


class Role(IntEnum):
    """A user is counted once for each word and room, in the first bin, and is AGAIN in later ones."""

    AGAIN = 0
    FIRST = 1
    HABIT = 2
    DEVOTED = 3


class Mark(IntFlag):
    SHARED_HABIT = 1
    """Many users repeat the word, and not because their rooms do."""
    BURST = 2
    """The word is far above its usual level in this bin, leaving out rooms whose own word it is."""
    CLEAR_BURST = 4
    ANY_BURST = 8
    """The same, counting every room."""
    CLEAR_ANY_BURST = 64
    CLEAR_HABIT = 32
    """More of those who say the word repeat it than for any subject of real chat."""
    TALK = 16
    """The room says the word far more than other rooms do, among other things."""


def room_codes(room: Array, room_size: Array, messages: int) -> Array:
    """The room's share of all messages as a power of two, rounded up, above part of its hash. Never 0."""
    halvings = np.frexp(messages / room_size)[1].clip(1, (1 << _SIZE_BITS) - 1).astype(np.uint32)
    return np.asarray(halvings << _HASH_BITS | (room >> np.uint64(64 - _HASH_BITS)).astype(np.uint32))


def places(room_code: Array, bin_: Array) -> Array:
    """The part of a key that depends only on the message."""
    return np.asarray(room_code << _ROOM_SHIFT | bin_.astype(np.uint32) << _ROLE_BITS)


def marks(keys: Array, counts: Array, bin_shares: Array, second_use: float) -> Array:
    """`second_use` times a word's uses is the chance that a user who says it says it again."""
    rules = FEWEST_USERS, HABIT_CHANCE, SUBJECT_REPEATS, BURST_SIGMAS, CLEAR_SIGMAS, ROOM_SIGMAS, second_use
    marked = np.empty(len(keys), np.uint8)
    mark(keys, counts.astype(np.int64, copy=False), bin_shares, rules, marked)
    return marked
