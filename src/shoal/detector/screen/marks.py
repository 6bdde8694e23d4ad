"""The screen's judgement of a word, made at the one seat that adds up its counts by room and bin.

A key is a word, a room code, a bin and a role. Its count is how many users said the word there and then.
"""

from enum import IntEnum, IntFlag

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import ranges, runs
from shoal.detector.chance import sigmas
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import MESSAGE_BITS

HABIT_CHANCE = 0.03
SUBJECT_REPEATS = 0.2
FEWEST_USERS = 4
BURST_SIGMAS = 3.0
CLEAR_SIGMAS = 4.5
ROOM_SIGMAS = 2.5
RAISED = 1.25
"""A bin can be part of a burst only with this many times its share of the word's uses."""
DENSE = 3
"""A word can be a room's own talk only if the room says it at this many times the other rooms' rate."""
MOST_DEVOTED = 0.4
"""Nor is it talk if this share of those who say it there say little else."""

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
    """Each sorted key's `Mark`. `second_use` times a word's uses is the chance that its user says it again."""
    if not len(keys):
        return np.zeros(0, np.uint8)
    low = keys.astype(np.uint8)
    role, keys_of_word = low & (1 << _ROLE_BITS) - 1, runs(keys >> np.uint64(MESSAGE_BITS))[1]
    words, bins = len(keys_of_word), len(bin_shares)
    word = np.repeat(np.arange(words), keys_of_word)
    cell = word * bins + (low >> _ROLE_BITS)
    everywhere = np.bincount(cell, counts, words * bins).reshape(words, bins)
    talk, sayers = _room_talk(keys, word, role, counts)

    is_habit = role >= Role.HABIT.value
    is_habit[talk] = False
    repeating = np.flatnonzero(is_habit)
    repeaters = np.bincount(word[repeating], counts[repeating], words)
    habits = _habits(repeaters, sayers, np.minimum(HABIT_CHANCE, second_use * everywhere.sum(1)))

    bursts = _bursts(everywhere, bin_shares)
    in_any_room = _flags(Mark.ANY_BURST, Mark.CLEAR_ANY_BURST).take(bursts)
    talked = np.flatnonzero(np.bincount(word[talk], minlength=words))
    in_talk = np.bincount(cell[talk], counts[talk], words * bins).reshape(words, bins)
    bursts[talked] = _bursts(everywhere[talked] - in_talk[talked], bin_shares)

    marked = (in_any_room | _flags(Mark.BURST, Mark.CLEAR_BURST).take(bursts) | habits[:, None]).take(cell)
    marked[talk] = in_any_room.take(cell[talk]) | Mark.TALK.value
    return np.asarray(marked)


def _flags(plain: Mark, clear: Mark) -> Array:
    """The marks for a finding of strength 0, 1 and 2."""
    return np.array([0, plain, plain | clear], np.uint8)


def _room_talk(keys: Array, word: Array, role: Array, counts: Array) -> tuple[Array, Array]:
    """The keys of the rooms that say a word far more than others do, and each word's users in the other rooms.

    The second pass sets aside the rooms that the first found, so that a large room's jargon hides no small one's.
    """
    starts, lengths = runs(keys >> np.uint64(_ROOM_SHIFT))
    users_before = np.cumulative_sum(counts * (role >= Role.FIRST.value), include_initial=True)
    users = np.diff(users_before.take(starts), append=users_before[-1])
    sayers = np.diff(users_before.take(runs(word)[0]), append=users_before[-1])
    rooms = np.flatnonzero(users >= 2)
    starts, lengths, users = starts.take(rooms), lengths.take(rooms), users.take(rooms)
    halvings = (keys.take(starts) >> np.uint64(_ROOM_SHIFT + _HASH_BITS)).astype(np.int32) & (1 << _SIZE_BITS) - 1
    word, share, is_talk = word.take(starts), np.ldexp(2.0, -halvings), np.zeros(len(rooms), bool)
    for _ in range(2):
        total = sayers.take(word)
        at = np.flatnonzero(((users - 1) * (1 - share) > DENSE * share * (total - users)) & (halvings > 1) & ~is_talk)
        at = at[sigmas(users[at] - 1, total[at] - 1, share[at]) > ROOM_SIGMAS]
        if not len(at):
            break
        own = ranges(starts[at], lengths[at])
        devoted = np.add.reduceat(counts[own] * (role[own] == Role.DEVOTED.value), lengths[at].cumsum() - lengths[at])
        at = at[devoted < MOST_DEVOTED * users[at]]
        is_talk[at] = True
        np.subtract.at(sayers, word[at], users[at])
    return ranges(starts[is_talk], lengths[is_talk]), sayers


def _habits(repeaters: Array, sayers: Array, chance: Array) -> Array:
    """Each word's marks for being repeated by more of its users than `chance` explains."""
    strength = np.zeros(len(sayers), np.uint8)
    at = np.flatnonzero(repeaters >= FEWEST_USERS)
    at = at[sigmas(repeaters[at], sayers[at], chance[at]) > BURST_SIGMAS]
    strength[at] = 1 + (sigmas(repeaters[at], sayers[at], SUBJECT_REPEATS) > BURST_SIGMAS)
    return _flags(Mark.SHARED_HABIT, Mark.CLEAR_HABIT).take(strength)


def _bursts(counts: Array, shares: Array) -> Array:
    """Words x bins: 1 for a burst, and 2 for a clear one, in the bin alone or with a neighbour."""
    total = counts.sum(1)
    strength = _above(counts, total, shares)
    paired = _above(counts[:, :-1] + counts[:, 1:], total, shares[:-1] + shares[1:])
    word, first = np.divmod(np.flatnonzero(paired), paired.shape[1])
    for bin_ in first, first + 1:
        raised = counts[word, bin_] > RAISED * total[word] * shares[bin_]
        strength[word, bin_] = np.maximum(strength[word, bin_], paired[word, first] * raised)
    return strength


def _above(counts: Array, total: Array, shares: Array) -> Array:
    strength = np.zeros(counts.shape, np.uint8)
    at = np.flatnonzero((counts >= FEWEST_USERS - 1) & (counts > RAISED * total[:, None] * shares))
    word, bin_ = np.divmod(at, len(shares))
    surprise = sigmas(counts.take(at), total.take(word), shares.take(bin_))
    strength.put(at, np.add(surprise > BURST_SIGMAS, surprise > CLEAR_SIGMAS, dtype=np.uint8))
    return strength
