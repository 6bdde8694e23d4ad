"""Part a candidate that is two groups, which share some members, words or times. Only the root runs this."""

from dataclasses import replace

import numpy as np

from shoal.analysis.profile import Profile
from shoal.analysis.runs import runs
from shoal.analysis.tally import Words
from shoal.analysis.tensor import Array

FEWEST_APART = 4
FEWEST_FEATURES = 3


def parts_of(profile: Profile) -> list[Profile]:
    """The candidate itself, or its two parts: by words if it can be, or else by waves."""
    tally = profile.tally
    if len(tally.traits) < 2 * FEWEST_APART:
        return [profile]
    without_leads = replace(tally, leads=Words(*(column[:0] for column in tally.leads)))
    own = np.isin(tally.trait_words, profile.words)
    if sides := _sides(_bits(tally.traits[:, 0], len(own))[:, own]):
        parts = [np.isin(profile.words, tally.trait_words[own][side]) for side in sides]
        return [_with_words(replace(profile, tally=without_leads), part) for part in parts]
    if not profile.timed:
        return [profile]
    starts, lengths = runs(profile.busy)
    acted = np.add.reduceat(_bits(tally.traits[:, 1], len(profile.busy)), starts, axis=1) > 0
    if not (sides := _sides(acted & profile.busy[starts])):
        return [profile]
    times = [tally.acts_by_bin * np.repeat(side, lengths) for side in sides]
    return [replace(profile, tally=replace(without_leads, acts_by_bin=acts)) for acts in times]


def _bits(masks: Array, count: int) -> Array:
    return np.asarray(masks[:, None] >> np.arange(count, dtype=np.uint64) & np.uint64(1) > 0)


def _with_words(profile: Profile, kept: Array) -> Profile:
    inside = profile.inside[kept] * profile.own_words / profile.inside[kept].sum()
    return replace(profile, words=profile.words[kept], inside=inside, outside=profile.outside[kept])


def _sides(has: Array) -> tuple[Array, Array] | None:
    """For members x features: each part's features, if many members have one part's own and none of the other's.

    Members who merely skip turns miss features at random, so few of them miss a whole side.
    """
    if has.shape[1] < 2 * FEWEST_FEATURES:
        return None
    centred = has - has.mean(0)
    axis = np.linalg.eigh(centred.T @ centred)[1][:, -1].round(6)
    left, right = axis < 0.4 * axis.min(), axis > 0.4 * axis.max()
    if min(left.sum(), right.sum()) < FEWEST_FEATURES or has[:, left | right].sum() < 0.4 * has.sum():
        return None
    on_left, on_right = has[:, left].mean(1), has[:, right].mean(1)
    apart = min(((one >= 0.4) & (other <= 0.1)).sum() for one, other in ((on_left, on_right), (on_right, on_left)))
    if apart < max(FEWEST_APART, 0.15 * len(has)):
        return None
    neither = ~(left | right)
    return (
        left | neither & (has[on_right <= 0.1].mean(0) > 0.2),
        right | neither & (has[on_left <= 0.1].mean(0) > 0.2),
    )
