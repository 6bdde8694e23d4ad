"""Floods that drown the talk around them.

Every test in the detector asks whether something is unusual among the range's messages. Where floods are much of the
range, ordinary words look rare and ordinary times look like waves. So the floods are set aside, and what is left is
searched as a range of its own.
"""

from collections.abc import Sequence

import numpy as np

from shoal.arrays import Array
from shoal.detector.confirm.profile import MINORITY
from shoal.detector.confirm.verdict import Found
from shoal.detector.index.tokens import Index

DROWNING = 0.4
"""The share of all messages from which scripts distort what is usual."""
LIKE_THE_LARGEST = 0.1
"""A group with this share of the largest one's acts is set aside with it. Smaller ones must be found again."""
MOST_SEARCHES = 4
"""What is left may be drowned by smaller floods in its turn. Each search takes as many round trips as the first."""


def drowning(candidates: Sequence[Found]) -> list[Found]:
    """Those to set aside, if any. A script drowns talk just as well when the judge takes its senders for a crowd."""
    scripts = [one for one in candidates if one.verdict.scripted or not one.verdict.rejected]
    if sum(one.share for one in scripts) < DROWNING:
        return []
    least = LIKE_THE_LARGEST * max(one.share for one in scripts)
    large = {part.candidate for one in scripts if one.share >= least for part in one.parts}
    reported = [
        part.candidate for one in scripts for part in one.parts if part.candidate in large and not part.rejected
    ]
    return [one for one in scripts if one.verdict.candidate in large or _has_members_of(one, reported)]


def _has_members_of(group: Found, candidates: list[int]) -> bool:
    """Such a group could not be found whole once those are gone."""
    common = sum(int(part.common[np.isin(part.others, candidates)].sum()) for part in group.parts)
    return not group.verdict.rejected and common >= MINORITY * sum(part.size for part in group.parts)


def beside(index: Index, floods: Sequence[Found]) -> Array:
    """This seat's other messages. A group takes all that its members say with it, and a crowd only its acts."""
    is_left, is_member = np.ones(len(index.user), bool), np.zeros(len(index.activity), bool)
    for flood in floods:
        is_left[flood.acts] = False
        is_member[index.user[flood.acts]] |= not flood.verdict.rejected
    return np.flatnonzero(is_left & ~is_member[index.user])
