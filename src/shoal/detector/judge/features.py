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
from shoal.detector.confirm.profile import MOST, Profile
from shoal.detector.confirm.signature import TICKS_PER_BIN
from shoal.detector.confirm.split import bits

IN_MOMENT = 0.4
"""The share of the members that makes two neighbouring ticks a moment."""
COMMONEST_WORDS = 5
FEWEST_FOR_SLOPE = 12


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

    @cached_property
    def ticks(self) -> Array:
        """Sampled members x ticks."""
        return bits(self.profile.tally.traits[:, 1:], len(self.profile.index.bins) * TICKS_PER_BIN)

    @cached_property
    def room_weights(self) -> Array:
        acts = self.profile.tally.rooms.acts
        return np.asarray(acts / acts.sum())

    @property
    def scale(self) -> float:
        return self.profile.tally.sums.acts / self.profile.tally.sums.sampled_acts


def _unevenness(case: Case) -> float:
    by_acts = case.profile.tally.by_acts
    acts = np.arange(len(by_acts))
    mean = case.of_members(int(by_acts @ acts))
    return float(case.of_members(by_acts @ np.square(acts - mean)) / mean)


def _outsiders(case: Case) -> float:
    sums = case.profile.tally.sums
    return sums.others / (sums.others + sums.members)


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
    together = (case.ticks[:, 1:] | case.ticks[:, :-1]).mean(0) >= IN_MOMENT
    return float(together[runs(together)[0]].sum())


def _same_seconds(case: Case) -> float:
    by_tick, shares = case.ticks.sum(0), np.repeat(case.profile.index.bins.shares, TICKS_PER_BIN) / TICKS_PER_BIN
    acts = int(by_tick.sum())
    return float((by_tick * (by_tick - 1) / np.maximum(shares, 0.1 / len(shares))).sum() / max(acts * (acts - 1), 1))


def _arrival(case: Case) -> float:
    first = case.profile.tally.arrivals
    half = len(first) // 2
    return float((first[half:] - first[: len(first) - half]).min() / 1000)


def _duration(case: Case) -> float:
    acts = np.cumsum(case.profile.tally.acts_by_bin)
    first, last = np.searchsorted(acts, acts[-1] * np.array([1 - MOST, 1 + MOST]) / 2)
    return float(last - first + 1) / len(acts)


class Feature(NamedTuple):
    """`says` puts the value into a sentence, which reads as well for a group as against one."""

    name: str
    sign: Sign
    measure: Callable[[Case], float]
    says: str


FEATURES = (
    # Who takes part
    Feature("members", Sign.EITHER, lambda c: c.profile.size, "{:,.0f} accounts take part."),
    Feature(
        "repeats",
        Sign.CAMPAIGN,
        lambda c: c.of_members(c.profile.tally.sums.acts),
        "Each member sends {:.1f} such messages, on average.",
    ),
    Feature(
        "once",
        Sign.CROWD,
        lambda c: c.of_members(c.profile.tally.by_acts[1]),
        "{:.0%} of the members take part only once.",
    ),
    Feature(
        "unevenness",
        Sign.CROWD,
        _unevenness,
        "The members' numbers of such messages vary {:.1f} times as much as chance would make them.",
    ),
    Feature(
        "outsiders", Sign.CROWD, _outsiders, "{:.0%} of those who say such things do it too little to count as members."
    ),
    Feature(
        "devotion",
        Sign.CAMPAIGN,
        lambda c: c.profile.tally.devotion,
        "These messages are {:.0%} of all that a member says.",
    ),
    Feature(
        "silent",
        Sign.CAMPAIGN,
        lambda c: c.of_members(c.profile.tally.sums.silent),
        "{:.0%} of the members say nothing else.",
    ),
    # Where
    Feature(
        "at_home",
        Sign.CROWD,
        lambda c: c.of_members(c.profile.tally.sums.at_home),
        "{:.0%} of the members also chat in a room where they post this.",
    ),
    Feature("room_talk", Sign.CROWD, _room_talk, "The members write {:.0%} of the other talk in those rooms."),
    Feature("takeover", Sign.EITHER, _takeover, "These messages are {:.0%} of all in their rooms."),
    Feature("busy_room", Sign.EITHER, _room_pace, "Their rooms have {:,.0f} other messages each."),
    Feature("one_room", Sign.CROWD, lambda c: c.room_weights.max(), "{:.0%} of the messages are in one room."),
    Feature(
        "roaming",
        Sign.CAMPAIGN,
        lambda c: c.of_members(c.profile.tally.sums.visits),
        "Each member posts this in {:.1f} rooms, on average.",
    ),
    # What
    Feature(
        "script",
        Sign.CAMPAIGN,
        lambda c: c.profile.own_words / c.profile.length,
        "{:.0%} of a message's words come from the group's script.",
    ),
    Feature(
        "shared_words",
        Sign.CAMPAIGN,
        lambda c: c.profile.shared_words,
        "Two of the messages have {:.1f} of the group's words in common, on average.",
    ),
    Feature("vocabulary", Sign.EITHER, lambda c: len(c.profile.words), "The group has {:.0f} words of its own."),
    Feature(
        "language",
        Sign.CROWD,
        _slope,
        "Its commonest words are used {:.1f} times as often as the rest, as in a language of its own.",
    ),
    Feature(
        "exclusive",
        Sign.CAMPAIGN,
        lambda c: c.profile.exclusive,
        "These messages make {:.0%} of all uses of the group's words.",
    ),
    Feature(
        "anchor",
        Sign.CAMPAIGN,
        lambda c: c.profile.anchor,
        "One word or link marks out {:.0%} of these messages from all others.",
    ),
    Feature("length", Sign.CAMPAIGN, lambda c: c.profile.length, "A message has {:.0f} different words, on average."),
    Feature("length_spread", Sign.CROWD, _length_spread, "The messages' lengths differ by {:.0%}."),
    Feature(
        "one_offs",
        Sign.CAMPAIGN,
        lambda c: c.profile.tally.sums.sampled_one_offs / c.profile.tally.sums.sampled_acts,
        "A message has {:.1f} strings that appear nowhere else, on average.",
    ),
    Feature(
        "link",
        Sign.CAMPAIGN,
        lambda c: c.of_sample(c.profile.tally.manner.link),
        "{:.0%} of the messages carry a link.",
    ),
    Feature(
        "own_name",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.manner.own_name),
        "{:.0%} of the messages name their own sender, as a platform's notices do.",
    ),
    Feature(
        "command",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.manner.command),
        "{:.0%} of the messages are written as commands to a bot.",
    ),
    Feature(
        "address",
        Sign.EITHER,
        lambda c: c.of_sample(c.profile.tally.manner.address),
        "{:.0%} of the messages are addressed to someone.",
    ),
    Feature(
        "tag",
        Sign.CROWD,
        lambda c: c.of_sample(c.profile.tally.manner.tag),
        "{:.0%} of the messages start with a platform's tag for a user.",
    ),
    # When
    Feature("waves", Sign.CAMPAIGN, lambda c: c.profile.waves, "Waves in which much of the group posts: {:.0f}."),
    Feature("turnout", Sign.CAMPAIGN, _turnout, "{:.0%} of the members join each repeated wave."),
    Feature("moments", Sign.CAMPAIGN, _moments, "Moments at which much of the group posts at once: {:.0f}."),
    Feature(
        "same_seconds",
        Sign.CAMPAIGN,
        _same_seconds,
        "Members post at the same moment {:.1f} times as often as other people do.",
    ),
    Feature(
        "bunched",
        Sign.EITHER,
        lambda c: c.profile.tally.sums.sampled_acts / c.ticks.sum(),
        "A member sends {:.1f} such messages at a time.",
    ),
    Feature("arrival", Sign.EITHER, _arrival, "Half of the members start within {:,.0f} s of each other."),
    Feature("duration", Sign.EITHER, _duration, "Most of the messages fall within {:.0%} of the range."),
    # How far beyond chance
    Feature(
        "evidence",
        Sign.CAMPAIGN,
        lambda c: c.of_members(c.profile.score),
        "The evidence against chance is {:.1f} powers of ten for each member.",
    ),
)
NAMES = [feature.name for feature in FEATURES]


def measure(profile: Profile) -> Array:
    """A value for each of FEATURES."""
    case = Case(profile)
    return np.array([feature.measure(case) for feature in FEATURES], np.float32)
