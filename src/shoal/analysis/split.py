"""Part a candidate that is two groups, which share some members, words or times. Only the root runs this."""

from dataclasses import replace

import numpy as np

from shoal.analysis.chance import sigmas
from shoal.analysis.profile import Profile
from shoal.analysis.runs import firsts
from shoal.analysis.tally import Words
from shoal.analysis.tensor import Array

FEWEST_APART = 4
FEWEST_FEATURES = 2
APART_SIGMAS = 3.0


def parts_of(profile: Profile) -> list[Profile]:
    """The candidate itself, or its two parts: by words if it can be, or else by bins."""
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
    if not (sides := _sides(_bits(tally.traits[:, 1], len(profile.busy)) & profile.busy)):
        return [profile]
    if _same_waves(profile.busy, *sides):
        return [profile]
    times = [tally.acts_by_bin * side for side in sides]
    return [replace(profile, tally=replace(without_leads, acts_by_bin=acts)) for acts in times]


def _same_waves(busy: Array, left: Array, right: Array) -> bool:
    """Whether the sides are only the early and the late members of one group, which keeps its order in each wave."""
    wave = np.cumsum(firsts(busy))
    ours, theirs = (np.unique(wave[one & ~other]) for one, other in ((left, right), (right, left)))
    return len(np.intersect1d(ours, theirs)) >= 0.75 * min(len(ours), len(theirs))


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
    if min(left.sum(), right.sum()) < FEWEST_FEATURES or has[:, left | right].sum() < 0.3 * has.sum():
        return None
    only_left, only_right = _apart(has[:, left], has[:, right]), _apart(has[:, right], has[:, left])
    if not (only_left.any() and only_right.any()):
        return None
    neither = ~(left | right)
    return left | neither & (has[only_left].mean(0) > 0.2), right | neither & (has[only_right].mean(0) > 0.2)


def _apart(one: Array, other: Array) -> Array:
    """The members with several of one side's features and hardly any of the other's; none, if chance explains them."""
    keen = one.sum(1) >= max(FEWEST_FEATURES, 0.4 * one.shape[1])
    apart = keen & (other.mean(1) <= 0.1)
    surprise = sigmas(apart.sum(), len(apart), keen.mean() * np.prod(1 - other.mean(0)))
    return np.asarray(apart & (apart.sum() >= max(FEWEST_APART, 0.15 * len(apart))) & (surprise > APART_SIGMAS))
