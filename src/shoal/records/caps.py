"""How much one sender may weigh. Every message is saved and counted; past these caps, a sample is analysed.

A sample goes by the hashes of the messages' ids and texts, so it is the same in any order and on any seat.
"""

from collections.abc import Callable, Sequence

import numpy as np
import xxhash

from shoal.arrays import Array
from shoal.arrays.runs import firsts, runs
from shoal.records.facts import END, split_off
from shoal.records.marks import unmarked
from shoal.records.record import decode_message, encode

BYTES_A_SECOND = 4096
"""Of one person's messages, that are read into keywords: a line in each of 20 rooms. Until then, of one name's."""
COPIES_FOR_ONE = 32
"""Relays that stamp their own times each add a record for one message, so a copy costs this much less."""
QUARTER_S = 900
MESSAGES_A_QUARTER, KEYWORDS_A_QUARTER = 300, 4096
"""Of one person, that the detector sees: a line of usual length every 3 s, which nobody who types keeps up."""
_FACTS_END = END.encode()
_SCATTER = np.int64(2_654_435_761)  # a large odd number, so that users' seconds seldom share a bucket


def beyond_rate(user: Array, ts: Array, id_: Array, size: Array, record: Callable[[int], bytes]) -> Array:
    """The rows whose name has spent its bytes for their second. Adding rows never brings one back within it."""
    bucket = (user * _SCATTER + ts.astype(np.int64)) & (1 << len(user).bit_length()) - 1
    rows = np.flatnonzero(np.bincount(bucket, size)[bucket] > BYTES_A_SECOND)
    rows = rows[np.lexsort((ts[rows], user[rows]))]
    second = np.cumsum(firsts(user[rows]) | firsts(ts[rows] // 1))
    crowded = np.bincount(second, size[rows])[second] > BYTES_A_SECOND
    rows, second = rows[crowded], second[crowded]
    size = np.fromiter(map(_size_of, map(record, rows.tolist())), np.int64, len(rows))
    order = np.lexsort((_contents(rows, record), size, id_[rows], second))
    rows, size = rows[order], size[order]
    is_new = firsts(second) | firsts(id_[rows]) | firsts(size)
    cost = size * np.where(is_new, COPIES_FOR_ONE, 1)
    return np.asarray(rows[_spent(cost, firsts(second)) >= BYTES_A_SECOND * COPIES_FOR_ONE])


def beyond_share(
    user: Array, ts: Array, order: Sequence[Array], lengths: Array, read: Array, record: Callable[[int], bytes]
) -> Array:
    """Of the rows that were `read`, those whose person has spent their messages or keywords for their quarter hour.

    `order` is the id's hash, and then columns that break its ties, the last of them the text's hash. A row's `record`
    breaks any that are left.
    """
    loud = (np.bincount(user) > MESSAGES_A_QUARTER) | (np.bincount(user, lengths) > KEYWORDS_A_QUARTER)
    rows = np.flatnonzero(loud[user] & read)
    rows = rows[np.argsort(order[0][rows])]
    has_ties = not firsts(order[0][rows]).all()
    ties = [column[rows] for column in reversed(order)] if has_ties else []
    rows = rows[np.lexsort((*ties, ts[rows] // QUARTER_S, user[rows]))]
    starts = firsts(user[rows]) | firsts(ts[rows] // QUARTER_S)
    if has_ties:
        rank = np.cumsum(np.any([starts, *(firsts(column[rows]) for column in order)], axis=0))
        tied = np.flatnonzero(np.bincount(rank)[rank] > 1)
        rows[tied] = rows[tied[np.lexsort((_contents(rows[tied], record), rank[tied]))]]
    rows = rows[_sparing_rare_texts(order[-1][rows], starts)]
    messages, words = _places(starts), _spent(lengths[rows], starts)
    return np.asarray(rows[(messages >= MESSAGES_A_QUARTER) | (words >= KEYWORDS_A_QUARTER)])


def _sparing_rare_texts(text: Array, starts: Array) -> Array:
    """A new order for the rows after each start, in which lines that are repeated cannot crowd out all the others.

    It merges the given order with one in which the texts take turns. The given one goes twice as fast, so that what is
    said often still weighs more. Where no text is repeated, nothing changes.
    """
    share, repeats, in_turns = np.cumsum(starts), np.empty(len(text), np.int64), np.empty(len(text), np.int64)
    by_text = np.lexsort((text, share))
    repeats[by_text] = _places(starts | firsts(text[by_text]))
    in_turns[np.lexsort((repeats, share))] = places = _places(starts)
    return np.lexsort((np.minimum(places, 2 * in_turns), share))


def _places(starts: Array) -> Array:
    """How many rows come before each one, since the last start."""
    return _spent(np.ones(len(starts), np.int64), starts)


def _size_of(record: bytes) -> int:
    """Without its relays or its facts, which must not decide whether its words are read."""
    if not (plain := unmarked(record)).endswith(_FACTS_END):
        return len(plain)
    shown = decode_message(plain).shown
    return len(plain) - len(encode(shown)) + len(encode(split_off(shown)[0]))


def _contents(rows: Array, record: Callable[[int], bytes]) -> Array:
    return np.fromiter(map(xxhash.xxh3_64_intdigest, map(unmarked, map(record, rows.tolist()))), np.uint64, len(rows))


def _spent(cost: Array, starts: Array) -> Array:
    """The cost of the rows before each one, since the last start."""
    before = np.cumsum(cost) - cost
    return np.asarray(before - np.repeat(before[starts], runs(np.cumsum(starts))[1]))
