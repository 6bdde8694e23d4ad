"""Makes this seat's part of all candidates' tallies at once."""

import math

import numpy as np
import scipy.sparse

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import counts_of, distinct, firsts, ranges, runs
from shoal.arrays.runs import matches as pairs_of
from shoal.detector.confirm.manner import Manner, forms_of
from shoal.detector.confirm.match import FIXED_POINT, MatchedMessages, id_of
from shoal.detector.confirm.signature import TICKS_PER_BIN, Signatures
from shoal.detector.confirm.tally import (
    FEW_LINES,
    MOST_ACTS,
    TRAIT_WORDS,
    Rows,
    Sums,
    Surroundings,
    Tallies,
    keys_of,
    no_rows,
    rows_of,
)
from shoal.detector.index.bins import BIN_BITS
from shoal.detector.index.tokens import MESSAGE_BITS, PASSING, WORD_BITS, Index, message_of, word_of
from shoal.detector.screen.entries import Entries

MOMENT_COUNTS = 5

_DRAW_BITS = 24
_LONGEST_ACT = 200
_FEWEST_SCRIPTED = 4
"""A message is scripted if the screen kept this many of its words, and they are half of it."""


class Counter:
    def __init__(self, index: Index, entries: Entries) -> None:
        self._index, self._entries, self._sender = index, entries, index.user.take(entries.message)

    def count(
        self, matches: MatchedMessages, signatures: Signatures, *, judging: bool, read_shares: Array | None = None
    ) -> Tallies:
        """Leads and lone acts serve learning. Manner, history, stops, overlaps and sites serve judging.

        Manner and sites are read from one act of each member, or from all the acts of `read_shares` of the members.
        """
        index, shares = self._index, signatures.sampled_shares
        sampled = index.draw[index.user[matches.message]] < shares[matches.candidate]
        candidate, message = matches.candidate[sampled], matches.message[sampled]
        starts, lone = runs(candidate << 32 | index.user[message])[0], matches.lone[sampled]
        tokens = index.tokens_in(message)
        uses = self._uses(word_of(tokens))
        if read_shares is None:
            chosen = self._one_each(message, starts) if judging else starts[:0]
        else:
            chosen = np.flatnonzero(index.draw[index.user[message]] < read_shares[candidate])
        read = forms_of(index, message[chosen])
        manner, site = read[:, :-1], read[:, -1]
        length = np.minimum(index.length[message], _LONGEST_ACT)
        history = self._history(message, starts) if judging else np.zeros((len(Surroundings._fields), len(starts)))
        act = message_of(tokens)
        sample = [
            (candidate[starts], None),
            (candidate, None),
            (candidate, lone),
            (candidate, length),
            (candidate, length * length),
            (candidate, np.bincount(act, minlength=len(message))),
            (candidate[act[uses == 1]], None),
            *((candidate[chosen], column) for column in (None, *manner.T)),
            *((candidate[starts], column) for column in history),
        ]
        return Tallies(
            self._numbers(matches, [np.bincount(of, weights, len(shares)) for of, weights in sample]),
            self._words(candidate, message, tokens[uses > 1], uses[uses > 1]),
            no_rows(1) if judging else _word_counts(candidate, tokens[(uses > 1) & lone[act]]),
            no_rows(2) if judging else self._leads(candidate[starts], index.user[message[starts]]),
            self._rooms(candidate, message),
            self._stops(candidate, message) if judging else no_rows(1),
            no_rows(MOMENT_COUNTS),
            self._overlaps(matches) if judging else no_rows(3),
            rows_of(candidate[chosen][site > 0], site[site > 0], [np.ones(np.count_nonzero(site))]),
            self._texts(candidate, message, np.flatnonzero(index.copied[message] | judging)),
            self._traits(candidate, message, starts, tokens, signatures),
        )

    def _numbers(self, matches: MatchedMessages, of_sample: list[Array]) -> Rows:
        """The `Sums`, the `Manner`, the `Surroundings`, and members by acts, members by bin and acts by bin."""
        index, candidates, (candidate, message) = self._index, len(matches.evidence), matches[:2]
        user, bin_ = index.user[message], index.bin[message]
        pair = candidate << 32 | user
        starts, acts = runs(pair)
        of_member, activity = candidate[starts], index.activity[user[starts]]
        visits = np.flatnonzero(firsts(pair) | firsts(index.room[message]))
        talks_there = index.in_room[message[visits]] > np.diff(visits, append=len(pair))
        occasions = distinct(pair << BIN_BITS | bin_)

        def total(of: Array, weights: Array | None = None) -> Array:
            return np.bincount(of, weights, candidates)

        def table(of: Array, column: Array, width: int) -> Array:
            return np.bincount(of * width + column, minlength=candidates * width).reshape(candidates, width)

        sums = [
            total(of_member),
            total(candidate),
            total(of_member, activity),
            matches.others,
            matches.fringe,
            matches.singles,
            matches.evidence,
            total(of_member, acts * FIXED_POINT // activity),
            total(of_member, acts == activity),
            total(of_member, activity - acts <= FEW_LINES),
            total(distinct(pair[visits[talks_there]]) >> 32),
            total(candidate[visits]),
            total(of_member, index.draw[user[starts]] * (1 << _DRAW_BITS)),
            total(candidate, matches.lone),
            total(candidate[matches.lone], index.activity[user[matches.lone]] <= PASSING),
            *of_sample,
        ]
        assert len(sums) == len(Sums._fields) + len(Manner._fields) + len(Surroundings._fields)
        tables = [
            table(of_member, np.minimum(acts, MOST_ACTS - 1), MOST_ACTS),
            table(occasions >> 32 + BIN_BITS, occasions & (1 << BIN_BITS) - 1, len(index.bins)),
            table(candidate, bin_, len(index.bins)),
        ]
        present = np.flatnonzero(sums[0] + matches.others + (matches.evidence != 0))
        numbers = np.column_stack([column[present] for column in sums + tables]).astype(np.int64)
        return keys_of(present, np.uint64(0)), numbers, np.zeros(len(present), np.uint8)

    def _one_each(self, message: Array, starts: Array) -> Array:
        """The place of one act of each member, chosen by its content and not by its place on this seat."""
        table, row = self._index.table, self._index.row[message]
        member = np.repeat(np.arange(len(starts)), np.diff(starts, append=len(row)))
        return np.asarray(np.lexsort((table.ts[row], table.id[row] ^ table.text[row], member))[starts])

    def _history(self, message: Array, starts: Array) -> Array:
        """A row for each field of `Surroundings`, and a column for each member."""
        index, user = self._index, self._index.user[message[starts]]
        activity = index.activity[user]
        said, own = ranges(np.searchsorted(index.user, user), activity), np.cumsum(activity) - activity
        kept = np.zeros(len(index.user), np.int16)
        np.add.at(kept, self._entries.message, np.int16(1))

        def summary(messages: Array, each: Array) -> tuple[Array, Array, Array]:
            """Each member's first time, last time and scripted messages."""
            ts, screened = index.table.ts[index.row[messages]], kept[messages]
            scripted = index.copied[messages] | (screened >= np.maximum(_FEWEST_SCRIPTED, index.length[messages] / 2))
            return np.minimum.reduceat(ts, each), np.maximum.reduceat(ts, each), np.add.reduceat(scripted, each, 0, int)

        (first, last, scripted), (first_act, last_act, scripted_acts) = summary(said, own), summary(message, starts)
        others = activity - np.diff(starts, append=len(message))
        return np.stack([first < first_act, last > last_act, others, scripted - scripted_acts])

    def _texts(self, candidate: Array, message: Array, counted: Array) -> Rows:
        index, candidate, message = self._index, candidate[counted], message[counted]
        text, user = id_of(index.table.text[index.row[message]]), index.user[message]
        order = np.argsort(keys_of(candidate, text), kind="stable")
        new_member = np.empty(len(order), bool)
        new_member[order] = firsts(candidate[order]) | firsts(text[order]) | firsts(user[order])
        return rows_of(candidate, text, [np.ones(len(text), bool), new_member, index.copied[message]])

    def _overlaps(self, matches: MatchedMessages) -> Rows:
        candidates, index = len(matches.evidence), self._index
        pairs, times = counts_of(matches.candidate << 32 | index.user[matches.message])
        acted = scipy.sparse.csr_array((times, np.divmod(pairs, 1 << 32)), shape=(candidates, len(index.activity)))
        sent = scipy.sparse.csr_array((np.ones_like(matches.message), matches[:2]), shape=(candidates, len(index.user)))
        belongs = acted.sign()
        members, *acts = belongs @ belongs.T, sent @ sent.T, acted @ belongs.T
        if not members.nnz:
            return no_rows(3)
        one, other = members.nonzero()
        return rows_of(one, other, [each[one, other] for each in (members, *acts)])

    def _words(self, candidate: Array, message: Array, tokens: Array, uses: Array) -> Rows:
        word, act = word_of(tokens), message_of(tokens)
        new_member = firsts(word) | firsts(candidate[act]) | firsts(self._index.user[message[act]])
        return rows_of(candidate[act], word, [np.ones(len(act), bool), new_member], uses)

    def _leads(self, candidate: Array, member: Array) -> Rows:
        is_member = np.zeros(len(self._index.activity), bool)
        is_member[member] = True
        theirs = np.flatnonzero(is_member.take(self._sender))
        user, word = self._sender.take(theirs), self._entries.word.take(theirs)
        order, said = in_order(user.astype(np.uint64) << np.uint64(WORD_BITS) | word)
        starts, times = runs(said)
        lead, of = pairs_of(user[order[starts]], member)
        entry, counts = order[starts[lead]], [times[lead], np.ones(len(lead), bool)]
        return rows_of(candidate[of], word[entry], counts, self._uses(word)[entry])

    def _uses(self, words: Array) -> Array:
        """Quick where equal words lie together."""
        starts, lengths = runs(words)
        return self._index.uses_of(words.take(starts)).repeat(lengths)

    def _rooms(self, candidate: Array, message: Array) -> Rows:
        index = self._index
        room = id_of(index.room[message])
        new_visit = firsts(candidate) | firsts(index.user[message]) | firsts(room)
        counts = [np.ones(len(room), bool), new_visit, index.in_room[message] * new_visit - 1]
        return rows_of(
            candidate, room, counts, np.column_stack([index.room_size[message], index.room_speakers[message]])
        )

    def _stops(self, candidate: Array, message: Array) -> Rows:
        return rows_of(candidate, stops_of(self._index, message), [np.ones(len(message), bool)])

    def _traits(self, candidate: Array, message: Array, starts: Array, tokens: Array, signatures: Signatures) -> Array:
        """A row for each member: the candidate's key, the first act's time and the masks."""
        index = self._index
        lengths = np.minimum(signatures.lengths, TRAIT_WORDS)
        owner = np.repeat(np.arange(len(lengths)), lengths)
        known = np.sort(keys_of(owner, signatures.words[ranges(signatures.starts, lengths)])) ^ keys_of(
            owner, np.uint64(0)
        )
        bits = np.uint64(1) << ranges(np.zeros_like(lengths), lengths).astype(np.uint64)
        own_acts = candidate.searchsorted([owner, owner + 1]).astype(np.uint64)
        low, high = tokens.searchsorted(known << np.uint64(MESSAGE_BITS) | own_acts)
        masks = np.zeros((len(message), 1 + math.ceil(len(index.bins) * TICKS_PER_BIN / 64)), np.uint64)
        np.bitwise_or.at(masks[:, 0], message_of(tokens[ranges(low, high - low)]), bits.repeat(high - low))
        mask, bit = np.divmod(index.ticks(TICKS_PER_BIN, message), 64)
        masks[np.arange(len(message)), 1 + mask] = np.uint64(1) << bit.astype(np.uint64)
        millisecond = (1000 * (index.table.ts[index.row[message]] - index.bins.start)).astype(np.uint64)
        first = np.minimum.reduceat(millisecond, starts)
        return np.column_stack([keys_of(candidate[starts], np.uint64(0)), first, np.bitwise_or.reduceat(masks, starts)])


def stops_of(index: Index, messages: Array) -> Array:
    """Where and when each was sent: part of its room's hash above its bin."""
    return np.asarray(index.room[messages] >> np.uint64(32 + BIN_BITS) << np.uint64(BIN_BITS) | index.bin[messages])


def _word_counts(candidate: Array, tokens: Array) -> Rows:
    return rows_of(candidate[message_of(tokens)], word_of(tokens), [np.ones(len(tokens), bool)])
