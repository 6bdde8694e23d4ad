"""A seat's messages in order of user, room and bin, and which of them an earlier search has seen."""

from dataclasses import dataclass, replace

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts
from shoal.detector.index.bins import BIN_BITS, Bins, Ticks
from shoal.native import postings
from shoal.records.question import Question
from shoal.records.record import stable_hashes
from shoal.records.table import Table

_ROOM_BITS = 30
_ROOM_SHIFT = 63 - _ROOM_BITS
_BIN_SHIFT = _ROOM_SHIFT - BIN_BITS
_ODD = np.uint64(0x9E3779B97F4A7C15)
"""Sets a text's hash apart from those of the words, to which it is added."""


@dataclass(frozen=True)
class Users:
    """The hash of each user's name, and their number in the earlier search or -1. Both ascend."""

    hashes: Array
    earlier: Array

    @classmethod
    def none(cls) -> "Users":
        return cls(np.zeros(0, np.uint64), np.zeros(0, int))


def in_order_of_hash(table: Table, known: Users) -> tuple[Table, Users]:
    """The same rows, with the users numbered in the order of their names' hashes.

    So the `known` users keep their order and sorted tokens stay sorted. And what a seat sends does not depend on the
    order in which it has met its users, which differs between its replicas.
    """
    order, hashes = in_order(stable_hashes(table.names))
    number, place = np.empty(len(order), np.int32), np.searchsorted(known.hashes, hashes)
    number[order] = np.arange(len(order))
    is_known = (np.searchsorted(known.hashes, hashes, "right") > place) & firsts(hashes)
    table = replace(table, names=list(map(table.names.__getitem__, order.tolist())), user=number.take(table.user))
    return table, Users(hashes, np.where(is_known, place, -1))


@dataclass(frozen=True)
class OrderedMessages:
    """Each user's lie between two `starts`, in order of `keys`: a room, a bin and some of the message's check.

    A `check` is a hash of the keywords, which are all that a message's tokens depend on. `row` is the table's.
    The `bins` are those that this seat's messages alone would have.
    """

    users: Users
    ticks: Ticks
    bins: Bins
    starts: Array
    row: Array
    keys: Array
    checks: Array
    length: Array

    @classmethod
    def of(cls, table: Table, keep: Array, users: Users, question: Question) -> "OrderedMessages":
        """Of the rows to `keep`."""
        (ticks, bins, bin_), checks = Bins.of_seat(table.ts, keep, question), table.text * _ODD
        postings.word_sums(table.words, table.word_starts, checks)
        count, starts = np.count_nonzero(keep), np.zeros(len(table.names) + 1, np.int64)
        row, length = np.empty(count, np.int32), np.empty(count, np.int32)
        keys, ordered = np.empty(count, np.int64), np.empty(count, np.uint64)
        columns = keep, table.user, table.room, bin_, checks, table.word_starts
        postings.order(*columns, starts, row, keys, ordered, length)
        _break_ties(table, starts, row, keys, ordered, length)
        return cls(users, ticks, bins, starts, row, keys, ordered, length)

    def bin_among(self, bins: Bins) -> Array:
        """Each message's place among the team's bins."""
        own = np.right_shift(self.keys, _BIN_SHIFT, out=np.empty(len(self.keys), np.uint8), casting="unsafe")
        own &= (1 << BIN_BITS) - 1
        theirs = bins.around(self.bins.numbers, self.bins.length_s)
        return np.asarray(own if np.array_equal(theirs, range(len(theirs))) else theirs.take(own))

    @property
    def words_by_user(self) -> Array:
        return np.diff(np.cumulative_sum(self.length, dtype=np.int64, include_initial=True).take(self.starts))

    @property
    def visits(self) -> Array:
        """Where each run of one user's messages in one room starts."""
        is_first = np.append(firsts(self.keys.view(np.int32)[1::2] >> _ROOM_SHIFT - 32), True)
        is_first[self.starts] = True
        return np.flatnonzero(is_first[:-1])

    def since(self, old: "OrderedMessages") -> tuple[Array, Array]:
        """Each old message's number now, or -1 if it has gone or changed; and the messages that are new."""
        user = np.flatnonzero(self.users.earlier >= 0)
        was = self.users.earlier[user]
        spans = np.column_stack([old.starts[was], old.starts[was + 1], self.starts[user], self.starts[user + 1]])
        passed = int(np.searchsorted(old.bins.times, self.bins.times[:1]).sum())  # bins that the range has slid by
        old_keys = old.keys - (passed << _BIN_SHIFT) if passed else old.keys
        numbers, is_known = np.full(len(old.keys), -1, np.int32), np.zeros(len(self.keys), bool)
        postings.match(spans, old_keys, old.checks, self.keys, self.checks, numbers, is_known)
        return numbers, np.flatnonzero(~is_known)


def _break_ties(table: Table, starts: Array, row: Array, keys: Array, checks: Array, length: Array) -> None:
    """Orders each user's messages that have one key, which are mostly repeats of one text, by time and id."""
    is_first = np.append(firsts(keys), True)
    is_first[starts] = True
    tied = np.flatnonzero(~(is_first[:-1] & is_first[1:]))
    rows, tie = row[tied], np.cumsum(is_first[tied])
    order = tied[np.lexsort((table.room[rows], table.id[rows], table.ts[rows], checks[tied], tie))]
    for column in row, checks, length:
        column[tied] = column[order]
