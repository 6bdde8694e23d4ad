"""Who on this seat matches each signature. All candidates are matched at once."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import ranges, runs
from shoal.detector.confirm.signature import TICKS_PER_BIN, Signatures
from shoal.detector.index.tokens import MESSAGE_BITS, Index, message_of

LONGEST_ODDS = 30.0
"""One message never counts for more than this many nats: its words are not independent."""
FIXED_POINT = 256
"""Fractions travel as whole numbers of these parts, so that sums come out the same in any order."""
TIME_SLACK = 1.0
"""In nats: how much worse than any time at all a group's own times may explain a member."""
TOKENS_AT_ONCE = 1 << 20
"""Candidates are matched in batches of about this many tokens, which bounds the temporary arrays."""

ID_BITS = 48

_WEIGHT_BITS = 11


class Matches(NamedTuple):
    """The members' acts, in order of `candidate` and `message`. The other columns have a row for each candidate.

    `evidence` is the members', in fixed point. `others` acted but are not members, the `fringe` of those nearly are,
    and `singles` would be if one act were enough.
    """

    candidate: Array
    message: Array
    evidence: Array
    others: Array
    fringe: Array
    singles: Array

    @classmethod
    def of(cls, acts: Sequence[Array], evidence: Sequence[int] | None = None) -> "Matches":
        """From each candidate's acts."""
        nobody = np.zeros(len(acts), np.int64)
        candidate = np.repeat(np.arange(len(acts)), [len(one) for one in acts])
        nats = nobody if evidence is None else np.array(evidence, np.int64)
        return cls(candidate, np.concatenate([nobody[:0], *acts]), nats, nobody, nobody, nobody)

    @classmethod
    def joined(cls, parts: Sequence[tuple[Array, "Matches"]]) -> "Matches":
        """Each part comes with the numbers of its candidates in the whole."""
        candidate = np.concatenate([numbers[part.candidate] for numbers, part in parts])
        order, rows = np.argsort(candidate, kind="stable"), np.argsort(np.concatenate([one for one, _ in parts]))
        _, message, *columns = map(np.concatenate, zip(*(part for _, part in parts), strict=True))
        return cls(candidate[order], message[order], *(column[rows] for column in columns))

    def acts_of(self, candidate: int) -> Array:
        return self.message[slice(*np.searchsorted(self.candidate, [candidate, candidate + 1]))]


def id_of(hashes: Array) -> Array:
    """The part of a room's or a text's hash that fits in a key beside a candidate's number."""
    return hashes >> np.uint64(64 - ID_BITS)


def fixed(values: Array) -> Array:
    return np.asarray(np.round(values * FIXED_POINT), np.int64)


def match(index: Index, talk: Array, signatures: Signatures) -> Matches:
    """`talk` says of each of the index's tokens whether it is its room's own talk."""
    if not len(signatures.key):
        return Matches.of([])
    copies = np.flatnonzero(index.copied)
    copies = copies[np.isin(id_of(index.table.text[index.row[copies]]), signatures.text)]
    load = np.add.reduceat(index.count(signatures.words), signatures.starts)
    batches = np.split(np.arange(len(load)), runs(np.cumsum(load) // TOKENS_AT_ONCE)[0][1:])
    return Matches.joined([(batch, _match(index, talk, copies, signatures.take(batch))) for batch in batches])


def _match(index: Index, talk: Array, copies: Array, signatures: Signatures) -> Matches:
    candidate, message, odds = _with_copies(index, copies, signatures.text, *_text_odds(index, talk, signatures))
    user, rates = index.user[message], signatures.rates.astype(np.float64)
    starts, lengths = runs(candidate << 32 | user)
    of, expected = candidate[starts], rates.sum(1)

    def by_user(values: Array) -> Array:
        return np.asarray(np.add.reduceat(values, starts))

    per_message = np.exp(np.minimum(odds, LONGEST_ODDS)) / index.activity[user]
    ratio = per_message * (rates / index.bins.shares)[candidate, index.bin[message]]
    evidence = by_user(np.log1p(ratio)) - expected[of]
    at_any_time = by_user(np.log1p(per_message * expected[candidate])) - expected[of]
    is_act = (ratio > 1).astype(np.int64)
    acts = by_user(is_act)
    acts *= ~signatures.timed[of] | (evidence > at_any_time - TIME_SLACK)
    acts *= by_user(is_act * signatures.leaning[candidate, index.ticks(TICKS_PER_BIN, message)]) >= 0

    fewest, other_talk = signatures.fewest_acts[of], index.activity[user[starts]] - acts
    single = (acts == 1) & (evidence > signatures.least_alone[of]) & (other_talk <= signatures.most_talk[of])
    member = (acts >= fewest) & np.where(acts == 1, single, evidence > signatures.least_evidence[of])
    others = ~member & (acts > 0)
    fringe = others & (2 * acts >= fewest) & (evidence > 0)
    kept = np.flatnonzero(is_act * np.repeat(member, lengths))
    totals = (fixed(evidence) * member, others, fringe, others & single)
    return Matches(candidate[kept], message[kept], *(np.bincount(of, one, len(rates)).astype(int) for one in totals))


def _with_copies(
    index: Index, copies: Array, texts: Array, candidate: Array, message: Array, odds: Array
) -> tuple[Array, Array, Array]:
    """Adds those of the `copies` that have a candidate's text, with the longest odds."""
    said = id_of(index.table.text[index.row[copies]])
    order = np.argsort(said)
    starts, ends = (np.searchsorted(said[order], texts, side) for side in ("left", "right"))
    sure = np.repeat(np.arange(len(texts)), ends - starts) << 32 | copies[order[ranges(starts, ends - starts)]]
    if not len(sure):
        return candidate, message, odds
    keys, first = np.unique(np.concatenate([sure, candidate << 32 | message]), return_index=True)
    return keys >> 32, keys & 0xFFFFFFFF, np.concatenate([np.full(len(sure), LONGEST_ODDS), odds])[first]


def _text_odds(index: Index, talk: Array, signatures: Signatures) -> tuple[Array, Array, Array]:
    """The candidates and messages whose words favour the signature, in order, and their log odds.

    A long message is that much likelier to hold any word by chance.
    """
    at, lengths = index.find(signatures.words)
    first, owner = signatures.starts, np.repeat(np.arange(len(signatures.key)), signatures.lengths)
    of_word = owner << MESSAGE_BITS + _WEIGHT_BITS | 2 * (np.arange(len(owner)) - first[owner])
    packed = np.sort(np.repeat(of_word, lengths) | message_of(index.tokens[at]) << _WEIGHT_BITS | talk[at])
    starts, hits = runs(packed >> _WEIGHT_BITS)
    weight = 2 * first[packed >> MESSAGE_BITS + _WEIGHT_BITS] + (packed & (1 << _WEIGHT_BITS) - 1)
    candidate, message = np.divmod(packed[starts] >> _WEIGHT_BITS, 1 << MESSAGE_BITS)
    odds = np.add.reduceat(signatures.weights.astype(np.float64).ravel()[weight], starts) + signatures.base[candidate]
    kept = np.flatnonzero((odds > 0) & (hits >= signatures.fewest_words[candidate]))
    longer = np.maximum(1, index.length[message[kept]] / index.totals.length)
    return candidate[kept], message[kept], odds[kept] - hits[kept] * np.log(longer)
