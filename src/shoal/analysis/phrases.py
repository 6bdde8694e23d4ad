"""Whole texts, and repeated pairs of words, that users share. They expose campaigns whose single words are ordinary."""

import numpy as np

from shoal.analysis.chance import sigmas
from shoal.analysis.index import MESSAGE_BITS, Index, message_of, word_of
from shoal.analysis.ordering import in_order
from shoal.analysis.runs import firsts, runs
from shoal.analysis.team import Team
from shoal.analysis.tensor import Array

NEIGHBOURS = 4
"""A word pairs with this many of its message's repeated words, the next in order of hash, to keep the cost linear."""
PHRASE_SIGMAS = 3.5
SHORTEST_COPY, FEWEST_COPIERS = 5, 5

_MIX = np.uint64(0x9E3779B97F4A7C15)
_USER_BITS = np.uint64(24)


def copied(index: Index, team: Team) -> Array:
    """For each message: whether its text is long, and enough users sent the same to make a group."""
    long = np.flatnonzero(index.length >= SHORTEST_COPY)
    texts = np.sort(word_of(index.table.text[index.row[long]]) << np.uint64(MESSAGE_BITS) | long.view(np.uint64))
    text, message = word_of(texts), message_of(texts)
    result = np.zeros(len(index.row), bool)
    new_user = firsts(text) | firsts(index.user[message])
    result[message] = team.keyed(text, new_user, lambda _, users: users >= FEWEST_COPIERS)
    return result


def in_shared_phrases(index: Index, word: Array, message: Array, repeated: Array, team: Team) -> Array:
    """For tokens in order of word: whether each is half of a pair that more users repeat than chance allows."""
    at = np.flatnonzero(repeated)
    starts, lengths = runs(word)
    uses = np.repeat(index.uses_of(word[starts]), lengths)
    at = np.sort(message[at] << 32 | at) & 0xFFFFFFFF
    said, word, uses = message[at], word[at], uses[at]
    gaps = range(1, NEIGHBOURS + 1)
    lefts = [np.flatnonzero(said[gap:] == said[: max(len(said) - gap, 0)]) for gap in gaps]
    left, right = np.concatenate(lefts), np.concatenate([places + gap for gap, places in zip(gaps, lefts, strict=True)])

    pair = (word[left] * _MIX + word[right]) * _MIX >> _USER_BITS << _USER_BITS
    key = pair ^ index.user[said].astype(np.uint64)[left]
    twice = _repeated(key)
    left, right = left[twice], right[twice]
    users = team.keyed_sum(pair[twice], firsts(key[twice]))

    some = np.flatnonzero(users >= 2)
    left, right, totals = left[some], right[some], index.totals
    together = uses[left] / totals.messages * uses[right] / totals.users
    chance = np.minimum(np.square(4 * together), 0.25)
    shared = sigmas(users[some] - 1, totals.users, chance + 0.002 / totals.users) > PHRASE_SIGMAS
    result = np.zeros(len(repeated), bool)
    result[at[left[shared]]] = result[at[right[shared]]] = True
    return result


def _repeated(keys: Array) -> Array:
    """The places of the keys that occur more than once, with equal keys together."""
    order, ordered = in_order(keys * _MIX)
    repeated = ~firsts(ordered)
    repeated[:-1] |= repeated[1:]
    return np.compress(repeated, order)
