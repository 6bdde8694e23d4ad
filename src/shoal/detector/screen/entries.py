"""The screen: keep the tokens that ordinary talk does not explain, so that Tucker3 spends no component on a room."""

import functools
from dataclasses import dataclass

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, runs
from shoal.collectives.keyed_sum import Ask, narrowed
from shoal.collectives.team import Team
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import (
    MESSAGE_BITS,
    WORD_BITS,
    Index,
    is_address,
    message_of,
    sliced,
    word_of,
)
from shoal.detector.screen.cells import CellCounter, Cells, Own
from shoal.detector.screen.lines import in_fixed_lines
from shoal.detector.screen.marks import FEWEST_USERS, ROOM_FIELD, Mark, marks
from shoal.detector.screen.phrases import Phrase, in_shared_phrases
from shoal.detector.screen.strongest import within_bounds
from shoal.detector.screen.visitors import Visitors

TALKATIVE = 4.0
"""Whoever says a given word tends to be talkative: about this many times the mean user, in real chat."""
FULL_WEIGHT = 16
FAINT = 0.2
"""An entry with this share of the full weight would have under a five-hundredth of its energy."""
ERRAND = 0.75
SWEPT_ROOMS = 3
"""Whoever says a word in this many rooms within one bin makes a burst alone, and its time links them to nobody."""

_ROOM_BITS = MESSAGE_BITS - BIN_BITS - 1
_MARK_BITS = 8
_TOKENS_A_CELL = 2
_HABIT, _REPEAT, _COPY, _FIXED = (int(flag) << _MARK_BITS for flag in (Own.HABIT, Own.REPEAT, Own.COPY, 2 * max(Own)))


@dataclass(frozen=True)
class Entries:
    """Kept tokens, in order of keyword and message. Weights run from 1 to FULL_WEIGHT.

    An entry is `timed` in a burst, and `phrased` if it is in none but is half of a clear phrase.
    """

    word: Array
    message: Array
    weight: Array
    timed: Array
    phrased: Array

    @classmethod
    def none(cls) -> "Entries":
        return cls(*(np.zeros(0, kind) for kind in (np.uint64, np.int64, np.uint8, bool, bool)))

    @property
    def keyword(self) -> Array:
        """A phrased word is a keyword of its own. Those who repeat the word alone would swamp its few users' cells."""
        keyword = self.word.copy()
        keyword[self.phrased] |= np.uint64(1 << WORD_BITS)
        return keyword

    def take(self, which: Array) -> "Entries":
        return Entries(
            self.word[which], self.message[which], self.weight[which], self.timed[which], self.phrased[which]
        )


def screen(index: Index, team: Team) -> tuple[Entries, Array]:
    """The entries, and for each of the index's tokens, whether it is its room's own talk."""
    at, mark, talk = _wanted(index, team)
    message, word = message_of(index.tokens.take(at)).astype(np.int32), word_of(index.tokens.take(at))

    habit = _has(mark, _HABIT) & _has(mark, Mark.SHARED_HABIT)
    burst = _has(mark, Mark.BURST)
    phrase, scripted = team.ask(
        in_shared_phrases(index, word, message, _is_own_repeat(mark)),
        _scripted(index, word, message, _has(mark, Mark.ANY_BURST)),
    )
    scripted |= _on_errand(index, message, _has(mark, Mark.CLEAR_ANY_BURST))
    talk[at[scripted]] = False
    company = (np.bincount(message[burst], minlength=len(index.row)) >= 2)[message]
    clear = (habit & (_has(mark, Mark.CLEAR_HABIT) | burst)) | _has(mark, Mark.CLEAR_BURST | _FIXED)
    kept = np.flatnonzero(habit | clear | _has(mark, _COPY) | (phrase > Phrase.NONE) | scripted | (burst & company))
    prominence = _prominence(index, message[kept], clear[kept])
    prominence[_has(mark[kept], _FIXED) & is_address(word[kept])] = 1  # padding does not dilute a link
    kept, prominence = kept[prominence > FAINT], prominence[prominence > FAINT]
    word, message, timed = word[kept], message[kept].astype(np.int64), (burst | scripted)[kept]
    timed[timed] = ~_swept(index, word[timed], message[timed])
    weight = prominence * _beyond_room(index, word, message, timed, team)
    phrased = (phrase[kept] == Phrase.CLEAR) & ~timed
    entries = Entries(word, message, np.ceil(FULL_WEIGHT * weight).astype(np.uint8), timed, phrased)
    entries = entries.take(weight > FAINT)
    entries = entries.take(within_bounds(entries.word, entries.message, index.user[entries.message], entries.weight))
    return entries.take(np.argsort(entries.phrased, kind="stable")), talk


def _on_errand(index: Index, message: Array, bursting: Array) -> Array:
    """Tokens of bursts, from someone who is in the room for nothing else. Its regulars take up a topic among others."""
    visit = np.cumsum(firsts(index.user) | firsts(index.room), dtype=np.int32)
    said, on_errand = message[bursting], np.zeros(len(message), bool)
    errands = np.bincount(visit[distinct(said)])[visit[said]]
    on_errand[bursting] = (errands >= 2) & (errands >= ERRAND * index.in_room[said])
    return on_errand


def _swept(index: Index, word: Array, message: Array) -> Array:
    """For tokens in order of word and message."""
    user, bin_ = index.user[message], index.bin[message]
    new_user = firsts(word) | firsts(user)
    spell = np.unique(np.cumsum(new_user) << BIN_BITS | bin_, return_inverse=True)[1]
    rooms = np.bincount(spell, new_user | firsts(index.room[message]) | firsts(bin_))
    return np.asarray(rooms[spell] >= SWEPT_ROOMS)


def _prominence(index: Index, message: Array, clear: Array) -> Array:
    """From 0 to 1: how much of the entry's message, or of all that its user says, the screen kept."""
    user = index.user[message]
    in_message = 2 * np.bincount(message)[message] / np.maximum(index.length[message], 4)
    in_user = np.bincount(user)[user] / (index.volume[user] * index.totals.length)
    return np.asarray(np.maximum(in_message, in_user).clip(0.8 * clear, 1))


def _beyond_room(index: Index, word: Array, message: Array, timed: Array, team: Team) -> Array:
    """From 0.4 to 1: lower for a room's regular, when the word's entries, or its burst's, are mostly in that room."""

    def elsewhere(keys: Array, entries: Array) -> Array:
        starts, lengths = runs(keys >> np.uint64(_ROOM_BITS))
        return np.asarray(100 - 100 * entries // np.repeat(np.add.reduceat(entries, starts), lengths), np.uint8)

    when = (index.bin[message] + np.uint64(1)) * timed << np.uint64(_ROOM_BITS)
    keys = word << np.uint64(MESSAGE_BITS) | when | index.room[message] >> np.uint64(64 - _ROOM_BITS)
    spread = team.ask(Ask.of(keys, np.ones(len(keys), np.uint8), elsewhere, _ROOM_BITS))[0] / 100
    visit = np.cumsum(firsts(index.user) | firsts(index.room), dtype=np.int32)
    regular = np.bincount(visit[distinct(message)])[visit[message]] < 0.5 * index.in_room[message]
    return np.where(regular, np.clip(1.5 * spread + index.room_size[message] / index.totals.messages, 0.4, 1), 1)


def _has(mark: Array, flags: int) -> Array:
    return np.asarray(mark & int(flags) > 0)


def _is_own_repeat(mark: Array) -> Array:
    return np.asarray(mark & int(_REPEAT | Mark.TALK) == _REPEAT)


def _wanted(index: Index, team: Team) -> tuple[Array, Array, Array]:
    """The tokens that might be kept and their marks, and for all tokens, whether they are their room's own talk."""
    counter = CellCounter(index)
    visitors = Visitors(index)
    links, totals = sliced(visitors.links, index.totals.slices), index.totals
    cells = totals.messages * totals.length / _TOKENS_A_CELL / totals.slices
    at, mark, talk, before, along = [], [], [], 0, [in_fixed_lines(index), *visitors.asks]
    for part, tokens in enumerate(sliced(index.tokens, index.totals.slices)):
        marked, *lines = team.ask(_marked(index, counter.count(tokens), part), *along, in_all=cells)
        if lines:
            along, in_lines = (
                [],
                sliced(distinct(np.concatenate([lines[0], visitors.tokens(*lines[1:])])), index.totals.slices),
            )
        marked[np.searchsorted(tokens, in_lines[part])] |= _FIXED
        dropped = np.searchsorted(tokens, links[part])
        marked[dropped[~_has(marked[dropped], Mark.TALK)]] |= _FIXED  # in a room that is not talking of the link
        wanted = np.flatnonzero(
            _is_own_repeat(marked) | _has(marked, int(Mark.BURST | Mark.ANY_BURST) | _COPY | _FIXED)
        )
        at.append((before + wanted).astype(np.min_scalar_type(len(index.tokens))))
        mark.append(marked.take(wanted))
        talk.append(_has(marked, Mark.TALK))
        before += len(tokens)
    return np.concatenate(at), np.concatenate(mark), np.concatenate(talk)


def _marked(index: Index, cells: Cells, part: int) -> Ask:
    """Each token's marks, below what its seat knows of it."""
    keys, counts, place, own = cells

    def by_token(mark: Array) -> Array:
        return np.asarray(np.append(mark, np.uint8(0)).take(place) | own.astype(np.uint16) << _MARK_BITS)

    answer = functools.partial(marks, bin_shares=index.bins.shares, second_use=TALKATIVE / 2 / index.totals.users)
    return Ask(keys, narrowed(counts), answer, MESSAGE_BITS, by_token, (part, index.totals.slices), ROOM_FIELD)


def _scripted(index: Index, word: Array, message: Array, bursting: Array) -> Ask:
    """Tokens of bursts that come mostly from messages made of little else. A room's topic is mixed with other talk."""
    at = np.flatnonzero(bursting)
    said = message[at]
    together = np.bincount(said, minlength=len(index.row))[said]
    dense = (together >= 3) & (2.5 * together >= index.length[said])
    cells = (word[at] << np.uint64(BIN_BITS) | index.bin[said]) << np.uint64(MESSAGE_BITS - BIN_BITS)

    def answer(_: Array, totals: Array) -> Array:
        return np.asarray((totals[:, 0] >= FEWEST_USERS - 1) & (totals[:, 0] >= totals[:, 1]))

    def by_token(is_scripted: Array) -> Array:
        scripted = np.zeros(len(word), bool)
        scripted[at] = dense & is_scripted
        return scripted

    return Ask.of(cells, np.stack([dense, ~dense], 1), answer).then(by_token)
