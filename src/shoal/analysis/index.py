"""A seat's messages, arranged for the detector: in order of user, and looked up by keyword.

A token is one keyword in one message, however often the message repeats it. It is packed into 64 bits, the word
(the top of the keyword's hash) above the message's number, so one sort orders tokens by word, user, room and bin.
"""

from dataclasses import dataclass

import numpy as np

from shoal.analysis.bins import BIN_BITS, Bins
from shoal.analysis.findings import Question
from shoal.analysis.runs import distinct, firsts, ranges, runs
from shoal.analysis.team import Team
from shoal.analysis.tensor import Array
from shoal.records.record import stable_hashes
from shoal.records.table import Table

MESSAGE_BITS = 28
WORD_BITS = 64 - MESSAGE_BITS
TOKENS_AT_ONCE = 1 << 21
"""A seat with more works through its words in slices, which bounds its temporary arrays."""
TOKENS_IN_CACHE = 1 << 17
"""A team of one pays nothing for a collective operation, so its slices fit the processor's cache."""

_MESSAGE_MASK = np.uint64((1 << MESSAGE_BITS) - 1)
_MESSAGES_AT_ONCE = 1 << 16


def word_of(packed: Array) -> Array:
    """The word of a token, or of a keyword's hash."""
    return packed >> np.uint64(MESSAGE_BITS)


def message_of(tokens: Array) -> Array:
    return np.asarray((tokens & _MESSAGE_MASK).view(np.int64))


@dataclass(frozen=True)
class Totals:
    """The whole team's. `length` is the mean words in a message, and `slices` what the largest seat needs."""

    users: int
    messages: int
    length: float
    slices: int


@dataclass(frozen=True)
class Index:
    """Columns from `row` to `in_room` have an entry for each message, and the next three for each user.

    `room_size` is the team's messages in the message's room, and `in_room` its user's. `activity` is a user's
    messages, and `volume` their words in messages of mean length. `draw`, in [0, 1), depends only on their name.
    `uses` is the team's messages with each of this seat's sorted `words`.
    """

    table: Table
    bins: Bins
    totals: Totals
    row: Array
    user: Array
    bin: Array
    length: Array
    room: Array
    room_size: Array
    in_room: Array
    activity: Array
    volume: Array
    draw: Array
    tokens: Array
    words: Array
    uses: Array

    @classmethod
    def of(cls, table: Table, question: Question, team: Team) -> "Index":
        if len(table) >> MESSAGE_BITS:
            raise ValueError(f"One node can analyze {1 << MESSAGE_BITS} messages at once. Ask for a shorter range.")
        bins = Bins.agree(table.ts, question, team)
        row, bin_, in_room = _ordered(table, bins)
        room = table.room[row]
        room_size = _room_sizes(room, team)
        tokens = _tokens(table, row)
        totals = _totals(table, bins, len(tokens), team)
        words, uses = _uses(tokens, totals.slices, team)
        lengths = np.diff(table.word_starts).astype(np.int32)
        return cls(
            table=table,
            bins=bins,
            totals=totals,
            row=row,
            user=table.user[row],
            bin=bin_,
            length=lengths[row],
            room=room,
            room_size=room_size,
            in_room=np.repeat(in_room, in_room),
            activity=np.bincount(table.user, minlength=len(table.names)).astype(np.int32),
            volume=np.bincount(table.user, lengths, len(table.names)) / max(totals.length, 1),
            draw=(stable_hashes(table.names) >> np.uint64(40)) / (1 << 24),
            tokens=tokens,
            words=words,
            uses=uses,
        )

    def uses_of(self, words: Array) -> Array:
        """For words that this seat has."""
        return np.asarray(self.uses[np.searchsorted(self.words, words)])

    def find(self, words: Array) -> tuple[Array, Array]:
        """Where each word's tokens are, end to end, and how many there are for each."""
        lowest = words << np.uint64(MESSAGE_BITS)
        starts = np.searchsorted(self.tokens, lowest)
        lengths = np.searchsorted(self.tokens, lowest | _MESSAGE_MASK, "right") - starts
        return ranges(starts, lengths), lengths

    def tokens_in(self, messages: Array) -> Array:
        """Sorted, and numbered by their message's place in `messages`."""
        lengths = self.length[messages]
        hashes = self.table.words[ranges(self.table.word_starts[self.row[messages]], lengths)]
        return distinct(hashes & ~_MESSAGE_MASK | np.repeat(np.arange(len(messages), dtype=np.uint64), lengths))


def sliced(tokens: Array, slices: int) -> list[Array]:
    """Cut at the same words on every seat."""
    cuts = np.array([((at << WORD_BITS) // slices) << MESSAGE_BITS for at in range(1, slices)], np.uint64)
    return np.split(tokens, np.searchsorted(tokens, cuts))


def _ordered(table: Table, bins: Bins) -> tuple[Array, Array, Array]:
    """Rows by user, room and bin; their bins; and the length of each user's run in each room."""
    bin_ = bins.of(table.ts)
    room_bits = 64 - MESSAGE_BITS - BIN_BITS
    key = table.user.astype(np.uint64) << np.uint64(room_bits) | table.room >> np.uint64(64 - room_bits)
    row = np.argsort(key << np.uint64(BIN_BITS) | bin_)
    return row.astype(np.int32), bin_[row], runs(key[row])[1].astype(np.int32)


def _room_sizes(room: Array, team: Team) -> Array:
    starts, lengths = runs(room)
    return np.repeat(team.keyed_sum(room[starts], lengths.astype(np.int32)).astype(np.int32), lengths)


def _tokens(table: Table, row: Array) -> Array:
    number = np.empty(len(row), np.uint32)
    number[row] = np.arange(len(row), dtype=np.uint32)
    tokens = table.words & ~_MESSAGE_MASK
    for first in range(0, len(row), _MESSAGES_AT_ONCE):
        starts = table.word_starts[first : first + _MESSAGES_AT_ONCE + 1]
        tokens[starts[0] : starts[-1]] |= np.repeat(number[first : first + _MESSAGES_AT_ONCE], np.diff(starts))
    tokens.sort()
    return np.asarray(tokens[firsts(tokens)])


def _totals(table: Table, bins: Bins, tokens: int, team: Team) -> Totals:
    def merge(parts: list[tuple[int, int, int]]) -> tuple[int, int, int]:
        users, words, most = zip(*parts, strict=True)
        return sum(users), sum(words), max(most)

    users, words, most = team.combine((len(table.names), len(table.words), tokens), merge)
    messages, at_once = int(bins.messages.sum()), TOKENS_IN_CACHE if team.size == 1 else TOKENS_AT_ONCE
    return Totals(users, messages, words / max(messages, 1), most // at_once + 1)


def _uses(tokens: Array, slices: int, team: Team) -> tuple[Array, Array]:
    words, counts = [], []
    for part in sliced(tokens, slices):
        word = word_of(part)
        starts, lengths = runs(word)
        words.append(word[starts])
        counts.append(lengths.astype(np.int32))
    said = np.concatenate(words)
    return said, team.keyed(said, np.concatenate(counts), lambda _, totals: totals.astype(np.int32))
