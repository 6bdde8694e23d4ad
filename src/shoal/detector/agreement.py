"""Whether a result matches a central run on the same data, within the stated tolerance."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from shoal.detector.findings import Group

LEAST_F1 = 0.99
FIT_TOLERANCE = 1e-4
TOLERANCE = (
    f"every group pairs off at member F1 >= {LEAST_F1}, with none extra, "
    f"and the fit differs by at most {FIT_TOLERANCE:g} of itself"
)


class Pair(msgspec.Struct, frozen=True):
    """Two groups, by their places in the two lists, and the F1 of their members."""

    result: int
    central: int
    f1: float


class Agreement(msgspec.Struct, frozen=True):
    """`worst_f1` counts a group with no partner as 0, and is 1 when neither side has any. `fit_gap` is relative."""

    agrees: bool
    pairs: list[Pair]
    only_in_result: list[int]
    only_in_central: list[int]
    worst_f1: float
    fit_gap: float

    @property
    def summary(self) -> str:
        matched = sum(pair.f1 >= LEAST_F1 for pair in self.pairs)
        groups = len(self.pairs) + len(self.only_in_result) + len(self.only_in_central)
        return (
            f"{matched} of {groups} groups match (worst member F1 {self.worst_f1:.3f}), "
            f"and the fit differs by {self.fit_gap:.1e} of itself"
        )


def compare(
    result_groups: Sequence[Group], result_fit: float, central_groups: Sequence[Group], central_fit: float
) -> Agreement:
    from scipy.optimize import linear_sum_assignment  # slow to load, and no seat of a central run needs it

    f1 = _member_f1(result_groups, central_groups)
    # A pair within the tolerance outweighs any gain in F1 among pairs outside it.
    ours, theirs = linear_sum_assignment(f1 + (f1 >= LEAST_F1) * len(f1), maximize=True)
    pairs = [Pair(int(i), int(j), float(f1[i, j])) for i, j in zip(ours, theirs, strict=True) if f1[i, j] > 0]
    only_in_result = sorted(set(range(len(result_groups))) - {pair.result for pair in pairs})
    only_in_central = sorted(set(range(len(central_groups))) - {pair.central for pair in pairs})
    worst_f1 = 0.0 if only_in_result or only_in_central else min((pair.f1 for pair in pairs), default=1.0)
    fit_gap = (
        0.0 if result_fit == central_fit else abs(result_fit - central_fit) / max(abs(result_fit), abs(central_fit))
    )
    agrees = worst_f1 >= LEAST_F1 and fit_gap <= FIT_TOLERANCE
    return Agreement(agrees, pairs, only_in_result, only_in_central, worst_f1, fit_gap)


def _member_f1(ours: Sequence[Group], theirs: Sequence[Group]) -> NDArray[np.float64]:
    """A row for each of our groups and a column for each of theirs."""
    rows, columns = ([set(group.members) for group in groups] for groups in (ours, theirs))
    scores = [[2 * len(row & column) / max(1, len(row) + len(column)) for column in columns] for row in rows]
    return np.array(scores, np.float64).reshape(len(rows), len(columns))
