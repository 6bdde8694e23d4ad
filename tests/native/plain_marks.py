"""The screen's judgement of words, with no short cuts."""

import numpy as np

from shoal.arrays.runs import runs
from shoal.detector.chance import sigmas
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import MESSAGE_BITS
from shoal.detector.screen import marks as rules
from shoal.detector.screen.marks import Mark, Role

ROLE_BITS, ROOM_SHIFT, HASH_BITS, SIZE_BITS = 2, 8, 15, 5


def plain_marks(keys, counts, bin_shares, second_use):
    if not len(keys):
        return np.zeros(0, np.uint8)
    low = keys.astype(np.uint32)
    role, bin_ = low & (1 << ROLE_BITS) - 1, low >> ROLE_BITS & (1 << BIN_BITS) - 1
    starts, lengths = runs(keys >> np.uint64(ROOM_SHIFT))
    users = np.add.reduceat(counts * (role >= Role.FIRST), starts)
    habits = np.add.reduceat(counts * (role >= Role.HABIT), starts)
    devoted = np.add.reduceat(counts * (role == Role.DEVOTED), starts)
    rooms_of_word = runs(keys[starts] >> np.uint64(MESSAGE_BITS))[1]
    word = np.repeat(np.arange(len(rooms_of_word)), rooms_of_word)
    stray = ~_room_talk(word, low[starts] >> ROOM_SHIFT + HASH_BITS & (1 << SIZE_BITS) - 1, users, devoted)

    cell = np.repeat(word * len(bin_shares), lengths) + bin_
    is_stray = np.repeat(stray, lengths)
    shape = len(rooms_of_word), len(bin_shares)
    everywhere = np.bincount(cell, counts, shape[0] * shape[1]).reshape(shape)
    strays = np.bincount(cell, counts * is_stray, shape[0] * shape[1]).reshape(shape)
    chance = np.minimum(rules.HABIT_CHANCE, second_use * everywhere.sum(1))
    repeaters = np.bincount(word, habits * stray)
    sayers = np.bincount(word, users * stray)
    shared = (repeaters >= rules.FEWEST_USERS) & (sigmas(repeaters, sayers, chance) > rules.BURST_SIGMAS)
    clear = shared & (sigmas(repeaters, sayers, rules.SUBJECT_REPEATS) > rules.BURST_SIGMAS)

    bursts = _bursts(strays, bin_shares)
    for_strays = (
        (shared * Mark.SHARED_HABIT + clear * Mark.CLEAR_HABIT)[:, None] + (bursts > rules.BURST_SIGMAS) * Mark.BURST
    ) + (bursts > rules.CLEAR_SIGMAS) * Mark.CLEAR_BURST
    bursts = _bursts(everywhere, bin_shares)
    for_all = (bursts > rules.BURST_SIGMAS) * Mark.ANY_BURST + (bursts > rules.CLEAR_SIGMAS) * Mark.CLEAR_ANY_BURST
    by_cell = np.stack([for_all | Mark.TALK, for_all | for_strays], 2).astype(np.uint8)
    return np.asarray(by_cell.ravel()[2 * cell + is_stray])


def _room_talk(word, halvings, users, devoted):
    """Whether a room says a word far more than other rooms do, among other things.

    The second pass sets aside the rooms that the first found, so that a large room's jargon hides no small one's.
    """
    talk = np.zeros(len(word), bool)
    at = np.flatnonzero((users >= 2) & (halvings > 1) & (devoted < 0.4 * users))
    for _ in range(2):
        total = np.bincount(word, users * ~talk)[word[at]]
        here, share = users[at] - 1, 0.5 ** (halvings[at] - 1.0)
        dense = np.flatnonzero(here * (1 - share) > 3 * share * (total - users[at]))
        found = dense[sigmas(here[dense], total[dense] - 1, share[dense]) > rules.ROOM_SIGMAS]
        talk[at[found]] = True
        at = np.delete(at, found)
    return talk


def _bursts(counts, shares):
    """Words x bins: sigmas above the word's share of the traffic, in the bin alone or with a neighbour."""
    total = counts.sum(1)
    alone = _above(counts, total, shares)
    paired = _above(counts[:, :-1] + counts[:, 1:], total, shares[:-1] + shares[1:])
    raised = counts > 1.25 * total[:, None] * shares
    np.maximum(alone[:, :-1], paired * raised[:, :-1], out=alone[:, :-1])
    np.maximum(alone[:, 1:], paired * raised[:, 1:], out=alone[:, 1:])
    return alone


def _above(counts, total, shares):
    result = np.zeros(counts.shape, np.float32)
    word, bin_ = np.nonzero((counts >= rules.FEWEST_USERS - 1) & (counts > 1.25 * total[:, None] * shares))
    result[word, bin_] = sigmas(counts[word, bin_], total[word], shares[bin_])
    return result
