"""What an hour leaves of each user: the rooms that they spoke in, and at most 16 keys of what they said.

A visit is one user's messages in one room in one hour. A user's visits share the 16 keys in turns, and lines that stand
outside any talk take more turns. So a line dropped in a room is kept nearly whole, and a conversation leaves little.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import compress, pairwise
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import distinct, firsts, runs
from shoal.collectives import codec
from shoal.detector.long.columns import end_to_end, paired, places
from shoal.detector.long.keys import KeyKind, kind_of, offered
from shoal.detector.long.words import WordTable
from shoal.records.table import Table

HOUR_S = 3600
MOST_KEYS, MOST_ROOMS = 16, 64
APART_S = 600
"""A line is apart if its sender says nothing else in the room within this time of it."""
BRIEF_VISIT = 3
WAITS = {KeyKind.LINK: 1, KeyKind.SITE: 2, KeyKind.NAME: 3, KeyKind.PHRASE: 4, KeyKind.PAIR: 5, KeyKind.WORD: 5}
"""The turns that a visit waits for each further key of a kind. The keys of talk wait `TALK_WAITS` times as long."""
TALK_WAITS = 3
MESSAGES_AT_ONCE = 1 << 14


class VisitRows(NamedTuple):
    """`said` counts a visit's messages, and `length` is their mean in words."""

    user: Array
    room: Array
    hour: Array
    said: Array
    length: Array


class KeyRows(NamedTuple):
    """A key of a visit: the `second` of the hour at which it was first said, and in how many messages (`times`)."""

    visit: Array
    key: Array
    second: Array
    times: Array
    is_apart: Array


NO_VISITS = VisitRows(*(np.zeros(0, kind) for kind in ("i4", "u4", "i4", "i4", "u1")))
NO_KEYS = KeyRows(*(np.zeros(0, kind) for kind in ("i4", "u8", "u2", "u2", "?")))


@dataclass(frozen=True, eq=False)
class HourSummary:
    """Some users' hour. It holds their names, and hashes of what they said."""

    names: list[str]
    visits: VisitRows
    keys: KeyRows

    def of_people(self, keep: Array) -> "HourSummary":
        """Only the rows of the names for which `keep` is true."""
        keep = np.asarray(keep, bool)
        kept = self.of_visits(keep[self.visits.user])
        user = (np.cumsum(keep, dtype=np.int32) - 1)[kept.visits.user]
        return HourSummary(list(compress(self.names, keep)), kept.visits._replace(user=user), kept.keys)

    def of_visits(self, keep: Array) -> "HourSummary":
        keys = KeyRows(*(column[keep[self.keys.visit]] for column in self.keys))
        keys = keys._replace(visit=(np.cumsum(keep, dtype=np.int32) - 1)[keys.visit])
        return HourSummary(self.names, VisitRows(*(column[keep] for column in self.visits)), keys)

    def renamed(self, names: Sequence[str]) -> "HourSummary":
        """With a new name for each of its own. Those that become equal are one user in a long pass."""
        return HourSummary([new for new, _ in zip(names, self.names, strict=True)], self.visits, self.keys)

    def encode(self) -> bytes:
        return codec.encode([self.names, list(self.visits), list(self.keys)])

    @classmethod
    def decode(cls, data: bytes) -> "HourSummary":
        names, visits, keys = codec.decode(data)
        return cls(names, VisitRows(*visits), KeyRows(*keys))


def summarize(table: Table, words: WordTable) -> HourSummary:
    """A user's rows depend only on their own messages and on `words`, so anybody who has those can rebuild them."""
    order = np.lexsort((table.ts, paired(table.user, table.room.astype(np.uint32))))
    user = table.user[order]
    cuts = distinct(np.searchsorted(user, user[::MESSAGES_AT_ONCE])).tolist()
    visits, keys, before = [NO_VISITS], [NO_KEYS], 0
    for low, high in pairwise([*cuts, len(order)]):
        part = _summarized(table.take(order[low:high]), user[low:high], words)
        visits.append(part.visits)
        keys.append(part.keys._replace(visit=part.keys.visit + before))
        before += len(part.visits.user)
    return HourSummary(table.names, VisitRows(*end_to_end(visits)), KeyRows(*end_to_end(keys)))


def _summarized(table: Table, user: Array, words: WordTable) -> HourSummary:
    """Of rows in order of user, room and time. It has no names."""
    room = table.room.astype(np.uint32)
    hour, second = np.divmod(np.floor(table.ts).astype(np.int64), HOUR_S)
    is_new = firsts(paired(user, room)) | firsts(hour)
    visit = np.cumsum(is_new) - 1
    starts, sizes = runs(visit)
    after_pause = np.append(is_new | (np.diff(second, prepend=0) > APART_S), True)
    length = np.add.reduceat(np.diff(table.word_starts), starts)
    visits = VisitRows(
        user[starts],
        room[starts],
        hour[starts].astype(np.int32),
        sizes.astype(np.int32),
        np.minimum(length // sizes, 255).astype(np.uint8),
    )
    keys = _chosen(offered(table, words), visits, visit, second, after_pause[:-1] & after_pause[1:])
    order = np.lexsort((-sizes, np.bincount(keys.visit, minlength=len(sizes)) == 0, visits.user))
    kept = np.zeros(len(sizes), bool)
    kept[order[places(visits.user) < MOST_ROOMS]] = True
    return HourSummary([], visits, keys).of_visits(kept)


def _chosen(offers: list[Array], visits: VisitRows, visit_of: Array, second: Array, is_apart: Array) -> KeyRows:
    """The offers that fit their users' caps. The last three arguments have an item for each message."""
    line, key, level = offers
    queue = (visit_of[line] << 3 | kind_of(key)).astype(np.uint64)
    order, ordered = in_order(queue << np.uint64(37) | key >> np.uint64(27))
    starts, times = runs(ordered)
    apart = np.logical_or.reduceat(is_apart[line[order]], starts)
    line, key, level = (np.minimum.reduceat(column[order], starts) for column in (line, key, level))
    visit, kind = visit_of[line], kind_of(key)
    in_talk = ~apart & (visits.said[visit] > BRIEF_VISIT * times)
    later = np.where(kind == KeyKind.PHRASE, times == 1, level // 4 * (kind != KeyKind.LINK))
    queued = np.sort(((visit << 1 | in_talk) << 3 | kind) << 33 | later.astype(np.int64) << 30 | np.arange(len(key)))
    rank = places(queued >> 33)
    at = queued[rank < MOST_KEYS] & (1 << 30) - 1
    turn = (
        (rank[rank < MOST_KEYS] + 1) * np.array(list(WAITS.values()))[kind[at]] * np.where(in_talk[at], TALK_WAITS, 1)
    )
    user = visits.user[visit[at]]
    at = np.sort(at[np.argsort(paired(user, turn), kind="stable")][places(user) < MOST_KEYS])
    kept = visit[at], key[at], second[line[at]], np.minimum(times[at], 0xFFFF), apart[at]
    return KeyRows(*(column.astype(empty.dtype) for column, empty in zip(kept, NO_KEYS, strict=True)))
