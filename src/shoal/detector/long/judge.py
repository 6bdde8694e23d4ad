"""The long judge: one set of trees tells campaigns from crowds, and another tells members from bystanders.

`python -m training.days.fit` makes weights.json.
"""

import functools
from importlib import resources
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from shoal.arrays import Array
from shoal.detector.judge.model import MOST_REASONS, Judge, Weights
from shoal.detector.judge.reasons import worded
from shoal.detector.long.features import LONG_FEATURES, LONG_NAMES, SAID_AS
from shoal.detector.long.members import ACTOR_SIGNS, Actors

ROWS_AT_ONCE = 512


class LongWeights(msgspec.Struct):
    groups: Weights
    members: Weights


class LongJudge(NamedTuple):
    groups: Judge
    members: Judge

    @classmethod
    def of(cls, weights: LongWeights) -> "LongJudge":
        return cls(Judge.of(weights.groups, LONG_NAMES), Judge.of(weights.members, list(ACTOR_SIGNS)))

    def probabilities(self, features: Array) -> Array:
        """That each candidate is a campaign."""
        return _in_batches(self.groups, features)

    def is_member(self, actors: Actors) -> Array:
        return np.asarray(actors.has_evidence & (_in_batches(self.members, actors.features) >= self.members.threshold))

    def reasons(self, values: Array, figures: Array, *, reported: bool) -> list[str]:
        """What counted most for one candidate, if it is `reported`, or else against it."""
        moved = self.groups.contributions(values[None])[0] * (1 if reported else -1)
        weight = np.bincount([LONG_NAMES.index(SAID_AS.get(name, name)) for name in LONG_NAMES], moved)
        weight[LONG_NAMES.index("outsiders")] *= not reported  # a group is measured without them
        strongest = np.argsort(-weight, kind="stable")[:MOST_REASONS].tolist()
        return [worded(LONG_FEATURES[at].wording, float(figures[at])) for at in strongest if weight[at] > 0]


def _in_batches(judge: Judge, features: Array) -> Array:
    batches = np.array_split(features, len(features) // ROWS_AT_ONCE + 1)
    return np.concatenate([judge.probabilities(batch) for batch in batches])


@functools.cache
def long_judge() -> LongJudge:
    return LongJudge.of(msgspec.json.decode(_stored_weights(), type=LongWeights))


def long_weights_digest() -> str:
    return xxhash.xxh3_64_hexdigest(_stored_weights())


@functools.cache
def _stored_weights() -> bytes:
    return resources.files(__package__).joinpath("weights.json").read_bytes()
