"""What a candidate's members did, as counts that add up over seats. The counts name no user and hold no text."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import scipy.sparse

from shoal.arrays import Array
from shoal.arrays.runs import counts_of, distinct, firsts, merge_rows, ranges, runs
from shoal.collectives.team import add
from shoal.detector.confirm.signature import TICKS_PER_BIN, Match
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import WORD_BITS, Index, message_of, word_of
from shoal.detector.screen.entries import Entries

MOST_ACTS = 64
TRAIT_WORDS = 64
_ID_BITS = 48
_FIXED_POINT = 1024

Rows = tuple[Array, Array, Array]
Tallies = tuple[Array, Rows, Rows, Rows, Array]


class Sums(NamedTuple):
    members: int
    acts: int
    messages: int
    others: int
    fringe: int
    evidence: int
    devotion: int
    sampled_members: int
    sampled_acts: int
    sampled_words: int


class Words(NamedTuple):
    """For each word: the sampled members' messages with it, the members among them, and all messages with it."""

    word: Array
    messages: Array
    members: Array
    uses: Array


class Rooms(NamedTuple):
    """For each room of the sampled acts: the acts, the members who acted, their other messages there, and its size."""

    room: Array
    acts: Array
    members: Array
    chat: Array
    size: Array


@dataclass(frozen=True)
class Tally:
    """One candidate, over the whole team. `by_acts[k]` members acted k times, and `by_bin[t]` acted in bin t.

    `words` counts the acts, and `leads` whatever the screen kept of the members. `common` is the members that it
    shares with each candidate, and then with each group found earlier. `traits` has bit masks for each
    sampled member, in order of value: one for which of `trait_words` they said, and the rest for their acts' ticks.
    `leaning` is that of the signature that they matched.
    """

    sums: Sums
    by_acts: Array
    by_bin: Array
    acts_by_bin: Array
    common: Array
    words: Words
    leads: Words
    rooms: Rooms
    traits: Array
    trait_words: Array
    leaning: Array

    @property
    def evidence(self) -> float:
        return self.sums.evidence / _FIXED_POINT

    @property
    def devotion(self) -> float:
        """The share of a member's messages that are acts, on average."""
        return self.sums.devotion / _FIXED_POINT / self.sums.members

    @property
    def typical_acts(self) -> int:
        return int(np.searchsorted(np.cumsum(self.by_acts), self.sums.members / 2))


class Counter:
    """Makes this seat's part of all candidates' tallies at once. `known` holds the acts of earlier groups."""

    def __init__(self, index: Index, entries: Entries, known: list[Array]) -> None:
        self._index = index
        self._known = [distinct(index.user[acts]) for acts in known]
        said = index.user[entries.message].astype(np.uint64) << np.uint64(WORD_BITS) | entries.word
        said, self._lead_times = counts_of(said)
        self._lead_user = (said >> np.uint64(WORD_BITS)).astype(np.int32)
        self._lead_word = said & np.uint64((1 << WORD_BITS) - 1)

    def count(self, matches: list[Match], samples: list[float]) -> Tallies:
        index, candidates = self._index, len(matches)
        message = np.concatenate([found.acts for found in matches]).astype(np.int64)
        candidate = np.repeat(np.arange(candidates), [len(found.acts) for found in matches])
        user, bin_ = index.user[message], index.bin[message]
        starts, acts = runs(candidate << 32 | user)
        of_member, member = candidate[starts], user[starts]
        sampled = index.draw[user] < np.array(samples)[candidate]
        occasions = distinct((candidate << 32 | user) << BIN_BITS | bin_)

        def total(of: Array, weights: Array | None = None) -> Array:
            return np.bincount(of, weights, candidates)

        def table(of: Array, column: Array, width: int) -> Array:
            return np.bincount(of * width + column, minlength=candidates * width).reshape(candidates, width)

        columns: list[Array] = [
            total(of_member),
            total(candidate),
            total(of_member, index.activity[member]),
            np.array([(found.others, found.fringe, found.evidence * _FIXED_POINT) for found in matches]),
            total(of_member, acts * _FIXED_POINT // index.activity[member]),
            total(of_member, sampled[starts]),
            total(candidate, sampled),
            total(candidate, sampled * index.length[message]),
            table(of_member, np.minimum(acts, MOST_ACTS - 1), MOST_ACTS),
            table(occasions >> 32 + BIN_BITS, occasions & (1 << BIN_BITS) - 1, len(index.bins)),
            table(candidate, bin_, len(index.bins)),
            self._common(of_member, member, candidates),
        ]
        tokens = index.tokens_in(message[sampled])
        return (
            np.column_stack(columns).astype(np.int64),
            self._words(candidate[sampled], message[sampled], tokens),
            self._leads(of_member[sampled[starts]], member[sampled[starts]]),
            self._rooms(candidate[sampled], message[sampled]),
            self._traits(candidate[sampled], message[sampled], tokens, matches),
        )

    def _common(self, candidate: Array, member: Array, candidates: int) -> Array:
        sizes = [len(users) for users in self._known]
        rows = np.concatenate([candidate, candidates + np.repeat(np.arange(len(sizes)), sizes)])
        entries = np.ones(len(rows), np.int32), (rows, np.concatenate([member, *self._known]))
        belongs = scipy.sparse.csr_array(entries, shape=(candidates + len(sizes), len(self._index.activity)))
        return np.asarray((belongs[:candidates] @ belongs.T).toarray())

    def _words(self, candidate: Array, message: Array, tokens: Array) -> Rows:
        word, act = word_of(tokens), message_of(tokens)
        new_member = firsts(word) | firsts(candidate[act]) | firsts(self._index.user[message[act]])
        return _rows(candidate[act], word, [np.ones(len(act), bool), new_member], self._index.uses_of(word))

    def _leads(self, candidate: Array, member: Array) -> Rows:
        starts = np.searchsorted(self._lead_user, member)
        lengths = np.searchsorted(self._lead_user, member, "right") - starts
        at = ranges(starts, lengths)
        word, counts = self._lead_word[at], [self._lead_times[at], np.ones(len(at), bool)]
        return _rows(np.repeat(candidate, lengths), word, counts, self._index.uses_of(word))

    def _rooms(self, candidate: Array, message: Array) -> Rows:
        index = self._index
        room = room_of(index.room[message])
        new_visit = firsts(candidate) | firsts(index.user[message]) | firsts(room)
        counts = [np.ones(len(room), bool), new_visit, index.in_room[message] * new_visit - 1]
        return _rows(candidate, room, counts, index.room_size[message])

    def _traits(self, candidate: Array, message: Array, tokens: Array, matches: list[Match]) -> Array:
        """A row for each member: the candidate and the masks."""
        lists = [np.sort(found.words[:TRAIT_WORDS]) for found in matches]
        known = _keys(np.repeat(np.arange(len(lists)), [len(words) for words in lists]), np.concatenate(lists))
        bits = np.uint64(1) << np.concatenate([np.arange(len(words), dtype=np.uint64) for words in lists])
        keys = _keys(candidate[message_of(tokens)], word_of(tokens))
        hit = np.isin(keys, known)
        masks = np.zeros((len(message), 1 + math.ceil(len(self._index.bins) * TICKS_PER_BIN / 64)), np.uint64)
        np.bitwise_or.at(masks[:, 0], message_of(tokens[hit]), bits[np.searchsorted(known, keys[hit])])
        mask, bit = np.divmod(self._index.ticks(TICKS_PER_BIN, message), 64)
        masks[np.arange(len(message)), 1 + mask] = np.uint64(1) << bit.astype(np.uint64)
        starts = runs(candidate << 32 | self._index.user[message])[0]
        return np.column_stack([candidate[starts].astype(np.uint64), np.bitwise_or.reduceat(masks, starts)])


def merge(parts: list[Tallies]) -> Tallies:
    sums, words, leads, rooms, traits = zip(*parts, strict=True)
    return add(list(sums)), merge_rows(words), merge_rows(leads), merge_rows(rooms), np.concatenate(traits)


def each(tallies: Tallies, matches: list[Match], bins: int) -> list[Tally]:
    numbers, words, leads, rooms, traits = tallies
    traits = traits[np.lexsort(traits.T)]
    columns = np.split(numbers, np.cumsum([len(Sums._fields), MOST_ACTS, bins, bins]), axis=1)
    return [
        Tally(
            Sums(*sums.tolist()),
            by_acts,
            by_bin,
            acts_by_bin,
            common,
            Words(*_of(at, words)),
            Words(*_of(at, leads)),
            Rooms(*_of(at, rooms)),
            traits[traits[:, 0] == at, 1:],
            np.sort(matches[at].words[:TRAIT_WORDS]),
            matches[at].leaning,
        )
        for at, (sums, by_acts, by_bin, acts_by_bin, common) in enumerate(zip(*columns, strict=True))
    ]


def room_of(hashes: Array) -> Array:
    return hashes >> np.uint64(64 - _ID_BITS)


def _keys(candidate: Array, ids: Array) -> Array:
    return np.asarray(candidate.astype(np.uint64) << np.uint64(_ID_BITS) | ids)


def _rows(candidate: Array, ids: Array, counts: list[Array], facts: Array) -> Rows:
    return merge_rows([(_keys(candidate, ids), np.stack(counts, 1).astype(np.int32), facts)])


def _of(candidate: int, rows: Rows) -> tuple[Array, ...]:
    keys, counts, facts = rows
    low, high = np.searchsorted(keys, np.array([candidate << _ID_BITS, candidate + 1 << _ID_BITS], np.uint64))
    return keys[low:high] & np.uint64((1 << _ID_BITS) - 1), *counts[low:high].T.astype(np.int64), facts[low:high]
