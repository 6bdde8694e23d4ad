"""Random tables, whose mended tokens are checked against plain Python."""

import contextlib
from dataclasses import replace

import numpy as np

from shoal.detector.index.messages import OrderedMessages, Users, in_order_of_hash
from shoal.detector.index.packed import MESSAGE_BITS
from shoal.detector.index.postings import SortedTokens
from shoal.native import postings
from shoal.records.question import Question
from shoal.records.record import mixed
from shoal.records.table import Table


def some_table(rng):
    size, users = int(rng.choice([0, 5, 200, 1200])), int(rng.choice([1, 4, 60]))
    names, user = np.unique(rng.integers(users, size=size), return_inverse=True)
    starts = np.cumulative_sum(rng.integers(0, 6, size), include_initial=True)
    room, text, words = (mixed(rng.integers(1, 9, count, np.uint64)) for count in (size, size, starts[-1]))
    ts = rng.uniform(0, rng.choice([60, 900, 90_000]), size)
    return Table(list(map(str, names)), user.astype(np.int32), text, ts, room, text, starts, words, starts[1:], [])


def check_postings(rng):
    whole, old = some_table(rng), None
    for start in 0, 0, 30:
        rows = np.flatnonzero((rng.random(len(whole)) < rng.choice([0.3, 0.97])) & (whole.ts >= start))
        table = whole.take(rng.permutation(rows))
        order = rng.permutation(len(table.names))
        table = replace(table, names=[table.names[at] for at in np.argsort(order)], user=order[table.user].astype("i4"))
        table, users = in_order_of_hash(table, old.messages.users if old else Users.none())
        keep = rng.random(len(table)) < 0.98
        messages = OrderedMessages.of(table, keep, users, Question(start, 90_000))
        old = old.mended(table, messages) if old else SortedTokens.of(table, messages, rng.choice([0, 0.5]))

        assert sorted(messages.row) == np.flatnonzero(keep).tolist()
        bins = (table.ts - start) // messages.bins.length_s
        assert messages.bins.numbers[messages.bin_among(messages.bins)].tolist() == bins[messages.row].tolist()
        places = [(table.user[row], table.room[row], bins[row]) for row in messages.row]
        assert places == sorted(places)
        said = np.split(table.words >> MESSAGE_BITS << MESSAGE_BITS, table.word_starts[1:-1])
        tokens = sorted({word | number for number, row in enumerate(messages.row) for word in said[row].tolist()})
        assert old.tokens.tolist() == tokens
        firsts = np.unique(old.tokens >> MESSAGE_BITS, return_index=True)[1].tolist()
        assert np.frombuffer(postings.word_starts(old.tokens), np.int64).tolist() == [*firsts, len(tokens)]

    column = rng.choice(["user", "word_starts"])
    spoilt = replace(table, **{column: getattr(table, column) + int(rng.choice([-1, 1]))})
    with contextlib.suppress(ValueError):
        OrderedMessages.of(spoilt, keep, users, Question(0, 90_000))
    with contextlib.suppress(ValueError):
        numbers, added = rng.integers(-1, 9, max(len(messages.row) - rng.integers(2), 0), np.int32), table.words[:3]
        postings.mend(old.tokens, 3, len(tokens), numbers, added)
