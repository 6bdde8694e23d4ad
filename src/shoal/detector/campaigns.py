"""The search for coordinated groups: screen, propose and confirm."""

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


def campaigns(index: Index, team: Team) -> tuple[list[Found], float]:
    """The groups, and the model's fit."""
    with team.phase("screen", "counts"):
        entries, talk = screen(index, team)
    seeds, fit = propose(index, entries, team)
    with team.phase("confirm", "evidence"):
        return confirm(_Campaign(index, talk), entries, seeds, [], team)[0], fit
