"""Reported groups, held against a scene's casts."""

from collections import Counter, defaultdict
from collections.abc import Sequence, Set
from dataclasses import dataclass, field
from statistics import fmean

import numpy as np
from scipy.optimize import linear_sum_assignment

from shoal.detector.confirm.profile import FEWEST_MEMBERS
from shoal.traffic.score import LEAST_F1
from training.stage import Cast


@dataclass
class Outcome:
    """Member F1 of each campaign, by its kinds. A group that is paired with none is a fragment if half of it is
    guilty, and otherwise innocent.
    """

    runs: int = 0
    f1: list[float] = field(default_factory=list)
    by_kind: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    fragments: Counter[str] = field(default_factory=Counter)
    innocent: Counter[str] = field(default_factory=Counter)

    def add(self, casts: Sequence[Cast], groups: Sequence[Set[str]]) -> None:
        campaigns = [cast for cast in casts if cast.guilty and len(cast.members) >= FEWEST_MEMBERS]
        table = [2 * len(a.members & b) / (len(a.members) + len(b)) for a in campaigns for b in groups]
        f1 = np.reshape(table, (len(campaigns), len(groups)))
        pairs = dict(zip(*linear_sum_assignment(f1, maximize=True), strict=True))
        self.runs += 1
        for row, cast in enumerate(campaigns):
            self.f1.append(float(f1[row, pairs[row]]) if row in pairs else 0.0)
            for kind in cast.kinds:
                self.by_kind[kind].append(self.f1[-1])
        paired = {column for row, column in pairs.items() if f1[row, column] >= LEAST_F1}
        guilty = set().union(*(cast.members for cast in casts if cast.guilty))
        for group in (group for column, group in enumerate(groups) if column not in paired):
            most = max(casts, key=lambda cast: len(cast.members & group), default=None)
            kind = most.kinds[0] if most and 2 * len(most.members & group) >= len(group) else "background"
            (self.fragments if 2 * len(guilty & group) >= len(group) else self.innocent)[kind] += 1

    def __str__(self) -> str:
        innocent, fragments = (counts.total() / self.runs for counts in (self.innocent, self.fragments))
        return f"F1 {fmean(self.f1 or [1]):.3f}; a run has {innocent:.2f} innocent groups and {fragments:.2f} fragments"
