"""What a candidate's members did, as counts that add up over seats. The counts name no user and hold no text."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from shoal.analysis.bins import BIN_BITS
from shoal.analysis.index import Index, message_of, word_of
from shoal.analysis.runs import distinct, firsts, merge_rows, runs
from shoal.analysis.signature import Match
from shoal.analysis.team import add
from shoal.analysis.tensor import Array

MOST_ACTS = 64
_ID_BITS = 48

Rows = tuple[Array, Array, Array]
Tallies = tuple[Array, Rows, Rows]


class Words(NamedTuple):
    """For each word in the sampled acts: the acts and members with it, and all messages with it."""

    word: Array
    acts: Array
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
    """One candidate, over the whole team. `by_acts[k]` members acted k times; `by_bin[t]` acted in bin t."""

    members: int
    acts: int
    messages: int
    fringe: int
    evidence: float
    sampled_members: int
    sampled_acts: int
    sampled_tokens: int
    by_acts: Array
    by_bin: Array
    acts_by_bin: Array
    words: Words
    rooms: Rooms

    @property
    def typical_acts(self) -> int:
        return int(np.searchsorted(np.cumsum(self.by_acts), self.members / 2))


def count(index: Index, matches: list[Match], samples: list[float]) -> Tallies:
    """This seat's part, for all candidates at once. Words and rooms are counted for a sample of the members."""
    candidates, bins = len(matches), len(index.bins)
    message = np.concatenate([found.acts for found in matches]).astype(np.int64)
    candidate = np.repeat(np.arange(candidates), [len(found.acts) for found in matches])
    user, bin_ = index.user[message], index.bin[message]
    pair = candidate << 32 | user
    starts, acts = runs(pair)
    sampled = index.draw[user] < np.array(samples)[candidate]
    words, tokens = _words(index, candidate[sampled], message[sampled])
    occasions = distinct(pair << BIN_BITS | bin_)

    def total(of: Array, weights: Array | None = None) -> Array:
        return np.bincount(of, weights, candidates)

    def table(of: Array, column: Array, width: int) -> Array:
        return np.bincount(of * width + column, minlength=candidates * width).reshape(candidates, width)

    member = candidate[starts]
    columns = [
        total(member),
        total(candidate),
        total(member, index.activity[user[starts]]),
        [found.fringe for found in matches],
        [found.evidence * 1024 for found in matches],
        total(member, sampled[starts]),
        total(candidate, sampled),
        total(tokens),
        table(member, np.minimum(acts, MOST_ACTS - 1), MOST_ACTS),
        table(occasions >> 32 + BIN_BITS, occasions & (1 << BIN_BITS) - 1, bins),
        table(candidate, bin_, bins),
    ]
    return np.column_stack(columns).astype(np.int64), words, _rooms(index, candidate[sampled], message[sampled])


def merge(parts: list[Tallies]) -> Tallies:
    sums, words, rooms = zip(*parts, strict=True)
    return add(list(sums)), merge_rows(words), merge_rows(rooms)


def split(tallies: Tallies) -> list[Tally]:
    sums, words, rooms = tallies
    result = []
    for candidate, row in enumerate(sums):
        members, acts, messages, fringe, evidence, *sampled = row[:8].tolist()
        by_bin, acts_by_bin = np.split(row[8 + MOST_ACTS :], 2)
        result.append(
            Tally(
                members,
                acts,
                messages,
                fringe,
                evidence / 1024,
                *sampled,
                by_acts=row[8 : 8 + MOST_ACTS],
                by_bin=by_bin,
                acts_by_bin=acts_by_bin,
                words=Words(*_of(candidate, words)),
                rooms=Rooms(*_of(candidate, rooms)),
            )
        )
    return result


def room_of(hashes: Array) -> Array:
    return hashes >> np.uint64(64 - _ID_BITS)


def _keys(candidate: Array, ids: Array) -> Array:
    return np.asarray(candidate.astype(np.uint64) << np.uint64(_ID_BITS) | ids)


def _of(candidate: int, rows: Rows) -> tuple[Array, ...]:
    keys, counts, facts = rows
    low, high = np.searchsorted(keys, np.array([candidate << _ID_BITS, candidate + 1 << _ID_BITS], np.uint64))
    return keys[low:high] & np.uint64((1 << _ID_BITS) - 1), *counts[low:high].T.astype(np.int64), facts[low:high]


def _words(index: Index, candidate: Array, message: Array) -> tuple[Rows, Array]:
    """The rows, and each token's candidate."""
    tokens = index.tokens_in(message)
    word, act = word_of(tokens), message_of(tokens)
    new_member = firsts(word) | firsts(candidate[act]) | firsts(index.user[message[act]])
    counts = np.stack([np.ones(len(act), bool), new_member], 1).astype(np.int32)
    return merge_rows([(_keys(candidate[act], word), counts, index.uses_of(word))]), candidate[act]


def _rooms(index: Index, candidate: Array, message: Array) -> Rows:
    room = room_of(index.room[message])
    new_visit = firsts(candidate) | firsts(index.user[message]) | firsts(room)
    chat = index.in_room[message] * new_visit - 1
    counts = np.stack([np.ones(len(room), bool), new_visit, chat], 1).astype(np.int32)
    return merge_rows([(_keys(candidate, room), counts, index.room_size[message])])
