"""From a candidate's tally to the verdict on it."""

import numpy as np

from shoal.arrays import Array
from shoal.detector.chance import sigmas
from shoal.detector.confirm.learn import FEWEST_SAYERS, LEAST_SIGMAS
from shoal.detector.confirm.profile import ALONE, FEWEST_MEMBERS, Profile
from shoal.detector.confirm.split import parts_of
from shoal.detector.confirm.tally import Tally
from shoal.detector.confirm.verdict import Verdict
from shoal.detector.index.tokens import Index, is_address
from shoal.detector.judge.features import FEATURES, NAMES, measure
from shoal.detector.judge.model import Judge

LEAST_TIMING_SCORE = 20.0
"""Moments are chosen to fit their people, and the score does not pay for that."""
EVEN_ODDS = 0.5
"""Only its meaning tells a visit from a raid. Its people are left to the search by facts."""
_PUSHING = [NAMES.index(name) for name in ("pitch", "disguise")]


def verdicts_on(tallies: list[Tally], index: Index, model: Judge) -> list[Verdict]:
    """On those that are large enough, and beat chance."""
    large = (one for one in tallies if one.sums.members >= FEWEST_MEMBERS and one.sums.sampled_members)
    profiles = [one for one in (profile_of(one, index) for one in large) if _beats_chance(one)]
    features = np.array([measure(one) for one in profiles], np.float32).reshape(len(profiles), len(FEATURES))
    each = zip(profiles, model.probabilities(features).tolist(), features, strict=True)
    return [_verdict(*one, model.threshold) for one in each]


def profile_of(tally: Tally, index: Index, *, learning: bool = False) -> Profile:
    return Profile.of(tally, index, FEWEST_SAYERS, LEAST_SIGMAS, learning=learning)


def _verdict(profile: Profile, probability: float, features: Array, threshold: float) -> Verdict:
    may_be_innocent = profile.is_a_visit or (
        probability >= threshold and (profile.is_talk_with_one or profile.has_just_begun)
    )
    if may_be_innocent and not (profile.tally.by_ticks or profile.tally.is_raid or features[_PUSHING].any()):
        probability = min(probability, EVEN_ODDS)
    if probability < threshold:
        return Verdict.of(profile, _pattern(profile), probability, features, divisible=False).abridged()
    divisible = not profile.tally.by_ticks and len(parts_of(profile)) > 1
    return Verdict.of(profile, _pattern(profile), probability, features, divisible=divisible).accepted(profile)


def _beats_chance(profile: Profile) -> bool:
    if profile.tally.on_tour and len(profile.tally.texts.text) < FEWEST_MEMBERS:  # notices, or a crowd's greetings
        return False
    if profile.tally.by_ticks:
        return profile.score >= LEAST_TIMING_SCORE
    return bool(len(profile.words) and profile.score > 0) and not _repeat_by_chance(profile)


def _repeat_by_chance(profile: Profile) -> bool:
    """Whether the members are only those of a crowd who happen to have said its one plain word again.

    If all its uses fell on users at random, a known number of pairs of them would fall on the same user.
    """
    sums = profile.tally.sums
    if profile.own_words >= ALONE or is_address(profile.words).any() or sums.others < sums.acts:
        return False
    pairs = sums.acts * (sums.acts / sums.members - 1) / 2
    by_chance = sigmas(pairs, (sums.acts + sums.others) ** 2 / 2, 1 / profile.index.totals.users) < LEAST_SIGMAS
    return bool(profile.tally.typical_acts >= 2 and by_chance)


def _pattern(profile: Profile) -> str:
    if profile.tally.by_ticks:
        return "timing"
    if profile.copied and (profile.brief or profile.tally.typical_acts < 2):
        return "flood"
    return "lockstep" if profile.recurs else "steady"
