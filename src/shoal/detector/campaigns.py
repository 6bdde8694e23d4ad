"""The search for coordinated groups: screen, propose and confirm, then go on with what is left."""

from dataclasses import dataclass
from typing import Any

from shoal.arrays import Array
from shoal.collectives.team import Team
from shoal.detector.confirm.learn import FEWEST_SAYERS, is_worth_following, signature_of
from shoal.detector.confirm.profile import Profile
from shoal.detector.confirm.rounds import Found, confirm
from shoal.detector.confirm.signature import Match, Signature, match
from shoal.detector.confirm.split import parts_of
from shoal.detector.confirm.tally import Tally
from shoal.detector.index.tokens import Index
from shoal.detector.judge.rules import pattern_of
from shoal.detector.propose import propose
from shoal.detector.screen.entries import screen
from shoal.records.question import Merge

RANKS = (48, 48, 20)
WORTH_ANOTHER_PASS = 5
"""A later pass that finds fewer groups spent most of its components on noise, so nothing was crowded out."""


@dataclass
class _Campaign:
    index: Index
    talk: Array

    def profile(self, counts: Tally) -> Profile | None:
        return Profile.of(counts, self.index, FEWEST_SAYERS, least_sigmas=4)

    def signatures(self, profile: Profile) -> list[tuple[Any, ...]]:
        return [signature_of(part) for part in parts_of(profile) if is_worth_following(part)]

    def match(self, signature: tuple[Any, ...]) -> Match:
        return match(self.index, self.talk, Signature(*signature))

    def pattern(self, profile: Profile) -> str | None:
        return pattern_of(profile)


def campaigns(index: Index, merge: Merge, team: Team) -> tuple[list[Found], float]:
    """The groups, and the fit of the first pass, whose tensor holds all that the screen kept.

    Every other pass favours bursts. A group that changes its words needs a keyword component for each change, and
    loses them to ordinary habits.
    """
    with team.phase("screen", "counts"):
        entries, talk = screen(index, team)
    left = entries
    found: list[Found] = []
    fits: list[float] = []
    while True:
        seeds, fit = propose(index, left.for_bursts() if len(fits) % 2 else left, RANKS, merge, team)
        fits.append(fit)
        with team.phase("confirm", "evidence"):
            new, examined = confirm(_Campaign(index, talk), entries, seeds, found, team)
        found += new
        if len(seeds) < RANKS[0] or (len(fits) > 1 and len(new) < WORTH_ANOTHER_PASS):
            return found, fits[0]
        left = left.without(examined)
