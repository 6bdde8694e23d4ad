"""What a candidate's tally says about it: its own words, and how alike its members' acts are in text and time."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.special import xlogy

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.detector.chance import sigmas
from shoal.detector.confirm.tally import Tally
from shoal.detector.index.tokens import Index

MOST_WORDS = 256
WORD_COST = 3.0
RAREST = 3e-4
"""No word counts as rarer than this in ordinary talk: any word may be someone's own subject."""


@dataclass(frozen=True)
class Profile:
    """A candidate's own words, strongest first, with their share of its acts and of all other messages."""

    index: Index
    tally: Tally
    words: Array
    inside: Array
    outside: Array

    @classmethod
    def of(cls, tally: Tally, index: Index, fewest_sayers: int, least_sigmas: float) -> "Profile | None":
        """An own word has several sayers, spread over the group, and twice its usual rate for messages this long."""
        sums = tally.sums
        supported = tally.words.members >= max(fewest_sayers, 0.1 * sums.sampled_members)
        if not supported.any():
            return None
        word, acts, members, uses = (column[supported] for column in tally.words)
        inside = acts / sums.sampled_acts
        outside = (np.maximum(uses - inside * sums.acts, 0) + 0.5) / (index.totals.messages - sums.acts + 50)
        longer = max(1, sums.sampled_words / sums.sampled_acts / index.totals.length)
        by_chance = 1 - (1 - np.minimum(outside, 1)) ** longer
        surprise = sigmas(acts, sums.sampled_acts, by_chance + RAREST)
        own = np.flatnonzero((inside > 2 * by_chance) & (surprise > least_sigmas))
        if not len(own):
            return None
        own = own[_even(tally, inside[own], members[own])]
        own = own[np.argsort(-surprise[own], kind="stable")[:MOST_WORDS]]
        return cls(index, tally, word[own], inside[own], outside[own])

    @property
    def size(self) -> int:
        return self.tally.sums.members

    @property
    def score(self) -> float:
        """Powers of ten in favour of the group, after paying for the choice of its members and words."""
        users = self.index.totals.users
        members = math.lgamma(users + 1) - math.lgamma(self.size + 1) - math.lgamma(users - self.size + 1)
        return float(self.tally.evidence - members - WORD_COST * len(self.words)) / math.log(10)

    @property
    def length(self) -> float:
        """Distinct words in an act."""
        return float(self.tally.words.messages.sum()) / self.tally.sums.sampled_acts

    @property
    def own_words(self) -> float:
        """Own words in an act."""
        return float(self.inside.sum())

    @property
    def shared_words(self) -> float:
        """Own words that two acts have in common."""
        return float(np.square(self.inside).sum())

    @property
    def information(self) -> Array:
        """The nats that each own word adds to an act, on average."""
        return np.asarray(self.inside * np.log(self.inside / (self.outside + RAREST)))

    @property
    def fewest_acts(self) -> int:
        return max(2, round(self.tally.typical_acts / 5))

    @property
    def occasions(self) -> float:
        """The bins in which a member acts."""
        return float(self.tally.by_bin.sum()) / self.size

    @cached_property
    def _expected_by_bin(self) -> Array:
        others = self.index.bins.messages - self.tally.acts_by_bin + 1
        return np.asarray(self.tally.by_bin.sum() * others / others.sum())

    @property
    def synchrony(self) -> float:
        """How many times more often two members act in one bin than two other messages fall in one."""
        by_bin, expected = self.tally.by_bin, self._expected_by_bin
        return 1 + float((np.square(by_bin - expected) / expected).sum() - len(by_bin) + 1) / float(by_bin.sum())

    @property
    def timing(self) -> float:
        """The evidence, in nats, that the members keep their own times."""
        by_bin = self.tally.by_bin
        return float(xlogy(by_bin, by_bin / self._expected_by_bin).sum()) - (len(by_bin) - 1) / 2

    @property
    def timed(self) -> bool:
        return self.synchrony >= 1.4 and self.timing > 8

    @property
    def busy(self) -> Array:
        """The bins with more than their share of the members."""
        return np.asarray(self.tally.by_bin > self._expected_by_bin)

    @property
    def waves(self) -> int:
        """Separate stretches of time in which much of the group acts."""
        high = self.busy
        return int((np.add.reduceat(self.tally.by_bin * high, runs(high)[0]) >= 0.3 * self.size).sum())

    @property
    def brief(self) -> bool:
        """Whether most acts fall in one stretch of a sixth of the bins."""
        acts = self.tally.acts_by_bin
        return bool(np.convolve(acts, np.ones(max(2, len(acts) // 6), int)).max() >= 0.8 * acts.sum())

    @property
    def copied(self) -> bool:
        """Whether the acts are near copies of one text, which is either long or sent in one stretch."""
        alike = np.square(self.tally.words.messages / self.tally.sums.sampled_acts).sum() >= 0.7 * self.length
        return bool(alike and (self.brief or self.shared_words >= 5))


def _even(tally: Tally, inside: Array, members: Array) -> Array:
    """Whether each word is spread over the members. Another group's words are said only by those who are in both."""
    says = 1 - (1 - inside[:, None]) ** np.arange(len(tally.by_acts))
    sampled = tally.by_acts * tally.sums.sampled_members / tally.sums.members
    expected, variance = says @ sampled, (says * (1 - says)) @ sampled
    expected *= min(1, (members / expected)[members.argmax()])
    return np.asarray(expected - members <= np.maximum(0.2 * expected, 2 * np.sqrt(variance)))
