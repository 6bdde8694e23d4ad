"""What every seat learns of a candidate once it is judged."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.detector.confirm.profile import Profile

SHOWN_WORDS, SHOWN_ROOMS = 20, 10
STRENGTH_POWER = 0.3


class Verdict(NamedTuple):
    """`words` and `rooms` are hashes, strongest first. `said` has each word's share of the acts, and the acts' share
    of its uses. `common` counts the members that it shares with each of the `others`.

    `site` stands for where its links lead, or is 0. `strength` ranks versions of one group.
    One that is `divisible` would still come apart in two.
    """

    candidate: int
    pattern: str
    probability: float
    features: Array
    score: float
    size: int
    strength: float
    divisible: bool
    words: Array
    said: Array
    site: int
    rooms: Array
    others: Array
    common: Array

    @classmethod
    def of(cls, profile: Profile, pattern: str, probability: float, features: Array, *, divisible: bool) -> "Verdict":
        """The strength is not the score, which a candidate that has only just grown earned under its old signature."""
        tally = profile.tally
        shown = slice(0 if tally.by_ticks else SHOWN_WORDS)
        return cls(
            candidate=tally.candidate,
            pattern=pattern,
            probability=probability,
            features=features,
            score=round(profile.score, 1),
            size=profile.size,
            strength=tally.evidence if tally.by_ticks else _strength(profile),
            divisible=divisible,
            words=profile.words[shown],
            said=np.stack([profile.inside[shown], profile.ours[shown]]).astype(np.float32),
            site=tally.site,
            rooms=tally.rooms.room[np.argsort(-tally.rooms.acts, kind="stable")[:SHOWN_ROOMS]],
            others=tally.overlaps.other.astype(np.int32),
            common=tally.overlaps.members.astype(np.int32),
        )


def _strength(profile: Profile) -> float:
    """A version with more acts is better, unless they are a few from each of many more people, or less alike."""
    return float(profile.tally.sums.acts * (profile.information.sum() / profile.size) ** STRENGTH_POWER)


@dataclass(frozen=True)
class Found:
    """`acts` are this seat's."""

    verdict: Verdict
    acts: Array
