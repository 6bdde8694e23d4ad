"""A candidate's signature (which words, at which times), and who on a seat matches it.

The model: on top of their ordinary talk, members send `rates[t]` campaign messages in bin t, and each holds each
signature word with its own probability. A message that the model explains better than ordinary talk is an act.
"""

from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.detector.index.tokens import Index, message_of

LONGEST_ODDS = 30.0
"""One message never counts for more than this many nats: its words are not independent."""
TICKS_PER_BIN = 8
"""Groups with the same words are told apart by times this fine."""
NO_LEANING = np.zeros(0, np.int8)


class Signature(NamedTuple):
    """A message's log odds are `base` plus the `weights` of its `words`: one for most rooms, one where it is talk.

    A group parted from another by its times has a `leaning` for each tick. A member's acts add up to 0 or more.
    """

    words: Array
    weights: Array
    base: float
    fewest_words: int
    rates: Array
    timed: bool
    fewest_acts: int
    least_evidence: float
    leaning: Array = NO_LEANING


class Match(NamedTuple):
    """The members' acts in order, the words that they matched, and their evidence in nats.

    `others` acted but are not members, and the `fringe` of those nearly are. `leaning` is the signature's.
    """

    acts: Array
    words: Array
    evidence: float = 0.0
    others: int = 0
    fringe: int = 0
    leaning: Array = NO_LEANING


def exact(nats: Array) -> Array:
    """Rounded so that sums come out the same in any order."""
    return np.asarray(np.round(nats * 256) / 256)


def match(index: Index, talk: Array, signature: Signature) -> Match:
    message, odds = _text_odds(index, talk, signature)
    if not len(message):  # as on most seats of a large team
        return Match(message, signature.words, leaning=signature.leaning)
    user, expected = index.user[message], signature.rates.sum()
    starts, lengths = runs(user)
    per_message = np.exp(np.minimum(odds, LONGEST_ODDS)) / index.activity[user]
    ratio = per_message * (signature.rates / index.bins.shares)[index.bin[message]]
    evidence = np.add.reduceat(np.log1p(ratio), starts) - expected
    is_act = ratio > 1
    acts = np.add.reduceat(is_act, starts, dtype=np.int64)
    if signature.timed:
        at_any_time = np.add.reduceat(np.log1p(per_message * expected), starts) - expected
        acts *= evidence > at_any_time - 1
    if len(signature.leaning):
        leaning = signature.leaning[index.ticks(TICKS_PER_BIN, message)]
        acts *= np.add.reduceat(is_act * leaning, starts, dtype=np.int64) >= 0
    member = (acts >= signature.fewest_acts) & (evidence > signature.least_evidence)
    others = ~member & (acts > 0)
    fringe = others & (2 * acts >= signature.fewest_acts) & (evidence > 0)
    return Match(
        message[is_act & np.repeat(member, lengths)],
        signature.words,
        exact(evidence[member]).sum(),
        others.sum(),
        fringe.sum(),
        signature.leaning,
    )


def _text_odds(index: Index, talk: Array, signature: Signature) -> tuple[Array, Array]:
    """The messages whose words favour the signature, in order, and their log odds.

    A long message is that much likelier to hold any word by chance.
    """
    at, lengths = index.find(signature.words)
    weight = np.repeat(2 * np.arange(len(lengths)), lengths) + talk[at]
    packed = np.sort(message_of(index.tokens[at]) << 16 | weight)
    starts, hits = runs(packed >> 16)
    odds = np.add.reduceat(signature.weights.ravel()[packed & 0xFFFF], starts) + signature.base
    kept = np.flatnonzero((odds > 0) & (hits >= signature.fewest_words))
    message = packed[starts[kept]] >> 16
    return message, odds[kept] - hits[kept] * np.log(np.maximum(1, index.length[message] / index.totals.length))
