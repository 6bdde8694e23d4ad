"""From a candidate's tally to its next signature. Only the root runs this."""

from dataclasses import dataclass

import numpy as np

from shoal.analysis.chance import sigmas
from shoal.analysis.index import Index
from shoal.analysis.signature import Signature
from shoal.analysis.tally import Tally
from shoal.analysis.tensor import Array

FEWEST_SEEDS = 3
MOST_WORDS = 256
SAMPLED_MEMBERS = 150
RAREST = 3e-4
"""No word counts as rarer than this in ordinary talk: any word may be someone's own subject."""
LIKELIEST = 0.9
TIMED = 1.4


@dataclass(frozen=True)
class Profile:
    """A candidate's own words, strongest first, with their share of its acts and of all other messages.

    `synchrony` is how many times more often two members act in the same bin than two other messages fall in one.
    """

    tally: Tally
    words: Array
    inside: Array
    outside: Array
    synchrony: float
    synchrony_sigmas: float

    @classmethod
    def of(cls, tally: Tally, index: Index) -> "Profile | None":
        if min(tally.members, tally.sampled_members) < FEWEST_SEEDS:
            return None
        word, acts, members, uses = (column[tally.words.members >= FEWEST_SEEDS] for column in tally.words)
        inside = acts / tally.sampled_acts
        outside = (np.maximum(uses - inside * tally.acts, 0) + 0.5) / (index.totals.messages - tally.acts + 50)
        surprise = sigmas(acts, np.array(tally.sampled_acts), outside + RAREST)
        own = np.flatnonzero((members >= 0.1 * tally.sampled_members) & (inside > 2 * outside) & (surprise > 4))
        own = own[np.argsort(-surprise[own], kind="stable")[:MOST_WORDS]]
        return cls(tally, word[own], inside[own], outside[own], *_synchrony(tally, index)) if len(own) else None

    @property
    def length(self) -> float:
        """Distinct words in an act."""
        return self.tally.sampled_tokens / self.tally.sampled_acts

    @property
    def shared_words(self) -> float:
        """Own words that two acts have in common."""
        return float(np.square(self.inside).sum())

    @property
    def copied(self) -> bool:
        return self.shared_words >= 0.7 * self.length

    @property
    def timed(self) -> bool:
        return self.synchrony >= TIMED and self.synchrony_sigmas > 4

    @property
    def brief(self) -> bool:
        """Whether nearly all acts fall in one stretch of a sixth of the bins."""
        acts = self.tally.acts_by_bin
        stretch = max(2, len(acts) // 6)
        return bool(np.convolve(acts, np.ones(stretch, int)).max() >= 0.9 * acts.sum())

    def signature(self, index: Index) -> Signature:
        tally = self.tally
        inside, outside = np.minimum(self.inside, LIKELIEST), self.outside + RAREST
        absent = np.log1p(-inside) - np.log1p(-outside)
        shares = index.bins.shares
        when = 0.95 * tally.acts_by_bin / tally.acts + 0.05 * shares if self.timed else shares
        flood = self.copied and self.brief
        return Signature(
            words=self.words,
            weights=np.round((np.log(inside / outside) - absent) * 256) / 256,
            base=float(absent.sum()),
            rates=when * min(tally.typical_acts, 8),
            timed=self.timed,
            fewest_acts=1 if flood else max(2, round(tally.typical_acts / 5)),
            least_evidence=0.0 if flood else 0.5 * float(np.log(index.totals.users / tally.members)),
            sample=sample_of(tally.members),
        )


def sample_of(size: float) -> float:
    """A power of two, so that a member more or less does not change who is sampled."""
    return float(2.0 ** -np.floor(np.log2(max(1, size / SAMPLED_MEMBERS))))


def _synchrony(tally: Tally, index: Index) -> tuple[float, float]:
    others = index.bins.messages - tally.acts_by_bin + 1
    shares, occasions = others / others.sum(), tally.by_bin.sum()
    spread = (np.square(tally.by_bin - occasions * shares) / (occasions * shares)).sum()
    freedom = max(len(shares) - 1, 1)
    return float(1 + (spread - freedom) / occasions), float((spread - freedom) / np.sqrt(2 * freedom))
