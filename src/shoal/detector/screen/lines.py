"""Runs of words that several users share. They expose a fixed line among padding, from accounts that post it once."""

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import distinct, firsts, ranges, runs
from shoal.collectives.keyed_sum import Ask
from shoal.detector.index.tokens import FEWEST_COPIERS, Index, key_of, word_of
from shoal.records.record import mixed

SHINGLE = 4
"""Words in a run that is counted. Most runs of three are stock phrases."""
LONG_LINE = 7
"""Stock phrases, such as "does anyone know how to", are shorter than this."""
OWN_SHARE = 0.3
"""A shorter line counts if it holds a word that is said at least this often in it."""


def in_fixed_lines(index: Index) -> Ask:
    """The tokens in such lines, sorted. Only quiet users are looked at: habits and phrases expose the rest."""
    table, is_quiet = index.table, index.activity <= index.totals.quiet
    messages = ranges((np.cumsum(index.activity) - index.activity)[is_quiet], index.activity[is_quiet])
    messages = messages[index.length[messages] >= SHINGLE]
    lengths = index.length[messages]
    words = key_of(table.words[ranges(table.word_starts[index.row[messages]], lengths)])
    message = np.repeat(messages, lengths)
    order, ordered = in_order(words)
    starts, repeats = runs(ordered)
    uses = np.empty(len(words), np.int32)
    uses[order] = np.repeat(index.uses_of(word_of(ordered[starts])), repeats)

    at = np.flatnonzero(message[SHINGLE - 1 :] == message[: max(len(message) - SHINGLE + 1, 0)])
    rarest = np.minimum.reduce([uses[at + step] for step in range(SHINGLE)])
    at, rarest = at[rarest >= FEWEST_COPIERS], rarest[rarest >= FEWEST_COPIERS]
    shingle = np.zeros(len(at), np.uint64)
    for step in range(SHINGLE):
        shingle = mixed(shingle + words[at + step])
    order, ordered = in_order(shingle + index.user[message[at]].astype(np.uint64))
    new_user = np.empty(len(at), bool)
    new_user[order] = firsts(ordered)

    def tokens(users: Array) -> Array:
        shared = np.flatnonzero(users >= FEWEST_COPIERS)
        chains = runs(at[shared] - np.arange(len(shared)))[1]
        is_long = np.repeat(chains + SHINGLE - 1 >= LONG_LINE, chains)
        fixed = at[shared[is_long | (users[shared] >= OWN_SHARE * rarest[shared])]]
        inside = ranges(fixed, np.full(len(fixed), SHINGLE))
        return distinct(words[inside] | message[inside].astype(np.uint64))

    return Ask.of(key_of(shingle), new_user, lambda _, users: users).then(tokens)
