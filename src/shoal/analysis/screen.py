"""The screen: keep the tokens that ordinary talk does not explain, so that Tucker3 spends no component on a room."""

import functools
from dataclasses import dataclass

import numpy as np

from shoal.analysis.bins import BIN_BITS
from shoal.analysis.chance import repeats_beyond
from shoal.analysis.index import MESSAGE_BITS, Index, message_of, sliced, word_of
from shoal.analysis.marks import FEWEST_USERS, HABIT_CHANCE, Mark, Role, marks, places, room_codes, without_room
from shoal.analysis.runs import firsts, runs
from shoal.analysis.team import Team
from shoal.analysis.tensor import Array

FREQUENT = 10_000
"""Above this many uses, a word is counted by room only in rooms large enough to move its count."""
TALKATIVE = 4.0
"""Whoever says a given word tends to be talkative: about this many times the mean user, in real chat."""

_HABIT = 16


@dataclass(frozen=True)
class Entries:
    """Kept tokens, in order of word and message, with whole-number weights."""

    word: Array
    message: Array
    weight: Array

    def take(self, which: Array) -> "Entries":
        return Entries(self.word[which], self.message[which], self.weight[which])


def screen(index: Index, team: Team) -> Entries:
    place = places(room_codes(index.room, index.room_size, index.totals.messages), index.bin)
    parts = [_marked(index, tokens, place, team) for tokens in sliced(index.tokens, index.totals.slices)]
    tokens, mark = (np.concatenate(column) for column in zip(*parts, strict=True))
    word, message = word_of(tokens), message_of(tokens)
    habit = mark & (_HABIT | Mark.SHARED_HABIT) == _HABIT | Mark.SHARED_HABIT
    odd = habit | (mark & Mark.BURST > 0)
    company = np.bincount(message[odd], minlength=len(index.row))[message] >= 2
    scripted = _scripted(index, word, message, mark & Mark.ANY_BURST > 0, team)
    weight = np.maximum(habit | (mark & Mark.CLEAR_BURST > 0), 2 * (odd & company | scripted).astype(np.uint8))
    return Entries(word, message, weight).take(weight > 0)


def _marked(index: Index, tokens: Array, places_of_messages: Array, team: Team) -> tuple[Array, Array]:
    """The tokens that earn a mark, and their marks."""
    word = word_of(tokens)
    starts, lengths = runs(word)
    uses = index.uses_of(word[starts])
    enough = uses >= FEWEST_USERS
    tokens = tokens[np.repeat(enough, lengths)]
    uses = np.repeat(uses[enough], lengths[enough])
    message = message_of(tokens)
    word_part = tokens ^ message.view(np.uint64)
    user, place = index.user[message], places_of_messages[message]

    new_user = firsts(word_part) | firsts(user)
    habit, devoted = _habits(index, new_user, message, user, uses)
    new_room = new_user | firsts(place ^ without_room(place))
    role = np.maximum(new_room.view(np.uint8) + (habit & new_user), (devoted & new_room) * np.uint8(Role.DEVOTED))
    counted = new_user | firsts(place)
    pooled = np.flatnonzero((uses > FREQUENT) & ~habit)
    pooled = pooled[index.room_size[message[pooled]] < 30 * np.sqrt(uses[pooled])]
    place[pooled] = without_room(place[pooled])

    second_use = TALKATIVE / 2 / index.totals.users
    answer = functools.partial(marks, bin_shares=index.bins.shares, second_use=second_use)
    mark = team.keyed(word_part | (place | role), counted.view(np.uint8), answer, MESSAGE_BITS)
    mark = mark | habit * np.uint8(_HABIT)
    kept = np.flatnonzero((mark & np.uint8(Mark.BURST | Mark.ANY_BURST) > 0) | (mark > _HABIT))
    return tokens[kept], mark[kept]


def _habits(index: Index, new_user: Array, message: Array, user: Array, uses: Array) -> tuple[Array, Array]:
    """Whether each token's user repeats its word beyond chance, and whether in much of what they say in its room."""
    starts = np.flatnonzero(new_user)
    lengths = np.diff(starts, append=len(user))
    repeated = np.flatnonzero(lengths >= 2)
    times, first = lengths[repeated], starts[repeated]
    activity = index.activity[user[first]]
    expected = activity * (uses[first] / index.totals.messages)
    is_habit = np.zeros(len(starts), bool)
    is_habit[repeated] = repeats_beyond(times, expected, HABIT_CHANCE) | (times >= np.maximum(3, 0.75 * activity))
    habit = np.repeat(is_habit, lengths)
    devoted = np.zeros(len(user), bool)
    devoted[habit] = np.repeat(lengths[is_habit], lengths[is_habit]) >= 0.3 * index.in_room[message[habit]]
    return habit, devoted


def _scripted(index: Index, word: Array, message: Array, bursting: Array, team: Team) -> Array:
    """Tokens of bursts that come mostly from messages made of little else. A room's topic is mixed with other talk."""
    at = np.flatnonzero(bursting)
    said = message[at]
    together = np.bincount(said, minlength=len(index.row))[said]
    dense = (together >= 3) & (2.5 * together >= index.lengths(said))
    cells = word[at] << np.uint64(BIN_BITS) | index.bin[said]

    def answer(_: Array, totals: Array) -> Array:
        return np.asarray((totals[:, 0] >= FEWEST_USERS - 1) & (totals[:, 0] >= totals[:, 1]))

    scripted = np.zeros(len(word), bool)
    scripted[at] = dense & team.keyed(cells, np.stack([dense, ~dense], 1), answer)
    return scripted
