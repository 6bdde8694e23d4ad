"""The drill-down: sets of people with their own keywords, whether or not they are coordinated.

Here all that a member says counts, so a user belongs where their words fit the members' rates better than the rest's.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np

from shoal.arrays.runs import distinct, firsts
from shoal.collectives.team import Team
from shoal.detector.confirm.profile import RAREST, Profile
from shoal.detector.confirm.rounds import Found, confirm
from shoal.detector.confirm.signature import Match, exact
from shoal.detector.confirm.tally import Tally
from shoal.detector.index.tokens import Index, message_of, word_of
from shoal.detector.propose import Seed, propose
from shoal.detector.screen.entries import FULL_WEIGHT, Entries

FEWEST_MEMBERS = 3
LEAST_SCORE = 6.0
OWN_RATIO = 6
"""Those who say only what everyone says also differ from the rest, but their words are not this much their own."""


@dataclass
class _Conversation:
    index: Index

    def profile(self, counts: Tally) -> Profile | None:
        return Profile.of(counts, self.index, fewest_sayers=2, least_sigmas=2)

    def signatures(self, profile: Profile) -> list[tuple[Any, ...]]:
        """Words, their log odds, how many more of them a member says in a message, and the least evidence."""
        outside = profile.outside + RAREST
        weights, extra = exact(np.log(profile.inside / outside)), float((profile.inside - outside).sum())
        return [(profile.words, weights, extra, max(2.0, float(np.log(self.index.totals.users / profile.size))))]

    def match(self, signature: tuple[Any, ...]) -> Match:
        words, weights, extra, least = signature
        index, users = self.index, len(self.index.activity)
        at, lengths = index.find(words)
        user = index.user[message_of(index.tokens[at])]
        evidence = np.bincount(user, np.repeat(weights, lengths), users) - extra * index.activity
        member = (evidence > least) & (np.bincount(user, minlength=users) >= 2)
        return Match(np.flatnonzero(member[index.user]), words, exact(evidence[member]).sum())

    def pattern(self, profile: Profile) -> str | None:
        own = profile.inside.sum() >= OWN_RATIO * profile.outside.sum()
        return "conversation" if own and profile.size >= FEWEST_MEMBERS and profile.score >= LEAST_SCORE else None


def conversations(index: Index, known: list[Found], team: Team) -> tuple[list[Found], float]:
    """The subgroups that are not known already, and the model's fit."""
    entries = _distinctive(index)
    seeds, fit = propose(index, entries, team)
    with team.phase("confirm", "evidence"):
        return confirm(_Conversation(index), entries, [_whole(index, seed) for seed in seeds], known, team)[0], fit


def _distinctive(index: Index) -> Entries:
    """Tokens of words that their user says more than their share of, weighted by the excess."""
    word, message = word_of(index.tokens), message_of(index.tokens)
    user = index.user[message]
    starts = np.flatnonzero(firsts(word) | firsts(user))
    times = np.diff(starts, append=len(word))
    expected = index.volume[user[starts]] * index.uses_of(word[starts]) / index.totals.messages
    weight = np.repeat(np.clip(FULL_WEIGHT * (1 - expected / times), 0, FULL_WEIGHT).astype(np.uint8), times)
    never = np.zeros(len(word), bool)
    return Entries(word, message, weight, timed=never, phrased=never).take(weight > 0)


def _whole(index: Index, seed: Seed) -> Seed:
    """All the messages of the seed's users."""
    return Seed(np.flatnonzero(np.isin(index.user, distinct(index.user[seed.messages]))), seed.size)
