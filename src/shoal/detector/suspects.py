"""Chooses whose messages are searched for slow campaigns, where everybody's would not fit in memory.

Each part of the range leaves only who said which rare words and lines in which rooms. A word is suspect if several
people keep saying it, or if it comes from strangers to their rooms. Those people are chosen first, and others by lot.
Nobody is accused here: the detector then judges the chosen by all that they said. See journal/queries-in-parts.md.
"""

from collections import defaultdict
from itertools import compress, count

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import counts_of, firsts, merge_rows, runs
from shoal.collectives.keyed_sum import Ask
from shoal.collectives.team import Team, add
from shoal.detector.chance import sigmas
from shoal.detector.index.tokens import Index, message_of
from shoal.records.record import mixed, stable_hashes
from shoal.records.table import Table

RARE, RARE_USES = 3e-4, 8
"""A word is noted if it is in at most this share of a part's messages, or in so few."""
FEWEST_SAYERS = 4
STRANGER = 3
"""Whoever has at most this many messages in a room is a stranger there."""
HABIT_RATIO, STRANGERS_SIGMAS = 8, 3.0
HOME_ROOMS = 3
"""A room's jargon, and the name of one of its regulars, are said in about so many rooms."""
SUSPECTS_SHARE = 0.6
"""Of the messages that are searched. The rest show what is ordinary."""

_ROOM_BITS, _USER_BITS = np.uint64(10), np.uint64(24)
_BELOW_WORD = _ROOM_BITS + _USER_BITS
_ROOM_MASK, _VISIT_MASK = ((np.uint64(1) << bits) - np.uint64(1) for bits in (_ROOM_BITS, _BELOW_WORD))
_SLICES, _GRADES, _LOTS, _SHINGLE = 16, 64, 1024, 4
_WORDS_A_WEIGHT = 32


def weights_of(table: Table) -> Array:
    """What each message takes of memory, where one of usual length takes 1."""
    return np.asarray(1 + np.diff(table.word_starts) // _WORDS_A_WEIGHT)


class SuspectNotes:
    """One seat's. A note is a word, a user and a room in 64 bits, and the last two are a visit."""

    def __init__(self) -> None:
        self._numbers: dict[str, int] = defaultdict(count().__next__)
        self._notes = [[np.zeros(0, np.uint64)] for _ in range(_SLICES)]
        self._visits = np.zeros(0, np.uint64), np.zeros(0, np.int64), np.zeros((0, 0))

    def add(self, index: Index) -> None:
        table = index.table
        users = np.fromiter(map(self._numbers.__getitem__, table.names), np.uint64, len(table.names))
        visit = users[table.user] << _ROOM_BITS | table.room & _ROOM_MASK
        visits, weights = counts_of(np.repeat(visit, weights_of(table)))
        self._visits = merge_rows([self._visits, (visits, weights, np.zeros((len(visits), 0)))])

        is_rare = index.uses <= max(RARE * index.totals.messages, RARE_USES)
        tokens = index.tokens.compress(np.repeat(is_rare, np.diff(index.starts)))
        long = index.row[index.length >= _SHINGLE]
        words = np.append(mixed(tokens >> _BELOW_WORD), _lines(table)[long]) & ~_VISIT_MASK
        notes = np.sort(words | visit[np.append(index.row[message_of(tokens)], long)])
        cuts = np.searchsorted(notes, np.arange(1, _SLICES, dtype=np.uint64) * np.uint64(2**64 // _SLICES))
        for kept, some in zip(self._notes, np.split(notes, cuts), strict=True):
            kept.append(some)

    def chosen(self, most_weight: int, team: Team) -> frozenset[str]:
        """This seat's share of some people who together said about so much. A collective operation."""
        visits, weights, _ = self._visits
        weight = np.bincount((visits >> _ROOM_BITS).view(np.int64), weights, len(self._numbers))
        whole, strangers = team.agree(np.array([weights.sum(), weights[weights <= STRANGER].sum()]), add).tolist()
        grade = np.zeros(len(weight), np.int64)
        while self._notes and whole > most_weight:
            notes = np.sort(np.concatenate(self._notes.pop()))
            np.maximum.at(grade, *self._graded(notes, weight / whole, strangers / whole, team))

        def fitting(rank: Array, among: Array, room: float) -> tuple[Array, float]:
            """Those of the lowest ranks, and the room that they leave."""
            own = np.bincount(rank[among], weight[among], _LOTS).astype(np.int64)
            through = np.cumulative_sum(team.agree(own, add), include_initial=True)
            ranks = int(np.searchsorted(through, room, "right")) - 1
            return among & (rank < ranks), room - through[ranks]

        lot = (mixed(stable_hashes(self._numbers)) % np.uint64(_LOTS)).view(np.int64)
        rank = (_GRADES - 1 - grade) * (_LOTS // _GRADES) + lot % (_LOTS // _GRADES)
        suspects, left = fitting(rank, grade > 0, SUSPECTS_SHARE * most_weight)
        others, unused = fitting(lot, ~suspects, round(left + (1 - SUSPECTS_SHARE) * most_weight))
        team.skipped["slow_messages"] += whole - most_weight + int(unused) if whole > most_weight else 0
        return frozenset(compress(self._numbers, (suspects | others).tolist()))

    def _graded(self, notes: Array, share: Array, strangers_share: float, team: Team) -> tuple[Array, Array]:
        """Users, each with how suspect one of their words is. `share` is each user's of all that was said."""
        word_starts, lengths = runs(notes >> _BELOW_WORD)
        sayers = np.add.reduceat(firsts(notes >> _ROOM_BITS), word_starts, dtype=np.int64)
        keys = mixed(notes[word_starts] >> _BELOW_WORD)
        [uses] = team.ask(Ask.of(keys & ~np.uint64(2**24 - 1), np.column_stack([lengths, sayers]), _if_shared))
        notes, shared = notes.compress(np.repeat(uses > 0, lengths)), np.flatnonzero(uses)
        word = np.repeat(shared, lengths[shared])

        visits, weights, _ = self._visits
        user, times = ((notes & _VISIT_MASK) >> _ROOM_BITS).view(np.int64), runs(notes >> _ROOM_BITS)[1]
        is_habit = np.repeat(times, times) - 1 > HABIT_RATIO * share[user] * uses[word]
        is_strangers = weights[np.searchsorted(visits, notes & _VISIT_MASK)] <= STRANGER
        is_first = firsts(notes >> _ROOM_BITS)
        counts = [np.ones_like(is_first), is_habit, is_first & is_habit, is_first, is_first & is_strangers]

        def grades(cells: Array, totals: Array) -> Array:
            return _grades(cells, totals, strangers_share)

        cells = keys[word] & ~np.uint64(2**24 - 1) | notes & _ROOM_MASK
        [graded] = team.ask(Ask.of(cells, np.column_stack(counts), grades, int(_ROOM_BITS)))
        # Without the people who only said it too, a fashion would look like its keenest followers' own.
        grade = np.max([graded[:, 0] * is_habit, graded[:, 1] * (is_strangers | is_habit), graded.max(1) // 2], axis=0)
        return user[grade > 0], grade[grade > 0].astype(np.int64)


def _lines(table: Table) -> Array:
    """For each message, the least hash of its runs of a few words. Copies and near copies mostly share it."""
    words = np.append(table.words, np.zeros(_SHINGLE, np.uint64))
    shingles = np.zeros(len(table.words) + 1, np.uint64)
    for step in range(_SHINGLE):
        shingles += words[step : step + len(shingles)]
        shingles *= np.uint64(0x9E3779B97F4A7C15)
    for step in range(1, _SHINGLE):  # these run into the next message
        shingles[np.maximum(table.word_starts - step, -1)] = 2**64 - 1
    return np.asarray(mixed(np.minimum.reduceat(shingles, table.word_starts[:-1])))


def _if_shared(_: Array, totals: Array) -> Array:
    return np.asarray(totals[:, 0] * (totals[:, 1] >= FEWEST_SAYERS), np.int32)


def _grades(cells: Array, totals: Array, strangers_share: float) -> Array:
    """For each room of each word, how suspect the word is as a habit, and as strangers'."""
    starts, lengths = runs(cells >> _ROOM_BITS)
    word = np.repeat(np.arange(len(starts)), lengths)
    uses, of_habit, with_habit, sayers, strangers = (np.bincount(word, each, len(starts)) for each in totals.T)
    busiest = totals[np.lexsort((-totals[:, 0].astype(np.int64), word)), 0]
    is_home = np.arange(len(word)) - starts[word] < HOME_ROOMS
    spread = 1 - np.bincount(word, busiest * is_home, len(starts)) / uses

    def backing(people: Array) -> Array:
        return np.asarray(np.maximum(people - (FEWEST_SAYERS - 1), 0) / np.maximum(people, 1))

    habit = of_habit / uses * backing(with_habit) * (0.1 + 0.9 * spread)
    beyond = (strangers / sayers - strangers_share) / max(1 - strangers_share, 1e-9)
    strange = beyond * backing(strangers) * (sigmas(strangers, sayers, strangers_share) > STRANGERS_SIGMAS)
    return np.asarray(np.ceil((_GRADES - 1) * np.column_stack([habit, strange]).clip(0, 1)).astype(np.uint8)[word])
