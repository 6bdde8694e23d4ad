"""Part a candidate that is two groups, which share some members, words or times."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import firsts, is_in, runs
from shoal.detector.chance import sigmas
from shoal.detector.confirm.profile import FEWEST_MEMBERS, Profile
from shoal.detector.confirm.signature import TICKS_PER_BIN
from shoal.detector.confirm.tally import Words

FEWEST_APART = 4
FEWEST_FEATURES = 2
APART_SIGMAS = 3.0
SMALLEST_PART = 0.15
LEAST_MARGIN = 12
"""In acts, beyond one for each member. A few members with loose times can fall into two crews by chance."""
IN_BIN, IN_TURN = 0.4, 0.65
"""The turnout that makes a span a crew's own. A loose group breaks into many turns, so chance has more tries there."""
IN_COMMON_WAVE = 0.6
"""People with one link or text are one crew if more than this share joins each wave. Their order may be chance."""
ROUNDING = 1e-9
"""Strengths that differ by a smaller share are equal."""
STRAY = 0.02
"""A tick with no more than this share of the members is a pause."""
AHEAD_TICKS, FAR_AHEAD_TICKS = 1, 4
"""Crews have swapped places when each is ahead in some wave, or when one that was far ahead is behind at all."""


class _Spans(NamedTuple):
    """Members x ticks, the ticks at which spans start, and members x spans."""

    ticks: Array
    starts: Array
    acted: Array

    @classmethod
    def of(cls, ticks: Array, starts: Array) -> "_Spans":
        return cls(ticks, starts, np.logical_or.reduceat(ticks, starts, axis=1))


class _Crew(NamedTuple):
    """One of two clear-cut parts. For each tick: the share of its members who act in it, the share who act in its
    span, and that share of the other part.
    """

    acts: Array
    turnout: Array
    rival: Array

    @property
    def ticks(self) -> Array:
        return np.asarray((self.turnout > 0.2) & ~_alone(self.rival, self.turnout))

    @property
    def leaning(self) -> Array:
        """Keeps out the other crew, whom turns in common would let match again. Someone who acts with both stays."""
        return np.asarray(2 * _alone(self.turnout, self.rival) - _alone(self.rival, self.turnout), np.int8)


def parts_of(profile: Profile) -> list[Profile]:
    """The candidate itself, or its two parts: by words if it can be, or else by times."""
    tally = profile.tally
    if len(tally.traits) < 2 * FEWEST_APART:
        return [profile]
    without_leads = replace(tally, leads=Words(*(column[:0] for column in tally.leads)))
    own = is_in(tally.trait_words, profile.words)
    said = bits(tally.traits[:, :1], len(own))[:, own]
    sides = None if profile.has_one_link or tally.text else _sides(said, *_poles(said))
    if sides and not (profile.has_one_name and _are_mixed(said, *sides)):
        parts = [is_in(profile.words, tally.trait_words[own][side]) for side in sides]
        return [_with_words(replace(profile, tally=without_leads), part, parts[0] & parts[1]) for part in parts]
    if not profile.recurs:
        return [profile]
    return _parts_by_time(replace(profile, tally=without_leads)) or [profile]


def _are_mixed(said: Array, left: Array, right: Array) -> bool:
    """Whether many members say words of both sides, which shows one hand behind them."""
    return bool((said[:, left & ~right].any(1) & said[:, right & ~left].any(1)).mean() >= SMALLEST_PART)


def _parts_by_time(profile: Profile) -> list[Profile]:
    """Two parts or none. A small part's bins count, though they hold less than their share of the whole."""
    tally = profile.tally
    used = profile.busy | (tally.by_bin >= max(FEWEST_APART, SMALLEST_PART * profile.size))
    if (profile.has_one_link or tally.text) and _all_join_each_wave(profile, used):
        return []
    used_ticks = np.repeat(used, TICKS_PER_BIN)
    ticks = bits(tally.traits[:, 1:], len(used_ticks)) & used_ticks
    bins = _Spans(ticks, np.arange(0, len(used_ticks), TICKS_PER_BIN), ticks.view(f"u{TICKS_PER_BIN}") > 0)
    poles = _poles(bins.acted)
    if crews := _crews(bins, *poles, least=IN_BIN) or _crews_by_turns(ticks):
        crews = () if _keep_order(used_ticks, *crews) else crews
        parts = [(np.logical_or.reduceat(crew.ticks, bins.starts), crew.leaning) for crew in crews]
    elif (sides := _sides(bins.acted, *poles)) and not _same_waves(used, *sides):
        parts = [(side, tally.leaning) for side in sides]
    else:
        parts = []
    return [
        replace(profile, tally=replace(tally, acts_by_bin=tally.acts_by_bin * own, leaning=leaning))
        for own, leaning in parts
    ]


def _all_join_each_wave(profile: Profile, used: Array) -> bool:
    """A wave is a run of bins with acts, of which one is `used`."""
    starts = runs(profile.tally.by_bin > STRAY * profile.size)[0]
    ticks = bits(profile.tally.traits[:, 1:], len(used) * TICKS_PER_BIN)
    turnouts = _Spans.of(ticks, starts * TICKS_PER_BIN).acted.mean(0)[np.logical_or.reduceat(used, starts)]
    return bool(len(turnouts) > 1 and turnouts.min() > IN_COMMON_WAVE)


def _crews_by_turns(ticks: Array) -> tuple[_Crew, ...]:
    """A turn is a run of ticks with acts. Two groups' turns may share a bin, and still have a pause between them."""
    turns = _Spans.of(ticks, runs(ticks.sum(0) > STRAY * len(ticks))[0])
    present = turns.acted.sum(0)
    if (np.minimum(present, len(ticks) - present) >= FEWEST_APART).sum() < 2 * FEWEST_FEATURES:
        return ()
    return _crews(turns, *_poles(turns.acted), least=IN_TURN)


def _crews(spans: _Spans, left: Array, right: Array, least: float) -> tuple[_Crew, ...]:
    """Two crews or none: nearly every member must act in several more of their own crew's spans than the other's."""
    if min(left.sum(), right.sum()) < FEWEST_FEATURES:
        return ()
    ticks, starts, acted = spans
    is_left = acted @ (left * right.sum() - right * left.sum()) > 0
    if min(is_left.sum(), (~is_left).sum()) < FEWEST_MEMBERS:
        return ()
    ours, theirs = acted[is_left].mean(0), acted[~is_left].mean(0)
    lead = acted[:, _alone(ours, theirs, least)].sum(1) - acted[:, _alone(theirs, ours, least)].sum(1)
    margin = np.where(is_left, lead, -lead)
    plain = margin >= FEWEST_FEATURES
    nearly_all = plain.mean() >= 0.85 and min(plain[is_left].mean(), plain[~is_left].mean()) > 0.5
    if not nearly_all or (margin - 1).sum() < LEAST_MARGIN:
        return ()
    ours, theirs = np.repeat([ours, theirs], np.diff(starts, append=ticks.shape[1]), axis=1)
    return _Crew(ticks[is_left].mean(0), ours, theirs), _Crew(ticks[~is_left].mean(0), theirs, ours)


def _alone(turnout: Array, rival: Array, least: float = IN_BIN) -> Array:
    return np.asarray((turnout >= least) & (rival <= 0.1))


def _keep_order(used: Array, one: _Crew, other: _Crew) -> bool:
    """Whether the crews are one group's early and late members: they share each whole wave, and never swap places."""
    starts, acts = runs(used)[0], np.stack([one.acts, other.acts])
    by_wave = np.add.reduceat(acts, starts, axis=1)
    both, lone = by_wave.min(0) >= 0.5, (by_wave.max(0) >= 0.5) & (by_wave.min(0) <= 0.1)
    when = np.add.reduceat(np.arange(len(used)) * acts, starts, axis=1)[:, both] / by_wave[:, both]
    lead = when[0] - when[1]
    lesser, greater = sorted([lead.max(initial=0), -lead.min(initial=0)])
    swap = lesser > AHEAD_TICKS or (lesser > 0 and greater > FAR_AHEAD_TICKS)
    return not (swap or lone[1:-1].any())


def _same_waves(busy: Array, left: Array, right: Array) -> bool:
    """Whether the sides are only the early and the late members of one group, which keeps its order in each wave."""
    wave = np.cumsum(firsts(busy))
    ours, theirs = (np.unique(wave[one & ~other]) for one, other in ((left, right), (right, left)))
    return len(np.intersect1d(ours, theirs)) >= 0.75 * min(len(ours), len(theirs))


def bits(masks: Array, count: int) -> Array:
    """Members x masks, as members x `count` flags."""
    octets = masks.astype("<u8", order="C").view(np.uint8)
    return np.unpackbits(octets, axis=1, count=count, bitorder="little").view(bool)


def _with_words(profile: Profile, kept: Array, shared: Array) -> Profile:
    """A part's acts are as long as the whole's, so it says the words that are not `shared` that much more often."""
    inside = profile.inside
    oftener = np.minimum(inside * inside[~shared].sum() / inside[kept & ~shared].sum(), 1)
    return replace(profile, inside=np.where(shared, inside, oftener)).with_words(kept)


def _poles(has: Array) -> tuple[Array, Array]:
    """For members x features: the features at each end of the first principal axis."""
    axis, shares = np.zeros(has.shape[1]), has.mean(0)
    if len(varying := np.flatnonzero((shares > 0) & (shares < 1))) >= 2 * FEWEST_FEATURES:
        centred = has[:, varying] - shares[varying]
        axis[varying] = _first_axis(centred.T @ centred).round(6)
    return axis < 0.4 * axis.min(initial=0), axis > 0.4 * axis.max(initial=0)


def _first_axis(scatter: Array) -> Array:
    """Equal crews give several axes of one strength, among which rounding would choose. So of all their blends, this
    is the one nearest to a single feature, and the first such feature breaks a tie. That settles the sign too.
    """
    strengths, axes = np.linalg.eigh(scatter)
    strongest = axes[:, strengths >= strengths[-1] * (1 - ROUNDING)]
    nearness = np.square(strongest).sum(1)
    feature = np.argmax(nearness >= nearness.max() - ROUNDING)
    return np.asarray(strongest @ strongest[feature] / np.sqrt(nearness[feature]))


def _sides(has: Array, left: Array, right: Array) -> tuple[Array, Array] | None:
    """For members x features: each part's features, if many members have one part's own and none of the other's.

    Members who merely skip turns miss features at random, so few of them miss a whole side.
    """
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
    return np.asarray(
        apart & (apart.sum() >= max(FEWEST_APART, SMALLEST_PART * len(apart))) & (surprise > APART_SIGMAS)
    )
