"""Who on this seat matches each signature. All candidates are matched at once."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.ordering import in_order
from shoal.arrays.runs import firsts, is_in, runs
from shoal.detector.confirm.signature import TICKS_PER_BIN, Signatures
from shoal.detector.index.tokens import MESSAGE_BITS, Index, is_address
from shoal.native import matching

LONGEST_ODDS = 30.0
"""One message never counts for more than this many nats: its words are not independent."""
FIXED_POINT = 256
"""Fractions travel as whole numbers of these parts, so that sums come out the same in any order."""
TIME_SLACK = 1.0
"""In nats: how much worse than any time at all a group's own times may explain a member."""
TOKENS_AT_ONCE = 1 << 20
"""Candidates are matched in batches of about this many tokens, which bounds the temporary arrays."""

ID_BITS = 40
"""A key has a candidate's number above the id of a word, room or text."""
MOST_CANDIDATES = (1 << 64 - ID_BITS) - 1

_WEIGHT_BITS = 24
"""Any number of half precision is whole, shifted by this many bits."""
_PARTS_OF_A_NAT = 8
_SLACK = 1e-4
"""In nats: more than rounding loses."""


class MatchedMessages(NamedTuple):
    """The members' acts, in order of `candidate` and `message`. An act is `lone` if one word is all that marks it out,
    and it is neither what its sender mostly does nor a link that they post again and again. A member's first act has
    their `nats`, if they matched by words. The other columns have a row for each candidate.

    `evidence` is the members', in fixed point. `others` acted but are not members, the `fringe` of those nearly are,
    and `singles` would be if one act were enough.
    """

    candidate: Array
    message: Array
    lone: Array
    nats: Array
    evidence: Array
    others: Array
    fringe: Array
    singles: Array

    @classmethod
    def of(cls, acts: Sequence[Array], evidence: Sequence[int] | None = None) -> "MatchedMessages":
        """From each candidate's acts."""
        nobody = np.zeros(len(acts), np.int64)
        candidate = np.repeat(np.arange(len(acts)), [len(one) for one in acts])
        nats = nobody if evidence is None else np.array(evidence, np.int64)
        lone, unshared = np.zeros(len(candidate), bool), np.zeros_like(candidate)
        return cls(candidate, np.concatenate([nobody[:0], *acts]), lone, unshared, nats, nobody, nobody, nobody)

    @classmethod
    def joined(cls, parts: Sequence[tuple[Array, "MatchedMessages"]]) -> "MatchedMessages":
        """Each part comes with the numbers of its candidates in the whole."""
        candidate = np.concatenate([numbers[part.candidate] for numbers, part in parts])
        order, rows = np.argsort(candidate, kind="stable"), np.argsort(np.concatenate([one for one, _ in parts]))
        _, message, lone, nats, *columns = map(np.concatenate, zip(*(part for _, part in parts), strict=True))
        return cls(candidate[order], message[order], lone[order], nats[order], *(column[rows] for column in columns))

    def without(self, is_out: Array) -> "MatchedMessages":
        """Less these acts, and the evidence that they have."""
        lost = np.bincount(self.candidate[is_out], self.nats[is_out], len(self.evidence)).astype(np.int64)
        candidate, message, lone, nats = (column[~is_out] for column in self[:4])
        return MatchedMessages(candidate, message, lone, nats, self.evidence - lost, *self[5:])

    def members(self, index: Index) -> Array:
        """How many each candidate has."""
        is_first = firsts(self.candidate) | firsts(index.user[self.message])
        return np.bincount(self.candidate[is_first], minlength=len(self.evidence))

    def acts_of(self, candidate: int) -> Array:
        return self.message[self._rows_of(candidate)]

    def evidence_in(self, candidate: int, acts: Array) -> int:
        """The part of a candidate's evidence that the senders of these acts have."""
        rows = self._rows_of(candidate)
        return int(self.nats[rows][is_in(self.message[rows], acts)].sum())

    def _rows_of(self, candidate: int) -> slice:
        return slice(*np.searchsorted(self.candidate, [candidate, candidate + 1]))


def id_of(hashes: Array) -> Array:
    """The part of a room's or a text's hash that fits in a key beside a candidate's number."""
    return hashes >> np.uint64(64 - ID_BITS)


def fixed(values: Array) -> Array:
    return np.asarray(np.round(values * FIXED_POINT), np.int64)


class Matcher:
    """`talk` says of each of the index's tokens whether it is its room's own talk."""

    def __init__(self, index: Index, talk: Array) -> None:
        self._index = index
        copies = np.flatnonzero(index.copied)
        order, self._texts = in_order(id_of(index.table.text[index.row[copies]]))
        self._copies = np.sort(np.cumsum(firsts(self._texts)) << MESSAGE_BITS | copies[order])
        dilution = np.log(np.maximum(1, np.arange(index.length.max(initial=0) + 1) / (index.totals.length or 1)))
        to_beat = (_PARTS_OF_A_NAT * np.log(np.maximum(index.activity, 1))).astype(np.uint8).repeat(index.activity)
        user_starts = np.cumulative_sum(index.activity, dtype=np.int64, include_initial=True)
        self._seat = index.tokens, talk, index.user, index.bin, index.length, to_beat, user_starts, dilution

    def match(self, signatures: Signatures) -> MatchedMessages:
        if not len(signatures.key):
            return MatchedMessages.of([])
        spans, starts = np.column_stack(self._index.spans(signatures.words)), signatures.starts
        cuts = runs(np.cumsum(np.add.reduceat(spans[:, 1] * signatures.leading, starts)) // TOKENS_AT_ONCE)[0][1:]
        parts = []
        for batch, own in zip(np.split(np.arange(len(starts)), cuts), np.split(spans, starts[cuts]), strict=True):
            some = signatures.take(batch)
            parts.append((batch, _members(self._index, some, *self.odds(some, own))))
        return MatchedMessages.joined(parts)

    def odds(self, signatures: Signatures, spans: Array) -> tuple[Array, Array, Array]:
        """The candidates and messages whose words favour the signature, in order, and their log odds. Most users with
        no act are left out. `spans` has each word's first token, and how many it has.

        A long message is that much likelier to hold any word by chance. A copy of its text has the longest odds.
        """
        weights = (signatures.weights.astype(np.float64) * (1 << _WEIGHT_BITS)).astype(np.int64)
        words = np.column_stack([spans.cumsum(1), signatures.leading, weights, spans[:, 0]])
        first, end = (np.searchsorted(self._texts, signatures.text, side) for side in ("left", "right"))
        base = signatures.base.astype(np.float64).view(np.int64)
        candidates = np.column_stack([signatures.lengths, signatures.fewest_words, first, end, base])
        with np.errstate(divide="ignore"):
            lifts = np.log(signatures.rates / self._index.bins.shares) + _SLACK
        most = spans[signatures.leading, 1].sum() + (end - first).sum()
        keys, odds = np.empty(most, np.int64), np.empty(most)
        given = *self._seat, words, candidates, lifts, self._copies
        found = matching.odds(
            *given, lifts.shape[1], (1 << MESSAGE_BITS) - 1, 2.0**-_WEIGHT_BITS, LONGEST_ODDS, keys, odds
        )
        return keys[:found] >> 32, keys[:found] & 0xFFFFFFFF, odds[:found]


def _members(index: Index, signatures: Signatures, candidate: Array, message: Array, odds: Array) -> MatchedMessages:
    user, rates = index.user[message], signatures.rates.astype(np.float64)
    starts, lengths = runs(candidate << 32 | user)
    of, expected = candidate[starts], rates.sum(1)

    def by_user(values: Array) -> Array:
        return np.asarray(np.add.reduceat(values, starts))

    per_message = np.exp(odds) / index.activity[user]
    ratio = per_message * (rates / index.bins.shares)[candidate, index.bin[message]]
    evidence = by_user(np.log1p(ratio)) - expected[of]
    at_any_time = by_user(np.log1p(per_message * expected[candidate])) - expected[of]
    is_act = (ratio > 1).astype(np.int64)
    acts = by_user(is_act)
    acts *= ~signatures.timed[of] | (evidence > at_any_time - TIME_SLACK)
    leaning = by_user(is_act * signatures.leaning[candidate, index.ticks(TICKS_PER_BIN, message)])
    acts *= leaning >= np.take(signatures.leaning.any(1), of)

    fewest, other_talk = signatures.fewest_acts[of], index.activity[user[starts]] - acts
    single = (acts == 1) & (evidence > signatures.least_alone[of]) & (other_talk <= signatures.most_talk[of])
    member = (acts >= fewest) & np.where(acts == 1, single, evidence > signatures.least_evidence[of])
    others = ~member & (acts > 0)
    fringe = others & (2 * acts >= fewest) & (evidence > 0)
    kept = np.flatnonzero(is_act * np.repeat(member, lengths))
    best_word = np.maximum.reduceat(signatures.weights[:, 0], signatures.starts) + signatures.base
    several_words = (odds > best_word[candidate]) | (signatures.fewest_words[candidate] > 1) | index.copied[message]
    pushes = is_address(signatures.words[signatures.starts])[of] & (acts > index.bins.many_repeats)
    lone = ~several_words & np.repeat(((acts < 2) | (acts < other_talk)) & ~pushes, lengths)
    totals = (fixed(evidence) * member, others, fringe, others & single)
    nats = np.repeat(totals[0], lengths)[kept] * firsts(candidate[kept] << 32 | user[kept])
    by_candidate = (np.bincount(of, one, len(rates)).astype(int) for one in totals)
    return MatchedMessages(candidate[kept], message[kept], lone[kept], nats, *by_candidate)
