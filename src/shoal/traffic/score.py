"""Holds reported groups against the planted ones."""

from collections.abc import Iterable, Sequence
from statistics import fmean

import msgspec
import numpy as np
from scipy.optimize import linear_sum_assignment

from shoal.records.record import fold
from shoal.traffic.truth import Planted, Truth

LEAST_F1 = 0.5


class Pairing(msgspec.Struct):
    """A planted group, and the index of the reported group that it is paired with."""

    planted: Planted
    reported: int | None
    f1: float


class FalseGroup(msgspec.Struct):
    """`resembles` names the decoy or planted group that holds most of its members, if one does."""

    reported: int
    size: int
    resembles: str | None


class Score(msgspec.Struct):
    matches: list[Pairing]
    false_groups: list[FalseGroup]

    def mean_f1(self, difficulty: str) -> float:
        """1 when no group of that difficulty was planted."""
        return fmean([match.f1 for match in self.matches if match.planted.difficulty == difficulty] or [1.0])


def score(truth: Truth, reported: Sequence[Iterable[str]]) -> Score:
    """Pairs groups one to one for the best total member F1. A reported group with no pair at `LEAST_F1` is false.

    `reported` holds each reported group's members.
    """
    found = [_folded(members) for members in reported]
    f1 = np.zeros((len(truth.groups), len(found)))
    for row, group in enumerate(truth.groups):
        members = _folded(group.members)
        f1[row] = [2 * len(members & other) / (len(members) + len(other)) for other in found]
    matches = [Pairing(group, None, 0.0) for group in truth.groups]
    for row, column in zip(*linear_sum_assignment(f1, maximize=True), strict=True):
        if f1[row, column]:
            matches[row] = Pairing(truth.groups[row], int(column), float(f1[row, column]))
    right = {match.reported for match in matches if match.f1 >= LEAST_F1}
    wrong = [index for index in range(len(found)) if index not in right]
    return Score(matches, [FalseGroup(index, len(found[index]), _resembles(found[index], truth)) for index in wrong])


def _folded(names: Iterable[str]) -> set[str]:
    return set(map(fold, names))


def _resembles(members: set[str], truth: Truth) -> str | None:
    overlaps = [(len(members & _folded(known.members)), known.name) for known in [*truth.groups, *truth.decoys]]
    shared, name = max(overlaps, default=(0, None))
    return name if 2 * shared > len(members) else None
