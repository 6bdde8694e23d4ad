"""What the judge looks at: things that a moderator would notice about a set of accounts, each as one number."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from typing import NamedTuple

import numpy as np

from shoal.arrays import Array
from shoal.arrays.runs import runs
from shoal.detector.chance import sigmas
from shoal.detector.confirm.profile import Profile
from shoal.detector.confirm.signature import TICKS_PER_BIN
from shoal.detector.confirm.split import bits

IN_MOMENT = 0.4
"""The share of the members that makes two neighbouring ticks a moment."""
COMMONEST_WORDS = 5
FEWEST_FOR_SLOPE = 12
USUAL_SPEAKERS, USUAL_MESSAGES = 30, 120
"""Added to a room's counts, since a few speakers do not show what is usual in it."""

_BYTE = 255


class Sign(IntEnum):
    """Which way a larger value may move the judge, all else being equal."""

    CROWD = -1
    EITHER = 0
    CAMPAIGN = 1


@dataclass(frozen=True)
class Case:
    """A candidate, with the steps that several features share."""

    profile: Profile

    def of_members(self, count: float) -> float:
        return count / self.profile.size

    def of_sample(self, count: float) -> float:
        return count / self.profile.tally.sums.sampled_members

    def of_read(self, count: float) -> float:
        return count / max(self.profile.tally.sums.read, 1)

    @cached_property
    def ticks(self) -> Array:
        """Sampled members x ticks."""
        return bits(self.profile.tally.traits[:, 1:], len(self.profile.index.bins) * TICKS_PER_BIN)

    @cached_property
    def by_tick(self) -> Array:
        return _in_each_column(self.ticks)

    @cached_property
    def room_weights(self) -> Array:
        acts = self.profile.tally.rooms.acts
        return np.asarray(acts / acts.sum())

    @property
    def scale(self) -> float:
        return self.profile.tally.sums.acts / self.profile.tally.sums.sampled_acts

    @cached_property
    def room_habit(self) -> float:
        """The messages that each of the other speakers sends in the members' rooms."""
        rooms = self.profile.tally.rooms
        speakers = np.maximum(rooms.speakers - self.of_sample(self.profile.size) * rooms.members, 0)
        messages = np.maximum(rooms.size - (rooms.acts + rooms.chat) * self.scale, speakers)
        return float(self.room_weights @ ((messages + USUAL_MESSAGES) / (speakers + USUAL_SPEAKERS)))


def _in_each_column(flags: Array) -> Array:
    """Bytes add up ten times as fast as wider numbers, which a great raid's hundred million flags need."""
    if len(flags) < _BYTE:
        return np.asarray(flags.sum(0))
    whole = len(flags) // _BYTE * _BYTE
    in_blocks = flags[:whole].view(np.uint8).reshape(-1, _BYTE, flags.shape[1]).sum(1, dtype=np.uint8)
    return np.asarray(in_blocks.sum(0, dtype=np.int64) + flags[whole:].sum(0))


def _unevenness(case: Case) -> float:
    """Without the busiest member, who may be the bot or the regular whose line the others copy.

    With no keywords, whatever a talkative member says at a moment is an act, so their bins are counted instead.
    """
    tally = case.profile.tally
    bins = case.ticks.reshape(len(case.ticks), -1, TICKS_PER_BIN).any(2).sum(1) if tally.by_ticks else None
    by_acts = tally.by_acts.copy() if bins is None or len(bins) < 2 else np.bincount(bins)
    by_acts[np.flatnonzero(by_acts)[-1]] -= 1
    acts = np.arange(len(by_acts))
    mean = np.average(acts, weights=by_acts)
    return float(np.average(np.square(acts - mean), weights=by_acts) / mean)


def _loudest(case: Case) -> float:
    """The last count of `by_acts` stands for that many or more."""
    tally = case.profile.tally
    most = int(np.flatnonzero(tally.by_acts)[-1])
    beyond = tally.sums.acts - int(tally.by_acts @ np.arange(len(tally.by_acts)))
    return (most + beyond / int(tally.by_acts[most])) / tally.sums.acts


def _outsiders(case: Case) -> float:
    sums = case.profile.tally.sums
    return sums.others / (sums.others + sums.members)


def _strangers(case: Case) -> float:
    """Where people send m messages each, about one in m of them says nothing after their first."""
    sums = case.profile.tally.sums
    return float(sigmas(sums.members - sums.at_home, sums.members, 1 / case.room_habit))


def _other_scripts(case: Case) -> float:
    history = case.profile.tally.history
    return history.scripted / max(history.others, case.profile.tally.sums.sampled_members)


def _script(case: Case) -> float:
    """A raid is judged as if its lines were one, so that having more of them does not excuse it.

    A line's common words are too few in the whole raid to stand out, so a text that several send is all script.
    """
    return max(case.profile.own_words / case.profile.length, _twins(case) if case.profile.tally.is_raid else 0)


def _shared_words(case: Case) -> float:
    return _script(case) * case.profile.length if case.profile.tally.is_raid else case.profile.shared_words


def _anchor(case: Case) -> float:
    return case.profile.exclusive if case.profile.tally.is_raid else case.profile.anchor


def _twins(case: Case) -> float:
    members = case.profile.tally.texts.members
    return float(members[members > 1].sum() / members.sum())


def _room_talk(case: Case) -> float:
    rooms = case.profile.tally.rooms
    others = np.maximum(rooms.size - rooms.acts * case.scale, 1)
    return float(case.room_weights @ np.minimum(rooms.chat * case.scale / others, 1))


def _takeover(case: Case) -> float:
    rooms = case.profile.tally.rooms
    return float(case.room_weights @ np.minimum(rooms.acts * case.scale / rooms.size, 1))


def _room_pace(case: Case) -> float:
    rooms = case.profile.tally.rooms
    return float(case.room_weights @ np.maximum(rooms.size - rooms.acts * case.scale, 0))


def _slope(case: Case) -> float:
    inside = case.profile.inside
    return float(np.sort(inside)[-COMMONEST_WORDS] / np.median(inside)) if len(inside) >= FEWEST_FOR_SLOPE else 1.0


def _length_spread(case: Case) -> float:
    sums = case.profile.tally.sums
    return math.sqrt(max(sums.sampled_squares * sums.sampled_acts / max(sums.sampled_words, 1) ** 2 - 1, 0))


def _turnout(case: Case) -> float:
    profile = case.profile
    if profile.waves < 2:
        return 0.0
    starts = runs(profile.busy)[0]
    acted = np.logical_or.reduceat(case.ticks & np.repeat(profile.busy, TICKS_PER_BIN), starts * TICKS_PER_BIN, axis=1)
    return float(np.sort(acted.mean(0))[-profile.waves :].mean())


def _moments(case: Case) -> float:
    together = _in_each_column(case.ticks[:, 1:] | case.ticks[:, :-1]) / len(case.ticks) >= IN_MOMENT
    return float(together[runs(together)[0]].sum())


def _same_seconds(case: Case) -> float:
    by_tick, shares = case.by_tick, np.repeat(case.profile.index.bins.shares, TICKS_PER_BIN) / TICKS_PER_BIN
    acts = int(by_tick.sum())
    return float((by_tick * (by_tick - 1) / np.maximum(shares, 0.1 / len(shares))).sum() / max(acts * (acts - 1), 1))


def _arrival(case: Case) -> float:
    first = case.profile.tally.arrivals
    half = len(first) // 2
    return float((first[half:] - first[: len(first) - half]).min() / 1000)


def _duration(case: Case) -> float:
    first, last = case.profile.span
    return (last - first + 1) / len(case.profile.index.bins)


class Feature(NamedTuple):
    """reasons.py puts its value into words."""

    name: str
    sign: Sign
    measure: Callable[[Case], float]


FEATURES = (
    # Who takes part
    Feature("members", Sign.EITHER, lambda c: c.profile.size),
    Feature("repeats", Sign.CAMPAIGN, lambda c: c.of_members(c.profile.tally.sums.acts)),
    Feature("once", Sign.CROWD, lambda c: c.of_members(c.profile.tally.by_acts[1])),
    Feature("unevenness", Sign.CROWD, _unevenness),
    Feature("loudest", Sign.CROWD, _loudest),
    Feature("outsiders", Sign.CROWD, _outsiders),
    Feature("devotion", Sign.CAMPAIGN, lambda c: c.profile.tally.devotion),
    Feature(
        "small_talk",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.history.others - c.profile.tally.history.scripted),
    ),
    Feature("other_scripts", Sign.CAMPAIGN, _other_scripts),
    Feature("before", Sign.EITHER, lambda c: c.of_sample(c.profile.tally.history.before)),
    Feature("after", Sign.CROWD, lambda c: c.of_sample(c.profile.tally.history.after)),
    # Where
    Feature("at_home", Sign.CROWD, lambda c: c.of_members(c.profile.tally.sums.at_home)),
    Feature("room_talk", Sign.CROWD, _room_talk),
    Feature("room_habit", Sign.CAMPAIGN, lambda c: c.room_habit),
    Feature("strangers", Sign.CAMPAIGN, _strangers),
    Feature("takeover", Sign.EITHER, _takeover),
    Feature("busy_room", Sign.EITHER, _room_pace),
    Feature("one_room", Sign.CROWD, lambda c: c.room_weights.max()),
    Feature("roaming", Sign.CAMPAIGN, lambda c: c.of_members(c.profile.tally.sums.visits)),
    # What
    Feature("script", Sign.CAMPAIGN, _script),
    Feature("shared_words", Sign.CAMPAIGN, _shared_words),
    Feature("twins", Sign.EITHER, _twins),
    Feature(
        "same_again", Sign.EITHER, lambda c: c.profile.tally.sums.sampled_acts / c.profile.tally.texts.members.sum()
    ),
    Feature("vocabulary", Sign.EITHER, lambda c: len(c.profile.words)),
    Feature("language", Sign.CROWD, _slope),
    Feature("exclusive", Sign.CAMPAIGN, lambda c: c.profile.exclusive),
    Feature("anchor", Sign.CAMPAIGN, _anchor),
    Feature("length", Sign.CAMPAIGN, lambda c: c.profile.length),
    Feature("length_spread", Sign.CROWD, _length_spread),
    Feature(
        "one_offs", Sign.CAMPAIGN, lambda c: c.profile.tally.sums.sampled_one_offs / c.profile.tally.sums.sampled_acts
    ),
    Feature("link", Sign.CAMPAIGN, lambda c: c.of_read(c.profile.tally.manner.link)),
    Feature("own_name", Sign.CROWD, lambda c: c.of_read(c.profile.tally.manner.own_name)),
    Feature("command", Sign.CROWD, lambda c: c.of_read(c.profile.tally.manner.command)),
    Feature("address", Sign.EITHER, lambda c: c.of_read(c.profile.tally.manner.address)),
    Feature("tag", Sign.CROWD, lambda c: c.of_read(c.profile.tally.manner.tag)),
    Feature("quote", Sign.CROWD, lambda c: c.of_read(c.profile.tally.manner.quote)),
    Feature("event", Sign.CROWD, lambda c: c.of_read(c.profile.tally.manner.event)),
    Feature("pitch", Sign.CAMPAIGN, lambda c: c.of_read(c.profile.tally.manner.pitch)),
    Feature("disguise", Sign.CAMPAIGN, lambda c: c.of_read(c.profile.tally.manner.disguise)),
    # When
    Feature("waves", Sign.CAMPAIGN, lambda c: c.profile.waves),
    Feature("turnout", Sign.CAMPAIGN, _turnout),
    Feature("moments", Sign.CAMPAIGN, _moments),
    Feature("same_seconds", Sign.CAMPAIGN, _same_seconds),
    Feature("bunched", Sign.EITHER, lambda c: c.profile.tally.sums.sampled_acts / c.by_tick.sum()),
    Feature("arrival", Sign.EITHER, _arrival),
    Feature("duration", Sign.EITHER, _duration),
    # How far beyond chance
    Feature("evidence", Sign.CAMPAIGN, lambda c: c.of_members(c.profile.score)),
)
NAMES = [feature.name for feature in FEATURES]
OF_THE_SEARCH = "outsiders", "evidence"
"""These cannot be counted from a group's messages, so they are never among its reasons."""


def measure(profile: Profile) -> Array:
    """A value for each of FEATURES."""
    case = Case(profile)
    return np.array([feature.measure(case) for feature in FEATURES], np.float32)
