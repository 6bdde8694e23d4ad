"""From verdicts to groups. Many candidates are versions or parts of one campaign, and it is reported once."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import chain, combinations

import numpy as np
import scipy.sparse
from scipy.sparse.csgraph import connected_components

from shoal.arrays.runs import distinct
from shoal.detector.confirm.match import Matches
from shoal.detector.confirm.profile import MOST
from shoal.detector.confirm.verdict import SHOWN_ROOMS, SHOWN_WORDS, Found, Verdict
from shoal.detector.index.tokens import is_address
from shoal.detector.judge.features import NAMES

SAME_GROUP = 0.7
"""The share of members in common that makes two candidates one. Groups that merely overlap have up to half."""
DOUBT_POWER = 6
"""A blend of two campaigns is larger than either, so doubt must count for more than size."""
BOND, LINK_BOND = 0.7, 0.3
"""A word joins two groups when this share of each one's acts hold it, and a link with less."""
STRAY_USES = 0.25
"""Nor may anyone else say it more than this share as often as the lesser of them does."""
FEWEST_IN_COMMON = 8
"""Rooms on a route that lies within another."""
LEAST_PART, CLEAR_ANCHOR, ANCHOR_SLACK = 0.25, 0.9, 0.01
_IN_STEP = NAMES.index("same_seconds")
_HABITS = [NAMES.index(name) for name in ("repeats", "roaming", "devotion")]
SAME_HABITS = 1.5
"""Groups whose links differ only in their ends are one if they also behave alike, within this factor."""


def distinct_groups(verdicts: Sequence[Verdict], before: Sequence[Verdict] = ()) -> list[Verdict]:
    """Of candidates that came to much the same people, the first, and none that repeats one from `before`."""
    kept = {one.candidate: (one, set(one.words.tolist())) for one in before}
    for verdict in verdicts:
        words = set(verdict.words.tolist())
        shared = zip(verdict.others.tolist(), verdict.common.tolist(), strict=True)
        if not _repeats(verdict, words, [(*kept[other], common) for other, common in shared if other in kept]):
            kept[verdict.candidate] = verdict, words
    return [verdict for verdict, _ in kept.values()][len(before) :]


def best_first(verdicts: Sequence[Verdict]) -> list[Verdict]:
    """Words explain more than moments do, and a candidate that would still come apart gives way to its parts."""
    by_number = {one.candidate: one for one in verdicts if one.pattern != "conversation"}

    def order(one: Verdict) -> tuple[bool, bool, float]:
        shared = zip(one.others.tolist(), one.common.tolist(), strict=True)
        blend = any(_dilutes(one, by_number[other], common) for other, common in shared if other in by_number)
        return one.pattern == "timing", one.divisible or blend, -(one.probability**DOUBT_POWER) * one.strength

    return sorted(verdicts, key=order)


def _dilutes(whole: Verdict, part: Verdict, common: int) -> bool:
    """Whether the whole only adds people who lack the word that marks out the part, or who keep other waves."""
    if common < max(MOST * part.size, LEAST_PART * whole.size) or part.probability < MOST * whole.probability:
        return False
    less_marked = part.anchor >= CLEAR_ANCHOR and whole.anchor < part.anchor - ANCHOR_SLACK
    out_of_step = part.pattern == "lockstep" and whole.features[_IN_STEP] < SAME_GROUP * part.features[_IN_STEP]
    return bool(less_marked or out_of_step) and whole.repeats < SAME_HABITS * part.repeats


def _repeats(verdict: Verdict, words: set[int], others: list[tuple[Verdict, set[int], int]]) -> bool:
    """Whether its people are mostly in other groups, or it swallows groups that have its keywords."""
    if sum(common for _, _, common in others) > SAME_GROUP * verdict.size:
        return True
    alike = [(other, common) for other, theirs, common in others if not words or words & theirs]
    return sum(common / min(verdict.size, other.size) for other, common in alike) > SAME_GROUP


def campaigns_of(groups: Sequence[Verdict]) -> list[list[Verdict]]:
    """Groups that push one name or link, or tour the same rooms, are one campaign.

    Two that each keep their own waves were parted on that evidence, and stay apart.
    """
    bonds = scipy.sparse.lil_array((len(groups), len(groups)), dtype=bool)
    for bound in chain(_by_word(groups), _by_site(groups), _by_route(groups)):
        if loose := [at for at in bound if groups[at].pattern != "lockstep"]:
            bonds[loose[0], [bound[0], *loose]] = True
    count, labels = connected_components(bonds, directed=False) if groups else (0, [])
    return [[groups[at] for at in np.flatnonzero(labels == label).tolist()] for label in range(count)]


def _by_word(groups: Sequence[Verdict]) -> Iterator[list[int]]:
    sayers: dict[int, dict[int, float]] = defaultdict(dict)
    for at, group in enumerate(groups):
        inside, ours = group.said
        for place in np.flatnonzero(inside >= np.where(is_address(group.words), LINK_BOND, BOND)).tolist():
            sayers[int(group.words[place])][at] = ours[place]
    for shares in sayers.values():
        if len(shares) > 1 and 1 - sum(shares.values()) <= STRAY_USES * min(shares.values()):
            yield list(shares)


def _by_site(groups: Sequence[Verdict]) -> Iterator[list[int]]:
    for (at, one), (place, other) in combinations([pair for pair in enumerate(groups) if pair[1].site], 2):
        habits = np.stack([one.features[_HABITS], other.features[_HABITS]])
        if one.site == other.site and (habits.max(0) <= SAME_HABITS * habits.min(0)).all():
            yield [at, place]


def _by_route(groups: Sequence[Verdict]) -> Iterator[list[int]]:
    """One role asks and another answers, in the same rooms."""
    routes = [(at, set(group.route.tolist())) for at, group in enumerate(groups) if len(group.route)]
    for (at, one), (place, other) in combinations(routes, 2):
        common, sizes = len(one & other), (len(one), len(other))
        if common >= SAME_GROUP * max(sizes) or common >= max(MOST * min(sizes), FEWEST_IN_COMMON):
            yield [at, place]


def found(parts: Sequence[Verdict], matches: Matches) -> Found:
    """The first part speaks for the whole."""
    words = np.concatenate([part.words[: max(SHOWN_WORDS // len(parts), 1)] for part in parts])
    rooms = np.concatenate([part.rooms for part in parts])
    whole = parts[0]._replace(
        words=np.array(list(dict.fromkeys(words.tolist()))[:SHOWN_WORDS], np.uint64),
        rooms=np.array(list(dict.fromkeys(rooms.tolist()))[:SHOWN_ROOMS], np.uint64),
        score=round(sum(part.score for part in parts), 1),
    )
    return Found(whole, distinct(np.concatenate([matches.acts_of(part.candidate) for part in parts])))
