"""Puts the lines of a raid together before it is judged.

By itself a line looks like a crowd's: most of its senders post it once, and the raid's other lines count as their chat
and as the room's. So lines that people arrive to post at one time make a further candidate. See journal/cover.md.
"""

from typing import NamedTuple

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import connected_components

from shoal.arrays import Array
from shoal.arrays.runs import counts_of, distinct, firsts, is_in, merge_rows, runs
from shoal.arrays.runs import matches as pairs_of
from shoal.collectives.keyed_sum import AllReduce
from shoal.collectives.team import add
from shoal.detector.confirm.choose import SAME_HABITS
from shoal.detector.confirm.marks import Wording, with_marks_only
from shoal.detector.confirm.match import FIXED_POINT, MatchedMessages, Matcher
from shoal.detector.confirm.profile import MOST
from shoal.detector.confirm.signature import Signatures
from shoal.detector.confirm.tally import Tally
from shoal.detector.index.tokens import Index

MIXING, FEWEST_SHARED = 0.1, 2
"""Two lines are one crew's if this share of each one's senders post other lines too, and so many post both.
Their being in one room counts as one of those."""
FAIR_SIZE = 0.5
"""Of two lines that nobody mixes, the smaller has this share of the other's senders if they are one raid's."""
LEAST_GAIN = 1.1
"""A raid has so many times the acts of its largest line."""

_Sums = tuple[Array, tuple[Array, Array, Array]]
"""The `_Counts`, and rows with the people who post each pair of lines."""


class Raid(NamedTuple):
    lines: Array
    """Their candidates' numbers."""
    size: int
    """About how many people post them."""
    is_one_crew: bool
    """Whether its accounts mix the lines. Otherwise only their room and time unite them."""

    def is_more_than_a_line(self, tally: Tally) -> bool:
        """Otherwise its lines are only versions of one, which is judged as it is."""
        in_one_line = tally.overlaps.acts[is_in(tally.overlaps.other, self.lines)].max(initial=0)
        return bool(tally.sums.acts >= LEAST_GAIN * in_one_line)


class _Counts(NamedTuple):
    """Each has an item for each line."""

    senders: Array
    """All of them. The other counts are only of those who arrived to post it."""
    bare_acts: Array
    arrivals: Array
    mixers: Array
    """Those who post another line too."""
    acts: Array
    posts: Array
    """Their posts of any line."""
    people: Array
    """In fixed point. Each person is shared evenly among their lines."""


class LinePosts(NamedTuple):
    """This seat's posts of the candidates that are scripts, by those who arrived to post them, in order of `line`.

    Somebody has *arrived* to post if they come with its other senders, and such lines are at least half of what they
    say in that room.
    """

    line: Array
    message: Array
    nats: Array
    senders: Array
    """How many post each line, whether or not they arrived."""

    @classmethod
    def of(cls, index: Index, signatures: Signatures, matcher: Matcher) -> "LinePosts":
        numbers, lines = _lines_among(signatures)
        near = with_marks_only(index, matcher.match(lines.for_anybody(index.bins.shares)), lines)
        starts, times = runs(near.candidate << 32 | index.user[near.message])
        visit = index.visits.searchsorted(near.message, "right") - 1
        posted = np.bincount(index.visits.searchsorted(distinct(near.message), "right") - 1)
        (first, last), bin_ = lines.span[near.candidate].T, index.bin[near.message]
        is_in_time = np.maximum(first - bin_, bin_ - last) <= 1 + (last - first) // 4
        arrived = is_in_time & (2 * posted[visit] >= index.in_room[near.message])
        columns = near.candidate, near.message, (near.nats[starts] // times).repeat(times)
        senders = np.bincount(near.candidate[starts], minlength=len(numbers))
        return cls._make([*(column[arrived] for column in columns), senders])


def _lines_among(signatures: Signatures) -> tuple[Array, Signatures]:
    lines = signatures.take(numbers := np.flatnonzero(signatures.line_words))
    return numbers, lines._replace(fewest_words=np.maximum(lines.fewest_words, lines.line_words))


class Lines:
    """Its `sums` must travel before `raids` reads them."""

    def __init__(self, index: Index, signatures: Signatures, posts: LinePosts) -> None:
        self._index, (self._numbers, self._signatures) = index, _lines_among(signatures)
        self._line, self._message, self._nats, senders = posts
        self._words = Wording.of(index, self._signatures, self._line, self._message)
        self.sums = AllReduce(self._counted(senders), _merged)

    def _counted(self, senders: Array) -> _Sums:
        index, count = self._index, len(self._numbers)
        pairs, times = counts_of(self._line << 32 | index.user[self._message])
        line, user = np.divmod(pairs, 1 << 32)
        in_all = np.bincount(index.user[distinct(self._message)], minlength=len(index.activity))[user]
        mixes, people = times < in_all, FIXED_POINT // np.bincount(user)[user]
        by_person = (np.bincount(line, each, count) for each in (None, mixes, times, in_all, people))
        by_post = senders, np.bincount(self._line, self._words.is_bare, count)
        cells = np.ones(np.count_nonzero(mixes), np.int32), (line[mixes], user[mixes])
        posts = scipy.sparse.csr_array(cells, shape=(count, len(index.activity)))
        both = scipy.sparse.triu(posts @ posts.T, 1).tocoo()
        rows = both.row.astype(np.int64) * count + both.col, both.data, np.zeros(both.nnz, bool)
        return np.array([*by_post, *by_person], np.int64), rows

    def raids(self) -> list[Raid]:
        """The lines that one crew mixes, and those of one room and time. Every seat finds the same.

        A line that nobody mixes, beside lines that are mixed or far larger, is more likely what onlookers say.
        """
        totals, (pairs, shared, _) = self.sums.whole
        counts, lines = _Counts(*totals), self._signatures
        is_brought = (counts.arrivals > 0) & (2 * counts.arrivals >= counts.senders)
        is_mixed = is_brought & (counts.mixers >= MIXING * counts.arrivals)
        by_crew = np.array(np.divmod(pairs, max(len(is_mixed), 1)))
        in_one_room = np.equal(*lines.room[by_crew])
        by_crew = by_crew[:, is_mixed[by_crew].all(0) & (shared + in_one_room >= FEWEST_SHARED)]
        brief = np.flatnonzero(is_brought & (2 * np.diff(lines.span)[:, 0] < len(self._index.bins)))
        brief = brief[np.argsort(lines.room[brief], kind="stable")]
        by_room = brief[np.array(pairs_of(lines.room[brief], lines.room[brief]))]
        sizes = counts.arrivals[by_room]
        are_even = ~is_mixed[by_room].any(0) & (sizes.min(0) >= FAIR_SIZE * sizes.max(0))
        by_room = by_room[:, is_mixed[by_room].all(0) | are_even]
        crews = self._united(by_crew, counts)
        crowds = self._united(np.hstack([by_crew, by_room]), counts)
        return [
            Raid(self._numbers[list(each)], int(counts.people[list(each)].sum()) // FIXED_POINT, each in crews)
            for each in dict.fromkeys(crews + crowds)
        ]

    def _united(self, pairs: Array, counts: _Counts) -> list[tuple[int, ...]]:
        """The sets of lines that the pairs link, as far as each pair was posted at one time and as eagerly."""
        first, last = self._signatures.span[pairs].transpose(2, 0, 1)
        apart, together = np.ptp(first, axis=0) + np.ptp(last, axis=0), last.min(0) - first.max(0) + 1
        effort = counts.posts[pairs] * counts.arrivals[pairs[::-1]]
        are_alike = (together > 0) & (apart <= together + 1) & (effort.max(0) <= SAME_HABITS * effort.min(0))
        pairs, count = pairs[:, are_alike], len(self._numbers)
        links = scipy.sparse.coo_array((np.ones(pairs.shape[1], bool), pairs), shape=(count, count))
        label = connected_components(links, directed=False)[1]
        order = np.argsort(label, kind="stable")
        return [tuple(each.tolist()) for each in np.split(order, runs(label[order])[0][1:]) if len(each) > 1]

    def acts_of(self, raids: list[Raid], cleared: MatchedMessages, originals: Array) -> MatchedMessages:
        """A raider is a member of one of its lines, or sends copies of them: two, or one and nothing else."""
        index, lines = self._index, np.concatenate([self._line[:0], *(raid.lines for raid in raids)])
        post, of = pairs_of(self._numbers[self._line], lines)
        raid = np.repeat(np.arange(len(raids)), [len(raid.lines) for raid in raids])[of]
        order = np.argsort(keys := raid << 32 | self._message[post])
        starts, post = np.flatnonzero(firsts(keys[order])), post[order]
        columns = self._are_copies() & ~is_in(self._message, originals), self._are_acts(cleared), self._nats
        is_copy, is_act, nats = (np.maximum.reduceat(column[post], starts) for column in columns)
        raid, message = np.divmod(keys[order][starts], 1 << 32)
        people, times = runs(raid << 32 | index.user[message])
        needed = np.minimum(index.activity[index.user[message[people]]], 2)
        is_raider = np.logical_or.reduceat(is_act, people) | (np.add.reduceat(is_copy, people, dtype=int) >= needed)
        evidence = np.bincount(raid, nats, len(raids)).astype(np.int64)
        others, nobody = np.bincount(raid[people[~is_raider]], minlength=len(raids)), np.zeros_like(evidence)
        every = MatchedMessages(raid, message, np.zeros(len(raid), bool), nats, evidence, others, nobody, nobody)
        return every.without(~is_raider.repeat(times))

    def _are_copies(self) -> Array:
        """Whether each post is its line with next to nothing added."""
        words = self._words
        is_whole = (words.held >= MOST * (words.held + words.added)) & (words.held + words.names > 1)
        return np.asarray(is_whole | self._index.copied[self._message])

    def _are_acts(self, cleared: MatchedMessages) -> Array:
        """Whether each post is a member's. Where a line is posted bare, a sentence that has it is only a remark."""
        counts, words = _Counts(*self.sums.whole[0]), self._words
        is_sentence = ~words.is_bare | (words.held + words.links == 1) & (words.added > 0)
        is_remark = is_sentence & (counts.bare_acts >= MOST * counts.acts)[self._line]
        posts, acts = self._numbers[self._line] << 32 | self._message, cleared.candidate << 32 | cleared.message
        return np.asarray(is_in(posts, acts) & ~is_remark)


def _merged(parts: list[_Sums]) -> _Sums:
    counts, pairs = zip(*parts, strict=True)
    return add(list(counts)), merge_rows(pairs)
