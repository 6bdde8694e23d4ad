"""A seat's messages, arranged for the detector: in order of user, and looked up by keyword.

A token is one keyword in one message, however often the message repeats it. It is packed into 64 bits, the word
(the top of the keyword's hash) above the message's number, so one sort orders tokens by word, user, room and bin.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import blocks, distinct, firsts, merge_rows, ranges, runs
from shoal.collectives.keyed_sum import Ask, narrowed
from shoal.collectives.team import Team, add
from shoal.detector.index.bins import BIN_BITS, Bins, Ticks
from shoal.native import spans
from shoal.records.keywords import ADDRESS
from shoal.records.question import Question
from shoal.records.record import stable_hashes
from shoal.records.table import Table

MESSAGE_BITS = 28
WORD_BITS = 64 - MESSAGE_BITS
TOKENS_AT_ONCE = 1 << 22
"""A seat with more works through its words in slices, which bounds its temporary arrays."""
SHORTEST_COPY, FEWEST_COPIERS = 5, 5
PASSING = 2
QUIET_WORDS = 1 << 21
"""The quietest users, up to this many words in the whole team, are searched for fixed lines. A word costs 20 bytes."""

_MESSAGE_MASK = np.uint64((1 << MESSAGE_BITS) - 1)
_TEXT_MASK = np.uint64(0xFFFFFFFF << 32)
"""Nearly every text is unique, so each bit of its hash travels. A few in a million then pass for a copied one."""


def word_of(packed: Array) -> Array:
    """The word of a token, or of a keyword's hash."""
    return packed >> np.uint64(MESSAGE_BITS)


def key_of(packed: Array) -> Array:
    """The same, left in the top bits, where a keyed sum needs it."""
    return packed & ~_MESSAGE_MASK


def is_address(word: Array) -> Array:
    """Whether each word has the form of a link or a host's name."""
    return np.asarray(word & np.uint64(ADDRESS >> MESSAGE_BITS) > 0)


def message_of(tokens: Array) -> Array:
    return np.asarray((tokens & _MESSAGE_MASK).view(np.int64))


@dataclass(frozen=True)
class Totals:
    """The whole team's. `length` is the mean words in a message, and `slices` what the largest seat needs.

    A user is `quiet` with at most that many messages. `passing` is the share of all words that come from users with
    at most PASSING messages.
    """

    users: int
    messages: int
    length: float
    slices: int
    quiet: int
    passing: float


@dataclass(frozen=True)
class LeftOut:
    """Loud senders' messages beyond their caps. They weigh nothing, but are in the counts that a result shows."""

    table: Table
    tokens: Array

    @classmethod
    def of(cls, table: Table) -> "LeftOut":
        return cls(table, _tokens(table, np.arange(len(table)), np.diff(table.word_starts))[0])

    def said(self, words: Array, members: list[str]) -> Array:
        """2 x (words + 1): the members' messages and everyone's, with each word and then in all."""
        is_member = np.fromiter(map(set(members).__contains__, self.table.names), bool)
        lowest = words << np.uint64(MESSAGE_BITS)
        starts = np.searchsorted(self.tokens, lowest)
        lengths = np.searchsorted(self.tokens, lowest | _MESSAGE_MASK, "right") - starts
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
    Unless it `seeks_moments`, it is not searched for groups that share only their timing.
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
    seeks_moments: bool = True

    @classmethod
    def of(cls, table: Table, question: Question, team: Team) -> "Index":
        if len(table) >> MESSAGE_BITS:
            raise ValueError(f"One node can analyze {1 << MESSAGE_BITS} messages at once. Ask for a shorter range.")
        keep = table.within_caps
        left_out = LeftOut.of(table.take(np.flatnonzero(~keep)))
        lengths = np.diff(table.word_starts).astype(np.int32) * keep
        activity = np.bincount(table.user.compress(keep), minlength=len(table.names)).astype(np.int32)
        user_words = np.bincount(table.user, lengths, len(table.names))
        bins, totals = _agree(table.ts.compress(keep), activity, user_words, question, team)
        row, bin_, in_room = _ordered(table, keep, bins)
        user, room, length = table.user.take(row), table.room.take(row), lengths.take(row)
        tokens, starts = _tokens(table, row, lengths)
        said = Ask(key_of(tokens.take(starts[:-1])), narrowed(np.diff(starts)), _as_count)
        asks = _room_sizes(room, in_room), said, _copies(table.text.take(row), user, length)
        rooms, uses, copied = team.ask(*asks, in_all=totals.messages)
        return cls(
            table=table,
            left_out=left_out,
            bins=bins,
            totals=totals,
            row=row,
            user=user,
            bin=bin_,
            length=length,
            room=room,
            room_size=np.repeat(rooms[:, 0], in_room),
            room_speakers=np.repeat(rooms[:, 1], in_room),
            in_room=np.repeat(in_room, in_room),
            copied=copied,
            activity=activity,
            volume=user_words / max(totals.length, 1),
            draw=(stable_hashes(table.names) >> np.uint64(40)) / (1 << 24),
            tokens=tokens,
            words=word_of(said.keys),
            starts=starts,
            uses=uses,
        )

    def uses_of(self, words: Array) -> Array:
        """For words that this seat has."""
        return np.asarray(self.uses[np.searchsorted(self.words, words)])

    def ticks(self, per_bin: int, messages: Array | slice = slice(None)) -> Array:
        """The messages' times, with each bin cut into equal parts."""
        part = (self._within_bin[messages] * per_bin).astype(np.int32)
        return np.asarray(self.bin[messages].astype(np.int32) * per_bin + part)

    @cached_property
    def _within_bin(self) -> Array:
        bins = (self.table.ts.take(self.row) - self.bins.start) / self.bins.length_s
        return np.asarray(bins - np.floor(bins))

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
        starts, lengths = self.table.word_starts[self.row[messages]], self.length[messages].astype(np.int64)
        return distinct(_numbered(self.table, starts, lengths, np.arange(len(messages))))


def sliced(tokens: Array, slices: int) -> list[Array]:
    """Cut at the same words on every seat."""
    cuts = np.array([((at << WORD_BITS) // slices) << MESSAGE_BITS for at in range(1, slices)], np.uint64)
    return np.split(tokens, np.searchsorted(tokens, cuts))


def _words_by_activity(activity: Array, words: Array) -> Array:
    """The words of users with 1 message, with 2, with up to 4, and so on."""
    return np.bincount(np.frexp(activity - 1)[1], words, MESSAGE_BITS + 1).astype(np.int64)


def _agree(ts: Array, activity: Array, user_words: Array, question: Question, team: Team) -> tuple[Bins, Totals]:
    def merge(parts: list[tuple[Ticks, int, Array, int]]) -> tuple[Ticks, int, Array, int]:
        ticks, users, words, most = zip(*parts, strict=True)
        return merge_rows(ticks), sum(users), add(list(words)), max(most)

    own = Bins.ticks(ts, question), len(activity), _words_by_activity(activity, user_words), int(user_words.sum())
    ticks, users, words, most = team.agree(own, merge)
    bins = Bins(*Bins.widened(ticks, question))
    messages, quiet = int(bins.messages.sum()), 1 << int((np.cumsum(words)[1:] <= QUIET_WORDS).sum())
    length = int(words.sum()) / max(messages, 1) or 1.0  # it is a divisor, also in chat that has no words
    passing = int(words[: PASSING.bit_length()].sum()) / max(int(words.sum()), 1)
    return bins, Totals(users, messages, length, most // TOKENS_AT_ONCE + 1, quiet, passing)


def _ordered(table: Table, keep: Array, bins: Bins) -> tuple[Array, Array, Array]:
    """The rows to keep, by user, room and bin; their bins; and the length of each user's run in each room."""
    rows, room_bits = np.flatnonzero(keep), 64 - MESSAGE_BITS - BIN_BITS
    bin_ = bins.of(table.ts.take(rows))
    key = table.user.take(rows).astype(np.uint64) << np.uint64(room_bits)
    key |= table.room.take(rows) >> np.uint64(64 - room_bits)
    order = np.argsort(key << np.uint64(BIN_BITS) | bin_)
    return rows.take(order).astype(np.int32), bin_.take(order), runs(key.take(order))[1].astype(np.int32)


def _tokens(table: Table, row: Array, lengths: Array) -> tuple[Array, Array]:
    """The sorted tokens; and where each word's start, and the last one's end. Other rows' `lengths` must be 0."""
    number = np.zeros(len(table), np.uint64)
    number[row] = np.arange(len(row), dtype=np.uint64)
    tokens = _numbered(table, table.word_starts[:-1], lengths.astype(np.int64), number)
    tokens.sort()
    count, starts_of_words = 0, []
    for at in blocks(tokens, MESSAGE_BITS):
        once = np.compress(firsts(tokens[at]), tokens[at])
        tokens[count : count + len(once)] = once
        once >>= np.uint64(MESSAGE_BITS)
        starts_of_words.append(count + np.flatnonzero(firsts(once)))
        count += len(once)
    return tokens[:count], np.concatenate([*starts_of_words, [count]])


def _numbered(table: Table, starts: Array, lengths: Array, numbers: Array) -> Array:
    """The tokens of these spans of the table's words, with each span's number for their message."""
    tokens = np.empty(lengths.sum(), np.uint64)
    spans.copy(table.words, starts, lengths, int(~_MESSAGE_MASK), numbers, tokens)
    return tokens


def _as_count(_: Array, totals: Array) -> Array:
    return totals.astype(np.int32)


def _room_sizes(room: Array, in_room: Array) -> Ask:
    """For each user's run in a room: the room's messages and its speakers."""
    return Ask.of(room[np.cumsum(in_room) - 1], np.column_stack([in_room, np.ones_like(in_room)]), _as_count)


def _copies(text: Array, user: Array, length: Array) -> Ask:
    long = np.flatnonzero(length >= SHORTEST_COPY)
    texts = np.sort(text.take(long) & _TEXT_MASK | long.view(np.uint64))
    keys, message = key_of(texts), message_of(texts)
    starts, lengths = runs(keys)
    users = np.add.reduceat(firsts(keys) | firsts(user.take(message)), starts, dtype=np.int32)

    def by_message(is_copy: Array) -> Array:
        copied = np.zeros(len(user), bool)
        copied[message[ranges(starts[is_copy], lengths[is_copy])]] = True
        return copied

    return Ask(keys.take(starts), users, lambda _, users: users >= FEWEST_COPIERS).then(by_message)
