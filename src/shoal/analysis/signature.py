"""A candidate's signature (which words, at which times), and who on a seat matches it.

The model: on top of their ordinary talk, members send `rates[t]` campaign messages in bin t, and each holds each
signature word with its own probability. A message that the model explains better than ordinary talk is an act.
"""

from typing import NamedTuple

import numpy as np

from shoal.analysis.index import Index
from shoal.analysis.runs import firsts, runs
from shoal.analysis.tensor import Array

LONGEST_ODDS = 30.0
"""One message never counts for more than this many nats: its words are not independent."""


class Signature(NamedTuple):
    """A message's log odds are `base` plus the `weights` of its `words`. `sample` is the share of members to tally."""

    words: Array
    weights: Array
    base: float
    rates: Array
    timed: bool
    fewest_acts: int
    least_evidence: float
    sample: float


class Match(NamedTuple):
    """The members' acts in order, their evidence in nats, and how many others came close."""

    acts: Array
    evidence: float = 0.0
    fringe: int = 0


def match(index: Index, signature: Signature) -> Match:
    message, odds = _text_odds(index, signature)
    user, bin_ = index.user[message], index.bin[message]
    starts, lengths = runs(user)
    per_message = np.exp(np.minimum(odds, LONGEST_ODDS)) / index.activity[user]
    ratio = per_message * (signature.rates / index.bins.shares)[bin_]
    evidence = np.add.reduceat(np.log1p(ratio), starts) - signature.rates.sum()
    is_act = ratio > 1
    acts = np.add.reduceat(is_act, starts, dtype=np.int64)
    member = (acts >= signature.fewest_acts) & (evidence > signature.least_evidence)
    near = 2 * acts >= signature.fewest_acts
    if signature.timed:
        at_any_time = np.add.reduceat(np.log1p(per_message * signature.rates.sum()), starts) - signature.rates.sum()
        on_time = evidence > at_any_time - 1
        member &= on_time
        near &= on_time
    return Match(message[is_act & np.repeat(member, lengths)], evidence[member].sum(), int((near & ~member).sum()))


def _text_odds(index: Index, signature: Signature) -> tuple[Array, Array]:
    """The messages whose words favour the signature, in order, and their log odds."""
    message, lengths = index.saying(signature.words)
    packed = np.sort(message << 16 | np.repeat(np.arange(len(lengths)), lengths))
    starts = np.flatnonzero(firsts(packed >> 16))
    odds = np.add.reduceat(signature.weights[packed & 0xFFFF], starts) + signature.base
    kept = odds > 0
    return packed[starts[kept]] >> 16, odds[kept]
