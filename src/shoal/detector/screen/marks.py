"""The screen's judgement of a word, made at the one seat that adds up its counts by room and bin.

A key is a word, a room code, a bin and a role. Its count is how many users said the word there and then.
"""

from enum import IntEnum, IntFlag

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.detector.chance import sigmas
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import MESSAGE_BITS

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
    if not len(keys):
        return np.zeros(0, np.uint8)
    low = keys.astype(np.uint32)
    role, bin_ = low & (1 << _ROLE_BITS) - 1, low >> _ROLE_BITS & (1 << BIN_BITS) - 1
    starts, lengths = runs(keys >> np.uint64(_ROOM_SHIFT))
    users = np.add.reduceat(counts * (role >= Role.FIRST), starts)
    habits = np.add.reduceat(counts * (role >= Role.HABIT), starts)
    devoted = np.add.reduceat(counts * (role == Role.DEVOTED), starts)
    rooms_of_word = runs(keys[starts] >> np.uint64(MESSAGE_BITS))[1]
    word = np.repeat(np.arange(len(rooms_of_word)), rooms_of_word)
    stray = ~_room_talk(word, low[starts] >> _ROOM_SHIFT + _HASH_BITS & (1 << _SIZE_BITS) - 1, users, devoted)

    cell = np.repeat(word * len(bin_shares), lengths) + bin_
    is_stray = np.repeat(stray, lengths)
    shape = len(rooms_of_word), len(bin_shares)
    everywhere = np.bincount(cell, counts, shape[0] * shape[1]).reshape(shape)
    strays = np.bincount(cell, counts * is_stray, shape[0] * shape[1]).reshape(shape)
    chance = np.minimum(HABIT_CHANCE, second_use * everywhere.sum(1))
    repeaters = np.bincount(word, habits * stray)
    sayers = np.bincount(word, users * stray)
    shared = (repeaters >= FEWEST_USERS) & (sigmas(repeaters, sayers, chance) > BURST_SIGMAS)
    clear = shared & (sigmas(repeaters, sayers, SUBJECT_REPEATS) > BURST_SIGMAS)

    bursts = _bursts(strays, bin_shares)
    for_strays = (
        (shared * Mark.SHARED_HABIT + clear * Mark.CLEAR_HABIT)[:, None] + (bursts > BURST_SIGMAS) * Mark.BURST
    ) + (bursts > CLEAR_SIGMAS) * Mark.CLEAR_BURST
    bursts = _bursts(everywhere, bin_shares)
    for_all = (bursts > BURST_SIGMAS) * Mark.ANY_BURST + (bursts > CLEAR_SIGMAS) * Mark.CLEAR_ANY_BURST
    by_cell = np.stack([for_all | Mark.TALK, for_all | for_strays], 2).astype(np.uint8)
    return np.asarray(by_cell.ravel()[2 * cell + is_stray])


def _room_talk(word: Array, halvings: Array, users: Array, devoted: Array) -> Array:
    """Whether a room says a word far more than other rooms do, among other things.

    The second pass sets aside the rooms that the first found, so that a large room's jargon hides no small one's.
    """
    talk = np.zeros(len(word), bool)
    at = np.flatnonzero((users >= 2) & (halvings > 1) & (devoted < 0.4 * users))
    for _ in range(2):
        total = np.bincount(word, users * ~talk)[word[at]]
        here, share = users[at] - 1, 0.5 ** (halvings[at] - 1.0)
        dense = np.flatnonzero(here * (1 - share) > 3 * share * (total - users[at]))
        found = dense[sigmas(here[dense], total[dense] - 1, share[dense]) > ROOM_SIGMAS]
        talk[at[found]] = True
        at = np.delete(at, found)
    return talk


def _bursts(counts: Array, shares: Array) -> Array:
    """Words x bins: sigmas above the word's share of the traffic, in the bin alone or with a neighbour."""
    total = counts.sum(1)
    alone = _above(counts, total, shares)
    paired = _above(counts[:, :-1] + counts[:, 1:], total, shares[:-1] + shares[1:])
    raised = counts > 1.25 * total[:, None] * shares
    np.maximum(alone[:, :-1], paired * raised[:, :-1], out=alone[:, :-1])
    np.maximum(alone[:, 1:], paired * raised[:, 1:], out=alone[:, 1:])
    return alone


def _above(counts: Array, total: Array, shares: Array) -> Array:
    result = np.zeros(counts.shape, np.float32)
    word, bin_ = np.nonzero((counts >= FEWEST_USERS - 1) & (counts > 1.25 * total[:, None] * shares))
    result[word, bin_] = sigmas(counts[word, bin_], total[word], shares[bin_])
    return result
