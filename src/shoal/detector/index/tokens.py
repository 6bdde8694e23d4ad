"""A seat's messages, arranged for the detector: in order of user, and looked up by keyword."""

from dataclasses import dataclass

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import merge_rows, ranges
from shoal.collectives.keyed_sum import AllReduce, Ask, narrowed
from shoal.collectives.team import Team, add
from shoal.detector.ahead import Ahead
from shoal.detector.index.bins import Bins, Ticks
from shoal.detector.index.copies import FEWEST_COPIERS, SHORTEST_COPY, LongTexts
from shoal.detector.index.packed import (
    MESSAGE_BITS,
    MESSAGE_MASK,
    WORD_BITS,
    is_address,
    key_of,
    message_of,
    tokens_of,
    word_of,
)
from shoal.native import postings
from shoal.records.question import Question
from shoal.records.table import Table

__all__ = [
    "FEWEST_COPIERS",
    "MESSAGE_BITS",
    "PASSING",
    "SHORTEST_COPY",
    "WORD_BITS",
    "Index",
    "is_address",
    "key_of",
    "message_of",
    "word_of",
]

PASSING = 2
QUIET_WORDS = 1 << 21
"""The quietest users, up to this many words in the whole team, are searched for fixed lines. A word costs 20 bytes."""

_USUAL_KEYS = 2e7
"""The first sums choose their way through the team as if they had this many, since no seat knows the totals yet."""


@dataclass(frozen=True)
class Totals:
    """The whole team's. `length` is the mean words in a message.

    A user is `quiet` with at most that many messages. `passing` is the share of all words that come from users with
    at most PASSING messages.
    """

    users: int
    messages: int
    length: float
    quiet: int
    passing: float


@dataclass(frozen=True)
class LeftOut:
    """Loud senders' messages beyond their caps. They weigh nothing, but are in the counts that a result shows."""

    table: Table
    tokens: Array

    @classmethod
    def of(cls, table: Table) -> "LeftOut":
        return cls(table, tokens_of(table, np.arange(len(table)), np.arange(len(table))))

    def said(self, words: Array, members: list[str]) -> Array:
        """2 x (words + 1): the members' messages and everyone's, with each word and then in all."""
        is_member = np.fromiter(map(set(members).__contains__, self.table.names), bool)
        lowest = words << np.uint64(MESSAGE_BITS)
        starts = np.searchsorted(self.tokens, lowest)
        lengths = np.searchsorted(self.tokens, lowest | MESSAGE_MASK, "right") - starts
        at = ranges(starts, lengths)
        theirs = is_member[self.table.user[message_of(self.tokens[at])]]
        by_members = np.bincount(np.repeat(np.arange(len(words)), lengths)[theirs], minlength=len(words))
        in_all = np.count_nonzero(is_member[self.table.user]) if is_member.any() else 0
        return np.array([[*by_members, in_all], [*lengths, len(self.table)]], np.int64)


@dataclass(frozen=True)
class Index:
    """Columns from `row` to `copied` have an entry for each message, and the next three for each user.

    `room_size` is the team's messages in the message's room, `room_speakers` the users who sent them, and `in_room`
    its user's messages there. A message is `copied` if its text is long, and enough users sent the same letters to
    make a group. `activity` is a user's messages, and `volume` their words in messages of mean length. `draw`, in
    [0, 1), depends only on their name.
    `uses` is the team's messages with each of this seat's sorted `words`, whose tokens lie between `starts`.
    `row` is a message's row in the `table`, which also has the rows that were `left_out`.
    A visit is one user's messages in one room, and `visits` has the first of each.
    If it was made with an `ahead`, it lasts only until that is next used.
    Unless it `seeks_moments`, it is not searched for groups that share only their timing.
    One whose table has no texts has the `forms` that were read from them (confirm/manner.py).
    """

    table: Table
    left_out: LeftOut
    bins: Bins
    totals: Totals
    row: Array
    user: Array
    bin: Array
    length: Array
    room: Array
    room_size: Array
    room_speakers: Array
    in_room: Array
    copied: Array
    activity: Array
    volume: Array
    draw: Array
    tokens: Array
    words: Array
    starts: Array
    uses: Array
    visits: Array
    seeks_moments: bool = True
    forms: Array | None = None

    @classmethod
    def of(cls, table: Table, question: Question, team: Team, ahead: Ahead | None = None) -> "Index":
        if len(table) >> MESSAGE_BITS:
            raise ValueError(f"One node can analyze {1 << MESSAGE_BITS} messages at once. Ask for a shorter range.")
        keep = table.within_caps
        table, ordered = (ahead or Ahead(lasts=False)).advance(table, question)
        messages, tokens = ordered.messages, ordered.tokens
        activity, user_words = np.diff(messages.starts).astype(np.int32), messages.words_by_user
        starts = np.frombuffer(postings.word_starts(tokens), np.int64)
        user, first = np.repeat(np.arange(len(activity), dtype=np.int32), activity), messages.visits
        in_room = np.diff(first, append=len(user)).astype(np.int32)
        visited = table.room.take(messages.row.take(first))
        rooms = Ask.of(visited, np.column_stack([in_room, np.ones_like(in_room)]), _as_count)
        said = Ask(key_of(tokens.take(starts[:-1])), narrowed(np.diff(starts)), _as_count)
        texts = LongTexts(table.text, messages.row, user, messages.length)
        sums = AllReduce((messages.ticks, len(activity), _words_by_activity(activity, user_words)), _merged)
        in_rooms, uses, copies, _ = team.ask(rooms, said, texts.deposit(), sums, in_all=_USUAL_KEYS)
        ticks, all_users, words = sums.whole
        bins, copied = Bins.holding(ticks, question), np.zeros(len(user), bool)
        copied[texts.messages(copies)] = True
        totals = _totals(all_users, words, bins)
        return cls(
            table=table,
            left_out=LeftOut.of(table.take(np.flatnonzero(~keep))),
            bins=bins,
            totals=totals,
            row=messages.row,
            user=user,
            bin=messages.bin_among(bins),
            length=messages.length,
            room=np.repeat(visited, in_room),
            room_size=np.repeat(in_rooms[:, 0], in_room),
            room_speakers=np.repeat(in_rooms[:, 1], in_room),
            in_room=np.repeat(in_room, in_room),
            copied=copied,
            activity=activity,
            volume=user_words / max(totals.length, 1),
            draw=(messages.users.hashes >> np.uint64(40)) / (1 << 24),
            tokens=tokens,
            words=word_of(said.keys),
            starts=starts,
            uses=uses,
            visits=first,
        )

    def uses_of(self, words: Array) -> Array:
        """For words that this seat has."""
        return np.asarray(self.uses[np.searchsorted(self.words, words)])

    def ticks(self, per_bin: int, messages: Array | slice = slice(None)) -> Array:
        """The messages' times, with each bin cut into equal parts."""
        bins = (self.table.ts.take(self.row[messages]) - self.bins.start) / self.bins.length_s
        part = ((bins - np.floor(bins)) * per_bin).astype(np.int32)
        return np.asarray(self.bin[messages].astype(np.int32) * per_bin + part)

    def find(self, words: Array) -> tuple[Array, Array]:
        """Where each word's tokens are, end to end, and how many there are for each."""
        starts, lengths = self.spans(words)
        return ranges(starts, lengths), lengths

    def spans(self, words: Array) -> tuple[Array, Array]:
        """Where each word's tokens start, and how many there are."""
        place = np.searchsorted(self.words, words)
        is_said = self.words.take(place, mode="clip") == words if len(self.words) else False
        starts = self.starts.take(place)
        return starts, self.starts.take(place + is_said) - starts

    def tokens_in(self, messages: Array) -> Array:
        """Sorted, and numbered by their message's place in `messages`."""
        return tokens_of(self.table, self.row[messages], np.arange(len(messages)))


def _words_by_activity(activity: Array, words: Array) -> Array:
    """The words of users with 1 message, with 2, with up to 4, and so on."""
    return np.bincount(np.frexp(activity - 1)[1], words, MESSAGE_BITS + 1).astype(np.int64)


_Sums = tuple[Ticks, int, Array]


def _merged(parts: list[_Sums]) -> _Sums:
    ticks, users, words = zip(*parts, strict=True)
    return merge_rows(ticks), sum(users), add(list(words))


def _totals(users: int, words: Array, bins: Bins) -> Totals:
    messages, quiet = int(bins.messages.sum()), 1 << int((np.cumsum(words)[1:] <= QUIET_WORDS).sum())
    length = int(words.sum()) / max(messages, 1) or 1.0  # it is a divisor, also in chat that has no words
    passing = int(words[: PASSING.bit_length()].sum()) / max(int(words.sum()), 1)
    return Totals(users, messages, length, quiet, passing)


def _as_count(_: Array, totals: Array) -> Array:
    return totals.astype(np.int32)
