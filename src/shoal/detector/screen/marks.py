"""The screen's judgement of a word, made at the one seat that adds up its counts by room and bin.

A key is a word, a room code, a bin and a role. Its count is how many users said the word there and then.
A notice is a word, a place and its marks. The place is a bin's label, every bin, or the code of a room that talks so.
"""

from enum import IntEnum, IntFlag
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.keyed_counts import Counts
from shoal.arrays.runs import firsts
from shoal.collectives.notices import KeyLayout
from shoal.detector.chance import sigmas
from shoal.detector.index.bins import BIN_BITS, MAX_BINS, Bins
from shoal.detector.index.packed import MESSAGE_BITS, key_of
from shoal.native import cells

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
LOCAL_SHARE = 0.6
TALKATIVE = 4.0
"""Whoever says a given word tends to be talkative: about this many times the mean user, in real chat."""

ROLE_BITS = 2
_SIZE_BITS = 5
_ROOM_SHIFT = BIN_BITS + ROLE_BITS
_HASH_BITS = MESSAGE_BITS - _ROOM_SHIFT - _SIZE_BITS
_EVERY_BIN = MAX_BINS
LAYOUT = KeyLayout(MESSAGE_BITS, _SIZE_BITS + _HASH_BITS, least_field=_EVERY_BIN + 1)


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
    LOCAL_HABIT = 128
    """It is not talk, but most of those who share the habit are in this room, which is a small part of all chat."""


IN_ANY_ROOM = int(Mark.ANY_BURST | Mark.CLEAR_ANY_BURST)
"""The marks of a word and a bin that hold in a room whose talk it is, too."""


class _Sums(NamedTuple):
    """Of each word, or each word in a room: its keys, its word's number, its counts, and its users by role."""

    start: Array
    end: Array
    word: Array
    said: Array
    users: Array
    repeaters: Array
    devoted: Array


def places(room: Array, room_size: Array, messages: int) -> Array:
    """The room's part of a key. Its code is its share of all messages as a power of two, above part of its hash."""
    halvings = np.frexp(messages / room_size)[1].clip(1, (1 << _SIZE_BITS) - 1).astype(np.uint32)
    return np.asarray((halvings << _HASH_BITS | (room >> np.uint64(64 - _HASH_BITS)).astype(np.uint32)) << _ROOM_SHIFT)


def first_place_below(room_size: Array, messages: int) -> Array:
    """The first of the `places` whose power of two is mostly of smaller rooms."""
    halvings = np.frexp(messages / room_size * 2**0.5)[1].clip(1, 1 << _SIZE_BITS)
    return np.asarray(halvings << _HASH_BITS + _ROOM_SHIFT)


def notices(counts: Counts, bins: Bins, users: int) -> Array:
    """The sorted notices for some words, in a range with so many `users`."""
    if not len(counts.keys):
        return counts.keys
    of_words, of_rooms = np.empty((2, len(counts.keys), len(_Sums._fields)), np.int32)
    word_count, room_count = cells.sums(*counts, 2, of_words, of_rooms)
    words, rooms = _Sums(*of_words[:word_count].T), _Sums(*of_rooms[:room_count].T)
    at, sayers = _room_talk(counts.keys, rooms, words.users.astype(np.int64))
    talk = _Sums(*of_rooms.take(at, axis=0).T)
    repeaters = words.repeaters - np.bincount(talk.word, talk.repeaters, word_count)
    habits = _habits(repeaters, sayers, np.minimum(HABIT_CHANCE, TALKATIVE / 2 / users * words.said))
    is_local = rooms.repeaters >= np.where(habits, LOCAL_SHARE * repeaters, np.inf).take(rooms.word)
    is_local[at] = False
    local = counts.keys[rooms.start[is_local]]

    everywhere, talked = _by_bin(counts, words, bins), firsts(talk.word)
    in_any_room = _bursts(everywhere, words.said, bins.shares)
    everywhere[talk.word[talked]] -= _by_bin(counts, talk, bins)
    elsewhere = _bursts(everywhere, words.said - np.bincount(talk.word, talk.said, word_count), bins.shares)
    at = np.flatnonzero((in_any_room | elsewhere) > 0)
    marks = _flags(Mark.ANY_BURST, Mark.CLEAR_ANY_BURST)[in_any_room[at]]
    marks |= _flags(Mark.BURST, Mark.CLEAR_BURST)[elsewhere[at]]

    def of(word: Array, place: Array | int, mark: Array) -> Array:
        return np.asarray(key_of(counts.keys[words.start[word]]) | np.uint64(place) << _ROOM_SHIFT | mark)

    (word, bin_), habitual = np.divmod(at, len(bins)), np.flatnonzero(habits)
    of_talk = counts.keys[talk.start] >> _ROOM_SHIFT << _ROOM_SHIFT | Mark.TALK.value
    of_local = local[_halvings(local) > 2] >> _ROOM_SHIFT << _ROOM_SHIFT | Mark.LOCAL_HABIT.value
    each = of(word, bins.labels[bin_], marks), of(habitual, _EVERY_BIN, habits[habitual]), of_talk, of_local
    return np.sort(np.concatenate(each))


def _by_bin(counts: Counts, some: _Sums, bins: Bins) -> Array:
    """Their words x bins."""
    is_new, columns = firsts(some.word), np.zeros(MAX_BINS, np.uint8)
    columns[bins.labels] = np.arange(len(bins))
    table = np.zeros((np.count_nonzero(is_new), len(bins)), np.int32)
    spans = np.column_stack([some.start, some.end, np.cumsum(is_new, dtype=np.int32) - 1])
    cells.by_bin(*counts, spans, columns, len(bins), table)
    return table


def _halvings(keys: Array) -> Array:
    return np.asarray((keys >> _ROOM_SHIFT + _HASH_BITS).view(np.int64) & (1 << _SIZE_BITS) - 1)


def _flags(plain: Mark, clear: Mark) -> Array:
    """The marks for a finding of strength 0, 1 and 2."""
    return np.array([0, plain, plain | clear], np.uint8)


def _room_talk(keys: Array, rooms: _Sums, sayers: Array) -> tuple[Array, Array]:
    """The rooms that say a word far more than others do, and each word's users in the other rooms.

    The second pass sets aside the rooms that the first found, so that a large room's jargon hides no small one's.
    """
    word, users = rooms.word.astype(np.intp), rooms.users.astype(np.int64)
    halvings = _halvings(keys.take(rooms.start))
    share, is_talk = np.ldexp(2.0, -np.arange(1 << _SIZE_BITS)).take(halvings), np.zeros(len(word), bool)
    may_be = (halvings > 1) & (rooms.devoted < MOST_DEVOTED * users)
    here, elsewhere = (users - 1) * (1 - share), DENSE * share
    for _ in range(2):
        total = sayers.take(word)
        at = np.flatnonzero((here > elsewhere * (total - users)) & may_be & ~is_talk)
        at = at[sigmas(users[at] - 1, total[at] - 1, share[at]) > ROOM_SIGMAS]
        is_talk[at] = True
        np.subtract.at(sayers, word[at], users[at])
    return np.flatnonzero(is_talk), sayers


def _habits(repeaters: Array, sayers: Array, chance: Array) -> Array:
    """Each word's marks for being repeated by more of its users than `chance` explains."""
    strength = np.zeros(len(sayers), np.uint8)
    at = np.flatnonzero(repeaters >= FEWEST_USERS)
    at = at[sigmas(repeaters[at], sayers[at], chance[at]) > BURST_SIGMAS]
    strength[at] = 1 + (sigmas(repeaters[at], sayers[at], SUBJECT_REPEATS) > BURST_SIGMAS)
    return _flags(Mark.SHARED_HABIT, Mark.CLEAR_HABIT).take(strength)


def _bursts(counts: Array, total: Array, shares: Array) -> Array:
    """For words x bins, end to end: 1 for a burst, and 2 for a clear one, in the bin alone or with a neighbour."""
    strength, bins = np.zeros(counts.size, np.uint8), len(shares)
    word, bin_, alone = _above(counts, total, shares)
    strength[word * bins + bin_] = alone
    word, first, paired = _above(counts[:, :-1] + counts[:, 1:], total, shares[:-1] + shares[1:])
    for bin_ in first, first + 1:
        at = word * bins + bin_
        strength[at] = np.maximum(strength[at], paired * (counts.take(at) > RAISED * total[word] * shares[bin_]))
    return strength


def _above(counts: Array, total: Array, shares: Array) -> tuple[Array, Array, Array]:
    """The words, columns and strengths of the counts that may be far above their `shares`.

    A deviance is at most twice the squared excess over the mean, which rules out most counts at once.
    """
    mean = total * shares.min(initial=1)
    least = np.maximum(RAISED * mean, mean + BURST_SIGMAS * np.sqrt(mean * (1 - shares.max(initial=0)).clip(0) / 2))
    at = np.flatnonzero(counts >= least.clip(FEWEST_USERS - 1).astype(np.int32)[:, None])
    word, column = np.divmod(at, max(len(shares), 1))
    count, total, share = counts.take(at), total.take(word), shares.take(column)
    surprise = sigmas(count, total, share) * (count > RAISED * total * share)
    return word, column, np.add(surprise > BURST_SIGMAS, surprise > CLEAR_SIGMAS, dtype=np.uint8)
