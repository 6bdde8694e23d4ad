"""Whether a result matches a central run on the same data, within the stated tolerance."""

from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import min_weight_full_bipartite_matching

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
    pairs = _paired(_member_f1(result_groups, central_groups))
    only_in_result = sorted(set(range(len(result_groups))) - {pair.result for pair in pairs})
    only_in_central = sorted(set(range(len(central_groups))) - {pair.central for pair in pairs})
    worst_f1 = 0.0 if only_in_result or only_in_central else min((pair.f1 for pair in pairs), default=1.0)
    fit_gap = (
        0.0 if result_fit == central_fit else abs(result_fit - central_fit) / max(abs(result_fit), abs(central_fit))
    )
    agrees = worst_f1 >= LEAST_F1 and fit_gap <= FIT_TOLERANCE
    return Agreement(agrees, pairs, only_in_result, only_in_central, worst_f1, fit_gap)


def _paired(f1: dict[tuple[int, int], float]) -> list[Pair]:
    """The best pairing. Each of our groups also gets a column of its own, which stands for having no partner."""
    if not f1:
        return []
    rows, columns = np.array(list(f1)).T
    scores, count, width = np.array(list(f1.values())), rows.max() + 1, columns.max() + 1
    # A pair within the tolerance outweighs any gain in F1 among pairs outside it.
    weights = np.concatenate([1 + scores + (scores >= LEAST_F1) * count, np.ones(count)])
    places = np.concatenate([[rows, columns], [np.arange(count), width + np.arange(count)]], axis=1, dtype=np.int32)
    ours, theirs = min_weight_full_bipartite_matching(csr_array((weights, tuple(places))), maximize=True)
    return [Pair(i, j, f1[i, j]) for i, j in zip(ours.tolist(), theirs.tolist(), strict=True) if j < width]


def _member_f1(ours: Sequence[Group], theirs: Sequence[Group]) -> dict[tuple[int, int], float]:
    """For each of our groups and each of theirs that share a member."""
    holding = defaultdict(list)
    for column, group in enumerate(theirs):
        for member in group.members:
            holding[member].append(column)
    return {
        (row, column): 2 * common / (len(group.members) + len(theirs[column].members))
        for row, group in enumerate(ours)
        for column, common in Counter(column for member in group.members for column in holding[member]).items()
    }
