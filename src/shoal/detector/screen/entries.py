"""The screen: keep the tokens that ordinary talk does not explain, so that Tucker3 spends no component on a room."""

from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import distinct, firsts, times_each
from shoal.collectives.notices import Deposit
from shoal.collectives.team import Team
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import WORD_BITS, Index, is_address, message_of, word_of
from shoal.detector.screen.cells import MARK_BITS, Cells, Own
from shoal.detector.screen.lines import in_fixed_lines
from shoal.detector.screen.marks import LAYOUT, Mark, notices
from shoal.detector.screen.phrases import Phrases
from shoal.detector.screen.scripts import Script, ScriptSearch
from shoal.detector.screen.strongest import within_bounds
from shoal.detector.screen.visitors import Visitors

FULL_WEIGHT = 16
FAINT = 0.2
"""An entry with this share of the full weight would have under a five-hundredth of its energy."""
CLEAR = 0.8
"""The least share of the full weight, for a clear habit, a clear burst or a fixed line."""
REGULAR = 0.4
"""The weight of a room's talk, or a local habit in no burst, from one whose messages there are mostly ordinary."""
SCRIPTED_WORDS, SCRIPTED_SHARE = 3, 0.5
ERRAND = 0.75
SWEPT_ROOMS = 3
"""Whoever says a word in this many rooms within one bin makes a burst alone, and its time links them to nobody."""

_TOKENS_A_KEY = 2
_HABIT, _COPY = (int(flag) << MARK_BITS for flag in (Own.HABIT, Own.COPY))
_FIXED, _SCRIPTED, _IN_COMPANY, _PHRASED = (_COPY << step for step in range(1, 5))
"""A token is in company if it is half of a shared phrase, or its message has another word in a burst."""
_TIMED = int(Mark.BURST) | _SCRIPTED
_KEPT = int(Mark.CLEAR_BURST) | _FIXED | _COPY | _SCRIPTED | _IN_COMPANY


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


class Screened(NamedTuple):
    """What the screen makes of a range."""

    entries: Entries
    talk: Array
    """For each of the index's tokens, whether it is its room's own talk."""
    scripts: list[Script]


def screen(index: Index, team: Team) -> Screened:
    tokens, mark, talk, scripts = _shortlist(index, team)
    bursting = np.flatnonzero(_has(mark, Mark.ANY_BURST))
    said, is_clear = message_of(tokens.take(bursting)), _has(mark.take(bursting), Mark.CLEAR_ANY_BURST)
    visit = np.repeat(np.arange(len(index.visits), dtype=np.int32), index.in_room.take(index.visits))
    scripted = _is_scripted(index, said)
    scripted[is_clear] |= _on_errand(index, visit, said[is_clear])
    talk[np.searchsorted(index.tokens, tokens[bursting[scripted]])] = False
    mark[bursting[scripted]] |= _SCRIPTED
    burst = np.flatnonzero(_has(mark, Mark.BURST))
    mark[burst[times_each(message_of(tokens[burst]), len(index.row)) >= 2]] |= _IN_COMPANY
    kept = np.flatnonzero(_is_habit(mark) | _has(mark, _KEPT))
    return Screened(_weighed(index, visit, tokens.take(kept), mark.take(kept)), talk, scripts)


def _shortlist(index: Index, team: Team) -> tuple[Array, Array, Array, list[Script]]:
    """The tokens that might be kept and their marks, whether each token is its room's own talk, and the scripts.

    None of its sums needs another's result, so all travel together.
    """
    cells, visitors, search = Cells(index), Visitors(index), ScriptSearch(index)
    counts, phrases = cells.counts(), Phrases(index, cells.take_repeats())
    publish = partial(notices, bins=index.bins, users=index.totals.users)
    asks = phrases.ask, in_fixed_lines(index), search.ask, *visitors.asks
    in_all = index.totals.messages * index.totals.length / _TOKENS_A_KEY
    heard, pairs, lines, scripts, *visits = team.ask(Deposit(LAYOUT, counts, publish), *asks, in_all=in_all)
    fixed, links = np.append(lines, visitors.tokens(*visits)), np.searchsorted(index.tokens, visitors.links)
    tokens, mark, talk = cells.marked(heard, np.append(np.searchsorted(index.tokens, fixed), links))
    dropped = visitors.links[~talk[links]]  # in a room that is not talking of the link
    mark[np.searchsorted(tokens, np.append(fixed, dropped))] |= _FIXED
    for flag, halves in zip((_IN_COMPANY, _PHRASED), phrases.tokens(pairs), strict=True):
        at = np.searchsorted(tokens, halves)
        at = at[tokens.take(at, mode="clip") == halves] if len(tokens) else at[:0]
        mark[at[~_has(mark[at], Mark.TALK)]] |= flag
    return tokens, mark, talk, search.scripts(scripts)


def _weighed(index: Index, visit: Array, tokens: Array, mark: Array) -> Entries:
    """Those of the kept tokens that weigh enough."""
    message = message_of(tokens)
    user = index.user.take(message)
    clear = _is_habit(mark) & _has(mark, Mark.CLEAR_HABIT | Mark.BURST) | _has(mark, int(Mark.CLEAR_BURST) | _FIXED)
    weight = np.maximum(_prominence(index, message, user), clear * _weight_of(CLEAR))
    fixed = np.flatnonzero(_has(mark, _FIXED))
    weight[fixed[is_address(word_of(tokens[fixed]))]] = FULL_WEIGHT  # padding does not dilute a link
    local = np.flatnonzero(_has(mark, Mark.TALK) | _has(mark, Mark.LOCAL_HABIT) & ~_has(mark, _TIMED))
    local = local[2 * _in_same_visit(visit, message[local], message[weight > 0]) < index.in_room[message[local]]]
    weight[local] = _weight_of(REGULAR * weight[local] / FULL_WEIGHT)
    kept = np.flatnonzero(weight > 0)
    tokens, mark, user, weight = (column.take(kept) for column in (tokens, mark, user, weight))
    word, message, timed = word_of(tokens), message_of(tokens), _has(mark, _TIMED)
    at = np.flatnonzero(timed)
    timed[at] = ~_swept(index, word[at], message[at])
    phrased, is_kept = _has(mark, _PHRASED) & ~timed, within_bounds(word, message, user, weight)
    order = np.append(np.flatnonzero(is_kept & ~phrased), np.flatnonzero(is_kept & phrased))
    return Entries(word, message, weight, timed, phrased).take(order)


def _is_scripted(index: Index, message: Array) -> Array:
    """Tokens of bursts, in messages that are made of little else. A room's topic is mixed with other talk."""
    together = times_each(message, len(index.row))
    is_scripted = together >= SCRIPTED_WORDS
    is_scripted[is_scripted] = together[is_scripted] >= SCRIPTED_SHARE * index.length[message[is_scripted]]
    return np.asarray(is_scripted)


def _on_errand(index: Index, visit: Array, message: Array) -> Array:
    """Tokens of bursts, from someone who is in the room for nothing else. Its regulars take up a topic among others."""
    errands = _in_same_visit(visit, message, message)
    return np.asarray((errands >= 2) & (errands >= ERRAND * index.in_room.take(message)))


def _in_same_visit(visit: Array, messages: Array, counted: Array) -> Array:
    """For each of the `messages`: how many different ones of the `counted` have its `visit`."""
    theirs = visit.take(messages)
    return np.bincount(visit.take(distinct(counted.astype(np.int32))), minlength=theirs.max(initial=0) + 1).take(theirs)


def _swept(index: Index, word: Array, message: Array) -> Array:
    """For tokens in order of word and message."""
    user, bin_ = index.user[message], index.bin[message]
    new_user = firsts(word) | firsts(user)
    spell = np.unique(np.cumsum(new_user) << BIN_BITS | bin_, return_inverse=True)[1]
    rooms = np.bincount(spell, new_user | firsts(index.room[message]) | firsts(bin_))
    return np.asarray(rooms[spell] >= SWEPT_ROOMS)


def _weight_of(share: Array | float) -> Array:
    """0 for a share of the full weight that is too faint."""
    return np.asarray(np.ceil(FULL_WEIGHT * np.minimum(share, 1)) * (np.asarray(share) > FAINT), np.uint8)


def _prominence(index: Index, message: Array, user: Array) -> Array:
    """The weight for how much of the entry's message, or of all that its user says, the screen kept."""
    kept, longest = times_each(message, len(index.row)), int(index.length.max(initial=0))
    in_message = _weight_of(2 * np.arange(int(kept.max(initial=0)) + 1)[:, None] / np.arange(longest + 1).clip(4))
    in_user = np.bincount(user, minlength=len(index.volume)) / (index.volume * index.totals.length).clip(1e-9)
    by_length = in_message.take(kept * np.int32(longest + 1) + index.length.take(message))
    return np.asarray(np.maximum(by_length, _weight_of(in_user).take(user)))


def _has(mark: Array, flags: int) -> Array:
    return np.asarray(mark & int(flags) > 0)


def _is_habit(mark: Array) -> Array:
    return np.asarray(mark & int(_HABIT | Mark.SHARED_HABIT) == int(_HABIT | Mark.SHARED_HABIT))
