"""From a candidate's tally to its profile and its next signature. Only the root runs this."""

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
IN_ROOM_TALK = 0.03
"""Nor rarer than this in a room that is talking about it."""
LIKELIEST = 0.9
TIMED = 1.4


@dataclass(frozen=True)
class Profile:
    """A candidate's own words, strongest first, with their share of its acts and of all other messages.

    `synchrony` is how many times more often two members act in the same bin than two other messages fall in one.
    """

    index: Index
    tally: Tally
    words: Array
    inside: Array
    outside: Array
    synchrony: float
    synchrony_sigmas: float

    @classmethod
    def of(cls, tally: Tally, index: Index) -> "Profile | None":
        sums = tally.sums
        if sums.sampled_members < FEWEST_SEEDS:
            return None
        supported = tally.words.members >= max(FEWEST_SEEDS, 0.1 * sums.sampled_members)
        word, acts, _, uses = (column[supported] for column in tally.words)
        inside = acts / sums.sampled_acts
        outside = (np.maximum(uses - inside * sums.acts, 0) + 0.5) / (index.totals.messages - sums.acts + 50)
        by_chance = 1 - (1 - np.minimum(outside, 1)) ** max(
            1, sums.sampled_words / sums.sampled_acts / index.totals.length
        )
        surprise = sigmas(acts, np.array(sums.sampled_acts), by_chance + RAREST)
        own = np.flatnonzero((inside > 2 * by_chance) & (surprise > 4))
        own = own[np.argsort(-surprise[own], kind="stable")[:MOST_WORDS]]
        return cls(index, tally, word[own], inside[own], outside[own], *_synchrony(tally, index)) if len(own) else None

    @property
    def own_words(self) -> float:
        """Own words in an act."""
        return float(self.inside.sum())

    @property
    def shared_words(self) -> float:
        """Own words that two acts have in common."""
        return float(np.square(self.inside).sum())

    @property
    def length(self) -> float:
        """Distinct words in an act."""
        return float(self.tally.words.messages.sum()) / self.tally.sums.sampled_acts

    @property
    def timed(self) -> bool:
        return self.synchrony >= TIMED and self.synchrony_sigmas > 4

    @property
    def flood(self) -> bool:
        """Whether the acts are near copies of one text, nearly all in one stretch of a sixth of the bins."""
        acts, sums = self.tally.acts_by_bin, self.tally.sums
        brief = np.convolve(acts, np.ones(max(2, len(acts) // 6), int)).max() >= 0.9 * acts.sum()
        return bool(brief and np.square(self.tally.words.messages / sums.sampled_acts).sum() >= 0.7 * self.length)

    @property
    def fewest_acts(self) -> int:
        return max(2, round(self.tally.typical_acts / 5))

    def signature(self) -> Signature:
        """With new leads, which may come at other times, the signature asks nothing of time."""
        sums, shares = self.tally.sums, self.index.bins.shares
        leads, lead_rates = self._leads()
        timed, flood = self.timed and not len(leads), self.flood and not len(leads)
        inside = np.concatenate([self.inside, lead_rates]) * self.own_words / (self.own_words + lead_rates.sum())
        inside = np.minimum(inside, LIKELIEST)[:, None]
        outside = np.concatenate([self.outside, np.zeros(len(leads))])[:, None] + [RAREST, IN_ROOM_TALK]
        absent = np.log1p(-inside) - np.log1p(-outside[:, :1])
        when = np.convolve(self.tally.acts_by_bin / sums.acts, [0.1, 0.8, 0.1])[1:-1]
        return Signature(
            words=np.concatenate([self.words, leads]),
            weights=np.round((np.log(inside / outside) - absent) * 256) / 256,
            base=float(absent.sum()),
            fewest_words=max(1, min(3, int(0.4 * self.own_words + 1))) if self.own_words >= 1.9 else 1,
            rates=(0.95 * when + 0.05 * shares if timed else shares) * min(self.tally.typical_acts, 8),
            timed=timed,
            fewest_acts=1 if flood else self.fewest_acts,
            least_evidence=0.0 if flood else 0.5 * float(np.log(self.index.totals.users / sums.members)),
            sample=sample_of(sums.members),
        )

    def _leads(self) -> tuple[Array, Array]:
        """Screened words that many members say outside their acts, and few others say at all; and their rates."""
        leads, sums = self.tally.leads, self.tally.sums
        theirs = leads.messages * sums.members / sums.sampled_members >= 0.6 * leads.uses
        at = np.flatnonzero(theirs & (leads.members >= max(FEWEST_SEEDS, 0.4 * sums.sampled_members)))
        at = at[~np.isin(leads.word[at], self.words)][:MOST_WORDS]
        return leads.word[at], leads.messages[at] / sums.sampled_acts


def sample_of(size: float) -> float:
    """A power of two, so that a member more or less does not change who is sampled."""
    return float(2.0 ** -np.floor(np.log2(max(1, size / SAMPLED_MEMBERS))))


def _synchrony(tally: Tally, index: Index) -> tuple[float, float]:
    others = index.bins.messages - tally.acts_by_bin + 1
    shares, occasions = others / others.sum(), tally.by_bin.sum()
    spread = (np.square(tally.by_bin - occasions * shares) / (occasions * shares)).sum()
    freedom = max(len(shares) - 1, 1)
    return float(1 + (spread - freedom) / occasions), float((spread - freedom) / np.sqrt(2 * freedom))
