"""The words of a town: endless new lines, pieced together from a body of text that is invented or real."""

import random
from collections import Counter
from collections.abc import Sequence
from importlib import resources
from itertools import accumulate, pairwise

import numpy as np

from shoal.traffic.spelling import COMMON

_SYLLABLES = [a + b + c for a in "bcdfghjklmnprstvwz" for b in "aeiou" for c in ("", "", "k", "m", "s", "x")]
_INVENTED_PIECES = 120_000
_STOCK_PHRASES = 1500


def coined(rng: random.Random, syllables: int = 4) -> str:
    return "".join(rng.choices(_SYLLABLES, k=syllables))


def invented_text(rng: random.Random, english: float) -> list[str]:
    """Words by Zipf's law, with stock phrases among them. That share of the vocabulary is English."""
    lines = resources.files("shoal.detector").joinpath("everyday.txt").read_text().splitlines()
    known = [word for line in lines if not line.startswith("#") for word in line.split()]
    known = COMMON + rng.sample(known, rng.randint(4000, 10_000))
    words = [word if rng.random() < english else coined(rng, 2 + (rank > 500)) for rank, word in enumerate(known)]
    slope = rng.uniform(1, 1.2)
    odds = list(accumulate((rank + 2) ** -slope for rank in range(len(words))))
    phrases = [rng.choices(words, cum_weights=odds, k=rng.randint(2, 6)) for _ in range(_STOCK_PHRASES)]
    pieces = [[word] for word in rng.choices(words, cum_weights=odds, k=_INVENTED_PIECES)]
    pieces += rng.choices(phrases, cum_weights=odds[:_STOCK_PHRASES], k=_INVENTED_PIECES // 15)
    rng.shuffle(pieces)
    return [word for piece in pieces for word in piece]


class Tongue:
    """A line is made of stretches of the `text`, of `stretch` words on average. Some words are said only that once."""

    def __init__(self, rng: random.Random, text: Sequence[str], stretch: float = 2, one_offs: float = 0.03) -> None:
        self._rng, self._draws = rng, np.random.default_rng(rng.getrandbits(64))
        self._text, self._stretch, self._one_offs = np.array(text, object), stretch, one_offs
        self._spare: list[str] = []
        self.ranked = [word for word, _ in Counter(text).most_common(8000) if word.isalpha()]

    def lines(self, count: int) -> list[str]:
        draws = self._draws
        ends = np.cumsum(np.minimum(1 + draws.lognormal(1.8, 0.9, count).astype(int), 50))
        at = np.arange(ends[-1] if count else 0)
        start = np.maximum.accumulate(at * (draws.random(len(at)) * self._stretch < 1))
        words = self._text[(draws.integers(len(self._text), size=len(at))[start] + at) % len(self._text)]
        fresh = np.flatnonzero(draws.random(len(at)) < self._one_offs)
        words[fresh] = [coined(self._rng) for _ in fresh]
        said = words.tolist()
        return [" ".join(said[low:high]) for low, high in pairwise([0, *ends.tolist()])]

    def line(self, *inserts: str) -> str:
        """An ordinary line, with each of the `inserts` somewhere in it."""
        self._spare = self._spare or self.lines(1000)
        words = self._spare.pop().split()[:22]
        for insert in filter(None, inserts):
            words.insert(self._rng.randint(0, len(words)), insert)
        return " ".join(words)

    def terms(self, count: int, least_rank: int = 300) -> list[str]:
        """Words that are not among the commonest."""
        return self._rng.choices(self.ranked[min(least_rank, len(self.ranked) // 2) :], k=count)

    def sentence(self, length: int, uncommon: float = 0.4) -> str:
        """Words for a script, of which about that share are uncommon."""
        rng = self._rng
        return " ".join(
            term if rng.random() < uncommon else rng.choice(self.ranked[:200]) for term in self.terms(length)
        )
