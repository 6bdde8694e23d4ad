"""The judge: small decision trees over the named features, whose leaves add up to the log odds of a campaign.

`python -m training.fit` makes weights.json. Its numbers are whole, so every machine reaches the same sum.
"""

import functools
from dataclasses import dataclass
from importlib import resources

import msgspec
import numpy as np
import xxhash
from scipy.special import expit

from shoal.arrays import Array
from shoal.detector.confirm.manner import Manner
from shoal.detector.judge.features import NAMES, OF_THE_SEARCH
from shoal.detector.judge.reasons import sentence

PARTS_OF_A_NAT = 1000
MOST_REASONS = 4
_IS_MANNER, _IS_OF_THE_SEARCH = np.isin(NAMES, Manner._fields), np.isin(NAMES, OF_THE_SEARCH)


class Weights(msgspec.Struct):
    """Each tree is a heap: node i tests `feature <= cut`, and its children are 2i + 1 if so and 2i + 2 if not.

    `values` has the mean log odds at every node, leaves included. A group needs the `threshold` probability.
    """

    credit: list[str]
    features: list[str]
    threshold: float
    tests: list[list[int]]
    cuts: list[list[float]]
    values: list[list[int]]


@dataclass(frozen=True)
class Judge:
    """`features` are candidates x FEATURES."""

    threshold: float
    tests: Array
    cuts: Array
    values: Array

    @classmethod
    def of(cls, weights: Weights, names: list[str] = NAMES) -> "Judge":
        if weights.features != names:
            raise ValueError("The judge's weights are for other features. Rebuild them with `python -m training.fit`.")
        return cls(weights.threshold, np.array(weights.tests), np.array(weights.cuts), np.array(weights.values))

    def probabilities(self, features: Array) -> Array:
        leaves = self.values[np.arange(len(self.values)), self._paths(features)[-1]]
        return np.asarray(expit(leaves.sum(1) / PARTS_OF_A_NAT).round(6))

    def contributions(self, features: Array) -> Array:
        """The nats by which each feature's tests moved the sum."""
        paths, trees = self._paths(features), np.arange(len(self.values))
        moved = np.zeros(features.shape, np.int64)
        steps = np.diff(self.values[trees, paths], axis=0)
        np.add.at(moved, (np.arange(len(features))[:, None], self.tests[trees, paths[:-1]]), steps)
        return moved / PARTS_OF_A_NAT

    def reasons(self, values: Array, *, reported: bool) -> list[str]:
        """What counted most for one candidate, if it is `reported`, or else against it.

        That a group's messages are not notices or commands counts for it, but explains nothing.
        """
        weight = self.contributions(values[None])[0] * (1 if reported else -1)
        weight[_IS_MANNER & (values == 0) & reported] = 0
        weight[_IS_OF_THE_SEARCH & reported] = 0
        strongest = np.argsort(-weight, kind="stable")[:MOST_REASONS].tolist()
        return [sentence(NAMES[at], float(values[at])) for at in strongest if weight[at] > 0]

    def _paths(self, features: Array) -> Array:
        """Levels x candidates x trees: the nodes passed."""
        rows, trees = np.arange(len(features))[:, None], np.arange(len(self.values))
        paths = [np.zeros((len(features), len(trees)), np.intp)]
        for _ in range(self.tests.shape[1].bit_length()):
            node = paths[-1]
            paths.append(2 * node + 1 + (features[rows, self.tests[trees, node]] > self.cuts[trees, node]))
        return np.stack(paths)


@functools.cache
def judge() -> Judge:
    return Judge.of(msgspec.json.decode(_stored_weights(), type=Weights))


@functools.cache
def weights_digest() -> str:
    return xxhash.xxh3_64_hexdigest(_stored_weights())


@functools.cache
def _stored_weights() -> bytes:
    """Read once, since installing a release replaces the file under a running node."""
    return resources.files(__package__).joinpath("weights.json").read_bytes()
